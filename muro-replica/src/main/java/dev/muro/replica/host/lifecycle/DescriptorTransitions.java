package dev.muro.replica.host.lifecycle;

import dev.muro.common.NodeId;
import dev.muro.common.SpanSets;
import dev.muro.raft.Configuration;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.Command;
import java.util.List;

/** How log entries change a group's descriptor. An entry without effect keeps the generation. */
public final class DescriptorTransitions {
  private DescriptorTransitions() {}

  /** Returns the descriptor after {@code command}, which is applied under {@code configuration}. */
  public static GroupDescriptor applyCommand(
      GroupDescriptor group, Configuration configuration, Command command) {
    // A learner may lack the other group of a merge, so none may exist during one.
    boolean hasOnlyVoters = configuration.hasOnlyVoters();
    return switch (command) {
      case Command.Application _, Command.RecordVoters _ -> group;
      case Command.Split split ->
          isChangeable(group, split.expectedGeneration()) && !configuration.isJoint()
              ? group.withSpans(SpanSets.subtract(group.spans(), split.movedSpans()))
              : group;
      case Command.SetReadLeaseHolders(long generation, List<NodeId> holders) ->
          isChangeable(group, generation) ? group.withReadLeaseHolders(holders) : group;
      case Command.AdvanceGeneration(long generation) ->
          isChangeable(group, generation) ? group.withFreeze(null) : group;
      case Command.Freeze(long generation, GroupDescriptor.Freeze freeze) ->
          isChangeable(group, generation) && hasOnlyVoters ? group.withFreeze(freeze) : group;
      case Command.Unfreeze(long generation) ->
          generation == group.generation() ? group.withFreeze(null) : group;
      case Command.Merge merge when !isChangeable(group, merge.expectedGeneration()) -> group;
      // A new generation without the source tells it that its merge has failed.
      case Command.Merge merge ->
          hasOnlyVoters ? group.withMergedGroup(merge.source()) : group.withFreeze(null);
      case Command.ReclaimSpans reclaim ->
          isChangeable(group, reclaim.expectedGeneration())
              ? group.withKeysAndMergedGroups(
                  SpanSets.union(
                      SpanSets.subtract(group.spans(), reclaim.releasedSpans()),
                      reclaim.addedSpans()),
                  reclaim.groups().stream().map(GroupDescriptor.MergedFork::groupId).toList())
              : group;
    };
  }

  public static GroupDescriptor applyConfiguration(
      GroupDescriptor group, Configuration configuration) {
    return configuration.isJoint() || configuration.voters().equals(group.voters())
        ? group
        : group.withVoters(configuration.voters());
  }

  private static boolean isChangeable(GroupDescriptor group, long expectedGeneration) {
    return expectedGeneration == group.generation() && group.freeze() == null;
  }
}
