package dev.muro.raft.core;

import dev.muro.common.NodeId;
import dev.muro.raft.core.Message.VoteGranted;
import dev.muro.raft.core.Message.VoteRequest;
import dev.muro.raft.log.GroupLog;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * One campaign: a pre-vote, which changes no term, or a real election.
 *
 * <p>Transitions: a won pre-vote to a real campaign; a won election to {@link Leader}; a timeout to
 * a new pre-vote; a leader's message to {@link Follower}.
 */
final class Candidate implements RoleState {

  private final RaftReplica replica;
  private final GroupLog log;
  private final boolean preVote;

  /** Random, but odd exactly for a pre-vote. */
  private final long campaignId;

  private final LinkTiming timing;

  /** Never postponed: a voter that restarts relies on its earlier votes expiring. */
  private final long deadlineNanos;

  /** Includes this node once its own vote is durable. */
  private final Set<NodeId> votes = new LinkedHashSet<>();

  private long retryNanos;

  Candidate(RaftReplica replica, boolean preVote) {
    this.replica = replica;
    this.log = replica.getLog();
    this.preVote = preVote;
    this.campaignId = (replica.getContext().nextRandomLong() << 1) + (preVote ? 1 : 0);
    this.timing = preVote ? replica.getTiming() : replica.grantOwnTiming();
    this.deadlineNanos =
        replica.getNowNanos() + timing.getCampaignTimeoutNanos() + replica.drawJitterNanos();
  }

  /** Returns whether {@code vote} answers a real campaign, and thus has waited for a sync. */
  static boolean isDurable(VoteGranted vote) {
    return vote.campaignId() % 2 == 0;
  }

  boolean isPreVote() {
    return preVote;
  }

  void start() {
    requestVotes(replica.getNowNanos());
    if (preVote) {
      countVote(replica.getSelf());
    } else {
      long startNanos = replica.getNowNanos();
      log.runAfterSync(
          () -> {
            replica.recordVoteDelay(replica.getNowNanos() - startNanos);
            countVote(replica.getSelf());
          });
    }
  }

  private void requestVotes(long nowNanos) {
    retryNanos = nowNanos + Timing.RETRY_NANOS;
    VoteRequest request =
        new VoteRequest(
            preVote ? log.getTerm() + 1 : log.getTerm(),
            preVote,
            campaignId,
            log.getLastPosition(),
            replica.getPromises().getReleasedTerm(),
            nowNanos,
            timing.isExtended() ? timing : replica.getTiming().removeExtension());
    for (NodeId voter : log.getConfiguration().getAllVoters()) {
      if (!voter.equals(replica.getSelf()) && !votes.contains(voter)) {
        replica.send(voter, request);
      }
    }
  }

  @Override
  public void handleMessage(NodeId sender, Message message) {
    if (message instanceof VoteGranted vote) {
      // A vote that is too late for its campaign makes the next one longer.
      replica.setTiming(LinkTiming.forRoundTrip(replica.getNowNanos() - vote.echoNanos()));
      if (vote.campaignId() == campaignId) {
        countVote(sender);
      }
    }
  }

  private void countVote(NodeId voter) {
    if (!replica.isInRole(this) || replica.getNowNanos() >= deadlineNanos) {
      return;
    }
    votes.add(voter);
    if (!votes.contains(replica.getSelf())
        || !Quorums.hasQuorum(log.getConfiguration(), votes::contains)) {
      return;
    }
    if (preVote) {
      replica.becomeCandidate(/* preVote= */ false);
    } else {
      replica.becomeLeader();
    }
  }

  @Override
  public void handleTick(long nowNanos) {
    if (nowNanos >= deadlineNanos && replica.getContext().isLogBlocked()) {
      // Its own vote cannot become durable, so further campaigns would only delay the others.
      replica.becomeFollower(log.getTerm(), null);
    } else if (nowNanos >= deadlineNanos) {
      replica.becomeCandidate(/* preVote= */ true);
    } else if (nowNanos >= retryNanos) {
      requestVotes(nowNanos);
    }
  }

  @Override
  public boolean isQuiet(long nowNanos) {
    return false;
  }

  @Override
  public void handlePause(long pauseNanos) {}

  @Override
  public void flush() {}
}
