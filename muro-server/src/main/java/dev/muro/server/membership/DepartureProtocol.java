package dev.muro.server.membership;

import dev.muro.common.Codec;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.net.operator.Operation;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import java.util.List;

/** The operations with which members leave a running cluster. All are repeatable. */
final class DepartureProtocol {
  static final Operation<Query, Inspection> INSPECT =
      new Operation<>("inspect", Codec.of(Query.class), Codec.of(Inspection.class));

  /** Merges a member record and flushes it. It needs no replica group. */
  static final Operation<Membership, NoContent> STORE =
      new Operation<>(
          "store-agreed-membership", Codec.of(Membership.class), Codec.of(NoContent.class));

  /** One step of a {@link RemovalAgreement}. */
  static final Operation<RemovalVote.Proposal, RemovalVote.Answer> PROPOSE =
      new Operation<>(
          "propose-removal",
          Codec.of(RemovalVote.Proposal.class),
          Codec.of(RemovalVote.Answer.class));

  /** Adds to the receiver's durable {@link Retirements}, and returns all of them. */
  static final Operation<Retirements, Retirements> MERGE_RETIREMENTS =
      new Operation<>(
          "merge-retirements", Codec.of(Retirements.class), Codec.of(Retirements.class));

  static final Operation<Drain, Membership> DRAIN =
      new Operation<>("drain", Codec.of(Drain.class), Codec.of(Membership.class));

  /** Ends the process of a draining node for good, usually before it responds. */
  static final Operation<NoContent, NoContent> RETIRE =
      new Operation<>("retire", Codec.of(NoContent.class), Codec.of(NoContent.class));

  record Query(long clusterId, List<NodeId> targets) {}

  /**
   * What one node knows about the targets of a {@link Query}.
   *
   * @param silenceNanos the time since its last contact with any target, at most its uptime
   * @param targetRoutes the groups in which a target votes
   * @param replicas all of its replicas
   */
  record Inspection(
      NodeId node,
      List<MemberState> targetStates,
      boolean reachesTarget,
      long silenceNanos,
      boolean diskLost,
      List<GroupRoute> targetRoutes,
      List<ReplicaPosition> replicas) {}

  record ReplicaPosition(
      GroupDescriptor descriptor, long term, boolean hasUnappliedEntries, boolean hasLease) {
    /** Returns whether this replica's log can hold all that {@code route} shows. */
    boolean covers(GroupRoute route) {
      return descriptor.groupId().equals(route.getGroupId())
          ? term >= route.leaderTerm()
              && (descriptor.generation() >= route.descriptor().generation() || hasUnappliedEntries)
          : descriptor.mergedGroups().contains(route.getGroupId());
    }
  }

  /** Starts or cancels the draining of {@code targets}. */
  record Drain(List<NodeId> targets, boolean isDraining) {}

  /**
   * The nodes for which a decommission has completed its {@link RemovalAgreement}. An agreement is
   * final, so one member's copy proves it.
   */
  record Retirements(long clusterId, List<NodeId> nodes) {
    static final Codec<Retirements> CODEC = Codec.ofStored(Retirements.class);
  }

  private DepartureProtocol() {}
}
