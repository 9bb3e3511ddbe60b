package dev.muro.planner;

import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.SortKey;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.Values;
import dev.muro.types.aggregate.Accumulator;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.ExpressionCompiler;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Evaluates a logical plan as it is written, by nested loops, with no index and no rewrite. */
final class ReferenceEvaluator {
  private static final EvaluationContext CONTEXT = EvaluationContext.EMPTY;

  private final TestCluster cluster;

  ReferenceEvaluator(TestCluster cluster) {
    this.cluster = cluster;
  }

  List<Object[]> evaluate(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan scan ->
          cluster.listEntries(scan.table()).stream()
              .map(entry -> concatenate(RowCodec.decode(entry.value()), new Object[] {entry.key()}))
              .toList();
      case LogicalPlan.Values values ->
          values.rows().stream().map(row -> project(row, new Object[0])).toList();
      case LogicalPlan.Filter(var input, var condition) -> {
        Evaluator evaluator = ExpressionCompiler.compile(condition);
        yield evaluate(input).stream().filter(row -> evaluator.isTrue(row, CONTEXT)).toList();
      }
      case LogicalPlan.Project(var input, var expressions) ->
          evaluate(input).stream().map(row -> project(expressions, row)).toList();
      case LogicalPlan.Join join -> evaluateJoin(join);
      case LogicalPlan.Shared shared -> evaluate(shared.input());
      case LogicalPlan.Aggregate aggregate -> evaluateAggregate(aggregate);
      case LogicalPlan.Sort(var input, var keys) ->
          evaluate(input).stream()
              .sorted(
                  keys.stream()
                      .map(ReferenceEvaluator::createComparator)
                      .reduce(Comparator::thenComparing)
                      .orElseThrow())
              .toList();
      case LogicalPlan.Limit(var input, var count, var offset) ->
          evaluate(input).stream()
              .skip(offset == null ? 0 : (Long) Expressions.evaluate(offset, CONTEXT))
              .limit(count == null ? Long.MAX_VALUE : (Long) Expressions.evaluate(count, CONTEXT))
              .toList();
      case LogicalPlan.UnionAll(var inputs) ->
          inputs.stream().flatMap(input -> evaluate(input).stream()).toList();
      default -> throw new UnsupportedOperationException(plan.toString());
    };
  }

  private List<Object[]> evaluateJoin(LogicalPlan.Join join) {
    Evaluator condition = ExpressionCompiler.compile(join.condition());
    JoinType type = join.type();
    List<Object[]> rightRows = evaluate(join.right());
    Set<Integer> matchedRightIndexes = new HashSet<>();
    List<Object[]> output = new ArrayList<>();
    for (Object[] left : evaluate(join.left())) {
      List<Object[]> pairs = new ArrayList<>();
      for (int index = 0; index < rightRows.size(); index++) {
        Object[] pair = concatenate(left, rightRows.get(index));
        Object result = condition.evaluate(pair, CONTEXT);
        if (result == null ? type == JoinType.NULL_AWARE_ANTI : (Boolean) result) {
          pairs.add(pair);
          matchedRightIndexes.add(index);
        }
      }
      if (!type.outputsRightColumns()) {
        if (pairs.isEmpty() != (type == JoinType.SEMI)) {
          output.add(left);
        }
      } else if (pairs.isEmpty() && type != JoinType.INNER) {
        output.add(concatenate(left, new Object[join.right().outputTypes().size()]));
      } else {
        output.addAll(pairs);
      }
    }
    for (int index = 0; index < rightRows.size() && type == JoinType.FULL; index++) {
      if (!matchedRightIndexes.contains(index)) {
        output.add(concatenate(new Object[join.left().outputTypes().size()], rightRows.get(index)));
      }
    }
    return output;
  }

  private List<Object[]> evaluateAggregate(LogicalPlan.Aggregate aggregate) {
    Map<List<Object>, List<Object[]>> groups = new LinkedHashMap<>();
    if (aggregate.groupKeys().isEmpty()) {
      groups.put(new ArrayList<>(), new ArrayList<>());
    }
    for (Object[] row : evaluate(aggregate.input())) {
      groups
          .computeIfAbsent(
              Arrays.asList(project(aggregate.groupKeys(), row)), _ -> new ArrayList<>())
          .add(row);
    }
    List<Object[]> output = new ArrayList<>();
    groups.forEach(
        (keys, rows) ->
            output.add(
                concatenate(
                    keys.toArray(),
                    aggregate.aggregates().stream()
                        .map(call -> accumulate(call, rows))
                        .toArray())));
    return output;
  }

  private static Object accumulate(AggregateCall call, List<Object[]> rows) {
    Evaluator filter =
        ExpressionCompiler.compile(Objects.requireNonNullElse(call.filter(), Constant.TRUE));
    Evaluator argument =
        ExpressionCompiler.compile(Objects.requireNonNullElse(call.argument(), Constant.TRUE));
    Stream<Object> values =
        rows.stream()
            .filter(row -> filter.isTrue(row, CONTEXT))
            .map(row -> argument.evaluate(row, CONTEXT));
    Accumulator accumulator = call.createAccumulator();
    (call.distinct() ? values.distinct() : values).forEach(accumulator::add);
    return accumulator.getResult();
  }

  private static Comparator<Object[]> createComparator(SortKey key) {
    Comparator<Object> ascending = Values::compare;
    Comparator<Object> order = key.descending() ? ascending.reversed() : ascending;
    return Comparator.comparing(
        row -> row[key.columnIndex()],
        key.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
  }

  private static Object[] project(List<Expression> expressions, Object[] row) {
    return expressions.stream()
        .map(expression -> ExpressionCompiler.compile(expression).evaluate(row, CONTEXT))
        .toArray();
  }

  private static Object[] concatenate(Object[] left, Object[] right) {
    Object[] row = Arrays.copyOf(left, left.length + right.length);
    System.arraycopy(right, 0, row, left.length, right.length);
    return row;
  }
}
