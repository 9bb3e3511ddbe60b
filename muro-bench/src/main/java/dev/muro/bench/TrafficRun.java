package dev.muro.bench;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.driver.AuditRunner;
import dev.muro.bench.driver.ClientFaults;
import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.FailureCounts;
import dev.muro.bench.driver.HeadOffice;
import dev.muro.bench.driver.InterestRunner;
import dev.muro.bench.driver.RunContext;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.driver.TellerDriver;
import dev.muro.bench.driver.TrafficPlan;
import dev.muro.bench.outage.FaultInjector;
import dev.muro.bench.outage.OutageRun;
import dev.muro.bench.outage.OutageTimeline;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.ConvergenceDetector;
import dev.muro.bench.report.ElectionCounters;
import dev.muro.bench.report.EmulatorProbe;
import dev.muro.bench.report.LayoutMonitor;
import dev.muro.bench.report.LinkCounters;
import dev.muro.bench.report.ProcessMonitor;
import dev.muro.bench.report.ProgressMeter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The traffic that one process sends: its tellers and audits, the warm-up and the measurement. */
final class TrafficRun implements AutoCloseable {
  private static final int MONTH_END_AUDIT_COUNT = 4;

  private final RunSetup setup;
  private final BenchOptions options;
  private final RunContext context;
  private final TrafficPlan plan;
  private final LocalAccess localAccess;
  private final HeadOffice headOffice;
  private final TellerDriver tellers;
  private final ConvergenceDetector convergence;
  private final ProgressMeter progress = new ProgressMeter();
  private final ProcessMonitor processes = new ProcessMonitor();
  private volatile @Nullable MeasurementCollector collector;

  /** {@code listener} gets every completion, from one thread. */
  TrafficRun(
      RunSetup setup,
      LocalAccess localAccess,
      List<Audit> audits,
      long maxUpdateId,
      Consumer<Completion> listener) {
    this.setup = setup;
    this.localAccess = localAccess;
    options = setup.options();
    context = setup.context();
    plan = setup.plan();
    convergence = new ConvergenceDetector(plan.listClientSites());
    headOffice =
        new HeadOffice(
            context,
            audits,
            options.scenario == Scenario.MONTH_END ? MONTH_END_AUDIT_COUNT : 1,
            options.alternateAudits);
    tellers =
        new TellerDriver(context, plan, maxUpdateId, listener.andThen(this::recordCompletion));
  }

  /** Opens the tellers' connections and returns their number. */
  int connectTellers() throws InterruptedException {
    return tellers.connect();
  }

  /**
   * Sends even load from {@code startNanos} until the layout has converged, or {@code maxSeconds}.
   */
  BenchReport.WarmUp warmUp(long startNanos, int maxSeconds) throws InterruptedException {
    sleepUntil(startNanos, 0);
    convergence.setStart(startNanos);
    tellers.startArrivals();
    if (plan.hasClientsAt(0)) {
      headOffice.start();
    }
    progress.takeLine();
    int elapsedSeconds = 0;
    while (elapsedSeconds < maxSeconds
        && (elapsedSeconds < options.minWarmUpSeconds
            || convergence.summarize(elapsedSeconds).convergenceSeconds() == null)) {
      elapsedSeconds = Math.min(elapsedSeconds + ConvergenceDetector.WINDOW_SECONDS, maxSeconds);
      sleepUntil(startNanos, elapsedSeconds);
      printProgress(
          "warm-up",
          elapsedSeconds,
          "%d of %d sites local"
              .formatted(
                  convergence.countLocalSites(elapsedSeconds), plan.listClientSites().size()));
    }
    return convergence.summarize(elapsedSeconds);
  }

  Measurement measureTellers(BenchReport.WarmUp warmUp, long startNanos)
      throws InterruptedException {
    MeasurementCollector measured = new MeasurementCollector(setup, startNanos);
    collector = measured;
    tellers.beginMeasurement(startNanos);
    LinkCounters linksAtStart = readLinkCounters();
    ElectionCounters electionsAtStart = ElectionCounters.read(listOwnNodes());
    sleepUntil(startNanos, 0);
    localAccess.emulator().takeUsage();
    Duration cpuAtStart = ProcessMonitor.readOwnCpuTime();
    CompletableFuture<InterestRunner.Result> interestRun = startInterestRun();
    ClientFaults clientFaults = new ClientFaults(context, plan.schedule().hotSiteIndex());
    if (plan.hasClientFaults() && plan.hasClientsAt(plan.schedule().hotSiteIndex())) {
      clientFaults.start();
    }
    LayoutMonitor.Report layout;
    try (OutageRun _ = startOutage(measured.getTimeline());
        LayoutMonitor monitor =
            new LayoutMonitor(context.cluster(), getLayoutInterval(), startNanos)) {
      if (plan.hasClientsAt(0)) {
        monitor.start();
      }
      reportProgressUntilEnd(startNanos);
      headOffice.requestStop();
      tellers.stopArrivals();
      layout = monitor.stopAndSummarize();
    }
    double clientCores =
        ProcessMonitor.readOwnCpuTime().minus(cpuAtStart).toNanos()
            / (double) (System.nanoTime() - startNanos);
    EmulatorProbe.Usage emulator = localAccess.emulator().takeUsage();
    clientFaults.stop();
    tellers.stop();
    return measured.summarize(
        warmUp,
        findFaultInjector() == null ? "external" : options.describeFault(),
        layout,
        interestRun == null ? null : interestRun.join(),
        BenchReport.AuditTimes.summarize(headOffice.awaitExecutions(), startNanos),
        new BenchReport.Resources(
            processes.summarize(plan.duration()),
            readLinkCounters().subtractEarlier(linksAtStart),
            ElectionCounters.read(listOwnNodes()).subtractEarlier(electionsAtStart),
            tellers.getDispatchLagP99Millis(),
            tellers.getSendLagP99Millis(),
            clientCores,
            emulator));
  }

  /** Stops all other traffic first, so that the links carry only the audit's bytes. */
  Measurement measureAudits(BenchReport.WarmUp warmUp, List<Audit> audits)
      throws InterruptedException {
    headOffice.requestStop();
    List<AuditRunner.Execution> executions = new ArrayList<>(headOffice.awaitExecutions());
    tellers.stop();
    List<Audit> allAudits = new ArrayList<>(audits);
    allAudits.add(Audit.createTrialBalance(context.bank()));
    setup.output().println("measure  each audit by itself");
    long startNanos = System.nanoTime();
    try (AuditRunner runner = new AuditRunner(context, allAudits, _ -> Duration.ZERO, 0)) {
      executions.addAll(
          runner.measureAudits(
              options.auditRepeatCount, () -> readLinkCounters().sumStatementBytes()));
    }
    return new MeasurementCollector(setup, startNanos)
        .summarize(
            warmUp,
            "",
            null,
            null,
            BenchReport.AuditTimes.summarize(executions, startNanos),
            new BenchReport.Resources(
                List.of(), Map.of(), ElectionCounters.Counts.NONE, 0, 0, 0, null));
  }

  /** Returns null before the measurement. */
  OutageTimeline.@Nullable Events getOutageEvents() {
    MeasurementCollector measured = collector;
    return measured == null ? null : measured.getTimeline().getEvents();
  }

  @Override
  public void close() {
    tellers.close();
    headOffice.close();
  }

  private LinkCounters readLinkCounters() {
    return LinkCounters.read(context.cluster(), listOwnNodes());
  }

  private List<ClusterFile.Node> listOwnNodes() {
    return plan.listClientSites().stream()
        .flatMap(site -> context.cluster().sites().get(site).nodes().stream())
        .toList();
  }

  /** The views are queries too, so only the scenarios about the layout read them often. */
  private Duration getLayoutInterval() {
    return switch (options.scenario) {
      case SHIFT, SPIKES, REFERENCE -> Duration.ofSeconds(1);
      case STEADY, PAYDAY, OUTAGE, MONTH_END, HOT_KEYS, EMPLOYER, AUDITS -> Duration.ofSeconds(30);
    };
  }

  /** In {@code month-end}, the interest run begins after a third of the measurement. */
  private @Nullable CompletableFuture<InterestRunner.Result> startInterestRun() {
    if (options.scenario != Scenario.MONTH_END || !plan.hasClientsAt(0)) {
      return null;
    }
    return CompletableFuture.supplyAsync(
        () -> InterestRunner.postInterest(context, tellers::allocateUpdateId),
        CompletableFuture.delayedExecutor(
            plan.duration().toNanos() / 3, TimeUnit.NANOSECONDS, Thread::startVirtualThread));
  }

  /** Returns null in the scenarios without a fault. */
  private @Nullable OutageRun startOutage(OutageTimeline timeline) {
    if (options.scenario != Scenario.OUTAGE) {
      return null;
    }
    OutageRun run =
        new OutageRun(
            context,
            options.createOutagePlan(context.cluster(), plan.schedule()),
            timeline,
            findFaultInjector(),
            plan.hasClientsAt(plan.schedule().hotSiteIndex())
                || plan.hasClientsAt(plan.substituteSite()),
            setup.output());
    run.start();
    return run;
  }

  /** With one generator per site, the lost site's own generator injects the fault. */
  private @Nullable FaultInjector findFaultInjector() {
    return plan.hasClientsAt(plan.schedule().hotSiteIndex()) ? localAccess.faultInjector() : null;
  }

  private void recordCompletion(Completion completion) {
    progress.add(completion);
    MeasurementCollector measured = collector;
    if (measured == null) {
      convergence.add(completion);
    } else {
      measured.add(
          completion,
          options.alternateAudits ? headOffice.hasAuditedSince(completion.intendedNanos()) : null);
    }
  }

  private void reportProgressUntilEnd(long startNanos) throws InterruptedException {
    sampleProcesses();
    for (int elapsedSeconds = 0; elapsedSeconds < options.seconds; ) {
      elapsedSeconds =
          Math.min(elapsedSeconds + ConvergenceDetector.WINDOW_SECONDS, options.seconds);
      sleepUntil(startNanos, elapsedSeconds);
      sampleProcesses();
      long hotPercent =
          Math.round(100 * plan.schedule().getHotShare(TimeUnit.SECONDS.toNanos(elapsedSeconds)));
      printProgress(
          "measure",
          elapsedSeconds,
          options.scenario == Scenario.PAYDAY || options.scenario == Scenario.OUTAGE
              ? "%2d%% at %s".formatted(hotPercent, setup.getHotSiteName())
              : options.scenario.toString());
    }
  }

  private void sampleProcesses() {
    ClusterFile cluster;
    try {
      // A restart of a node rewrites its pid.
      cluster = ClusterFile.read(setup.clusterPath());
    } catch (IOException e) {
      cluster = context.cluster();
    }
    for (int site : plan.listClientSites()) {
      processes.sampleNodes(cluster.sites().get(site).nodes());
    }
  }

  private static void sleepUntil(long startNanos, int elapsedSeconds) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(
        startNanos + TimeUnit.SECONDS.toNanos(elapsedSeconds) - System.nanoTime());
  }

  private void printProgress(String phase, int elapsedSeconds, String status) {
    long violationCount = context.violations().getTotalCount();
    setup
        .output()
        .printf(
            "%s %4d s, %s | %s%s%n",
            phase,
            elapsedSeconds,
            status,
            progress.takeLine(),
            violationCount == 0 ? "" : " | " + violationCount + " WRONG ANSWERS");
    for (FailureCounts.Entry failure : context.failures().takeNewEntries()) {
      setup
          .output()
          .printf("         first SQLSTATE %s: %s%n", failure.sqlState(), failure.firstMessage());
    }
  }
}
