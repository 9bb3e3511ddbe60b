package dev.muro.txn.gateway;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.ReadStamp;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells whether a transaction's locked reads form one snapshot. A transaction is not told when it
 * loses its locks, so a later read can return a commit that also changed an earlier read.
 *
 * <p>A read is valid from its newest version up to the timestamp of its stamp. A later read by the
 * same lock holder proves that the locks survived, and so extends the earlier ones. The reads are
 * one snapshot if all of these intervals share a timestamp.
 */
final class ReadValidity {
  private record Holder(GroupId group, long term, long grantId) {
    Holder(ReadStamp stamp) {
      this(stamp.group(), stamp.term(), stamp.grantId());
    }
  }

  private static final Holder SNAPSHOT = new Holder(ReadStamp.ofSnapshotRead(0));

  /** The reads of one holder. They are extended only within the generation of the first. */
  private record Interval(long generation, long endTimestamp) {}

  private final Map<Holder, Interval> intervals = new HashMap<>(4);
  private long newestTimestamp = 1;

  void recordRead(ReadStamp stamp, long generation, long versionTimestamp) {
    newestTimestamp = Math.max(newestTimestamp, versionTimestamp);
    intervals.merge(
        new Holder(stamp),
        new Interval(generation, stamp.timestamp()),
        (earlier, later) ->
            earlier.generation() == later.generation()
                ? new Interval(
                    earlier.generation(), Math.max(earlier.endTimestamp(), later.endTimestamp()))
                : earlier);
  }

  /** Records that every read so far is valid at {@code timestamp}. */
  void recordValidation(long timestamp, boolean ignoresSnapshot) {
    intervals.replaceAll(
        (holder, interval) ->
            ignoresSnapshot && holder.equals(SNAPSHOT)
                ? interval
                : new Interval(
                    interval.generation(), Math.max(interval.endTimestamp(), timestamp)));
  }

  /** Returns the lowest timestamp at which the reads can be one snapshot. */
  long getNewestTimestamp() {
    return newestTimestamp;
  }

  /** Returns whether the reads with {@code stamp} are valid at {@code timestamp}. */
  boolean isValid(ReadStamp stamp, long timestamp) {
    Interval interval = intervals.get(new Holder(stamp));
    return interval != null && interval.endTimestamp() >= timestamp;
  }

  /** Returns whether all reads are valid at {@link #getNewestTimestamp}. */
  boolean isOneSnapshot(boolean ignoresSnapshot) {
    for (Map.Entry<Holder, Interval> entry : intervals.entrySet()) {
      if (entry.getValue().endTimestamp() < newestTimestamp
          && !(ignoresSnapshot && entry.getKey().equals(SNAPSHOT))) {
        return false;
      }
    }
    return true;
  }
}
