package dev.muro.exec.routine;

import dev.muro.exec.ResultCursor;
import dev.muro.exec.operator.memory.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a FOR loop, fetched as far ahead as PostgreSQL does. That decides which rows can fail
 * or have side effects.
 */
final class LoopRows implements Iterator<@Nullable Object[]>, AutoCloseable {
  private static final int FIRST_FETCH_ROW_COUNT = 10;
  private static final int LATER_FETCH_ROW_COUNT = 50;

  private final ResultCursor cursor;
  private final Frame frame;
  private final boolean prefetches;
  private final Queue<@Nullable Object[]> fetchedRows = new ArrayDeque<>();
  private boolean isStarted;

  LoopRows(ResultCursor cursor, Frame frame, boolean prefetches) {
    this.cursor = cursor;
    this.frame = frame;
    this.prefetches = prefetches;
  }

  @Override
  public boolean hasNext() {
    if (fetchedRows.isEmpty()) {
      fetchRows(!prefetches ? 1 : isStarted ? LATER_FETCH_ROW_COUNT : FIRST_FETCH_ROW_COUNT);
      isStarted = true;
    }
    return !fetchedRows.isEmpty();
  }

  private void fetchRows(int maxRowCount) {
    while (fetchedRows.size() < maxRowCount) {
      @Nullable Object[] row = cursor.nextRow();
      if (row == null) {
        return;
      }
      fetchedRows.add(row);
      frame.changeHeapBytes(MemoryAccount.estimateRowBytes(row));
    }
  }

  @Override
  public @Nullable Object[] next() {
    @Nullable Object[] row = fetchedRows.remove();
    frame.changeHeapBytes(-MemoryAccount.estimateRowBytes(row));
    return row;
  }

  @Override
  public void close() {
    cursor.close();
    while (!fetchedRows.isEmpty()) {
      var _ = next();
    }
  }
}
