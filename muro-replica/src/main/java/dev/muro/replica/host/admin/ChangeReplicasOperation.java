package dev.muro.replica.host.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.FollowerStatus;
import dev.muro.raft.RaftGroup;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.SiteRule;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Changed;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.replica.host.recovery.MoveWitnesses;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds the new voters as learners, waits until they have caught up, makes the move known to its
 * {@link MoveWitnesses}, and promotes them together.
 */
final class ChangeReplicasOperation implements GroupOperation {
  /** Long enough for a restart of the new member. */
  private static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(15);

  /** Long enough to wait for the snapshots of other groups, which share the transfer slots. */
  private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(300);

  /** Longer than a learner takes for one large entry, and than its promotion. */
  private static final long CATCH_UP_PAUSE_NANOS = SECONDS.toNanos(2);

  private final NodeContext context;
  private final HostedReplica replica;
  private final List<NodeId> voters;
  private final List<NodeId> absentVoters;
  private final long expectedGeneration;
  private final LongSupplier sentBytes;
  private final long initialSentBytes;
  private final Map<NodeId, Long> learnerMatchIndexes = new HashMap<>();
  private long observedCopiedBytes;
  private long progressNanos;

  /**
   * An index at or above the entries that added the learners; 0 until they are all added. A former
   * voter can look caught up without it, while it is deleting its replica or is stopped at a merge.
   */
  private long membershipIndex;

  /** An index at or above the entry that allows the promotion; 0 until it is applied. */
  private long promotionIndex;

  ChangeReplicasOperation(
      NodeContext context,
      HostedReplica replica,
      AdminProtocol.ChangeReplicas request,
      LongSupplier sentBytes) {
    this.context = context;
    this.replica = replica;
    this.sentBytes = sentBytes;
    voters = request.voters();
    absentVoters = request.absentVoters();
    expectedGeneration = request.expectedGeneration();
    initialSentBytes = sentBytes.getAsLong();
    progressNanos = context.getNowNanos();
  }

  @Override
  public @Nullable Outcome advance() {
    GroupDescriptor descriptor = replica.getDescriptor();
    Configuration configuration = replica.getRaftGroup().getConfiguration();
    if (configuration.isJoint() || !configuration.equals(replica.getAppliedConfiguration())) {
      return null;
    }
    if (descriptor.hasVoters(voters)) {
      return new Changed(descriptor, getCopiedBytes());
    }
    String violation = SiteRule.findViolation(context.topology(), voters);
    if (violation != null) {
      return new Failed(Reason.INVALID_REQUEST, violation);
    }
    for (NodeId voter : voters) {
      if (!configuration.isVoter(voter) && !context.topology().isActive(voter)) {
        return new Failed(
            Reason.INVALID_REQUEST,
            "node " + context.topology().getNode(voter).name() + " is not an active member");
      }
    }
    Failed mismatch = GroupOperation.checkGeneration(descriptor, expectedGeneration);
    if (mismatch != null) {
      return mismatch;
    }
    List<NodeId> silentVoters =
        listVoters(
            follower ->
                follower.silenceNanos() > SILENCE_TIMEOUT_NANOS
                    && !configuration.informedVoters().contains(follower.node())
                    && (configuration.isVoter(follower.node())
                        || absentVoters.contains(follower.node())));
    if (!isDiscoverableWithout(silentVoters)) {
      return new Failed(Reason.UNAVAILABLE, "required voters " + silentVoters + " are silent");
    }
    if (adjustLearners(configuration)) {
      membershipIndex = 0;
      promotionIndex = 0;
      return null;
    }
    if (membershipIndex == 0) {
      membershipIndex = replica.getRaftGroup().getAppliedIndex();
    }
    return promoteIfCaughtUp(configuration);
  }

  /**
   * Logs the voters that know the learners, once they suffice. The promotion then needs none of
   * them, also under a later leader.
   */
  private void recordInformedVoters(Configuration configuration) {
    List<NodeId> uninformedVoters =
        listVoters(
            follower ->
                configuration.isVoter(follower.node()) && follower.matchIndex() < membershipIndex);
    if (configuration.informedVoters().isEmpty()
        && replica.getWitnesses().countsCopyingLearners()
        && !replica.getDescriptor().provisional()
        && isDiscoverableWithout(uninformedVoters)) {
      List<NodeId> informedVoters =
          voters.stream()
              .filter(voter -> configuration.isVoter(voter) && !uninformedVoters.contains(voter))
              .toList();
      if (!informedVoters.isEmpty()) {
        replica.getRaftGroup().recordInformedVoters(informedVoters);
      }
    }
  }

  private List<NodeId> listVoters(Predicate<FollowerStatus> condition) {
    return replica.getRaftGroup().getFollowers().stream()
        .filter(condition)
        .map(FollowerStatus::node)
        .filter(voters::contains)
        .toList();
  }

  /**
   * Former voters that are rolled back must be able to learn of the move; see {@link
   * MoveWitnesses}.
   */
  private boolean isDiscoverableWithout(List<NodeId> uninformedVoters) {
    List<NodeId> informedVoters =
        voters.stream().filter(voter -> !uninformedVoters.contains(voter)).toList();
    return replica.getDescriptor().provisional()
        || SiteRule.isChangeDiscoverable(context.topology(), informedVoters, voters.size());
  }

  /** Proposes one missing change of the learners. Returns false if none is missing. */
  private boolean adjustLearners(Configuration configuration) {
    RaftGroup raft = replica.getRaftGroup();
    for (NodeId learner : configuration.learners()) {
      if (!voters.contains(learner)) {
        raft.removeLearner(learner);
        return true;
      }
    }
    for (NodeId voter : voters) {
      if (!configuration.isMember(voter)) {
        raft.addLearner(voter);
        return true;
      }
    }
    return false;
  }

  private @Nullable Outcome promoteIfCaughtUp(Configuration configuration) {
    int caughtUpCount = voters.contains(context.self()) ? 1 : 0;
    boolean learnersCaughtUp = true;
    for (FollowerStatus follower : replica.getRaftGroup().getFollowers()) {
      if (!voters.contains(follower.node())) {
        continue;
      }
      caughtUpCount += follower.caughtUp() ? 1 : 0;
      boolean promotable = follower.caughtUp() && follower.appliedIndex() >= membershipIndex;
      if (!configuration.isVoter(follower.node())
          && !promotable
          && !absentVoters.contains(follower.node())) {
        learnersCaughtUp = false;
        pauseBulkWritesOnProgress(follower);
        if (follower.silenceNanos() > SILENCE_TIMEOUT_NANOS) {
          return new Failed(Reason.UNAVAILABLE, "new member " + follower.node() + " is silent");
        }
      }
    }
    if (learnersCaughtUp && caughtUpCount > voters.size() / 2 && announcePromotion(configuration)) {
      replica.getRaftGroup().changeVoters(voters);
      return null;
    }
    if (!learnersCaughtUp) {
      recordInformedVoters(configuration);
    }
    if (getCopiedBytes() > observedCopiedBytes) {
      observedCopiedBytes = getCopiedBytes();
      progressNanos = context.getNowNanos();
    }
    return context.getNowNanos() - progressNanos > PROGRESS_TIMEOUT_NANOS
        ? new Failed(
            Reason.UNAVAILABLE,
            "voters " + voters + " do not catch up, or their record cannot be stored")
        : null;
  }

  /**
   * Returns whether former voters would learn of the promotion. Otherwise it takes the next step
   * towards that.
   */
  private boolean announcePromotion(Configuration configuration) {
    if (configuration.copying()) {
      // Only before the first move is each learner known never to have voted in the group.
      replica
          .getRaftGroup()
          .preparePromotion(
              replica.getDescriptor().provisional()
                  ? absentVoters.stream().filter(configuration.learners()::contains).toList()
                  : List.of());
      return false;
    }
    if (promotionIndex == 0) {
      promotionIndex = replica.getAppliedIndex();
    }
    return replica.getWitnesses().ensureRecord(promotionIndex)
        && isDiscoverableWithout(
            listVoters(
                follower ->
                    follower.matchIndex() < promotionIndex
                        && !configuration.informedVoters().contains(follower.node())));
  }

  /** A learner's log is paced, so it would trail a load until the load's end. */
  private void pauseBulkWritesOnProgress(FollowerStatus learner) {
    if (learner.matchIndex() > learnerMatchIndexes.getOrDefault(learner.node(), 0L)) {
      learnerMatchIndexes.put(learner.node(), learner.matchIndex());
      context.loadPause().extendPause(replica.getGroupId(), CATCH_UP_PAUSE_NANOS);
    }
  }

  @Override
  public long getCopiedBytes() {
    return sentBytes.getAsLong() - initialSentBytes;
  }
}
