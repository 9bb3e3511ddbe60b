package dev.muro.planner.statistics;

import dev.muro.common.Bytes;
import dev.muro.types.Values;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.FrequentLongsSketch;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;
import org.jspecify.annotations.Nullable;

/** Mergeable sketches of the values of one column. */
final class ColumnSketch {
  /** Level k sees one row in 4 to the power of k, which gives the growth of the distinct count. */
  static final int LEVEL_COUNT = 5;

  /** 1.6% standard error, which the extrapolation to a larger table amplifies. */
  private static final int PRECISE_LOG_SIZE = 12;

  private static final int COARSE_LOG_SIZE = 8;
  private static final int FREQUENT_MAP_SIZE = 256;
  private static final int MAX_HEAVY_KEY_COUNT = 32;
  private static final double MIN_HEAVY_FRACTION = 0.005;
  private static final int MIN_BUCKET_COUNT = 8;
  private static final int MAX_BUCKET_COUNT = 64;

  private final List<HllUnion> levels = new ArrayList<>();

  /** The values of every second block of consecutive rows. */
  private final HllUnion alternateBlocks;

  private final FrequentLongsSketch frequentValues;

  private final QuantileSketch positions;
  private final int bucketCount;

  private long nullCount;
  private long negativeInfinityCount;
  private long positiveInfinityCount;
  private long byteCount;

  /** The form in which a sketch crosses the network. */
  record Encoded(
      List<Bytes> levels,
      Bytes alternateBlocks,
      Bytes frequentValues,
      QuantileSketch.Encoded positions,
      long nullCount,
      long negativeInfinityCount,
      long positiveInfinityCount,
      long byteCount) {}

  /** Creates sketches whose sizes are halved {@code sizeShift} times, which is at most 4. */
  ColumnSketch(int sizeShift) {
    int preciseLogSize = PRECISE_LOG_SIZE - sizeShift;
    alternateBlocks = new HllUnion(preciseLogSize);
    frequentValues = new FrequentLongsSketch(FREQUENT_MAP_SIZE >> sizeShift);
    positions = new QuantileSketch(sizeShift);
    bucketCount = Math.max(MIN_BUCKET_COUNT, MAX_BUCKET_COUNT >> sizeShift);
    for (int level = 0; level < LEVEL_COUNT; level++) {
      levels.add(new HllUnion(level == 0 ? preciseLogSize : COARSE_LOG_SIZE));
    }
  }

  /** Adds a value of {@code encodedBytes} from a row that levels up to {@code maxLevel} see. */
  void addValue(
      @Nullable Object value, int encodedBytes, int maxLevel, boolean isInAlternateBlock) {
    byteCount += encodedBytes;
    if (value == null) {
      nullCount++;
      return;
    }
    long hash = Values.hash(value);
    for (int level = 0; level <= maxLevel; level++) {
      levels.get(level).update(hash);
    }
    if (isInAlternateBlock) {
      alternateBlocks.update(hash);
    }
    frequentValues.update(hash);
    double position = ColumnStatistics.toPosition(value);
    if (Double.isFinite(position)) {
      positions.addValue(position);
    } else if (position < 0) {
      negativeInfinityCount++;
    } else if (position > 0) {
      positiveInfinityCount++;
    }
  }

  Encoded encode() {
    return new Encoded(
        levels.stream().map(ColumnSketch::encodeUnion).toList(),
        encodeUnion(alternateBlocks),
        Bytes.wrap(frequentValues.toByteArray()),
        positions.encode(),
        nullCount,
        negativeInfinityCount,
        positiveInfinityCount,
        byteCount);
  }

  void merge(Encoded other) {
    for (int level = 0; level < LEVEL_COUNT; level++) {
      levels.get(level).update(HllSketch.heapify(other.levels().get(level).unwrap()));
    }
    alternateBlocks.update(HllSketch.heapify(other.alternateBlocks().unwrap()));
    frequentValues.merge(
        FrequentLongsSketch.getInstance(MemorySegment.ofArray(other.frequentValues().unwrap())));
    positions.merge(other.positions());
    nullCount += other.nullCount();
    negativeInfinityCount += other.negativeInfinityCount();
    positiveInfinityCount += other.positiveInfinityCount();
    byteCount += other.byteCount();
  }

  /**
   * Summarizes {@code readCount} rows of a table of {@code rowCount}, of which {@code
   * alternateCount} were in alternate blocks.
   */
  ColumnStatistics summarize(double readCount, double alternateCount, double rowCount) {
    List<ColumnStatistics.DistinctCount> counts = new ArrayList<>();
    double valueCount = 1;
    for (int level = LEVEL_COUNT - 1; level >= 0; level--) {
      double levelRows = readCount / (1 << (2 * level));
      if (levelRows > 1) {
        valueCount =
            Math.clamp(
                levels.get(level).getEstimate(), valueCount, Math.max(valueCount, levelRows));
        counts.add(new ColumnStatistics.DistinctCount(levelRows, valueCount));
      }
    }
    if (rowCount > readCount && alternateCount > 0 && alternateCount < readCount) {
      // Heaps' law. Whole blocks, not rows, give the exponent: a clustered value fills one block.
      double exponent =
          Math.log(valueCount / Math.max(1, alternateBlocks.getEstimate()))
              / Math.log(readCount / alternateCount);
      counts.add(
          new ColumnStatistics.DistinctCount(
              rowCount, valueCount * Math.pow(rowCount / readCount, Math.clamp(exponent, 0, 1))));
    }
    Map<Long, Double> heavyKeys = new LinkedHashMap<>();
    Arrays.stream(frequentValues.getFrequentItems(ErrorType.NO_FALSE_POSITIVES))
        .filter(row -> row.getLowerBound() >= Math.max(2, MIN_HEAVY_FRACTION * readCount))
        .limit(MAX_HEAVY_KEY_COUNT)
        .forEach(row -> heavyKeys.put(row.getItem(), row.getEstimate() / readCount));
    return new ColumnStatistics(
        nullCount / readCount,
        byteCount / readCount,
        counts,
        positions.computeBounds(bucketCount),
        heavyKeys,
        negativeInfinityCount / readCount,
        positiveInfinityCount / readCount);
  }

  private static Bytes encodeUnion(HllUnion union) {
    return Bytes.wrap(union.getResult(TgtHllType.HLL_4).toCompactByteArray());
  }
}
