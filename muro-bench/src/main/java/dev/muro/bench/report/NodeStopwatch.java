package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** Measures where nodes spend their time from its creation on. */
public final class NodeStopwatch {
  private static final int MAX_CONCURRENT_READS = 128;

  private final List<ClusterFile.Node> nodes;
  private final List<NodeCounters> firstReadings;

  public NodeStopwatch(List<ClusterFile.Node> nodes) {
    this.nodes = nodes;
    firstReadings = readCounters(nodes);
  }

  /** Leaves out the nodes that have restarted. */
  public List<TimeBreakdown.NodeTime> measureNodes() {
    List<NodeCounters> readings = readCounters(nodes);
    List<TimeBreakdown.NodeTime> times = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      TimeBreakdown.NodeTime time =
          readings.get(index).subtractEarlier(nodes.get(index).name(), firstReadings.get(index));
      if (time != null) {
        times.add(time);
      }
    }
    return times;
  }

  private static List<NodeCounters> readCounters(List<ClusterFile.Node> nodes) {
    return nodes.stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READS, NodeCounters::readNode))
        .toList();
  }
}
