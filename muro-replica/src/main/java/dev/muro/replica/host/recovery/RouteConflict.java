package dev.muro.replica.host.recovery;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.raft.log.Fork;
import dev.muro.raft.log.LogPosition;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.admin.AdminProtocol.ReplicaState;
import dev.muro.replica.host.lifecycle.StoredReplica;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How the directory contradicts the leaseholder of a group that has had a forced recovery. The
 * resolution deletes only keys that another leaseholder serves, and takes over only keys of which
 * no answering node has a copy.
 *
 * @param actual the leaseholder's descriptor
 * @param listed the directory's descriptor of the same group
 * @param overlapping the other listed groups that claim keys of {@code actual}
 */
record RouteConflict(
    GroupDescriptor actual,
    GroupDescriptor listed,
    List<GroupDescriptor> overlapping,
    long forkTerm) {

  /** Returns null while nodes must return, or other groups must recover first. */
  Command.@Nullable ReclaimSpans findResolution(Map<NodeId, List<ReplicaState>> replicasByNode) {
    List<ReplicaState> replicas = selectCurrentReplicas(replicasByNode);
    List<GroupDescriptor> abandoned = new ArrayList<>(List.of(listed));
    List<Span> releasedSpans = List.of();
    for (GroupDescriptor other : overlapping) {
      ReplicaState replica =
          replicas.stream().filter(state -> isReplicaOf(state, other)).findFirst().orElse(null);
      if (replica == null && (!listed.equals(actual) || maySplitFromActual(other))) {
        abandoned.add(other);
      } else if (replica == null || !replica.leaseholder()) {
        return null;
      } else if (replica.listed() && replica.descriptor().equals(other)) {
        releasedSpans =
            SpanSets.union(releasedSpans, SpanSets.intersect(other.spans(), actual.spans()));
      }
    }
    boolean undecided =
        overlapsSpans(listed, releasedSpans)
            || replicasByNode.values().stream()
                .flatMap(List::stream)
                .anyMatch(this::followsAbandonedHistory)
            || !abandoned.stream().allMatch(group -> hasMajorityIn(group, replicasByNode.keySet()));
    return undecided ? null : createCommand(abandoned, releasedSpans, replicas);
  }

  /**
   * A merged group that still has a replica is no longer listed as merged, and recovers by itself.
   */
  private Command.@Nullable ReclaimSpans createCommand(
      List<GroupDescriptor> abandoned, List<Span> releasedSpans, List<ReplicaState> replicas) {
    Set<GroupId> abandonedIds = new LinkedHashSet<>();
    abandoned.forEach(group -> abandonedIds.addAll(StoredReplica.listRecordOwners(group)));
    StoredReplica.listRecordOwners(actual).forEach(abandonedIds::remove);
    List<Span> addedSpans =
        SpanSets.subtract(
            SpanSets.normalize(
                abandoned.stream().flatMap(group -> group.spans().stream()).toList()),
            actual.spans());
    Set<GroupId> lostIds = new LinkedHashSet<>(abandonedIds);
    for (ReplicaState replica : replicas) {
      GroupDescriptor group = replica.descriptor();
      if (overlapsSpans(group, addedSpans)
          && !replica.leaseholder()
          && !abandonedIds.contains(group.groupId())) {
        // The replica may have missed a split.
        return null;
      }
      addedSpans = SpanSets.subtract(addedSpans, group.spans());
      if (!group.spans().stream().allMatch(actual::containsSpan)) {
        StoredReplica.listRecordOwners(group).forEach(lostIds::remove);
      }
    }
    // A returning replica of such a group has only abandoned entries.
    Fork emptyFork = new Fork(forkTerm, LogPosition.NONE, null);
    Command.ReclaimSpans command =
        new Command.ReclaimSpans(
            actual.generation(),
            lostIds.stream()
                .map(groupId -> new GroupDescriptor.MergedFork(groupId, emptyFork))
                .toList(),
            addedSpans,
            releasedSpans);
    return command.releasesAllSpans(actual) && listed.spans().isEmpty() ? null : command;
  }

  /** Returns whether the leaseholder of an overlapping group has keys of {@code actual}. */
  boolean hasOtherLeaseholder(Map<NodeId, List<ReplicaState>> replicasByNode) {
    return selectCurrentReplicas(replicasByNode).stream()
        .filter(replica -> overlapping.stream().anyMatch(other -> isReplicaOf(replica, other)))
        .anyMatch(
            replica ->
                replica.leaseholder() && overlapsSpans(replica.descriptor(), actual.spans()));
  }

  /** Returns the leaseholder of each group, or all its replicas if it has none. */
  private static List<ReplicaState> selectCurrentReplicas(
      Map<NodeId, List<ReplicaState>> replicasByNode) {
    List<ReplicaState> replicas = replicasByNode.values().stream().flatMap(List::stream).toList();
    Set<GroupId> ledGroups = new LinkedHashSet<>();
    replicas.stream()
        .filter(ReplicaState::leaseholder)
        .forEach(replica -> ledGroups.add(replica.descriptor().groupId()));
    return replicas.stream()
        .filter(
            replica -> replica.leaseholder() || !ledGroups.contains(replica.descriptor().groupId()))
        .toList();
  }

  private boolean followsAbandonedHistory(ReplicaState replica) {
    return isReplicaOf(replica, actual)
        && replica.descriptor().generation() >= actual.generation()
        && !replica.descriptor().equals(actual);
  }

  private boolean maySplitFromActual(GroupDescriptor group) {
    return group.hasVoters(actual.voters())
        && group.spans().stream().allMatch(actual::containsSpan);
  }

  private static boolean isReplicaOf(ReplicaState replica, GroupDescriptor group) {
    return replica.descriptor().groupId().equals(group.groupId());
  }

  private static boolean hasMajorityIn(GroupDescriptor group, Set<NodeId> nodes) {
    return 2 * group.voters().stream().filter(nodes::contains).count() > group.voters().size();
  }

  static boolean overlapsSpans(GroupDescriptor group, List<Span> spans) {
    return !SpanSets.intersect(group.spans(), spans).isEmpty();
  }
}
