package dev.muro.raft.core;

import dev.muro.raft.RaftGroup;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the large entries that a slow voter has not applied. A load that only the majority keeps
 * up with would leave the group with fewer usable copies than voters.
 *
 * <p>The window holds the latest large entries. A voter that is behind all of them, after an outage
 * or a stall, does not count until it has caught up, so it never blocks a load for long.
 */
final class BulkWindow {
  /** Five seconds of the slowest link, which a failover to that voter may then take longer. */
  private static final long MAX_BYTES = 64 << 20;

  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record BulkEntry(long index, int sizeBytes) {}

  private final ArrayDeque<BulkEntry> entries = new ArrayDeque<>();
  private long sizeBytes;

  /** The index of the last entry that has left the window, or else the first commit index. */
  private long releasedIndex;

  private long progressNanos;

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
      progressNanos = nowNanos;
    }
  }

  boolean isFull() {
    return sizeBytes >= MAX_BYTES;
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
  }
}
