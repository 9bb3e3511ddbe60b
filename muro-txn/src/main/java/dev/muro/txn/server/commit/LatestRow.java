package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.storage.StoreReader;
import dev.muro.storage.mvcc.EvaluatedPuts;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.protocol.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key after every commit whose outcome is in the leader's log.
 *
 * @param storedEntry what the store then holds. It is null if that is nothing, or if it is unknown
 *     or can still change, as behind a prepare
 * @param deltaResult {@code value} after the delta of the commit that has read this row, if that
 *     delta is known to be admissible while no other is pending
 */
public record LatestRow(
    Bytes key, @Nullable Bytes value, @Nullable Bytes storedEntry, @Nullable Bytes deltaResult) {
  /** A larger row costs the links more than its read costs the replicas. */
  private static final int MAX_EVALUATED_BYTES = 1024;

  /** Returns whether {@code result} is a write whose new value suits {@link #tryEvaluate}. */
  public static boolean mayEvaluate(Write result) {
    return result.value() != null
        && result.kind() == Write.Kind.REPLACE
        && result.value().length() <= MAX_EVALUATED_BYTES;
  }

  /**
   * Returns the write that stores {@code newValue} at {@code timestamp} without a read, or null if
   * the replicas must evaluate it. Versions that end at or below {@code threshold} may be dropped.
   */
  public @Nullable Write tryEvaluate(Bytes newValue, long timestamp, long threshold) {
    return value == null || storedEntry == null || value.length() > MAX_EVALUATED_BYTES
        ? null
        : new Write(
            key,
            EvaluatedPuts.evaluatePut(storedEntry, timestamp, newValue, threshold),
            Write.Kind.EVALUATED);
  }

  /**
   * Returns the index of {@code key} in {@code rows}, or -1. The search begins at {@code start}.
   */
  static int findIndex(List<LatestRow> rows, Bytes key, int start) {
    for (int position = start; position < start + rows.size(); position++) {
      int index = position < rows.size() ? position : position - rows.size();
      if (rows.get(index).key.equals(key)) {
        return index;
      }
    }
    return -1;
  }

  /** Reads {@code key}, which is right only if it has no pending write. */
  public static LatestRow readStored(StoreReader store, Bytes key) {
    Bytes entry = EvaluatedPuts.readNewestEntry(store, key);
    return new LatestRow(key, entry == null ? null : Mvcc.decodeNewestValue(entry), entry, null);
  }
}
