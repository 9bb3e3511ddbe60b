package dev.muro.bench.report;

import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.OperationClass;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Judges from client latency whether the layout has converged: at every site, home reads and home
 * transfers make no avoidable wide-area round trip. Thread-safe.
 */
public final class ConvergenceDetector {
  /** Below the shortest wide-area round trip, 20 ms, and above the noise of a busy machine. */
  private static final long LOCAL_EXCESS_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /**
   * Lower than 1 because a read can wait for a cross-region transfer, or for a garbage collection.
   */
  public static final double MIN_LOCAL_READ_SHARE = 0.95;

  /** Lower again because transfers also wait for locks and for fsync. */
  public static final double MIN_LOCAL_TRANSFER_SHARE = 0.8;

  private static final int REQUIRED_WINDOW_COUNT = 2;

  /** The length of the windows in which operations are judged, by the time at which they end. */
  public static final int WINDOW_SECONDS = 5;

  private record Key(long windowIndex, int site, OperationClass operationClass) {}

  private final List<Integer> sites;

  /** The samples are 1 for a local operation and 0 for another. */
  private final Map<Key, IntSummaryStatistics> localities = new HashMap<>();

  private long startNanos;
  private long lastMissNanos;

  public ConvergenceDetector(List<Integer> sites) {
    this.sites = sites;
  }

  public synchronized void setStart(long trafficStartNanos) {
    startNanos = trafficStartNanos;
  }

  /** Returns whether {@code completion} made no avoidable wide-area round trip. */
  public static boolean isLocal(Completion completion) {
    return completion.getExcessNanos() < LOCAL_EXCESS_LIMIT_NANOS;
  }

  public synchronized void add(Completion completion) {
    long intendedNanos = completion.intendedNanos() - startNanos;
    if (completion.missed()) {
      lastMissNanos = Math.max(lastMissNanos, intendedNanos);
    }
    long windowIndex =
        TimeUnit.NANOSECONDS.toSeconds(intendedNanos + completion.latencyNanos()) / WINDOW_SECONDS;
    localities
        .computeIfAbsent(
            new Key(windowIndex, completion.siteIndex(), completion.operationClass()),
            _ -> new IntSummaryStatistics())
        .accept(isLocal(completion) ? 1 : 0);
  }

  /**
   * Finds the first of enough windows in a row, within {@code elapsedSeconds}, with all sites
   * local.
   */
  public synchronized BenchReport.WarmUp summarize(int elapsedSeconds) {
    Double convergenceSeconds = null;
    int consecutiveCount = 0;
    for (int end = WINDOW_SECONDS;
        end <= elapsedSeconds && convergenceSeconds == null;
        end += WINDOW_SECONDS) {
      consecutiveCount = countLocalSites(end) == sites.size() ? consecutiveCount + 1 : 0;
      if (consecutiveCount == REQUIRED_WINDOW_COUNT) {
        convergenceSeconds = (double) (end - REQUIRED_WINDOW_COUNT * WINDOW_SECONDS);
      }
    }
    return new BenchReport.WarmUp(elapsedSeconds, convergenceSeconds, lastMissNanos / 1e9);
  }

  /** Returns how many sites were local in the window that ends at {@code endSeconds}. */
  public synchronized int countLocalSites(int endSeconds) {
    long windowIndex = (endSeconds - 1L) / WINDOW_SECONDS;
    int count = 0;
    for (int site : sites) {
      IntSummaryStatistics reads =
          localities.get(new Key(windowIndex, site, OperationClass.HOME_READ));
      IntSummaryStatistics transfers =
          localities.get(new Key(windowIndex, site, OperationClass.HOME_TRANSFER));
      if (reads != null
          && reads.getAverage() >= MIN_LOCAL_READ_SHARE
          && (transfers == null || transfers.getAverage() >= MIN_LOCAL_TRANSFER_SHARE)) {
        count++;
      }
    }
    return count;
  }
}
