package dev.muro.bench;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.PageEvictor;
import dev.muro.bench.driver.AuditRunner;
import dev.muro.bench.driver.ClientFaults;
import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.FailureCounts;
import dev.muro.bench.driver.HeadOffice;
import dev.muro.bench.driver.PollingProbe;
import dev.muro.bench.driver.RunContext;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.driver.TellerDriver;
import dev.muro.bench.driver.TrafficPlan;
import dev.muro.bench.outage.FaultInjector;
import dev.muro.bench.outage.OutageRun;
import dev.muro.bench.outage.OutageTimeline;
import dev.muro.bench.report.AuditTimes;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.ConvergenceDetector;
import dev.muro.bench.report.ElectionCounters;
import dev.muro.bench.report.EmulatorProbe;
import dev.muro.bench.report.LayoutMonitor;
import dev.muro.bench.report.LinkCounters;
import dev.muro.bench.report.NodeStopwatch;
import dev.muro.bench.report.ProcessMonitor;
import dev.muro.bench.report.ProgressMeter;
import dev.muro.bench.report.ScenarioReport;
import dev.muro.bench.report.TimeBreakdown;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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
  private final LayoutMonitor layoutMonitor;
  private final @Nullable PollingProbe probe;
  private final @Nullable PageEvictor evictor;

  /** The audits that this process runs, with the trial balance. */
  private final List<Audit> allAudits;

  /**
   * The warm-up has a collector too, whose figures are discarded. Otherwise its code would be
   * loaded and compiled in the first measured seconds.
   */
  private volatile MeasurementCollector collector;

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
    convergence = new ConvergenceDetector(plan.listHomeSites());
    headOffice =
        new HeadOffice(
            context,
            audits,
            options.scenario == Scenario.MONTH_END ? MONTH_END_AUDIT_COUNT : 1,
            options.alternateAudits);
    tellers =
        new TellerDriver(context, plan, maxUpdateId, listener.andThen(this::recordCompletion));
    allAudits = new ArrayList<>(audits);
    if (plan.hasClientsAt(0)) {
      allAudits.add(Audit.createTrialBalance(context.bank()));
    }
    collector = new MeasurementCollector(setup, System.nanoTime());
    layoutMonitor = new LayoutMonitor(context.cluster(), getLayoutInterval());
    boolean usesProbe =
        plan.hasClientsAt(plan.schedule().hotSiteIndex())
            && options.usesProbe(Runtime.getRuntime().availableProcessors());
    probe = usesProbe ? new PollingProbe(context, plan, maxUpdateId) : null;
    evictor =
        options.evictSeconds == null
            ? null
            : new PageEvictor(setup.listOwnNodes(), Duration.ofSeconds(options.evictSeconds));
  }

  /**
   * Opens the tellers' connections and returns their number. Also starts the monitors, since a
   * node's first answer to each of their queries delays its tellers.
   */
  int connectTellers() throws InterruptedException {
    restartLayoutSampling(System.nanoTime());
    readLinkCounters();
    ElectionCounters.read(setup.listOwnNodes());
    localAccess.emulator().takeUsage();
    sampleProcesses();
    return tellers.connect();
  }

  /**
   * Sends even load from {@code startNanos} until the layout has converged, or {@code maxSeconds}.
   */
  BenchReport.WarmUp warmUp(long startNanos, int maxSeconds) throws InterruptedException {
    sleepUntil(startNanos, 0);
    convergence.setStart(startNanos);
    tellers.startArrivals();
    if (probe != null) {
      probe.start();
    }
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
      sampleProcesses();
      printProgress(
          "warm-up",
          elapsedSeconds,
          "%d of %d sites local"
              .formatted(convergence.countLocalSites(elapsedSeconds), plan.listHomeSites().size()));
    }
    return convergence.summarize(elapsedSeconds);
  }

  Measurement measureTellers(BenchReport.WarmUp warmUp, long startNanos)
      throws InterruptedException {
    MeasurementCollector measured = new MeasurementCollector(setup, startNanos);
    collector = measured;
    tellers.beginMeasurement(startNanos);
    restartLayoutSampling(startNanos);
    LinkCounters linksAtStart = readLinkCounters();
    ElectionCounters electionsAtStart = ElectionCounters.read(setup.listOwnNodes());
    sleepUntil(startNanos, 0);
    localAccess.emulator().takeUsage();
    Duration cpuAtStart = ProcessMonitor.readOwnCpuTime();
    ScenarioTasks tasks =
        new ScenarioTasks(
            setup, tellers::allocateUpdateId, localAccess.faultInjector(), startNanos);
    tasks.start();
    ClientFaults clientFaults = new ClientFaults(context, plan.schedule().hotSiteIndex());
    if (plan.hasClientFaults() && plan.hasClientsAt(plan.schedule().hotSiteIndex())) {
      clientFaults.start();
    }
    LayoutMonitor.Report layout;
    List<TimeBreakdown.NodeTime> nodeTimes;
    try (OutageRun _ = startOutage(measured.getTimeline())) {
      nodeTimes = runUntilEnd(startNanos);
      layout = plan.hasClientsAt(0) ? layoutMonitor.stopAndSummarize() : null;
    }
    double clientCores =
        ProcessMonitor.readOwnCpuTime().minus(cpuAtStart).toNanos()
            / (double) (System.nanoTime() - startNanos);
    EmulatorProbe.Usage emulator = localAccess.emulator().takeUsage();
    clientFaults.stop();
    tellers.stop();
    return measured.summarize(
        warmUp,
        probe == null ? null : measured.summarizeProbe(probe.stopAndListCompletions()),
        options.scenario == Scenario.OUTAGE ? describeFault() : "",
        layout,
        tasks.awaitResult(),
        AuditTimes.summarize(
            allAudits,
            headOffice.awaitExecutions(),
            startNanos,
            startNanos + plan.duration().toNanos()),
        new BenchReport.Resources(
            processes.summarize(plan.duration()),
            readLinkCounters().subtractEarlier(linksAtStart),
            ElectionCounters.read(setup.listOwnNodes()).subtractEarlier(electionsAtStart),
            tellers.getDispatchLagP99Millis(),
            tellers.getSendLagP99Millis(),
            clientCores,
            emulator),
        nodeTimes);
  }

  /** Times each audit by itself. The traffic of all sites must have stopped. */
  Measurement addIdleAuditTimes(Measurement measurement) {
    return measurement.withIdleAuditTimes(runIdleAudits(() -> 0));
  }

  private List<AuditRunner.Execution> runIdleAudits(LongSupplier wideAreaBytes) {
    if (allAudits.isEmpty() || options.auditRepeatCount == 0) {
      return List.of();
    }
    setup.output().println("measure  each audit by itself");
    try (AuditRunner runner = new AuditRunner(context, allAudits, _ -> Duration.ZERO, 0)) {
      return runner.measureAudits(options.auditRepeatCount, wideAreaBytes);
    }
  }

  /** Stops all other traffic first, so that the links carry only the audit's bytes. */
  Measurement measureAudits(BenchReport.WarmUp warmUp) throws InterruptedException {
    headOffice.requestStop();
    headOffice.awaitExecutions();
    tellers.stop();
    layoutMonitor.stopAndSummarize();
    long startNanos = System.nanoTime();
    List<AuditRunner.Execution> executions =
        runIdleAudits(() -> readLinkCounters().sumStatementBytes());
    return new MeasurementCollector(setup, startNanos)
        .summarize(
            warmUp,
            null,
            "",
            null,
            ScenarioReport.Tasks.NONE,
            AuditTimes.summarize(allAudits, executions, startNanos, System.nanoTime()),
            new BenchReport.Resources(
                List.of(), Map.of(), ElectionCounters.Counts.NONE, 0, 0, 0, null),
            List.of())
        .withIdleAuditTimes(executions);
  }

  OutageTimeline.@Nullable Events getOutageEvents() {
    return collector.getTimeline().getEvents();
  }

  @Override
  public void close() {
    tellers.close();
    headOffice.close();
    layoutMonitor.close();
    if (probe != null) {
      probe.close();
    }
    if (evictor != null) {
      evictor.close();
    }
  }

  private void restartLayoutSampling(long startNanos) {
    if (plan.hasClientsAt(0)) {
      layoutMonitor.restartSampling(startNanos);
    }
  }

  private LinkCounters readLinkCounters() {
    return LinkCounters.read(context.cluster(), setup.listOwnNodes());
  }

  /** The views are queries too, so only the scenarios about the layout read them often. */
  private Duration getLayoutInterval() {
    return switch (options.scenario) {
      case SHIFT, SPIKES, REFERENCE -> Duration.ofSeconds(1);
      default -> Duration.ofSeconds(30);
    };
  }

  /** Returns null in the scenarios without a fault. */
  private @Nullable OutageRun startOutage(OutageTimeline timeline) {
    if (options.scenario != Scenario.OUTAGE) {
      return null;
    }
    OutageRun run =
        new OutageRun(
            context,
            createOutagePlan(),
            timeline,
            findFaultInjector(),
            plan.hasClientsAt(plan.schedule().hotSiteIndex())
                || plan.hasClientsAt(plan.substituteSite()),
            setup.output());
    run.startRouting();
    if (plan.hasClientsAt(plan.schedule().hotSiteIndex())) {
      run.scheduleFault();
    }
    return run;
  }

  private OutageRun.Plan createOutagePlan() {
    return options.createOutagePlan(
        context.cluster(), plan.schedule(), localAccess.faultInjector());
  }

  /**
   * Returns null if the fault must come from outside. With one generator per site, the lost site's
   * own generator injects it.
   */
  private @Nullable FaultInjector findFaultInjector() {
    FaultInjector injector = localAccess.faultInjector();
    OutageRun.Plan outage = createOutagePlan();
    return injector != null
            && plan.hasClientsAt(outage.siteIndex())
            && injector.supportsFault(outage.kind(), outage.target())
        ? injector
        : null;
  }

  private String describeFault() {
    return findFaultInjector() == null
        ? "external"
        : createOutagePlan().kind() + (options.losesOneNode ? " of one node" : "");
  }

  private void recordCompletion(Completion completion) {
    progress.add(completion);
    convergence.add(completion);
    collector.add(
        completion,
        options.alternateAudits ? headOffice.hasAuditedSince(completion.intendedNanos()) : null);
  }

  /**
   * Prints the progress of the measurement, and stops the arrivals and audits at its end. Returns
   * where the nodes spent their time from the peak on.
   */
  private List<TimeBreakdown.NodeTime> runUntilEnd(long startNanos) throws InterruptedException {
    NodeStopwatch stopwatch = null;
    processes.discardSamples();
    sampleProcesses();
    for (int elapsedSeconds = 0; elapsedSeconds < options.getSeconds(); ) {
      if (stopwatch == null
          && TimeUnit.SECONDS.toNanos(elapsedSeconds) >= plan.schedule().peakStartNanos()) {
        stopwatch = new NodeStopwatch(setup.listOwnNodes());
      }
      elapsedSeconds =
          Math.min(elapsedSeconds + ConvergenceDetector.WINDOW_SECONDS, options.getSeconds());
      sleepUntil(startNanos, elapsedSeconds);
      if (elapsedSeconds == options.getSeconds()) {
        // Before the sample, which may wait for a silent node.
        headOffice.requestStop();
        tellers.stopArrivals();
      }
      sampleProcesses();
      printProgress(
          "measure", elapsedSeconds, describeLoad(TimeUnit.SECONDS.toNanos(elapsedSeconds)));
    }
    return stopwatch == null ? List.of() : stopwatch.measureNodes();
  }

  private String describeLoad(long elapsedNanos) {
    String hotShare =
        "%2d%% at %s"
            .formatted(
                Math.round(100 * plan.schedule().getHotShare(elapsedNanos)),
                setup.getHotSiteName());
    return switch (options.scenario) {
      case PAYDAY, OUTAGE, RESTART, PAYROLL -> hotShare;
      case CAPACITY, OVERLOAD ->
          "%s, and %,.0f/s more".formatted(hotShare, plan.surge().getRate(elapsedNanos - 1));
      case BURST ->
          "%s, %.1f times the rate"
              .formatted(hotShare, plan.schedule().getRateFactor(elapsedNanos));
      default -> options.scenario.toString();
    };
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
