package dev.muro.server;

import dev.muro.common.MemoryPages;
import dev.muro.storage.cache.RowCache;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The one account of a node's memory, in multiples of its heap's size. Resident spans take what the
 * heap, direct buffers, RocksDB and the JVM leave of it.
 */
record NodeMemory(long heapBytes) {
  /** A node of 4 GiB then stays below 3.25 GiB, and the page cache gets the rest. */
  private static final double TOTAL_RATIO = 1.96;

  /** The JVM and the memtables take about 400 MiB, however small the heap is. */
  private static final long MIN_OFF_HEAP_BYTES = 640L << 20;

  /** The page cache backs it, and resident spans take the frequent reads. */
  private static final double BLOCK_CACHE_RATIO = 0.1;

  private static final double ROW_CACHE_RATIO = 0.8;
  private static final double HINT_RATIO = 0.5;

  /** Resident spans grow only below the total by this, so that noise evicts none repeatedly. */
  private static final double HYSTERESIS_RATIO = 0.03;

  static NodeMemory createForProcess() {
    return new NodeMemory(Runtime.getRuntime().maxMemory());
  }

  long getBlockCacheBytes() {
    return scaleHeap(BLOCK_CACHE_RATIO);
  }

  long getRowCacheBytes() {
    return scaleHeap(ROW_CACHE_RATIO);
  }

  long getMaxHintBytes() {
    return scaleHeap(HINT_RATIO);
  }

  /** Resizes {@code cache} by the difference between the total and the resident set. Blocking. */
  void balanceCache(RowCache cache) {
    cache.resizeResults();
    try {
      long freeBytes =
          Math.max(scaleHeap(TOTAL_RATIO), heapBytes + MIN_OFF_HEAP_BYTES)
              - MemoryPages.readResidentBytes();
      cache
          .getResidentSpans()
          .resizeResidentMemory(freeBytes - Math.clamp(freeBytes, 0, scaleHeap(HYSTERESIS_RATIO)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the resident set size", e);
    }
  }

  private long scaleHeap(double ratio) {
    return (long) (heapBytes * ratio);
  }
}
