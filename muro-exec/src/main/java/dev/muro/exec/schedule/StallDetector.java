package dev.muro.exec.schedule;

import dev.muro.common.NodeId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds nodes that get far less CPU time than the others, or have stopped reporting. Row rates show
 * that only after several times as long, since they differ by phase. Not thread-safe.
 */
final class StallDetector {
  /** A shorter stall may be a collection pause. */
  private static final long MIN_WINDOW_NANOS = 150_000_000;

  private static final long MAX_WINDOW_NANOS = 5_000_000_000L;

  /** The window is this fraction of the time that a restart would lose. */
  private static final int ELAPSED_TIME_DIVISOR = 5;

  /** The first reports of distant nodes arrive this much later than those of near ones. */
  private static final long START_NANOS = 100_000_000;

  private static final double STALL_RATIO = 3;

  /** Among more nodes, one nearly always pauses for the minimum window, and reports are rarer. */
  private static final int NODES_PER_WINDOW = 16;

  private static final int MAX_WINDOW_FACTOR = 8;

  private record Sample(long elapsedNanos, Map<NodeId, Long> availableNanos) {}

  private final Map<NodeId, Long> availableNanos = new TreeMap<>();
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final int windowFactor;
  private @Nullable Sample windowStart;

  /** Watches {@code nodes}, in a query that runs on {@code queryNodeCount} nodes. */
  StallDetector(Collection<NodeId> nodes, int queryNodeCount) {
    windowFactor = Math.clamp(queryNodeCount / NODES_PER_WINDOW, 1, MAX_WINDOW_FACTOR);
    nodes.forEach(node -> availableNanos.put(node, 0L));
  }

  /** Returns how many times as long as in a small query a slowdown must last to be no pause. */
  int getWindowFactor() {
    return windowFactor;
  }

  /** Adds a time in which the tasks of {@code node} computed, or had nothing to compute. */
  void recordAvailability(NodeId node, long nanos) {
    availableNanos.computeIfPresent(node, (_, total) -> total + nanos);
  }

  /**
   * Returns the nodes that are stalled {@code elapsedNanos} after the start, the slowest first.
   * Call it regularly.
   */
  List<NodeId> findStalledNodes(long elapsedNanos) {
    if (elapsedNanos >= windowFactor * START_NANOS) {
      samples.add(new Sample(elapsedNanos, new TreeMap<>(availableNanos)));
    }
    long windowNanos =
        Math.clamp(
            elapsedNanos / ELAPSED_TIME_DIVISOR, windowFactor * MIN_WINDOW_NANOS, MAX_WINDOW_NANOS);
    while (!samples.isEmpty() && elapsedNanos - samples.element().elapsedNanos() >= windowNanos) {
      windowStart = samples.remove();
    }
    if (windowStart == null) {
      return List.of();
    }
    Map<NodeId, Double> gains = new TreeMap<>();
    windowStart
        .availableNanos()
        .forEach(
            (node, nanos) ->
                gains.put(node, (double) (availableNanos.getOrDefault(node, 0L) - nanos)));
    double limit = RateEstimator.findMedian(gains.values()) / STALL_RATIO;
    return gains.entrySet().stream()
        .filter(gain -> gain.getValue() < limit)
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }
}
