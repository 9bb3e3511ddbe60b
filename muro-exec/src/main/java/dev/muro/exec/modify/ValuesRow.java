package dev.muro.exec.modify;

import dev.muro.catalog.TableDescriptor;
import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one row of a VALUES list, which {@code projections} compute, each from the previous result.
 */
public record ValuesRow(List<RowProjector> projections) {
  /** Returns null unless {@code source} consists of one row and projections. */
  static @Nullable ValuesRow compile(PlanNode source) {
    List<List<Expression>> stages = new ArrayList<>();
    PlanNode input = source;
    while (input instanceof PlanNode.Project projection) {
      stages.addFirst(projection.expressions());
      input = projection.input();
    }
    if (!(input instanceof PlanNode.ValueRows values) || values.rows().size() != 1) {
      return null;
    }
    stages.addFirst(values.rows().getFirst());
    return new ValuesRow(stages.stream().map(RowProjector::new).toList());
  }

  /** Returns the row as one of {@code table}, with room for its storage key. */
  @Nullable Object[] computeRow(TableDescriptor table, EvaluationContext evaluation) {
    @Nullable Object[] row = Rows.EMPTY;
    for (RowProjector projection : projections) {
      row = projection.project(row, evaluation);
    }
    return Arrays.copyOf(row, table.columns().size() + 1);
  }
}
