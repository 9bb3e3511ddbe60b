package dev.muro.server.schema;

import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.server.schema.RewriteProtocol.CountTransactions;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.util.List;

/**
 * Deletes the key spaces that the catalog no longer has, once no open snapshot can read them. Those
 * that must wait are recorded in the system group. All methods but {@link #recordSpans} block.
 */
final class DroppedSpanCollector {
  private static final int MAX_RECORDS_PER_ROUND = 1024;
  private static final int MAX_BYTES_PER_ROUND = 1 << 20;

  /** No catalog from {@code version} on uses {@code spans}. */
  record DroppedSpans(long version, List<Span> spans) {
    static final Codec<DroppedSpans> CODEC = Codec.ofStored(DroppedSpans.class);
  }

  private final RewriteContext context;

  DroppedSpanCollector(RewriteContext context) {
    this.context = context;
  }

  /** Leaves {@code dropped} to {@link #clearRecordedSpans}, if {@code transaction} commits. */
  static void recordSpans(KvTransaction transaction, DroppedSpans dropped) {
    transaction.put(
        SystemKeys.createDroppedSpansKey(dropped.version()), DroppedSpans.CODEC.encode(dropped));
  }

  /** Clears the recorded spans in the order of their versions, up to the first with a reader. */
  void clearRecordedSpans() {
    ReadRequest scan =
        new ReadRequest.Scan(
            SystemKeys.DROPPED_SPANS, false, MAX_RECORDS_PER_ROUND, MAX_BYTES_PER_ROUND);
    for (KeyValue row : context.store().readFresh(scan).value().rows()) {
      if (!tryClearRecord(DroppedSpans.CODEC.decode(row.value()))) {
        return;
      }
    }
  }

  /** Like {@link #tryClearSpans}, and deletes the record of {@code dropped} with its data. */
  boolean tryClearRecord(DroppedSpans dropped) {
    boolean isCleared = tryClearSpans(dropped);
    if (isCleared) {
      context
          .store()
          .writeSystemKeys(
              transaction ->
                  transaction.delete(SystemKeys.createDroppedSpansKey(dropped.version())));
    }
    return isCleared;
  }

  /** Clears {@code dropped}, or returns false if a snapshot at a reachable node may read it. */
  boolean tryClearSpans(DroppedSpans dropped) {
    CountTransactions request =
        new CountTransactions(0, dropped.version(), List.of(), dropped.spans());
    if (context.countTransactions(request).stream().anyMatch(node -> node.affectedCount() > 0)) {
      return false;
    }
    Futures.await(context.client().fence(dropped.spans(), dropped.version()));
    Futures.await(context.client().clearSpans(dropped.spans()));
    return true;
  }
}
