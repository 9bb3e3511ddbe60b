package dev.muro.server;

import dev.muro.common.MemoryPages;
import dev.muro.storage.cache.ResidentSpans;
import dev.muro.storage.cache.RowCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * The one account of a node's memory, in multiples of its heap's size. Resident spans take what the
 * heap, direct buffers, RocksDB and the JVM normally leave of it. What those take under a backlog
 * comes from the page cache instead, since the spans are what ends the backlog. See
 * journal/memory-under-a-backlog.md.
 */
final class NodeMemory {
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

  /** A node of 4 GiB may exceed its total by 410 MiB, which is half of its page cache. */
  private static final double OVERDRAFT_RATIO = 0.25;

  /** Other processes may have taken the rest of the machine. This is left to the page cache. */
  private static final long MIN_AVAILABLE_BYTES = 320L << 20;

  /** Spans yield only to memory that was in use at this many successive samples: two minutes. */
  static final int SAMPLE_COUNT = 24;

  private final long heapBytes;

  /** The latest sizes of all but the spans and the heap's excess. */
  private final Deque<Long> otherBytesSamples = new ArrayDeque<>();

  NodeMemory(long heapBytes) {
    this.heapBytes = heapBytes;
  }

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

  /**
   * Resizes {@code cache} to what the rest of the process leaves. One thread calls it. Blocking.
   */
  void balanceCache(RowCache cache) {
    cache.resizeResults();
    ResidentSpans spans = cache.getResidentSpans();
    try {
      spans.resizeResidentMemory(
          computeSpanChange(
              MemoryPages.readResidentBytes(),
              spans.getUsableMemoryBytes(),
              SoftHeapLimit.PROCESS.measureExcessBytes(),
              MemoryPages.readAvailableBytes().orElse(Long.MAX_VALUE)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the resident set size", e);
    }
  }

  /**
   * Records a sample, and returns the bytes to add to {@code spanBytes}.
   *
   * @param residentBytes the resident set of the process, which includes the other two
   * @param heapExcessBytes the heap above its lowest soft limit
   * @param availableBytes what the machine has left, including its page cache
   */
  long computeSpanChange(
      long residentBytes, long spanBytes, long heapExcessBytes, long availableBytes) {
    long totalBytes = Math.max(scaleHeap(TOTAL_RATIO), heapBytes + MIN_OFF_HEAP_BYTES);
    long otherBytes = residentBytes - spanBytes - heapExcessBytes;
    // A starting process only grows, so its earlier samples say nothing.
    boolean isStarting = otherBytesSamples.size() < SAMPLE_COUNT;
    if (!isStarting) {
      otherBytesSamples.removeFirst();
    }
    otherBytesSamples.addLast(otherBytes);
    long freeBytes =
        Math.min(
            totalBytes - spanBytes - (isStarting ? otherBytes : Collections.min(otherBytesSamples)),
            totalBytes + scaleHeap(OVERDRAFT_RATIO) - residentBytes);
    freeBytes = Math.min(freeBytes, availableBytes - MIN_AVAILABLE_BYTES);
    return freeBytes - Math.clamp(freeBytes, 0, scaleHeap(HYSTERESIS_RATIO));
  }

  private long scaleHeap(double ratio) {
    return (long) (heapBytes * ratio);
  }
}
