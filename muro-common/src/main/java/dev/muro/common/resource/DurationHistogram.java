package dev.muro.common.resource;

import dev.muro.common.AddedField;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts of durations: one for each upper bound, and one for all longer ones. Missing counts are 0.
 *
 * @param counts by {@link #BOUNDS_NANOS}
 * @param fineCounts the same durations by {@link #findFineIndex}; empty before protocol version 9
 */
public record DurationHistogram(List<Long> counts, @AddedField List<Long> fineCounts) {
  /** Six upper bounds per decade, from 10 microseconds to 7 seconds. */
  public static final List<Double> BOUNDS_NANOS =
      Stream.of(1e4, 1e5, 1e6, 1e7, 1e8, 1e9)
          .flatMap(decade -> Stream.of(1.0, 1.5, 2.0, 3.0, 5.0, 7.0).map(factor -> factor * decade))
          .toList();

  public static final DurationHistogram EMPTY = new DurationHistogram(List.of(), List.of());

  /** The fine bounds reach from 10 microseconds to over a day. */
  public static final int FINE_BUCKET_COUNT = 480;

  private static final double MIN_FINE_BOUND_NANOS = 1e4;
  private static final double FINE_BOUND_FACTOR = 1.05;
  private static final List<Double> FINE_BOUNDS_NANOS =
      DoubleStream.iterate(MIN_FINE_BOUND_NANOS, bound -> bound * FINE_BOUND_FACTOR)
          .limit(FINE_BUCKET_COUNT - 1)
          .boxed()
          .toList();

  /** Returns the index of {@code nanos} in {@code fineCounts}. */
  public static int findFineIndex(long nanos) {
    double exponent = Math.log(nanos / MIN_FINE_BOUND_NANOS) / Math.log(FINE_BOUND_FACTOR);
    return Math.clamp((long) Math.ceil(exponent), 0, FINE_BUCKET_COUNT - 1);
  }

  public DurationHistogram addCounts(DurationHistogram other) {
    return combineCounts(other, 1);
  }

  public DurationHistogram subtractCounts(DurationHistogram other) {
    return combineCounts(other, -1);
  }

  public long sumCounts() {
    return sumCounts(counts);
  }

  private static long sumCounts(List<Long> counts) {
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  /** Interpolates within the bucket, as Prometheus does. Returns null without durations. */
  public @Nullable Double computeQuantileMillis(double quantile) {
    List<Long> bucketCounts = fineCounts.isEmpty() ? counts : fineCounts;
    List<Double> bounds = fineCounts.isEmpty() ? BOUNDS_NANOS : FINE_BOUNDS_NANOS;
    double remainingRank = quantile * sumCounts(bucketCounts);
    for (int index = 0; index < bounds.size() && remainingRank > 0; index++) {
      long count = getCount(bucketCounts, index);
      if (count >= remainingRank) {
        double lowerNanos = index == 0 ? 0 : bounds.get(index - 1);
        return (lowerNanos + (bounds.get(index) - lowerNanos) * remainingRank / count) / 1e6;
      }
      remainingRank -= (double) count;
    }
    return remainingRank > 0 ? bounds.getLast() / 1e6 : null;
  }

  private DurationHistogram combineCounts(DurationHistogram other, int factor) {
    return new DurationHistogram(
        combineCounts(counts, other.counts, factor),
        combineCounts(fineCounts, other.fineCounts, factor));
  }

  private static List<Long> combineCounts(List<Long> first, List<Long> second, int factor) {
    return IntStream.range(0, Math.max(first.size(), second.size()))
        .mapToObj(index -> Math.max(0, getCount(first, index) + factor * getCount(second, index)))
        .toList();
  }

  private static long getCount(List<Long> counts, int index) {
    return index < counts.size() ? counts.get(index) : 0;
  }
}
