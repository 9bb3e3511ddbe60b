package dev.muro.check;

import dev.muro.check.fault.FaultKind;
import dev.muro.check.ledger.TransferForm;
import dev.muro.check.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code muro check}, other than the cluster's location. */
public final class CheckOptions {
  @Option(names = "--seconds", paramLabel = "N", description = "Duration of the load (120).")
  int seconds = 120;

  @Option(names = "--seed", paramLabel = "S", description = "Seed of the load and the faults (1).")
  long seed = 1;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      arity = "0..1",
      description =
          "Any of ${COMPLETION-CANDIDATES} (all but outage-restart)."
              + " Without a value: no faults.")
  @Nullable List<FaultKind> faults;

  @Option(names = "--workers", paramLabel = "N", description = "Busy clients per site (8).")
  int workersPerSite = 8;

  @Option(
      names = "--workloads",
      paramLabel = "NAME",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES} (core, ledger, interruptions).")
  List<Workload> workloads = List.of(Workload.CORE, Workload.LEDGER, Workload.INTERRUPTIONS);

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
      description = "Allowed error of a stale read's timestamp against this host's clock (100).")
  int clockToleranceMillis = 100;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write the history as JSON. That of a failed run is always written.")
  @Nullable Path historyPath;

  boolean usesLedger() {
    return workloads.stream().anyMatch(workload -> workload != Workload.CORE);
  }

  /** Returns the faults to inject, and fails on an invalid option. */
  List<FaultKind> resolveFaults(int siteCount, boolean canInject) {
    if (seconds < 1
        || workersPerSite < 1
        || tellersPerSite < 1
        || postingCount < 1
        || clockToleranceMillis < 0) {
      throw new IllegalArgumentException(
          "--seconds, --workers, --tellers and --postings must be positive, and"
              + " --clock-tolerance-ms not negative");
    }
    if (faults == null) {
      return List.of(FaultKind.values()).stream()
          .filter(kind -> kind != FaultKind.OUTAGE_RESTART)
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
