package dev.muro.raft.host;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.muro.raft.log.SharedLog;
import java.util.ArrayDeque;

/** Tracks the age of the log's segments, and seals one that stays current for a whole interval. */
final class SegmentAges {
  private static final long SAMPLE_INTERVAL_NANOS = MINUTES.toNanos(5);

  /** Six hours. A follower that is absent for longer needs snapshots. */
  private static final int MAX_SAMPLE_COUNT = 72;

  private final SharedLog sharedLog;

  /** The current segment's number at the end of each interval, oldest first. */
  private final ArrayDeque<Integer> samples = new ArrayDeque<>();

  private long nextSampleNanos;

  SegmentAges(SharedLog sharedLog, long nowNanos) {
    this.sharedLog = sharedLog;
    nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
  }

  void sampleIfDue(long nowNanos) {
    if (nowNanos - nextSampleNanos < 0) {
      return;
    }
    nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
    if (sharedLog.getCurrentSegmentNumber() == getFirstRecentSegmentNumber()) {
      sharedLog.sealCurrentSegment();
    }
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.addLast(sharedLog.getCurrentSegmentNumber());
  }

  /** Returns the oldest segment that was current during this interval, or 0 during the first. */
  int getFirstRecentSegmentNumber() {
    return samples.isEmpty() ? 0 : samples.getLast();
  }

  /** Returns the oldest segment that is young enough to be kept for a follower, or 0 if all are. */
  int getFirstUnexpiredSegmentNumber() {
    return samples.size() > MAX_SAMPLE_COUNT ? samples.getFirst() : 0;
  }
}
