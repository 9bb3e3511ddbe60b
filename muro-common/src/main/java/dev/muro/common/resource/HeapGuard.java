package dev.muro.common.resource;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Refuses large allocations while the live heap is nearly full. It covers what the {@link
 * MemoryLedger} cannot: wrong estimates, and objects without one owner, such as computed values and
 * shared plans. Thread-safe. It may block, so the node loop must not call it.
 */
public final class HeapGuard {
  /** The heap belongs to the process, so all nodes in one JVM share its guard. */
  public static final HeapGuard PROCESS = new HeapGuard();

  private static final long MIN_COUNTED_BYTES = 1024;
  private static final long CHECK_INTERVAL_BYTES = 256 * 1024;

  /** A counted byte is assumed to be retained this often, in encoded and decoded copies. */
  private static final int COPY_FACTOR = 4;

  /** A collection is forced when the live heap may exceed this share. */
  private static final double COLLECTION_SHARE = 0.75;

  /**
   * The gap to {@link #COLLECTION_SHARE} is the least that is allocated between two collections.
   */
  private static final double REFUSAL_SHARE = 0.65;

  /**
   * Small allocations go on up to this share, so that clients can still end what fills the heap.
   */
  private static final double SMALL_REFUSAL_SHARE = 0.8;

  /** While the heap stays full, collections are forced at most this often. */
  private static final long COLLECTION_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Runtime runtime = Runtime.getRuntime();
  private final AtomicLong uncheckedBytes = new AtomicLong();
  private final Lock lock = new ReentrantLock();
  private volatile boolean full;

  /** Rises with the counted allocations, and falls with the used heap after each collection. */
  private long liveBoundBytes;

  private long lastCollectionNanos;

  private HeapGuard() {}

  /** Fails with 53200 unless the heap has room for {@code bytes} more. */
  public void checkRoomFor(long bytes) {
    if (!hasRoomFor(bytes)) {
      throw new MuroException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the node's heap of %d bytes has no room for %d more"
              .formatted(runtime.maxMemory(), bytes));
    }
  }

  boolean hasRoomFor(long bytes) {
    if (bytes < MIN_COUNTED_BYTES
        || (uncheckedBytes.addAndGet(bytes) < CHECK_INTERVAL_BYTES && !full)) {
      return true;
    }
    lock.lock();
    try {
      full = isFullAfter(bytes);
      return !full
          || (bytes <= LedgerAccount.FREE_BYTES
              && liveBoundBytes <= runtime.maxMemory() * SMALL_REFUSAL_SHARE);
    } finally {
      lock.unlock();
    }
  }

  private boolean isFullAfter(long bytes) {
    liveBoundBytes =
        Math.min(
            liveBoundBytes + COPY_FACTOR * uncheckedBytes.getAndSet(0), measureUsedBytes() + bytes);
    if (liveBoundBytes <= runtime.maxMemory() * (full ? REFUSAL_SHARE : COLLECTION_SHARE)) {
      return false;
    }
    if (!full || System.nanoTime() - lastCollectionNanos > COLLECTION_INTERVAL_NANOS) {
      // Only a collection tells live objects from garbage. The JDK does the same for direct
      // buffers.
      System.gc();
      lastCollectionNanos = System.nanoTime();
      liveBoundBytes = measureUsedBytes() + bytes;
    }
    return liveBoundBytes > runtime.maxMemory() * REFUSAL_SHARE;
  }

  private long measureUsedBytes() {
    return runtime.totalMemory() - runtime.freeMemory();
  }
}
