package dev.muro.bench.report;

import dev.muro.bench.driver.Completion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** What the hot site serves and refuses while its load exceeds payday's. Thread-safe. */
public final class SurgeStatistics {
  static final int WINDOW_SECONDS = 5;

  /**
   * The rates of one window, per second. An answer counts in the window in which it arrived, and
   * all else in that of the intended send time.
   *
   * @param answerP99Ms above the baseline, without the refused and missed operations
   * @param missRate without the refusals
   */
  public record Window(
      long startSecond,
      double offeredRate,
      double answerRate,
      double answerP99Ms,
      double refusalRate,
      double refusalP99Ms,
      double missRate) {
    boolean isSaturated() {
      return answerRate < 0.95 * offeredRate;
    }
  }

  private static final class Counts {
    final Histogram answerMicros = new Histogram(2);
    final Histogram refusalMicros = new Histogram(2);
    long offeredCount;
    long answerCount;
    long missCount;

    Window summarize(long startSecond) {
      double seconds = WINDOW_SECONDS;
      return new Window(
          startSecond,
          offeredCount / seconds,
          answerCount / seconds,
          answerMicros.getValueAtPercentile(99) / 1e3,
          refusalMicros.getTotalCount() / seconds,
          refusalMicros.getValueAtPercentile(99) / 1e3,
          missCount / seconds);
    }
  }

  private final int siteIndex;
  private final long startNanos;
  private final Map<Long, Counts> countsBySecond = new TreeMap<>();

  public SurgeStatistics(int siteIndex, long startNanos) {
    this.siteIndex = siteIndex;
    this.startNanos = startNanos;
  }

  public synchronized void add(Completion completion) {
    long elapsedNanos = completion.intendedNanos() - startNanos;
    if (completion.siteIndex() != siteIndex || elapsedNanos < 0) {
      return;
    }
    Counts counts = getCounts(elapsedNanos);
    counts.offeredCount++;
    if (completion.refusalNanos() > 0) {
      counts.refusalMicros.recordValue(completion.refusalNanos() / 1_000);
    } else if (completion.missed()) {
      counts.missCount++;
    } else {
      counts.answerMicros.recordValue(completion.getExcessNanos() / 1_000);
      getCounts(elapsedNanos + completion.latencyNanos()).answerCount++;
    }
  }

  private Counts getCounts(long elapsedNanos) {
    long second = TimeUnit.NANOSECONDS.toSeconds(elapsedNanos);
    return countsBySecond.computeIfAbsent(second - second % WINDOW_SECONDS, _ -> new Counts());
  }

  public synchronized List<Window> summarize() {
    return countsBySecond.entrySet().stream()
        .filter(entry -> entry.getValue().offeredCount > 0)
        .map(entry -> entry.getValue().summarize(entry.getKey()))
        .toList();
  }

  /** Returns the highest rate of answers in {@code windows}. */
  public static double findCapacity(List<Window> windows) {
    return windows.stream().mapToDouble(Window::answerRate).max().orElse(0);
  }
}
