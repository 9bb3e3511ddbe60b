package dev.muro.txn.server;

import dev.muro.common.Environment;
import dev.muro.common.NodeId;
import dev.muro.common.WorkClass;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Tells which timestamps are old, by the monotonic clock, and which of them snapshots pin. */
final class RetentionTracker {
  private static final long PIN_LIFETIME_NANOS = 4 * Timeouts.PIN_INTERVAL_NANOS;

  /** How long the snapshots that an unreachable node may have stay readable. */
  private static final long MAX_OUTAGE_NANOS = TimeUnit.MINUTES.toNanos(30);

  /**
   * The same for the snapshots that a single lost node of a large cluster had not announced yet.
   * Such a cluster often lacks some node. See journal/thousand-nodes.md.
   */
  private static final long MAX_UNANNOUNCED_OUTAGE_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** {@code oldestTimestamp} is the oldest that the unreachable node may read. */
  private record Outage(long startNanos, long oldestTimestamp, boolean hadAnnouncedPin) {}

  private record TimedTimestamp(long monotonicNanos, long timestamp) {}

  private record Pin(NodeId gateway, long timestamp) {}

  private final NodeServices node;
  private final ArrayDeque<TimedTimestamp> clockSamples = new ArrayDeque<>();

  /**
   * The time of each pin's last announcement. A newer pin replaces none, so an old timestamp can
   * pass to another snapshot, whose first announcement takes up to two intervals.
   */
  private final Map<Pin, Long> announcedNanosByPin = new LinkedHashMap<>();

  private final Environment environment;

  private final Map<NodeId, Outage> outages = new HashMap<>();

  private boolean hasSpareSpace = true;
  private boolean isMeasuringSpace;
  private long expiredTimestamp;

  /** Until then, this node may lack the pins that were sent while it was cut off or paused. */
  private long pinsCompleteNanos;

  RetentionTracker(NodeServices node, Environment environment) {
    this.environment = environment;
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
    pinForUnreachableNodes(nowNanos);
    announcedNanosByPin
        .values()
        .removeIf(announcedNanos -> nowNanos - announcedNanos > PIN_LIFETIME_NANOS);
  }

  /** A node that is cut off can neither renew its pin nor announce a young snapshot. */
  private void pinForUnreachableNodes(long nowNanos) {
    List<NodeId> unreachablePeers = node.listUnreachableNodes();
    outages.keySet().removeIf(node::isReachable);
    for (NodeId peer : unreachablePeers) {
      Outage outage = outages.computeIfAbsent(peer, _ -> createOutage(peer, nowNanos));
      long outageNanos = nowNanos - outage.startNanos();
      if (outageNanos < MAX_UNANNOUNCED_OUTAGE_NANOS
          || (outageNanos < MAX_OUTAGE_NANOS
              && (outage.hadAnnouncedPin() || !isSingleLossInLargeCluster(peer)))) {
        measureSpace();
        if (hasSpareSpace) {
          pinVersions(peer, outage.oldestTimestamp());
        }
      }
    }
  }

  private boolean isSingleLossInLargeCluster(NodeId peer) {
    List<NodeId> siteNodes = node.listSiteNodesOf(peer);
    return node.isLargeCluster()
        && 2 * siteNodes.stream().filter(node::isReachable).count() > siteNodes.size();
  }

  private Outage createOutage(NodeId peer, long nowNanos) {
    OptionalLong oldestPin =
        announcedNanosByPin.keySet().stream()
            .filter(pin -> pin.gateway().equals(peer))
            .mapToLong(Pin::timestamp)
            .min();
    return new Outage(
        nowNanos,
        Math.min(expiredTimestamp, oldestPin.orElse(Long.MAX_VALUE)),
        oldestPin.isPresent());
  }

  private void measureSpace() {
    if (!isMeasuringSpace) {
      isMeasuringSpace = true;
      environment
          .loop()
          .onComplete(
              environment.loop().offload(WorkClass.BACKGROUND, environment.disk()::hasSpareSpace),
              (result, _) -> {
                isMeasuringSpace = false;
                hasSpareSpace = Boolean.TRUE.equals(result);
              });
    }
  }

  /** Records that the oldest snapshot of {@code gateway} reads at {@code timestamp}. */
  void pinVersions(NodeId gateway, long timestamp) {
    announcedNanosByPin.put(new Pin(gateway, timestamp), node.getMonotonicNanos());
  }

  /** Returns what the clock showed at least the retention time ago, or 0. */
  long getExpiredTimestamp() {
    return expiredTimestamp;
  }

  /** Returns the timestamp below which no snapshot is known to read. */
  long getCollectionThreshold() {
    long threshold = node.getMonotonicNanos() < pinsCompleteNanos ? 0 : expiredTimestamp;
    for (Pin pin : announcedNanosByPin.keySet()) {
      threshold = Math.min(threshold, pin.timestamp());
    }
    return threshold;
  }
}
