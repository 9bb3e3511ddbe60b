package dev.muro.bench.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.muro.bench.driver.InterestRunner;
import dev.muro.bench.driver.MonthRemover;
import dev.muro.bench.driver.PayrollRunner;
import dev.muro.bench.outage.OutageReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What only some scenarios measure. Each component is null or empty in the others.
 *
 * @param remoteCommitSteps over all updates of {@code rates}, the sites besides the leader's that
 *     held a copy or a read lease at the time
 * @param surge the hot site in {@code capacity} and {@code overload}; otherwise empty
 */
public record ScenarioReport(
    @Nullable Shift shift,
    @Nullable Long remoteCommitSteps,
    @JsonUnwrapped Tasks tasks,
    List<SurgeStatistics.Window> surge) {
  /** The results of the work beside the tellers. */
  public record Tasks(
      MonthRemover.@Nullable Result monthRemoval,
      InterestRunner.@Nullable Result interestRun,
      List<PayrollRunner.Result> payrolls,
      @Nullable Restart restart) {
    public static final Tasks NONE = new Tasks(null, null, List.of(), null);

    /** Returns whether all tasks have done their work. */
    boolean hasSucceeded() {
      return (monthRemoval == null || monthRemoval.failure() == null)
          && (interestRun == null || interestRun.failure() == null)
          && payrolls.stream().allMatch(PayrollRunner.Result::committed)
          && (restart == null || restart.failure() == null);
    }
  }

  /** A rolling restart, in seconds of the measurement. {@code failure} is null after a success. */
  public record Restart(double startSeconds, double endSeconds, @Nullable String failure) {}

  /**
   * The times from the shift to home latency, each null if it was not reached.
   *
   * @param regionShareMoved the bytes copied until then, or until the end, by the region's size
   */
  public record Shift(
      String site,
      @Nullable Double homeReadsSeconds,
      @Nullable Double homeTransfersSeconds,
      @Nullable Double regionShareMoved) {
    /** Summarizes a shift to {@code site} that began {@code startSeconds} into the measurement. */
    public static Shift summarize(
        String site,
        OutageReport.Phase phase,
        double startSeconds,
        int regionCount,
        LayoutMonitor.@Nullable Report layout) {
      Double reads = phase.homeReadsSeconds();
      Double transfers = phase.homeTransfersSeconds();
      Double share = null;
      if (layout != null) {
        double endSeconds =
            startSeconds
                + (reads == null || transfers == null
                    ? phase.seconds()
                    : Math.max(reads, transfers));
        LayoutMonitor.Sample first = findSample(layout, startSeconds - 1);
        share =
            (double) (findSample(layout, endSeconds).bytesCopied() - first.bytesCopied())
                * regionCount
                / Math.max(1, first.storedBytes());
      }
      return new Shift(site, reads, transfers, share);
    }
  }

  /** Weighs each second's updates of {@code rates} by the layout of that second. */
  public static long countRemoteCommitSteps(
      List<BenchReport.Second> timeline, LayoutMonitor.Report layout) {
    return Math.round(
        timeline.stream()
            .mapToDouble(
                second ->
                    second.referenceUpdateCount()
                        * (findSample(layout, (double) second.second())
                                .commitSitesByTable()
                                .getOrDefault("rates", 1.0)
                            - 1))
            .sum());
  }

  /** Returns the first sample from {@code seconds} on, or else the last one. */
  static LayoutMonitor.Sample findSample(LayoutMonitor.Report layout, double seconds) {
    return layout.samples().stream()
        .filter(sample -> sample.seconds() >= seconds)
        .findFirst()
        .orElse(layout.samples().getLast());
  }
}
