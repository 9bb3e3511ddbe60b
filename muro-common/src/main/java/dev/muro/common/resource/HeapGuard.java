package dev.muro.common.resource;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Refuses large allocations while the live heap is nearly full. It covers what the {@link
 * MemoryLedger} cannot: wrong estimates, and objects without one owner, such as computed values and
 * shared plans. Thread-safe. It may block, except within {@link #runUnguarded}.
 */
public final class HeapGuard {
  /** The heap belongs to the process, so all nodes in one JVM share its guard. */
  public static final HeapGuard PROCESS = new HeapGuard();

  private static final ScopedValue<Boolean> UNGUARDED = ScopedValue.newInstance();

  private static final long MIN_COUNTED_BYTES = 1024;
  private static final long CHECK_INTERVAL_BYTES = 256 * 1024;

  private static final int ELEMENTS_PER_CHECK = 2048;

  /** A large value is assumed to be retained this often, in encoded and decoded copies. */
  private static final int COPY_FACTOR = 3;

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
  private final long heapBytes = runtime.maxMemory();
  private final AtomicLong uncheckedBytes = new AtomicLong();
  private final AtomicLong reservedBytes = new AtomicLong();

  /** Its end wakes all waiters. A lock would pass from one to the next through a full run queue. */
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> runningCollection =
      new AtomicReference<>();

  private volatile boolean full;

  /** Rises with the counted allocations, and falls with the used heap after each collection. */
  private final AtomicLong unreservedBoundBytes = new AtomicLong(measureUsedBytes());

  private volatile long lastCollectionNanos;

  private HeapGuard() {}

  /**
   * Runs {@code body} so that {@link #checkRoomFor} neither fails nor blocks in its thread. The
   * node loop needs this, since a replica must decode and apply every committed entry.
   */
  public static void runUnguarded(Runnable body) {
    ScopedValue.where(UNGUARDED, true).run(body);
  }

  /** Fails with 53200 unless the heap has room for {@code bytes} that no ledger has reserved. */
  public void checkRoomFor(long bytes) {
    if (bytes < MIN_COUNTED_BYTES || UNGUARDED.isBound()) {
      return;
    }
    // Counting more than short statements allocate would force collections on a healthy node.
    long countedBytes = bytes < CHECK_INTERVAL_BYTES ? bytes : COPY_FACTOR * bytes;
    // A request that can never fit must not mark the heap as full for all others.
    if (bytes > Math.min(heapBytes * COLLECTION_SHARE, Integer.MAX_VALUE)
        || ((uncheckedBytes.addAndGet(countedBytes) >= CHECK_INTERVAL_BYTES || full)
            && !awaitRoomFor(bytes))) {
      throw new MuroException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the node's heap of %d bytes has no room for %d more"
              .formatted(heapBytes, bytes));
    }
  }

  /**
   * As {@link #checkRoomFor}, for one of many objects that a client keeps. Since it could repeat
   * that, it gets none of the room that small allocations have in a full heap.
   */
  public void checkRoomToRetain(long bytes) {
    checkRoomFor(full ? Math.max(bytes, LedgerAccount.FREE_BYTES + 1) : bytes);
  }

  /** Counts {@code bytes} that cannot be refused, so that later checks consider them. */
  public void recordAllocation(long bytes) {
    uncheckedBytes.addAndGet(bytes);
  }

  /** As {@link #checkRoomFor}, after each addition to a collection of small objects. */
  public void checkGrowth(long elementCount) {
    if (elementCount % ELEMENTS_PER_CHECK == 0) {
      checkRoomFor(CHECK_INTERVAL_BYTES);
    }
  }

  /** Counts {@code bytes} that a ledger reserves, or returns false if the heap has no room. */
  boolean tryAddReservation(long bytes) {
    boolean needsCheck =
        reservedBytes.addAndGet(bytes) + unreservedBoundBytes.get() > heapBytes * COLLECTION_SHARE
            || full;
    if (needsCheck && !hasRoomFor(bytes)) {
      removeReservation(bytes);
      return false;
    }
    return true;
  }

  void removeReservation(long bytes) {
    reservedBytes.addAndGet(-bytes);
  }

  /**
   * Refuses only after a new collection, since what filled the heap may have failed since the last.
   */
  private boolean awaitRoomFor(long bytes) {
    long previousNanos = lastCollectionNanos;
    if (hasRoomFor(bytes)) {
      return true;
    }
    if (lastCollectionNanos != previousNanos) {
      return false;
    }
    LockSupport.parkNanos(previousNanos + COLLECTION_INTERVAL_NANOS - System.nanoTime());
    return hasRoomFor(bytes);
  }

  private boolean hasRoomFor(long bytes) {
    while (true) {
      // A short statement does not wait for another's collection.
      if (!full && bytes < CHECK_INTERVAL_BYTES && runningCollection.get() != null) {
        return true;
      }
      long liveBytes = estimateLiveBytes(bytes);
      if (liveBytes <= heapBytes * (full ? REFUSAL_SHARE : COLLECTION_SHARE)) {
        full = false;
        return true;
      }
      if (full && System.nanoTime() - lastCollectionNanos <= COLLECTION_INTERVAL_NANOS) {
        return fitsFullHeap(bytes, liveBytes);
      }
      CompletableFuture<Boolean> collection = new CompletableFuture<>();
      CompletableFuture<Boolean> running = runningCollection.compareAndExchange(null, collection);
      if (running == null) {
        try {
          return collectFor(bytes);
        } finally {
          runningCollection.set(null);
          collection.complete(true);
        }
      }
      running.join();
    }
  }

  /** Only a collection tells live objects from garbage; the JDK's direct buffers force one too. */
  private boolean collectFor(long bytes) {
    System.gc();
    lastCollectionNanos = System.nanoTime();
    long liveBytes = measureUsedBytes() + bytes;
    unreservedBoundBytes.set(liveBytes);
    boolean isFull = liveBytes > heapBytes * REFUSAL_SHARE;
    full = isFull;
    return !isFull || fitsFullHeap(bytes, liveBytes);
  }

  private boolean fitsFullHeap(long bytes, long liveBytes) {
    return bytes <= LedgerAccount.FREE_BYTES && liveBytes <= heapBytes * SMALL_REFUSAL_SHARE;
  }

  private long estimateLiveBytes(long newBytes) {
    long usedBytes = measureUsedBytes() + newBytes;
    long addedBytes = uncheckedBytes.getAndSet(0);
    long boundBytes =
        unreservedBoundBytes.updateAndGet(bound -> Math.min(bound + addedBytes, usedBytes));
    return Math.min(boundBytes + reservedBytes.get(), usedBytes);
  }

  private long measureUsedBytes() {
    return runtime.totalMemory() - runtime.freeMemory();
  }
}
