package dev.muro.txn.routing;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.Timeouts;
import java.util.HashMap;
import java.util.Map;

/** The groups at which all recent attempts of this node have failed. */
final class GroupOutages {
  /** An outage is forgotten if no attempt has failed for this long. */
  private static final long MEMORY_NANOS = 3 * Timeouts.ATTEMPT_NANOS / 2;

  /** A planned leader change takes less, and its calls retry without a limit. */
  private static final long MIN_PACED_OUTAGE_NANOS = 150 * Timeouts.MILLISECOND;

  private static final long RETRY_INTERVAL_NANOS = 50 * Timeouts.MILLISECOND;

  private record Outage(long firstFailureNanos, long lastFailureNanos) {
    long getDurationNanos() {
      return lastFailureNanos - firstFailureNanos;
    }
  }

  private final Map<GroupId, Outage> outages = new HashMap<>();

  /** When each group was last refused for its unreachable majority. */
  private final Map<GroupId, Long> refusalNanos = new HashMap<>();

  /** When a call last retried at each group during its outage. */
  private final Map<GroupId, Long> retryNanos = new HashMap<>();

  /**
   * Returns whether a call may retry at {@code group} now. During an outage one attempt per
   * interval finds the new leader for all calls. See journal/site-scale-out.md.
   */
  boolean tryAcquireRetry(GroupId group, long nowNanos) {
    if (getOutageNanos(group) < MIN_PACED_OUTAGE_NANOS) {
      return true;
    }
    Long previousNanos = retryNanos.get(group);
    if (previousNanos != null && nowNanos - previousNanos < RETRY_INTERVAL_NANOS) {
      return false;
    }
    retryNanos.put(group, nowNanos);
    return true;
  }

  void recordFailure(GroupId group, long nowNanos) {
    outages.merge(
        group,
        new Outage(nowNanos, nowNanos),
        (earlier, _) -> new Outage(earlier.firstFailureNanos(), nowNanos));
  }

  void recordLeaderAnswer(GroupId group) {
    if (!outages.isEmpty()) {
      outages.remove(group);
    }
    if (!refusalNanos.isEmpty()) {
      refusalNanos.remove(group);
    }
  }

  void recordRefusal(GroupId group, long nowNanos) {
    refusalNanos.put(group, nowNanos);
  }

  boolean wasJustRefused(GroupId group) {
    return refusalNanos.containsKey(group);
  }

  long getOutageNanos(GroupId group) {
    Outage outage = outages.get(group);
    return outage == null ? 0 : outage.getDurationNanos();
  }

  /**
   * Like {@link #getOutageNanos}, but while repeated failures go on, it counts from the first
   * rejection at the replica until {@code nowNanos}.
   */
  long getOngoingOutageNanos(GroupId group, long nowNanos, long roundTripNanos) {
    Outage outage = outages.get(group);
    return outage != null
            && outage.getDurationNanos() > 0
            && nowNanos - outage.lastFailureNanos() <= roundTripNanos + RETRY_INTERVAL_NANOS
        ? nowNanos - outage.firstFailureNanos() + roundTripNanos / 2
        : getOutageNanos(group);
  }

  long findLongestOutageNanos() {
    return outages.values().stream().mapToLong(Outage::getDurationNanos).max().orElse(0);
  }

  void expireRecords(long nowNanos) {
    outages.values().removeIf(outage -> nowNanos - outage.lastFailureNanos() > MEMORY_NANOS);
    retryNanos.keySet().retainAll(outages.keySet());
    refusalNanos.values().removeIf(nanos -> nowNanos - nanos > Timeouts.ATTEMPT_NANOS);
  }
}
