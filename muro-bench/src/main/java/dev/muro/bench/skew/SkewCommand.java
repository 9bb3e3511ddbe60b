package dev.muro.bench.skew;

import static java.util.Objects.requireNonNull;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code muro skew}. */
@Command(
    name = "skew",
    description = {
      "Times a repartitioned join with uniform and with skewed keys, and queries with one node"
          + " slowed tenfold, each with and without the remedy. Checks every answer.",
      "It pauses the allocator, and stops and continues a node's process: use a test cluster."
    })
public final class SkewCommand implements Callable<Integer> {
  private static final int WARMUP_ROUND_COUNT = 3;
  private static final int MIN_ROW_COUNT = 10_000;

  /** A node slows down after this share of the query's undisturbed time. */
  private static final double SLOWDOWN_START_SHARE = 0.2;

  /**
   * One way to run a query.
   *
   * @param baseline the variant that it is compared with; a slow node needs one
   */
  private record Variant(
      String name,
      SkewTables.Query query,
      boolean hasRemedy,
      boolean hasSlowNode,
      @Nullable String baseline) {}

  @Option(names = "--dir", required = true, paramLabel = "D", description = "A local cluster.")
  private Path clusterDirectory = Path.of("");

  @Option(names = "--rows", paramLabel = "N", description = "Payments (${DEFAULT-VALUE}).")
  private int paymentCount = 10_000_000;

  @Option(names = "--repeats", paramLabel = "N", description = "Timed rounds (${DEFAULT-VALUE}).")
  private int roundCount = 5;

  @Option(names = "--no-load", description = "Use the tables of an earlier run with these --rows.")
  private boolean skipsLoad;

  @Option(names = "--explain", description = "Also print EXPLAIN ANALYZE of each variant.")
  private boolean printsPlans;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  /**
   * One execution of a variant.
   *
   * @param maxCpuMillis the CPU time of the busiest node, which bounds the time on idle cores
   */
  private record Measurement(long millis, long maxCpuMillis, long totalCpuMillis) {}

  private final Map<String, List<Measurement>> measurementsByVariant = new LinkedHashMap<>();
  private List<ProcessHandle> nodeProcesses = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = ClusterFile.read(clusterDirectory.resolve(ClusterFile.FILE_NAME));
    if (paymentCount < MIN_ROW_COUNT || roundCount < 1 || cluster.sites().size() < 3) {
      throw new IllegalArgumentException(
          "expected --rows of at least %d, --repeats of at least 1 and at least 3 sites"
              .formatted(MIN_ROW_COUNT));
    }
    SkewTables tables = new SkewTables(cluster, paymentCount);
    ClusterFile.Node slowNode = cluster.listNodes().getLast();
    nodeProcesses =
        cluster.listNodes().stream()
            .flatMap(node -> Optional.ofNullable(node.pid()).flatMap(ProcessHandle::of).stream())
            .toList();
    // An answer shows that the node's recorded process is still the node.
    try (Connection _ = cluster.connect(slowNode, SkewTables.STATEMENT_TIMEOUT);
        Connection connection =
            cluster.connect(cluster.listNodes().getFirst(), SkewTables.STATEMENT_TIMEOUT);
        Statement statement = connection.createStatement()) {
      statement.execute("CALL muro.pause_allocator()");
      if (!skipsLoad) {
        tables.loadTables(connection);
      }
      statement.execute(
          "SET muro.join_method = repartition; SET muro.reduction = 'none';"
              + " SET muro.copy = cheapest; SET muro.join_site = 'data'");
      return measureVariants(listVariants(tables), statement, slowNode) ? 0 : 1;
    } catch (SQLException e) {
      throw new IOException("SQLSTATE " + e.getSQLState() + ": " + e.getMessage(), e);
    }
  }

  private static List<Variant> listVariants(SkewTables tables) {
    SkewTables.Query uniform = tables.createJoin(false);
    SkewTables.Query skewed = tables.createJoin(true);
    SkewTables.Query aggregation = tables.createAggregation(true);
    SkewTables.Query scan = tables.createScan();
    return List.of(
        new Variant("uniform join", uniform, true, false, null),
        new Variant("uniform join, remedies off", uniform, false, false, "uniform join"),
        new Variant("skewed join", skewed, true, false, "uniform join"),
        new Variant("skewed join, remedies off", skewed, false, false, "skewed join"),
        new Variant("uniform join, slow node", uniform, true, true, "uniform join"),
        new Variant("uniform join, slow node, remedies off", uniform, false, true, "uniform join"),
        new Variant("uniform upper join", tables.createUpperJoin(false), true, false, null),
        new Variant(
            "skewed upper join", tables.createUpperJoin(true), true, false, "uniform upper join"),
        new Variant("uniform aggregation", tables.createAggregation(false), true, false, null),
        new Variant("skewed aggregation", aggregation, true, false, "uniform aggregation"),
        new Variant(
            "skewed aggregation, remedies off", aggregation, false, false, "skewed aggregation"),
        new Variant("scan", scan, true, false, null),
        new Variant("scan, slow node", scan, true, true, "scan"),
        new Variant("scan, slow node, remedies off", scan, false, true, "scan"));
  }

  /** Runs the variants in turn, and returns whether every answer was right. */
  private boolean measureVariants(
      List<Variant> variants, Statement statement, ClusterFile.Node slowNode)
      throws SQLException, IOException {
    for (int round = -WARMUP_ROUND_COUNT; round < roundCount; round++) {
      if (round == 0) {
        measurementsByVariant.clear();
      }
      for (Variant variant : variants) {
        if (round < 0 && variant.hasSlowNode()) {
          continue;
        }
        List<String> rows = runVariant(variant, variant.query().sql(), statement, slowNode);
        if (!rows.stream().sorted().toList().equals(variant.query().expectedRows())) {
          System.out.println("Wrong answer of " + variant.name() + ": " + rows);
          return false;
        }
      }
    }
    System.out.println(formatReport(variants) + "Every answer was right.");
    for (Variant variant : printsPlans ? variants : List.<Variant>of()) {
      System.out.println(variant.name() + ":");
      runVariant(variant, "EXPLAIN ANALYZE " + variant.query().sql(), statement, slowNode)
          .forEach(System.out::println);
    }
    return true;
  }

  private List<String> runVariant(
      Variant variant, String sql, Statement statement, ClusterFile.Node slowNode)
      throws SQLException, IOException {
    statement.execute(
        "SET muro.skew_splitting = %1$s; SET muro.work_reassignment = %1$s"
            .formatted(variant.hasRemedy() ? "on" : "off"));
    statement.execute(
        "SET muro.partial_aggregation = "
            + (variant.query().allowsPartialAggregation() ? "auto" : "off"));
    List<String> rows = new ArrayList<>();
    try (NodeSlowdown _ = variant.hasSlowNode() ? startSlowdown(variant, slowNode) : null) {
      long[] startCpuMillis = readCpuMillis();
      long startedAtNanos = System.nanoTime();
      try (ResultSet result = statement.executeQuery(sql)) {
        while (result.next()) {
          Object[] values = new Object[result.getMetaData().getColumnCount()];
          for (int column = 0; column < values.length; column++) {
            values[column] = result.getObject(column + 1);
          }
          rows.add(Audit.formatRow(values));
        }
      }
      long millis = Duration.ofNanos(System.nanoTime() - startedAtNanos).toMillis();
      long[] endCpuMillis = readCpuMillis();
      LongSummaryStatistics cpuMillis =
          IntStream.range(0, endCpuMillis.length)
              .mapToLong(node -> endCpuMillis[node] - startCpuMillis[node])
              .summaryStatistics();
      measurementsByVariant
          .computeIfAbsent(variant.name(), _ -> new ArrayList<>())
          .add(new Measurement(millis, cpuMillis.getMax(), cpuMillis.getSum()));
    }
    return rows;
  }

  private NodeSlowdown startSlowdown(Variant variant, ClusterFile.Node node) throws IOException {
    long baselineMillis = computeMedian(requireNonNull(variant.baseline()), Measurement::millis);
    return new NodeSlowdown(
        node, Duration.ofMillis((long) (SLOWDOWN_START_SHARE * baselineMillis)));
  }

  private long[] readCpuMillis() {
    return nodeProcesses.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
        .toArray();
  }

  private String formatReport(List<Variant> variants) {
    StringBuilder report = new StringBuilder();
    for (Variant variant : variants) {
      long[] millis = listSortedValues(variant.name(), Measurement::millis);
      long medianMillis = computeMedian(variant.name(), Measurement::millis);
      report.append(
          String.format(
              Locale.ROOT,
              "%-38s %6d ms (%d-%d), CPU %d ms at the busiest node and %d ms in all",
              variant.name(),
              medianMillis,
              millis[0],
              millis[millis.length - 1],
              computeMedian(variant.name(), Measurement::maxCpuMillis),
              computeMedian(variant.name(), Measurement::totalCpuMillis)));
      String baseline = variant.baseline();
      if (baseline != null) {
        double ratio = (double) medianMillis / computeMedian(baseline, Measurement::millis);
        report.append(String.format(Locale.ROOT, "; %.2fx the time of %s", ratio, baseline));
      }
      report.append('\n');
    }
    return report.toString();
  }

  private long computeMedian(String variantName, ToLongFunction<Measurement> field) {
    long[] values = listSortedValues(variantName, field);
    return values[values.length / 2];
  }

  private long[] listSortedValues(String variantName, ToLongFunction<Measurement> field) {
    return requireNonNull(measurementsByVariant.get(variantName)).stream()
        .mapToLong(field)
        .sorted()
        .toArray();
  }
}
