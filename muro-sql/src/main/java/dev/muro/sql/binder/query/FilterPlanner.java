package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.PlanFunctions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the conjuncts of a condition. If the statement calls a routine, a sequence or the session,
 * such a call must not run for a row that PostgreSQL removes first.
 */
record FilterPlanner(BindContext context) {
  Relation applyConjuncts(Relation input, List<Expression> conjuncts) {
    for (Expression conjunct : conjuncts) {
      Relation matches = new DequeuePlanner(context).tryApplyConjunct(input, conjunct);
      if (matches != null) {
        return applyConjuncts(
            matches, conjuncts.stream().filter(other -> !other.equals(conjunct)).toList());
      }
    }
    for (Expression conjunct : conjuncts) {
      List<Expression> keys = findKeys(input, conjunct);
      if (keys.stream().anyMatch(context::hasDeferredValue)
          && context.getSubqueryJoins().chooseNestedForm()) {
        List<Expression> others =
            conjuncts.stream().filter(each -> !each.equals(conjunct)).toList();
        return new BlockPlanner(context)
            .supplyDeferredValues(applyConjuncts(input.filter(List.of(conjunct)), others), keys);
      }
    }
    if (!context.getRoutineUsage().needsGateway()
        || !(LogicalPlans.isVolatile(input.plan()) || context.hasStatePerEvaluation(conjuncts))) {
      return applySubqueriesLast(input, conjuncts);
    }
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Expression> preconditions =
        extractConjuncts(
            remaining,
            conjunct ->
                !input.equals(Relation.SINGLE_ROW) && isIndependentOf(conjunct, input.columns()));
    Relation rows = filterBeforeCalls(input, remaining);
    // As in PostgreSQL, a conjunct without columns decides whether the input runs at all.
    return preconditions.isEmpty()
        ? rows
        : applySubqueriesLast(Relation.SINGLE_ROW, preconditions)
            .apply(JoinType.INNER, rows, Constant.TRUE)
            .project(rows.columns(), rows.columns());
  }

  /**
   * Returns the operands that {@code conjunct}, or each branch of it, compares with an indexed
   * column of {@code input}, if they are the same for all rows. Otherwise the list is empty.
   */
  private List<Expression> findKeys(Relation input, Expression conjunct) {
    if (!context.hasDeferredValue(conjunct)) {
      return List.of();
    }
    List<Expression> keys = new ArrayList<>();
    for (Expression branch :
        conjunct instanceof Expression.Or(var branches) ? branches : List.of(conjunct)) {
      Expression key = findKey(input, branch);
      if (key == null) {
        return List.of();
      }
      keys.add(key);
    }
    return keys;
  }

  private @Nullable Expression findKey(Relation input, Expression conjunct) {
    List<Expression> operands =
        (conjunct instanceof Expression.Comparison
                || (conjunct instanceof Expression.Call call
                    && PlanFunctions.isArrayMembership(call)))
            ? Expressions.getChildren(conjunct)
            : List.of();
    for (List<Expression> sides : List.of(operands, operands.reversed())) {
      if (!sides.isEmpty()
          && input.columns().contains(sides.getFirst())
          && LogicalPlans.isIndexed(input.plan(), input.columns().indexOf(sides.getFirst()))
          && isIndependentOf(sides.getLast(), input.columns())) {
        return sides.getLast();
      }
    }
    return null;
  }

  /** The joins of the subqueries then see fewer rows. */
  private Relation applySubqueriesLast(Relation input, List<Expression> conjuncts) {
    Relation filtered =
        input.filter(
            conjuncts.stream().filter(conjunct -> !context.hasDeferredValue(conjunct)).toList());
    SubqueryPlanner subqueries = new SubqueryPlanner(context, filtered);
    conjuncts.stream().filter(context::hasDeferredValue).forEach(subqueries::applyCondition);
    return subqueries.getRelation();
  }

  /** Moves conjuncts below the joins that contain calls, and applies the cheap ones first. */
  private Relation filterBeforeCalls(Relation input, List<Expression> conjuncts) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    // The planner moves the conjuncts without subqueries by itself.
    Relation rows =
        (remaining.stream().anyMatch(context::hasDeferredValue)
                && LogicalPlans.isVolatile(input.plan()))
            ? input.wrap(filterInputs(input, remaining))
            : input;
    List<Expression> cheapConjuncts = extractConjuncts(remaining, this::isCheap);
    return applySubqueriesLast(applySubqueriesLast(rows, cheapConjuncts), remaining);
  }

  /** Returns whether PostgreSQL tests {@code conjunct} before one that calls a routine. */
  private boolean isCheap(Expression conjunct) {
    return !isVolatile(conjunct)
        && BindContext.collectColumns(List.of(conjunct)).stream()
            .filter(context::hasDeferredValue)
            .allMatch(subquery -> context.collectInputColumns(List.of(subquery)).isEmpty());
  }

  /**
   * Returns the plan of {@code rows} with those {@code conjuncts} that it removes from the list.
   */
  private LogicalPlan filterInputs(Relation rows, List<Expression> conjuncts) {
    return switch (rows.plan()) {
      case LogicalPlan.Apply(
              var type,
              var input,
              var subquery,
              var indexes,
              var arguments,
              var guard) ->
          new LogicalPlan.Apply(
              type, filterInput(rows, input, 0, conjuncts), subquery, indexes, arguments, guard);
      case LogicalPlan.Join(var type, var left, var right, var condition)
          when type != JoinType.FULL ->
          new LogicalPlan.Join(
              type,
              filterInput(rows, left, 0, conjuncts),
              type == JoinType.INNER
                  ? filterInput(rows, right, left.outputTypes().size(), conjuncts)
                  : right,
              condition);
      case LogicalPlan.Filter(var input, var condition) ->
          new LogicalPlan.Filter(filterInput(rows, input, 0, conjuncts), condition);
      default -> rows.plan();
    };
  }

  /** Filters {@code input}, whose columns start at {@code firstIndex} in {@code parent}. */
  private LogicalPlan filterInput(
      Relation parent, LogicalPlan input, int firstIndex, List<Expression> conjuncts) {
    List<ColumnReference> columns =
        parent.columns().subList(firstIndex, firstIndex + input.outputTypes().size());
    List<ColumnReference> otherColumns =
        parent.columns().stream().filter(column -> !columns.contains(column)).toList();
    Relation rows = new Relation(input, columns, (int) LogicalPlans.streamOperators(input).count());
    return filterBeforeCalls(
            rows, extractConjuncts(conjuncts, conjunct -> isIndependentOf(conjunct, otherColumns)))
        .project(columns, columns)
        .plan();
  }

  private boolean isVolatile(Expression conjunct) {
    return context.hasStatePerEvaluation(List.of(conjunct));
  }

  private boolean isIndependentOf(Expression conjunct, List<ColumnReference> columns) {
    return !isVolatile(conjunct)
        && Collections.disjoint(context.collectInputColumns(List.of(conjunct)), columns);
  }

  private static List<Expression> extractConjuncts(
      List<Expression> conjuncts, Predicate<Expression> predicate) {
    List<Expression> extracted = conjuncts.stream().filter(predicate).toList();
    conjuncts.removeIf(predicate);
    return extracted;
  }
}
