package dev.muro.bench;

import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.LoadSchedule;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.outage.OutageReport;
import dev.muro.bench.outage.OutageTimeline;
import dev.muro.bench.report.AuditTimes;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.LayoutMonitor;
import dev.muro.bench.report.RunStatistics;
import dev.muro.bench.report.ScenarioReport;
import dev.muro.bench.report.SurgeStatistics;
import dev.muro.bench.report.TimeBreakdown;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Turns the completions of a measurement, live or recorded, into its figures. Thread-safe. */
final class MeasurementCollector {
  private final RunSetup setup;
  private final LoadSchedule schedule;
  private final Scenario scenario;
  private final RunStatistics statistics;
  private final SurgeStatistics surge;
  private final long startNanos;

  /** Follows the hot region in {@code outage} and {@code shift}. */
  private final OutageTimeline timeline;

  MeasurementCollector(RunSetup setup, long startNanos) {
    this.setup = setup;
    this.startNanos = startNanos;
    schedule = setup.plan().schedule();
    scenario = setup.options().scenario;
    statistics = new RunStatistics(setup.context().cluster(), schedule, startNanos);
    surge = new SurgeStatistics(schedule.hotSiteIndex(), startNanos);
    timeline = new OutageTimeline(schedule.hotSiteIndex(), startNanos);
    if (scenario == Scenario.SHIFT) {
      timeline.recordFault(startNanos + schedule.peakStartNanos());
    }
  }

  OutageTimeline getTimeline() {
    return timeline;
  }

  void add(Completion completion, @Nullable Boolean duringAudit) {
    statistics.add(completion, duringAudit);
    if (scenario == Scenario.SHIFT || scenario == Scenario.OUTAGE) {
      timeline.add(completion);
    } else if (scenario == Scenario.CAPACITY || scenario == Scenario.OVERLOAD) {
      surge.add(completion);
    }
  }

  /** Summarizes those of the polling probe's {@code reads} that belong to the measurement. */
  BenchReport.Probe summarizeProbe(List<Completion> reads) {
    RunStatistics probeStatistics =
        new RunStatistics(setup.context().cluster(), schedule, startNanos);
    Histogram sendLagMicros = new Histogram(2);
    for (Completion read : reads) {
      long elapsedNanos = read.intendedNanos() - startNanos;
      if (elapsedNanos >= 0 && elapsedNanos < setup.plan().duration().toNanos()) {
        probeStatistics.add(read, null);
        sendLagMicros.recordValue(read.sendLagNanos() / 1_000);
      }
    }
    BenchReport.Tellers latencies = probeStatistics.summarize();
    return new BenchReport.Probe(
        setup.getHotSiteName(),
        latencies.classes().stream().findFirst().orElse(null),
        latencies.hotSiteClassesAtPeak().stream().findFirst().orElse(null),
        latencies.hotSiteClassesInBurst().stream().findFirst().orElse(null),
        sendLagMicros.getValueAtPercentile(99) / 1e3);
  }

  /** {@code faultName} describes the fault of an outage. */
  Measurement summarize(
      BenchReport.WarmUp warmUp,
      BenchReport.@Nullable Probe probe,
      String faultName,
      LayoutMonitor.@Nullable Report layout,
      ScenarioReport.Tasks tasks,
      List<AuditTimes> audits,
      BenchReport.Resources resources,
      List<TimeBreakdown.NodeTime> nodeTimes) {
    BenchReport.Tellers latencies = statistics.summarize();
    String substituteSite = setup.getSiteName(setup.plan().substituteSite());
    return new Measurement(
        warmUp,
        latencies,
        probe,
        scenario == Scenario.OUTAGE
            ? timeline.summarize(setup.getHotSiteName(), substituteSite, faultName)
            : null,
        new ScenarioReport(
            scenario == Scenario.SHIFT ? summarizeShift(layout) : null,
            scenario == Scenario.REFERENCE && layout != null
                ? ScenarioReport.countRemoteCommitSteps(latencies.timeline(), layout)
                : null,
            tasks,
            surge.summarize()),
        layout,
        audits,
        resources,
        nodeTimes);
  }

  private ScenarioReport.@Nullable Shift summarizeShift(LayoutMonitor.@Nullable Report layout) {
    String site = setup.getSiteName(setup.plan().guestSites().getFirst());
    OutageReport report = timeline.summarize(setup.getHotSiteName(), site, "shift");
    return report == null
        ? null
        : ScenarioReport.Shift.summarize(
            site, report.loss(), schedule.peakStartNanos() / 1e9, schedule.siteCount(), layout);
  }
}
