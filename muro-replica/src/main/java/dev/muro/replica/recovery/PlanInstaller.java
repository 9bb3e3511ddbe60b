package dev.muro.replica.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.OfflineLog;
import dev.muro.raft.log.Payload;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.directory.GossipDirectory;
import dev.muro.replica.host.lifecycle.CatchUpTracker;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Turns the replayed store and log of one node into its state under a plan. */
final class PlanInstaller {
  private final Store store;
  private final OfflineStateMachine.Factory machines;
  private final RecoveryPlan plan;
  private final Map<GroupId, StoredReplica> replicas = new TreeMap<>();

  /** The groups that start at this node. */
  private final List<RecoveryPlan.Group> sourcedGroups;

  /** The local replicas that are neither a source nor a follower. */
  private final Map<GroupId, StoredReplica> unusedReplicas = new TreeMap<>();

  PlanInstaller(Store store, OfflineStateMachine.Factory machines, RecoveryPlan plan, NodeId self) {
    this.store = store;
    this.machines = machines;
    this.plan = plan;
    StoredReplica.readAll(store).forEach(replica -> replicas.put(replica.getGroupId(), replica));
    sourcedGroups =
        plan.groups().stream().filter(group -> group.sourceNode().equals(self)).toList();
    unusedReplicas.putAll(replicas);
    plan.groups().stream()
        .filter(group -> group.followers().contains(self))
        .forEach(group -> unusedReplicas.remove(group.replica().getGroupId()));
    for (RecoveryPlan.Group group : sourcedGroups) {
      findSource(group).ifPresent(source -> unusedReplicas.remove(source.getGroupId()));
    }
  }

  private Optional<StoredReplica> findSource(RecoveryPlan.Group group) {
    return switch (group.source()) {
      case RecoveryPlan.NoCopy _ -> Optional.empty();
      case RecoveryPlan.LocalCopy copy -> {
        StoredReplica replica =
            Objects.requireNonNull(
                replicas.get(copy.groupId()), "the plan's source replica is missing");
        Invariants.check(
            replica.getPosition().equals(copy.position()),
            "the plan expects %s, but the store has %s",
            copy,
            replica);
        yield Optional.of(replica);
      }
    };
  }

  /** Returns the local replicas, each reduced to the keys that {@link #installGroups} deletes. */
  List<GroupDescriptor> listDiscardedCopies() {
    List<GroupDescriptor> discarded = new ArrayList<>();
    unusedReplicas.values().forEach(replica -> discarded.add(replica.descriptor()));
    for (RecoveryPlan.Group group : sourcedGroups) {
      findSource(group)
          .ifPresent(
              source -> discarded.add(source.descriptor().withSpans(listCutSpans(source, group))));
    }
    discarded.removeIf(copy -> copy.spans().isEmpty());
    return discarded;
  }

  private static List<Span> listCutSpans(StoredReplica source, RecoveryPlan.Group group) {
    return SpanSets.subtract(source.descriptor().spans(), group.getSpans());
  }

  /**
   * Adds the new replicas and routes to {@code batch}, whose write completes the installation. The
   * steps that this method takes before that write can be repeated.
   */
  void installGroups(OfflineLog log, WriteBatch batch) throws IOException {
    for (StoredReplica unused : unusedReplicas.values()) {
      StoredReplica.getStoreRanges(unused.descriptor()).forEach(batch::deleteRange);
    }
    // With its last entry in the log, a source can catch its followers up without a snapshot.
    Map<GroupId, Entry> lastEntries = new TreeMap<>();
    for (RecoveryPlan.Group group : sourcedGroups) {
      SnapshotMetadata state = group.replica().metadata();
      GroupId groupId = group.replica().getGroupId();
      StoredReplica source = findSource(group).orElse(null);
      if (source != null) {
        cutSource(source, group, batch);
      }
      if (source != null
          && !group.followers().isEmpty()
          && log.containsPosition(groupId, source.getPosition())) {
        lastEntries.put(
            groupId,
            new Entry(
                state.index(),
                state.term(),
                new Payload.ConfigurationChange(state.configuration())));
      }
    }
    log.appendEntries(lastEntries);
    sourcedGroups.forEach(group -> group.replica().write(batch));
    GossipDirectory.writeCachedRoutes(
        batch,
        plan.groups().stream()
            .map(
                group ->
                    new GroupRoute(
                        group.replica().descriptor(),
                        group.sourceNode(),
                        group.replica().metadata().term()))
            .toList());
    // This node has acknowledged nothing in the new cluster.
    CatchUpTracker.writeDiskLost(batch, false);
  }

  private void cutSource(StoredReplica source, RecoveryPlan.Group group, WriteBatch batch) {
    GroupId groupId = group.replica().getGroupId();
    List<Span> cutSpans = listCutSpans(source, group);
    OfflineStateMachine machine = machines.open(store, source.getGroupId());
    if (!cutSpans.isEmpty() || !groupId.equals(source.getGroupId())) {
      for (Bytes command : machine.listAbortCommands()) {
        WriteBatch abort = store.createBatch();
        machine.apply(0, command, abort);
        store.write(abort);
      }
    }
    StoredReplica.getStoreRanges(List.of(), cutSpans).forEach(batch::deleteRange);
    if (!groupId.equals(source.getGroupId())) {
      StoredReplica.getStoreRanges(source.descriptor().withoutSpans()).forEach(batch::deleteRange);
      machine.applySplit(groupId, batch);
    }
  }
}
