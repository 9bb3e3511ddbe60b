package dev.muro.sql.plan;

import static java.util.Objects.requireNonNull;

import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.window.WindowCall;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Traverses and analyzes logical plans. */
public final class LogicalPlans {
  private LogicalPlans() {}

  /** Returns the direct inputs of {@code plan}. */
  public static List<LogicalPlan> getInputs(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan _,
          LogicalPlan.ReturnedRows _,
          LogicalPlan.SystemViewScan _,
          LogicalPlan.Values _,
          LogicalPlan.GenerateSeries _ ->
          List.of();
      case LogicalPlan.Filter filter -> List.of(filter.input());
      case LogicalPlan.Project project -> List.of(project.input());
      case LogicalPlan.Join join -> List.of(join.left(), join.right());
      case LogicalPlan.Aggregate aggregate -> List.of(aggregate.input());
      case LogicalPlan.Sort sort -> List.of(sort.input());
      case LogicalPlan.Limit limit -> List.of(limit.input());
      case LogicalPlan.UnionAll union -> union.inputs();
      case LogicalPlan.Unnest unnest -> List.of(unnest.input());
      case LogicalPlan.Window window -> List.of(window.input());
      case LogicalPlan.Apply apply -> List.of(apply.input(), apply.subquery());
      case LogicalPlan.Recursion recursion -> List.of(recursion.anchor(), recursion.step());
      case LogicalPlan.Shared shared -> List.of(shared.input());
    };
  }

  /** Returns the expressions of the root operator of {@code plan}. */
  public static Stream<Expression> streamExpressions(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan _,
          LogicalPlan.ReturnedRows _,
          LogicalPlan.SystemViewScan _,
          LogicalPlan.Sort _,
          LogicalPlan.UnionAll _,
          LogicalPlan.Recursion _,
          LogicalPlan.Shared _ ->
          Stream.empty();
      case LogicalPlan.Values values -> values.rows().stream().flatMap(List::stream);
      case LogicalPlan.GenerateSeries(var start, var stop, var step) ->
          Stream.of(start, stop, step);
      case LogicalPlan.Filter filter -> Stream.of(filter.condition());
      case LogicalPlan.Project project -> project.expressions().stream();
      case LogicalPlan.Join join -> Stream.of(join.condition());
      case LogicalPlan.Aggregate(var _, var keys, var calls) ->
          Stream.concat(
              keys.stream(), calls.stream().flatMap(call -> call.listExpressions().stream()));
      case LogicalPlan.Limit limit ->
          Stream.concat(Stream.ofNullable(limit.count()), Stream.ofNullable(limit.offset()));
      case LogicalPlan.Unnest unnest -> unnest.arrays().stream();
      case LogicalPlan.Window window ->
          window.calls().stream().flatMap(call -> call.listExpressions().stream());
      case LogicalPlan.Apply apply -> Stream.of(apply.guard());
    };
  }

  /** Returns all operators of {@code plan}. */
  public static Stream<LogicalPlan> streamOperators(LogicalPlan plan) {
    List<LogicalPlan> operators = new ArrayList<>(List.of(plan));
    for (int index = 0; index < operators.size(); index++) {
      operators.addAll(getInputs(operators.get(index)));
    }
    return operators.stream();
  }

  /** Returns whether {@code plan} calls a volatile function. */
  public static boolean isVolatile(LogicalPlan plan) {
    return streamOperators(plan)
        .flatMap(LogicalPlans::streamExpressions)
        .anyMatch(Expressions::isVolatile);
  }

  /** Returns whether an output of {@code plan} is the first column of an index of its table. */
  public static boolean leadsIndex(LogicalPlan plan, int columnIndex) {
    return isAmongIndexColumns(plan, columnIndex, 1);
  }

  /** Returns whether an output of {@code plan} is any column of an index of its table. */
  public static boolean isIndexed(LogicalPlan plan, int columnIndex) {
    return isAmongIndexColumns(plan, columnIndex, Integer.MAX_VALUE);
  }

  private static boolean isAmongIndexColumns(LogicalPlan plan, int columnIndex, int leadingCount) {
    return switch (plan) {
      case LogicalPlan.Scan scan ->
          scan.table().indexes().stream()
              .flatMap(index -> index.columns().stream().limit(leadingCount))
              .anyMatch(column -> column == columnIndex);
      case LogicalPlan.Project(var input, var expressions) ->
          expressions.get(columnIndex) instanceof Expression.ColumnReference column
              && isAmongIndexColumns(input, column.index(), leadingCount);
      case LogicalPlan.Filter filter ->
          isAmongIndexColumns(filter.input(), columnIndex, leadingCount);
      case LogicalPlan.Join(var type, var left, var right, var _) -> {
        int rightIndex = columnIndex - left.outputTypes().size();
        yield rightIndex < 0
            ? isAmongIndexColumns(left, columnIndex, leadingCount)
            : type == JoinType.INNER && isAmongIndexColumns(right, rightIndex, leadingCount);
      }
      default -> false;
    };
  }

  /** Returns the outer references that {@code plan} reads and does not bind. */
  public static Set<Expression.Parameter> collectOuterReferences(LogicalPlan plan) {
    Set<Expression.Parameter> references = new LinkedHashSet<>();
    List<Integer> boundIndexes =
        switch (plan) {
          case LogicalPlan.Apply apply -> apply.parameterIndexes();
          case LogicalPlan.Recursion recursion -> List.of(recursion.parameterIndex());
          default -> List.of();
        };
    List<LogicalPlan> inputs = getInputs(plan);
    for (int index = 0; index < inputs.size(); index++) {
      for (Expression.Parameter reference : collectOuterReferences(inputs.get(index))) {
        if (index == 0 || !boundIndexes.contains(reference.index())) {
          references.add(reference);
        }
      }
    }
    streamExpressions(plan)
        .forEach(
            expression ->
                Expressions.visit(
                    expression,
                    node -> {
                      if (node instanceof Expression.Parameter parameter && parameter.index() < 0) {
                        references.add(parameter);
                      }
                    }));
    return references;
  }

  /**
   * Returns whether two copies of {@code plan} in one statement output the same rows, whatever
   * indexes, join orders and row orders the planner chooses for each.
   */
  public static boolean isRepeatable(LogicalPlan plan) {
    if (plan instanceof LogicalPlan.Shared && collectOuterReferences(plan).isEmpty()) {
      return true;
    }
    boolean isRepeatableOperator =
        switch (plan) {
          case LogicalPlan.Limit _, LogicalPlan.SystemViewScan _ -> false;
          case LogicalPlan.Aggregate(var _, var keys, var calls) ->
              keys.stream().allMatch(key -> key.type().hasOneFormPerValue())
                  && calls.stream().allMatch(LogicalPlans::ignoresRowOrder);
          case LogicalPlan.Window window ->
              window.calls().stream().allMatch(LogicalPlans::ignoresOrderOfPeers);
          case LogicalPlan.Recursion recursion ->
              !recursion.distinct()
                  || plan.outputTypes().stream().allMatch(SqlType::hasOneFormPerValue);
          default -> true;
        };
    if (!isRepeatableOperator || streamExpressions(plan).anyMatch(Expressions::isVolatile)) {
      return false;
    }
    for (LogicalPlan input : getInputs(plan)) {
      if (!isRepeatable(input)) {
        return false;
      }
    }
    return true;
  }

  private static boolean ignoresRowOrder(AggregateCall call) {
    return switch (call.function()) {
      case COUNT, BOOL_AND, BOOL_OR -> true;
      case SUM, AVG -> !call.type().kind().isFloat();
      case MIN, MAX -> requireNonNull(call.argument()).type().hasOneFormPerValue();
      case COLLECT, MOMENTS -> false;
    };
  }

  private static boolean ignoresOrderOfPeers(WindowCall call) {
    return switch (call.function()) {
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> true;
      default -> false;
    };
  }
}
