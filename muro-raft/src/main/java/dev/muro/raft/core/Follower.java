package dev.muro.raft.core;

import dev.muro.common.NodeId;
import dev.muro.raft.core.Message.Acknowledgement;
import dev.muro.raft.core.Message.Append;
import dev.muro.raft.core.Message.AppendRejected;
import dev.muro.raft.core.Message.Commit;
import dev.muro.raft.core.Message.Heartbeat;
import dev.muro.raft.core.Message.TimeoutNow;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.GroupLog;
import dev.muro.raft.log.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * Stores the leader's entries and acknowledges them once they are durable.
 *
 * <p>Transitions: to a pre-vote {@link Candidate} at the election timeout, and to a real one on
 * {@link TimeoutNow}.
 */
final class Follower implements RoleState {

  private static final long NO_ECHO = Long.MIN_VALUE;

  private final RaftReplica replica;
  private final GroupLog log;
  private @Nullable NodeId leaderHint;
  private @Nullable NodeId successor;
  private long electionDeadlineNanos;

  /** The highest index known to match the leader's log. It may not be durable yet. */
  private long matchIndex;

  private long acknowledgedIndex;
  private long leaderCommitIndex;
  private long echoNanos = NO_ECHO;
  private LinkTiming echoTiming = LinkTiming.DEFAULT;
  private boolean acknowledgementDue;

  Follower(RaftReplica replica, @Nullable NodeId leaderHint) {
    this.replica = replica;
    this.log = replica.getLog();
    this.leaderHint = leaderHint;
    resetElectionDeadline(replica.getTiming().getElectionTimeoutNanos());
  }

  @Nullable NodeId getLeaderHint() {
    return leaderHint;
  }

  boolean isSuccessor(NodeId node) {
    return node.equals(successor);
  }

  void resetElectionDeadline(long timeoutNanos) {
    electionDeadlineNanos = replica.getNowNanos() + timeoutNanos + replica.drawJitterNanos();
  }

  void postponeElection(long minTimeoutNanos) {
    if (electionDeadlineNanos < replica.getNowNanos() + minTimeoutNanos) {
      resetElectionDeadline(minTimeoutNanos);
    }
  }

  @Override
  public void handleMessage(NodeId sender, Message message) {
    switch (message) {
      case Append append -> {
        recordContact(sender, append.sendNanos());
        handleAppend(sender, append);
        advanceCommitIndex(append.commitIndex());
      }
      case Heartbeat heartbeat -> {
        successor = heartbeat.successor();
        replica.setTiming(heartbeat.timing());
        recordContact(sender, heartbeat.sendNanos());
        acknowledgementDue = true;
        replica.setRetainIndex(heartbeat.retainIndex());
        advanceCommitIndex(heartbeat.commitIndex());
      }
      case Commit commit -> advanceCommitIndex(commit.commitIndex());
      case TimeoutNow timeout -> {
        replica.getPromises().releaseLease(timeout.term());
        if (replica.canCampaign()) {
          replica.becomeCandidate(/* preVote= */ false);
        }
      }
      default -> {}
    }
  }

  private void recordContact(NodeId leader, long sendNanos) {
    leaderHint = leader;
    if (sendNanos >= echoNanos) {
      echoNanos = sendNanos;
      echoTiming = replica.getExtendedPromises().grantTiming(leader, replica.getTiming());
    }
    replica.getPromises().promiseLease(log.getTerm(), replica.getTiming());
    electionDeadlineNanos =
        replica.getNowNanos()
            + replica.getTiming().getElectionTimeoutNanos()
            + drawCampaignDelayNanos();
  }

  private long drawCampaignDelayNanos() {
    if (replica.getContext().getHealth().isDegraded()
        || (replica.getContext().getWarmUpState().isCold()
            && !replica.getSelf().equals(successor))) {
      // After every healthy and warm voter.
      return Timing.ELECTION_JITTER_NANOS + replica.drawJitterNanos();
    }
    if (replica.getSelf().equals(successor)) {
      return 0;
    }
    long leadNanos = successor == null ? 0 : Timing.SUCCESSOR_LEAD_NANOS;
    return leadNanos + replica.drawJitterNanos() % (Timing.ELECTION_JITTER_NANOS - leadNanos);
  }

  private void handleAppend(NodeId leader, Append append) {
    if (!log.contains(append.previous())) {
      LogPosition hint = log.findPossibleMatch(append.previous());
      replica.send(leader, new AppendRejected(append.term(), append.epoch(), hint));
      return;
    }
    boolean appended = false;
    for (Entry entry : append.entries()) {
      if (!log.contains(entry.getPosition())) {
        if (entry.index() <= replica.getCommitIndex()) {
          // Only a deposed leader contradicts a committed entry. Its messages get this far when a
          // snapshot or a restart left the state machine ahead of the stored term.
          return;
        }
        log.append(entry);
        appended = true;
      }
    }
    matchIndex = Math.max(matchIndex, append.previous().index() + append.entries().size());
    // New entries are acknowledged by the flush that follows their sync.
    acknowledgementDue |= !appended;
  }

  private void advanceCommitIndex(long commitIndex) {
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    replica.advanceCommitIndex(Math.min(leaderCommitIndex, matchIndex));
  }

  @Override
  public void handleTick(long nowNanos) {
    boolean timedOut = nowNanos >= electionDeadlineNanos;
    if ((timedOut || replica.isCampaignRequested()) && replica.canCampaign()) {
      replica.becomeCandidate(/* preVote= */ true);
    } else if (timedOut) {
      leaderHint = null;
    }
  }

  @Override
  public boolean isQuiet(long nowNanos) {
    return leaderHint != null && electionDeadlineNanos - nowNanos > Timing.LEASE_NANOS / 2;
  }

  @Override
  public void handlePause(long pauseNanos) {
    electionDeadlineNanos += pauseNanos;
  }

  @Override
  public void flush() {
    long durableMatchIndex = Math.min(matchIndex, log.getDurableIndex());
    if (leaderHint == null
        || echoNanos == NO_ECHO
        || (!acknowledgementDue && durableMatchIndex <= acknowledgedIndex)) {
      return;
    }
    boolean solicited = acknowledgementDue;
    acknowledgementDue = false;
    acknowledgedIndex = durableMatchIndex;
    replica.send(
        leaderHint,
        new Acknowledgement(
            log.getTerm(),
            echoNanos,
            echoTiming,
            durableMatchIndex,
            replica.isSuspended() ? 0 : replica.getAppliedIndex(),
            replica.isRecovering(),
            replica.getContext().getDiskSpace(),
            replica.getContext().getLoadCapacity(),
            replica.getContext().getHealth(),
            solicited));
  }
}
