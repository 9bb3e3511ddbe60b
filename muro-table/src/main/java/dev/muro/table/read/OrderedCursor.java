package dev.muro.table.read;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Outputs all rows of a range before those of the next. It reads a window of ranges in parallel,
 * and buffers the rows that arrive early. If the first range takes many rounds, it discards them
 * and reads those ranges again later, so the buffer is bounded by the size of a few rounds.
 *
 * @param <R> the type of a range
 */
public final class OrderedCursor<R> implements MatchCursor {
  private static final int MAX_BUFFERED_ROUNDS = 3;
  private static final int MAX_WINDOW_SIZE = 512;

  private final List<R> ranges;
  private final Function<List<R>, TableCursor> opener;

  /** Its range indexes are relative to {@link #windowStart}. */
  private final List<TableCursor.Match> buffer = new ArrayList<>();

  private @Nullable TableCursor cursor;
  private int windowStart;
  private int windowEnd;
  private int maxWindowSize = MAX_WINDOW_SIZE;
  private int bufferedRoundCount;

  /** Creates a cursor that passes consecutive sublists of {@code ranges} to {@code opener}. */
  public OrderedCursor(List<R> ranges, Function<List<R>, TableCursor> opener) {
    this.ranges = ranges;
    this.opener = opener;
  }

  @Override
  public @Nullable List<TableCursor.Match> readNext(int rowCount) {
    if (isFinished()) {
      return null;
    }
    if (cursor == null) {
      windowStart = windowEnd;
      windowEnd = Math.min(ranges.size(), windowStart + Math.min(maxWindowSize, rowCount));
      bufferedRoundCount = 0;
      cursor = opener.apply(ranges.subList(windowStart, windowEnd));
    }
    List<TableCursor.Match> matches = cursor.readNext(rowCount);
    if (matches != null) {
      matches.stream()
          .filter(match -> windowStart + match.getRangeIndex() < windowEnd)
          .forEach(buffer::add);
    }
    int firstUnfinished = cursor.findFirstUnfinishedRange();
    List<TableCursor.Match> output = removeMatchesThrough(firstUnfinished);
    if (firstUnfinished >= windowEnd - windowStart) {
      cursor = null;
      maxWindowSize = Math.min(MAX_WINDOW_SIZE, 2 * maxWindowSize);
    } else if (!buffer.isEmpty() && ++bufferedRoundCount > MAX_BUFFERED_ROUNDS) {
      cursor.skipRanges(rangeIndex -> rangeIndex > firstUnfinished);
      buffer.clear();
      windowEnd = windowStart + firstUnfinished + 1;
      maxWindowSize = firstUnfinished + 1;
    }
    return output;
  }

  /** Does nothing: a consumer that needs the order needs all rows. */
  @Override
  public void skipRanges(IntPredicate isSkipped) {}

  /** Returns whether {@link #readNext} would return null. */
  boolean isFinished() {
    return cursor == null && windowEnd == ranges.size();
  }

  private List<TableCursor.Match> removeMatchesThrough(int lastRangeIndex) {
    // The sort is stable, so each range keeps its order.
    buffer.sort(Comparator.comparingInt(TableCursor.Match::getRangeIndex));
    List<TableCursor.Match> output = new ArrayList<>();
    for (TableCursor.Match match : buffer) {
      if (match.getRangeIndex() <= lastRangeIndex) {
        output.add(new TableCursor.Match(windowStart + match.getRangeIndex(), match.getRow()));
      }
    }
    buffer.subList(0, output.size()).clear();
    return output;
  }
}
