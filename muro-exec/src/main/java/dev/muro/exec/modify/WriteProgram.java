package dev.muro.exec.modify;

import dev.muro.catalog.TableDescriptor;
import dev.muro.exec.plan.PlanNode;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.types.EvaluationContext;
import java.util.Collections;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A write of one row that feeds the {@link WritePipeline} without operators, spools or a memory
 * account. Its statement has no RETURNING or ON CONFLICT, and calls no routine or sequence.
 * Thread-safe.
 */
public sealed interface WriteProgram {
  /** Returns the row count, or empty and without an effect if the statement needs its operators. */
  OptionalInt tryWriteRow(WritePipeline pipeline, EvaluationContext evaluation);

  /**
   * Returns the program of {@code modifier} with the rows of {@code source}, or null if it has
   * none.
   */
  static @Nullable WriteProgram compile(
      RowModifier modifier,
      PlanNode source,
      @Nullable DeferredUpdate update,
      FunctionEffects effects) {
    if (effects.needsGateway()) {
      return null;
    }
    if (update != null) {
      return new PointUpdate(update);
    }
    if (!modifier.isPlainInsert()) {
      return null;
    }

    ValuesRow values = ValuesRow.compile(source);
    return values == null ? null : new RowInsertion(modifier.getTable(), values);
  }

  /**
   * An update that travels with the commit. A reservation makes a trip, which a fallback would
   * repeat.
   */
  record PointUpdate(DeferredUpdate update) implements WriteProgram {
    @Override
    public OptionalInt tryWriteRow(WritePipeline pipeline, EvaluationContext evaluation) {
      return pipeline.chooseStrategy(update) == WriteStrategy.UPDATE_AT_COMMIT
          ? pipeline.tryUpdateAtLeader(update)
          : OptionalInt.empty();
    }
  }

  /** An insertion of the row that {@code values} computes. */
  record RowInsertion(TableDescriptor table, ValuesRow values) implements WriteProgram {
    @Override
    public OptionalInt tryWriteRow(WritePipeline pipeline, EvaluationContext evaluation) {
      @Nullable Object[] storedRow = values.computeRow(table, evaluation);
      pipeline
          .openWriter(WriteStrategy.Shape.INSERTION)
          .insertRows(table, Collections.singletonList(storedRow));
      ReplacedRowTracker.recordNewRows(evaluation, table, Collections.singletonList(storedRow));
      pipeline.finishStatement();
      return OptionalInt.of(1);
    }
  }
}
