package dev.muro.replica.host.lifecycle;

import dev.muro.common.BufferedEncoder;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.DiskBudget;
import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.Proposal;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.Role;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.raft.StateMachine;
import dev.muro.raft.Urgency;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Replica;
import dev.muro.replica.ReplicaStateMachine;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.VoterRecordStore;
import dev.muro.replica.host.lifecycle.StoredReplica.AppliedPosition;
import dev.muro.replica.host.recovery.MoveWitnesses;
import dev.muro.storage.Store;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.WriteBatch;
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

/**
 * One local replica: applies its Raft group's entries to the store, one batch per entry.
 *
 * <p>It is <em>active</em> while it has a {@link ReplicaStateMachine}, and suspended while a
 * snapshot replaces its state or it is being removed.
 */
public final class HostedReplica implements Replica, StateMachine {
  /** A follower reports its last applied entries only with its answer to the next heartbeat. */
  private static final int MAX_UNAPPLIED_ENTRY_COUNT = 16;

  /** The encoding of log entries. */
  public static final Codec<Command> COMMAND_CODEC = Codec.ofStored(Command.class);

  private final NodeContext context;

  private final ReplicaHost host;
  private final BufferedEncoder<Command> encoder = new BufferedEncoder<>(COMMAND_CODEC);
  private final Bytes positionKey;
  private final MoveWitnesses witnesses;
  private final DiskBudget.Reservation reservation;
  private GroupDescriptor descriptor;
  private Configuration appliedConfiguration;

  /** The index whose batch was written last. It lags Raft's applied index inside an apply call. */
  private long writtenIndex;

  private long durableIndex;

  private @Nullable RaftGroup raftGroup;
  private @Nullable ReplicaStateMachine stateMachine;

  /** Whether {@code stateMachine} has been told that it leads. */
  private boolean leading;

  /** The index of a freeze that this replica proposed in its current leadership, or 0. */
  private long freezeIndex;

  /** The voters that need not confirm the freeze at {@code freezeIndex}. */
  private List<NodeId> freezeAbsentVoters = List.of();

  /** For other threads: true whenever {@link #isFrozen} is, at a leader. */
  private volatile boolean mayBeFrozen;

  /** The source of the merge at the next index, if this node does not have it. */
  private @Nullable GroupDescriptor missingSource;

  /** Creates a replica from {@code stored}, which must be durable. */
  HostedReplica(NodeContext context, ReplicaHost host, StoredReplica stored) {
    this.context = context;
    this.host = host;
    reservation = context.diskBudget().createReservation();
    witnesses = new MoveWitnesses(context, host.getVoterRecords(), this);
    positionKey = StoreKeys.encodeAppliedPositionKey(stored.descriptor().groupId());
    descriptor = stored.descriptor();
    appliedConfiguration = stored.metadata().configuration();
    writtenIndex = stored.metadata().index();
    durableIndex = writtenIndex;
  }

  /** Attaches the Raft group that {@code opener} opens on this replica. */
  void openRaftGroup(Function<HostedReplica, RaftGroup> opener) {
    raftGroup = opener.apply(this);
  }

  void activate(ReplicaStateMachine.Factory factory) {
    stateMachine = factory.create(this);
  }

  /** Stops applying and closes the state machine. Raft still appends and votes. */
  public void suspend() {
    getRaftGroup().suspendApply();
    onLeadershipLost();
    ReplicaStateMachine closing = stateMachine;
    stateMachine = null;
    reservation.setRemainingBytes(0);
    if (closing != null) {
      closing.close();
    }
  }

  /** Adopts the durably ingested {@code snapshot}. {@link #activate} must follow. */
  void installSnapshot(StoredReplica snapshot) {
    missingSource = null;
    descriptor = snapshot.descriptor();
    appliedConfiguration = snapshot.metadata().configuration();
    writtenIndex = snapshot.metadata().index();
    durableIndex = writtenIndex;
    getRaftGroup().installSnapshot(snapshot.metadata());
  }

  /** Describes the state that the store holds now. */
  public StoredReplica describeAppliedState() {
    SnapshotMetadata metadata = getRaftGroup().getAppliedMetadata();
    Invariants.check(metadata.index() == writtenIndex, "snapshot inside an apply call");
    return new StoredReplica(descriptor, metadata);
  }

  @Override
  public void apply(long index, long term, Bytes encoded) {
    WriteBatch batch = context.store().createBatch();
    Command command = COMMAND_CODEC.decode(encoded);
    if (command instanceof Command.Application application) {
      getStateMachine().apply(index, application.payload(), batch);
      finishEntry(index, term, batch, descriptor);
      return;
    }
    GroupDescriptor next =
        DescriptorTransitions.applyCommand(descriptor, appliedConfiguration, command);
    boolean changed = next.generation() != descriptor.generation();
    switch (command) {
      case Command.Split split when changed -> applySplit(index, term, split, next, batch);
      case Command.Merge merge when !next.mergedGroups().equals(descriptor.mergedGroups()) ->
          applyMerge(index, term, merge.source(), next, batch);
      case Command.ReclaimSpans reclaim when changed -> {
        StoredReplica.getStoreRanges(List.of(), reclaim.releasedSpans())
            .forEach(batch::deleteRange);
        finishEntry(index, term, batch, next);
      }
      case Command.RecordVoters voters -> {
        VoterRecordStore.applyRecords(voters.records(), context.store(), batch);
        finishEntry(index, term, batch, next);
      }
      default -> finishEntry(index, term, batch, next);
    }
    if (changed && command instanceof Command.Freeze && leading) {
      host.finishMerge(this, /* inherited= */ false);
    }
  }

  @Override
  public void prefetchCommands(Stream<Bytes> commands) {
    if (context.store().isWaitingForDisk()) {
      getStateMachine()
          .prefetchCommands(
              commands
                  .map(COMMAND_CODEC::decode)
                  .flatMap(
                      command ->
                          command instanceof Command.Application application
                              ? Stream.of(application.payload())
                              : Stream.empty()));
    }
  }

  @Override
  public boolean canApply(int entryBytes) {
    return context.store().hasCapacity(entryBytes)
        && getStateMachine().mayApply(getAppliedIndex() + 1);
  }

  @Override
  public String describeApplyDelay() {
    return context.store().hasCapacity(0) ? "a mirror or a disk read" : "the store's buffer";
  }

  private void applyMerge(
      long index, long term, GroupDescriptor source, GroupDescriptor merged, WriteBatch batch) {
    if (hasRows() && host.holdsReplica(source)) {
      host.closeMergedReplica(source.groupId());
      batch.deleteRange(StoreKeys.getReplicaRange(source.groupId()));
      long handoffTimestamp = Objects.requireNonNull(source.freeze()).handoffTimestamp();
      getStateMachine().applyMerge(source.groupId(), handoffTimestamp, batch);
      finishEntry(index, term, batch, merged);
    } else {
      // This disk was wiped or rolled back, or this node was away or no voter at the time.
      missingSource = source;
      getRaftGroup().postponeEntry();
    }
  }

  /** Returns the source of the next entry, if that is a merge that waits for a snapshot. */
  @Nullable GroupDescriptor getMissingSource() {
    return missingSource;
  }

  /**
   * Deletes the rows of a suspended replica that is stopped at a merge. It then needs a snapshot.
   */
  void discardRows() {
    WriteBatch batch = context.store().createBatch();
    StoredReplica.getStoreRanges(List.of(), descriptor.spans()).forEach(batch::deleteRange);
    descriptor = descriptor.withoutSpans();
    StoredReplica.writeDefinition(batch, descriptor, appliedConfiguration);
    context.store().write(batch);
  }

  /** Returns false from {@link #discardRows} until the next snapshot, also after a restart. */
  public boolean hasRows() {
    return !descriptor.spans().isEmpty();
  }

  /** Applies the postponed merge if the local replica of its source has caught up meanwhile. */
  void retryPostponedMerge() {
    if (missingSource != null && hasRows() && host.holdsReplica(missingSource)) {
      missingSource = null;
      getRaftGroup().resumeApply();
    }
  }

  private void applySplit(
      long index, long term, Command.Split split, GroupDescriptor remainder, WriteBatch batch) {
    GroupDescriptor child =
        descriptor.createChild(split.newGroupId(), split.movedSpans(), split.provisional());
    if (child.voters().contains(context.self())
        && !context.directory().isMerged(child.groupId())
        && !host.isPresent(child.groupId())) {
      getStateMachine().applySplit(child, batch);
      StoredReplica storedChild = StoredReplica.createInitial(child);
      storedChild.write(batch);
      host.openChild(this, index, storedChild);
    } else {
      // A learner, or a former voter that is catching up, is no member of the new group. If the
      // group no longer exists, its records may already belong to another local replica. If it is
      // present, a snapshot has brought a later state, which no longer owns these spans.
      StoredReplica.getStoreRanges(List.of(), child.spans()).forEach(batch::deleteRange);
    }
    finishEntry(index, term, batch, remainder, child);
  }

  @Override
  public void applyConfiguration(long index, long term, Configuration configuration) {
    appliedConfiguration = configuration;
    WriteBatch batch = context.store().createBatch();
    StoredReplica.writeDefinition(batch, descriptor, configuration);
    finishEntry(
        index, term, batch, DescriptorTransitions.applyConfiguration(descriptor, configuration));
  }

  @Override
  public void applyNoOp(long index, long term) {
    finishEntry(index, term, context.store().createBatch(), descriptor);
  }

  /** Writes the batch of the entry at {@code index}, after which the group is {@code next}. */
  private void finishEntry(
      long index, long term, WriteBatch batch, GroupDescriptor next, GroupDescriptor... children) {
    GroupDescriptor previous = descriptor;
    boolean changed = next.generation() != previous.generation();
    if (changed) {
      StoredReplica.writeDefinition(batch, next, appliedConfiguration);
    }
    StoredReplica.writePosition(batch, positionKey, new AppliedPosition(index, term));
    context.store().write(batch);
    writtenIndex = index;
    descriptor = next;
    mayBeFrozen = isFrozen();
    if (changed) {
      // The directory goes first, so that the state machine's rejections carry the new routes.
      publishRoutes(children);
      getStateMachine().onDescriptorChanged(previous, next);
    }
    reservation.setRemainingBytes(getStateMachine().getReservedBytes());
    getStateMachine().onApplied(index);
  }

  /** Tells the local directory about this group and {@code children}; a leader tells all nodes. */
  void publishRoutes(GroupDescriptor... children) {
    if (!hasRows()) {
      return;
    }
    NodeId hint = getLeaderHint();
    NodeId leader = hint == null ? descriptor.voters().getFirst() : hint;
    List<GroupRoute> routes = new ArrayList<>();
    // An entry proves that the group has had a leader, which a crash can erase from every
    // directory.
    boolean hasEntries = getLastIndex() > SnapshotMetadata.INITIAL_INDEX;
    long termWithoutHint = hasEntries ? SnapshotMetadata.INITIAL_TERM : 0;
    routes.add(new GroupRoute(descriptor, leader, hint == null ? termWithoutHint : getTerm()));
    for (GroupDescriptor child : children) {
      routes.add(new GroupRoute(child, leader, SnapshotMetadata.INITIAL_TERM));
    }
    if (leading) {
      context.directory().announceRoutes(routes);
    } else {
      context.directory().mergeRoutes(routes);
    }
  }

  @Override
  public void onLeadershipGained(long term) {
    if (stateMachine != null) {
      leading = true;
      stateMachine.onLeadershipGained(term);
      publishRoutes();
      if (descriptor.freeze() != null) {
        host.finishMerge(this, /* inherited= */ true);
      }
    }
  }

  @Override
  public void onLeadershipLost() {
    if (leading) {
      leading = false;
      freezeIndex = 0;
      getStateMachine().onLeadershipLost();
    }
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  /** Returns an action to run once everything that is written now has been flushed. */
  Runnable captureDurableIndex() {
    long index = writtenIndex;
    return () -> durableIndex = Math.max(durableIndex, index);
  }

  @Override
  public @Nullable List<NodeId> findNewerVoters(List<NodeId> voters) {
    return witnesses.findPossibleVoters();
  }

  public MoveWitnesses getWitnesses() {
    return witnesses;
  }

  /** Returns the nodes whose silence blocks the recovery of this replica. */
  public List<NodeId> getAwaitedNodes() {
    List<NodeId> voters = getRaftGroup().getAwaitedVoters();
    return voters.isEmpty() && getRaftGroup().isRecovering() ? witnesses.getAwaitedNodes() : voters;
  }

  @Override
  public long getKnownLeaderTerm() {
    if (!context.directory().pollReachableNodes()) {
      return Long.MAX_VALUE;
    }
    GroupRoute newest = context.directory().findNewestRoute(getGroupId());
    return newest == null ? 0 : newest.leaderTerm();
  }

  @Override
  public void requestFlush() {
    context.flusher().scheduleFlush();
  }

  @Override
  public CompletableFuture<?> sendSnapshot(NodeId follower) {
    return host.sendSnapshot(this, follower);
  }

  @Override
  public Proposal propose(Bytes command) {
    return isFrozen()
        ? new Proposal.Rejected(Proposal.Reason.NOT_LEADER)
        : proposeCommand(new Command.Application(command));
  }

  @Override
  public long appendCommand(Bytes command, Urgency urgency) {
    return isFrozen()
        ? 0
        : getRaftGroup().appendCommand(encoder.encode(new Command.Application(command)), urgency);
  }

  @Override
  public long openEntry(Supplier<Bytes> source, Urgency urgency) {
    return isFrozen() ? 0 : getRaftGroup().openEntry(new OpenApplication(source, encoder), urgency);
  }

  /** Equal for equal sources, so that Raft recognizes its open entry. */
  private record OpenApplication(Supplier<Bytes> source, BufferedEncoder<Command> encoder)
      implements Supplier<Bytes> {
    @Override
    public Bytes get() {
      return encoder.encode(new Command.Application(source.get()));
    }
  }

  /** Proposes {@code command}, and serves nothing from now on unless it turns out to be void. */
  public Proposal proposeFreeze(Command.Freeze command, List<NodeId> absentVoters) {
    Proposal proposal = proposeCommand(command);
    if (proposal instanceof Proposal.Accepted accepted) {
      freezeIndex = accepted.index();
      freezeAbsentVoters = absentVoters;
      mayBeFrozen = true;
    }
    return proposal;
  }

  public List<NodeId> listFreezeConfirmers() {
    return descriptor.voters().stream()
        .filter(voter -> !freezeAbsentVoters.contains(voter))
        .toList();
  }

  public boolean isFrozen() {
    return descriptor.freeze() != null || writtenIndex < freezeIndex;
  }

  /** Like {@link #hasLease}, but also true for a frozen group. */
  public boolean hasRaftLease() {
    return leading && getRaftGroup().hasLease();
  }

  public Proposal proposeCommand(Command command) {
    return getRaftGroup().propose(encoder.encode(command));
  }

  /** Unlike {@link #isLeader}, also true for a new leader and during a leadership transfer. */
  public boolean isLeaderRole() {
    return getRaftGroup().getRole() == Role.LEADER;
  }

  public boolean isActive() {
    return stateMachine != null;
  }

  public RaftGroup getRaftGroup() {
    return Objects.requireNonNull(raftGroup, "the Raft group is not open");
  }

  public ReplicaStateMachine getStateMachine() {
    return Objects.requireNonNull(stateMachine, "the replica is suspended");
  }

  public Configuration getAppliedConfiguration() {
    return appliedConfiguration;
  }

  @Override
  public GroupId getGroupId() {
    return descriptor.groupId();
  }

  @Override
  public GroupDescriptor getDescriptor() {
    return descriptor;
  }

  @Override
  public Store getStore() {
    return context.store();
  }

  @Override
  public boolean isLeader() {
    return leading && !isFrozen() && getRaftGroup().isLeader();
  }

  @Override
  public boolean hasLease() {
    return !isFrozen() && hasRaftLease();
  }

  @Override
  public boolean hasLeaseFor(long nanos) {
    return hasLease() && getRaftGroup().hasLeaseFor(nanos);
  }

  @Override
  public BooleanSupplier createLeaseCheck() {
    BooleanSupplier raftLease = getRaftGroup().createLeaseCheck();
    return () -> !mayBeFrozen && raftLease.getAsBoolean();
  }

  @Override
  public long getLeaseStartNanos() {
    return getRaftGroup().getLeaseStartNanos();
  }

  @Override
  public long getLeaseDurationNanos() {
    return getRaftGroup().getLeaseDurationNanos();
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    getRaftGroup().confirmLeadership(callback);
  }

  @Override
  public boolean reserveLease(long untilNanos) {
    return getRaftGroup().reserveLease(untilNanos);
  }

  @Override
  public boolean isLogBlocked() {
    return getRaftGroup().isLogBlocked();
  }

  @Override
  public DiskSpace getQuorumDiskSpace() {
    return getRaftGroup().getQuorumDiskSpace();
  }

  @Override
  public boolean hasBulkCapacity() {
    return getRaftGroup().hasBulkCapacity();
  }

  @Override
  public LoadCapacity getLoadCapacity() {
    return getRaftGroup().getLoadCapacity();
  }

  @Override
  public boolean isCompactionBehind() {
    return context.store().isCompactionBehind();
  }

  @Override
  public boolean areLoadsPaused() {
    return context.loadPause().isPaused(getGroupId());
  }

  @Override
  public boolean areAllLoadsPaused() {
    return context.loadPause().isNodePaused();
  }

  @Override
  public boolean tryTransferLeadership(NodeId target, long minIndex) {
    return isLeader()
        && getRaftGroup().getFollowers().stream()
            .anyMatch(
                each ->
                    each.node().equals(target)
                        && each.matchIndex() >= minIndex
                        && each.appliedIndex() >= minIndex - MAX_UNAPPLIED_ENTRY_COUNT)
        && getRaftGroup().transferLeadership(target);
  }

  @Override
  public long getTerm() {
    return getRaftGroup().getTerm();
  }

  @Override
  public @Nullable NodeId getLeaderHint() {
    return getRaftGroup().getLeaderHint();
  }

  @Override
  public long getAppliedIndex() {
    return getRaftGroup().getAppliedIndex();
  }

  @Override
  public long getLastIndex() {
    return getRaftGroup().getLastIndex();
  }
}
