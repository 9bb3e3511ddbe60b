package dev.muro.engine.transaction;

import dev.muro.common.Clock;
import dev.muro.common.MuroException;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.StatementResult;
import org.jspecify.annotations.Nullable;

/** The rows of one execution, which it adds to the statement's statistics at their end. */
final class CursorResult implements StatementResult {
  private final CompiledStatement statement;
  private final ResultCursor cursor;
  private final Clock clock;
  private final long startedAtNanos;
  private final AbstractTransaction transaction;
  private long rowCount;
  private boolean isRecorded;

  CursorResult(
      CompiledStatement statement,
      ResultCursor cursor,
      Clock clock,
      long startedAtNanos,
      AbstractTransaction transaction) {
    this.statement = statement;
    this.cursor = cursor;
    this.clock = clock;
    this.startedAtNanos = startedAtNanos;
    this.transaction = transaction;
  }

  @Override
  public @Nullable Object @Nullable [] fetchRow() {
    try {
      @Nullable Object[] row = cursor.nextRow();
      if (row == null) {
        recordExecution();
      } else {
        rowCount++;
      }
      return row;
    } catch (MuroException e) {
      throw transaction.translateError(e);
    }
  }

  @Override
  public String getCommandTag() {
    return statement.formatCommandTag(cursor.getAffectedRowCount());
  }

  @Override
  public void close() {
    cursor.close();
    recordExecution();
  }

  private void recordExecution() {
    if (!isRecorded) {
      isRecorded = true;
      statement.recordExecution(
          clock.getMonotonicNanos() - startedAtNanos,
          Math.max(rowCount, cursor.getAffectedRowCount()),
          cursor.getMeasurement());
    }
  }
}
