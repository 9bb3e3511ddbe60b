package dev.muro.raft.core;

import dev.muro.raft.LoadCapacity;
import dev.muro.raft.RaftGroup;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the large entries that a slow voter has not applied. A load that only the majority keeps
 * up with would leave the group with fewer usable copies than voters.
 *
 * <p>The window holds the latest large entries. A voter that is behind all of them, after an outage
 * or a stall, does not count until it has caught up, so it never blocks a load for long. It only
 * throttles the load meanwhile.
 */
final class BulkWindow {
  /** Five seconds of the slowest link, which a failover to that voter may then take longer. */
  private static final long MAX_BYTES = 64 << 20;

  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A voter that applies nothing for this long would not gain from a slower load. */
  private static final long CATCH_UP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A throttled load still gets 1 MB/s, so that it ends. */
  private static final long THROTTLED_NANOS_PER_BYTE = 1000;

  private static final long MAX_THROTTLED_GAP_NANOS = TimeUnit.SECONDS.toNanos(8);

  private record BulkEntry(long index, int sizeBytes) {}

  private final ArrayDeque<BulkEntry> entries = new ArrayDeque<>();
  private long sizeBytes;

  /** The index of the last entry that has left the window, or else the first commit index. */
  private long releasedIndex;

  private long progressNanos;
  private boolean hasReleasedEntry;
  private long throttledAppendNanos = Long.MIN_VALUE;

  BulkWindow(long releasedIndex) {
    this.releasedIndex = releasedIndex;
  }

  void recordAppend(long index, int entryBytes, long nowNanos) {
    if (entryBytes > RaftGroup.BULK_COMMAND_BYTES) {
      // A proposer need not wait for capacity.
      while (isFull()) {
        releaseOldestEntry();
      }
      entries.addLast(new BulkEntry(index, entryBytes));
      sizeBytes += entryBytes;
      throttledAppendNanos =
          nowNanos + Math.min(MAX_THROTTLED_GAP_NANOS, entryBytes * THROTTLED_NANOS_PER_BYTE);
      progressNanos = nowNanos;
    }
  }

  boolean isFull() {
    return sizeBytes >= MAX_BYTES;
  }

  /** Returns whether a throttled load may append its next entry. */
  boolean isThrottledAppendDue(long nowNanos) {
    return nowNanos >= throttledAppendNanos;
  }

  /** Returns whether loads should slow down for the responsive voter of {@code replicator}. */
  boolean needsThrottle(Replicator replicator, long nowNanos) {
    return replicator.getLoadCapacity() == LoadCapacity.THROTTLED
        || (hasReleasedEntry
            && !isTracked(replicator.getAppliedIndex())
            && nowNanos - replicator.getApplyProgressNanos() < CATCH_UP_TIMEOUT_NANOS);
  }

  /** Returns whether a voter that has applied {@code appliedIndex} counts. */
  boolean isTracked(long appliedIndex) {
    return appliedIndex >= releasedIndex;
  }

  /** Makes room, if all tracked voters have applied the oldest entries or one has stalled. */
  void advance(long lowestAppliedIndex, long nowNanos) {
    boolean stalled = nowNanos - progressNanos > STALL_TIMEOUT_NANOS;
    while (isFull() && (stalled || entries.getFirst().index() <= lowestAppliedIndex)) {
      releaseOldestEntry();
      progressNanos = nowNanos;
    }
  }

  private void releaseOldestEntry() {
    BulkEntry oldest = entries.removeFirst();
    sizeBytes -= oldest.sizeBytes();
    releasedIndex = oldest.index();
    hasReleasedEntry = true;
  }
}
