package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.kernel.VectorFilter;
import dev.muro.exec.kernel.VectorProjector;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An operator that transforms each batch of its input by itself. */
final class ColumnMapper implements ColumnOperator {
  private final ColumnOperator input;

  /** Returns null for a batch that leaves no rows. */
  private final Function<ColumnBatch, @Nullable ColumnBatch> mapper;

  /** The single rows of a batch that has failed; see {@link RowFailures}. */
  private @Nullable ColumnOperator retriedRows;

  ColumnMapper(ColumnOperator input, Function<ColumnBatch, @Nullable ColumnBatch> mapper) {
    this.input = input;
    this.mapper = mapper;
  }

  static ColumnOperator createProjection(
      ColumnOperator input, List<Expression> expressions, EvaluationContext evaluation) {
    return new ColumnMapper(input, new VectorProjector(expressions, evaluation)::project);
  }

  static ColumnOperator createFilter(
      ColumnOperator input, Expression condition, EvaluationContext evaluation) {
    VectorFilter filter = new VectorFilter(condition, evaluation);
    return new ColumnMapper(
        input,
        new Function<>() {
          private @Nullable ColumnBatch output;

          @Override
          public @Nullable ColumnBatch apply(ColumnBatch batch) {
            int count = filter.selectRows(batch, null, batch.getRowCount());
            if (count == 0 || count == batch.getRowCount()) {
              return count == 0 ? null : batch;
            }
            output = output == null ? new ColumnBatch(batch.getWidth()) : output;
            output.gather(batch, filter.getSelectedRows(), count);
            return output;
          }
        });
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    ColumnBatch output = null;
    while (output == null) {
      ColumnBatch row = retriedRows == null ? null : retriedRows.nextColumns();
      retriedRows = row == null ? null : retriedRows;
      ColumnBatch batch = row == null ? input.nextColumns() : row;
      if (batch == null) {
        return null;
      }
      try {
        output = mapper.apply(batch);
      } catch (MuroException error) {
        if (batch.getRowCount() == 1 || !RowFailures.isCausedByRow(error)) {
          throw error;
        }
        retriedRows = new BatchSlicer(batch, 1);
      }
    }
    return output;
  }
}
