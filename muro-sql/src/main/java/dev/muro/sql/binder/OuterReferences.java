package dev.muro.sql.binder;

import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expressions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Represents a column of an enclosing query as a parameter of the plan that reads it. */
final class OuterReferences {
  private OuterReferences() {}

  static Expression.Parameter toParameter(ColumnReference column) {
    return new Expression.Parameter(-1 - column.index(), column.type());
  }

  /** Returns the columns whose parameters {@code plan} reads and does not bind. */
  static List<ColumnReference> collectUnbound(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan _, LogicalPlan.SystemViewScan _ -> List.of();
      case LogicalPlan.Values values ->
          collect(List.of(), values.rows().stream().flatMap(List::stream));
      case LogicalPlan.GenerateSeries(var start, var stop, var step) ->
          collect(List.of(), Stream.of(start, stop, step));
      case LogicalPlan.Filter(var input, var condition) ->
          collect(List.of(input), Stream.of(condition));
      case LogicalPlan.Project(var input, var expressions) ->
          collect(List.of(input), expressions.stream());
      case LogicalPlan.Join join ->
          collect(List.of(join.left(), join.right()), Stream.of(join.condition()));
      case LogicalPlan.Aggregate(var input, var keys, var calls) ->
          collect(
              List.of(input),
              Stream.concat(
                  keys.stream(), calls.stream().flatMap(call -> call.listExpressions().stream())));
      case LogicalPlan.Sort sort -> collectUnbound(sort.input());
      case LogicalPlan.Limit limit ->
          collect(
              List.of(limit.input()),
              Stream.concat(Stream.ofNullable(limit.count()), Stream.ofNullable(limit.offset())));
      case LogicalPlan.UnionAll(var inputs) -> collect(inputs, Stream.empty());
      case LogicalPlan.Unnest unnest -> collect(List.of(unnest.input()), unnest.arrays().stream());
      case LogicalPlan.Window window ->
          collect(
              List.of(window.input()),
              window.calls().stream().flatMap(call -> call.listExpressions().stream()));
      case LogicalPlan.Apply apply ->
          collect(
              List.of(apply.input()),
              Stream.concat(
                  Stream.of(apply.guard()),
                  streamUnbound(apply.subquery(), apply.parameterIndexes())));
      case LogicalPlan.Recursion recursion ->
          collect(
              List.of(recursion.anchor()),
              streamUnbound(recursion.step(), List.of(recursion.parameterIndex())));
    };
  }

  private static Stream<Expression.Parameter> streamUnbound(
      LogicalPlan plan, List<Integer> boundIndexes) {
    return collectUnbound(plan).stream()
        .map(OuterReferences::toParameter)
        .filter(parameter -> !boundIndexes.contains(parameter.index()));
  }

  private static List<ColumnReference> collect(
      List<LogicalPlan> inputs, Stream<? extends Expression> expressions) {
    Set<ColumnReference> columns = new LinkedHashSet<>();
    inputs.forEach(input -> columns.addAll(collectUnbound(input)));
    expressions.forEach(
        expression ->
            Expressions.visit(
                expression,
                node -> {
                  if (node instanceof Expression.Parameter(int index, SqlType type) && index < 0) {
                    columns.add(new ColumnReference(-1 - index, type));
                  }
                }));
    return List.copyOf(columns);
  }
}
