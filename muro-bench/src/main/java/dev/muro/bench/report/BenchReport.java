package dev.muro.bench.report;

import dev.muro.bench.bank.BankParameters;
import dev.muro.bench.check.HistoryChecker;
import dev.muro.bench.check.Violations;
import dev.muro.bench.driver.AuditRunner;
import dev.muro.bench.driver.FailureCounts;
import dev.muro.bench.driver.InterestRunner;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.driver.TransferForm;
import dev.muro.bench.outage.OutageReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. Its components, in snake case, are the fields of the JSON report.
 *
 * @param outage null unless a site was lost in the outage scenario
 * @param failures the failed attempts of the whole run, with the warm-up
 */
public record BenchReport(
    Setup setup,
    WarmUp warmUp,
    Tellers tellers,
    @Nullable OutageReport outage,
    ScenarioReport scenario,
    LayoutMonitor.@Nullable Report layout,
    List<AuditTimes> audits,
    Resources resources,
    List<FailureCounts.Entry> failures,
    Check check) {
  public static final int EXIT_WRONG_ANSWER = 1;
  public static final int EXIT_INCOMPLETE = 3;

  /** What was run. {@code loadSeconds} is null if the data was already there. */
  public record Setup(
      Scenario scenario,
      TransferForm transferForm,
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

  /** The executions of one audit that ended after the warm-up. The bytes are a median. */
  public record AuditTimes(
      String name,
      long answerCount,
      long failureCount,
      double medianSeconds,
      double maxSeconds,
      @Nullable Long wideAreaBytes,
      long shippingBytes) {
    public static List<AuditTimes> summarize(
        List<AuditRunner.Execution> executions, long startNanos) {
      return executions.stream()
          .filter(execution -> execution.startNanos() + execution.durationNanos() - startNanos >= 0)
          .collect(
              Collectors.groupingBy(
                  execution -> execution.audit().name(), TreeMap::new, Collectors.toList()))
          .entrySet()
          .stream()
          .map(entry -> summarizeAudit(entry.getKey(), entry.getValue()))
          .toList();
    }

    private static AuditTimes summarizeAudit(String name, List<AuditRunner.Execution> executions) {
      double[] seconds =
          executions.stream()
              .filter(AuditRunner.Execution::answered)
              .mapToDouble(execution -> execution.durationNanos() / 1e9)
              .sorted()
              .toArray();
      List<Long> bytes =
          executions.stream()
              .map(AuditRunner.Execution::wideAreaBytes)
              .filter(Objects::nonNull)
              .sorted()
              .toList();
      long shippingBytes = executions.getFirst().audit().shippingBytes();
      return seconds.length == 0
          ? new AuditTimes(name, 0, executions.size(), 0, 0, null, shippingBytes)
          : new AuditTimes(
              name,
              seconds.length,
              executions.size() - seconds.length,
              seconds[seconds.length / 2],
              seconds[seconds.length - 1],
              bytes.isEmpty() ? null : bytes.get(bytes.size() / 2),
              shippingBytes);
    }
  }

  /** {@code peakCores} is the mean over the busiest progress interval. */
  public record NodeUsage(String name, double meanCores, double peakCores, long peakResidentMib) {}

  /** {@code nodes} lists local processes only; {@code wideAreaBytes} is by traffic class. */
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
    InterestRunner.Result interestRun = scenario.interestRun();
    answered &= interestRun == null || interestRun.failure() == null;
    boolean complete =
        check.coverage() != null && failures.stream().noneMatch(FailureCounts.Entry::unexpected);
    boolean faultMissing = setup.scenario() == Scenario.OUTAGE && outage == null;
    return answered && complete && !faultMissing ? 0 : EXIT_INCOMPLETE;
  }
}
