package dev.muro.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;

/**
 * The two terms of the allocator's objective, as measured in one run.
 *
 * @param coreMicrosPerOperation the CPU time of the local nodes, plus the wide-area bytes at the
 *     cost model's price
 */
public record MeasuredObjective(double coreMicrosPerOperation, double meanResponseMillis) {
  private static final double ALPHA = 0.5;

  /** The cost model prices 1 Gbit/s like four cores. A client can't depend on that module. */
  private static final double CORE_SECONDS_PER_WIDE_AREA_BYTE = 32e-9;

  /** Returns the terms of {@code operationCount} operations that used the given resources. */
  public static MeasuredObjective of(
      double coreSeconds, double wideAreaBytes, double totalResponseMillis, long operationCount) {
    double count = Math.max(1, operationCount);
    return new MeasuredObjective(
        1e6 * (coreSeconds + CORE_SECONDS_PER_WIDE_AREA_BYTE * wideAreaBytes) / count,
        totalResponseMillis / count);
  }

  /** Returns the terms of a {@link BenchReport} in its JSON form. */
  public static MeasuredObjective ofReport(JsonNode report) {
    double cores = 0;
    for (JsonNode node : report.at("/resources/nodes")) {
      cores += node.path("mean_cores").asDouble();
    }
    double bytes = 0;
    for (JsonNode classBytes : report.at("/resources/wide_area_bytes")) {
      bytes += classBytes.asDouble();
    }
    double totalMillis = 0;
    long operationCount = 0;
    for (JsonNode group : report.at("/tellers/classes")) {
      operationCount += group.path("count").asLong();
      totalMillis += group.path("count").asLong() * group.at("/raw/mean_ms").asDouble();
    }
    if (operationCount == 0) {
      throw new IllegalArgumentException("the report has no teller operations to compare");
    }
    return of(cores * report.at("/setup/seconds").asDouble(), bytes, totalMillis, operationCount);
  }

  /** Returns the objective with each term divided by that of {@code baseline}, which thus has 1. */
  public double normalizeTo(MeasuredObjective baseline) {
    return ALPHA * coreMicrosPerOperation / baseline.coreMicrosPerOperation
        + (1 - ALPHA) * meanResponseMillis / baseline.meanResponseMillis;
  }

  /** Returns one line for the report. */
  public String formatComparison(MeasuredObjective baseline) {
    return String.format(
        Locale.ROOT,
        "Objective against the baseline: %.3f (cost %.0f against %.0f core-us per operation, mean response %.2f against %.2f ms)",
        normalizeTo(baseline),
        coreMicrosPerOperation,
        baseline.coreMicrosPerOperation,
        meanResponseMillis,
        baseline.meanResponseMillis);
  }
}
