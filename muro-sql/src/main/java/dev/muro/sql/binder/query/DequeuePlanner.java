package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.LockFunctions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans a condition such as {@code id IN (SELECT ... SKIP LOCKED)} with the subquery first. The
 * outer query then seeks the subquery's rows, while a scan would wait for the skipped ones.
 */
record DequeuePlanner(BindContext context) {
  /**
   * Returns the rows of {@code input} that satisfy {@code conjunct}, or null if it has another
   * form.
   */
  @Nullable Relation tryApplyConjunct(Relation input, Expression conjunct) {
    if (!context.getRoutineUsage().needsGateway() || LogicalPlans.isVolatile(input.plan())) {
      return null;
    }
    BlockPlanner planner = new BlockPlanner(context);
    if (context.findDeferredValue(conjunct) instanceof DeferredValue.In in
        && skipsLockedRows(in.query())
        && in.operands().stream().noneMatch(context::hasDeferredValue)) {
      Relation keys = planner.planBlock(in.query()).removeDuplicates();
      List<Expression> equalities =
          new SubqueryPlanner(context, input).buildEqualities(in.operands(), keys.columns());
      // A cast to a floating-point type can make distinct keys match one row.
      boolean hasExactKeys =
          equalities.stream()
              .map(equality -> Expressions.getChildren(equality).getLast())
              .allMatch(
                  key ->
                      key instanceof ColumnReference
                          || key.type().kind().isInteger()
                          || key.type().kind() == TypeKind.TEXT);
      return hasExactKeys
          ? keys.apply(JoinType.INNER, input.filter(equalities), Expression.Constant.TRUE)
              .project(input.columns(), input.columns())
          : null;
    }
    List<Expression> subqueries =
        BindContext.collectColumns(List.of(conjunct)).stream()
            .filter(context::hasDeferredValue)
            .map(Expression.class::cast)
            .toList();
    return subqueries.size() == 1
            && context.findDeferredValue(subqueries.getFirst())
                instanceof DeferredValue.Scalar(QueryBlock query)
            && skipsLockedRows(query)
            && !(conjunct instanceof Expression.Or || conjunct instanceof Expression.Case)
        ? planner.supplyDeferredValues(input.filter(List.of(conjunct)), subqueries)
        : null;
  }

  private boolean skipsLockedRows(QueryBlock query) {
    return context.collectOuterColumns(query).isEmpty()
        && LogicalPlans.streamOperators(query.from().plan())
            .flatMap(LogicalPlans::streamExpressions)
            .anyMatch(LockFunctions::locksRow);
  }
}
