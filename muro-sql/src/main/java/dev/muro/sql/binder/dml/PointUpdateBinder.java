package dev.muro.sql.binder.dml;

import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.binder.expression.EvaluationGuard;
import dev.muro.sql.binder.expression.OuterReferences;
import dev.muro.sql.binder.query.BlockPlanner;
import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link BoundStatement.PointUpdates} of an UPDATE.
 *
 * @param target the scan of {@code table}
 */
record PointUpdateBinder(BindContext context, TableDescriptor table, Relation target) {
  /**
   * Returns null unless {@code conjuncts} give the primary key, and neither RETURNING nor a
   * subquery needs the stored row.
   *
   * @param otherItems the FROM clause
   * @param assignments over column ids, as are the other expressions
   */
  BoundStatement.@Nullable PointUpdates bindPoints(
      Relation otherItems,
      List<Expression> conjuncts,
      List<BoundStatement.Assignment> assignments,
      List<Expression> returning) {
    List<Expression> primaryKey = new ArrayList<>();
    Map<ColumnReference, Expression> knownValues = new HashMap<>();
    for (int columnIndex : table.primaryKey()) {
      ColumnReference column = target.columns().get(columnIndex);
      Expression value = findEqualValue(column, conjuncts);
      if (value == null) {
        return null;
      }
      primaryKey.add(value);
      if (column.type().hasOneFormPerValue()) {
        knownValues.put(column, context.getBuilder().cast(value, column.type()));
      }
    }
    List<Expression> outputs =
        returning.stream()
            .map(
                value ->
                    Expressions.replaceColumns(
                        value, column -> knownValues.getOrDefault(column, column)))
            .toList();
    List<Expression> rowConjuncts = conjuncts.stream().filter(this::readsTarget).toList();
    List<Expression> rowValues =
        Relation.concatenate(
            rowConjuncts, assignments.stream().map(BoundStatement.Assignment::value).toList());
    if (outputs.stream().anyMatch(this::readsTarget)
        || rowValues.stream().anyMatch(this::hasSubqueryNeedingRow)) {
      return null;
    }
    BlockPlanner planner = new BlockPlanner(context);
    Relation rows =
        planner.addDeferredValues(
            planner.filter(
                otherItems, conjuncts.stream().filter(conjunct -> !readsTarget(conjunct)).toList()),
            rowValues);
    // The general form evaluates these rows again if they are too many.
    if (LogicalPlans.isVolatile(rows.plan())) {
      return null;
    }
    List<ColumnReference> arguments =
        BindContext.collectColumns(Relation.concatenate(rowValues, outputs)).stream()
            .filter(rows.columns()::contains)
            .toList();
    return new BoundStatement.PointUpdates(
        rows.project(arguments, arguments).plan(),
        arguments.stream().map(column -> OuterReferences.toParameter(column).index()).toList(),
        target.resolveAll(primaryKey),
        new BoundStatement.Update(
            table,
            target.filter(rowConjuncts).plan(),
            ModificationBinder.resolveAssignments(assignments, target),
            List.of(),
            false,
            null),
        target.resolveAll(outputs));
  }

  /** Returns whether the stored row decides a subquery's value, or whether it may run at all. */
  private boolean hasSubqueryNeedingRow(Expression value) {
    List<ColumnReference> dependent = new ArrayList<>();
    EvaluationGuard.NONE.visitDeferredValues(
        context,
        value,
        (column, guard) -> {
          if (readsTarget(column)
              || guard.skipConditions().stream().anyMatch(this::readsTarget)
              || selectsWithoutKey(column)) {
            dependent.add(column);
          }
        });
    return !dependent.isEmpty();
  }

  /** Such a scalar subquery can fail for its second row. */
  private boolean selectsWithoutKey(ColumnReference column) {
    if (!(context.findDeferredValue(column) instanceof DeferredValue.Scalar(QueryBlock query)
        && query.isPlainSelection(context)
        && query.from().plan() instanceof LogicalPlan.Scan scan)) {
      return false;
    }
    PointUpdateBinder source = new PointUpdateBinder(context, scan.table(), query.from());
    List<Integer> key = scan.table().primaryKey();
    return key.isEmpty()
        || key.stream()
            .anyMatch(
                index ->
                    source.findEqualValue(query.from().columns().get(index), query.where())
                        == null);
  }

  private @Nullable Expression findEqualValue(ColumnReference column, List<Expression> conjuncts) {
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Expression.Comparison(var operator, var left, var right)
          && operator == ComparisonOperator.EQUAL
          && (left.equals(column) || right.equals(column))) {
        Expression value = left.equals(column) ? right : left;
        if (!readsTarget(value) && !Expressions.isVolatile(value)) {
          return value;
        }
      }
    }
    return null;
  }

  private boolean readsTarget(Expression expression) {
    return context.collectInputColumns(List.of(expression)).stream()
        .anyMatch(target.columns()::contains);
  }
}
