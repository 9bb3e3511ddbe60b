package dev.muro.replica.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.log.LogPosition;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.lifecycle.StoredReplica;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one surviving node has stored.
 *
 * @param diskLost whether it may lack any entry that it has acknowledged, except in intact copies
 * @param logEnds the last position of each log and tombstone; empty until the logs are replayed
 * @param details for the application's part of the plan
 */
public record NodeReport(
    boolean diskLost, List<Copy> copies, Map<GroupId, LogPosition> logEnds, Bytes details) {
  /** Describes a node whose data must not be used. */
  static final NodeReport EMPTY = new NodeReport(true, List.of(), Map.of(), Bytes.EMPTY);

  /**
   * A stored replica.
   *
   * @param intact whether its last process had proved that the log has all that it acknowledged
   */
  public record Copy(StoredReplica replica, boolean intact, CopySummary summary) {}

  /**
   * Returns whether {@code self}, the reporting node, has an intact copy of each group in which it
   * votes.
   */
  boolean hasIntactCopiesFor(NodeId self, List<GroupDescriptor> knownGroups) {
    Set<GroupId> intactIds =
        copies.stream()
            .filter(Copy::intact)
            .map(copy -> copy.replica().getGroupId())
            .collect(Collectors.toSet());
    return knownGroups.stream()
        .filter(group -> group.voters().contains(self))
        .allMatch(group -> intactIds.contains(group.groupId()));
  }

  NodeReport withLostDisk() {
    return new NodeReport(true, copies, logEnds, details);
  }
}
