package dev.muro.common.resource;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts of durations: one for each bound of {@link #BOUNDS_NANOS}, and one for all longer ones.
 * Missing counts are 0.
 */
public record DurationHistogram(List<Long> counts) {
  /** Six upper bounds per decade, from 10 microseconds to 7 seconds. */
  public static final List<Double> BOUNDS_NANOS =
      Stream.of(1e4, 1e5, 1e6, 1e7, 1e8, 1e9)
          .flatMap(decade -> Stream.of(1.0, 1.5, 2.0, 3.0, 5.0, 7.0).map(factor -> factor * decade))
          .toList();

  public static final DurationHistogram EMPTY = new DurationHistogram(List.of());

  public DurationHistogram addCounts(DurationHistogram other) {
    return combineCounts(other, 1);
  }

  public DurationHistogram subtractCounts(DurationHistogram other) {
    return combineCounts(other, -1);
  }

  public long sumCounts() {
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  /** Interpolates within the bucket, as Prometheus does. Returns null without durations. */
  public @Nullable Double computeQuantileMillis(double quantile) {
    double remainingRank = quantile * sumCounts();
    for (int index = 0; index < BOUNDS_NANOS.size() && remainingRank > 0; index++) {
      long count = getCount(index);
      if (count >= remainingRank) {
        double lowerNanos = index == 0 ? 0 : BOUNDS_NANOS.get(index - 1);
        return (lowerNanos + (BOUNDS_NANOS.get(index) - lowerNanos) * remainingRank / count) / 1e6;
      }
      remainingRank -= (double) count;
    }
    return remainingRank > 0 ? BOUNDS_NANOS.getLast() / 1e6 : null;
  }

  private DurationHistogram combineCounts(DurationHistogram other, int factor) {
    return new DurationHistogram(
        IntStream.range(0, Math.max(counts.size(), other.counts.size()))
            .mapToObj(index -> Math.max(0, getCount(index) + factor * other.getCount(index)))
            .toList());
  }

  private long getCount(int index) {
    return index < counts.size() ? counts.get(index) : 0;
  }
}
