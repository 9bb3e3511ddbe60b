package dev.muro.raft.core;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.FollowerStatus;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.NodeHealth;
import dev.muro.raft.Urgency;
import dev.muro.raft.core.Message.Acknowledgement;
import dev.muro.raft.core.Message.AppendRejected;
import dev.muro.raft.core.Message.Heartbeat;
import dev.muro.raft.core.Message.TimeoutNow;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.GroupLog;
import dev.muro.raft.log.Payload;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends proposals, commits them, and holds the lease. A {@link Replicator} serves each follower.
 *
 * <p>Transitions: to {@link Follower} when no quorum answers, when a transfer is ready, or when its
 * own removal is applied.
 */
public final class Leader implements RoleState {

  private static final List<DiskSpace> SUFFICIENT_SPACES =
      List.of(DiskSpace.AVAILABLE, DiskSpace.LOW);

  /** Bounds the delay of the leader's own sync, which must end before the quorum has answered. */
  private static final long MAX_SYNC_DELAY_NANOS = 10_000_000;

  private final RaftReplica replica;
  private final GroupLog log;
  private final NodeId self;
  private final long termStartIndex;
  private final BulkWindow bulkWindow;

  /** Every other member, and recently removed ones. */
  private final Map<NodeId, Replicator> replicators = new LinkedHashMap<>();

  private final LeaderLease lease;
  private long quorumDeadlineNanos;
  private volatile boolean isClosed;
  private volatile @Nullable NodeId transferTarget;
  private long transferDeadlineNanos;

  /** Leaves time for proposals between two transfers of a degraded leader. */
  private long nextHandoverNanos = Long.MIN_VALUE;

  /** The commit index two and one heartbeats ago; a follower at the older one is caught up. */
  private long olderCommitIndex;

  private long recentCommitIndex;

  private long lastUrgentIndex;
  private long syncDelayNanos;

  /** Supplies the command of the entry after the log's last, while that is open. */
  private @Nullable Supplier<Bytes> openEntry;

  /** The voter that gets the leadership if it catches up before the deadline. */
  private @Nullable NodeId laggingSuccessor;

  private final long successorDeadlineNanos;

  Leader(RaftReplica replica, @Nullable NodeId laggingSuccessor) {
    this.laggingSuccessor = laggingSuccessor;
    this.successorDeadlineNanos =
        replica.getNowNanos() + replica.getTiming().getTransferTimeoutNanos();
    this.replica = replica;
    this.log = replica.getLog();
    this.self = replica.getSelf();
    this.lease = new LeaderLease(replica, replicators);
    this.termStartIndex = log.getLastIndex() + 1;
    this.bulkWindow = new BulkWindow(replica.getCommitIndex());
    this.olderCommitIndex = replica.getCommitIndex();
    this.recentCommitIndex = olderCommitIndex;
    this.quorumDeadlineNanos = replica.getNowNanos() + replica.getTiming().getQuorumTimeoutNanos();
  }

  void start() {
    addReplicators();
    updateLease();
    append(new Payload.NoOp(), Urgency.URGENT);
  }

  void close() {
    isClosed = true;
    openEntry = null;
    replicators.values().forEach(Replicator::close);
  }

  /** Appends {@code payload} and returns its index. */
  public long append(Payload payload, Urgency urgency) {
    sealEntry();
    long index = log.getLastIndex() + 1;
    Configuration previous = log.getConfiguration();
    log.append(new Entry(index, log.getTerm(), payload), syncDelayNanos);
    bulkWindow.recordAppend(index, log.getSizeBytes(index), replica.getNowNanos());
    if (urgency == Urgency.URGENT) {
      lastUrgentIndex = index;
    }
    if (!log.getConfiguration().learners().isEmpty()) {
      replicators.values().forEach(replicator -> replicator.handleAppend(log.getSizeBytes(index)));
    }
    if (payload instanceof Payload.ConfigurationChange) {
      addReplicators();
      lease.handleConfigurationChange(
          previous.isJoint() || !previous.voters().equals(log.getConfiguration().voters()));
      updateLease();
    }
    replica.getContext().scheduleFlush();
    return index;
  }

  /** See {@link dev.muro.raft.RaftGroup#openEntry}. */
  public long openEntry(Supplier<Bytes> source, Urgency urgency) {
    if (!source.equals(openEntry)) {
      sealEntry();
      openEntry = source;
      replica.getContext().scheduleFlush();
    }
    long index = log.getLastIndex() + 1;
    if (urgency == Urgency.URGENT && lastUrgentIndex < index) {
      lastUrgentIndex = index;
      replica.getContext().scheduleFlush();
    }
    return index;
  }

  public boolean hasOpenEntry() {
    return openEntry != null;
  }

  /** Appends the open entry, if there is one. It keeps the urgency that it has. */
  void sealEntry() {
    Supplier<Bytes> source = openEntry;
    if (source != null) {
      openEntry = null;
      append(new Payload.Command(source.get()), Urgency.DEFERRABLE);
    }
  }

  private void addReplicators() {
    for (NodeId member : log.getConfiguration().getMembers()) {
      if (!member.equals(self)) {
        replicators.computeIfAbsent(member, node -> new Replicator(replica, this, node));
      }
    }
  }

  /** Returns whether every entry of earlier terms is applied. */
  public boolean isReady() {
    return replica.getAppliedIndex() >= termStartIndex;
  }

  /** Thread-safe. */
  public boolean isTransferring() {
    return transferTarget != null;
  }

  /** Thread-safe. */
  public boolean isLeaseValid() {
    return isLeaseValidFor(0);
  }

  /** Returns whether the lease will last for {@code nanos} without a renewal. Thread-safe. */
  public boolean isLeaseValidFor(long nanos) {
    return lease.isValidFor(nanos) && !isClosed;
  }

  /** Returns the latest send time of a message that a quorum has acknowledged. */
  public long getLeaseStartNanos() {
    return lease.getStartNanos();
  }

  /** See {@link dev.muro.raft.RaftGroup#getLeaseDurationNanos}. */
  public long getLeaseDurationNanos() {
    return lease.getEndNanos() - lease.getStartNanos();
  }

  /** See {@link dev.muro.raft.RaftGroup#reserveLease}. */
  public boolean reserveLease(long untilNanos) {
    if (untilNanos > replica.getPromises().getReservedUntilNanos()) {
      long remainingNanos = untilNanos - replica.getNowNanos();
      long nowBoundNanos = replica.getContext().getMonotonicUpperBoundNanos(lease.getStartNanos());
      if (isTransferring()
          || !isLeaseValid()
          || nowBoundNanos + remainingNanos > lease.getEndNanos()) {
        return false;
      }
    } else if (isTransferring()) {
      replica.getContext().scheduleFlush();
    }
    replica.getPromises().setReservedUntilNanos(untilNanos);
    return true;
  }

  /**
   * Returns the most disk space that a quorum of responsive voters has. Without such a quorum the
   * obstacle is not a disk, so the result is {@code AVAILABLE}.
   */
  public DiskSpace getQuorumDiskSpace() {
    long nowNanos = replica.getNowNanos();
    for (DiskSpace space : SUFFICIENT_SPACES) {
      if (Quorums.hasQuorum(
          log.getConfiguration(), node -> getDiskSpace(node, nowNanos).isAtLeast(space))) {
        return space;
      }
    }
    return Quorums.hasQuorum(log.getConfiguration(), node -> isResponsive(node, nowNanos))
        ? DiskSpace.EXHAUSTED
        : DiskSpace.AVAILABLE;
  }

  private boolean isResponsive(NodeId node, long nowNanos) {
    Replicator replicator = replicators.get(node);
    return replicator == null || replicator.isResponsive(nowNanos);
  }

  private DiskSpace getDiskSpace(NodeId node, long nowNanos) {
    Replicator replicator = replicators.get(node);
    return replicator == null
        ? replica.getContext().getDiskSpace()
        : replicator.getCountableDiskSpace(nowNanos);
  }

  /**
   * Starts a transfer, unless {@code target} is not a caught-up voter with enough disk space, or is
   * degraded unlike this node.
   */
  public boolean startTransfer(NodeId target) {
    Replicator replicator = replicators.get(target);
    if (replicator == null
        || !log.getConfiguration().voters().contains(target)
        || !replicator.getStatus(olderCommitIndex).caughtUp()
        || (replicator.getHealth().isDegraded() && !isDegraded())
        || !getDiskSpace(target, replica.getNowNanos()).isAtLeast(getQuorumDiskSpace())) {
      return false;
    }
    setTransferTarget(target);
    return true;
  }

  private void setTransferTarget(NodeId target) {
    sealEntry();
    transferTarget = target;
    transferDeadlineNanos = replica.getNowNanos() + replica.getTiming().getTransferTimeoutNanos();
    replica.getContext().scheduleFlush();
  }

  /** See {@link BulkWindow}. */
  public boolean hasBulkCapacity() {
    if (bulkWindow.isFull()) {
      long nowNanos = replica.getNowNanos();
      long lowestAppliedIndex =
          streamResponsiveVoters(nowNanos)
              .mapToLong(Replicator::getAppliedIndex)
              .filter(bulkWindow::isTracked)
              .min()
              .orElse(Long.MAX_VALUE);
      bulkWindow.advance(lowestAppliedIndex, nowNanos);
    }
    return !bulkWindow.isFull();
  }

  /** See {@link dev.muro.raft.RaftGroup#getLoadCapacity}. */
  public LoadCapacity getLoadCapacity() {
    long nowNanos = replica.getNowNanos();
    LoadCapacity ownCapacity = replica.getContext().getLoadCapacity();
    if (!Quorums.hasQuorum(
        log.getConfiguration(),
        node -> {
          Replicator replicator = replicators.get(node);
          return (replicator == null ? ownCapacity : replicator.getLoadCapacity())
              != LoadCapacity.NONE;
        })) {
      return LoadCapacity.NONE;
    }
    boolean isThrottled =
        ownCapacity == LoadCapacity.THROTTLED
            || streamResponsiveVoters(nowNanos)
                .anyMatch(voter -> bulkWindow.needsThrottle(voter, nowNanos));
    return isThrottled && !bulkWindow.isThrottledAppendDue(nowNanos)
        ? LoadCapacity.THROTTLED
        : LoadCapacity.AVAILABLE;
  }

  private Stream<Replicator> streamResponsiveVoters(long nowNanos) {
    return replicators.values().stream()
        .filter(
            replicator ->
                replicator.isResponsive(nowNanos)
                    && log.getConfiguration().isVoter(replicator.getNode()));
  }

  public List<FollowerStatus> getFollowers() {
    return replicators.values().stream()
        .filter(replicator -> log.getConfiguration().isMember(replicator.getNode()))
        .map(replicator -> replicator.getStatus(olderCommitIndex))
        .toList();
  }

  /** Returns the index up to which every responsive follower has been sent the log. */
  public long getSentIndex() {
    long index = log.getLastIndex();
    for (Replicator replicator : replicators.values()) {
      index = Math.min(index, replicator.getSentIndex());
    }
    return index;
  }

  @Override
  public void handleMessage(NodeId sender, Message message) {
    Replicator replicator = replicators.get(sender);
    if (replicator == null) {
      return;
    }
    if (message instanceof Acknowledgement acknowledgement) {
      replicator.handleAcknowledgement(acknowledgement);
      updateLease();
    } else if (message instanceof AppendRejected rejection) {
      replicator.handleRejection(rejection);
    }
  }

  private void updateLease() {
    long contactNanos = lease.renewLease();
    quorumDeadlineNanos =
        Math.max(quorumDeadlineNanos, contactNanos + replica.getTiming().getQuorumTimeoutNanos());
  }

  /** Adapts the timing to the fastest quorum that answers. Without one, it stays as it is. */
  private void updateTiming() {
    long nowNanos = replica.getNowNanos();
    long roundTripNanos =
        computeQuorumDelayNanos(replicator -> replicator.getRecentRoundTripNanos(nowNanos));
    if (roundTripNanos != Long.MAX_VALUE) {
      LinkTiming timing = LinkTiming.forRoundTrip(roundTripNanos);
      replica.setTiming(
          isLeaseNeededForRecovery(nowNanos) ? timing.max(LinkTiming.LONGEST) : timing);
    }
  }

  /**
   * Returns whether a voter recovers beside a bare majority of more than two. If one of those
   * restarts too, only a lease that outlasts {@link Timing#RESTART_DELAY_NANOS} lets the first
   * recover. No failover is possible meanwhile, so that lease delays none.
   */
  private boolean isLeaseNeededForRecovery(long nowNanos) {
    List<NodeId> voters = log.getConfiguration().voters();
    return voters.size() > 3
        && voters.stream().filter(voter -> isResponsive(voter, nowNanos)).count()
            == voters.size() / 2 + 1
        && voters.stream()
            .map(replicators::get)
            .anyMatch(replicator -> replicator != null && replicator.isRestarting(nowNanos));
  }

  /** Returns the fastest quorum's round trip without queueing, or {@code Long.MAX_VALUE}. */
  public long computeQuorumRoundTripNanos() {
    return computeQuorumDelayNanos(Replicator::getRoundTripNanos);
  }

  /** Returns the lowest delay that a quorum does not exceed. This node's own is 0. */
  private long computeQuorumDelayNanos(ToLongFunction<Replicator> delayNanosOf) {
    return -Quorums.computeQuorumValue(
        log.getConfiguration(),
        node -> {
          Replicator replicator = replicators.get(node);
          return replicator == null ? 0 : -delayNanosOf.applyAsLong(replicator);
        });
  }

  /** Runs once per {@link Timing#HEARTBEAT_NANOS}. */
  void handleHeartbeatTick() {
    updateTiming();
    olderCommitIndex = recentCommitIndex;
    recentCommitIndex = replica.getCommitIndex();
    long retainIndex = replica.getCommitIndex();
    for (Replicator replicator : replicators.values()) {
      retainIndex = Math.min(retainIndex, replicator.getRetainIndex());
    }
    replica.setRetainIndex(retainIndex);
    sendHeartbeats();
  }

  public void sendHeartbeats() {
    updateLease();
    Heartbeat heartbeat =
        new Heartbeat(
            log.getTerm(),
            replica.getNowNanos(),
            replica.getCommitIndex(),
            replica.getRetainIndex(),
            findSuccessor(),
            replica.getTiming());
    for (NodeId node : replicators.keySet()) {
      replica.send(node, heartbeat);
    }
  }

  /** This leader's clients most likely go to the nearest warm voter's site, the first of equals. */
  private @Nullable NodeId findSuccessor() {
    Map<NodeId, Long> roundTripNanos = new LinkedHashMap<>();
    for (NodeId voter : log.getConfiguration().voters()) {
      Replicator candidate = replicators.get(voter);
      if (candidate != null
          && candidate.getStatus(0).caughtUp()
          && !candidate.getHealth().isDegraded()) {
        roundTripNanos.put(voter, candidate.getRoundTripNanos());
      }
    }
    return replica.getContext().getWarmUpState().chooseWarmStandby(roundTripNanos);
  }

  private void transferToSuccessor() {
    NodeId successor = laggingSuccessor;
    if (successor != null && getMatchIndex(successor) >= termStartIndex) {
      laggingSuccessor = null;
      if (transferTarget == null && replica.getNowNanos() < successorDeadlineNanos) {
        startTransfer(successor);
      }
    }
  }

  @Override
  public void handleTick(long nowNanos) {
    boolean transferTimedOut = transferTarget != null && nowNanos >= transferDeadlineNanos;
    boolean cannotCommit =
        replica.getTiming().isExtended() && !log.getConfiguration().isVoter(self);
    if (nowNanos >= quorumDeadlineNanos || cannotCommit || (transferTimedOut && isRemoved())) {
      replica.becomeFollower(log.getTerm(), null);
      return;
    }
    if (transferTimedOut) {
      transferTarget = null;
      replica.getContext().scheduleFlush();
    }
    if (lease.detectLapses(nowNanos) && transferTarget == null) {
      NodeId successor = findSuccessor();
      if (successor != null && startTransfer(successor)) {
        lease.resetLapses();
      }
    }
    if (transferTarget == null && hasWorseDiskThanQuorum()) {
      DiskSpace quorumSpace = getQuorumDiskSpace();
      log.getConfiguration().voters().stream()
          .filter(node -> getMatchIndex(node) >= replica.getCommitIndex())
          .filter(node -> getDiskSpace(node, nowNanos).isAtLeast(quorumSpace))
          .max(Comparator.comparingLong(this::getMatchIndex))
          .ifPresent(this::setTransferTarget);
    }
    handOverIfDegraded(nowNanos);
    if (replicators.values().removeIf(replicator -> replicator.closeIfRemoved(nowNanos))) {
      // The open entry may have waited for a send to such a follower.
      sealEntry();
    }
    for (Replicator replicator : replicators.values()) {
      replicator.handleTick(nowNanos);
    }
  }

  private boolean isDegraded() {
    return replica.getContext().getHealth().isDegraded();
  }

  private void handOverIfDegraded(long nowNanos) {
    if (isDegraded() && nowNanos >= nextHandoverNanos && startHandover()) {
      nextHandoverNanos = transferDeadlineNanos + Timing.TRANSFER_TIMEOUT_NANOS;
    }
  }

  /**
   * Starts a transfer to the successor, and returns whether it did. That gains nothing unless the
   * other voters form a healthy quorum.
   */
  public boolean startHandover() {
    long nowNanos = replica.getNowNanos();
    if (transferTarget != null
        || !Quorums.hasQuorum(log.getConfiguration(), node -> isHealthyFollower(node, nowNanos))) {
      return false;
    }
    NodeId successor = findSuccessor();
    return successor != null && startTransfer(successor);
  }

  private boolean isHealthyFollower(NodeId node, long nowNanos) {
    Replicator replicator = replicators.get(node);
    return replicator != null
        && replicator.isResponsive(nowNanos)
        && replicator.getHealth() == NodeHealth.HEALTHY;
  }

  /** A comparison, because a transfer gains nothing when all disks are slow or full. */
  private boolean hasWorseDiskThanQuorum() {
    ReplicaContext context = replica.getContext();
    return (context.isLogBlocked() && replica.getCommitIndex() > log.getDurableIndex())
        || (context.getDiskSpace() != DiskSpace.AVAILABLE
            && !context.getDiskSpace().isAtLeast(getQuorumDiskSpace()));
  }

  @Override
  public boolean isQuiet(long nowNanos) {
    return transferTarget == null
        && lease.isValidFor(Timing.LEASE_NANOS / 2)
        && replicators.values().stream().allMatch(Replicator::isQuiet);
  }

  @Override
  public void handlePause(long pauseNanos) {
    quorumDeadlineNanos += pauseNanos;
  }

  @Override
  public void flush() {
    advanceCommitIndex();
    leaveJointConfiguration();
    flushReplicators();
    transferToSuccessor();
    if (transferTarget == null && isRemoved()) {
      log.getConfiguration().voters().stream()
          .max(Comparator.comparingLong(this::getMatchIndex))
          .ifPresent(this::setTransferTarget);
    }
    completeTransfer();
  }

  /** A commit waits only for the fastest quorum, so entries are urgent for no other follower. */
  private void flushReplicators() {
    long nowNanos = replica.getNowNanos();
    long quorumLatencyNanos =
        computeQuorumDelayNanos(replicator -> replicator.estimateLatencyNanos(nowNanos));
    syncDelayNanos = Math.min(MAX_SYNC_DELAY_NANOS, quorumLatencyNanos / 2);
    boolean isSendRequested = false;
    for (Replicator replicator : replicators.values()) {
      boolean inFastestQuorum = replicator.estimateLatencyNanos(nowNanos) <= quorumLatencyNanos;
      isSendRequested |= replicator.flush(inFastestQuorum ? lastUrgentIndex : 0);
    }
    // An entry stays open only while its commit waits for a send anyway.
    if (!isSendRequested || quorumLatencyNanos == 0) {
      sealEntry();
    }
  }

  private void advanceCommitIndex() {
    if (replica.getCommitIndex() == log.getLastIndex()) {
      return;
    }
    long index = lease.computeStoredIndex();
    if (index >= termStartIndex) {
      replica.advanceCommitIndex(index);
    }
  }

  private void leaveJointConfiguration() {
    Configuration configuration = log.getConfiguration();
    if (configuration.isJoint()
        && replica.getCommitIndex() >= Math.max(termStartIndex, log.getConfigurationIndex())) {
      append(
          new Payload.ConfigurationChange(
              configuration.withMembers(
                  configuration.voters(), List.of(), configuration.learners())),
          Urgency.URGENT);
    }
  }

  private void completeTransfer() {
    NodeId target = transferTarget;
    if (target != null
        && !replica.getPromises().isLeaseReserved()
        && (replica.getAppliedIndex() == log.getLastIndex()
            || replica.getContext().isLogBlocked()
            || isDegraded())
        && getMatchIndex(target) == log.getLastIndex()) {
      replica.becomeFollower(log.getTerm(), target);
      replica.send(target, new TimeoutNow(log.getTerm()));
    }
  }

  private boolean isRemoved() {
    return !log.getConfiguration().isVoter(self)
        && replica.getAppliedIndex() >= log.getConfigurationIndex();
  }

  private long getMatchIndex(NodeId node) {
    Replicator replicator = replicators.get(node);
    return replicator == null ? 0 : replicator.getCountableMatchIndex(replica.getNowNanos());
  }
}
