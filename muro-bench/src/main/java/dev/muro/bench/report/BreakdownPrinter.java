package dev.muro.bench.report;

import dev.muro.bench.bank.LoadPhase;
import dev.muro.bench.report.TimeBreakdown.NodeTime;
import java.io.PrintStream;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Prints where the time of a run went. The JSON report has every node. */
record BreakdownPrinter(BenchReport report, PrintStream output) {
  private static final int BUSIEST_NODE_COUNT = 6;

  /** Smaller means are not printed. */
  private static final double MIN_MEAN = 0.005;

  void printBreakdown() {
    TimeBreakdown breakdown = report.timeBreakdown();
    output.printf(
        Locale.ROOT,
        "%n%-40s %9s %9s %9s%n",
        "Where the time goes, by site",
        "half",
        "90%",
        "last");
    for (String table : breakdown.loadPhases().stream().map(LoadPhase::table).distinct().toList()) {
      printQuantiles(
          "end of the load of " + table + ", s",
          breakdown.loadPhases().stream().filter(phase -> phase.table().equals(table)).toList(),
          LoadPhase::endSeconds,
          LoadPhase::site);
    }
    List<BenchReport.Latencies> sites = report.tellers().sites();
    printQuantiles(
        "p50 above the baseline, ms",
        sites,
        site -> site.lessBaseline().p50Ms(),
        BenchReport.Latencies::name);
    printQuantiles(
        "p99 above the baseline, ms",
        sites,
        site -> site.lessBaseline().p99Ms(),
        BenchReport.Latencies::name);
    printNodes("the load", breakdown.load());
    printNodes(
        report.setup().scenario().hasPeak() ? "the peak" : "the measurement", breakdown.traffic());
  }

  private <T> void printQuantiles(
      String label, List<T> items, ToDoubleFunction<T> getValue, Function<T, String> getName) {
    List<T> sorted = items.stream().sorted(Comparator.comparingDouble(getValue)).toList();
    if (!sorted.isEmpty()) {
      output.printf(
          Locale.ROOT,
          "  %-38s %9.2f %9.2f %9.2f (%s)%n",
          label,
          getValue.applyAsDouble(selectQuantile(sorted, 0.5)),
          getValue.applyAsDouble(selectQuantile(sorted, 0.9)),
          getValue.applyAsDouble(sorted.getLast()),
          getName.apply(sorted.getLast()));
    }
  }

  private static <T> T selectQuantile(List<T> sorted, double fraction) {
    return sorted.get((int) Math.ceil(fraction * sorted.size()) - 1);
  }

  /** Prints the busiest nodes, the 90th percentile and the median. */
  private void printNodes(String phase, List<NodeTime> nodes) {
    List<NodeTime> sorted =
        nodes.stream().sorted(Comparator.comparingDouble(NodeTime::sumBusyCores)).toList();
    if (sorted.isEmpty()) {
      return;
    }
    SequencedSet<NodeTime> shown =
        new LinkedHashSet<>(
            sorted.reversed().subList(0, Math.min(BUSIEST_NODE_COUNT, sorted.size())));
    shown.addAll(List.of(selectQuantile(sorted, 0.9), selectQuantile(sorted, 0.5)));
    output.printf(
        Locale.ROOT, "Nodes during %s, as means over %.0f s%n", phase, sorted.getLast().seconds());
    for (NodeTime node : shown) {
      output.printf(
          Locale.ROOT,
          "  %-7s %.2f busy cores: %s%n          waiting for a core: %s; requests in: %s; disk MB/s: %.1f read, %.1f written%n",
          node.name(),
          node.sumBusyCores(),
          formatMeans(node.cores()),
          formatMeans(node.runQueue()),
          formatMeans(node.waits()),
          node.readMbPerSecond(),
          node.writtenMbPerSecond());
    }
  }

  private static String formatMeans(Map<String, Double> means) {
    String text =
        means.entrySet().stream()
            .filter(entry -> entry.getValue() >= MIN_MEAN)
            .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
            .map(entry -> String.format(Locale.ROOT, "%s %.2f", entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(", "));
    return text.isEmpty() ? "none" : text;
  }
}
