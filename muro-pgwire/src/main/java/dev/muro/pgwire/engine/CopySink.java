package dev.muro.pgwire.engine;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Receives the parsed rows of COPY FROM STDIN. */
public interface CopySink {
  /** Returns the target columns, in the order of the input's fields. */
  List<ResultColumn> getColumns();

  /** Takes ownership of one row, whose values already conform to the columns' types. */
  void addRow(@Nullable Object[] values, long lineNumber);

  /** Runs the checks for 23502 and 23514 that {@link #addRow} has postponed. */
  void checkPendingRows();

  /** Returns the line of the row that has failed with 23502 or 23514, if that is known. */
  OptionalLong findFailedLineNumber();

  /** Completes the statement after the last row. It is not called if the copy fails. */
  void finish();

  /** Returns, after {@link #finish}, how many rows triggers have kept from being inserted. */
  default long getSkippedRowCount() {
    return 0;
  }
}
