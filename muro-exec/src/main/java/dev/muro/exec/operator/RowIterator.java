package dev.muro.exec.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads an operator row by row. */
public final class RowIterator {
  private static final RowBatch NO_ROWS = new RowBatch();

  private final Operator input;
  private RowBatch batch = NO_ROWS;
  private int position;

  /** Creates an iterator that has read nothing yet. */
  public RowIterator(Operator input) {
    this.input = input;
  }

  /** Returns an iterator over {@code rows}. */
  public static RowIterator ofRows(List<@Nullable Object[]> rows) {
    RowIterator iterator = new RowIterator(() -> null);
    iterator.batch = new RowBatch(rows);
    return iterator;
  }

  /** Returns whether a row remains; blocks for the next batch if necessary. */
  public boolean hasRow() {
    while (position == batch.size()) {
      RowBatch next = input.nextBatch();
      if (next == null) {
        return false;
      }
      batch = next;
      position = 0;
    }
    return true;
  }

  /** Returns whether {@link #hasRow} would return true without reading the input. */
  public boolean hasBufferedRow() {
    return position < batch.size();
  }

  /** Returns the current row. {@link #hasRow} must have returned true. */
  public @Nullable Object[] peekRow() {
    return batch.get(position);
  }

  /** Returns the current row and advances. */
  public @Nullable Object[] takeRow() {
    return batch.get(position++);
  }
}
