package dev.muro.sql.binder;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.SortKey;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Values;
import dev.muro.types.aggregate.Accumulator;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes a logical plan by its definition, with nested loops over rows in memory. */
record ReferenceExecutor(Map<String, List<Object[]>> tables) {
  private static final Object[] EMPTY_ROW = new Object[0];

  List<Object[]> execute(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan scan -> tables.getOrDefault(scan.table().name(), List.of());
      case LogicalPlan.SystemViewScan _ -> List.of();
      case LogicalPlan.Values values ->
          values.rows().stream().map(row -> evaluateAll(row, EMPTY_ROW)).toList();
      case LogicalPlan.GenerateSeries(var start, var stop, var step) ->
          LongStream.iterate(
                  evaluateLong(start), i -> i <= evaluateLong(stop), i -> i + evaluateLong(step))
              .mapToObj(i -> new Object[] {i})
              .toList();
      case LogicalPlan.Filter(var input, var condition) ->
          execute(input).stream().filter(row -> isTrue(condition, row)).toList();
      case LogicalPlan.Project(var input, var expressions) ->
          execute(input).stream().map(row -> evaluateAll(expressions, row)).toList();
      case LogicalPlan.Join join -> executeJoin(join);
      case LogicalPlan.Shared shared -> execute(shared.input());
      case LogicalPlan.Unnest _,
          LogicalPlan.ReturnedRows _,
          LogicalPlan.Window _,
          LogicalPlan.Apply _,
          LogicalPlan.Recursion _ ->
          throw new UnsupportedOperationException(plan.toString());
      case LogicalPlan.Aggregate aggregate -> executeAggregate(aggregate);
      case LogicalPlan.Sort(var input, var keys) ->
          execute(input).stream()
              .sorted(
                  keys.stream()
                      .map(ReferenceExecutor::createComparator)
                      .reduce(Comparator::thenComparing)
                      .orElseThrow())
              .toList();
      case LogicalPlan.Limit(var input, var count, var offset) ->
          execute(input).stream()
              .skip(offset == null ? 0 : evaluateLong(offset))
              .limit(count == null ? Long.MAX_VALUE : evaluateLong(count))
              .toList();
      case LogicalPlan.UnionAll(var inputs) ->
          inputs.stream().flatMap(input -> execute(input).stream()).toList();
    };
  }

  private List<Object[]> executeJoin(LogicalPlan.Join join) {
    List<Object[]> rightRows = execute(join.right());
    Set<Integer> matchedRightIndexes = new HashSet<>();
    List<Object[]> output = new ArrayList<>();
    for (Object[] left : execute(join.left())) {
      List<Object[]> matches = new ArrayList<>();
      for (int i = 0; i < rightRows.size(); i++) {
        Object[] row = concatenate(left, rightRows.get(i));
        Object result = evaluate(join.condition(), row);
        if (result == null ? join.type() == JoinType.NULL_AWARE_ANTI : result.equals(true)) {
          matches.add(row);
          matchedRightIndexes.add(i);
        }
      }
      if (join.type() == JoinType.SINGLE && matches.size() > 1) {
        throw new MuroException(SqlState.CARDINALITY_VIOLATION, "more than one row");
      }
      List<Object[]> unmatched = List.<Object[]>of(Arrays.copyOf(left, join.outputTypes().size()));
      output.addAll(
          switch (join.type()) {
            case INNER -> matches;
            case LEFT, FULL, SINGLE -> matches.isEmpty() ? unmatched : matches;
            case SEMI -> matches.isEmpty() ? List.of() : unmatched;
            case ANTI, NULL_AWARE_ANTI -> matches.isEmpty() ? unmatched : List.of();
          });
    }
    for (int i = 0; join.type() == JoinType.FULL && i < rightRows.size(); i++) {
      if (!matchedRightIndexes.contains(i)) {
        output.add(concatenate(new Object[join.left().outputTypes().size()], rightRows.get(i)));
      }
    }
    return output;
  }

  private List<Object[]> executeAggregate(LogicalPlan.Aggregate aggregate) {
    Map<List<Object>, List<Object[]>> groups = new LinkedHashMap<>();
    if (aggregate.groupKeys().isEmpty()) {
      groups.put(List.of(), new ArrayList<>());
    }
    for (Object[] row : execute(aggregate.input())) {
      List<Object> key = Arrays.asList(evaluateAll(aggregate.groupKeys(), row));
      groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
    }
    List<Object[]> output = new ArrayList<>();
    groups.forEach(
        (key, rows) ->
            output.add(
                concatenate(
                    key.toArray(),
                    aggregate.aggregates().stream()
                        .map(call -> accumulate(call, rows))
                        .toArray())));
    return output;
  }

  private static @Nullable Object accumulate(AggregateCall call, List<Object[]> rows) {
    Accumulator accumulator = call.createAccumulator();
    Set<Object> seenValues = new HashSet<>();
    for (Object[] row : rows) {
      Object value = call.argument() == null ? null : evaluate(call.argument(), row);
      if ((call.filter() == null || isTrue(call.filter(), row))
          && (!call.distinct() || seenValues.add(value))) {
        accumulator.add(value);
      }
    }
    return accumulator.getResult();
  }

  private static Comparator<Object[]> createComparator(SortKey key) {
    Comparator<Object> ascending = Values::compare;
    Comparator<Object> values = key.descending() ? ascending.reversed() : ascending;
    return Comparator.comparing(
        row -> row[key.columnIndex()],
        key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
  }

  static Object[] evaluateAll(List<Expression> expressions, Object[] row) {
    return expressions.stream().map(expression -> evaluate(expression, row)).toArray();
  }

  static @Nullable Object evaluate(Expression expression, Object[] row) {
    return ExpressionCompiler.compile(expression).evaluate(row, EvaluationContext.EMPTY);
  }

  private static boolean isTrue(Expression condition, Object[] row) {
    return Objects.equals(evaluate(condition, row), true);
  }

  private static long evaluateLong(Expression expression) {
    return (Long) Objects.requireNonNull(evaluate(expression, EMPTY_ROW));
  }

  static Object[] concatenate(Object[] left, Object[] right) {
    return Stream.concat(Arrays.stream(left), Arrays.stream(right)).toArray();
  }
}
