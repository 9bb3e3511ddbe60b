package dev.muro.sim;

import dev.muro.common.GroupId;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.List;
import java.util.random.RandomGenerator;

/** Chooses the targets of random merges. */
public final class MergePartners {
  private MergePartners() {}

  /**
   * Returns another user group with the voters of {@code source}, or else {@code source} itself.
   */
  public static GroupId pickTarget(Layout layout, GroupDescriptor source, RandomGenerator random) {
    List<GroupId> targets =
        layout.getRoutes().stream()
            .filter(route -> route.descriptor().hasVoters(source.voters()))
            .map(GroupRoute::getGroupId)
            .filter(id -> !id.equals(source.groupId()) && !id.equals(GroupDescriptor.SYSTEM_GROUP))
            .toList();
    return targets.isEmpty() ? source.groupId() : targets.get(random.nextInt(targets.size()));
  }
}
