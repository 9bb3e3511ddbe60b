package dev.muro.replica;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Changes and inspects groups from any node. Requests are routed to the group's leader and retried
 * across leader changes. Futures complete on the node loop, after the local {@link GroupDirectory}
 * has learned the result, or fail with {@link GroupAdminException}.
 *
 * <p>Changes are idempotent: if the group is already in the requested state, the call succeeds
 * whatever {@code expectedGeneration} is. A group runs one change at a time. All methods except
 * {@link #getLedGroups} are thread-safe.
 */
public interface GroupAdmin {
  /** An {@code expectedGeneration} that matches every generation. */
  long ANY_GENERATION = -1;

  /**
   * The groups after a split.
   *
   * @param remainder the group that was split
   * @param newGroup the group that owns exactly the requested spans
   */
  record SplitResult(GroupDescriptor remainder, GroupDescriptor newGroup) {}

  /** The group after a change of its replicas, and the snapshot bytes sent for that change. */
  record ReplicaChangeResult(GroupDescriptor descriptor, long copiedBytes) {}

  /**
   * Moves {@code spans}, which {@code groupId} must own, to a new group on the same nodes. Copies
   * no data. If the group owns exactly {@code spans}, it is returned as both halves.
   */
  default CompletableFuture<SplitResult> split(
      GroupId groupId, long expectedGeneration, List<Span> spans) {
    return split(groupId, expectedGeneration, spans, /* provisional= */ false);
  }

  /** As above, and sets {@link GroupDescriptor#provisional} of the new group. */
  CompletableFuture<SplitResult> split(
      GroupId groupId, long expectedGeneration, List<Span> spans, boolean provisional);

  /**
   * Moves all spans of {@code sourceId} to {@code targetId}, which keeps its leader and its read
   * lease holders. Copies no data. Both must be user groups with the same voters, all of which must
   * respond. The source's spans are unavailable for about four round trips. If the merge fails or
   * its caller dies, the source resumes by itself.
   *
   * @return the group that owns the spans of both
   */
  default CompletableFuture<GroupDescriptor> merge(GroupId targetId, GroupId sourceId) {
    return merge(targetId, sourceId, List.of());
  }

  /**
   * As above, but does not wait for {@code absentVoters}, a minority. On their return they count in
   * the target's quorums at once, and apply its entries again after a snapshot.
   */
  CompletableFuture<GroupDescriptor> merge(
      GroupId targetId, GroupId sourceId, List<NodeId> absentVoters);

  /**
   * Makes {@code voters} the group's voters: adds learners, sends them snapshots, and promotes them
   * in one joint change. If the leader is not listed, the first listed node takes over. It runs for
   * as long as the copy takes; if the future is cancelled or its node dies, a repeated call within
   * 15 s continues the copy. After that the learners are removed. It fails while too many of {@code
   * voters} are down; see {@link SiteRule#isChangeDiscoverable}.
   */
  default CompletableFuture<ReplicaChangeResult> changeReplicas(
      GroupId groupId, long expectedGeneration, List<NodeId> voters) {
    return changeReplicas(groupId, expectedGeneration, voters, List.of());
  }

  /**
   * As above, but a {@link GroupDescriptor#provisional} group does not wait for {@code
   * absentVoters}, a minority of {@code voters}. They count as lost disks, so merge the group next.
   */
  CompletableFuture<ReplicaChangeResult> changeReplicas(
      GroupId groupId, long expectedGeneration, List<NodeId> voters, List<NodeId> absentVoters);

  /**
   * Ends a running {@link #changeReplicas}, which then fails with {@code GENERATION_MISMATCH}, and
   * removes the group's learners. They delete their data in the background. A change that has begun
   * to promote its learners completes instead.
   */
  CompletableFuture<Void> cancelReplicaChange(GroupId groupId);

  /** Makes the voter {@code target} the leader. Fails if two leader changes do not achieve that. */
  CompletableFuture<Void> transferLeader(GroupId groupId, NodeId target);

  /** Replaces the read lease holders with {@code holders}, which must be voters. */
  CompletableFuture<GroupDescriptor> setReadLeaseHolders(
      GroupId groupId, long expectedGeneration, List<NodeId> holders);

  /** Estimates the stored bytes of one copy of each span. A span may cross groups. */
  CompletableFuture<List<Long>> estimateSizes(List<Span> spans);

  /**
   * Returns at most {@code count} stored keys of {@code span}, in order, that cut it into parts of
   * about equal size. The span may cross groups.
   */
  CompletableFuture<List<Bytes>> sampleKeys(Span span, int count);

  /** Returns the groups that this node leads. Confined to the node loop. */
  List<GroupStatus> getLedGroups();
}
