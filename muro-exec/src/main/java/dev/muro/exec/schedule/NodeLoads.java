package dev.muro.exec.schedule;

import dev.muro.common.NodeId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The share of its cores that each node last reported for work other than queries. Thread-safe. */
public final class NodeLoads {
  /** Above this load, a node takes no work that a clearly less loaded node can do. */
  private static final double BUSY_LOAD = 0.35;

  /** Nodes whose loads differ by less than this are equally busy. */
  private static final double MIN_LOAD_DIFFERENCE = 0.15;

  /** An older report may predate the utilization that the statistics have for the node's site. */
  private static final long FRESH_NANOS = 5_000_000_000L;

  private static final long LIFETIME_NANOS = 60_000_000_000L;

  /** A node that was too slow for one query would probably make the next ones restart too. */
  private static final long STALL_MEMORY_NANOS = 30_000_000_000L;

  private record Measurement(double load, long timeNanos) {}

  private final Map<NodeId, Measurement> measurements = new ConcurrentHashMap<>();
  private final Map<NodeId, Long> stallNanosByNode = new ConcurrentHashMap<>();

  /** Returns the {@code nodes} that are not busy. The least loaded one never is. */
  public static List<NodeId> removeBusyNodes(List<NodeId> nodes, ToDoubleFunction<NodeId> loads) {
    double[] values = nodes.stream().mapToDouble(loads).toArray();
    double limit = Math.max(BUSY_LOAD, Arrays.stream(values).min().orElse(0) + MIN_LOAD_DIFFERENCE);
    return IntStream.range(0, values.length)
        .filter(index -> values[index] < limit)
        .mapToObj(nodes::get)
        .toList();
  }

  public void recordLoad(NodeId node, double load) {
    measurements.put(node, new Measurement(load, System.nanoTime()));
  }

  /** Makes {@code node} count as fully loaded for a while, whatever it reports. */
  public void recordStall(NodeId node) {
    stallNanosByNode.put(node, System.nanoTime());
  }

  /**
   * Returns the load of {@code node} from 0 to 1; without a fresh report, at least {@code
   * defaultLoad}.
   */
  double getLoad(NodeId node, double defaultLoad) {
    Long stallNanos = stallNanosByNode.get(node);
    if (stallNanos != null && System.nanoTime() - stallNanos < STALL_MEMORY_NANOS) {
      return 1;
    }
    Measurement measurement = measurements.get(node);
    if (measurement == null) {
      return defaultLoad;
    }
    long ageNanos = System.nanoTime() - measurement.timeNanos();
    return Math.max(
        ageNanos < LIFETIME_NANOS ? measurement.load() : 0,
        ageNanos < FRESH_NANOS ? 0 : defaultLoad);
  }
}
