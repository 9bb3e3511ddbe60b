package dev.muro.bench;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.BankLoader;
import dev.muro.bench.bank.ScenarioTables;
import dev.muro.bench.check.BankState;
import dev.muro.bench.check.ClientHistory;
import dev.muro.bench.check.HistoryChecker;
import dev.muro.bench.check.Violations;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.SiteRouting;
import dev.muro.bench.driver.AuditRunner;
import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.FailureCounts;
import dev.muro.bench.driver.HeadOffice;
import dev.muro.bench.driver.InterestRunner;
import dev.muro.bench.driver.LoadSchedule;
import dev.muro.bench.driver.RunContext;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.driver.TellerDriver;
import dev.muro.bench.driver.TrafficPlan;
import dev.muro.bench.driver.TransferKeys;
import dev.muro.bench.outage.OutageReport;
import dev.muro.bench.outage.OutageRun;
import dev.muro.bench.outage.OutageTimeline;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.ConvergenceDetector;
import dev.muro.bench.report.EmulatorProbe;
import dev.muro.bench.report.LayoutMonitor;
import dev.muro.bench.report.LinkCounters;
import dev.muro.bench.report.ProcessMonitor;
import dev.muro.bench.report.ProgressMeter;
import dev.muro.bench.report.ReportPrinter;
import dev.muro.bench.report.RunStatistics;
import dev.muro.bench.report.ScenarioReport;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One run of the benchmark: load, warm-up, measurement and check. The entry point for Java callers.
 */
public final class Benchmark {
  private static final int PROGRESS_INTERVAL_SECONDS = 5;
  private static final int MONTH_END_AUDIT_COUNT = 4;

  /** Long enough for a whole cluster to restart before the final check. */
  private static final Duration STATE_READ_TIMEOUT = Duration.ofMinutes(3);

  private final Path clusterPath;
  private final BenchOptions options;
  private final PrintStream output;
  private final ClusterFile cluster;
  private final Bank bank;
  private final RunContext context;
  private final LoadSchedule schedule;
  private final TrafficPlan plan;
  private final ConvergenceDetector convergence;
  private final ProgressMeter progress = new ProgressMeter();
  private final ProcessMonitor processes = new ProcessMonitor();
  private final LocalAccess localAccess;
  private volatile @Nullable RunStatistics statistics;
  private volatile @Nullable OutageRun outage;
  private volatile @Nullable OutageTimeline shiftTimeline;

  private Benchmark(
      Path clusterPath, BenchOptions options, LocalAccess localAccess, PrintStream output)
      throws IOException {
    this.localAccess = localAccess;
    options.validateRanges();
    this.clusterPath = clusterPath;
    this.options = options;
    this.output = output;
    cluster = ClusterFile.read(clusterPath);
    int siteCount = cluster.sites().size();
    bank = new Bank(options.createBankParameters(siteCount));
    context =
        new RunContext(
            bank,
            cluster,
            new SiteRouting(),
            new ClientHistory(),
            new Violations(),
            new FailureCounts());
    plan = options.createTrafficPlan(cluster);
    schedule = plan.schedule();
    convergence = new ConvergenceDetector(siteCount);
  }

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
    BenchReport report = new Benchmark(clusterPath, options, localAccess, output).runPhases();
    new ReportPrinter(report, output).printReport();
    return report;
  }

  /** Only loads the bank, unless it is already there. */
  public static void loadData(Path clusterPath, BenchOptions options, PrintStream output)
      throws IOException, SQLException, InterruptedException {
    new Benchmark(clusterPath, options, LocalAccess.NONE, output).loadBank();
  }

  private BenchReport runPhases() throws SQLException, InterruptedException {
    Double loadSeconds = loadBank();
    List<Audit> audits = options.skipAudits ? List.of() : Audit.createAll(bank);
    createScenarioTables();
    if (options.layoutMode != null) {
      output.println("layout   " + options.layoutMode);
      options.layoutMode.applyTo(cluster, "regions", 1, "products");
    }
    BankState initialState = readState();
    initialState.checkConsistency(context.violations());
    try (HeadOffice headOffice =
            new HeadOffice(
                context,
                audits,
                options.scenario == Scenario.MONTH_END ? MONTH_END_AUDIT_COUNT : 1,
                options.alternateAudits);
        TellerDriver tellers =
            new TellerDriver(
                context,
                plan,
                initialState.findMaxUpdateId(),
                completion -> recordCompletion(completion, headOffice))) {
      int connectionCount = tellers.start();
      headOffice.start();
      BenchReport.WarmUp warmUp = warmUp();
      Measurement measurement =
          options.scenario == Scenario.AUDITS
              ? measureAudits(tellers, headOffice, audits)
              : measureTellers(tellers, headOffice);
      BenchReport.Check check = checkAnswers(initialState);
      return new BenchReport(
          describeSetup(connectionCount, loadSeconds),
          warmUp,
          measurement.tellers(),
          outage == null ? null : outage.summarize(),
          measurement.scenario(),
          measurement.layout(),
          measurement.audits(),
          measurement.resources(),
          context.failures().getEntries(),
          check);
    }
  }

  private record Measurement(
      BenchReport.Tellers tellers,
      ScenarioReport scenario,
      LayoutMonitor.@Nullable Report layout,
      List<BenchReport.AuditTimes> audits,
      BenchReport.Resources resources) {}

  private Measurement measureTellers(TellerDriver tellers, HeadOffice headOffice)
      throws InterruptedException {
    LinkCounters linksAtStart = LinkCounters.read(cluster);
    localAccess.emulator().takeUsage();
    Duration cpuAtStart = ProcessMonitor.readOwnCpuTime();
    long startNanos = System.nanoTime();
    RunStatistics runStatistics = new RunStatistics(cluster, schedule, startNanos);
    statistics = runStatistics;
    if (options.scenario == Scenario.SHIFT) {
      OutageTimeline timeline = new OutageTimeline(schedule.hotSiteIndex(), startNanos);
      timeline.recordFault(startNanos + schedule.peakStartNanos());
      shiftTimeline = timeline;
    }
    tellers.beginMeasurement(startNanos);
    CompletableFuture<InterestRunner.Result> interestRun = startInterestRun(tellers);
    LayoutMonitor.Report layout;
    try (OutageRun _ = startOutage();
        LayoutMonitor monitor = new LayoutMonitor(cluster, getLayoutInterval(), startNanos)) {
      monitor.start();
      reportProgressUntilEnd(startNanos);
      headOffice.requestStop();
      tellers.stopArrivals();
      layout = monitor.stopAndSummarize();
    }
    double clientCores =
        ProcessMonitor.readOwnCpuTime().minus(cpuAtStart).toNanos()
            / (double) (System.nanoTime() - startNanos);
    EmulatorProbe.Usage emulator = localAccess.emulator().takeUsage();
    tellers.stop();
    BenchReport.Resources resources =
        new BenchReport.Resources(
            processes.summarize(plan.duration()),
            LinkCounters.read(cluster).subtractEarlier(linksAtStart),
            tellers.getDispatchLagP99Millis(),
            tellers.getSendLagP99Millis(),
            clientCores,
            emulator);
    BenchReport.Tellers latencies = runStatistics.summarize();
    ScenarioReport scenario =
        new ScenarioReport(
            summarizeShift(layout),
            options.scenario == Scenario.REFERENCE && layout != null
                ? ScenarioReport.countRemoteCommitSteps(latencies.timeline(), layout)
                : null,
            interestRun == null ? null : interestRun.join());
    return new Measurement(
        latencies,
        scenario,
        layout,
        BenchReport.AuditTimes.summarize(headOffice.awaitExecutions(), startNanos),
        resources);
  }

  /** Stops all other traffic first, so that the links carry only the audit's bytes. */
  private Measurement measureAudits(TellerDriver tellers, HeadOffice headOffice, List<Audit> audits)
      throws InterruptedException {
    headOffice.requestStop();
    List<AuditRunner.Execution> executions = new ArrayList<>(headOffice.awaitExecutions());
    tellers.stop();
    List<Audit> allAudits = new ArrayList<>(audits);
    allAudits.add(Audit.createTrialBalance(bank));
    output.println("measure  each audit by itself");
    long startNanos = System.nanoTime();
    try (AuditRunner runner = new AuditRunner(context, allAudits, _ -> Duration.ZERO, 0)) {
      executions.addAll(
          runner.measureAudits(
              options.auditRepeatCount, () -> LinkCounters.read(cluster).sumStatementBytes()));
    }
    return new Measurement(
        new RunStatistics(cluster, schedule, startNanos).summarize(),
        new ScenarioReport(null, null, null),
        null,
        BenchReport.AuditTimes.summarize(executions, startNanos),
        new BenchReport.Resources(List.of(), Map.of(), 0, 0, 0, null));
  }

  /** The views are queries too, so only the scenarios about the layout read them often. */
  private Duration getLayoutInterval() {
    return switch (options.scenario) {
      case SHIFT, SPIKES, REFERENCE -> Duration.ofSeconds(1);
      case STEADY, PAYDAY, OUTAGE, MONTH_END, HOT_KEYS, EMPLOYER, AUDITS -> Duration.ofSeconds(30);
    };
  }

  /** In {@code month-end}, the interest run begins after a third of the measurement. */
  private @Nullable CompletableFuture<InterestRunner.Result> startInterestRun(
      TellerDriver tellers) {
    if (options.scenario != Scenario.MONTH_END) {
      return null;
    }
    return CompletableFuture.supplyAsync(
        () -> InterestRunner.postInterest(context, tellers::allocateUpdateId),
        CompletableFuture.delayedExecutor(
            plan.duration().toNanos() / 3, TimeUnit.NANOSECONDS, Thread::startVirtualThread));
  }

  private ScenarioReport.@Nullable Shift summarizeShift(LayoutMonitor.@Nullable Report layout) {
    OutageTimeline timeline = shiftTimeline;
    if (timeline == null) {
      return null;
    }
    String site = cluster.sites().get(plan.guestSites().getFirst()).name();
    OutageReport report = timeline.summarize(getHotSiteName(), site, "shift");
    return report == null
        ? null
        : ScenarioReport.Shift.summarize(
            site, report.loss(), schedule.peakStartNanos() / 1e9, schedule.siteCount(), layout);
  }

  private void createScenarioTables() throws SQLException {
    try (FailoverConnection connection =
        new FailoverConnection(cluster, 0, 0, STATE_READ_TIMEOUT)) {
      if (options.scenario == Scenario.REFERENCE) {
        ScenarioTables.createRates(connection);
      }
      if (options.transferKeys == TransferKeys.GLOBAL) {
        ScenarioTables.createTransfers(connection);
      }
    }
  }

  /** Returns null in the scenarios without a fault. */
  private @Nullable OutageRun startOutage() {
    if (options.scenario != Scenario.OUTAGE) {
      return null;
    }
    OutageRun run =
        new OutageRun(
            context, options.createOutagePlan(schedule), localAccess.faultInjector(), output);
    outage = run;
    run.start();
    return run;
  }

  private BenchReport.Setup describeSetup(int connectionCount, @Nullable Double loadSeconds) {
    return new BenchReport.Setup(
        options.scenario,
        bank.getParameters(),
        cluster.listNodes().size(),
        options.scenario.hasHotSite() ? getHotSiteName() : null,
        options.getOperationsPerSecond(),
        options.seconds,
        connectionCount,
        loadSeconds);
  }

  private String getHotSiteName() {
    return cluster.sites().get(schedule.hotSiteIndex()).name();
  }

  /** Returns the load time, or null if the data was already there. */
  private @Nullable Double loadBank() throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    if (!new BankLoader(bank, cluster, options.loadConnectionCount, output)
        .loadIfAbsent(options.reload)) {
      output.println("load     skipped: the data is already there");
      return null;
    }
    double loadSeconds = (System.nanoTime() - startNanos) / 1e9;
    output.printf("load     finished in %.1f s%n", loadSeconds);
    return loadSeconds;
  }

  private BankState readState() throws SQLException, InterruptedException {
    output.println("check    reading all balances, addresses and transfers");
    try (FailoverConnection connection =
        new FailoverConnection(cluster, 0, 0, STATE_READ_TIMEOUT)) {
      return connection.callWithRetry(
          STATE_READ_TIMEOUT,
          () -> {
            BankState state = BankState.read(bank, connection.getConnection());
            if (options.scenario == Scenario.REFERENCE) {
              state.readRates(connection.getConnection());
            }
            if (options.transferKeys == TransferKeys.GLOBAL) {
              state.readTransferKeys(connection.getConnection());
            }
            return state;
          });
    }
  }

  private void recordCompletion(Completion completion, HeadOffice headOffice) {
    progress.add(completion);
    RunStatistics runStatistics = statistics;
    if (runStatistics == null) {
      convergence.add(completion);
    } else {
      runStatistics.add(
          completion,
          options.alternateAudits ? headOffice.hasAuditedSince(completion.intendedNanos()) : null);
    }
    OutageTimeline timeline = shiftTimeline;
    if (timeline != null) {
      timeline.add(completion);
    }
    OutageRun outageRun = outage;
    if (outageRun != null) {
      outageRun.add(completion);
    }
  }

  private BenchReport.WarmUp warmUp() throws InterruptedException {
    long startNanos = System.nanoTime();
    progress.takeLine();
    int elapsedSeconds = 0;
    Double convergenceSeconds = null;
    while (elapsedSeconds < options.maxWarmUpSeconds
        && (convergenceSeconds == null || elapsedSeconds < options.minWarmUpSeconds)) {
      int windowStartSeconds = elapsedSeconds;
      elapsedSeconds =
          Math.min(elapsedSeconds + PROGRESS_INTERVAL_SECONDS, options.maxWarmUpSeconds);
      sleepUntil(startNanos, elapsedSeconds);
      if (convergence.closeWindow() && convergenceSeconds == null) {
        // The window before this one was the first of those that were local.
        convergenceSeconds = (double) (windowStartSeconds - PROGRESS_INTERVAL_SECONDS);
      }
      printProgress(
          "warm-up",
          elapsedSeconds,
          "%d of %d sites local".formatted(convergence.getLocalSiteCount(), schedule.siteCount()));
    }
    return new BenchReport.WarmUp(elapsedSeconds, convergenceSeconds);
  }

  private void reportProgressUntilEnd(long startNanos) throws InterruptedException {
    sampleProcesses();
    for (int elapsedSeconds = 0; elapsedSeconds < options.seconds; ) {
      elapsedSeconds = Math.min(elapsedSeconds + PROGRESS_INTERVAL_SECONDS, options.seconds);
      sleepUntil(startNanos, elapsedSeconds);
      sampleProcesses();
      long hotPercent =
          Math.round(100 * schedule.getHotShare(TimeUnit.SECONDS.toNanos(elapsedSeconds)));
      printProgress(
          "measure",
          elapsedSeconds,
          options.scenario == Scenario.PAYDAY || options.scenario == Scenario.OUTAGE
              ? "%2d%% at %s".formatted(hotPercent, getHotSiteName())
              : options.scenario.toString());
    }
  }

  private void sampleProcesses() {
    try {
      // A restart of a node rewrites its pid.
      processes.sampleNodes(ClusterFile.read(clusterPath));
    } catch (IOException e) {
      processes.sampleNodes(cluster);
    }
  }

  private static void sleepUntil(long startNanos, int elapsedSeconds) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(
        startNanos + TimeUnit.SECONDS.toNanos(elapsedSeconds) - System.nanoTime());
  }

  private void printProgress(String phase, int elapsedSeconds, String status) {
    long violationCount = context.violations().getTotalCount();
    output.printf(
        "%s %4d s, %s | %s%s%n",
        phase,
        elapsedSeconds,
        status,
        progress.takeLine(),
        violationCount == 0 ? "" : " | " + violationCount + " WRONG ANSWERS");
    context
        .failures()
        .takeNewEntries()
        .forEach(
            failure ->
                output.printf(
                    "         first SQLSTATE %s: %s%n",
                    failure.sqlState(), failure.firstMessage()));
  }

  private BenchReport.Check checkAnswers(BankState initialState) throws InterruptedException {
    Violations violations = context.violations();
    HistoryChecker.Coverage coverage = null;
    try {
      coverage =
          new HistoryChecker(bank, initialState, readState(), violations)
              .checkHistory(context.history());
    } catch (SQLException e) {
      output.printf(
          "check    cannot read the final state: SQLSTATE %s: %s%n",
          e.getSQLState(), e.getMessage());
    }
    Map<Violations.Promise, Long> counts = new EnumMap<>(Violations.Promise.class);
    for (Violations.Promise promise : Violations.Promise.values()) {
      counts.put(promise, violations.getCount(promise));
    }
    return new BenchReport.Check(coverage, counts, violations.getExamples());
  }
}
