package dev.muro.table.read;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the rows of several ranges of one index. Each range's rows are in index order. */
public interface MatchCursor {
  /** Reads about {@code rowCount} rows, possibly none. Returns null at the end. */
  @Nullable List<TableCursor.Match> readNext(int rowCount);

  /** Allows the cursor to omit the unread rows of the ranges whose index {@code isSkipped}. */
  void skipRanges(IntPredicate isSkipped);
}
