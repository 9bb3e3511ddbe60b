package dev.muro.planner.physical;

import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.SafeExpressions;
import dev.muro.planner.logical.Variables;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits an aggregation over an inner join in two. The lower part groups each task's rows of some
 * inputs by all variables that later steps read; the upper part combines those results after the
 * join. A result that the join repeats stands for rows that it would have repeated.
 */
final class EagerAggregation {
  /** The lower part must at least halve the rows, unless the session forces it. */
  private static final double MAX_GROUP_FRACTION = 0.5;

  private static final ExpressionBuilder EXPRESSIONS = new ExpressionBuilder((_, _) -> {});

  private final Search search;
  private final List<AggregateCall> lowerCalls = new ArrayList<>();
  private final List<Integer> lowerResults = new ArrayList<>();
  private final List<AggregateCall> upperCalls = new ArrayList<>();
  private final List<Integer> upperResults = new ArrayList<>();

  /** The original results, computed from those of the upper part. */
  private final Map<Integer, Expression> definitions = new LinkedHashMap<>();

  private final BitSet argumentVariables = new BitSet();
  private final BitSet requiredAbove;

  private EagerAggregation(Search search, BitSet keyVariables) {
    this.search = search;
    this.requiredAbove = (BitSet) keyVariables.clone();
  }

  /**
   * Returns null unless every call of {@code aggregate} can be split.
   *
   * @param computed the variables that are computed between the join and the aggregation
   */
  static @Nullable EagerAggregation split(
      Search search, Relation.Aggregate aggregate, Map<Integer, Expression> computed) {
    UnaryOperator<Expression> inline =
        expression ->
            Expressions.replaceColumns(
                expression, column -> computed.getOrDefault(column.index(), column));
    List<Expression> keys =
        aggregate.groupKeys().stream()
            .map(variable -> inline.apply(search.variables.getReference(variable)))
            .toList();
    if (keys.stream().anyMatch(key -> Expressions.getVolatility(key) == Volatility.VOLATILE)) {
      return null;
    }
    EagerAggregation eager =
        new EagerAggregation(search, Variables.addReferences(new BitSet(), keys));
    for (int index = 0; index < aggregate.calls().size(); index++) {
      AggregateCall call = aggregate.calls().get(index);
      Expression argument = call.argument() == null ? null : inline.apply(call.argument());
      // The lower part also evaluates its arguments for rows that the join then drops.
      boolean isExact =
          !call.type().kind().isFloat()
              && call.type().kind() != TypeKind.INTERVAL
              && call.type().kind() != TypeKind.RECORD;
      if (call.distinct()
          || !isExact
          || (argument != null && !SafeExpressions.neverFails(argument))) {
        return null;
      }
      eager.definitions.put(aggregate.results().get(index), eager.splitCall(call, argument));
    }
    return eager;
  }

  /** Returns the variables that the steps above the join read. */
  BitSet getRequiredAbove() {
    return requiredAbove;
  }

  /** Returns the lower part over each distributed candidate of {@code input} that it shrinks. */
  List<Candidate> aggregateInput(JoinInput input, BitSet required) {
    List<Integer> keys = input.variables().stream().filter(required::get).boxed().toList();
    BitSet missing = (BitSet) argumentVariables.clone();
    missing.andNot(input.variables());
    // Without keys, a task without rows would still output one.
    if (keys.isEmpty()
        || !missing.isEmpty()
        || keys.stream()
            .anyMatch(key -> !search.variables.getType(key).kind().hasOneFormPerValue())) {
      return List.of();
    }
    boolean isForced =
        search.options.partialAggregation() == PlannerOptions.PartialAggregation.BELOW_JOINS;
    AggregationPlanner planner = new AggregationPlanner(search, keys, lowerCalls, lowerResults);
    return input.candidates().stream()
        .filter(Candidate::isDistributed)
        .map(planner::aggregateEachTask)
        .filter(
            candidate ->
                isForced
                    || candidate.rows().expected() <= MAX_GROUP_FRACTION * input.rows().expected())
        .toList();
  }

  /** Returns the candidates of {@code aggregate} over joins that contain the lower part. */
  List<Candidate> finishAggregation(
      Relation.Aggregate aggregate, List<Candidate> joins, Cardinality groups) {
    List<Integer> outputs =
        Stream.concat(aggregate.groupKeys().stream(), aggregate.results().stream()).toList();
    return new AggregationPlanner(search, aggregate.groupKeys(), upperCalls, upperResults)
        .planAggregation(joins, groups).stream()
            .map(candidate -> search.project(candidate, outputs, definitions))
            .toList();
  }

  private Expression splitCall(AggregateCall call, @Nullable Expression argument) {
    return switch (call.function()) {
      case COUNT ->
          new Expression.Coalesce(
              List.of(
                  EXPRESSIONS.cast(
                      addCalls(AggregateFunction.COUNT, argument, AggregateFunction.SUM),
                      SqlType.INT8),
                  Expression.Constant.of(0L, SqlType.INT8)),
              SqlType.INT8);
      case SUM ->
          EXPRESSIONS.cast(
              addCalls(AggregateFunction.SUM, argument, AggregateFunction.SUM), call.type());
      // The sum is NULL whenever the count is 0.
      case AVG ->
          EXPRESSIONS.buildOperator(
              "/",
              List.of(
                  addCalls(AggregateFunction.SUM, argument, AggregateFunction.SUM),
                  addCalls(AggregateFunction.COUNT, argument, AggregateFunction.SUM)));
      case MIN, MAX, BOOL_AND, BOOL_OR -> addCalls(call.function(), argument, call.function());
      case COLLECT, MOMENTS ->
          throw new IllegalArgumentException("cannot split " + call.function());
    };
  }

  /** Adds {@code upper(lower(argument))} and returns its result. */
  private Expression addCalls(
      AggregateFunction lower, @Nullable Expression argument, AggregateFunction upper) {
    if (argument != null) {
      argumentVariables.or(Expressions.getReferencedColumns(argument));
    }
    Expression partial = addCall(lower, argument, lowerCalls, lowerResults);
    requiredAbove.set(lowerResults.getLast());
    return addCall(upper, partial, upperCalls, upperResults);
  }

  private Expression addCall(
      AggregateFunction function,
      @Nullable Expression argument,
      List<AggregateCall> calls,
      List<Integer> results) {
    SqlType type =
        function.resolveResultType(argument == null ? List.of() : List.of(argument.type()));
    calls.add(new AggregateCall(function, argument, false, null, type));
    results.add(
        search.variables.create(
            function.getName()
                + "("
                + (argument == null ? "*" : search.variables.format(argument))
                + ")",
            type));
    return search.variables.getReference(results.getLast());
  }
}
