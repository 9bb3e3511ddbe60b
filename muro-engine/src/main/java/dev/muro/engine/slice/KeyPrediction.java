package dev.muro.engine.slice;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the range of an integer key column in each slice of a first load, from its first rows. A
 * row inside its slice's range needs no directory entry, and any other row gets one, so a wrong
 * prediction costs only time. See journal/whole-slices.md.
 */
final class KeyPrediction {
  /**
   * The largest mean distance between a row's ranks by time and by key, as a share of all rows.
   * Unrelated values have a third.
   */
  private static final double MAX_RANK_DISTANCE = 0.05;

  /** A time in microseconds, and a key. */
  private record Point(long time, long key) {}

  /** The distinct times in ascending order. */
  private final long[] times;

  /** The lowest key at each of {@link #times}, if the keys ascended exactly with the times. */
  private final long[] keys;

  private final int laterColumnCount;

  private KeyPrediction(List<Point> pointsByTime, long[] sortedKeys, int laterColumnCount) {
    int[] ranks =
        IntStream.range(0, sortedKeys.length)
            .filter(
                rank ->
                    rank == 0 || pointsByTime.get(rank).time() > pointsByTime.get(rank - 1).time())
            .toArray();
    times = Arrays.stream(ranks).mapToLong(rank -> pointsByTime.get(rank).time()).toArray();
    keys = Arrays.stream(ranks).mapToLong(rank -> sortedKeys[rank]).toArray();
    this.laterColumnCount = laterColumnCount;
  }

  /** Returns the prediction for the last key column that ascends with the time in {@code rows}. */
  static Optional<KeyPrediction> fitRows(
      TableDescriptor table, int timeColumn, List<@Nullable Object[]> rows) {
    IndexDescriptor clustered = table.getClusteredIndex();
    List<Integer> ownColumns =
        clustered
            .columns()
            .subList(clustered.requiredEqualityColumns(), clustered.columns().size())
            .reversed();
    for (int distance = 0; distance < ownColumns.size(); distance++) {
      List<Point> points = new ArrayList<>();
      for (@Nullable Object[] row : rows) {
        LocalDateTime time = Months.toDateTime(row[timeColumn]);
        if (time != null && row[ownColumns.get(distance)] instanceof Long key) {
          points.add(new Point(toMicros(time), key));
        }
      }
      points.sort(Comparator.comparingLong(Point::time).thenComparingLong(Point::key));
      long[] sortedKeys = points.stream().mapToLong(Point::key).sorted().toArray();
      KeyPrediction prediction = new KeyPrediction(points, sortedKeys, distance);
      if (prediction.times.length > 1
          && prediction.keys[0] < prediction.keys[prediction.keys.length - 1]
          && measureRankDistance(points, sortedKeys) <= MAX_RANK_DISTANCE) {
        return Optional.of(prediction);
      }
    }
    return Optional.empty();
  }

  private static double measureRankDistance(List<Point> pointsByTime, long[] sortedKeys) {
    long sum = 0;
    for (int rank = 0; rank < sortedKeys.length; rank++) {
      sum += Math.abs(rank - Arrays.binarySearch(sortedKeys, pointsByTime.get(rank).key()));
    }
    return (double) sum / sortedKeys.length / sortedKeys.length;
  }

  /** Saturates far from the present, where a month's keys then have an empty range. */
  private static long toMicros(LocalDateTime time) {
    long maxSeconds = Long.MAX_VALUE / 4_000_000;
    return Math.clamp(time.toEpochSecond(ZoneOffset.UTC), -maxSeconds, maxSeconds) * 1_000_000
        + time.get(ChronoField.MICRO_OF_SECOND);
  }

  /**
   * Returns the key ranges of the slice from {@code start} to {@code end}, or null if it would
   * cover no key. A null bound leaves the range open at that side.
   */
  @Nullable List<Span> predictRanges(@Nullable LocalDateTime start, @Nullable LocalDateTime end) {
    Bytes lower = KeyCodec.encode(start == null ? Long.MIN_VALUE : predictKey(start));
    Bytes upper = end == null ? StorageKeys.ALL_SUFFIXES.end() : KeyCodec.encode(predictKey(end));
    if (lower.compareTo(upper) >= 0) {
      return null;
    }
    List<Span> ranges = new ArrayList<>(List.of(new Span(lower, upper)));
    ranges.addAll(Collections.nCopies(laterColumnCount, StorageKeys.ALL_SUFFIXES));
    return List.copyOf(ranges);
  }

  /** Interpolates between the two nearest rows, or extrapolates from the first and the last. */
  private long predictKey(LocalDateTime dateTime) {
    long time = toMicros(dateTime);
    int found = Arrays.binarySearch(times, time);
    int next = found >= 0 ? found : -found - 1;
    boolean isInside = next > 0 && next < times.length;
    int first = isInside ? next - 1 : 0;
    int second = isInside ? next : times.length - 1;
    BigDecimal firstKey = BigDecimal.valueOf(keys[first]);
    return BigDecimal.valueOf(keys[second])
        .subtract(firstKey)
        .multiply(BigDecimal.valueOf(time - times[first]))
        .divide(BigDecimal.valueOf(times[second] - times[first]), 0, RoundingMode.CEILING)
        .add(firstKey)
        .max(BigDecimal.valueOf(Long.MIN_VALUE))
        .min(BigDecimal.valueOf(Long.MAX_VALUE))
        .longValueExact();
  }
}
