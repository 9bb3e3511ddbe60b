package dev.muro.bench;

import dev.muro.bench.bank.BankParameters;
import dev.muro.bench.bank.IdLayout;
import dev.muro.bench.bank.LoadOrder;
import dev.muro.bench.bank.Profile;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.LayoutMode;
import dev.muro.bench.driver.LoadSchedule;
import dev.muro.bench.driver.ReadForm;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.driver.Surge;
import dev.muro.bench.driver.TrafficPlan;
import dev.muro.bench.driver.TransferForm;
import dev.muro.bench.driver.TransferKeys;
import dev.muro.bench.outage.FaultInjector;
import dev.muro.bench.outage.FaultKind;
import dev.muro.bench.outage.OutageRun;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The settings of a run. Picocli fills the fields; a Java caller assigns them. Null means the
 * profile's value.
 */
public final class BenchOptions implements Cloneable {
  /** With fewer sites, the loss of one takes a majority, and spikes cannot alternate. */
  private static final int MIN_SITE_COUNT = 3;

  private static final int DEFAULT_SECONDS = 120;

  /** Gives ramps of 30 s, and holds a burst or an overload for 60 s. */
  private static final int DEFAULT_BURST_SECONDS = 180;

  private static final int DEFAULT_RESTART_SECONDS = 300;
  private static final int OVERLOAD_CONNECTION_COUNT = 10_000;
  private static final int OVERLOAD_FACTOR = 3;

  /** With fewer cores, the probe would take one from the tellers, the emulator or the nodes. */
  private static final int MIN_CORES_FOR_PROBE = 8;

  private static final int MIN_SITE_GENERATOR_CORES_FOR_PROBE = 4;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "SCENARIO",
      description = "${COMPLETION-CANDIDATES}.")
  public Scenario scenario = Scenario.PAYDAY;

  @Option(names = "--profile", description = "${COMPLETION-CANDIDATES}. Default: demo.")
  public Profile profile = Profile.DEMO;

  @Option(
      names = "--ids",
      description =
          "clustered or scattered: whether identifiers follow regions. Default: clustered.")
  public IdLayout idLayout = IdLayout.CLUSTERED;

  @Option(
      names = "--seed",
      description = "Seed of the data, the traffic and the hot site. Default: ${DEFAULT-VALUE}.")
  public long seed = 1;

  @Option(
      names = "--seconds",
      description =
          "Measured time, after the warm-up. Default: 120; 180 for burst and overload; 300 for restart.")
  public @Nullable Integer seconds;

  @Option(names = "--rate", description = "Teller operations per second, over all sites.")
  public @Nullable Integer operationsPerSecond;

  @Option(
      names = "--update-rate",
      description =
          "Peak updates per second that reference and employer add. Default: ${DEFAULT-VALUE}.")
  public int peakUpdateRate = 4_000;

  @Option(
      names = "--connections",
      description =
          "Teller connections over all sites. Default: by the peak rate; 10,000 in overload.")
  public @Nullable Integer connectionCount;

  @Option(
      names = "--transfer-keys",
      description = "local or global: where a transfer's key is unique. Default: local.")
  public TransferKeys transferKeys = TransferKeys.LOCAL;

  @Option(names = "--transfer-form", description = "${COMPLETION-CANDIDATES}. Default: plain.")
  public TransferForm transferForm = TransferForm.PLAIN;

  @Option(names = "--read-form", description = "${COMPLETION-CANDIDATES}. Default: prepared.")
  public ReadForm readForm = ReadForm.PREPARED;

  @Option(
      names = "--capacity",
      description =
          "In overload, the hot site's capacity in operations per second. Default: a run of capacity measures it first.")
  public @Nullable Integer capacity;

  @Option(
      names = "--sequence-cache",
      description = "CACHE of the procedure form's identity key; 1 orders it. Default: 100.")
  public long sequenceCacheSize = 100;

  @Option(names = "--home-payees", description = "In employer, pay only the employer's own region.")
  public boolean paysHomeRegion;

  @Option(
      names = "--overdraft-percent",
      description = "In employer, the share of payments that must be declined. Default: 0.")
  public int overdraftPercent;

  @Option(
      names = "--regions",
      paramLabel = "N",
      description =
          "Only the first N sites have a region, so that shift can use a site that joined after the load. Default: all.")
  public @Nullable Integer regionCount;

  @Option(names = "--customers", description = "Number of customers.")
  public @Nullable Integer customerCount;

  @Option(names = "--accounts", description = "Number of accounts.")
  public @Nullable Integer accountCount;

  @Option(names = "--history-rows", description = "Number of generated rows in transactions.")
  public @Nullable Long historyRowCount;

  @Option(
      names = "--history-months",
      description = "Months that the history spans. Default: ${DEFAULT-VALUE}.")
  public int historyMonths = 24;

  @Option(names = "--document-bytes", description = "Size of each document column.")
  public @Nullable Integer documentBytes;

  @Option(
      names = "--posting-document-bytes",
      description = "Size of the document of each new posting. Default: --document-bytes.")
  public @Nullable Integer postingDocumentBytes;

  @Option(
      names = "--load-order",
      description =
          "account, month or range: the order in which the history is loaded. Default: account.")
  public LoadOrder loadOrder = LoadOrder.ACCOUNT;

  @Option(
      names = "--evict-seconds",
      paramLabel = "N",
      description = "Drop the nodes' files from the page cache every N seconds.")
  public @Nullable Integer evictSeconds;

  @Option(
      names = "--min-warm-up-seconds",
      description = "Shortest warm-up. Default: ${DEFAULT-VALUE}.")
  public int minWarmUpSeconds = 20;

  @Option(
      names = "--max-warm-up-seconds",
      description =
          "Measure after this time even if the layout has not converged. Default: ${DEFAULT-VALUE}.")
  public int maxWarmUpSeconds = 300;

  @Option(
      names = "--load-connections",
      description =
          "Parallel COPY connections per loading site. Default: 8; 4 for the profiles region and deep; 1 with --site.")
  public @Nullable Integer loadConnectionCount;

  @Option(
      names = "--site",
      description = "Be this site's generator: load its region and send its share of the traffic.")
  @Nullable String siteName;

  @Option(
      names = "--load-at-head-office",
      description =
          "With --site or the profiles region and deep, load all regions through the head office.")
  boolean loadsAtHeadOffice;

  @Option(names = "--reload", description = "Drop the tables of an earlier run and load again.")
  public boolean reload;

  @Option(names = "--no-audits", description = "Run no audits, only trial balances.")
  public boolean skipAudits;

  @Option(
      names = "--probe",
      negatable = true,
      description =
          "Also time home reads at the hot site from a thread that polls on a core of its own."
              + " Default: with 8 cores, or 4 with --site.")
  public @Nullable Boolean probeRequested;

  @Option(
      names = "--alternate-audits",
      description = "Pause after each audit, and report tellers with and without audits.")
  public boolean alternateAudits;

  @Option(
      names = "--audit-repeats",
      description =
          "Executions of each audit without other traffic; 0 skips them. Default: ${DEFAULT-VALUE}.")
  public int auditRepeatCount = 3;

  @Option(
      names = "--shift-site",
      description = "The site that takes over in shift. Default: the farthest regional one.")
  public @Nullable String shiftSiteName;

  @Option(names = "--hot-site", description = "The site with the peak. Default: from the seed.")
  public @Nullable String hotSiteName;

  @Option(
      names = "--hot-rate",
      description =
          "The hot site's operations per second at the peak, while the other sites keep their rates. Default: 60%% of --rate moves there; 20,400 for the profile deep without --rate.")
  public @Nullable Integer hotOperationsPerSecond;

  @Option(
      names = "--fault",
      description =
          "pause, partition or kill: how outage loses the hot site."
              + " Default: pause, or partition if it has nodes on other hosts.")
  public @Nullable FaultKind faultKind;

  @Option(
      names = "--client-faults",
      description = "Leave an auditor's transaction open, and let tellers time out and disconnect.")
  public boolean hasClientFaults;

  @Option(names = "--one-node", description = "In outage, lose only the hot site's first node.")
  public boolean losesOneNode;

  @Option(
      names = "--outage-seconds",
      description = "How long the hot site stays lost. Default: a third of --seconds.")
  public @Nullable Integer outageSeconds;

  @Option(
      names = "--layout",
      description =
          "joint, static, sequential or replicate-hot. Default: the cluster's present mode.")
  public @Nullable LayoutMode layoutMode;

  @Option(
      names = "--latency-log",
      paramLabel = "FILE",
      description = "Also write each operation's times as CSV, those of the warm-up included.")
  public @Nullable Path latencyLogPath;

  @Override
  public BenchOptions clone() {
    try {
      return (BenchOptions) super.clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  void validateRanges() {
    requireAtLeast("--outage-seconds", Objects.requireNonNullElse(outageSeconds, 1), 1);
    requireAtLeast("--seconds", getSeconds(), 1);
    if (overdraftPercent < 0 || overdraftPercent > 100) {
      throw new IllegalArgumentException(
          "--overdraft-percent is %d but must be between 0 and 100".formatted(overdraftPercent));
    }
    requireAtLeast("--capacity", Objects.requireNonNullElse(capacity, 1), 1);
    requireAtLeast("--evict-seconds", Objects.requireNonNullElse(evictSeconds, 1), 1);
    requireAtLeast(
        "--posting-document-bytes", Objects.requireNonNullElse(postingDocumentBytes, 0), 0);
    if (siteName != null
        && (scenario == Scenario.RESTART || (scenario == Scenario.OVERLOAD && capacity == null))) {
      throw new IllegalArgumentException(
          "restart cannot run with --site, and overload then needs --capacity");
    }
    if (scenario == Scenario.PAYROLL && transferKeys == TransferKeys.GLOBAL) {
      throw new IllegalArgumentException("payroll cannot run with --transfer-keys global");
    }
    requireAtLeast("--update-rate", peakUpdateRate, 1);
    requireAtLeast("--audit-repeats", auditRepeatCount, scenario == Scenario.AUDITS ? 1 : 0);
    if (Boolean.TRUE.equals(probeRequested) && !supportsProbe()) {
      throw new IllegalArgumentException("--probe cannot run in the scenario " + scenario);
    }
    requireAtLeast("--connections", Objects.requireNonNullElse(connectionCount, 1), 1);
    requireAtLeast("--rate", getOperationsPerSecond(), 1);
    requireAtLeast("--load-connections", getLoadConnectionCount(1), 1);
    if (siteName != null
        && (alternateAudits || latencyLogPath != null || scenario == Scenario.AUDITS)) {
      throw new IllegalArgumentException(
          "--alternate-audits, --latency-log and the audits scenario cannot run with --site");
    }
    requireAtLeast("--min-warm-up-seconds", minWarmUpSeconds, 0);
    requireAtLeast("--max-warm-up-seconds", maxWarmUpSeconds, 0);
  }

  private static void requireAtLeast(String option, int value, int minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s is %d but must be at least %d".formatted(option, value, minimum));
    }
  }

  /** Returns whether a single generator loads each region through its own site, as with --site. */
  boolean loadsThroughEachSite() {
    return (profile == Profile.REGION || profile == Profile.DEEP) && !loadsAtHeadOffice;
  }

  /** Returns the connections for each of this process's {@code shareCount} shares. */
  int getLoadConnectionCount(int shareCount) {
    int localCount = shareCount == 1 ? 8 : 4;
    return Objects.requireNonNullElse(
        loadConnectionCount, siteName == null || loadsAtHeadOffice ? localCount : 1);
  }

  int getSeconds() {
    return Objects.requireNonNullElse(
        seconds,
        switch (scenario) {
          case BURST, OVERLOAD -> DEFAULT_BURST_SECONDS;
          case RESTART -> DEFAULT_RESTART_SECONDS;
          default -> DEFAULT_SECONDS;
        });
  }

  /**
   * Returns whether the hot site's generator, which may use {@code coreCount} cores, runs the
   * probe.
   */
  boolean usesProbe(int coreCount) {
    int minCoreCount = siteName == null ? MIN_CORES_FOR_PROBE : MIN_SITE_GENERATOR_CORES_FOR_PROBE;
    return supportsProbe() && Objects.requireNonNullElse(probeRequested, coreCount >= minCoreCount);
  }

  /** The probe needs tellers whose home is the hot site throughout the measurement. */
  private boolean supportsProbe() {
    return scenario != Scenario.OUTAGE && scenario != Scenario.SHIFT && scenario != Scenario.AUDITS;
  }

  public int getOperationsPerSecond() {
    return Objects.requireNonNullElse(operationsPerSecond, profile.operationsPerSecond);
  }

  TrafficPlan createTrafficPlan(ClusterFile cluster) {
    List<String> siteNames = cluster.sites().stream().map(ClusterFile.Site::name).toList();
    BankParameters bank = createBankParameters(siteNames.size());
    List<String> regionNames = siteNames.subList(0, bank.regionCount());
    if (scenario == Scenario.OUTAGE || scenario == Scenario.SHIFT || scenario == Scenario.SPIKES) {
      requireAtLeast("the site count of " + scenario, siteNames.size(), MIN_SITE_COUNT);
    }
    Duration duration = Duration.ofSeconds(getSeconds());
    LoadSchedule schedule = LoadSchedule.create(scenario, regionNames.size(), seed, duration);
    if (hotSiteName != null) {
      schedule = schedule.withHotSite(findSiteIndex("--hot-site", hotSiteName, regionNames));
    }
    Integer hotRate =
        hotOperationsPerSecond == null && operationsPerSecond == null && scenario.hasPeak()
            ? profile.findHotRate()
            : hotOperationsPerSecond;
    if (hotRate != null) {
      requireAtLeast("--hot-rate", hotRate, 1);
      requireAtLeast("the site count for --hot-rate", regionNames.size(), 2);
      schedule = schedule.withHotRate((double) hotRate / getOperationsPerSecond());
    }
    List<Integer> guestSites =
        scenario == Scenario.SHIFT && shiftSiteName != null
            ? List.of(findSiteIndex("--shift-site", shiftSiteName, siteNames))
            : TrafficPlan.listDistantSites(cluster, schedule.hotSiteIndex());
    return new TrafficPlan(
        scenario,
        schedule,
        siteNames.size(),
        duration,
        getOperationsPerSecond(),
        peakUpdateRate,
        guestSites,
        cluster.findNearestSite(schedule.hotSiteIndex()),
        transferKeys,
        transferForm,
        readForm,
        Objects.requireNonNullElse(postingDocumentBytes, bank.documentBytes()),
        createSurge(schedule, duration),
        new TrafficPlan.Payroll(paysHomeRegion, overdraftPercent / 100.0),
        hasClientFaults,
        connectionCount == null && scenario == Scenario.OVERLOAD
            ? Integer.valueOf(OVERLOAD_CONNECTION_COUNT)
            : connectionCount,
        siteName == null ? null : findSiteIndex("--site", siteName, siteNames));
  }

  /** An overload lasts a third of the run, and is followed by a quarter at payday's rate. */
  private Surge createSurge(LoadSchedule schedule, Duration duration) {
    double peakRate = schedule.getPeakRateFactor() * getOperationsPerSecond();
    long runNanos = duration.toNanos();
    if (scenario == Scenario.CAPACITY) {
      return new Surge(
          schedule.peakStartNanos(), runNanos, 0, (LoadSchedule.BURST_FACTOR - 1) * peakRate);
    }
    if (scenario != Scenario.OVERLOAD || capacity == null) {
      return Surge.NONE;
    }
    double addedRate = Math.max(0, (double) OVERLOAD_FACTOR * capacity - peakRate);
    return new Surge(runNanos / 12 * 5, runNanos / 12 * 9, addedRate, addedRate);
  }

  private static int findSiteIndex(String option, String siteName, List<String> siteNames) {
    if (!siteNames.contains(siteName)) {
      throw new IllegalArgumentException(
          "%s is %s but must be one of %s".formatted(option, siteName, siteNames));
    }
    return siteNames.indexOf(siteName);
  }

  /** The fault begins a twelfth of the run into the peak. */
  OutageRun.Plan createOutagePlan(
      ClusterFile cluster, LoadSchedule schedule, @Nullable FaultInjector injector) {
    ClusterFile.Site site = cluster.sites().get(schedule.hotSiteIndex());
    Duration run = Duration.ofSeconds(getSeconds());
    String target = losesOneNode ? site.nodes().getFirst().name() : site.name();
    boolean canPause = injector == null || injector.supportsFault(FaultKind.PAUSE, target);
    return new OutageRun.Plan(
        schedule.hotSiteIndex(),
        target,
        Objects.requireNonNullElse(faultKind, canPause ? FaultKind.PAUSE : FaultKind.PARTITION),
        run.dividedBy(12).plusNanos(schedule.peakStartNanos()),
        outageSeconds == null ? run.dividedBy(3) : Duration.ofSeconds(outageSeconds));
  }

  public BankParameters createBankParameters(int siteCount) {
    if (regionCount != null && (regionCount < 1 || regionCount > siteCount)) {
      throw new IllegalArgumentException(
          "--regions is %d but must be between 1 and the site count %d"
              .formatted(regionCount, siteCount));
    }
    return new BankParameters(
        seed,
        idLayout,
        Objects.requireNonNullElse(regionCount, siteCount),
        Objects.requireNonNullElse(customerCount, profile.customerCount),
        Objects.requireNonNullElse(accountCount, profile.accountCount),
        Objects.requireNonNullElse(historyRowCount, profile.historyRowCount),
        historyMonths,
        Objects.requireNonNullElse(documentBytes, profile.documentBytes));
  }
}
