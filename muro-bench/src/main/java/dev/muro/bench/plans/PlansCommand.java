package dev.muro.bench.plans;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.ClusterOptions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs each query with the chosen plan and with every forced one, from two sites. */
@Command(
    name = "plans",
    description =
        "Compares chosen with forced plans, and predictions with measurements, on an idle bank that muro bench has loaded.")
public final class PlansCommand implements Callable<Integer> {
  private static final double MAX_TIME_RATIO = 1.2;
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(10);
  private static final String AUTO = "join_method = auto";
  private static final List<String> FORCED_SETTINGS =
      List.of(
          "join_method = repartition",
          "join_method = broadcast",
          "join_site = gateway",
          "join_site = data",
          "join_order = written",
          "reduction = 'none'",
          "reduction = exact",
          "reduction = bloom",
          "partial_aggregation = off",
          "partial_aggregation = 'on'",
          "partial_aggregation = below_joins",
          "copy = leader",
          "copy = nearest",
          "cost_weight = 0",
          "cost_weight = 1");

  private static final Pattern PREDICTION =
      Pattern.compile("time=([0-9.]+)ms cpu=[0-9.]+ms wan_bytes=([0-9]+)");

  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--repeats",
      description = "Executions of each plan; the median counts. Default: 3.")
  private int repeatCount = 3;

  @Option(names = "--no-forced", description = "Only compare predictions with measurements.")
  private boolean skipsForcedPlans;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  private final List<Double> timeRatios = new ArrayList<>();
  private final List<Double> timeErrors = new ArrayList<>();
  private final List<Double> byteErrors = new ArrayList<>();
  private boolean hasWrongResult;

  /** The median execution of one plan. */
  private record Measurement(double millis, double wideAreaBytes, List<String> rows) {}

  @Override
  public Integer call() throws IOException, SQLException {
    if (repeatCount < 1) {
      System.err.println("muro plans: --repeats must be positive, but is " + repeatCount);
      return ExitCode.USAGE;
    }
    ClusterFile cluster = ClusterFile.read(clusterOptions.resolveClusterPath());
    System.out.println(
        "site  query        predicted ms  measured ms  predicted KB  measured KB  best forced ms");
    for (ClusterFile.Site site : List.of(cluster.sites().getFirst(), cluster.sites().getLast())) {
      try (Connection connection = cluster.connect(site.nodes().getFirst(), QUERY_TIMEOUT)) {
        executeSql(connection, "ANALYZE");
        for (Map.Entry<String, String> query : PlanQueries.createAll().entrySet()) {
          System.out.printf(
              Locale.ROOT,
              "%-5s %-12s %s%n",
              site.name(),
              query.getKey(),
              comparePlans(connection, query.getValue()));
        }
      }
    }
    if (!skipsForcedPlans) {
      System.out.printf(
          Locale.ROOT,
          "Chosen plan within %.1fx of the best forced plan: %d of %d%n",
          MAX_TIME_RATIO,
          timeRatios.stream().filter(ratio -> ratio <= MAX_TIME_RATIO).count(),
          timeRatios.size());
    }
    System.out.printf(
        Locale.ROOT,
        "Median error of predictions: time %.0f%%, wide-area bytes %.0f%%%n",
        100 * computeMedian(timeErrors),
        100 * computeMedian(byteErrors));
    return hasWrongResult ? 1 : 0;
  }

  /** Returns the query's line of the report. A forced plan that was already run is skipped. */
  private String comparePlans(Connection connection, String sql) throws SQLException {
    String chosenPlan = explainQuery(connection, AUTO, sql);
    Matcher prediction = PREDICTION.matcher(chosenPlan);
    if (!prediction.find()) {
      throw new IllegalStateException("EXPLAIN gave no prediction: " + chosenPlan);
    }
    double predictedMillis = Double.parseDouble(prediction.group(1));
    double predictedBytes = Double.parseDouble(prediction.group(2));
    Measurement chosen = measureQuery(connection, sql);
    Set<String> plans = new HashSet<>(Set.of(removeEstimates(chosenPlan)));
    double bestMillis = chosen.millis();
    String bestSetting = "";
    for (String setting : skipsForcedPlans ? List.<String>of() : FORCED_SETTINGS) {
      if (plans.add(removeEstimates(explainQuery(connection, setting, sql)))) {
        Measurement forced = measureQuery(connection, sql);
        if (!forced.rows().equals(chosen.rows())) {
          hasWrongResult = true;
          System.out.println("WRONG RESULT with " + setting + ": " + sql);
        }
        bestSetting = forced.millis() < bestMillis ? setting : bestSetting;
        bestMillis = Math.min(bestMillis, forced.millis());
      }
    }
    timeRatios.add(chosen.millis() / bestMillis);
    timeErrors.add(Math.abs(predictedMillis / chosen.millis() - 1));
    byteErrors.add(Math.abs(predictedBytes / Math.max(1, chosen.wideAreaBytes()) - 1));
    return String.format(
        Locale.ROOT,
        "%12.0f %12.0f %13.1f %12.1f %15.0f  %s",
        predictedMillis,
        chosen.millis(),
        predictedBytes / 1e3,
        chosen.wideAreaBytes() / 1e3,
        bestMillis,
        bestSetting);
  }

  private Measurement measureQuery(Connection connection, String sql) throws SQLException {
    List<Double> millis = new ArrayList<>();
    List<Double> bytes = new ArrayList<>();
    List<String> rows = List.of();
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      double firstBytes = countWideAreaBytes(connection);
      double startBytes = countWideAreaBytes(connection);
      long startNanos = System.nanoTime();
      rows = executeSql(connection, sql);
      millis.add((System.nanoTime() - startNanos) / 1e6);
      // Reading the counters sends bytes too.
      bytes.add(countWideAreaBytes(connection) - startBytes - (startBytes - firstBytes));
    }
    return new Measurement(
        computeMedian(millis), computeMedian(bytes), rows.stream().sorted().toList());
  }

  private static double countWideAreaBytes(Connection connection) throws SQLException {
    String sql =
        "SELECT coalesce(sum(bytes_sent), 0) FROM muro.links WHERE from_site <> to_site AND traffic_class IN ('query', 'foreground')";
    return Double.parseDouble(executeSql(connection, sql).getFirst());
  }

  /** Leaves {@code setting} in effect. */
  private static String explainQuery(Connection connection, String setting, String sql)
      throws SQLException {
    executeSql(connection, "RESET ALL");
    executeSql(connection, "SET muro." + setting);
    return String.join("\n", executeSql(connection, "EXPLAIN " + sql));
  }

  private static String removeEstimates(String plan) {
    return plan.replaceAll("\\(rows=.*|(?<=Filter )[0-9]+", "");
  }

  private static List<String> executeSql(Connection connection, String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
      while (result != null && result.next()) {
        Object[] values = new Object[result.getMetaData().getColumnCount()];
        for (int column = 0; column < values.length; column++) {
          values[column] = result.getString(column + 1);
        }
        rows.add(Audit.formatRow(values));
      }
    }
    return rows;
  }

  private static double computeMedian(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }
}
