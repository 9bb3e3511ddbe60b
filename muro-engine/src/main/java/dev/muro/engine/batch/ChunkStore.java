package dev.muro.engine.batch;

import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobFence;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.Transactions;
import java.util.List;

/**
 * The chunks that are not applied yet. A chunk's key ends with its <em>anchor</em>, a key next to
 * its first row, whose leader applies it. All methods block, and a write commits only while its
 * fence exists.
 */
record ChunkStore(KvClient client) {
  /** Above every key space that a table can get. */
  static final int KEY_SPACE_ID = Integer.MAX_VALUE - 1;

  private static final int PAGE_BYTES = 1 << 20;

  static ReadResult readFresh(KvClient client, ReadRequest request) {
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      return Futures.await(snapshot.read(List.of(request))).getFirst();
    }
  }

  ReadResult scanChunks(Span span, int maxCount) {
    return readFresh(client, new ReadRequest.Scan(span, false, maxCount, PAGE_BYTES));
  }

  void writeChunks(JobFence fence, List<KeyValue> chunks) {
    var _ =
        Transactions.runWithRetries(
            client,
            KvClient.ANY_SCHEMA_VERSION,
            transaction -> {
              fence.guardTransaction(transaction);
              chunks.forEach(chunk -> transaction.put(chunk.key(), chunk.value()));
              return true;
            });
  }

  /** Removes the chunks of abandoned generations. Unlike a commit, that works on full disks. */
  void clearChunks(JobContext job, long catalogVersion, Span span) {
    if (!scanChunks(span, 1).rows().isEmpty()) {
      // No restore precedes the end of the job, and a later one fences this version.
      job.checkOwnership();
      Futures.await(client.clearSpans(List.of(span), catalogVersion));
    }
  }
}
