package dev.muro.net;

import dev.muro.common.Clock;
import dev.muro.common.NodeId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which messages to a peer that is no {@linkplain PeerGrid neighbor} go through a
 * <i>forwarder</i>, a neighbor in that peer's site. That costs a hop within the site instead of a
 * handshake between sites, so only a busy flow gets its own connection. Thread-safe.
 */
final class SiteForwarding {
  /** A larger message would delay the forwarder's own traffic on a slow link. */
  private static final int MAX_FORWARDED_BYTES = 32 << 10;

  /** Forwarding this many messages takes about as much CPU time as a handshake. */
  private static final int BUSY_MESSAGES_PER_WINDOW = 64;

  /**
   * A query or a schema change makes the flows between its node and all others busy at once. Their
   * thresholds vary up to this, so that the node does not get hundreds of handshakes together.
   */
  private static final int MAX_BUSY_QUERY_MESSAGES_PER_WINDOW = 8 * BUSY_MESSAGES_PER_WINDOW;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Shorter than the time after which the transport closes an idle connection. */
  private static final long DIRECT_IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(4);

  /** Within this time of its start, a node may not have connected to its neighbors yet. */
  private static final long START_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record FlowKey(NodeId peer, TrafficClass trafficClass) {}

  private static final class Flow {
    private long windowEndNanos;
    private int remainingMessageCount;
    volatile long directUntilNanos;

    /** Counts a forwarded message. Returns true once in each window in which the flow is busy. */
    synchronized boolean countMessage(long nowNanos, LongToIntFunction thresholdOfWindow) {
      if (nowNanos >= windowEndNanos) {
        windowEndNanos = nowNanos + WINDOW_NANOS;
        remainingMessageCount = thresholdOfWindow.applyAsInt(nowNanos);
      }
      return --remainingMessageCount == 0;
    }
  }

  private final PeerGrid grid;
  private final Clock clock;
  private final long startedAtNanos;
  private final Predicate<NodeId> isReachable;
  private final BiConsumer<NodeId, TrafficClass> connectionOpener;
  private final Map<FlowKey, Flow> flows = new ConcurrentHashMap<>();

  /** {@code connectionOpener} gets each busy flow, and leads to {@link #recordConnection}. */
  SiteForwarding(
      PeerGrid grid,
      Clock clock,
      Predicate<NodeId> isReachable,
      BiConsumer<NodeId, TrafficClass> connectionOpener) {
    this.grid = grid;
    this.clock = clock;
    this.startedAtNanos = clock.getMonotonicNanos();
    this.isReachable = isReachable;
    this.connectionOpener = connectionOpener;
  }

  /**
   * Accounts for one message to {@code peer}, and returns its forwarder, or null if it has none.
   */
  @Nullable NodeId routeMessage(NodeId peer, TrafficClass trafficClass, int messageBytes) {
    if (!needsForwarder(peer)
        || trafficClass == TrafficClass.BULK
        || messageBytes > MAX_FORWARDED_BYTES) {
      return null;
    }
    Flow flow = getFlow(peer, trafficClass);
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos < flow.directUntilNanos && isReachable.test(peer)) {
      flow.directUntilNanos = nowNanos + DIRECT_IDLE_TIMEOUT_NANOS;
      return null;
    }
    flow.directUntilNanos = 0;
    if (flow.countMessage(nowNanos, startNanos -> drawThreshold(peer, trafficClass, startNanos))) {
      connectionOpener.accept(peer, trafficClass);
    }
    NodeId forwarder = findForwarder(peer);
    return forwarder == null && isStarting() && !isReachable.test(peer)
        ? grid.getNeighborsIn(grid.getTopology().getSiteOf(peer)).getFirst()
        : forwarder;
  }

  private int drawThreshold(NodeId peer, TrafficClass trafficClass, long windowStartNanos) {
    long seed =
        windowStartNanos ^ ((long) grid.getSelf().value() << 48) ^ ((long) peer.value() << 32);
    return trafficClass == TrafficClass.QUERY
        ? new SplittableRandom(seed)
            .nextInt(BUSY_MESSAGES_PER_WINDOW, MAX_BUSY_QUERY_MESSAGES_PER_WINDOW)
        : BUSY_MESSAGES_PER_WINDOW;
  }

  /**
   * Returns whether messages wait for an unreachable forwarder, so that a start dials only
   * neighbors.
   */
  boolean isStarting() {
    return clock.getMonotonicNanos() - startedAtNanos < START_NANOS;
  }

  /** Records that a message has arrived on a direct connection to {@code peer}. */
  void recordConnection(NodeId peer, TrafficClass trafficClass) {
    getFlow(peer, trafficClass).directUntilNanos =
        clock.getMonotonicNanos() + DIRECT_IDLE_TIMEOUT_NANOS;
  }

  /** Returns whether {@code peer} is a member to which this node has no permanent connection. */
  boolean needsForwarder(NodeId peer) {
    return !grid.isFullMesh()
        && !peer.equals(grid.getSelf())
        && !grid.getNeighbors().contains(peer)
        && grid.getTopology().isAdmitted(peer);
  }

  /** Returns a reachable neighbor in the site of {@code peer}, or null. The choice is stable. */
  @Nullable NodeId findForwarder(NodeId peer) {
    List<NodeId> candidates = grid.getNeighborsIn(grid.getTopology().getSiteOf(peer));
    for (int offset = 0; offset < candidates.size(); offset++) {
      NodeId candidate = candidates.get((grid.getSelf().value() + offset) % candidates.size());
      if (isReachable.test(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  private Flow getFlow(NodeId peer, TrafficClass trafficClass) {
    return flows.computeIfAbsent(new FlowKey(peer, trafficClass), _ -> new Flow());
  }
}
