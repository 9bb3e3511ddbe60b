package dev.muro.bench.report;

import dev.muro.bench.bank.BankParameters;
import dev.muro.bench.check.HistoryChecker;
import dev.muro.bench.check.Violations;
import dev.muro.bench.driver.FailureCounts;
import dev.muro.bench.driver.ReadForm;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.driver.TransferForm;
import dev.muro.bench.outage.OutageReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. Its components, in snake case, are the fields of the JSON report.
 *
 * @param probe null unless the polling probe ran
 * @param outage null unless a site was lost in the outage scenario
 * @param failures the failed attempts of the whole run, with the warm-up
 */
public record BenchReport(
    Setup setup,
    RunSummary summary,
    WarmUp warmUp,
    Tellers tellers,
    @Nullable Probe probe,
    @Nullable OutageReport outage,
    ScenarioReport scenario,
    LayoutMonitor.@Nullable Report layout,
    List<AuditTimes> audits,
    Resources resources,
    TimeBreakdown timeBreakdown,
    List<FailureCounts.Entry> failures,
    Check check) {
  public static final int EXIT_WRONG_ANSWER = 1;
  public static final int EXIT_INCOMPLETE = 3;

  /** What was run. {@code loadSeconds} is null if the data was already there. */
  public record Setup(
      Scenario scenario,
      TransferForm transferForm,
      ReadForm readForm,
      int postingDocumentBytes,
      BankParameters bank,
      int nodeCount,
      @Nullable String hotSite,
      double operationsPerSecond,
      long seconds,
      int connectionCount,
      @Nullable Double loadSeconds) {}

  /**
   * {@code convergenceSeconds} is null if the layout had not converged at the warm-up's limit.
   * {@code lastMissSeconds} is the intended time of the warm-up's last missed operation, or 0.
   */
  public record WarmUp(
      double seconds, @Nullable Double convergenceSeconds, double lastMissSeconds) {}

  /** A group of operations. A missed one counts with at least the timeout as its latency. */
  public record Latencies(
      String name, long count, long missCount, LatencySummary raw, LatencySummary lessBaseline) {}

  /** {@code total}, {@code sites} and {@code windows} leave the salaries out. */
  public record Tellers(
      Latencies total,
      List<Latencies> classes,
      List<Latencies> hotSiteClassesAtPeak,
      List<Latencies> hotSiteClassesInBurst,
      List<Latencies> sites,
      List<Latencies> windows,
      List<Latencies> classesWithAudits,
      List<Latencies> classesWithoutAudits,
      List<Second> timeline) {
    /** Returns the mean response time of all operations, salaries included. */
    public double computeMeanMillis() {
      return classes.stream().mapToDouble(group -> group.raw().meanMs() * group.count()).sum()
          / Math.max(1, countOperations());
    }

    public long countOperations() {
      return classes.stream().mapToLong(Latencies::count).sum();
    }
  }

  /** The operations intended in one second. The p99 values are less the baseline, by class. */
  public record Second(
      long second, long answerCount, long referenceUpdateCount, Map<String, Double> p99Ms) {}

  /**
   * The polling probe's home reads at {@code site}. A phase without reads is null.
   *
   * @param sendLagP99Ms how late it sent its reads; well below 1 ms if it had a core to itself
   */
  public record Probe(
      String site,
      @Nullable Latencies wholeRun,
      @Nullable Latencies atPeak,
      @Nullable Latencies inBurst,
      double sendLagP99Ms) {}

  /** The share of some cores' time that the hypervisor took: overall, and in the worst interval. */
  public record Steal(double meanPercent, double peakPercent) {}

  /**
   * {@code peakCores} is the mean over the busiest progress interval. {@code peakResidentMib} is 0
   * for a node on another machine.
   */
  public record NodeUsage(
      String name,
      double meanCores,
      double peakCores,
      long peakResidentMib,
      @Nullable Steal steal) {}

  /** {@code wideAreaBytes} is by traffic class. */
  public record Resources(
      List<NodeUsage> nodes,
      Map<String, Long> wideAreaBytes,
      ElectionCounters.Counts elections,
      double clientDispatchLagP99Ms,
      double clientSendLagP99Ms,
      double clientCores,
      EmulatorProbe.@Nullable Usage emulator) {
    /** Adds another site's nodes and bytes. Of the instruments' figures, the worse ones remain. */
    public Resources merge(Resources other) {
      Map<String, Long> bytes = new TreeMap<>(wideAreaBytes);
      other.wideAreaBytes.forEach(
          (trafficClass, count) -> bytes.merge(trafficClass, count, Long::sum));
      return new Resources(
          Stream.concat(nodes.stream(), other.nodes.stream()).toList(),
          bytes,
          elections.add(other.elections),
          Math.max(clientDispatchLagP99Ms, other.clientDispatchLagP99Ms),
          Math.max(clientSendLagP99Ms, other.clientSendLagP99Ms),
          Math.max(clientCores, other.clientCores),
          emulator == null
                  || (other.emulator != null && other.emulator.errorP99Ms() > emulator.errorP99Ms())
              ? other.emulator
              : emulator);
    }
  }

  /**
   * {@code coverage} is null if the final state could not be read, so that the check is incomplete.
   */
  public record Check(
      HistoryChecker.@Nullable Coverage coverage,
      Map<Violations.Promise, Long> violationCounts,
      List<String> examples) {
    public boolean hasWrongAnswer() {
      return !examples.isEmpty();
    }
  }

  /** Returns 0 only if every answer was checked and right. Missed operations do not change it. */
  public int computeExitCode() {
    if (check.hasWrongAnswer()) {
      return EXIT_WRONG_ANSWER;
    }
    boolean answered =
        setup.scenario() == Scenario.AUDITS
            ? audits.stream().allMatch(audit -> audit.failureCount() == 0)
            : tellers.total().missCount() < tellers.total().count();
    answered &= scenario.tasks().hasSucceeded();
    boolean complete =
        check.coverage() != null && failures.stream().noneMatch(FailureCounts.Entry::unexpected);
    boolean faultMissing = setup.scenario() == Scenario.OUTAGE && outage == null;
    return answered && complete && !faultMissing ? 0 : EXIT_INCOMPLETE;
  }
}
