package dev.muro.replica.host.admin;

import dev.muro.common.Span;
import dev.muro.storage.Store;
import dev.muro.storage.mvcc.SpanStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The sizes of spans, which the allocator and the planner poll. A small span is measured by a scan,
 * whose result is reused while the store's coarse estimate stays about the same. Thread-safe.
 */
public final class SpanSizeCache {
  /** The polls of one unchanged span then read 4 KB/s. */
  private static final long LIFETIME_NANOS_PER_BYTE = 250_000;

  /** The coarse estimate does not resolve the changes of a smaller span. */
  private static final long MIN_CACHED_BYTES = 32 << 10;

  private static final double MAX_RELATIVE_CHANGE = 0.1;

  private record Entry(long coarseBytes, long sizeBytes, long expiryNanos) {}

  private final Store store;
  private final LongSupplier nowNanos;
  private final Map<Span, Entry> entries = new ConcurrentHashMap<>();

  public SpanSizeCache(Store store, LongSupplier nowNanos) {
    this.store = store;
    this.nowNanos = nowNanos;
  }

  /** See {@link SpanStatistics#estimateSizeBytes}. Blocking. */
  long estimateSizeBytes(Span span) {
    long coarseBytes = SpanStatistics.estimateCoarseBytes(store, span);
    if (coarseBytes >= SpanStatistics.EXACT_SCAN_BYTES) {
      return coarseBytes;
    }
    Entry entry = entries.get(span);
    if (entry != null
        && Math.abs(coarseBytes - entry.coarseBytes())
            <= MAX_RELATIVE_CHANGE * entry.coarseBytes()) {
      return entry.sizeBytes();
    }
    long sizeBytes = SpanStatistics.estimateSizeBytes(store, span);
    if (sizeBytes >= MIN_CACHED_BYTES) {
      entries.put(
          span,
          new Entry(
              coarseBytes, sizeBytes, nowNanos.getAsLong() + LIFETIME_NANOS_PER_BYTE * sizeBytes));
    }
    return sizeBytes;
  }

  public void removeExpiredEntries() {
    long limitNanos = nowNanos.getAsLong();
    entries.values().removeIf(entry -> entry.expiryNanos() <= limitNanos);
  }
}
