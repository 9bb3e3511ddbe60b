package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.storage.StoreReader;
import dev.muro.storage.mvcc.EvaluatedPuts;
import dev.muro.storage.mvcc.Mvcc;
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
  /** Returns the one of a few {@code rows} that has {@code key}, or null. */
  static @Nullable LatestRow findRow(List<LatestRow> rows, Bytes key) {
    for (LatestRow row : rows) {
      if (row.key.equals(key)) {
        return row;
      }
    }
    return null;
  }

  /** Reads {@code key}, which is right only if it has no pending write. */
  public static LatestRow readStored(StoreReader store, Bytes key) {
    Bytes entry = EvaluatedPuts.readNewestEntry(store, key);
    return new LatestRow(key, entry == null ? null : Mvcc.decodeNewestValue(entry), entry, null);
  }
}
