package dev.muro.pgwire.session;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.RowStore;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.sql.ast.Statement;
import java.util.Collections;
import java.util.PrimitiveIterator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A result with the position that FETCH and MOVE change. */
final class SqlCursor implements StatementResult {
  private final boolean isScrollable;

  /** All rows so far; null if no row is needed twice or after the transaction. */
  private final @Nullable RowStore store;

  /** Null after its last row. */
  private @Nullable StatementResult source;

  private long sourceRowCount;

  /**
   * The number of the current row: 0 before the first, and one above the row count after the last.
   */
  private long position;

  SqlCursor(StatementResult source, @Nullable RowStore store, boolean isScrollable) {
    this.source = source;
    this.store = store;
    this.isScrollable = isScrollable;
  }

  long getPosition() {
    return position;
  }

  void setPosition(long newPosition) {
    position = newPosition;
  }

  void storeRemainingRows() {
    while (source != null) {
      readSourceRow(source);
    }
  }

  /** Starts {@code fetch}, and returns a supplier of its rows, and then of null. */
  Supplier<@Nullable Object @Nullable []> startFetch(Statement.Fetch fetch) {
    long count = fetch.count();
    if (fetch.direction() == Statement.FetchDirection.FORWARD && count != 0) {
      checkDirection(count > 0);
      return iterateRows(position + Long.signum(count), count);
    }
    if (fetch.direction() != Statement.FetchDirection.ABSOLUTE) {
      boolean isOnRow = position > 0 && position <= sourceRowCount;
      if (count == 0 && !fetch.returnsRows()) {
        return StatementResult.ofRows(Collections.nCopies(isOnRow ? 1 : 0, new Object[0]), "")
            ::fetchRow;
      }
      checkDirection(count > 0 || (count == 0 && !isOnRow));
      return iterateRows(position + count, 1);
    }
    checkDirection(count > Math.min(position, sourceRowCount) || (count == 0 && position == 0));
    if (count < 0) {
      storeRemainingRows();
    }
    return iterateRows(count < 0 ? sourceRowCount + 1 + count : count, 1);
  }

  /** Returns up to {@code count} rows from {@code firstPosition} on, backward if it is negative. */
  private Supplier<@Nullable Object @Nullable []> iterateRows(long firstPosition, long count) {
    PrimitiveIterator.OfLong offsets = LongStream.range(0, Math.abs(count)).iterator();
    return () ->
        offsets.hasNext() ? moveTo(firstPosition + Long.signum(count) * offsets.nextLong()) : null;
  }

  private void checkDirection(boolean isForward) {
    if (!isForward && !isScrollable) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cursor can only scan forward; declare it with SCROLL to scan backward");
    }
  }

  private @Nullable Object @Nullable [] moveTo(long rowNumber) {
    @Nullable Object[] row = null;
    while (source != null && sourceRowCount < rowNumber) {
      row = readSourceRow(source);
    }
    position = Math.clamp(rowNumber, 0, sourceRowCount + 1);
    return store == null || position == 0 || position > sourceRowCount
        ? row
        : store.getRows().get((int) position - 1);
  }

  private @Nullable Object @Nullable [] readSourceRow(StatementResult rows) {
    CancellationScope.checkCancellation();
    @Nullable Object[] row = rows.fetchRow();
    if (row == null) {
      source = null;
      rows.close();
    } else {
      sourceRowCount++;
      if (store != null) {
        store.getRows().add(row);
      }
    }
    return row;
  }

  @Override
  public @Nullable Object @Nullable [] fetchRow() {
    return moveTo(position + 1);
  }

  @Override
  public String getCommandTag() {
    return "SELECT";
  }

  @Override
  public void close() {
    if (source != null) {
      source.close();
    }
    if (store != null) {
      store.close();
    }
  }
}
