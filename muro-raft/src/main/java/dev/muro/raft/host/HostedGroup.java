package dev.muro.raft.host;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.FollowerStatus;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.Proposal;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.Role;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.raft.StateMachine;
import dev.muro.raft.Urgency;
import dev.muro.raft.core.Leader;
import dev.muro.raft.core.RaftReplica;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.GroupLog;
import dev.muro.raft.log.LogReader;
import dev.muro.raft.log.Payload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one {@link RaftReplica} to its state machine: proposals in, applied entries out. */
final class HostedGroup implements RaftGroup {

  private static final Logger LOG = LoggerFactory.getLogger(HostedGroup.class);

  /** Bounds one turn of the node loop, so that catching up does not delay heartbeats. */
  private static final int APPLY_BATCH_BYTES = 128 << 10;

  private static final long CONGESTION_POLL_NANOS = 1_000_000;
  private static final long NOT_LEADING = 0;

  private record PendingProposal(long index, CompletableFuture<ProposalOutcome> outcome) {}

  private final MultiRaft host;
  private final GroupLog log;
  private final StateMachine stateMachine;
  private final RaftReplica replica;
  private final LogReader reader;
  private final LeadershipConfirmations confirmations;
  private final ApplySchedule applySchedule = new ApplySchedule();
  private final CommitStall stall = new CommitStall();

  /** Committed entries that {@link #reader} has returned, and that no turn has reached yet. */
  private final ArrayDeque<Entry> polledEntries = new ArrayDeque<>();

  private final ArrayDeque<PendingProposal> pendingProposals = new ArrayDeque<>();

  /** Completes when the configuration that ends a joint one is applied. */
  private @Nullable CompletableFuture<ProposalOutcome> pendingVoterChange;

  /** The term that the state machine has been told it leads. */
  private long announcedTerm = NOT_LEADING;

  private boolean flushScheduled;
  private boolean turnScheduled;
  private boolean suspended;
  private boolean closed;

  HostedGroup(
      MultiRaft host,
      GroupLog log,
      SnapshotMetadata state,
      long firstProbeNanos,
      StateMachine stateMachine) {
    this.host = host;
    this.log = log;
    this.stateMachine = stateMachine;
    this.reader = new LogReader(log, this::scheduleFlush);
    this.replica =
        new RaftReplica(host.getSelf(), log, state, firstProbeNanos, new HostedContext(host, this));
    this.confirmations = new LeadershipConfirmations(host, replica);
  }

  RaftReplica getReplica() {
    return replica;
  }

  GroupLog getLog() {
    return log;
  }

  boolean isSuspended() {
    return suspended;
  }

  boolean isClosed() {
    return closed;
  }

  StateMachine getStateMachine() {
    return stateMachine;
  }

  void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      host.scheduleFlush(this);
    }
  }

  void handleTick(boolean heartbeatDue) {
    if (closed) {
      return;
    }
    replica.handleTick(heartbeatDue);
    applySchedule.handleTick(replica.getCommitIndex());
    stall.reportIfEnded(this, host);
    if (hasEntriesToApply()) {
      scheduleFlush();
    }
  }

  /** Queues the protocol's messages. It precedes {@link #applyEntries}, which may be slow. */
  void flushProtocol() {
    flushScheduled = false;
    if (!closed) {
      replica.flush();
    }
  }

  void applyEntries() {
    announceLeadership();
    confirmations.completeRequests();
    if (!turnScheduled
        && hasEntriesToApply()
        && applySchedule.isTurnDue(getRole() == Role.LEADER)) {
      runApplyTurn();
    }
    Leader leader = replica.getLeaderRole();
    log.evictThrough(
        Math.min(getAppliedIndex(), leader == null ? Long.MAX_VALUE : leader.getSentIndex()));
  }

  private void runApplyTurn() {
    if (!hasNextEntry()) {
      long maxIndex = Math.min(replica.getCommitIndex(), log.getDurableIndex());
      polledEntries.clear();
      polledEntries.addAll(reader.poll(getAppliedIndex() + 1, maxIndex, APPLY_BATCH_BYTES));
      if (polledEntries.isEmpty()) {
        return;
      }
      stateMachine.prefetchCommands(
          polledEntries.stream()
              .flatMap(
                  entry ->
                      entry.payload() instanceof Payload.Command command
                          ? Stream.of(command.bytes())
                          : Stream.empty()));
    }
    long nowNanos = host.getMonotonicNanos();
    long endNanos = applySchedule.computeTurnEndNanos(nowNanos, getRole() == Role.LEADER);
    boolean congested = false;
    // The state machine may suspend or remove the group, or install a snapshot.
    while (nowNanos < endNanos && !suspended && !closed && hasNextEntry()) {
      if (!stateMachine.canApply(polledEntries.getFirst().estimateSizeBytes())) {
        congested = true;
        break;
      }
      applyEntry(polledEntries.removeFirst());
      announceLeadership();
      nowNanos = host.getMonotonicNanos();
    }
    long delayNanos = congested ? CONGESTION_POLL_NANOS : 0;
    applySchedule.recordTurnEnd(nowNanos + delayNanos, hasEntriesToApply());
    if (hasEntriesToApply()) {
      turnScheduled = true;
      // Unlike a task, a timer lets the messages that have arrived go first.
      host.schedule(
          delayNanos,
          () -> {
            turnScheduled = false;
            scheduleFlush();
          });
    } else if (needsFlushAfterApply()) {
      scheduleFlush();
    }
  }

  private boolean hasNextEntry() {
    return !polledEntries.isEmpty() && polledEntries.getFirst().index() == getAppliedIndex() + 1;
  }

  private boolean needsFlushAfterApply() {
    Leader leader = replica.getLeaderRole();
    return leader != null
        && (leader.isTransferring() || getAppliedIndex() == log.getConfigurationIndex());
  }

  private boolean hasEntriesToApply() {
    return !suspended
        && !closed
        && getAppliedIndex() < Math.min(replica.getCommitIndex(), log.getDurableIndex());
  }

  private void applyEntry(Entry entry) {
    replica.setAppliedIndex(entry.index());
    switch (entry.payload()) {
      case Payload.Command command ->
          stateMachine.apply(entry.index(), entry.term(), command.bytes());
      case Payload.NoOp _ -> stateMachine.applyNoOp(entry.index(), entry.term());
      case Payload.ConfigurationChange change -> {
        CompletableFuture<ProposalOutcome> voterChange = null;
        if (!change.configuration().isJoint()) {
          voterChange = pendingVoterChange;
          pendingVoterChange = null;
        }
        stateMachine.applyConfiguration(entry.index(), entry.term(), change.configuration());
        if (voterChange != null) {
          voterChange.complete(ProposalOutcome.APPLIED);
        }
      }
    }
    if (!pendingProposals.isEmpty()
        && pendingProposals.getFirst().index() == entry.index()
        && getAppliedIndex() >= entry.index()) {
      pendingProposals.removeFirst().outcome().complete(ProposalOutcome.APPLIED);
    }
  }

  private void announceLeadership() {
    Leader leader = replica.getLeaderRole();
    if (announcedTerm != NOT_LEADING && (leader == null || announcedTerm != log.getTerm())) {
      LOG.info("{} no longer leads {} (term {})", host.getSelf(), getGroupId(), announcedTerm);
      announcedTerm = NOT_LEADING;
      stateMachine.onLeadershipLost();
      failPendingProposals();
    }
    leader = replica.getLeaderRole();
    if (announcedTerm == NOT_LEADING && leader != null && leader.isReady()) {
      announcedTerm = log.getTerm();
      LOG.info("{} leads {} (term {})", host.getSelf(), getGroupId(), announcedTerm);
      stateMachine.onLeadershipGained(announcedTerm);
    }
  }

  private void failPendingProposals() {
    CompletableFuture<ProposalOutcome> voterChange = pendingVoterChange;
    pendingVoterChange = null;
    if (voterChange != null) {
      voterChange.complete(ProposalOutcome.UNKNOWN);
    }
    while (!pendingProposals.isEmpty()) {
      pendingProposals.removeFirst().outcome().complete(ProposalOutcome.UNKNOWN);
    }
  }

  /** Stops the replica. The flush that follows tells a leader's state machine and proposers. */
  void close() {
    closed = true;
    replica.close();
  }

  private @Nullable Leader getActiveLeader() {
    Leader leader = replica.getLeaderRole();
    return leader != null && announcedTerm == log.getTerm() && !leader.isTransferring()
        ? leader
        : null;
  }

  @Override
  public Proposal propose(Bytes command) {
    long index = appendCommand(command, Urgency.URGENT);
    if (index == 0) {
      return new Proposal.Rejected(
          isLeader() ? Proposal.Reason.TOO_LARGE : Proposal.Reason.NOT_LEADER);
    }
    return trackProposal(index);
  }

  @Override
  public long appendCommand(Bytes command, Urgency urgency) {
    Leader leader = getActiveLeader();
    return leader == null || command.length() > MAX_COMMAND_BYTES
        ? 0
        : leader.append(new Payload.Command(command), urgency);
  }

  @Override
  public long openEntry(Supplier<Bytes> source, Urgency urgency) {
    Leader leader = getActiveLeader();
    return leader == null ? 0 : leader.openEntry(source, urgency);
  }

  private Proposal trackProposal(long index) {
    CompletableFuture<ProposalOutcome> outcome = new CompletableFuture<>();
    pendingProposals.add(new PendingProposal(index, outcome));
    return new Proposal.Accepted(index, log.getTerm(), outcome);
  }

  @Override
  public Proposal addLearner(NodeId node) {
    return proposeConfiguration(
        current -> {
          List<NodeId> learners = copyWithout(current.learners(), List.of(node));
          learners.add(node);
          return current.isVoter(node)
              ? null
              : new Configuration(
                  current.voters(), List.of(), learners, /* copying= */ true, List.of(), List.of());
        });
  }

  @Override
  public Proposal removeLearner(NodeId node) {
    return proposeConfiguration(
        current ->
            current.withMembers(
                current.voters(), List.of(), copyWithout(current.learners(), List.of(node))));
  }

  @Override
  public Proposal recordInformedVoters(List<NodeId> voters) {
    return proposeConfiguration(current -> current.withInformedVoters(voters));
  }

  @Override
  public Proposal preparePromotion(List<NodeId> absentLearners) {
    List<Long> processIds = host.listProcessIds(absentLearners);
    return proposeConfiguration(current -> current.withPromotableLearners(processIds));
  }

  @Override
  public List<Configuration> listConfigurations() {
    return log.streamConfigurationsFrom(getAppliedIndex()).toList();
  }

  @Override
  public Proposal changeVoters(List<NodeId> voters) {
    return proposeConfiguration(
        current -> {
          boolean valid =
              !voters.isEmpty()
                  && voters.stream().distinct().count() == voters.size()
                  && voters.stream().allMatch(current::isMember);
          return valid
              ? current.withMembers(
                  voters, current.voters(), copyWithout(current.learners(), voters))
              : null;
        });
  }

  private static List<NodeId> copyWithout(List<NodeId> nodes, List<NodeId> excluded) {
    List<NodeId> remaining = new ArrayList<>(nodes);
    remaining.removeAll(excluded);
    return remaining;
  }

  /** Proposes what {@code change} makes of the current configuration; null means invalid. */
  private Proposal proposeConfiguration(Function<Configuration, @Nullable Configuration> change) {
    Leader leader = getActiveLeader();
    if (leader == null) {
      return new Proposal.Rejected(Proposal.Reason.NOT_LEADER);
    }
    if (log.getConfiguration().isJoint() || log.getConfigurationIndex() > getAppliedIndex()) {
      return new Proposal.Rejected(Proposal.Reason.CHANGE_IN_PROGRESS);
    }
    Configuration next = change.apply(log.getConfiguration());
    if (next == null) {
      return new Proposal.Rejected(Proposal.Reason.INVALID_CHANGE);
    }
    long index = leader.append(new Payload.ConfigurationChange(next), Urgency.URGENT);
    if (!next.isJoint()) {
      return trackProposal(index);
    }
    CompletableFuture<ProposalOutcome> outcome = new CompletableFuture<>();
    pendingVoterChange = outcome;
    return new Proposal.Accepted(index, log.getTerm(), outcome);
  }

  @Override
  public boolean transferLeadership(NodeId target) {
    Leader leader = getActiveLeader();
    return leader != null && leader.startTransfer(target);
  }

  @Override
  public void campaign() {
    if (!closed) {
      replica.requestCampaign();
      host.resumeTicks();
    }
  }

  @Override
  public void suspendApply() {
    suspended = true;
    replica.setSuspended(true);
  }

  @Override
  public void postponeEntry() {
    replica.setAppliedIndex(getAppliedIndex() - 1);
    suspendApply();
  }

  @Override
  public void resumeApply() {
    suspended = false;
    replica.setSuspended(false);
    scheduleFlush();
  }

  @Override
  public void installSnapshot(SnapshotMetadata metadata) {
    if (!closed) {
      replica.restoreState(metadata);
      resumeApply();
    }
  }

  @Override
  public RaftGroup openChild(
      GroupId childId, long splitIndex, SnapshotMetadata initialState, StateMachine childMachine) {
    boolean isNew = !replica.mayHaveAppliedBefore(splitIndex) && !host.hasLog(childId);
    HostedGroup child = host.openHostedGroup(childId, initialState, childMachine);
    if (isNew) {
      child.replica.skipRecovery(replica, splitIndex);
    }
    return child;
  }

  @Override
  public boolean isRecovering() {
    return replica.isRecovering();
  }

  @Override
  public List<NodeId> getAwaitedVoters() {
    return replica.getAwaitedVoters();
  }

  @Override
  public boolean isLogBlocked() {
    return host.isLogBlocked();
  }

  @Override
  public DiskSpace getQuorumDiskSpace() {
    Leader leader = replica.getLeaderRole();
    return leader == null ? host.getDiskSpace() : leader.getQuorumDiskSpace();
  }

  @Override
  public LoadCapacity getLoadCapacity() {
    Leader leader = replica.getLeaderRole();
    return leader == null ? LoadCapacity.AVAILABLE : leader.getLoadCapacity();
  }

  @Override
  public boolean hasBulkCapacity() {
    Leader leader = replica.getLeaderRole();
    return leader == null || leader.hasBulkCapacity();
  }

  @Override
  public boolean isIntact() {
    return replica.isIntact();
  }

  @Override
  public List<NodeId> getLostVoters() {
    return replica.getLostVoters();
  }

  @Override
  public GroupId getGroupId() {
    return log.getGroupId();
  }

  @Override
  public boolean isLeader() {
    return getActiveLeader() != null;
  }

  @Override
  public boolean hasLease() {
    return hasLeaseFor(0);
  }

  @Override
  public boolean hasLeaseFor(long nanos) {
    Leader leader = getActiveLeader();
    return leader != null && leader.isLeaseValidFor(nanos);
  }

  @Override
  public long getLeaseStartNanos() {
    Leader leader = replica.getLeaderRole();
    return leader == null ? 0 : leader.getLeaseStartNanos();
  }

  @Override
  public long getLeaseDurationNanos() {
    Leader leader = replica.getLeaderRole();
    return leader == null ? 0 : leader.getLeaseDurationNanos();
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    Leader leader = getActiveLeader();
    if (leader == null) {
      callback.accept(false);
    } else {
      confirmations.addRequest(leader, callback);
    }
  }

  @Override
  public boolean reserveLease(long untilNanos) {
    Leader leader = replica.getLeaderRole();
    return leader != null && leader.reserveLease(untilNanos);
  }

  @Override
  public BooleanSupplier createLeaseCheck() {
    Leader leader = Objects.requireNonNull(replica.getLeaderRole(), "the replica does not lead");
    return () -> !leader.isTransferring() && leader.isLeaseValid();
  }

  @Override
  public Role getRole() {
    return replica.getRole();
  }

  @Override
  public long getTerm() {
    return log.getTerm();
  }

  @Override
  public @Nullable NodeId getLeaderHint() {
    return replica.getLeaderHint();
  }

  @Override
  public long getAppliedIndex() {
    return replica.getAppliedIndex();
  }

  @Override
  public long getCommitIndex() {
    return replica.getCommitIndex();
  }

  @Override
  public long getLastIndex() {
    Leader leader = replica.getLeaderRole();
    return log.getLastIndex() + (leader != null && leader.hasOpenEntry() ? 1 : 0);
  }

  @Override
  public Configuration getConfiguration() {
    return log.getConfiguration();
  }

  @Override
  public SnapshotMetadata getAppliedMetadata() {
    return log.getMetadata(getAppliedIndex());
  }

  @Override
  public List<FollowerStatus> getFollowers() {
    Leader leader = replica.getLeaderRole();
    return leader == null ? List.of() : leader.getFollowers();
  }

  @Override
  public boolean holdsTokenOf(NodeId issuer) {
    return replica.holdsTokenOf(issuer);
  }
}
