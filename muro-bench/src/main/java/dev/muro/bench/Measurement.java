package dev.muro.bench;

import dev.muro.bench.outage.OutageReport;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.LayoutMonitor;
import dev.muro.bench.report.ScenarioReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link BenchReport} that the traffic yields. */
record Measurement(
    BenchReport.WarmUp warmUp,
    BenchReport.Tellers tellers,
    @Nullable OutageReport outage,
    ScenarioReport scenario,
    LayoutMonitor.@Nullable Report layout,
    List<BenchReport.AuditTimes> audits,
    BenchReport.Resources resources) {}
