package dev.muro.txn.routing;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.Timeouts;
import java.util.HashMap;
import java.util.Map;

/** The groups at which all recent attempts of this node have failed. */
final class GroupOutages {
  /** An outage is forgotten if no attempt has failed for this long. */
  private static final long MEMORY_NANOS = 3 * Timeouts.ATTEMPT_NANOS / 2;

  private record Outage(long firstFailureNanos, long lastFailureNanos) {
    long getDurationNanos() {
      return lastFailureNanos - firstFailureNanos;
    }
  }

  private final Map<GroupId, Outage> outages = new HashMap<>();

  /** When each group was last refused for its unreachable majority. */
  private final Map<GroupId, Long> refusalNanos = new HashMap<>();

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

  long findLongestOutageNanos() {
    return outages.values().stream().mapToLong(Outage::getDurationNanos).max().orElse(0);
  }

  void expireRecords(long nowNanos) {
    outages.values().removeIf(outage -> nowNanos - outage.lastFailureNanos() > MEMORY_NANOS);
    refusalNanos.values().removeIf(nanos -> nowNanos - nanos > Timeouts.ATTEMPT_NANOS);
  }
}
