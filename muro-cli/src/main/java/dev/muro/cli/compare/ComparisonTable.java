package dev.muro.cli.compare;

import dev.muro.bench.report.BenchReport;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The figures of a comparison, with one column for each system. */
public final class ComparisonTable {
  private final Set<String> systems = new LinkedHashSet<>();
  private final Map<String, Map<String, Double>> rows = new LinkedHashMap<>();

  public void addFigure(String system, String name, double value) {
    systems.add(system);
    rows.computeIfAbsent(name, _ -> new HashMap<>()).put(system, value);
  }

  public void addTellers(String system, BenchReport.Tellers tellers) {
    addFigure(system, "mean response time, ms", tellers.computeMeanMillis());
    addFigure(
        system,
        "missed operations",
        tellers.classes().stream().mapToDouble(BenchReport.Latencies::missCount).sum());
    for (BenchReport.Latencies group : tellers.classes()) {
      addFigure(system, group.name() + " p50, ms", group.raw().p50Ms());
      addFigure(system, group.name() + " p99, ms", group.raw().p99Ms());
    }
  }

  public void addAudit(String system, String auditName, double seconds) {
    addFigure(system, auditName + ", ms", seconds * 1e3);
  }

  public void printTable(PrintStream output) {
    output.printf("%n%-38s", "");
    systems.forEach(system -> output.printf("%12s", system));
    rows.forEach(
        (name, values) -> {
          output.printf("%n%-38s", name);
          systems.forEach(
              system ->
                  output.printf(
                      "%12s",
                      values.containsKey(system)
                          ? String.format(Locale.ROOT, "%,.1f", values.get(system))
                          : "-"));
        });
    output.println();
  }
}
