package dev.muro.bench;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.BankLoader;
import dev.muro.bench.bank.LoadShare;
import dev.muro.bench.bank.ScenarioTables;
import dev.muro.bench.check.BankState;
import dev.muro.bench.check.ClientHistory;
import dev.muro.bench.check.HistoryChecker;
import dev.muro.bench.check.Violations;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.PageEvictor;
import dev.muro.bench.cluster.SiteRouting;
import dev.muro.bench.driver.FailureCounts;
import dev.muro.bench.driver.RunContext;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.driver.TrafficPlan;
import dev.muro.bench.driver.TransferForm;
import dev.muro.bench.driver.TransferKeys;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.NodeStopwatch;
import dev.muro.bench.report.RunSummary;
import dev.muro.bench.report.TimeBreakdown;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A run's cluster, bank and traffic, and the steps before and after the traffic. */
record RunSetup(
    Path clusterPath,
    BenchOptions options,
    RunContext context,
    TrafficPlan plan,
    PrintStream output) {
  /** Long enough for a whole cluster to restart before the final check. */
  private static final Duration STATE_READ_TIMEOUT = Duration.ofMinutes(3);

  private static final long MIN_SCANNED_ROWS_PER_SECOND = 1_000_000;

  /**
   * The audit of dormant accounts reads half of the history, which must exclude its oldest month.
   */
  private static final int MIN_MONTH_END_MONTHS = 3;

  static RunSetup create(Path clusterPath, BenchOptions options, PrintStream output)
      throws IOException {
    options.validateRanges();
    ClusterFile cluster = ClusterFile.read(clusterPath);
    RunContext context =
        new RunContext(
            new Bank(options.createBankParameters(cluster.sites().size())),
            cluster,
            new SiteRouting(),
            new ClientHistory(),
            new Violations(),
            new FailureCounts());
    if (options.scenario == Scenario.MONTH_END
        && context.bank().getParameters().historyMonths() < MIN_MONTH_END_MONTHS) {
      throw new IllegalArgumentException(
          "the scenario month-end needs --history-months of at least " + MIN_MONTH_END_MONTHS);
    }
    RunSetup setup =
        new RunSetup(clusterPath, options, context, options.createTrafficPlan(cluster), output);
    if (options.evictSeconds != null) {
      setup.listOwnNodes().forEach(PageEvictor::getDataDirectory);
    }
    return setup;
  }

  String getSiteName(int siteIndex) {
    return context.cluster().sites().get(siteIndex).name();
  }

  String getHotSiteName() {
    return getSiteName(plan.schedule().hotSiteIndex());
  }

  /** The time of a load, and where it went. */
  record Load(@Nullable Double seconds, TimeBreakdown breakdown) {
    /** The data was already there. */
    static final Load SKIPPED = new Load(null, TimeBreakdown.EMPTY);
  }

  /** Returns the nodes of the sites whose clients this process runs. */
  List<ClusterFile.Node> listOwnNodes() {
    return plan.listClientSites().stream()
        .flatMap(site -> context.cluster().sites().get(site).nodes().stream())
        .toList();
  }

  /** Loads {@code shares} at once. */
  Load loadBank(List<LoadShare> shares) throws SQLException, InterruptedException {
    NodeStopwatch stopwatch = new NodeStopwatch(listOwnNodes());
    long startNanos = System.nanoTime();
    int connectionCount = options.getLoadConnectionCount(shares.size());
    List<BankLoader> loaders =
        shares.stream()
            .map(
                share ->
                    new BankLoader(
                        context.bank(),
                        context.cluster(),
                        share,
                        connectionCount,
                        options.loadOrder,
                        output))
            .toList();
    if (!BankLoader.loadAllIfAbsent(loaders, options.reload, this::applyLayoutMode)) {
      output.println("load     skipped: the data is already there");
      return Load.SKIPPED;
    }
    double loadSeconds = (System.nanoTime() - startNanos) / 1e9;
    output.printf("load     finished in %.1f s%n", loadSeconds);
    return new Load(
        loadSeconds,
        new TimeBreakdown(
            loaders.stream().flatMap(loader -> loader.listPhases().stream()).toList(),
            stopwatch.measureNodes(),
            List.of()));
  }

  private void applyLayoutMode() throws SQLException {
    if (options.layoutMode != null) {
      output.println("layout   " + options.layoutMode);
      options.layoutMode.applyTo(context.cluster(), "regions", 1, "products");
    }
  }

  /** Computes the audits' answers in the background. */
  CompletableFuture<List<Audit>> createAudits() {
    return CompletableFuture.supplyAsync(
        () ->
            options.skipAudits || !plan.hasClientsAt(0)
                ? List.of()
                : Audit.createAll(context.bank(), options.scenario == Scenario.MONTH_END));
  }

  /** Creates the scenario's tables and returns the checked initial state. */
  BankState prepareRun(Load load) throws SQLException, IOException, InterruptedException {
    BankState knownState;
    try (FailoverConnection connection = connectToHeadOffice()) {
      if (options.scenario == Scenario.REFERENCE) {
        ScenarioTables.createRates(connection);
      }
      if (options.transferKeys == TransferKeys.GLOBAL) {
        ScenarioTables.createTransfers(connection);
      }
      if (options.transferForm.includesForm(TransferForm.STAMPED)) {
        ScenarioTables.addStampColumns(connection);
      }
      if (options.transferForm.includesForm(TransferForm.RETURNING)
          || options.transferForm.includesForm(TransferForm.RUNNING)) {
        ScenarioTables.addBalanceColumn(connection);
      }
      if (options.transferForm.includesForm(TransferForm.PROCEDURE)) {
        ScenarioTables.createTransferFunction(connection, options.sequenceCacheSize);
      }
      knownState = new StateFile(clusterPath, context.bank()).takeState(connection);
    }
    if (load.seconds() != null) {
      return BankState.createInitial(context.bank());
    }
    BankState initialState = knownState == null ? readState() : knownState;
    initialState.checkConsistency(context.violations());
    return initialState;
  }

  /** Returns null if the state cannot be read. */
  @Nullable BankState readFinalState() throws InterruptedException {
    try {
      BankState state = readState();
      storeState(state);
      return state;
    } catch (SQLException e) {
      output.printf(
          "check    cannot read the final state: SQLSTATE %s: %s%n",
          e.getSQLState(), e.getMessage());
      return null;
    }
  }

  private void storeState(BankState state) {
    try (FailoverConnection connection = connectToHeadOffice()) {
      new StateFile(clusterPath, context.bank()).storeState(connection, state);
    } catch (SQLException | IOException e) {
      output.println("check    the next run will read the state again: " + e.getMessage());
    }
  }

  private Duration computeStateTimeout() {
    return STATE_READ_TIMEOUT.plusSeconds(
        context.bank().getParameters().historyRowCount() / MIN_SCANNED_ROWS_PER_SECOND);
  }

  private BankState readState() throws SQLException, InterruptedException {
    output.println("check    reading all balances, addresses and transfers");
    try (FailoverConnection connection = connectToHeadOffice()) {
      return connection.callWithRetry(
          computeStateTimeout(),
          () -> {
            BankState state = BankState.read(context.bank(), connection.getConnection());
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

  private FailoverConnection connectToHeadOffice() {
    return new FailoverConnection(context.cluster(), 0, 0, computeStateTimeout());
  }

  /** Without both states, the result has only the violations that the clients found at once. */
  BenchReport.Check checkAnswers(@Nullable BankState initialState, @Nullable BankState finalState) {
    Violations violations = context.violations();
    HistoryChecker.Coverage coverage =
        initialState == null || finalState == null
            ? null
            : new HistoryChecker(context.bank(), initialState, finalState, violations)
                .checkHistory(context.history());
    Map<Violations.Promise, Long> counts = new EnumMap<>(Violations.Promise.class);
    for (Violations.Promise promise : Violations.Promise.values()) {
      counts.put(promise, violations.getCount(promise));
    }
    return new BenchReport.Check(coverage, counts, violations.getExamples());
  }

  BenchReport.Setup describeRun(@Nullable Double loadSeconds, int connectionCount) {
    return new BenchReport.Setup(
        options.scenario,
        options.transferForm,
        options.readForm,
        plan.postingDocumentBytes(),
        context.bank().getParameters(),
        context.cluster().listNodes().size(),
        options.scenario.hasHotSite() ? getHotSiteName() : null,
        options.getOperationsPerSecond(),
        options.getSeconds(),
        connectionCount,
        loadSeconds);
  }

  BenchReport createReport(
      Load load, int connectionCount, Measurement measurement, BenchReport.Check check) {
    return new BenchReport(
        describeRun(load.seconds(), connectionCount),
        RunSummary.summarize(
            measurement.tellers().classes(),
            measurement.audits(),
            measurement.resources().nodes(),
            context.cluster().sites().get(plan.schedule().hotSiteIndex())),
        measurement.warmUp(),
        measurement.tellers(),
        measurement.probe(),
        measurement.outage(),
        measurement.scenario(),
        measurement.layout(),
        measurement.audits(),
        measurement.resources(),
        load.breakdown().merge(new TimeBreakdown(List.of(), List.of(), measurement.nodeTimes())),
        context.failures().getEntries(),
        check);
  }
}
