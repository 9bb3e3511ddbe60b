package dev.muro.bench;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.bank.LoadShare;
import dev.muro.bench.check.BankState;
import dev.muro.bench.check.ClientHistory;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.ReportPrinter;
import dev.muro.bench.site.ClockOffset;
import dev.muro.bench.site.CompletionLog;
import dev.muro.bench.site.SiteBarrier;
import dev.muro.bench.site.SiteRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One site's part of a run: it loads its region, sends its share of the traffic, and writes a
 * {@link SiteRecord}. The head office's generator also runs the audits and reads the states.
 */
final class SiteGenerator {
  /** Covers the barrier's polling, so that every generator knows the start before it is due. */
  private static final Duration START_DELAY = Duration.ofSeconds(2);

  private SiteGenerator() {}

  /** Returns whether the site has seen a wrong answer. The directory's name identifies the run. */
  static boolean runSite(RunSetup setup, LocalAccess localAccess, Path recordDirectory)
      throws IOException, SQLException, InterruptedException {
    int siteIndex = setup.plan().listClientSites().getFirst();
    ClusterFile cluster = setup.context().cluster();
    String runName =
        String.valueOf(Files.createDirectories(recordDirectory).toRealPath().getFileName());
    CompletableFuture<List<Audit>> audits = setup.createAudits();
    setup.output().println("join     waiting for the other sites of run " + runName);
    try (SiteBarrier barrier = SiteBarrier.join(cluster, runName, siteIndex)) {
      RunSetup.Load load = setup.loadBank(List.of(createLoadShare(setup, siteIndex, barrier)));
      BankState initialState = siteIndex == 0 ? setup.prepareRun(load) : null;
      long maxUpdateId =
          barrier.awaitStep("prepared", initialState == null ? 0 : initialState.findMaxUpdateId());
      CompletionLog completions = new CompletionLog();
      try (TrafficRun traffic =
          new TrafficRun(setup, localAccess, audits.join(), maxUpdateId, completions::add)) {
        int connectionCount = traffic.connectTellers();
        ClockOffset clock = ClockOffset.measure(cluster);
        long startNanos =
            barrier.awaitStep("connected", System.nanoTime() + clock.offsetNanos())
                - clock.offsetNanos()
                + START_DELAY.toNanos();
        int warmUpSeconds = setup.options().minWarmUpSeconds;
        long measurementStartNanos = startNanos + getMeasurementDelay(setup).toNanos();
        Measurement measurement =
            traffic.measureTellers(
                traffic.warmUp(startNanos, warmUpSeconds), measurementStartNanos);
        clock = clock.extendTo(ClockOffset.measure(cluster));
        barrier.awaitStep("stopped", 0);
        measurement = traffic.addIdleAuditTimes(measurement);
        List<BankState.Content> states =
            Stream.of(initialState, siteIndex == 0 ? setup.readFinalState() : null)
                .filter(Objects::nonNull)
                .map(BankState::getContent)
                .toList();
        BenchReport report =
            setup.createReport(load, connectionCount, measurement, setup.checkAnswers(null, null));
        ClientHistory history = setup.context().history();
        new SiteRecord(
                SiteRecord.FORMAT_VERSION,
                clock,
                measurementStartNanos,
                report,
                traffic.getOutageEvents(),
                completions.listChunks(),
                history.getUpdates(),
                history.copyReadChunks(),
                states)
            .write(recordDirectory, setup.getSiteName(siteIndex));
        new ReportPrinter(report, setup.output()).printMeasurement();
        report
            .check()
            .examples()
            .forEach(example -> setup.output().println("WRONG ANSWER " + example));
        setup
            .output()
            .printf(
                "%nThe answers are checked by --merge, once %s has all sites' files.%n",
                recordDirectory);
        return report.check().hasWrongAnswer();
      }
    }
  }

  /** Returns the time from the start of the traffic to that of the measurement. */
  static Duration getMeasurementDelay(RunSetup setup) {
    return Benchmark.MEASUREMENT_DELAY.plusSeconds(setup.options().minWarmUpSeconds);
  }

  private static LoadShare createLoadShare(RunSetup setup, int siteIndex, SiteBarrier barrier) {
    int regionCount = setup.plan().schedule().siteCount();
    if (setup.options().loadsAtHeadOffice || siteIndex >= regionCount) {
      return new LoadShare(siteIndex, 0, siteIndex == 0 ? regionCount : 0, barrier::awaitStep);
    }
    return new LoadShare(siteIndex, siteIndex, siteIndex + 1, barrier::awaitStep);
  }
}
