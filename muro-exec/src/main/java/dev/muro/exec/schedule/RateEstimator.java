package dev.muro.exec.schedule;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/** The recent speed of one node in one stage, from its cumulative reports. Not thread-safe. */
final class RateEstimator {
  /** A shorter window follows a slowdown sooner, but takes a collection pause for one. */
  private static final long WINDOW_NANOS = 150_000_000;

  private static final long MIN_WORK_NANOS = 10_000_000;

  private record Point(long workNanos, double amount) {}

  private final Deque<Point> points = new ArrayDeque<>(List.of(new Point(0, 0)));

  /** Records that {@code amount} was done in {@code workNanos} in all. */
  void recordProgress(long workNanos, double amount) {
    if (workNanos <= points.getLast().workNanos()) {
      return;
    }
    points.add(new Point(workNanos, amount));
    Point oldest = points.remove();
    while (workNanos - points.element().workNanos() >= WINDOW_NANOS) {
      oldest = points.remove();
    }
    points.addFirst(oldest);
  }

  /**
   * Returns the amount per second, or NaN if it is unknown yet.
   *
   * @param minAmount assumed for a window without progress, since progress is reported in steps
   * @param sufficientAmount gives a rate even if it took very little time
   */
  double estimateRate(double minAmount, double sufficientAmount) {
    long nanos = points.getLast().workNanos() - points.getFirst().workNanos();
    double amount = points.getLast().amount() - points.getFirst().amount();
    boolean isKnown = nanos >= MIN_WORK_NANOS || amount >= sufficientAmount;
    return isKnown ? Math.max(amount, minAmount) * 1e9 / nanos : Double.NaN;
  }

  /** Returns the median of the {@code values} that are numbers, or NaN. */
  static double findMedian(Collection<Double> values) {
    List<Double> sorted = values.stream().filter(value -> !value.isNaN()).sorted().toList();
    return sorted.isEmpty() ? Double.NaN : sorted.get(sorted.size() / 2);
  }
}
