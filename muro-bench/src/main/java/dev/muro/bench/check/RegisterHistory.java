package dev.muro.bench.check;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The writes of one value, such as an address. No two writes store the same value. */
final class RegisterHistory {
  private final Map<Long, Interval> writesByValue = new HashMap<>();

  /**
   * The acknowledged writes that contain no other, so that their ends increase with their starts.
   */
  private final NavigableMap<Long, Long> endByStart = new TreeMap<>();

  RegisterHistory(long initialValue) {
    writesByValue.put(initialValue, Interval.BEFORE_RUN);
  }

  void addWrite(long value, Interval interval, Outcome outcome, boolean hasUnknownAttempt) {
    if (outcome.mayBeApplied()) {
      writesByValue.put(value, hasUnknownAttempt ? interval.withoutEnd() : interval);
    }
    Map.Entry<Long, Long> next = endByStart.ceilingEntry(interval.startNanos());
    if (outcome != Outcome.ACKNOWLEDGED
        || (next != null && next.getValue() <= interval.endNanos())) {
      return;
    }
    for (Map.Entry<Long, Long> previous;
        (previous = endByStart.floorEntry(interval.startNanos())) != null
            && previous.getValue() >= interval.endNanos(); ) {
      endByStart.remove(previous.getKey());
    }
    endByStart.put(interval.startNanos(), interval.endNanos());
  }

  /** A value is possible if it was set before the read ended and not replaced before it began. */
  boolean isPossible(long value, Interval read) {
    Interval write = writesByValue.get(value);
    if (write == null || read.endsBefore(write)) {
      return false;
    }
    Map.Entry<Long, Long> replacement = endByStart.higherEntry(write.endNanos());
    return replacement == null || replacement.getValue() >= read.startNanos();
  }
}
