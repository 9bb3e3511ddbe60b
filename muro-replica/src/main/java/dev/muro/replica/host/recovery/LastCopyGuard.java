package dev.muro.replica.host.recovery;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminClient;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Keeps a replica that has missed a split from deleting the keys of a group that has lost all its
 * replicas. A group whose majority does not answer is presumed to have them.
 */
public final class LastCopyGuard {
  /** Longer than the interval at which a snapshot is offered again. */
  private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final NodeContext context;
  private final AdminClient admin;
  private final Predicate<NodeId> isReachable;
  private final Set<GroupId> runningChecks = new LinkedHashSet<>();
  private final Set<GroupId> checkedGroups = new LinkedHashSet<>();

  public LastCopyGuard(NodeContext context, AdminClient admin, Predicate<NodeId> isReachable) {
    this.isReachable = isReachable;
    this.context = context;
    this.admin = admin;
  }

  /**
   * Returns whether the keys of {@code local} that its later state {@code current} lacks may be
   * deleted. It starts the checks that are missing, so it must be polled.
   */
  public boolean mayDeleteKeys(GroupDescriptor local, GroupDescriptor current) {
    List<Span> spans = SpanSets.subtract(local.spans(), current.spans());
    List<GroupDescriptor> unchecked =
        context.directory().listNewestRoutes().stream()
            .map(GroupRoute::descriptor)
            .filter(owner -> owner.overlapsSpans(spans))
            .filter(owner -> !checkedGroups.contains(owner.groupId()))
            .toList();
    unchecked.forEach(this::checkGroup);
    return unchecked.isEmpty();
  }

  private void checkGroup(GroupDescriptor group) {
    GroupId groupId = group.groupId();
    if (!runningChecks.add(groupId)) {
      return;
    }
    context
        .loop()
        .onComplete(
            admin.fetchReplicas(groupId, group.voters().stream().filter(isReachable).toList()),
            (replicasByNode, _) -> {
              runningChecks.remove(groupId);
              if (2 * replicasByNode.size() <= group.voters().size()
                  || replicasByNode.values().stream()
                      .flatMap(List::stream)
                      .anyMatch(replica -> replica.groupId().equals(groupId))) {
                checkedGroups.add(groupId);
                context.schedule(VALIDITY_NANOS, () -> checkedGroups.remove(groupId));
              }
            });
  }
}
