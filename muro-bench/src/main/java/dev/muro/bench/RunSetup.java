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
import dev.muro.bench.cluster.SiteRouting;
import dev.muro.bench.driver.FailureCounts;
import dev.muro.bench.driver.RunContext;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.driver.TrafficPlan;
import dev.muro.bench.driver.TransferForm;
import dev.muro.bench.driver.TransferKeys;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.RunSummary;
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
    return new RunSetup(clusterPath, options, context, options.createTrafficPlan(cluster), output);
  }

  String getSiteName(int siteIndex) {
    return context.cluster().sites().get(siteIndex).name();
  }

  String getHotSiteName() {
    return getSiteName(plan.schedule().hotSiteIndex());
  }

  /** Loads {@code shares} at once. Returns the time, or null if the data was already there. */
  @Nullable Double loadBank(List<LoadShare> shares) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    int connectionCount = options.getLoadConnectionCount(shares.size());
    List<BankLoader> loaders =
        shares.stream()
            .map(
                share ->
                    new BankLoader(
                        context.bank(), context.cluster(), share, connectionCount, output))
            .toList();
    if (!BankLoader.loadAllIfAbsent(loaders, options.reload, this::applyLayoutMode)) {
      output.println("load     skipped: the data is already there");
      return null;
    }
    double loadSeconds = (System.nanoTime() - startNanos) / 1e9;
    output.printf("load     finished in %.1f s%n", loadSeconds);
    return loadSeconds;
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
                : Audit.createAll(context.bank()));
  }

  /** Creates the scenario's tables and returns the checked initial state. */
  BankState prepareRun() throws SQLException, InterruptedException {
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
    }

    BankState initialState = readState();
    initialState.checkConsistency(context.violations());
    return initialState;
  }

  /** Returns null if the state cannot be read. */
  @Nullable BankState readFinalState() throws InterruptedException {
    try {
      return readState();
    } catch (SQLException e) {
      output.printf(
          "check    cannot read the final state: SQLSTATE %s: %s%n",
          e.getSQLState(), e.getMessage());
      return null;
    }
  }

  private BankState readState() throws SQLException, InterruptedException {
    output.println("check    reading all balances, addresses and transfers");
    try (FailoverConnection connection = connectToHeadOffice()) {
      return connection.callWithRetry(
          STATE_READ_TIMEOUT,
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
    return new FailoverConnection(context.cluster(), 0, 0, STATE_READ_TIMEOUT);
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
        context.bank().getParameters(),
        context.cluster().listNodes().size(),
        options.scenario.hasHotSite() ? getHotSiteName() : null,
        options.getOperationsPerSecond(),
        options.getSeconds(),
        connectionCount,
        loadSeconds);
  }

  BenchReport createReport(
      @Nullable Double loadSeconds,
      int connectionCount,
      Measurement measurement,
      BenchReport.Check check) {
    return new BenchReport(
        describeRun(loadSeconds, connectionCount),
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
        context.failures().getEntries(),
        check);
  }
}
