package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A reading of the election counters that the nodes publish at {@code /metrics}. */
public final class ElectionCounters {
  /** The elections that {@code nodeCount} nodes won. Transfers and splits are the planned ones. */
  public record Counts(int nodeCount, long plannedCount, long unplannedCount) {
    public static final Counts NONE = new Counts(0, 0, 0);

    Counts add(Counts other) {
      return new Counts(
          nodeCount + other.nodeCount,
          plannedCount + other.plannedCount,
          unplannedCount + other.unplannedCount);
    }
  }

  private record Reading(long totalCount, long unplannedCount) {}

  private final Map<String, Reading> readingsByNode = new ConcurrentHashMap<>();

  ElectionCounters() {}

  public static ElectionCounters read(List<ClusterFile.Node> nodes) {
    ElectionCounters counters = new ElectionCounters();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> executor.execute(() -> counters.readNode(node)));
    }
    return counters;
  }

  /** Covers the nodes that answered both times, unless a restart has lowered their counters. */
  public Counts subtractEarlier(ElectionCounters earlier) {
    Counts sum = Counts.NONE;
    for (Map.Entry<String, Reading> entry : readingsByNode.entrySet()) {
      Reading before = earlier.readingsByNode.get(entry.getKey());
      if (before != null) {
        long totalCount = entry.getValue().totalCount() - before.totalCount();
        long unplannedCount = entry.getValue().unplannedCount() - before.unplannedCount();
        if (totalCount >= 0 && unplannedCount >= 0) {
          sum = sum.add(new Counts(1, Math.max(0, totalCount - unplannedCount), unplannedCount));
        }
      }
    }
    return sum;
  }

  private void readNode(ClusterFile.Node node) {
    try {
      addReading(node.name(), NodeMetrics.fetchText(node));
    } catch (IOException e) {
      // The node is down, or the database is not Muro: the report's node count leaves it out.
    }
  }

  void addReading(String nodeName, String metricsText) throws IOException {
    readingsByNode.put(
        nodeName,
        new Reading(
            (long) NodeMetrics.parseValue(metricsText, "muro_elections_won_total"),
            (long) NodeMetrics.parseValue(metricsText, "muro_unplanned_elections_won_total")));
  }
}
