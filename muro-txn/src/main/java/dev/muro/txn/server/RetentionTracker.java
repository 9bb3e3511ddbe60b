package dev.muro.txn.server;

import dev.muro.common.NodeId;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells which timestamps are old, by the monotonic clock, and which of them snapshots pin. */
final class RetentionTracker {
  private static final long PIN_LIFETIME_NANOS = 4 * Timeouts.PIN_INTERVAL_NANOS;

  private record TimedTimestamp(long monotonicNanos, long timestamp) {}

  private final NodeServices node;
  private final ArrayDeque<TimedTimestamp> clockSamples = new ArrayDeque<>();
  private final Map<NodeId, TimedTimestamp> pins = new LinkedHashMap<>();
  private long expiredTimestamp;

  /** Until then, this node may lack the pins that were sent while it was cut off or paused. */
  private long pinsCompleteNanos;

  RetentionTracker(NodeServices node) {
    this.node = node;
  }

  /** Samples the clock and drops expired pins. */
  void runTick() {
    long nowNanos = node.getMonotonicNanos();
    if (node.missesMostVoters()
        || (!clockSamples.isEmpty()
            && nowNanos - clockSamples.getLast().monotonicNanos() > Timeouts.PIN_INTERVAL_NANOS)) {
      pinsCompleteNanos = nowNanos + 2 * Timeouts.PIN_INTERVAL_NANOS;
    }
    clockSamples.addLast(new TimedTimestamp(nowNanos, node.getClock().getTimestamp()));
    // Counting ticks as well keeps a node that was paused from expiring everything at once.
    while (clockSamples.size() > Timeouts.RETENTION_NANOS / Timeouts.TICK_NANOS
        && nowNanos - clockSamples.getFirst().monotonicNanos() >= Timeouts.RETENTION_NANOS) {
      expiredTimestamp = clockSamples.removeFirst().timestamp();
    }
    pins.values().removeIf(pin -> nowNanos - pin.monotonicNanos() > PIN_LIFETIME_NANOS);
  }

  /** Records that the oldest snapshot of {@code gateway} reads at {@code timestamp}. */
  void pinVersions(NodeId gateway, long timestamp) {
    pins.put(gateway, new TimedTimestamp(node.getMonotonicNanos(), timestamp));
  }

  /** Returns what the clock showed at least the retention time ago, or 0. */
  long getExpiredTimestamp() {
    return expiredTimestamp;
  }

  /** Returns the timestamp below which no snapshot is known to read. */
  long getCollectionThreshold() {
    long threshold = node.getMonotonicNanos() < pinsCompleteNanos ? 0 : expiredTimestamp;
    for (TimedTimestamp pin : pins.values()) {
      threshold = Math.min(threshold, pin.timestamp());
    }
    return threshold;
  }
}
