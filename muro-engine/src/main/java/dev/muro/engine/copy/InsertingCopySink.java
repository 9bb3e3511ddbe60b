package dev.muro.engine.copy;

import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.planner.CopyInput;
import dev.muro.sql.plan.BoundStatement;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of a COPY into a table with triggers, and then inserts them as one statement.
 */
public final class InsertingCopySink implements CopySink {
  private final BoundStatement.CopyFrom copy;
  private final CopyInput input;
  private final LongSupplier insertion;
  private long skippedRowCount;

  /**
   * {@code insertion} inserts the rows of {@code input}, and returns the number that it has stored.
   */
  public InsertingCopySink(BoundStatement.CopyFrom copy, CopyInput input, LongSupplier insertion) {
    this.copy = copy;
    this.input = input;
    this.insertion = insertion;
  }

  @Override
  public long getSkippedRowCount() {
    return skippedRowCount;
  }

  @Override
  public List<ResultColumn> getColumns() {
    return CopyLoader.listColumns(copy);
  }

  @Override
  public void addRow(@Nullable Object[] values, long lineNumber) {
    input.addRow(values);
    skippedRowCount++;
  }

  @Override
  public void checkPendingRows() {}

  @Override
  public OptionalLong findFailedLineNumber() {
    return OptionalLong.empty();
  }

  @Override
  public void finish() {
    try (input) {
      skippedRowCount -= insertion.getAsLong();
    }
  }
}
