package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.PlanFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Aggregates all grouping sets in one pass: each row is repeated per set, with the other keys NULL.
 */
final class GroupingSetPlanner {
  private final BindContext context;
  private final QueryBlock.Grouping grouping;
  private final QueryBlock.GroupingSets sets;

  /** The input, with the volatile values that were computed so far. */
  private Relation rows = Relation.SINGLE_ROW;

  GroupingSetPlanner(
      BindContext context, QueryBlock.Grouping grouping, QueryBlock.GroupingSets sets) {
    this.context = context;
    this.grouping = grouping;
    this.sets = sets;
  }

  Relation aggregate(Relation input) {
    rows = input;
    List<Expression> allNumbers = listSetNumbers(_ -> true);
    ColumnReference number = context.createColumn(SqlType.INT4);
    List<Expression> keys = new ArrayList<>();
    for (Expression source : grouping.keys()) {
      Expression key = computeOnce(source);
      int keyIndex = keys.size();
      List<Expression> numbers = listSetNumbers(set -> set.contains(keyIndex));
      keys.add(
          numbers.equals(allNumbers)
              ? key
              : new Expression.Case(
                  List.of(new Expression.InList(number, numbers)),
                  List.of(key),
                  Constant.of(null, key.type()),
                  key.type()));
    }
    keys.add(number);
    List<ColumnReference> outputs =
        Stream.of(grouping.keyColumns(), List.of(sets.numberColumn()), grouping.callColumns())
            .flatMap(List::stream)
            .toList();
    List<AggregateCall> calls = grouping.calls().stream().map(this::computeInputsOnce).toList();
    Relation groups =
        rows.unnest(
                List.of(PlanFunctions.construct(allNumbers, SqlType.INT4.getArrayType())),
                List.of(number, context.createColumn(SqlType.INT8)))
            .aggregate(keys, calls, outputs);
    List<Expression> emptyNumbers = listSetNumbers(Set::isEmpty);
    return emptyNumbers.isEmpty() ? groups : addEmptyGroups(groups, emptyNumbers);
  }

  /** Computes a volatile {@code value} before the rows are repeated, and returns its column. */
  private Expression computeOnce(Expression value) {
    if (!Expressions.isVolatile(value)) {
      return value;
    }
    rows = rows.append(value, context.createColumn(value.type()));
    return rows.columns().getLast();
  }

  private AggregateCall computeInputsOnce(AggregateCall call) {
    Expression filter = call.filter() == null ? null : computeOnce(call.filter());
    Expression argument = call.argument();
    if (argument != null && Expressions.isVolatile(argument)) {
      argument =
          computeOnce(
              filter == null
                  ? argument
                  : new Expression.Case(
                      List.of(filter),
                      List.of(argument),
                      Constant.of(null, argument.type()),
                      argument.type()));
    }
    return new AggregateCall(call.function(), argument, call.distinct(), filter, call.type());
  }

  /** A set without keys has a group even if the input has no row. */
  private Relation addEmptyGroups(Relation groups, List<Expression> numbers) {
    Relation required =
        context.createRelation(
            new LogicalPlan.Values(List.of(SqlType.INT4), numbers.stream().map(List::of).toList()));
    ColumnReference requiredNumber = required.columns().getFirst();
    List<Expression> values = new ArrayList<>(grouping.keyColumns());
    values.add(new Expression.Coalesce(List.of(sets.numberColumn(), requiredNumber), SqlType.INT4));
    for (int index = 0; index < grouping.calls().size(); index++) {
      ColumnReference result = grouping.callColumns().get(index);
      values.add(
          grouping.calls().get(index).function() == AggregateFunction.COUNT
              ? new Expression.Coalesce(
                  List.of(result, Constant.of(0L, SqlType.INT8)), SqlType.INT8)
              : result);
    }
    return groups
        .join(
            JoinType.FULL,
            required,
            new Expression.Comparison(
                ComparisonOperator.EQUAL, sets.numberColumn(), requiredNumber))
        .project(values, groups.columns());
  }

  private List<Expression> listSetNumbers(Predicate<Set<Integer>> predicate) {
    return IntStream.range(0, sets.keyIndexes().size())
        .filter(index -> predicate.test(sets.keyIndexes().get(index)))
        .<Expression>mapToObj(index -> Constant.of(index + 1L, SqlType.INT4))
        .toList();
  }
}
