package dev.muro.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.CoreList;
import dev.muro.bench.driver.AuditRunner.Execution;
import dev.muro.bench.report.BenchReport.Latencies;
import dev.muro.bench.report.BenchReport.NodeUsage;
import dev.muro.bench.report.BenchReport.Steal;
import dev.muro.bench.report.RunSummary.AuditSlowdown;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunSummaryTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final ClusterFile.Site HOT_SITE =
      new ClusterFile.Site(
          "r01", List.of(new ClusterFile.Node("r01-1", "127.0.0.1", 0, 0, null, null)));

  @Test
  void missedShareIncludesSalaries() {
    LatencySummary raw = new LatencySummary(21, 27, 30, 22);
    LatencySummary excess = new LatencySummary(1, 7, 10, 2);
    List<Latencies> classes =
        List.of(
            new Latencies("home_transfer", 900, 0, raw, excess),
            new Latencies("home_salary", 100, 5, raw, excess));

    RunSummary summary = RunSummary.summarize(classes, List.of(), List.of(), HOT_SITE);

    assertThat(summary.missedPercent()).isEqualTo(0.5);
    assertThat(summary.p99AboveBaselineMs()).containsEntry("home_transfer", 7.0);
  }

  @Test
  void auditThatOutlastsTheTellersOrNeverRunsHasNoAnswer() {
    Audit served = new Audit("served", "", List.of(), 0);
    Audit starved = new Audit("starved", "", List.of(), 0);
    Audit skipped = new Audit("skipped", "", List.of(), 0);
    List<Execution> executions =
        List.of(
            createExecution(skipped, 0, 5),
            createExecution(served, 10, 2),
            createExecution(served, 12, 4),
            createExecution(served, 16, 8),
            createExecution(starved, 24, 50));
    List<Execution> idleExecutions =
        List.of(
            createExecution(served, 80, 3),
            createExecution(served, 83, 2),
            createExecution(starved, 85, 1));
    List<AuditTimes> times =
        AuditTimes.summarize(
                List.of(served, starved, skipped), executions, 10 * SECOND_NANOS, 70 * SECOND_NANOS)
            .stream()
            .map(audit -> audit.withIdleTime(idleExecutions))
            .toList();

    assertThat(times.getLast().maxSeconds()).isEqualTo(50);
    assertThat(RunSummary.summarize(List.of(), times, List.of(), HOT_SITE).audits())
        .containsEntry("served", new AuditSlowdown(3, 2.0, 2.0, 4.0))
        .containsEntry("starved", new AuditSlowdown(0, 1.0, null, null))
        .containsEntry("skipped", new AuditSlowdown(0, null, null, null));
  }

  @Test
  void stealCoversOnlyTheHotSiteAndOmitsAnIntervalWithARestart() {
    ProcessMonitor monitor = new ProcessMonitor();
    monitor.addSample("hq-1", new ProcessSample(0, 0, 0, 0, 0));
    monitor.addSample("hq-1", new ProcessSample(0, 4 * SECOND_NANOS, 1, 4, 0));
    monitor.addSample("r01-1", new ProcessSample(0, 0, 100, 30, 1024));
    monitor.addSample("r01-1", new ProcessSample(0, 4 * SECOND_NANOS, 104, 30, 2048));
    monitor.addSample("r01-1", new ProcessSample(0, 8 * SECOND_NANOS, 1, 0, 1024));
    monitor.addSample("r01-1", new ProcessSample(0, 12 * SECOND_NANOS, 9, 1, 1024));

    List<NodeUsage> nodes = monitor.summarize(Duration.ofSeconds(12));

    assertThat(nodes.getLast()).isEqualTo(new NodeUsage("r01-1", 1, 2, 2, new Steal(12.5, 25)));
    assertThat(RunSummary.summarize(List.of(), List.of(), nodes, HOT_SITE).hotSiteSteal())
        .isEqualTo(new Steal(12.5, 25));
  }

  @Test
  void stealOfALocalNodeIsThatOfItsOwnCores() {
    List<Integer> cores = CoreList.parseAllowedCores(List.of("Cpus_allowed_list:\t1-2"));
    List<String> statLines =
        List.of(
            "cpu  4 0 4 4 0 0 0 2200 0 0",
            "cpu0 1 0 1 1 0 0 0 900 0 0",
            "cpu1 1 0 1 1 0 0 0 100 0 0",
            "cpu2 1 0 1 1 0 0 0 300 0 0",
            "cpu10 1 0 1 1 0 0 0 900 0 0");

    assertThat(ProcessSample.parseStealSeconds(statLines, cores)).isEqualTo(2);
  }

  private static Execution createExecution(Audit audit, int startSeconds, int durationSeconds) {
    return new Execution(
        audit, startSeconds * SECOND_NANOS, durationSeconds * SECOND_NANOS, true, null);
  }
}
