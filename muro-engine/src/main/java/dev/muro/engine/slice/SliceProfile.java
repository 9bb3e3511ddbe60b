package dev.muro.engine.slice;

import dev.muro.catalog.SliceState;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one query has found in a slice that has rows. No result depends on its being current.
 *
 * @param keyRanges the range of each of the last values of the rows' suffixes
 * @param maxValue the highest value of the slice column, or null if all are NULL
 */
record SliceProfile(
    long rowCount, long maxRowsPerParent, List<Span> keyRanges, @Nullable Object maxValue) {
  /** A reader of a slice without an index sorts this many rows in about a millisecond. */
  private static final long MAX_SORTED_ROW_COUNT = 2048;

  /** Returns the state of a closed slice with these rows, which covers {@code ranges}. */
  SliceState createClosedState(@Nullable List<Span> ranges) {
    return new SliceState(true, maxRowsPerParent <= MAX_SORTED_ROW_COUNT, ranges);
  }

  /**
   * Returns whether the highest value of some key column rises from slice to slice. Otherwise the
   * ranges would not exclude new keys, and each insertion would probe every slice.
   */
  static boolean areKeysAscending(List<List<Span>> rangesBySlice) {
    int columnCount = rangesBySlice.stream().mapToInt(List::size).min().orElse(0);
    return IntStream.range(0, columnCount).anyMatch(column -> isAscending(rangesBySlice, column));
  }

  /** Returns whether the ends of the ranges at {@code distance} from the last column ascend. */
  private static boolean isAscending(List<List<Span>> rangesBySlice, int distance) {
    Bytes previous = Bytes.EMPTY;
    for (List<Span> ranges : rangesBySlice) {
      Span range = ranges.reversed().get(distance);
      if (range.start().isEmpty() || range.end().compareTo(previous) <= 0) {
        return false;
      }
      previous = range.end();
    }
    return true;
  }
}
