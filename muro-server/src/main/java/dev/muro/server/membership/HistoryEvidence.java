package dev.muro.server.membership;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.LogPosition;
import dev.muro.raft.log.OfflineLog;
import dev.muro.raft.log.Payload;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.schema.store.SystemKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.mvcc.GetResult;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.table.delta.RowTransformer;
import dev.muro.txn.state.OfflineGroupState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a data directory without a cluster identifier shows of the history that wrote it.
 *
 * @param spans the keys of which it has replicas that have logged or applied an entry
 * @param hasLog whether its log has an entry or a tombstone
 * @param appliedPrefixes how far each of its replicas has applied the log
 * @param entries some commands near the end of each log and applied prefix, and those that the
 *     request asked for
 * @param catalog null if the store has no catalog
 */
record HistoryEvidence(
    List<Span> spans,
    boolean hasLog,
    List<AppliedPrefix> appliedPrefixes,
    List<EntryDigest> entries,
    @Nullable CatalogInterval catalog) {
  /** Within one cluster, Raft gives each of these at most one entry. */
  record EntryId(GroupId groupId, LogPosition position) {}

  record EntryDigest(EntryId id, long checksum) {}

  /** The entries up to {@code index} are committed, so most of {@code voters} have logged them. */
  record AppliedPrefix(GroupId groupId, long index, List<NodeId> voters) {}

  /** Asks for the evidence, with the digests of those of {@code entryIds} that the log has. */
  record Query(List<EntryId> entryIds) {}

  /**
   * The catalog was written at {@code commitTimestamp}, and not again up to {@code
   * closedTimestamp}.
   */
  record CatalogInterval(long commitTimestamp, long closedTimestamp) {
    boolean excludesCommitOf(CatalogInterval other) {
      return commitTimestamp < other.commitTimestamp && other.commitTimestamp <= closedTimestamp;
    }
  }

  /** Reads the evidence of a node on which Raft is not running. Blocking. */
  static HistoryEvidence readEvidence(StoreReader store, OfflineLog log, Query query) {
    Map<GroupId, LogPosition> logEnds = new TreeMap<>(log.getLastPositions());
    logEnds.values().removeIf(end -> end.index() <= SnapshotMetadata.INITIAL_INDEX);
    List<AppliedPrefix> appliedPrefixes = new ArrayList<>();
    Set<EntryDigest> entries = new LinkedHashSet<>();
    List<Span> spans = new ArrayList<>();
    for (StoredReplica replica : StoredReplica.readAll(store)) {
      long appliedIndex = replica.metadata().index();
      appliedPrefixes.add(
          new AppliedPrefix(
              replica.getGroupId(), appliedIndex, List.copyOf(replica.descriptor().voters())));
      addDigestsUpTo(log, replica.getGroupId(), appliedIndex, entries);
      if (appliedIndex > SnapshotMetadata.INITIAL_INDEX
          || logEnds.containsKey(replica.getGroupId())) {
        spans.addAll(replica.descriptor().spans());
      }
    }
    logEnds.forEach((groupId, end) -> addDigestsUpTo(log, groupId, end.index(), entries));
    query.entryIds().forEach(id -> addDigest(log, id.groupId(), id.position().index(), entries));
    return new HistoryEvidence(
        SpanSets.normalize(spans),
        !logEnds.isEmpty(),
        appliedPrefixes,
        List.copyOf(entries),
        readCatalogInterval(store));
  }

  /** The distances double, since the last entries may be uncommitted and in no other log. */
  private static void addDigestsUpTo(
      OfflineLog log, GroupId groupId, long lastIndex, Set<EntryDigest> digests) {
    for (long distance = 1; distance <= lastIndex; distance *= 2) {
      addDigest(log, groupId, lastIndex + 1 - distance, digests);
    }
  }

  private static void addDigest(
      OfflineLog log, GroupId groupId, long index, Set<EntryDigest> digests) {
    Entry entry = log.findEntry(groupId, index);
    // Other payloads have no timestamp, and are equal in unrelated clusters.
    if (entry != null && entry.payload() instanceof Payload.Command(Bytes command)) {
      CRC32C checksum = new CRC32C();
      checksum.update(command.unwrap());
      digests.add(new EntryDigest(new EntryId(groupId, entry.getPosition()), checksum.getValue()));
    }
  }

  private static @Nullable CatalogInterval readCatalogInterval(StoreReader store) {
    GetResult version = Mvcc.get(store, SystemKeys.CATALOG, Mvcc.MAX_TIMESTAMP);
    return version.value() == null
        ? null
        : new CatalogInterval(
            version.newestTimestamp(),
            new OfflineGroupState(store, GroupDescriptor.SYSTEM_GROUP, new RowTransformer())
                .summarizeCopy()
                .closedTimestamp());
  }
}
