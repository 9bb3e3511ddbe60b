package dev.muro.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import dev.muro.bench.check.HistoryChecker;
import dev.muro.bench.driver.FailureCounts;
import dev.muro.bench.driver.InterestRunner;
import dev.muro.bench.driver.LoadSchedule;
import dev.muro.bench.driver.MonthRemover;
import dev.muro.bench.driver.OperationClass;
import dev.muro.bench.driver.PayrollRunner;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.outage.OutageReport;
import dev.muro.bench.report.BenchReport.Latencies;
import dev.muro.bench.report.BenchReport.NodeUsage;
import java.io.PrintStream;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints a {@link BenchReport} for a terminal. */
public final class ReportPrinter {
  private static final double MAX_MISS_PERCENT = 0.01;
  private static final int PROBE_TARGET_MILLIS = 1;
  private static final double CORES_PER_NODE = 2;

  private final BenchReport report;
  private final PrintStream output;

  public ReportPrinter(BenchReport report, PrintStream output) {
    this.report = report;
    this.output = output;
  }

  public void printReport() {
    printMeasurement();
    printCheck();
  }

  /** Prints all but the result of the check. */
  public void printMeasurement() {
    printSetup();
    if (report.tellers().countOperations() > 0) {
      printTellers();
    }
    printScenario(report.scenario());
    if (report.layout() != null) {
      printLayout(report.layout());
    }
    if (report.outage() != null) {
      printOutage(report.outage());
    }
    printAudits();
    if (report.setup().scenario() != Scenario.AUDITS) {
      printResources();
      new BreakdownPrinter(report, output).printBreakdown();
    }
    printFailures();
    if (report.tellers().countOperations() > 0) {
      printSummary(report.summary());
    }
  }

  private void printSetup() {
    BenchReport.Setup setup = report.setup();
    printLine(
        "%n%s: %d sites, %d nodes, %,d accounts with %s identifiers, %s reads, %s transfers, seed %d",
        setup.scenario(),
        setup.bank().regionCount(),
        setup.nodeCount(),
        setup.bank().accountCount(),
        setup.bank().idLayout(),
        setup.readForm(),
        setup.transferForm(),
        setup.bank().seed());
    if (setup.scenario() != Scenario.AUDITS) {
      printRate(setup);
    }
    printConvergence();
  }

  private void printRate(BenchReport.Setup setup) {
    long answerCount =
        report.tellers().classes().stream()
            .mapToLong(group -> group.count() - group.missCount())
            .sum();
    printLine(
        "%,.0f operations/s offered%s and %,.0f answered, for %d s on %d connections",
        setup.operationsPerSecond(),
        setup.scenario() == Scenario.BURST
            ? ", " + LoadSchedule.BURST_FACTOR + " times that in the burst,"
            : "",
        (double) answerCount / setup.seconds(),
        setup.seconds(),
        setup.connectionCount());
  }

  private void printConvergence() {
    Double convergenceSeconds = report.warmUp().convergenceSeconds();
    if (convergenceSeconds == null) {
      printLine("The layout had NOT converged after %.0f s of warm-up.", report.warmUp().seconds());
    } else {
      printLine("The layout converged after %.0f s of traffic.", convergenceSeconds);
    }
    if (report.warmUp().lastMissSeconds() > 0) {
      printLine(
          "The last miss of the warm-up was after %.0f s.", report.warmUp().lastMissSeconds());
    }
  }

  private void printTellers() {
    BenchReport.Tellers tellers = report.tellers();
    printLine("%n%-45s | %-31s | %s", "", "latency, ms", "less the network baseline, ms");
    printClasses("All sites", tellers.classes());
    printLatencies(tellers.total(), tellers.total().name(), "");
    printWorst("worst site ", tellers.sites());
    printWorst("worst window ", tellers.windows());
    printProbe(BenchReport.Probe::wholeRun);
    printHotSite("at peak", tellers.hotSiteClassesAtPeak(), BenchReport.Probe::atPeak);
    printHotSite("in the burst", tellers.hotSiteClassesInBurst(), BenchReport.Probe::inBurst);
    if (!tellers.classesWithAudits().isEmpty()) {
      output.println();
      printClasses("While an audit ran", tellers.classesWithAudits());
      printClasses("Between audits", tellers.classesWithoutAudits());
    }
    printLine("%nMean response time: %.2f ms", tellers.computeMeanMillis());
    double missPercent = 100.0 * tellers.total().missCount() / Math.max(1, tellers.total().count());
    printLine(
        "Missed, salaries apart: %.4f%% (at most %.2f%% outside a fault).",
        missPercent, MAX_MISS_PERCENT);
  }

  private void printHotSite(
      String phase,
      List<Latencies> classes,
      Function<BenchReport.Probe, @Nullable Latencies> probePhase) {
    if (!classes.isEmpty()) {
      output.println();
      printClasses(report.setup().hotSite() + " " + phase, classes);
      printProbe(probePhase);
    }
  }

  private void printProbe(Function<BenchReport.Probe, @Nullable Latencies> phase) {
    BenchReport.Probe probe = report.probe();
    Latencies reads = probe == null ? null : phase.apply(probe);
    if (probe != null && reads != null) {
      printLatencies(
          reads, "home_read, probe at " + probe.site(), formatTarget(reads, PROBE_TARGET_MILLIS));
    }
  }

  private static String formatTarget(Latencies group, int targetMillis) {
    return String.format(
        Locale.ROOT,
        "%2d %s",
        targetMillis,
        group.lessBaseline().p99Ms() <= targetMillis ? "met" : "exceeded");
  }

  private void printSummary(RunSummary summary) {
    printLine("%nSummary");
    printLine("  Missed: %.4f%% of all operations", summary.missedPercent());
    Map<String, Double> p99Millis = summary.p99AboveBaselineMs();
    printLine(
        "  Home read p99, all sites: %s ms", formatNumber("%.1f", p99Millis.get("home_read")));
    printLine(
        "  Transfer p99 above the baseline, all sites: home %s ms (interactive %s), cross-region %s ms (interactive %s)",
        formatNumber("%.1f", p99Millis.get("home_transfer")),
        formatNumber("%.1f", p99Millis.get("home_transfer_interactive")),
        formatNumber("%.1f", p99Millis.get("cross_transfer")),
        formatNumber("%.1f", p99Millis.get("cross_transfer_interactive")));
    summary.audits().forEach(this::printSlowdown);
    BenchReport.Steal steal = summary.hotSiteSteal();
    if (steal != null) {
      printLine(
          "  Steal at %s: %.2f%% of its nodes' cores; %.2f%% at one node in the worst interval",
          summary.hotSite(), steal.meanPercent(), steal.peakPercent());
    }
  }

  private void printSlowdown(String auditName, RunSummary.AuditSlowdown slowdown) {
    if (slowdown.answerCount() == 0) {
      printLine("  %s: NOT ANSWERED during the measurement", auditName);
    } else if (slowdown.idleSeconds() != null) {
      printLine(
          "  %s: median %s and slowest %s times its idle time of %.3f s",
          auditName,
          formatNumber("%.1f", slowdown.medianFactor()),
          formatNumber("%.1f", slowdown.maxFactor()),
          slowdown.idleSeconds());
    }
  }

  private static String formatNumber(String pattern, @Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, pattern, value);
  }

  private void printClasses(String title, List<Latencies> classes) {
    printLine(
        "%-28s %9s %6s | %7s %7s %7s %7s | %7s %7s %7s %7s | %s",
        title,
        "count",
        "missed",
        "p50",
        "p99",
        "p99.9",
        "mean",
        "p50",
        "p99",
        "p99.9",
        "mean",
        "p99 target");
    for (Latencies group : classes) {
      int targetMillis =
          OperationClass.valueOf(group.name().toUpperCase(Locale.ROOT)).targetExcessMillis;
      printLatencies(group, group.name(), formatTarget(group, targetMillis));
    }
  }

  private void printWorst(String label, List<Latencies> groups) {
    groups.stream()
        .max(Comparator.comparingDouble(group -> group.lessBaseline().p99Ms()))
        .ifPresent(group -> printLatencies(group, label + group.name(), ""));
  }

  private void printLatencies(Latencies group, String label, String target) {
    printLine(
        "  %-26s %,9d %6d | %s | %s | %s",
        label,
        group.count(),
        group.missCount(),
        formatSummary(group.raw()),
        formatSummary(group.lessBaseline()),
        target);
  }

  private static String formatSummary(LatencySummary summary) {
    return String.format(
        Locale.ROOT,
        "%7.1f %7.1f %7.1f %7.1f",
        summary.p50Ms(),
        summary.p99Ms(),
        summary.p999Ms(),
        summary.meanMs());
  }

  private void printScenario(ScenarioReport scenario) {
    ScenarioReport.Shift shift = scenario.shift();
    if (shift != null) {
      printLine(
          "%nShift of %s to %s: home latency for reads %s, for transfers %s (target 60 s)",
          String.valueOf(report.setup().hotSite()),
          shift.site(),
          formatDelay(shift.homeReadsSeconds()),
          formatDelay(shift.homeTransfersSeconds()));
      if (shift.regionShareMoved() != null) {
        printLine(
            "Copied by the moves until then: %.1f%% of a region's bytes (target 2%%)",
            100 * shift.regionShareMoved());
      }
    }
    if (scenario.remoteCommitSteps() != null) {
      printLine("%nRemote commit steps for rates: %,d", scenario.remoteCommitSteps());
    }
    for (PayrollRunner.Result payroll : scenario.tasks().payrolls()) {
      printLine(
          "Payroll of %,d salaries: %.2f s (target 2 s), %d attempts, %s",
          payroll.salaryCount(),
          payroll.seconds(),
          payroll.attemptCount(),
          payroll.committed() ? "committed" : "FAILED");
    }
    ScenarioReport.Restart restart = scenario.tasks().restart();
    if (restart != null) {
      printLine(
          "%nRolling restart from %.0f s to %.0f s of %d s%s",
          restart.startSeconds(),
          restart.endSeconds(),
          report.setup().seconds(),
          restart.failure() == null ? "" : "; FAILED with " + restart.failure());
    }
    printSurge(scenario.surge());
    MonthRemover.Result removal = scenario.tasks().monthRemoval();
    if (removal != null) {
      printLine(
          "%nRemoval of the oldest month from %.1f s to %.1f s, %s",
          removal.startSeconds(),
          removal.endSeconds(),
          removal.failure() == null
              ? "with " + removal.method()
              : "FAILED with " + removal.failure());
    }
    InterestRunner.Result interestRun = scenario.tasks().interestRun();
    if (interestRun != null) {
      printLine(
          "%nInterest run: %.1f s, %d attempts, %s",
          interestRun.seconds(),
          interestRun.attemptCount(),
          interestRun.failure() == null ? "committed" : "FAILED with " + interestRun.failure());
    }
  }

  private void printSurge(List<SurgeStatistics.Window> windows) {
    if (windows.isEmpty()) {
      return;
    }
    printLine(
        "%n%-16s %9s | %9s %9s | %9s %9s | %9s",
        report.setup().hotSite() + ", per second",
        "offered",
        "answered",
        "p99, ms",
        "refused",
        "p99, ms",
        "missed");
    for (SurgeStatistics.Window window : windows) {
      printLine(
          "  from %5d s   %,9.0f | %,9.0f %9.1f | %,9.0f %9.1f | %,9.0f",
          window.startSecond(),
          window.offeredRate(),
          window.answerRate(),
          window.answerP99Ms(),
          window.refusalRate(),
          window.refusalP99Ms(),
          window.missRate());
    }
    printLine(
        "Most answers in %d s: %,.0f/s%s",
        SurgeStatistics.WINDOW_SECONDS,
        SurgeStatistics.findCapacity(windows),
        windows.stream().anyMatch(SurgeStatistics.Window::isSaturated)
            ? ""
            : "; the site kept up, so its capacity is higher");
  }

  private void printLayout(LayoutMonitor.Report layout) {
    printLine(
        "%nMoves: %s; %,.1f MB copied; %d copies returned to a site that they had left",
        layout.moveCountsByKind().isEmpty() ? "none" : layout.moveCountsByKind(),
        layout.samples().getLast().bytesCopied() / 1e6,
        layout.returningCopyCount());
    String table = report.setup().scenario() == Scenario.REFERENCE ? "rates" : "accounts";
    printLine(
        "Copies of %s (with read leases) at each tenth of the run: %s",
        table,
        IntStream.rangeClosed(0, 10)
            .mapToObj(
                tenth -> ScenarioReport.findSample(layout, report.setup().seconds() * tenth / 10.0))
            .map(
                sample ->
                    String.format(
                        Locale.ROOT,
                        "%.1f (%.1f)",
                        sample.copiesByTable().getOrDefault(table, 0.0),
                        sample.commitSitesByTable().getOrDefault(table, 0.0)))
            .collect(Collectors.joining(" ")));
  }

  private void printOutage(OutageReport outage) {
    OutageReport.Phase loss = outage.loss();
    printLine(
        "%nLoss of %s (%s) for %.0f s; its clients reconnected to %s %s",
        outage.lostSite(),
        outage.fault(),
        loss.seconds(),
        outage.substituteSite(),
        formatDelay(loss.reroutedSeconds()));
    printPhase(loss, " (target 2 s)", " (target 10 s)");
    OutageReport.Phase recovery = outage.recovery();
    if (recovery != null) {
      printLine(
          "Return of %s; its clients came back %s",
          outage.lostSite(), formatDelay(recovery.reroutedSeconds()));
      printPhase(recovery, "", "");
    }
  }

  private void printPhase(OutageReport.Phase phase, String serviceTarget, String homeTarget) {
    printInterruption("Other sites", phase.otherSites(), serviceTarget);
    printInterruption("Its own clients", phase.ownClients(), "");
    printLine(
        "  Home latency for its customers: reads %s, transfers %s%s",
        formatDelay(phase.homeReadsSeconds()),
        formatDelay(phase.homeTransfersSeconds()),
        homeTarget);
  }

  private void printInterruption(String clients, OutageReport.Interruption stalls, String target) {
    printLine(
        "  %s: %s; %,d operations stalled, %,d missed, the slowest took %.2f s",
        clients,
        stalls.stalledCount() == 0
            ? "served throughout"
            : "served again " + formatDelay(stalls.servedAgainSeconds()) + target,
        stalls.stalledCount(),
        stalls.missCount(),
        stalls.maxLatencySeconds());
  }

  private static String formatDelay(@Nullable Double seconds) {
    return seconds == null
        ? "not within the run"
        : String.format(Locale.ROOT, "after %.2f s", seconds);
  }

  private void printAudits() {
    printLine(
        "%n%-28s %9s %6s | %9s %9s %9s %9s | %12s %12s",
        "Head office",
        "answered",
        "failed",
        "median, s",
        "max, s",
        "first, s",
        "idle, s",
        "wide-area MB",
        "shipping MB");
    for (AuditTimes audit : report.audits()) {
      printLine(
          "  %-26s %9d %6d | %9.3f %9.3f %9s %9s | %12s %12.2f",
          audit.name(),
          audit.answerCount(),
          audit.failureCount(),
          audit.medianSeconds(),
          audit.maxSeconds(),
          formatNumber("%.3f", audit.firstSeconds()),
          formatNumber("%.3f", audit.idleSeconds()),
          audit.wideAreaBytes() == null
              ? "-"
              : String.format(Locale.ROOT, "%.2f", audit.wideAreaBytes() / 1e6),
          audit.shippingBytes() / 1e6);
    }
  }

  private void printResources() {
    BenchReport.Resources resources = report.resources();
    output.println();
    resources.nodes().stream()
        .max(Comparator.comparingDouble(NodeUsage::meanCores))
        .ifPresent(
            node -> {
              double cpuSeconds =
                  resources.nodes().stream().mapToDouble(NodeUsage::meanCores).sum()
                      * report.setup().seconds();
              printLine(
                  "CPU: %,.0f us per operation over all nodes, without idle polling; busiest node %s, %.2f cores (peak %.2f)%s",
                  cpuSeconds * 1e6 / Math.max(1, report.tellers().countOperations()),
                  node.name(),
                  node.meanCores(),
                  node.peakCores(),
                  node.meanCores() > CORES_PER_NODE
                      ? "; above 2 cores, so this run does not count"
                      : "");
            });
    resources.nodes().stream()
        .filter(node -> node.peakResidentMib() > 0)
        .max(Comparator.comparingLong(NodeUsage::peakResidentMib))
        .ifPresent(
            node ->
                printLine(
                    "Peak resident memory: %,d MiB at %s", node.peakResidentMib(), node.name()));
    if (!resources.wideAreaBytes().isEmpty()) {
      printLine(
          "Wide-area MB: %s",
          resources.wideAreaBytes().entrySet().stream()
              .map(
                  entry ->
                      String.format(
                          Locale.ROOT, "%s %,.1f", entry.getKey(), entry.getValue() / 1e6))
              .collect(Collectors.joining(", ")));
    }
    ElectionCounters.Counts elections = resources.elections();
    if (elections.nodeCount() > 0) {
      printLine(
          "Leader changes at %d nodes: %d unplanned elections; %d by transfers and splits",
          elections.nodeCount(), elections.unplannedCount(), elections.plannedCount());
    }
    printLine(
        "The client: %.2f cores; p99 of its own lag, included in the latencies: timer %.2f ms, until sending %.2f ms",
        resources.clientCores(),
        resources.clientDispatchLagP99Ms(),
        resources.clientSendLagP99Ms());
    if (report.probe() != null) {
      printLine(
          "The probe: p99 of its own lag until sending %.2f ms", report.probe().sendLagP99Ms());
    }
    EmulatorProbe.Usage emulator = resources.emulator();
    if (emulator != null) {
      printLine(
          "The link emulator: %.2f cores for %,.0f deliveries/s; delay error p50 %.2f, p99 %.2f, p99.9 %.2f ms",
          emulator.cores(),
          emulator.deliveriesPerSecond(),
          emulator.errorP50Ms(),
          emulator.errorP99Ms(),
          emulator.errorP999Ms());
    }
  }

  private void printFailures() {
    for (FailureCounts.Entry failure : report.failures()) {
      printLine(
          "%s SQLSTATE %s, %,d attempts: %s",
          failure.unexpected() ? "UNEXPECTED" : "Transient",
          failure.sqlState(),
          failure.count(),
          failure.firstMessage());
    }
  }

  private void printCheck() {
    BenchReport.Check check = report.check();
    HistoryChecker.Coverage coverage = check.coverage();
    output.println();
    if (coverage != null) {
      printLine(
          "Checked %,d values read, and %,d acknowledged, %,d refused and %,d unknown transfers.",
          coverage.readCount(),
          coverage.acknowledgedTransferCount(),
          coverage.refusedTransferCount(),
          coverage.unknownTransferCount());
    }
    if (check.hasWrongAnswer()) {
      printLine("WRONG ANSWERS: %s", check.violationCounts());
      check.examples().forEach(example -> printLine("  %s", example));
    } else if (report.computeExitCode() != 0) {
      printLine(
          "INCOMPLETE: no wrong answer, but %s.",
          coverage == null ? "the final state could not be read" : describeFailure());
    } else {
      output.println("P1, P2 and P3 hold: every answer was right.");
    }
  }

  private String describeFailure() {
    return report.setup().scenario() == Scenario.OUTAGE && report.outage() == null
        ? "no site was lost"
        : "statements failed";
  }

  @FormatMethod
  private void printLine(String format, Object... arguments) {
    output.println(String.format(Locale.ROOT, format, arguments).stripTrailing());
  }
}
