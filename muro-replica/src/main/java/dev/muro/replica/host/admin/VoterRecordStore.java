package dev.muro.replica.host.admin;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.raft.Proposal;
import dev.muro.raft.ProposalOutcome;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.directory.VoterRecord;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.admin.AdminProtocol.VoterRecords;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores and serves {@link VoterRecord}s. The system group replicates those of all other groups,
 * and every node has the system group's own.
 */
public final class VoterRecordStore {
  private static final Codec<VoterRecord> CODEC = Codec.ofStored(VoterRecord.class);
  private static final Bytes SYSTEM_RECORD_KEY =
      StoreKeys.encodeNodeKey(Bytes.ofUtf8("system-voters"));

  /** The first byte of these group records. State machines number theirs from 1. */
  private static final int SECTION = 0x7F;

  /** Marks the record of a merged group, so that no delayed write replaces it. */
  private static final long MERGED_INDEX = Long.MAX_VALUE;

  private VoterRecordStore() {}

  /** Applies the system group's entry for {@code records}. */
  public static void applyRecords(List<VoterRecord> records, StoreReader store, WriteBatch batch) {
    records.forEach(record -> putIfNewer(encodeKey(record.groupId()), record, store, batch));
    for (VoterRecord record : records) {
      for (GroupId merged : record.mergedGroups()) {
        putIfNewer(
            encodeKey(merged),
            new VoterRecord(record.clusterId(), merged, MERGED_INDEX, List.of(), List.of()),
            store,
            batch);
      }
    }
  }

  static CompletableFuture<Outcome> proposeRecords(
      HostedReplica systemLeader, List<VoterRecord> records) {
    Outcome failure = new AdminProtocol.NotLeader(null);
    return systemLeader.proposeCommand(new Command.RecordVoters(records))
            instanceof Proposal.Accepted accepted
        ? accepted
            .outcome()
            .thenApply(outcome -> outcome == ProposalOutcome.APPLIED ? VoterRecords.NONE : failure)
        : CompletableFuture.completedFuture(failure);
  }

  /**
   * Omits the groups that have no record or were merged. The caller holds the system group's lease.
   */
  static VoterRecords readRecords(NodeContext context, List<GroupId> groupIds) {
    return new VoterRecords(
        groupIds.stream()
            .map(groupId -> readCurrentRecord(context, encodeKey(groupId)))
            .filter(Objects::nonNull)
            .filter(record -> record.index() != MERGED_INDEX)
            .toList());
  }

  /** Completes once {@code record}, or a newer one, is durable on this node. */
  static CompletableFuture<Outcome> writeSystemRecord(NodeContext context, VoterRecord record) {
    WriteBatch batch = context.store().createBatch();
    putIfNewer(SYSTEM_RECORD_KEY, record, context.store(), batch);
    context.store().write(batch);
    return context.flusher().flush().thenApply(_ -> VoterRecords.NONE);
  }

  static VoterRecords readSystemRecord(NodeContext context) {
    VoterRecord record = readCurrentRecord(context, SYSTEM_RECORD_KEY);
    return record == null ? VoterRecords.NONE : new VoterRecords(List.of(record));
  }

  private static void putIfNewer(
      Bytes key, VoterRecord record, StoreReader store, WriteBatch batch) {
    VoterRecord stored = readRecord(store, key);
    if (stored == null
        || stored.clusterId() != record.clusterId()
        || stored.index() < record.index()) {
      batch.put(key, CODEC.encode(record));
    }
  }

  private static @Nullable VoterRecord readCurrentRecord(NodeContext context, Bytes key) {
    VoterRecord record = readRecord(context.store(), key);
    return record != null && record.clusterId() == context.topology().getMembership().clusterId()
        ? record
        : null;
  }

  private static @Nullable VoterRecord readRecord(StoreReader store, Bytes key) {
    Bytes value = store.get(key);
    return value == null ? null : CODEC.decode(value);
  }

  private static Bytes encodeKey(GroupId groupId) {
    return StoreKeys.encodeGroupKey(
        GroupDescriptor.SYSTEM_GROUP,
        new BytesWriter().writeByte(SECTION).writeLong(groupId.value()).toBytes());
  }
}
