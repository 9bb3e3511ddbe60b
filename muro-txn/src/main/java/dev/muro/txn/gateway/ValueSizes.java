package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.PackedWrites;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;

/**
 * The sizes of the values that a transaction has read, by key space. A replica copies each value
 * that a write supersedes, so they estimate the work of applying even a deletion. Thread-safe.
 */
final class ValueSizes {
  private final Map<Span, IntSummaryStatistics> sizesByKeySpace = new HashMap<>();

  synchronized void recordResults(List<ReadResult> results) {
    for (ReadResult result : results) {
      if (!result.rows().isEmpty()) {
        IntSummaryStatistics sizes =
            sizesByKeySpace.computeIfAbsent(
                PackedWrites.getKeySpace(result.rows().getFirst().key()),
                _ -> new IntSummaryStatistics());
        result.rows().forEach(row -> sizes.accept(row.value().length()));
      }
    }
  }

  /** Returns the mean size in the key space of {@code key}, or 0 if none of its values was read. */
  synchronized int estimateValueBytes(Bytes key) {
    IntSummaryStatistics sizes =
        sizesByKeySpace.isEmpty() ? null : sizesByKeySpace.get(PackedWrites.getKeySpace(key));
    return sizes == null ? 0 : (int) sizes.getAverage();
  }
}
