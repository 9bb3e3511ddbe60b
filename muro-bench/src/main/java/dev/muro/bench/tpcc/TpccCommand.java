package dev.muro.bench.tpcc;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.ClusterOptions;
import dev.muro.bench.cluster.LayoutMode;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.LinkCounters;
import dev.muro.bench.report.MeasuredObjective;
import dev.muro.bench.report.ProcessMonitor;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code muro tpcc}. */
@Command(
    name = "tpcc",
    description =
        "Runs TPC-C's transactions at every site and analytic queries at the first, and reports the allocator's objective. It replaces TPC-C's nine tables.")
public final class TpccCommand implements Callable<Integer> {
  private static final int WAREHOUSES_PER_SITE = 4;
  private static final int TERMINALS_PER_WAREHOUSE = 3;
  private static final Duration TRANSACTION_INTERVAL = Duration.ofMillis(500);
  private static final Duration QUERY_INTERVAL = Duration.ofSeconds(2);

  private static final List<String> ANALYTIC_QUERIES =
      List.of(
          "SELECT ol_number, sum(ol_amount), count(*) FROM order_line GROUP BY ol_number",
          "SELECT c_w_id, c_id, sum(ol_amount) FROM customer JOIN orders ON (o_w_id, o_d_id, o_c_id) = (c_w_id, c_d_id, c_id)"
              + " JOIN order_line ON (ol_w_id, ol_d_id, ol_o_id) = (o_w_id, o_d_id, o_id) GROUP BY c_w_id, c_id ORDER BY 3 DESC LIMIT 10",
          "SELECT i_id, sum(ol_amount), min(s_quantity) FROM order_line JOIN stock ON (s_w_id, s_i_id) = (ol_supply_w_id, ol_i_id)"
              + " JOIN item ON i_id = s_i_id WHERE i_price > 600 GROUP BY i_id ORDER BY 2 DESC LIMIT 10");

  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();

  @Option(names = "--seconds", description = "Measured time (${DEFAULT-VALUE}).")
  private int seconds = 60;

  @Option(names = "--warm-up-seconds", description = "Time before it (${DEFAULT-VALUE}).")
  private int warmUpSeconds = 60;

  @Option(
      names = "--layout",
      description = "joint, static, sequential or replicate-hot (${DEFAULT-VALUE}).")
  private LayoutMode layoutMode = LayoutMode.JOINT;

  @Option(names = "--json", paramLabel = "FILE", description = "Write the objective's terms.")
  private @Nullable Path jsonPath;

  @Option(names = "--baseline", paramLabel = "FILE", description = "The --json of a static run.")
  private @Nullable Path baselinePath;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  private final LongAdder orderCount = new LongAdder();
  private final LongAdder paidCents = new LongAdder();
  private final Latencies transactions = new Latencies(new LongAdder(), new LongAdder());
  private final Latencies queries = new Latencies(new LongAdder(), new LongAdder());
  private long startNanos;

  private record Latencies(LongAdder count, LongAdder nanos) {}

  @FunctionalInterface
  private interface Step {
    void runStep(int index) throws SQLException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (seconds < 1 || warmUpSeconds < 0) {
      throw new IllegalArgumentException(
          "--seconds=%d must be positive, and --warm-up-seconds=%d not negative"
              .formatted(seconds, warmUpSeconds));
    }
    ClusterFile cluster = ClusterFile.read(clusterOptions.resolveClusterPath());
    ObjectMapper mapper = new ObjectMapper();
    MeasuredObjective baseline =
        baselinePath == null
            ? null
            : mapper.readValue(baselinePath.toFile(), MeasuredObjective.class);
    int warehouseCount = WAREHOUSES_PER_SITE * cluster.sites().size();
    try (SqlSession session = new SqlSession(cluster, 0, 0)) {
      TpccTables.loadTables(session, warehouseCount);
      layoutMode.applyTo(cluster, "warehouse", WAREHOUSES_PER_SITE, "item");
      MeasuredObjective objective = runClients(cluster, warehouseCount);
      System.out.printf(
          "%,d transactions: mean %.2f ms, cost %.0f core-us each. %d analytic queries: mean %.0f ms.%n",
          transactions.count().sum(),
          objective.meanResponseMillis(),
          objective.coreMicrosPerOperation(),
          queries.count().sum(),
          queries.nanos().sum() / 1e6 / Math.max(1, queries.count().sum()));
      if (jsonPath != null) {
        mapper.writeValue(jsonPath.toFile(), objective);
      }
      if (baseline != null) {
        System.out.println(objective.formatComparison(baseline));
      }
      try (SqlSession checker = new SqlSession(cluster, 0, 0)) {
        List<String> violations =
            TpccTables.findViolations(checker, warehouseCount, orderCount.sum(), paidCents.sum());
        System.out.println(
            violations.isEmpty() ? "The consistency conditions hold." : "WRONG: " + violations);
        return violations.isEmpty() ? 0 : BenchReport.EXIT_WRONG_ANSWER;
      }
    } catch (SQLException | ExecutionException e) {
      System.err.println("muro tpcc: " + e.getMessage());
      return BenchReport.EXIT_INCOMPLETE;
    }
  }

  private MeasuredObjective runClients(ClusterFile cluster, int warehouseCount)
      throws InterruptedException, ExecutionException {
    startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(warmUpSeconds);
    List<Future<?>> clients = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < warehouseCount * TERMINALS_PER_WAREHOUSE; index++) {
        int terminalIndex = index;
        clients.add(executor.submit(() -> runTerminal(cluster, warehouseCount, terminalIndex)));
      }
      clients.add(executor.submit(() -> runAnalyst(cluster)));
      TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
      ProcessMonitor processes = new ProcessMonitor();
      processes.sampleNodes(cluster.listNodes());
      LinkCounters linksAtStart = LinkCounters.read(cluster, cluster.listNodes());
      for (Future<?> client : clients) {
        client.get();
      }
      processes.sampleNodes(cluster.listNodes());
      double cores =
          processes.summarize(Duration.ofSeconds(seconds)).stream()
              .mapToDouble(BenchReport.NodeUsage::meanCores)
              .sum();
      double bytes =
          LinkCounters.read(cluster, cluster.listNodes())
              .subtractEarlier(linksAtStart)
              .values()
              .stream()
              .mapToDouble(Long::doubleValue)
              .sum();
      return MeasuredObjective.of(
          cores * seconds, bytes, transactions.nanos().sum() / 1e6, transactions.count().sum());
    }
  }

  private boolean runTerminal(ClusterFile cluster, int warehouseCount, int terminalIndex)
      throws SQLException, InterruptedException {
    int warehouse = terminalIndex / TERMINALS_PER_WAREHOUSE;
    RandomGenerator random = new SplittableRandom(terminalIndex);
    try (SqlSession session =
        new SqlSession(cluster, warehouse / WAREHOUSES_PER_SITE, terminalIndex)) {
      TpccTerminal terminal = new TpccTerminal(session, warehouse, warehouseCount, random);
      TimeUnit.NANOSECONDS.sleep(random.nextLong(TRANSACTION_INTERVAL.toNanos()));
      repeatStep(
          TRANSACTION_INTERVAL,
          transactions,
          _ -> {
            TpccTerminal.Effect effect = terminal.runTransaction();
            orderCount.add(effect.orderCount());
            paidCents.add(effect.paidCents());
          });
      return true;
    }
  }

  private boolean runAnalyst(ClusterFile cluster) throws SQLException, InterruptedException {
    try (SqlSession session = new SqlSession(cluster, 0, 0)) {
      repeatStep(
          QUERY_INTERVAL,
          queries,
          index -> session.execute(ANALYTIC_QUERIES.get(index % ANALYTIC_QUERIES.size())));
      return true;
    }
  }

  /** A closed loop, as in TPC-C: a step that takes longer than {@code interval} delays the next. */
  private void repeatStep(Duration interval, Latencies latencies, Step step)
      throws SQLException, InterruptedException {
    long endNanos = startNanos + TimeUnit.SECONDS.toNanos(seconds);
    for (int index = 0; System.nanoTime() - endNanos < 0; index++) {
      long stepNanos = System.nanoTime();
      step.runStep(index);
      if (stepNanos - startNanos >= 0) {
        latencies.count().increment();
        latencies.nanos().add(System.nanoTime() - stepNanos);
      }
      TimeUnit.NANOSECONDS.sleep(stepNanos + interval.toNanos() - System.nanoTime());
    }
  }
}
