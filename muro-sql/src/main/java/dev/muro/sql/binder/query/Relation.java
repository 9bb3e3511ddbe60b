package dev.muro.sql.binder.query;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.binder.expression.OuterReferences;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A plan together with the ids of its output columns. Its methods take expressions over ids.
 *
 * @param operatorCount the size of the plan as a tree, in which a shared subplan counts each time
 */
public record Relation(LogicalPlan plan, List<ColumnReference> columns, int operatorCount) {
  private static final int MAX_OPERATOR_COUNT = 1000;

  /** One row without columns: the input of a SELECT without FROM. */
  public static final Relation SINGLE_ROW =
      new Relation(new LogicalPlan.Values(List.of(), List.of(List.of())), List.of(), 1);

  public Relation {
    if (operatorCount > MAX_OPERATOR_COUNT) {
      throw SqlErrors.createTooComplex("query has more than " + MAX_OPERATOR_COUNT + " operators");
    }
  }

  /**
   * Returns {@code expression} with each column id replaced by its index in this relation. Any
   * other column becomes a parameter, which {@link #apply} binds.
   */
  public Expression resolve(Expression expression) {
    return resolve(expression, columns);
  }

  public static Expression resolve(Expression expression, List<ColumnReference> columns) {
    return Expressions.replaceColumns(
        expression,
        column -> {
          int index = columns.indexOf(column);
          return index < 0
              ? OuterReferences.toParameter(column)
              : new ColumnReference(index, column.type());
        });
  }

  public List<Expression> resolveAll(List<? extends Expression> expressions) {
    return expressions.stream().map(this::resolve).toList();
  }

  /** Returns this relation under {@code parent}, an operator that keeps the columns. */
  public Relation wrap(LogicalPlan parent) {
    return new Relation(parent, columns, operatorCount + 1);
  }

  /** Returns the same plan with other ids for its columns. */
  Relation rename(List<ColumnReference> newColumns) {
    return new Relation(plan, newColumns, operatorCount);
  }

  public Relation filter(List<Expression> conjuncts) {
    return conjuncts.isEmpty()
        ? this
        : wrap(new LogicalPlan.Filter(plan, resolve(Expressions.combineConjuncts(conjuncts))));
  }

  /** Computes {@code values} as the columns {@code outputs}. */
  public Relation project(List<? extends Expression> values, List<ColumnReference> outputs) {
    return values.equals(columns)
        ? rename(outputs)
        : new Relation(
            new LogicalPlan.Project(plan, resolveAll(values)), outputs, operatorCount + 1);
  }

  /** Appends {@code value} as the column {@code output}. */
  public Relation append(Expression value, ColumnReference output) {
    List<Expression> values = new ArrayList<>(columns);
    values.add(value);
    return project(values, concatenate(columns, List.of(output)));
  }

  Relation join(JoinType type, Relation right, Expression condition) {
    List<ColumnReference> joined = concatenate(columns, right.columns);
    return new Relation(
        new LogicalPlan.Join(type, plan, right.plan, resolve(condition, joined)),
        type.outputsRightColumns() ? joined : columns,
        operatorCount + right.operatorCount + 1);
  }

  /** Returns the columns of this relation that {@code subquery} reads. */
  public List<ColumnReference> findColumnsReadBy(Relation subquery) {
    return OuterReferences.collectUnbound(subquery.plan).stream()
        .filter(columns::contains)
        .toList();
  }

  /** Joins each row for which {@code guard} is true with a run of {@code subquery}. */
  Relation apply(JoinType type, Relation subquery, Expression guard) {
    List<ColumnReference> arguments = findColumnsReadBy(subquery);
    return new Relation(
        new LogicalPlan.Apply(
            type,
            plan,
            subquery.plan,
            arguments.stream().map(column -> OuterReferences.toParameter(column).index()).toList(),
            resolveAll(arguments),
            resolve(guard)),
        concatenate(columns, subquery.columns),
        operatorCount + subquery.operatorCount + 1);
  }

  /** Appends {@code outputs}: an element of each of {@code arrays}, and then their position. */
  Relation unnest(List<Expression> arrays, List<ColumnReference> outputs) {
    List<SqlType> types = outputs.stream().limit(arrays.size()).map(ColumnReference::type).toList();
    return new Relation(
        new LogicalPlan.Unnest(plan, resolveAll(arrays), types),
        concatenate(columns, outputs),
        operatorCount + 1);
  }

  public Relation crossJoin(Relation right) {
    return equals(SINGLE_ROW) ? right : join(JoinType.INNER, right, Expression.Constant.TRUE);
  }

  /** Groups by {@code keys}; {@code outputs} has the ids of the keys, then of the aggregates. */
  Relation aggregate(
      List<? extends Expression> keys, List<AggregateCall> calls, List<ColumnReference> outputs) {
    List<AggregateCall> resolvedCalls =
        calls.stream().map(call -> call.mapExpressions(this::resolve)).toList();
    return new Relation(
        new LogicalPlan.Aggregate(plan, resolveAll(keys), resolvedCalls),
        outputs,
        operatorCount + 1);
  }

  Relation removeDuplicates() {
    return aggregate(columns, List.of(), columns);
  }

  static Relation unionAll(List<Relation> inputs, List<ColumnReference> outputs) {
    return new Relation(
        new LogicalPlan.UnionAll(inputs.stream().map(Relation::plan).toList()),
        outputs,
        inputs.stream().mapToInt(Relation::operatorCount).sum() + 1);
  }

  public static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }
}
