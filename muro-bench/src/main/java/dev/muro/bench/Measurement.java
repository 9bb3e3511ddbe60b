package dev.muro.bench;

import dev.muro.bench.driver.AuditRunner;
import dev.muro.bench.outage.OutageReport;
import dev.muro.bench.report.AuditTimes;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.LayoutMonitor;
import dev.muro.bench.report.ScenarioReport;
import dev.muro.bench.report.TimeBreakdown;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link BenchReport} that the traffic yields. */
record Measurement(
    BenchReport.WarmUp warmUp,
    BenchReport.Tellers tellers,
    BenchReport.@Nullable Probe probe,
    @Nullable OutageReport outage,
    ScenarioReport scenario,
    LayoutMonitor.@Nullable Report layout,
    List<AuditTimes> audits,
    BenchReport.Resources resources,
    List<TimeBreakdown.NodeTime> nodeTimes) {
  Measurement withIdleAuditTimes(List<AuditRunner.Execution> idleExecutions) {
    List<AuditTimes> times =
        audits.stream().map(audit -> audit.withIdleTime(idleExecutions)).toList();
    return new Measurement(
        warmUp, tellers, probe, outage, scenario, layout, times, resources, nodeTimes);
  }
}
