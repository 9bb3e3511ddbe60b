package dev.muro.replica.host.lifecycle;

import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.host.MultiRaft;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.ReplicaStateMachine;
import dev.muro.replica.directory.PendingMove;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.MergeCoordinator;
import dev.muro.replica.host.admin.VoterRecordClient;
import dev.muro.replica.host.snapshot.SnapshotDelegator;
import dev.muro.storage.RangeImport;
import dev.muro.storage.WriteBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of this node, and every transition that creates, replaces or deletes one.
 *
 * <p>Two invariants make these transitions safe, although the store loses a suffix of its batches
 * in a crash and the Raft log does not:
 *
 * <ol>
 *   <li>The spans of local replicas and of running transitions are disjoint.
 *   <li>A Raft group is open only while the store <em>durably</em> holds its replica. So the store
 *       is flushed before a group is opened, and before its log is deleted.
 * </ol>
 */
public final class ReplicaSet implements ReplicaHost {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSet.class);

  private final NodeContext context;
  private final MultiRaft raft;
  private final SnapshotDelegator snapshots;
  private final MergeCoordinator mergeCoordinator;
  private final VoterRecordClient voterRecords;
  private final Map<GroupId, HostedReplica> replicas = new LinkedHashMap<>();

  /** The spans of each group that is being created, replaced or deleted. */
  private final Map<GroupId, List<Span>> reservations = new LinkedHashMap<>();

  /** The applied index of each replica when its snapshot was last refused for an overlap. */
  private final Map<GroupId, Long> overlapRefusalIndexes = new LinkedHashMap<>();

  private ReplicaStateMachine.Factory factory =
      _ -> {
        throw new IllegalStateException("openStoredReplicas has not been called");
      };

  public ReplicaSet(
      NodeContext context,
      MultiRaft raft,
      SnapshotDelegator snapshots,
      MergeCoordinator mergeCoordinator,
      VoterRecordClient voterRecords) {
    this.voterRecords = voterRecords;
    this.mergeCoordinator = mergeCoordinator;
    this.context = context;
    this.raft = raft;
    this.snapshots = snapshots;
  }

  /** Opens the replicas that the store holds, and deletes the logs of all others. */
  public void openStoredReplicas(ReplicaStateMachine.Factory stateMachineFactory) {
    factory = stateMachineFactory;
    context
        .flusher()
        .setFlushListener(
            () -> replicas.values().stream().map(HostedReplica::captureDurableIndex).toList());
    List<StoredReplica> storedReplicas = StoredReplica.readAll(context.store());
    for (StoredReplica stored : storedReplicas) {
      GroupDescriptor descriptor = stored.descriptor();
      Invariants.check(findConflict(descriptor) == null, "stored group overlaps: %s", descriptor);
      openReplica(stored);
    }
    raft.getUnopenedGroupIds().forEach(raft::removeGroup);
  }

  /** Creates the empty replica of a bootstrapped group, unless its spans are in use. */
  public CompletableFuture<Void> createInitialReplica(
      GroupDescriptor descriptor, boolean campaign) {
    GroupId groupId = descriptor.groupId();
    if (!isPresent(groupId) && findConflict(descriptor) == null) {
      StoredReplica stored = StoredReplica.createInitial(descriptor);
      WriteBatch batch = context.store().createBatch();
      stored.write(batch);
      context.store().write(batch);
      openAfterFlush(
          stored,
          campaign,
          replica -> {
            replica.getWitnesses().markClusterNew();
            return createOpener(stored).apply(replica);
          });
    }
    return context.flusher().flush();
  }

  @Override
  public void openChild(HostedReplica parent, long splitIndex, StoredReplica child) {
    GroupId childId = child.descriptor().groupId();
    Invariants.check(!isPresent(childId), "split creates the existing group %s", childId);
    LOG.info("{} splits {} from {}", context.self(), childId, parent.getGroupId());

    RaftGroup parentGroup = parent.getRaftGroup();
    openAfterFlush(
        child,
        parent.isLeaderRole(),
        machine -> parentGroup.openChild(childId, splitIndex, child.metadata(), machine));
  }

  private void openAfterFlush(
      StoredReplica stored, boolean campaign, Function<HostedReplica, RaftGroup> opener) {
    GroupId groupId = stored.descriptor().groupId();
    reservations.put(groupId, stored.descriptor().spans());
    context
        .background()
        .continueOrHalt(
            context.flusher().flush(),
            () -> {
              reservations.remove(groupId);
              HostedReplica replica = openReplica(stored, opener);
              if (campaign) {

                replica.getRaftGroup().campaign();
              }
            });
  }

  private Function<HostedReplica, RaftGroup> createOpener(StoredReplica stored) {
    return machine -> raft.openGroup(stored.descriptor().groupId(), stored.metadata(), machine);
  }

  private void openReplica(StoredReplica stored) {
    openReplica(stored, createOpener(stored));
  }

  private HostedReplica openReplica(
      StoredReplica stored, Function<HostedReplica, RaftGroup> opener) {
    HostedReplica replica = new HostedReplica(context, this, stored);
    replica.openRaftGroup(opener);
    replicas.put(replica.getGroupId(), replica);
    replica.activate(factory);
    replica.publishRoutes();
    return replica;
  }

  @Override
  public CompletableFuture<?> sendSnapshot(HostedReplica replica, NodeId destination) {
    return snapshots.deliverSnapshot(replica, destination);
  }

  @Override
  public VoterRecordClient getVoterRecords() {
    return voterRecords;
  }

  /** See {@link MultiRaft#findAbsentProcessId}. */
  public long findAbsentProcessId(GroupId groupId) {
    return raft.findAbsentProcessId(groupId);
  }

  @Override
  public boolean holdsReplica(GroupDescriptor source) {
    HostedReplica replica = findActiveReplica(source.groupId());
    return replica != null && replica.getDescriptor().equals(source);
  }

  @Override
  public void closeMergedReplica(GroupId sourceId) {
    LOG.info("{} merges its replica of {}", context.self(), sourceId);
    closeReplica(sourceId, List.of(), context.flusher().flush());
  }

  @Override
  public void finishMerge(HostedReplica leader, boolean inherited) {
    mergeCoordinator.finishMerge(leader, inherited);
  }

  /** Stops a replica, and deletes its log once {@code storeDeletion} is durable. */
  private void closeReplica(
      GroupId groupId, List<Span> reservedSpans, CompletableFuture<?> storeDeletion) {
    reservations.put(groupId, reservedSpans);
    overlapRefusalIndexes.remove(groupId);
    Objects.requireNonNull(replicas.remove(groupId)).suspend();
    context
        .background()
        .continueOrHalt(
            storeDeletion,
            () -> {
              raft.removeGroup(groupId);
              reservations.remove(groupId);
            });
  }

  /** Returns why {@code snapshot} cannot be ingested now, or null if it can. */
  public @Nullable String findSnapshotObstacle(StoredReplica snapshot) {
    GroupDescriptor descriptor = snapshot.descriptor();
    if (context.diskSpace().get() != DiskSpace.AVAILABLE) {
      return "the receiver's disk is full";
    }
    if (isObsoletedByMerge(descriptor)) {
      return "the group has been merged into another";
    }
    if (StoredReplica.listRecordOwners(descriptor).stream().anyMatch(reservations::containsKey)) {
      return "the group is being created, replaced or deleted";
    }

    HostedReplica existing = replicas.get(descriptor.groupId());
    if (existing != null && existing.getAppliedIndex() >= snapshot.metadata().index()) {
      return "the replica has applied index " + existing.getAppliedIndex();
    }
    // Otherwise a deposed leader could recreate enough removed replicas to be elected again.
    GroupRoute newest = context.directory().findNewestRoute(descriptor.groupId());
    if (existing == null
        && newest != null
        && newest.descriptor().generation() > descriptor.generation()
        && !newest.descriptor().voters().contains(context.self())) {
      return "the group has reached generation " + newest.descriptor().generation();
    }
    // The other replica has missed a split. It will catch up or be removed.
    GroupId conflict = findConflict(descriptor);
    if (conflict == null) {
      return null;
    }
    if (existing != null) {
      overlapRefusalIndexes.put(descriptor.groupId(), existing.getAppliedIndex());
      removeIfDeadlocked(conflict);
    }
    return "its spans overlap the local replica of " + conflict;
  }

  /** A replica that is stopped at a merge still needs exactly the frozen source. */
  private boolean isObsoletedByMerge(GroupDescriptor group) {
    for (HostedReplica target : getActiveReplicas()) {
      GroupDescriptor source = target.getMissingSource();
      if (source != null && source.groupId().equals(group.groupId())) {
        return !source.equals(group);
      }
    }
    return context.directory().isMerged(group.groupId());
  }

  /**
   * Two groups that exchanged spans while this node was down can refuse each other's snapshots for
   * ever. A replica that is behind the leader's log holds no entry that a majority depends on. One
   * that is stopped at a merge does, so it keeps its log and its vote.
   */
  private void removeIfDeadlocked(GroupId groupId) {
    HostedReplica replica = findActiveReplica(groupId);
    if (replica == null
        || reservations.containsKey(groupId)
        || overlapRefusalIndexes.getOrDefault(groupId, 0L) != replica.getAppliedIndex()) {
      return;
    }
    if (replica.getMissingSource() == null) {
      removeReplica(replica);
      return;
    }
    LOG.info("{} discards its rows of {}", context.self(), groupId);
    reservations.put(groupId, replica.getDescriptor().spans());
    replica.suspend();
    // After a restart, the replica can no longer supply its route.
    context.directory().writeCache();
    replica.discardRows();
    replica.activate(factory);
    context
        .background()
        .continueOrHalt(context.flusher().flush(), () -> reservations.remove(groupId));
  }

  /**
   * Replaces or creates a replica from {@code staged}. {@link #findSnapshotObstacle} must have
   * returned null in the same turn of the node loop.
   */
  public CompletableFuture<?> ingestSnapshot(StoredReplica snapshot, RangeImport staged) {
    GroupId groupId = snapshot.descriptor().groupId();
    HostedReplica existing = replicas.get(groupId);
    List<GroupId> owners = StoredReplica.listRecordOwners(snapshot.descriptor());
    List<GroupId> replacedGroups = owners.stream().filter(replicas::containsKey).toList();
    // Spans that were split off without this node are deleted; their groups send snapshots too.
    List<Span> clearedSpans = snapshot.descriptor().spans();
    for (GroupId replaced : replacedGroups) {
      clearedSpans =
          SpanSets.union(
              clearedSpans, Objects.requireNonNull(replicas.get(replaced)).getDescriptor().spans());
    }
    reservations.put(groupId, clearedSpans);
    // From now on no split may create one of the merged groups here.
    context
        .directory()
        .mergeRoutes(
            List.of(
                new GroupRoute(
                    snapshot.descriptor(), snapshot.descriptor().voters().getFirst(), 0)));
    List<Span> clearedRanges = StoredReplica.getStoreRanges(owners, clearedSpans);
    CompletableFuture<Void> committed = new CompletableFuture<>();
    for (GroupId replaced : replacedGroups) {
      if (!replaced.equals(groupId)) {
        closeReplica(replaced, List.of(), committed);
      }
    }
    if (existing != null) {
      existing.suspend();
    }
    context
        .background()
        .continueOrHalt(
            context.background().run(() -> staged.commit(clearedRanges)),
            () -> committed.complete(null));
    context
        .background()
        .continueOrHalt(
            committed,
            () -> {
              reservations.remove(groupId);
              if (existing == null) {
                openReplica(snapshot);
              } else {
                existing.installSnapshot(snapshot);
                existing.activate(factory);
                existing.publishRoutes();
              }
            });
    return committed;
  }

  /** Deletes the active {@code replica}, which is no longer a member of its group. */
  void removeReplica(HostedReplica replica) {
    GroupId groupId = replica.getGroupId();
    LOG.info("{} removes its replica of {}", context.self(), groupId);
    closeReplica(groupId, replica.getDescriptor().spans(), context.flusher().flush());
    // The directory must durably say why the replica is gone; see findSnapshotObstacle.
    context.directory().writeCache();
    WriteBatch batch = context.store().createBatch();
    StoredReplica.getStoreRanges(replica.getDescriptor()).forEach(batch::deleteRange);
    context.store().write(batch);
  }

  /** Returns a local group that overlaps {@code descriptor} and is no part of it, or null. */
  private @Nullable GroupId findConflict(GroupDescriptor descriptor) {
    Map<GroupId, List<Span>> spansByGroup = new LinkedHashMap<>();
    replicas.forEach((id, replica) -> spansByGroup.put(id, replica.getDescriptor().spans()));
    spansByGroup.putAll(reservations);
    StoredReplica.listRecordOwners(descriptor).forEach(spansByGroup::remove);
    for (Map.Entry<GroupId, List<Span>> entry : spansByGroup.entrySet()) {
      if (!SpanSets.intersect(entry.getValue(), descriptor.spans()).isEmpty()) {
        return entry.getKey();
      }
    }
    return null;
  }

  @Override
  public boolean isPresent(GroupId groupId) {
    return replicas.containsKey(groupId) || reservations.containsKey(groupId);
  }

  public @Nullable HostedReplica findActiveReplica(GroupId groupId) {
    HostedReplica replica = replicas.get(groupId);
    return replica != null && replica.isActive() ? replica : null;
  }

  public List<GroupDescriptor> describeReplicas() {
    return replicas.values().stream().map(HostedReplica::getDescriptor).toList();
  }

  public List<PendingMove> listPendingMoves() {
    return replicas.values().stream()
        .map(replica -> replica.getWitnesses().findPendingMove())
        .filter(Objects::nonNull)
        .toList();
  }

  public List<HostedReplica> getActiveReplicas() {
    return replicas.values().stream().filter(HostedReplica::isActive).toList();
  }
}
