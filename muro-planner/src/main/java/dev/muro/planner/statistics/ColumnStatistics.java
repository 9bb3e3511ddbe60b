package dev.muro.planner.statistics;

import dev.muro.types.DateTimes;
import dev.muro.types.Infinities;
import dev.muro.types.Values;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The distribution of one column's values. Fractions are of all rows.
 *
 * @param encodedBytes the mean size of a stored value
 * @param distinctCounts how the distinct values grow with the rows; ascending, and the last point
 *     is for the whole table
 * @param histogram equally spaced quantiles of the finite results of {@link #toPosition}, from the
 *     minimum to the maximum; empty for a type without positions
 * @param heavyKeys the fraction of each frequent value, by {@link Values#hash}
 */
public record ColumnStatistics(
    double nullFraction,
    double encodedBytes,
    List<DistinctCount> distinctCounts,
    List<Double> histogram,
    Map<Long, Double> heavyKeys,
    double negativeInfinityFraction,
    double positiveInfinityFraction) {

  /** The distinct values among {@code rowCount} random rows. */
  public record DistinctCount(double rowCount, double valueCount) {}

  /** Returns the position of {@code value} on a number line, or NaN if its type has none. */
  public static double toPosition(@Nullable Object value) {
    if (Infinities.isInfinite(value)) {
      return Infinities.getSign(value) * Double.POSITIVE_INFINITY;
    }
    return switch (value) {
      case Number number -> number.doubleValue();
      case LocalDate date -> (double) date.toEpochDay();
      case Instant instant -> (double) DateTimes.toEpochMicros(instant);
      case LocalDateTime timestamp -> (double) DateTimes.toEpochMicros(timestamp);
      case null, default -> Double.NaN;
    };
  }

  /** Interpolates between the measured points, linearly on logarithmic axes. */
  public double estimateDistinctCount(double rowCount) {
    DistinctCount lower = new DistinctCount(1, 1);
    for (DistinctCount upper : distinctCounts) {
      if (rowCount < upper.rowCount() && lower.rowCount() < upper.rowCount()) {
        double weight =
            Math.log(Math.max(1, rowCount) / lower.rowCount())
                / Math.log(upper.rowCount() / lower.rowCount());
        return lower.valueCount() * Math.pow(upper.valueCount() / lower.valueCount(), weight);
      }
      lower = upper;
    }
    return lower.valueCount();
  }

  /** Returns the fraction of the most frequent value, or 0 if none is frequent. */
  public double getTopFraction() {
    return heavyKeys.values().stream().mapToDouble(Double::doubleValue).max().orElse(0);
  }

  /** Estimates the fraction of rows that equal {@code value}. */
  public double estimateEqualFraction(Object value) {
    return createRowCounter(1).applyAsDouble(value);
  }

  /** Returns a function that estimates how many of {@code rowCount} rows equal its argument. */
  public ToDoubleFunction<Object> createRowCounter(double rowCount) {
    double rest =
        1 - nullFraction - heavyKeys.values().stream().mapToDouble(Double::doubleValue).sum();
    Double otherFraction =
        Math.max(0, rest) / Math.max(1, estimateDistinctCount(Double.MAX_VALUE) - heavyKeys.size());
    return value -> rowCount * heavyKeys.getOrDefault(Values.hash(value), otherFraction);
  }

  /**
   * Estimates the fraction of rows from {@code low} up to {@code high}, which is exclusive if it is
   * finite.
   */
  public double estimateRangeFraction(double low, double high) {
    double finiteFraction =
        Math.max(0, 1 - nullFraction - negativeInfinityFraction - positiveInfinityFraction);
    return Math.max(0, computeRank(high) - computeRank(low)) * finiteFraction
        + (low == Double.NEGATIVE_INFINITY ? negativeInfinityFraction : 0)
        + (high == Double.POSITIVE_INFINITY ? positiveInfinityFraction : 0);
  }

  private double computeRank(double position) {
    int bucketCount = histogram.size() - 1;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      double start = histogram.get(bucket);
      double end = histogram.get(bucket + 1);
      if (position <= end) {
        return (bucket + (position <= start ? 0 : (position - start) / (end - start)))
            / bucketCount;
      }
    }
    return 1;
  }
}
