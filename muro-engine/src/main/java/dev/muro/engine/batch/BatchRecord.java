package dev.muro.engine.batch;

import dev.muro.catalog.KeySpacePlacement;
import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.Span;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a batch name in the system group. It outlasts the jobs that work on it.
 *
 * @param batchId see {@link #computeBatchId}
 * @param generation counts the attempts to store the chunks. Those of earlier attempts are never
 *     applied
 * @param chunks null until all chunks of {@code generation} are stored
 * @param hasOwnKeySpace whether the chunks have a placement constraint, and so cannot share one
 */
record BatchRecord(
    long batchId,
    int generation,
    String query,
    String statement,
    @Nullable Chunks chunks,
    boolean isComplete,
    @AddedField boolean hasOwnKeySpace) {
  private static final int OWN_KEY_SPACE_COUNT = 1 << 26;
  private static final Codec<BatchRecord> CODEC = Codec.ofStored(BatchRecord.class);

  /**
   * Describes the stored chunks.
   *
   * @param anchors contains the anchor of each chunk
   */
  record Chunks(List<SqlType> parameterTypes, Span anchors, long count) {}

  /**
   * Hashes {@code name}. A job's identifier would not do, since a restored cluster reuses those.
   */
  static long computeBatchId(String name) {
    return UUID.nameUUIDFromBytes(Bytes.ofUtf8(name).unwrap()).getLeastSignificantBits();
  }

  /** Reads the record of {@code name}. Blocks. */
  static Optional<BatchRecord> findRecord(KvClient client, String name) {
    return Optional.ofNullable(
            ChunkStore.readFresh(client, new ReadRequest.Get(SystemKeys.createBatchKey(name)))
                .getValue())
        .map(CODEC::decode);
  }

  void writeRecord(KvTransaction transaction, String name) {
    transaction.put(SystemKeys.createBatchKey(name), CODEC.encode(this));
  }

  BatchRecord withChunks(Chunks storedChunks) {
    return new BatchRecord(
        batchId, generation, query, statement, storedChunks, false, hasOwnKeySpace);
  }

  BatchRecord toComplete(String lastStatement) {
    return new BatchRecord(batchId, generation, query, lastStatement, chunks, true, hasOwnKeySpace);
  }

  int getKeySpaceId() {
    return hasOwnKeySpace
        ? KeySpacePlacement.FIRST_CHUNK_KEY_SPACE + Math.floorMod(batchId, OWN_KEY_SPACE_COUNT)
        : ChunkStore.KEY_SPACE_ID;
  }

  /** Returns the prefix of the keys of all generations' chunks. */
  Bytes getBatchPrefix() {
    return new BytesWriter().writeInt(getKeySpaceId()).writeLong(batchId).toBytes();
  }

  /** Returns what precedes the anchor in the key of a chunk. */
  Bytes getChunkPrefix() {
    return new BytesWriter().writeRaw(getBatchPrefix()).writeInt(generation).toBytes();
  }
}
