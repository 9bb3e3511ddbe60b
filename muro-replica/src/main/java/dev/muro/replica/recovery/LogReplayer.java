package dev.muro.replica.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.SpanSets;
import dev.muro.raft.Configuration;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.OfflineLog;
import dev.muro.raft.log.Payload;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.admin.VoterRecordStore;
import dev.muro.replica.host.lifecycle.DescriptorTransitions;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.storage.Store;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.WriteBatch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies the logs of a stopped node to its store, one batch per entry, so that it can be repeated
 * after a crash.
 *
 * <p>A log that ends in the highest surviving term of its group is applied whole, since any of its
 * entries may have been committed with the lost nodes. Another log is applied only as far as it is
 * known to be committed: its tail may be a deposed leader's, and a split there would create a group
 * that never existed. So all copies end as prefixes of one history.
 */
final class LogReplayer {
  private final Store store;
  private final OfflineLog log;
  private final OfflineStateMachine.Factory machines;
  private final Map<GroupId, StoredReplica> replicas = new TreeMap<>();

  private LogReplayer(Store store, OfflineLog log, OfflineStateMachine.Factory machines) {
    this.store = store;
    this.log = log;
    this.machines = machines;
    StoredReplica.readAll(store).forEach(replica -> replicas.put(replica.getGroupId(), replica));
  }

  /** Replays all groups, and flushes {@code store}. */
  static void replayLogs(
      Store store,
      OfflineLog log,
      OfflineStateMachine.Factory machines,
      Map<GroupId, Long> highestTerms) {
    LogReplayer replayer = new LogReplayer(store, log, machines);
    // A merge waits until its source has been replayed, which may wait for a merge too.
    replayer.replayGroups(highestTerms, /* allowsMerges= */ false);
    Map<GroupId, StoredReplica> previous;
    do {
      previous = Map.copyOf(replayer.replicas);
      replayer.replayGroups(highestTerms, /* allowsMerges= */ true);
    } while (!previous.equals(replayer.replicas));
    store.flush();
  }

  private void replayGroups(Map<GroupId, Long> highestTerms, boolean allowsMerges) {
    log.getLastPositions()
        .forEach(
            (groupId, end) ->
                replayGroup(
                    groupId, end.term() == highestTerms.getOrDefault(groupId, 0L), allowsMerges));
  }

  private void replayGroup(GroupId groupId, boolean includesUncommitted, boolean allowsMerges) {
    StoredReplica replica = replicas.get(groupId);
    if (replica == null || replica.descriptor().spans().isEmpty()) {
      return;
    }
    OfflineStateMachine machine = machines.open(store, groupId);
    List<Entry> entries;
    do {
      entries = log.readEntriesAfter(groupId, replica.getPosition(), includesUncommitted);
      for (Entry entry : entries) {
        WriteBatch batch = store.createBatch();
        Configuration configuration =
            entry.payload() instanceof Payload.ConfigurationChange change
                ? change.configuration()
                : replica.metadata().configuration();
        GroupDescriptor next =
            switch (entry.payload()) {
              case Payload.NoOp _ -> replica.descriptor();
              case Payload.ConfigurationChange _ ->
                  DescriptorTransitions.applyConfiguration(replica.descriptor(), configuration);
              case Payload.Command(Bytes encoded) ->
                  applyCommand(
                      replica,
                      machine,
                      HostedReplica.COMMAND_CODEC.decode(encoded),
                      allowsMerges,
                      batch);
            };
        if (next == null) {
          return;
        }
        replica =
            new StoredReplica(
                next, new SnapshotMetadata(entry.index(), entry.term(), configuration));
        writeReplica(replica, batch);
        store.write(batch);
      }
    } while (!entries.isEmpty());
  }

  /** Returns the next descriptor, or null if {@code command} is a merge that must wait. */
  private @Nullable GroupDescriptor applyCommand(
      StoredReplica replica,
      OfflineStateMachine machine,
      Command command,
      boolean allowsMerges,
      WriteBatch batch) {
    GroupDescriptor group = replica.descriptor();
    GroupDescriptor next =
        DescriptorTransitions.applyCommand(group, replica.metadata().configuration(), command);
    switch (command) {
      case Command.Application(Bytes payload) ->
          machine.apply(replica.metadata().index() + 1, payload, batch);
      case Command.RecordVoters voters ->
          VoterRecordStore.applyRecords(voters.records(), store, batch);
      // A learner keeps the new group too, since its copy may be the last one.
      case Command.Split split when !next.equals(group) && !hasRecordsOf(split.newGroupId()) -> {
        machine.applySplit(split.newGroupId(), batch);
        writeReplica(
            StoredReplica.createInitial(
                group.createChild(split.newGroupId(), split.movedSpans(), split.provisional())),
            batch);
      }
      case Command.Merge(long _, GroupDescriptor source)
          when !next.mergedGroups().equals(group.mergedGroups()) -> {
        StoredReplica local = replicas.get(source.groupId());
        if (!allowsMerges || local == null || !local.descriptor().equals(source)) {
          return null;
        }
        replicas.remove(source.groupId());
        batch.deleteRange(StoreKeys.getReplicaRange(source.groupId()));
        machine.applyMerge(
            source.groupId(), Objects.requireNonNull(source.freeze()).handoffTimestamp(), batch);
      }
      default ->
          StoredReplica.getStoreRanges(List.of(), SpanSets.subtract(group.spans(), next.spans()))
              .forEach(batch::deleteRange);
    }
    return next;
  }

  private boolean hasRecordsOf(GroupId groupId) {
    return replicas.values().stream()
        .anyMatch(
            replica -> StoredReplica.listRecordOwners(replica.descriptor()).contains(groupId));
  }

  private void writeReplica(StoredReplica replica, WriteBatch batch) {
    replica.write(batch);
    replicas.put(replica.getGroupId(), replica);
  }
}
