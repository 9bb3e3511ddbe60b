package dev.muro.planner.statistics;

import dev.muro.common.Bytes;
import dev.muro.types.Interval;
import dev.muro.types.PaddedString;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlArray;
import dev.muro.types.json.Json;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Mergeable sketches and a random sample of a table's rows. */
public final class TableSketch {
  /**
   * Each of this many columns takes up to 130 kB of heap. More columns get coarser sketches, so
   * that their sum stays about the same.
   */
  static final int MAX_PRECISE_COLUMN_COUNT = 100;

  private static final int MAX_SIZE_SHIFT = 4;

  /** Longer values of the sample are cut, since every node keeps every table's sample. */
  private static final int MAX_SAMPLED_LENGTH = 96;

  private static final int MAX_SAMPLE_BYTES = 256 * 1024;
  private static final int MAX_PARSED_BYTES = 4096;

  private final List<ColumnSketch> columns = new ArrayList<>();
  private final int sampleSize;

  /** The rows with the lowest priorities, which are uniform and independent of the values. */
  private final NavigableMap<Long, Bytes> sample = new TreeMap<>();

  private final SplittableRandom random;
  private long sampleBytes;

  /** The lowest priority of a discarded row, so that the sample does not favor small rows. */
  private long priorityLimit = Long.MAX_VALUE;

  private long rowCount;
  private long alternateRowCount;

  /** The form in which a sketch crosses the network. */
  record Encoded(
      List<ColumnSketch.Encoded> columns,
      Map<Long, Bytes> sample,
      long rowCount,
      long alternateRowCount) {}

  /** Creates an empty sketch. Sketches that are merged need different seeds. */
  public TableSketch(int columnCount, int sampleSize, long seed) {
    this.sampleSize = sampleSize;
    this.random = new SplittableRandom(seed);
    int sizeShift = 0;
    while (sizeShift < MAX_SIZE_SHIFT && columnCount > MAX_PRECISE_COLUMN_COUNT << sizeShift) {
      sizeShift++;
    }
    for (int column = 0; column < columnCount; column++) {
      columns.add(new ColumnSketch(sizeShift));
    }
  }

  /** Adds {@code row} and returns the size of its values. */
  public long addRow(@Nullable Object[] row, boolean isInAlternateBlock) {
    long priority = random.nextLong();
    int maxLevel = Math.min(ColumnSketch.LEVEL_COUNT - 1, Long.numberOfTrailingZeros(priority) / 2);
    long rowBytes = 0;
    for (int column = 0; column < columns.size(); column++) {
      int valueBytes = estimateStoredBytes(row[column]);
      // The hash of a document needs its tree, which takes many times the heap of its text.
      boolean isLargeDocument =
          valueBytes > MAX_PARSED_BYTES
              && (row[column] instanceof Json || row[column] instanceof SqlArray);
      Object value = isLargeDocument ? RowCodec.encodeValue(row[column]) : row[column];
      columns.get(column).addValue(value, valueBytes, maxLevel, isInAlternateBlock);
      rowBytes += valueBytes;
    }
    if (priority < priorityLimit) {
      addSampleRow(
          priority,
          RowCodec.encode(
              Arrays.stream(row, 0, columns.size()).map(TableSketch::truncateValue).toArray()));
    }
    rowCount++;
    alternateRowCount += isInAlternateBlock ? 1 : 0;
    return rowBytes;
  }

  /** Returns the statistics of a table of {@code totalRowCount} rows like the added ones. */
  public TableStatistics summarize(
      double totalRowCount, double storedBytes, List<Bytes> suffixQuantiles) {
    if (rowCount == 0) {
      return new TableStatistics(0, storedBytes, List.of());
    }
    List<@Nullable Object[]> sampleRows = new ArrayList<>();
    sample.values().forEach(row -> sampleRows.add(RowCodec.decode(row)));
    return new TableStatistics(
        totalRowCount,
        storedBytes,
        sampleRows,
        columns.stream()
            .map(
                column ->
                    column.summarize((double) rowCount, (double) alternateRowCount, totalRowCount))
            .toList(),
        suffixQuantiles);
  }

  long getRowCount() {
    return rowCount;
  }

  Encoded encode() {
    return new Encoded(
        columns.stream().map(ColumnSketch::encode).toList(), sample, rowCount, alternateRowCount);
  }

  void merge(Encoded other) {
    for (int column = 0; column < columns.size(); column++) {
      columns.get(column).merge(other.columns().get(column));
    }
    other.sample().forEach(this::addSampleRow);
    rowCount += other.rowCount();
    alternateRowCount += other.alternateRowCount();
  }

  private void addSampleRow(long priority, Bytes row) {
    if (priority >= priorityLimit || sample.putIfAbsent(priority, row) != null) {
      return;
    }
    sampleBytes += row.length();
    while (sample.size() > sampleSize || sampleBytes > MAX_SAMPLE_BYTES) {
      Map.Entry<Long, Bytes> discarded = sample.pollLastEntry();
      priorityLimit = discarded.getKey();
      sampleBytes -= discarded.getValue().length();
    }
  }

  private static int estimateStoredBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 1;
      case String text -> 2 + text.length();
      case PaddedString padded -> 2 + padded.text().length();
      case Bytes bytes -> 2 + bytes.length();
      case Long number -> 2 + (64 - Long.numberOfLeadingZeros(Math.abs(number))) / 7;
      case BigDecimal number -> 3 + number.precision() / 2;
      case UUID _, Interval _ -> 17;
      case Boolean _ -> 1;
      case Json json -> 2 + json.text().length();
      case SqlArray array ->
          2 + array.getElements().stream().mapToInt(TableSketch::estimateStoredBytes).sum();
      case LocalDate _ -> 4;
      default -> 9;
    };
  }

  private static @Nullable Object truncateValue(@Nullable Object value) {
    return switch (value) {
      case String text when text.codePointCount(0, text.length()) > MAX_SAMPLED_LENGTH ->
          text.substring(0, text.offsetByCodePoints(0, MAX_SAMPLED_LENGTH));
      case Bytes bytes when bytes.length() > MAX_SAMPLED_LENGTH ->
          bytes.slice(0, MAX_SAMPLED_LENGTH);
      case Json json when json.text().length() > MAX_PARSED_BYTES -> new Json("{}", json.isJsonb());
      case null, default -> value;
    };
  }
}
