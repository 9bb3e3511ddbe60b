package dev.muro.sql.binder.expression;

import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import java.util.List;

/** Represents a column of an enclosing query as a parameter of the plan that reads it. */
public final class OuterReferences {
  private OuterReferences() {}

  public static Expression.Parameter toParameter(ColumnReference column) {
    return new Expression.Parameter(-1 - column.index(), column.type());
  }

  /** Returns the columns whose parameters {@code plan} reads and does not bind. */
  public static List<ColumnReference> collectUnbound(LogicalPlan plan) {
    return LogicalPlans.collectOuterReferences(plan).stream()
        .map(parameter -> new ColumnReference(-1 - parameter.index(), parameter.type()))
        .toList();
  }
}
