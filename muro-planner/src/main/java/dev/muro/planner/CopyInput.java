package dev.muro.planner;

import dev.muro.exec.modify.PostponedRowSpiller;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.SharedRows;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.table.write.PostponedChecks;
import dev.muro.types.EvaluationContext;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a COPY that runs as an INSERT once its input is complete. They spill if necessary.
 */
public final class CopyInput implements AutoCloseable {
  private final TaskContext context;
  private final RowSpool rows;

  CopyInput(TaskContext context) {
    this.context = context;
    this.rows = new RowSpool(context, RowBatch.TARGET_BYTES);
  }

  public void addRow(@Nullable Object[] row) {
    rows.addRow(row);
  }

  /** Returns the context in which the parameter {@code parameterIndex} supplies the rows. */
  public EvaluationContext bindRows(int parameterIndex) {
    Iterator<@Nullable Object[]> iterator = rows.drainRows();
    return SharedRows.bindRows(context, parameterIndex, _ -> () -> Rows.takeBatch(iterator))
        .evaluation();
  }

  /** Lets {@code checks} spill their rows until this input is closed. */
  public void enableSpilling(PostponedChecks checks) {
    checks.enableSpilling(() -> new PostponedRowSpiller(context));
  }

  @Override
  public void close() {
    context.memory().close();
  }
}
