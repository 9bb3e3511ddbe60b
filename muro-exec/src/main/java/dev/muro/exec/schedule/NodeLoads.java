package dev.muro.exec.schedule;

import dev.muro.common.NodeId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The share of its cores that each node last reported for work other than queries. Thread-safe. */
public final class NodeLoads {
  /** Above this load, a node takes no work that a less loaded node can do. */
  private static final double BUSY_LOAD = 0.35;

  private static final long LIFETIME_NANOS = 60_000_000_000L;

  private record Measurement(double load, long timeNanos) {}

  private final Map<NodeId, Measurement> measurements = new ConcurrentHashMap<>();

  public void recordLoad(NodeId node, double load) {
    measurements.put(node, new Measurement(load, System.nanoTime()));
  }

  /** Returns the load of {@code node} from 0 to 1, or {@code defaultLoad} if none is recent. */
  double getLoad(NodeId node, double defaultLoad) {
    Measurement measurement = measurements.get(node);
    return measurement == null || System.nanoTime() - measurement.timeNanos() > LIFETIME_NANOS
        ? defaultLoad
        : measurement.load();
  }

  /** Returns the {@code nodes} that are not busy, or all of them if all are. */
  List<NodeId> removeBusyNodes(List<NodeId> nodes) {
    List<NodeId> idleNodes = nodes.stream().filter(node -> getLoad(node, 0) < BUSY_LOAD).toList();
    return idleNodes.isEmpty() ? nodes : idleNodes;
  }
}
