package dev.muro.check;

import dev.muro.check.fault.FaultKind;
import dev.muro.check.ledger.TransferForm;
import dev.muro.check.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code muro check}, other than the cluster's location. */
public final class CheckOptions {
  private static final int FAULT_FREE_SECONDS = 120;
  private static final int LOCAL_CLOCK_TOLERANCE_MILLIS = 5;
  private static final int REMOTE_CLOCK_TOLERANCE_MILLIS = 100;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Duration of the load (one round of the faults; 120 without faults).")
  @Nullable Integer seconds;

  @Option(names = "--seed", paramLabel = "S", description = "Seed of the load and the faults (1).")
  long seed = 1;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      arity = "0..1",
      description = "Any of ${COMPLETION-CANDIDATES} (all). Without a value: no faults.")
  @Nullable List<FaultKind> faults;

  @Option(names = "--workers", paramLabel = "N", description = "Busy clients per site (8).")
  int workersPerSite = 8;

  @Option(
      names = "--workloads",
      paramLabel = "NAME",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES} (all).")
  List<Workload> workloads = List.of(Workload.values());

  @Option(names = "--tellers", paramLabel = "N", description = "Ledger clients per site (2).")
  int tellersPerSite = 2;

  @Option(
      names = "--postings",
      paramLabel = "N",
      description = "Postings that the ledger starts with (20000).")
  int postingCount = 20_000;

  @Option(
      names = "--transfer-forms",
      paramLabel = "FORM",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES} (all), for the ledger.")
  List<TransferForm> transferForms = List.of(TransferForm.values());

  @Option(
      names = "--clock-tolerance-ms",
      paramLabel = "N",
      description =
          "Allowed error of a stale read's timestamp against this host's clock"
              + " (5 with --dir, 100 with --cluster).")
  @Nullable Integer clockToleranceMillis;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write the history as JSON. That of a failed run is always written.")
  @Nullable Path historyPath;

  Duration getFaultFreeDuration() {
    return Duration.ofSeconds(Objects.requireNonNullElse(seconds, FAULT_FREE_SECONDS));
  }

  /** Returns whether another fault starts, {@code elapsedMicros} into the load. */
  boolean isFaultDue(long elapsedMicros, boolean isFirstRound) {
    return seconds == null ? isFirstRound : elapsedMicros < seconds * 1_000_000L;
  }

  Duration resolveClockTolerance(boolean isLocalCluster) {
    return Duration.ofMillis(
        Objects.requireNonNullElse(
            clockToleranceMillis,
            isLocalCluster ? LOCAL_CLOCK_TOLERANCE_MILLIS : REMOTE_CLOCK_TOLERANCE_MILLIS));
  }

  boolean usesLedger() {
    return workloads.stream()
        .anyMatch(workload -> workload != Workload.CORE && workload != Workload.QUEUE);
  }

  /** Returns the faults to inject, and fails on an invalid option. */
  List<FaultKind> resolveFaults(int siteCount, boolean canInject) {
    if ((seconds != null && seconds < 1)
        || workersPerSite < 1
        || tellersPerSite < 1
        || postingCount < 1
        || (clockToleranceMillis != null && clockToleranceMillis < 0)) {
      throw new IllegalArgumentException(
          "--seconds, --workers, --tellers and --postings must be positive, and"
              + " --clock-tolerance-ms not negative");
    }
    if (faults == null) {
      return List.of(FaultKind.values()).stream()
          .filter(kind -> canInject && kind.getMinSiteCount() <= siteCount)
          .toList();
    }
    for (FaultKind kind : faults) {
      if (!canInject) {
        throw new IllegalArgumentException("--faults needs --dir; --cluster injects no faults");
      }
      if (kind.getMinSiteCount() > siteCount) {
        throw new IllegalArgumentException(
            "fault %s needs %d sites; the cluster has %d"
                .formatted(kind, kind.getMinSiteCount(), siteCount));
      }
    }
    return faults;
  }
}
