package dev.muro.txn.clock;

import dev.muro.common.NodeId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The source of a node's timestamps: the maximum of physical time and every timestamp observed.
 *
 * <p>Physical time is the monotonic clock plus the highest offset that the wall clocks of a
 * majority of the sampled nodes reach, so that a minority of wrong wall clocks can't push the
 * cluster's timestamps into the future. Confined to the node loop.
 */
public final class HybridClock {
  /** Above the difference between two nodes' estimates of physical time from right clocks. */
  private static final long MAX_LEAD_NANOS = 300_000_000;

  private final LongSupplier monotonicNanos;
  private int majorityCount;
  private final Map<NodeId, Long> wallOffsets = new LinkedHashMap<>();
  private long medianOffsetNanos;

  private long lastTimestamp = 1;
  private long highestPeerTimestamp;
  private final AtomicLong observedOffLoop = new AtomicLong();

  /** Creates a clock that is purely logical until a majority of {@code nodeCount} has reported. */
  public HybridClock(LongSupplier monotonicNanos, int nodeCount) {
    this.monotonicNanos = monotonicNanos;
    majorityCount = nodeCount / 2 + 1;
  }

  /** Records that the wall clock of {@code node} shows {@code epochNanos} now. */
  public void recordWallTime(NodeId node, long epochNanos) {
    wallOffsets.put(node, epochNanos - monotonicNanos.getAsLong());
    updateMedian();
  }

  /** Takes the majority from {@code nodes} from now on. Timestamps stay monotonic. */
  public void setSampledNodes(List<NodeId> nodes) {
    majorityCount = nodes.size() / 2 + 1;
    wallOffsets.keySet().retainAll(nodes);
    if (!wallOffsets.isEmpty()) {
      updateMedian();
    }
  }

  private void updateMedian() {
    // A node that has not reported counts as the lowest: a timestamp that is too high can never be
    // taken back.
    long[] sorted = wallOffsets.values().stream().mapToLong(Long::longValue).sorted().toArray();
    medianOffsetNanos = sorted[Math.max(0, sorted.length - majorityCount)];
  }

  public boolean hasWallTime(NodeId node) {
    return wallOffsets.containsKey(node);
  }

  /** Returns the estimated wall time in nanoseconds since the epoch, or 0 if it is unknown. */
  public long getPhysicalTime() {
    return wallOffsets.size() < majorityCount ? 0 : monotonicNanos.getAsLong() + medianOffsetNanos;
  }

  /** Records a timestamp of another node for {@link #areTimestampsAhead}, without observing it. */
  public void recordPeerTimestamp(long timestamp) {
    highestPeerTimestamp = Math.max(highestPeerTimestamp, timestamp);
  }

  /** Returns whether any node's timestamps are known to be ahead of physical time. */
  public boolean areTimestampsAhead() {
    long physicalTime = getPhysicalTime();
    return physicalTime != 0
        && Math.max(lastTimestamp, highestPeerTimestamp) > physicalTime + MAX_LEAD_NANOS;
  }

  /** Returns a timestamp at or above every one that was returned or observed. */
  public long getTimestamp() {
    observeTimestamp(observedOffLoop.get());
    lastTimestamp = Math.max(lastTimestamp, getPhysicalTime());
    return lastTimestamp;
  }

  /** Returns a timestamp above every one that was returned or observed. */
  public long nextTimestamp() {
    observeTimestamp(observedOffLoop.get());
    lastTimestamp = Math.max(lastTimestamp + 1, getPhysicalTime());
    return lastTimestamp;
  }

  /** Raises the clock to at least {@code timestamp}. */
  public void observeTimestamp(long timestamp) {
    lastTimestamp = Math.max(lastTimestamp, timestamp);
  }

  /** Like {@link #observeTimestamp}, from any thread. */
  public void observeOffLoop(long timestamp) {
    observedOffLoop.accumulateAndGet(timestamp, Math::max);
  }
}
