package dev.muro.table.hint;

/** A segment that this node keeps, with the evidence that it is outdated. Thread-safe. */
final class StoredSegment {
  /** The round trips of this many misses take about as long as a link needs for a segment. */
  static final int MAX_MISS_COUNT = 16;

  /** A change takes four times the memory of an entry in a segment. */
  private static final int MAX_CHANGE_COUNT = 1024;

  private final HintSegment segment;
  private final long fileNumber;
  private int missCount;
  private int changeCount;
  private long requiredTimestamp;

  StoredSegment(HintSegment segment, long fileNumber) {
    this.segment = segment;
    this.fileNumber = fileNumber;
  }

  HintSegment getSegment() {
    return segment;
  }

  long getFileNumber() {
    return fileNumber;
  }

  /** Returns whether this miss has outdated the segment. */
  synchronized boolean recordMiss() {
    boolean reachesLimit = ++missCount == MAX_MISS_COUNT;
    if (reachesLimit) {
      markOutdated(0);
    }
    return reachesLimit;
  }

  synchronized void recordChange() {
    if (++changeCount >= MAX_CHANGE_COUNT) {
      markOutdated(0);
    }
  }

  /** Demands a newer segment, which was read at or after {@code timestamp}. */
  synchronized void markOutdated(long timestamp) {
    requiredTimestamp = Math.max(requiredTimestamp, Math.max(timestamp, segment.timestamp() + 1));
  }

  /** Returns the lowest timestamp of a replacement, or 0 if none is needed. */
  synchronized long getRequiredTimestamp() {
    return requiredTimestamp;
  }

  /** Returns whether the segment alone has every hint that this node knows for its span. */
  synchronized boolean isUnchanged() {
    return changeCount == 0 && requiredTimestamp == 0;
  }

  boolean isOutdated() {
    return getRequiredTimestamp() != 0;
  }
}
