package dev.muro.bench;

import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.InterestRunner;
import dev.muro.bench.driver.LoadSchedule;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.outage.OutageReport;
import dev.muro.bench.outage.OutageTimeline;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.LayoutMonitor;
import dev.muro.bench.report.RunStatistics;
import dev.muro.bench.report.ScenarioReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the completions of a measurement, live or recorded, into its figures. Thread-safe. */
final class MeasurementCollector {
  private final RunSetup setup;
  private final LoadSchedule schedule;
  private final Scenario scenario;
  private final RunStatistics statistics;

  /** Follows the hot region in {@code outage} and {@code shift}. */
  private final OutageTimeline timeline;

  MeasurementCollector(RunSetup setup, long startNanos) {
    this.setup = setup;
    schedule = setup.plan().schedule();
    scenario = setup.options().scenario;
    statistics = new RunStatistics(setup.context().cluster(), schedule, startNanos);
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
    }
  }

  /** {@code faultName} describes the fault of an outage. */
  Measurement summarize(
      BenchReport.WarmUp warmUp,
      String faultName,
      LayoutMonitor.@Nullable Report layout,
      InterestRunner.@Nullable Result interestRun,
      List<BenchReport.AuditTimes> audits,
      BenchReport.Resources resources) {
    BenchReport.Tellers latencies = statistics.summarize();
    String substituteSite = setup.getSiteName(setup.plan().substituteSite());
    return new Measurement(
        warmUp,
        latencies,
        scenario == Scenario.OUTAGE
            ? timeline.summarize(setup.getHotSiteName(), substituteSite, faultName)
            : null,
        new ScenarioReport(
            scenario == Scenario.SHIFT ? summarizeShift(layout) : null,
            scenario == Scenario.REFERENCE && layout != null
                ? ScenarioReport.countRemoteCommitSteps(latencies.timeline(), layout)
                : null,
            interestRun),
        layout,
        audits,
        resources);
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
