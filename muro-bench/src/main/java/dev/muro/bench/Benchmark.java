package dev.muro.bench;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.bank.LoadShare;
import dev.muro.bench.check.BankState;
import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.ReportPrinter;
import dev.muro.bench.report.SurgeStatistics;
import dev.muro.bench.site.CompletionLog;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One run of the benchmark: load, warm-up, measurement and check. The entry point for Java callers.
 */
public final class Benchmark {
  /** The time after the warm-up in which the counters are read. */
  static final Duration MEASUREMENT_DELAY = Duration.ofSeconds(1);

  private Benchmark() {}

  /**
   * Runs the benchmark against the cluster in the cluster.json at {@code clusterPath}, and prints
   * progress and the report to {@code output}. See {@link BenchReport#computeExitCode}.
   *
   * @throws SQLException if the data cannot be loaded or read before the run
   * @throws IllegalArgumentException if an option is out of range or the database holds other data
   */
  public static BenchReport run(Path clusterPath, BenchOptions options, PrintStream output)
      throws IOException, SQLException, InterruptedException {
    return run(clusterPath, options, LocalAccess.NONE, output);
  }

  /** The same, with {@code localAccess} for the outage scenario and the emulator's figures. */
  public static BenchReport run(
      Path clusterPath, BenchOptions options, LocalAccess localAccess, PrintStream output)
      throws IOException, SQLException, InterruptedException {
    if (options.scenario == Scenario.RESTART && localAccess.faultInjector() == null) {
      throw new IllegalArgumentException("the scenario restart needs a local cluster; pass --dir");
    }
    if (options.scenario == Scenario.OVERLOAD && options.capacity == null) {
      return runAfterMeasuringCapacity(clusterPath, options, localAccess, output);
    }
    CompletionLog log = new CompletionLog();
    Path logPath = options.latencyLogPath;
    BenchReport report =
        runPhases(
            RunSetup.create(clusterPath, options, output),
            localAccess,
            logPath == null ? _ -> {} : log::add);
    new ReportPrinter(report, output).printReport();
    if (logPath != null) {
      log.writeCsv(logPath);
    }
    return report;
  }

  /** Returns the report of the measurement of the capacity if that has failed. */
  private static BenchReport runAfterMeasuringCapacity(
      Path clusterPath, BenchOptions options, LocalAccess localAccess, PrintStream output)
      throws IOException, SQLException, InterruptedException {
    BenchOptions capacityOptions = options.clone();
    capacityOptions.scenario = Scenario.CAPACITY;
    capacityOptions.connectionCount = null;
    BenchReport report = run(clusterPath, capacityOptions, localAccess, output);
    if (report.computeExitCode() != 0) {
      return report;
    }
    BenchOptions overloadOptions = options.clone();
    overloadOptions.capacity =
        (int) Math.ceil(SurgeStatistics.findCapacity(report.scenario().surge()));
    overloadOptions.reload = false;
    return run(clusterPath, overloadOptions, localAccess, output);
  }

  /** Only loads the bank, unless it is already there. */
  public static void loadData(Path clusterPath, BenchOptions options, PrintStream output)
      throws IOException, SQLException, InterruptedException {
    loadWholeBank(RunSetup.create(clusterPath, options, output));
  }

  private static RunSetup.Load loadWholeBank(RunSetup setup)
      throws SQLException, InterruptedException {
    int siteCount = setup.plan().schedule().siteCount();
    return setup.loadBank(
        setup.options().loadsThroughEachSite()
            ? LoadShare.createPerSite(siteCount)
            : List.of(LoadShare.createWhole(siteCount)));
  }

  private static BenchReport runPhases(
      RunSetup setup, LocalAccess localAccess, Consumer<Completion> listener)
      throws IOException, SQLException, InterruptedException {
    CompletableFuture<List<Audit>> audits = setup.createAudits();
    RunSetup.Load load = loadWholeBank(setup);
    BankState initialState = setup.prepareRun(load);
    try (TrafficRun traffic =
        new TrafficRun(
            setup, localAccess, audits.join(), initialState.findMaxUpdateId(), listener)) {
      int connectionCount = traffic.connectTellers();
      BenchReport.WarmUp warmUp =
          traffic.warmUp(System.nanoTime(), setup.options().maxWarmUpSeconds);
      Measurement measurement =
          setup.options().scenario == Scenario.AUDITS
              ? traffic.measureAudits(warmUp)
              : traffic.addIdleAuditTimes(
                  traffic.measureTellers(warmUp, System.nanoTime() + MEASUREMENT_DELAY.toNanos()));
      return setup.createReport(
          load,
          connectionCount,
          measurement,
          setup.checkAnswers(initialState, setup.readFinalState()));
    }
  }
}
