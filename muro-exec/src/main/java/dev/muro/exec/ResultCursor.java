package dev.muro.exec;

import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.RowIterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows of one execution of a statement. One thread at a time may use it. */
public final class ResultCursor implements AutoCloseable {
  private final RowIterator rows;
  private final long affectedRowCount;
  private final Runnable release;
  private boolean isClosed;

  private @Nullable CompletableFuture<QueryMeasurement> measurement;

  /** Creates a cursor over {@code rows} that runs {@code release} once when it is closed. */
  public ResultCursor(Operator rows, long affectedRowCount, Runnable release) {
    this(new RowIterator(new GuardedBatches(rows)), affectedRowCount, release);
  }

  private ResultCursor(RowIterator rows, long affectedRowCount, Runnable release) {
    this.rows = rows;
    this.affectedRowCount = affectedRowCount;
    this.release = release;
  }

  /** Returns a cursor over {@code rows}. */
  public static ResultCursor ofRows(
      List<@Nullable Object[]> rows, long affectedRowCount, Runnable release) {
    return new ResultCursor(RowIterator.ofRows(rows), affectedRowCount, release);
  }

  /** Blocks for the next row, or returns null. The end of the rows and a failure close it. */
  public @Nullable Object @Nullable [] nextRow() {
    boolean hasRow = false;
    try {
      hasRow = !isClosed && rows.hasRow();
    } finally {
      if (!hasRow) {
        close();
      }
    }
    return hasRow ? rows.takeRow() : null;
  }

  /** Computes and discards the remaining rows. The cursor stays open. */
  public void skipRemainingRows() {
    while (rows.hasRow()) {
      rows.takeRow();
    }
  }

  /** Returns the rows that INSERT, UPDATE or DELETE wrote; 0 for another statement. */
  public long getAffectedRowCount() {
    return affectedRowCount;
  }

  /** Returns what a distributed query has measured, known soon after it ends. */
  public @Nullable CompletableFuture<QueryMeasurement> getMeasurement() {
    return measurement;
  }

  public void setMeasurement(CompletableFuture<QueryMeasurement> measurement) {
    this.measurement = measurement;
  }

  /** Cancels the remaining work on all nodes and releases its memory. Idempotent. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      release.run();
    }
  }
}
