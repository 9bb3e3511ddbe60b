package dev.muro.raft.core;

import static java.util.Objects.requireNonNull;

import dev.muro.common.DiskSpace;
import dev.muro.common.NodeId;
import dev.muro.raft.FollowerStatus;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.NodeHealth;
import dev.muro.raft.core.Message.Acknowledgement;
import dev.muro.raft.core.Message.Append;
import dev.muro.raft.core.Message.AppendRejected;
import dev.muro.raft.core.Message.Commit;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.GroupLog;
import dev.muro.raft.log.LogPosition;
import dev.muro.raft.log.LogReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The leader's side of replication to one follower: progress, flow control and retransmission. */
final class Replicator {

  /** Twice the bandwidth-delay product of 50 MB/s at 80 ms. A larger entry is sent alone. */
  private static final long WINDOW_BYTES = 8 << 20;

  private static final int BATCH_BYTES = 1 << 20;

  /** What each group may still send to a congested peer, so that small commits keep going. */
  private static final int CONGESTED_WINDOW_BYTES = 64 << 10;

  /** Exceeds the time in which the slowest link carries the 2 GiB of a retained log. */
  private static final long SPLIT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final long NO_ECHO = Long.MIN_VALUE;

  private enum Mode {
    /** Entries are sent without waiting for acknowledgements. */
    PIPELINING,
    /** Only empty appends are sent, until the follower confirms the entry before the next one. */
    PROBING,
    /** Like probing, but the follower has rejected the oldest position in the leader's log. */
    NEEDS_SNAPSHOT
  }

  /** {@code queuedBytes} is what all groups had in flight to the follower, with this append. */
  private record InFlightAppend(long lastIndex, long bytes, long sendNanos, long queuedBytes) {}

  private final RaftReplica replica;
  private final Leader leader;
  private final GroupLog log;
  private final NodeId node;
  private final SendWindow sharedWindow;
  private final AppendPacer pacer;
  private final LogReader reader;
  private final CatchUpBudget catchUpBudget = new CatchUpBudget();
  private final ArrayDeque<InFlightAppend> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private Mode mode = Mode.PIPELINING;
  private int epoch;
  private long nextIndex;
  private long sentCommitIndex;
  private long commitDueNanos = Long.MIN_VALUE;

  // These come from the newest acknowledgement. A restart of the follower lowers matchIndex.
  private long matchIndex;
  private long appliedIndex;
  private long echoNanos = NO_ECHO;
  private long leaseNanos = Timing.LEASE_NANOS;
  private boolean recovering = true;

  private DiskSpace diskSpace = DiskSpace.AVAILABLE;
  private LoadCapacity loadCapacity = LoadCapacity.AVAILABLE;

  /** When {@link #appliedIndex} last advanced. */
  private long applyProgressNanos;

  private NodeHealth health = NodeHealth.HEALTHY;
  private long responseNanos;
  private long roundTripNanos = Long.MAX_VALUE;

  /** Falls at once and rises slowly, so that a pause of either node extends no lease. */
  private long recentRoundTripNanos;

  /** The smoothed time from an append to its acknowledgement, or 0 before the first. */
  private long latencyNanos;

  private long probeDueNanos;
  private long memberSeenNanos;
  private long removalIndex = Long.MAX_VALUE;
  private long snapshotDueNanos;
  private boolean snapshotRunning;

  /** Until then, the follower may create its missing replica by applying a split. */
  private long splitDeadlineNanos = Long.MIN_VALUE;

  /** The follower needs no entry at or below this index. */
  private long retainIndex;

  Replicator(RaftReplica replica, Leader leader, NodeId node) {
    this.leader = leader;
    this.replica = replica;
    this.log = replica.getLog();
    this.node = node;
    this.sharedWindow = replica.getContext().getSendWindow(node);
    this.pacer = replica.getContext().getAppendPacer(node);
    this.reader = new LogReader(log, replica.getContext()::scheduleFlush);
    this.nextIndex = log.getLastIndex() + 1;
    this.responseNanos = replica.getNowNanos();
    this.memberSeenNanos = responseNanos;
    this.probeDueNanos = responseNanos;
    this.recentRoundTripNanos = replica.getTiming().getRoundTripNanos();
  }

  void handleAcknowledgement(Acknowledgement acknowledgement) {
    responseNanos = replica.getNowNanos();
    if (acknowledgement.echoNanos() < echoNanos
        || (acknowledgement.echoNanos() == echoNanos
            && acknowledgement.matchIndex() < matchIndex)) {
      return;
    }
    boolean advanced = acknowledgement.matchIndex() > matchIndex;
    if (acknowledgement.solicited() && acknowledgement.echoNanos() > echoNanos) {
      long excessNanos =
          Math.min(
              responseNanos - acknowledgement.echoNanos() - recentRoundTripNanos,
              Timing.MAX_LEASE_NANOS);
      recentRoundTripNanos += excessNanos > 0 ? excessNanos / 8 : excessNanos;
    }
    echoNanos = acknowledgement.echoNanos();
    leaseNanos = acknowledgement.timing().getLeaseNanos();
    roundTripNanos = Math.min(roundTripNanos, responseNanos - echoNanos);
    pacer.recordRoundTrip(roundTripNanos);
    matchIndex = acknowledgement.matchIndex();
    if (acknowledgement.appliedIndex() > appliedIndex) {
      applyProgressNanos = responseNanos;
    }
    appliedIndex = acknowledgement.appliedIndex();
    loadCapacity = acknowledgement.loadCapacity();
    recovering = acknowledgement.recovering();
    diskSpace = acknowledgement.diskSpace();
    health = acknowledgement.health();
    retainIndex = Math.max(retainIndex, matchIndex);
    if (!inFlight.isEmpty() && inFlight.getFirst().lastIndex() <= matchIndex) {
      recordLatency(responseNanos - inFlight.getFirst().sendNanos());
      InFlightAppend newest = requireNonNull(releaseInFlight(matchIndex));
      sharedWindow.recordAcknowledgement(
          newest.queuedBytes(), responseNanos - newest.sendNanos(), roundTripNanos);
      sharedWindow.resumeBlockedReplicators(pacer, this);
    }
    if (advanced || matchIndex >= nextIndex - 1) {
      probeDueNanos = responseNanos + Timing.STALL_NANOS;
    }
    if (matchIndex >= nextIndex - 1) {
      nextIndex = matchIndex + 1;
      mode = Mode.PIPELINING;
    }
  }

  /** The estimate falls faster than it rises, so that one pause of the follower changes little. */
  private void recordLatency(long sampleNanos) {
    long excessNanos = sampleNanos - latencyNanos;
    latencyNanos =
        latencyNanos == 0 ? sampleNanos : latencyNanos + excessNanos / (excessNanos > 0 ? 8 : 2);
  }

  /** Returns how long a countable acknowledgement takes now. It grows while one is overdue. */
  long estimateLatencyNanos(long nowNanos) {
    if (mode != Mode.PIPELINING || recovering) {
      return Long.MAX_VALUE;
    }
    return inFlight.isEmpty()
        ? latencyNanos
        : Math.max(latencyNanos, nowNanos - inFlight.getFirst().sendNanos());
  }

  void handleRejection(AppendRejected rejection) {
    responseNanos = replica.getNowNanos();
    if (rejection.epoch() != epoch) {
      return;
    }
    LogPosition hint = rejection.hint();
    LogPosition match = log.findPossibleMatch(hint);
    matchIndex = Math.min(matchIndex, hint.index());
    recovering |= hint.index() == 0;
    if (match.index() <= hint.index() && match.term() <= hint.term()) {
      // The same position was just rejected if the follower's state contradicts a deposed leader.
      boolean repeated = mode == Mode.PROBING && match.index() == nextIndex - 1;
      rewind(Mode.PROBING, match.index());
      retainIndex = match.index();
      if (!repeated) {
        sendProbe();
      }
      return;
    }
    if (mode != Mode.NEEDS_SNAPSHOT) {
      boolean mayAwaitSplit = hint.index() == 0 && log.getConfiguration().isVoter(node);
      long delayNanos = mayAwaitSplit ? Timing.VOTER_SNAPSHOT_DELAY_NANOS : 0;
      snapshotDueNanos = responseNanos + delayNanos;
      splitDeadlineNanos = mayAwaitSplit ? responseNanos + SPLIT_TIMEOUT_NANOS : Long.MIN_VALUE;
    }
    rewind(Mode.NEEDS_SNAPSHOT, log.getBaseIndex());
  }

  private void rewind(Mode newMode, long previousIndex) {
    mode = newMode;
    nextIndex = previousIndex + 1;
    epoch++;
    releaseInFlight(Long.MAX_VALUE);
    reader.clear();
  }

  void handleAppend(long entryBytes) {
    catchUpBudget.recordAppend(entryBytes);
  }

  void handleTick(long nowNanos) {
    catchUpBudget.handleTick();
    boolean silent = isSilent(nowNanos);
    if (silent && mode == Mode.PIPELINING) {
      rewind(Mode.PROBING, nextIndex - 1);
    }
    if (nowNanos >= probeDueNanos) {
      sendProbe();
    }
    if (mode == Mode.NEEDS_SNAPSHOT && !silent && nowNanos >= snapshotDueNanos) {
      startSnapshot();
    }
    if (mode == Mode.PIPELINING && nextIndex <= getLastSendableIndex()) {
      // The shared window and the read budget free up without an event for this group.
      replica.getContext().scheduleFlush();
    }
  }

  boolean isQuiet() {
    return mode == Mode.PIPELINING && nextIndex > log.getLastIndex();
  }

  private boolean isSilent(long nowNanos) {
    return nowNanos - responseNanos > Timing.LEASE_NANOS;
  }

  boolean isRestarting(long nowNanos) {
    return recovering && echoNanos != NO_ECHO && !isSilent(nowNanos);
  }

  private void startSnapshot() {
    if (snapshotRunning || !log.getConfiguration().isMember(node)) {
      return;
    }
    snapshotRunning = true;
    // A follower that has yet to apply the split refuses the offer, and then needs the whole log.
    retainIndex =
        replica.getNowNanos() < splitDeadlineNanos ? log.getBaseIndex() : replica.getAppliedIndex();
    replica
        .getContext()
        .sendSnapshot(
            node,
            () -> {
              snapshotRunning = false;
              probeDueNanos = replica.getNowNanos();
              snapshotDueNanos = probeDueNanos + Timing.SNAPSHOT_RETRY_NANOS;
            });
  }

  /** Sends an empty append behind those in flight. It is rejected if one of them was lost. */
  private void sendProbe() {
    if (nextIndex <= log.getBaseIndex()) {
      rewind(mode == Mode.PIPELINING ? Mode.PROBING : mode, log.getBaseIndex());
    }
    probeDueNanos = replica.getNowNanos() + Timing.RETRY_NANOS;
    sendAppend(List.of());
  }

  /**
   * Has the unsent entries sent, soon if they include one up to {@code lastUrgentIndex}. Returns
   * whether a call of {@link #sendEntries} will follow.
   */
  boolean flush(long lastUrgentIndex) {
    if (mode != Mode.PIPELINING) {
      return false;
    }
    if (nextIndex <= getLastSendableIndex()
        || (leader.hasOpenEntry() && log.getConfiguration().isMember(node))) {
      pacer.requestSend(this, nextIndex <= lastUrgentIndex);
      return true;
    }
    // In a busy group the next append or heartbeat carries the commit index, which saves a wake-up.
    if (sentCommitIndex < replica.getCommitIndex()
        && replica.getCommitIndex() == log.getLastIndex()
        && replica.getNowNanos() >= commitDueNanos) {
      commitDueNanos = replica.getNowNanos() + Timing.HEARTBEAT_NANOS;
      sentCommitIndex = replica.getCommitIndex();
      replica.send(node, new Commit(log.getTerm(), sentCommitIndex));
    }
    return false;
  }

  /** Sends as many entries as the windows allow. Returns false if that is none. */
  boolean sendEntries() {
    leader.sealEntry();
    if (mode == Mode.PIPELINING && nextIndex <= log.getBaseIndex()) {
      sendProbe();
    }
    boolean sent = false;
    while (mode == Mode.PIPELINING && nextIndex <= getLastSendableIndex() && sendBatch()) {
      sent = true;
    }
    return sent;
  }

  private boolean sendBatch() {
    boolean congested = sharedWindow.isCongested();
    long windowBytes = congested ? CONGESTED_WINDOW_BYTES : WINDOW_BYTES;
    boolean oversized = congested && log.getSizeBytes(nextIndex) > windowBytes;
    // An idle group may send one large entry, or busier groups would keep the window from it.
    if (inFlightBytes >= windowBytes || (oversized && inFlightBytes > 0)) {
      return false;
    }
    if (oversized && sharedWindow.isFull()) {
      sharedWindow.addBlockedReplicator(this);
      return false;
    }
    boolean paced = log.getConfiguration().learners().contains(node);
    long batchBytes = congested ? CONGESTED_WINDOW_BYTES : BATCH_BYTES;
    if (paced) {
      batchBytes =
          Math.min(batchBytes, catchUpBudget.requestBatchBytes(log.getSizeBytes(nextIndex)));
    }
    List<Entry> entries =
        batchBytes > 0
            ? reader.poll(nextIndex, getLastSendableIndex(), (int) batchBytes)
            : List.of();
    if (entries.isEmpty()) {
      return false;
    }
    long bytes = 0;
    for (Entry entry : entries) {
      bytes += log.getSizeBytes(entry.index());
    }
    sendAppend(entries);
    nextIndex += entries.size();
    inFlightBytes += bytes;
    sharedWindow.acquire(bytes);
    inFlight.add(
        new InFlightAppend(
            nextIndex - 1, bytes, replica.getNowNanos(), sharedWindow.getInFlightBytes()));
    if (paced) {
      catchUpBudget.recordSend(bytes);
    }
    return true;
  }

  private void sendAppend(List<Entry> entries) {
    sentCommitIndex = replica.getCommitIndex();
    LogPosition previous = log.getPosition(nextIndex - 1);
    replica.send(
        node,
        new Append(
            log.getTerm(), replica.getNowNanos(), epoch, previous, entries, sentCommitIndex));
  }

  /** Returns the newest append that was released, or null. */
  private @Nullable InFlightAppend releaseInFlight(long throughIndex) {
    InFlightAppend released = null;
    while (!inFlight.isEmpty() && inFlight.getFirst().lastIndex() <= throughIndex) {
      released = inFlight.removeFirst();
      inFlightBytes -= released.bytes();
      sharedWindow.release(released.bytes());
    }
    return released;
  }

  /** A removed follower learns of its removal, but its site may be forbidden for later entries. */
  private long getLastSendableIndex() {
    if (log.getConfiguration().isMember(node)) {
      removalIndex = Long.MAX_VALUE;
      return log.getLastIndex();
    }
    removalIndex = Math.min(removalIndex, log.getConfigurationIndex());
    return removalIndex;
  }

  /** Closes this replicator and returns true once the follower's removal is old enough. */
  boolean closeIfRemoved(long nowNanos) {
    if (log.getConfiguration().isMember(node)
        || log.getConfigurationAt(replica.getCommitIndex()).isMember(node)) {
      memberSeenNanos = nowNanos;
    }
    boolean expired = nowNanos - memberSeenNanos > Timing.REMOVAL_GRACE_NANOS;
    if (expired) {
      close();
    }
    return expired;
  }

  void close() {
    pacer.cancelSend(this);
    sharedWindow.removeBlockedReplicator(this);
    releaseInFlight(Long.MAX_VALUE);
  }

  /** Returns the latest send time that the follower confirmed, if it may count in a quorum. */
  long getCountableEchoNanos() {
    return recovering ? NO_ECHO : echoNanos;
  }

  /**
   * Returns the match index, or 0 once its acknowledgement has expired: by then the follower may
   * have restarted, lost the entries, and recovered from peers that did not have them yet.
   */
  long getCountableMatchIndex(long nowNanos) {
    return isResponsive(nowNanos) ? matchIndex : 0;
  }

  /** Returns the follower's disk space; a follower that cannot acknowledge entries has none. */
  DiskSpace getCountableDiskSpace(long nowNanos) {
    return isResponsive(nowNanos) ? diskSpace : DiskSpace.EXHAUSTED;
  }

  /** Returns whether the follower's latest acknowledgement still counts in a quorum. */
  boolean isResponsive(long nowNanos) {
    return nowNanos < getCountableEchoNanos() + leaseNanos;
  }

  /** Returns the lease that the follower has promised from {@link #getCountableEchoNanos} on. */
  long getLeaseNanos() {
    return leaseNanos;
  }

  /**
   * Returns the smoothed round trip of heartbeats, or {@code Long.MAX_VALUE} if the follower cannot
   * renew the lease.
   */
  long getRecentRoundTripNanos(long nowNanos) {
    return recovering || isSilent(nowNanos) ? Long.MAX_VALUE : recentRoundTripNanos;
  }

  long getRetainIndex() {
    boolean beyondReach = !snapshotRunning && retainIndex > 0 && retainIndex < log.getBaseIndex();
    return beyondReach ? Long.MAX_VALUE : retainIndex;
  }

  long getSentIndex() {
    return mode == Mode.PIPELINING ? nextIndex - 1 : Long.MAX_VALUE;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getApplyProgressNanos() {
    return applyProgressNanos;
  }

  LoadCapacity getLoadCapacity() {
    return loadCapacity;
  }

  NodeHealth getHealth() {
    return health;
  }

  NodeId getNode() {
    return node;
  }

  /** Returns the lowest round trip of this term, which leaves queueing and syncs out. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  FollowerStatus getStatus(long caughtUpIndex) {
    long nowNanos = replica.getNowNanos();
    boolean caughtUp =
        mode == Mode.PIPELINING
            && appliedIndex > 0
            && getCountableMatchIndex(nowNanos) >= caughtUpIndex;
    return new FollowerStatus(
        node,
        matchIndex,
        appliedIndex,
        nowNanos - responseNanos,
        recovering,
        mode == Mode.NEEDS_SNAPSHOT,
        caughtUp);
  }
}
