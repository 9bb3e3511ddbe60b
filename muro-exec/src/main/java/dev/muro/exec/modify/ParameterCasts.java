package dev.muro.exec.modify;

import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.Rows;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Casts;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.List;

/**
 * The conversions of a client's parameters to the types of their columns. PostgreSQL applies them
 * while it plans, so a value that does not fit fails even if no row gets it.
 */
final class ParameterCasts {
  private final RowProjector casts;

  ParameterCasts(BoundStatement.Modification modification) {
    List<Expression> values = new ArrayList<>();
    modification.assignments().forEach(assignment -> values.add(assignment.value()));
    if (modification instanceof BoundStatement.Merge merge) {
      values.addAll(merge.insertedValues());
    }
    if (modification instanceof BoundStatement.Insert
        && modification.source() instanceof LogicalPlan.Project project) {
      project.expressions().forEach(value -> values.add(inlineParameters(value, project.input())));
    }

    List<Expression> found = new ArrayList<>();
    values.forEach(value -> collectCasts(value, found));
    this.casts = new RowProjector(found);
  }

  /** Fails if a conversion does. */
  void checkValues(EvaluationContext evaluation) {
    var _ = casts.project(Rows.EMPTY, evaluation);
  }

  /** Replaces the columns that {@code input} computes from a parameter with their expressions. */
  private static Expression inlineParameters(Expression value, LogicalPlan input) {
    return switch (value) {
      case Expression.ColumnReference column when input instanceof LogicalPlan.Project project ->
          inlineParameters(project.expressions().get(column.index()), project.input());
      case Expression.Cast _, Expression.DomainCheck _ ->
          Expressions.mapChildren(value, child -> inlineParameters(child, input));
      default -> value;
    };
  }

  private static void collectCasts(Expression value, List<Expression> found) {
    if (value instanceof Expression.Cast && isConvertedParameter(value)) {
      found.add(value);
    } else if (value instanceof Expression.DomainCheck check) {
      collectCasts(check.operand(), found);
    } else if (value instanceof Expression.Case choice
        && choice.conditions().stream().noneMatch(Expressions::isRowIndependent)) {
      // MERGE chooses among the values of its clauses in this way.
      Expressions.getChildren(choice).forEach(child -> collectCasts(child, found));
    }
  }

  private static boolean isConvertedParameter(Expression value) {
    return value instanceof Expression.Cast cast
        ? Casts.getVolatility(cast.operand().type(), cast.type()) == Volatility.IMMUTABLE
            && isConvertedParameter(cast.operand())
        : value instanceof Expression.Parameter parameter && parameter.index() >= 0;
  }
}
