package dev.muro.bench;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.BankState;
import dev.muro.bench.check.ClientHistory;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.outage.OutageReport;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.ConvergenceDetector;
import dev.muro.bench.report.ReportPrinter;
import dev.muro.bench.report.TimeBreakdown;
import dev.muro.bench.site.HistoryMerger;
import dev.muro.bench.site.SiteRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Combines the sites' records of a run into one report, and checks all their answers together. */
final class RecordMerger {
  private final RunSetup setup;
  private final List<SiteRecord> records;

  private RecordMerger(RunSetup setup, List<SiteRecord> records) {
    this.setup = setup;
    this.records = records;
  }

  static BenchReport mergeRecords(RunSetup setup, Path recordDirectory) throws IOException {
    List<SiteRecord> records = new ArrayList<>();
    for (ClusterFile.Site site : setup.context().cluster().sites()) {
      records.add(SiteRecord.read(recordDirectory, site.name()));
    }
    BenchReport report = new RecordMerger(setup, records).createReport();
    setup
        .output()
        .printf(
            "merge    %d sites; each one's clock is known within %.2f ms%n",
            records.size(),
            records.stream().mapToLong(record -> record.clock().errorNanos()).max().orElseThrow()
                / 1e6);
    new ReportPrinter(report, setup.output()).printReport();
    return report;
  }

  private BenchReport createReport() {
    int connectionCount = 0;
    for (int site = 0; site < records.size(); site++) {
      BenchReport report = records.get(site).report();
      BenchReport.Setup expected =
          setup.describeRun(report.setup().loadSeconds(), report.setup().connectionCount());
      if (!report.setup().equals(expected)) {
        throw new IllegalArgumentException(
            "site %s ran %s, but the options give %s"
                .formatted(setup.getSiteName(site), report.setup(), expected));
      }
      connectionCount += report.setup().connectionCount();
      report.failures().forEach(setup.context().failures()::addEntry);
      setup
          .context()
          .violations()
          .addAll(report.check().violationCounts(), report.check().examples());
    }
    return setup.createReport(
        new RunSetup.Load(
            records.getFirst().report().setup().loadSeconds(),
            records.stream()
                .map(record -> record.report().timeBreakdown())
                .reduce(TimeBreakdown.EMPTY, TimeBreakdown::merge)),
        connectionCount,
        mergeMeasurements(),
        checkAnswers());
  }

  private Measurement mergeMeasurements() {
    ConvergenceDetector convergence = new ConvergenceDetector(setup.plan().listHomeSites());
    convergence.setStart(-SiteGenerator.getMeasurementDelay(setup).toNanos());
    MeasurementCollector collector = new MeasurementCollector(setup, 0);
    for (SiteRecord record : records) {
      record.replayCompletions(
          completion -> {
            if (completion.intendedNanos() < 0) {
              convergence.add(completion);
            } else {
              collector.add(completion, null);
            }
          });
    }
    SiteRecord hotSite = records.get(setup.plan().schedule().hotSiteIndex());
    OutageReport outage = hotSite.report().outage();
    if (hotSite.outageEvents() != null) {
      collector.getTimeline().setEvents(hotSite.outageEvents());
    }
    BenchReport headOffice = records.getFirst().report();
    return collector.summarize(
        convergence.summarize(setup.options().minWarmUpSeconds),
        hotSite.report().probe(),
        outage == null ? "" : outage.fault(),
        headOffice.layout(),
        (setup.options().scenario == Scenario.PAYROLL ? hotSite.report() : headOffice)
            .scenario()
            .tasks(),
        headOffice.audits(),
        records.stream()
            .map(record -> record.report().resources())
            .reduce(BenchReport.Resources::merge)
            .orElseThrow(),
        List.of());
  }

  private BenchReport.Check checkAnswers() {
    Bank bank = setup.context().bank();
    HistoryMerger merger =
        new HistoryMerger(
            bank, records.stream().map(SiteRecord::clock).toList(), setup.context().history());
    for (int site : setup.plan().listClientSites()) {
      SiteRecord record = records.get(site);
      record.updates().forEach(update -> merger.addUpdate(site, update));
      for (byte[] chunk : record.readChunks()) {
        ClientHistory.decodeReads(ByteBuffer.wrap(chunk), read -> merger.addRead(site, read));
      }
    }
    List<BankState> states =
        records.getFirst().states().stream()
            .map(content -> BankState.restore(bank, content))
            .toList();
    return setup.checkAnswers(states.getFirst(), states.size() > 1 ? states.getLast() : null);
  }
}
