package dev.muro.check;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.check.checker.Anomaly;
import dev.muro.check.checker.Findings;
import dev.muro.check.checker.HistoryChecker;
import dev.muro.check.fault.FaultInjector;
import dev.muro.check.fault.FaultKind;
import dev.muro.check.fault.FaultRunner;
import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.FinalState;
import dev.muro.check.history.History;
import dev.muro.check.history.Operation;
import dev.muro.check.history.RunClock;
import dev.muro.check.ledger.LedgerData;
import dev.muro.check.workload.FinalStateReader;
import dev.muro.check.workload.LedgerSchema;
import dev.muro.check.workload.LoadGenerator;
import dev.muro.check.workload.Schema;
import dev.muro.check.workload.Workload;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** One run of {@code muro check}. */
public final class CheckRun {
  /** The exit code of a run that found no violation but could not check everything. */
  public static final int EXIT_INCOMPLETE = 3;

  private static final int EXIT_VIOLATION = 1;

  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final long RECOVERY_TIMEOUT_MICROS = 60_000_000;
  private static final int FINAL_READ_ATTEMPTS = 20;

  /** Before each fault. A replaced disk catches up meanwhile, so no two are behind at once. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(5);

  private final ClusterFile cluster;
  private final CheckOptions options;
  private final LedgerData ledger;
  private final PrintStream out;
  private final RunClock clock = new RunClock();
  private final LoadGenerator load;
  private final LayoutObserver layout;
  private final Findings findings = new Findings();
  private final List<FaultEvent> faults = new ArrayList<>();

  private CheckRun(ClusterFile cluster, LedgerData ledger, CheckOptions options, PrintStream out) {
    this.cluster = cluster;
    this.options = options;
    this.out = out;
    this.load = new LoadGenerator(cluster, clock, options.seed, ledger, options.transferForms);
    this.ledger = ledger;
    this.layout = new LayoutObserver(cluster);
  }

  /**
   * Replaces the tables {@code muro_check_*}, runs the check and prints its report.
   *
   * @param injector null if faults come from outside
   * @return 0 if every promise held, 1 if one did not, and 3 if the check is incomplete
   */
  public static int run(
      ClusterFile cluster, @Nullable FaultInjector injector, CheckOptions options, PrintStream out)
      throws IOException, SQLException, InterruptedException {
    List<FaultKind> kinds = options.resolveFaults(cluster.sites().size(), injector != null);
    LedgerData ledger = new LedgerData(cluster.sites().size(), options.postingCount);
    if (options.usesLedger()) {
      // First, so that a snapshot with the rows that are awaited below has the ledger too.
      LedgerSchema.create(cluster, ledger, options.transferForms, STATEMENT_TIMEOUT);
    }
    try (Connection connection =
        cluster.connect(cluster.listNodes().getFirst(), STATEMENT_TIMEOUT)) {
      Schema.create(connection, cluster.sites().size());
    }
    for (ClusterFile.Node node : cluster.listNodes()) {
      try (Connection connection = cluster.connect(node, STATEMENT_TIMEOUT)) {
        Schema.requireLoadedRows(connection, cluster.sites().size());
      }
    }
    for (ClusterFile.Node node : cluster.listNodes()) {
      waitForLoadedRows(cluster, node);
    }
    return new CheckRun(cluster, ledger, options, out).recordAndCheck(injector, kinds);
  }

  private static void waitForLoadedRows(ClusterFile cluster, ClusterFile.Node node)
      throws IOException, SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + STATEMENT_TIMEOUT.toNanos();
    try (Connection connection = cluster.connect(node, STATEMENT_TIMEOUT)) {
      while (!Schema.isVisibleToStaleReads(connection, cluster.sites().size())) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("stale reads at " + node.name() + " do not see the loaded rows");
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private int recordAndCheck(@Nullable FaultInjector injector, List<FaultKind> kinds)
      throws IOException, InterruptedException {
    out.printf("Load starts at %s with seed %d%n", clock.getStartTime(), options.seed);
    for (Workload workload : EnumSet.copyOf(options.workloads)) {
      switch (workload) {
        case CORE -> load.startCoreClients(options.workersPerSite);
        case LEDGER -> load.startLedgerClients(options.tellersPerSite);
        case INTERRUPTIONS -> load.startInterruptingClients();
        case IDLE_AUDITOR -> load.startIdleAuditor();
        case MOVES -> load.startRegionMover();
        case QUEUE -> load.startQueueWorkers();
      }
    }
    boolean isComplete = true;
    List<Operation> operations;
    try {
      if (injector == null || kinds.isEmpty()) {
        Thread.sleep(options.getFaultFreeDuration());
      } else {
        injectFaults(injector, kinds);
      }
    } catch (IOException e) {
      out.println("Fault injection failed: " + e.getMessage());
      isComplete = false;
    } finally {
      operations = load.stop();
    }
    if (injector != null) {
      checkProcesses(injector);
    }
    History history =
        new History(
            clock.getStartTime().toString(),
            injector == null || !isComplete,
            (long) cluster.sites().size() * Schema.ACCOUNTS_PER_REGION,
            Schema.OPENING_BALANCE,
            operations,
            faults,
            readFinalState());
    if (options.historyPath != null) {
      writeHistory(history, options.historyPath);
    }
    if (history.finalState() == null && injector != null && isComplete) {
      findings.add(
          Anomaly.NO_RECOVERY,
          "the final state is unreadable, so lost updates and serializability are unchecked");
    }
    HistoryChecker.check(history, options.resolveClockTolerance(injector != null), findings);
    ReportPrinter.print(history, layout.describeMoves(clock.getStartTime()), findings, out);
    if (!findings.getAnomalies().isEmpty()) {
      if (options.historyPath == null) {
        writeHistory(history, Files.createTempFile("muro-check-history-", ".json"));
      }
      out.println("FAILED");
      return EXIT_VIOLATION;
    }
    isComplete &=
        history.finalState() != null
            && operations.stream()
                .anyMatch(each -> each.hasWrites() && each.call().wasAcknowledged());
    out.println(isComplete ? "PASSED" : "INCOMPLETE");
    return isComplete ? 0 : EXIT_INCOMPLETE;
  }

  private void writeHistory(History history, Path path) throws IOException {
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writeValue(path.toFile(), history);
    out.println("The history is in " + path);
  }

  /** Runs the faults in shuffled rounds, so that every kind occurs before any occurs twice. */
  private void injectFaults(FaultInjector injector, List<FaultKind> kinds)
      throws IOException, InterruptedException {
    Random random = new Random(options.seed);
    FaultRunner runner = new FaultRunner(cluster, injector, clock, random);
    List<FaultKind> round = new ArrayList<>();
    Thread.sleep(QUIET_PERIOD);
    while (options.isFaultDue(clock.getMicros(), faults.size() < kinds.size())
        && checkProcesses(injector)) {
      if (round.isEmpty()) {
        round.addAll(kinds);
        Collections.shuffle(round, random);
      }
      FaultEvent fault = runner.runFault(round.removeLast(), layout.chooseTargets(random));
      faults.add(fault);
      out.printf("%7.1f s  %s %s%n", fault.startMicros() / 1e6, fault.kind(), fault.sites());
      if (!waitForRecovery(fault)) {
        return;
      }
      Thread.sleep(QUIET_PERIOD);
    }
  }

  private boolean waitForRecovery(FaultEvent fault) throws InterruptedException {
    List<String> unserved = load.listUnservedClients(fault.endMicros());
    while (!unserved.isEmpty()) {
      if (clock.getMicros() > fault.endMicros() + RECOVERY_TIMEOUT_MICROS) {
        findings.add(Anomaly.NO_RECOVERY, "60 s after %s, unserved: %s", fault, unserved);
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
      unserved = load.listUnservedClients(fault.endMicros());
    }
    return true;
  }

  /** Returns whether every node runs. */
  private boolean checkProcesses(FaultInjector injector) {
    List<String> exitedNodes = injector.listExitedNodes();
    if (!exitedNodes.isEmpty() && findings.getCount(Anomaly.NODE_EXITED) == 0) {
      findings.add(Anomaly.NODE_EXITED, "%s; see the logs", exitedNodes);
    }
    return exitedNodes.isEmpty();
  }

  private @Nullable FinalState readFinalState() throws InterruptedException {
    List<ClusterFile.Node> nodes = cluster.listNodes();
    for (int attempt = 0; attempt < FINAL_READ_ATTEMPTS; attempt++) {
      ClusterFile.Node node = nodes.get(attempt % nodes.size());
      try (Connection connection = cluster.connect(node, STATEMENT_TIMEOUT)) {
        return FinalStateReader.read(connection, options.usesLedger() ? ledger : null);
      } catch (SQLException e) {
        out.printf("Final read at %s: %s %s%n", node.name(), e.getSQLState(), e.getMessage());
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
    return null;
  }
}
