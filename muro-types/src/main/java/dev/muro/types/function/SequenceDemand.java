package dev.muro.types.function;

import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@code nextval} that some expressions make for a row, as far as they can be counted
 * before the expressions run. A statement then fetches the values of all its rows in one round.
 *
 * @param names for each call, an expression without side effects that gives the sequence's name, or
 *     NULL if the row does not reach the call
 * @param allowsPrefetch false if the expressions may set a sequence or lock a row, which must
 *     precede the values of the later calls
 */
public record SequenceDemand(List<Expression> names, boolean allowsPrefetch) {
  public static final SequenceDemand NONE = new SequenceDemand(List.of(), true);

  private static final Expression NO_NAME = Expression.Constant.of(null, SqlType.TEXT);

  /** Returns the demand of evaluating each of {@code expressions} once. */
  public static SequenceDemand of(List<Expression> expressions) {
    return NONE.prependProjection(expressions);
  }

  /** Returns the demand for an input row of {@code projection}, whose output has this demand. */
  public SequenceDemand prependProjection(List<Expression> projection) {
    List<Expression> effects =
        projection.stream().filter(GatewayFunctions::hasSideEffects).toList();
    return new SequenceDemand(
        Stream.concat(
                effects.stream().flatMap(SequenceDemand::streamNames),
                names.stream()
                    .map(
                        name ->
                            Expressions.replaceColumns(
                                name, column -> projection.get(column.index()))))
            .filter(name -> !Expressions.isVolatile(name) && !GatewayFunctions.callsRoutine(name))
            .toList(),
        allowsPrefetch && effects.stream().noneMatch(GatewayFunctions::preventsPrefetch));
  }

  /** Returns this demand with the restrictions of {@code expressions}, whose calls don't count. */
  public SequenceDemand addUncounted(List<Expression> expressions) {
    return new SequenceDemand(names, allowsPrefetch && of(expressions).allowsPrefetch());
  }

  /** Returns whether there is a call whose value may be prefetched. */
  public boolean canPrefetch() {
    return allowsPrefetch && !names.isEmpty();
  }

  /** Adds the calls for {@code row} to {@code counts}; {@code names} are the compiled names. */
  public static void countCalls(
      Evaluator[] names,
      @Nullable Object[] row,
      EvaluationContext evaluation,
      Map<String, Long> counts) {
    for (Evaluator name : names) {
      if (name.evaluate(row, evaluation) instanceof String text) {
        counts.merge(GatewayFunctions.parseRelationName(text), 1L, Long::sum);
      }
    }
  }

  private static Stream<Expression> streamNames(Expression expression) {
    return switch (expression) {
      case Expression.Call call when call.getName().equals("nextval") -> call.arguments().stream();
      case Expression.Case choice ->
          streamBranchNames(choice.conditions(), choice.results(), choice.defaultResult());
      case Expression.Coalesce(List<Expression> operands, SqlType _) ->
          IntStream.range(0, operands.size())
              .boxed()
              .flatMap(
                  index ->
                      streamNames(operands.get(index))
                          .map(name -> skipIfAnyIsPresent(operands.subList(0, index), name)));
      case Expression.And _, Expression.Or _, Expression.InList _ ->
          Expressions.getChildren(expression).stream()
              .limit(1)
              .flatMap(SequenceDemand::streamNames);
      default -> Expressions.getChildren(expression).stream().flatMap(SequenceDemand::streamNames);
    };
  }

  private static Stream<Expression> streamBranchNames(
      List<Expression> conditions, List<Expression> results, Expression defaultResult) {
    return Stream.concat(
        IntStream.range(0, conditions.size())
            .boxed()
            .flatMap(
                index ->
                    streamNames(results.get(index))
                        .map(
                            name ->
                                skipIfAnyIsTrue(
                                    conditions.subList(0, index),
                                    new Expression.Case(
                                        List.of(conditions.get(index)),
                                        List.of(name),
                                        NO_NAME,
                                        SqlType.TEXT)))),
        streamNames(defaultResult).map(name -> skipIfAnyIsTrue(conditions, name)));
  }

  private static Expression skipIfAnyIsPresent(List<Expression> operands, Expression name) {
    return skipIfAnyIsTrue(
        operands.stream()
            .<Expression>map(operand -> new Expression.Not(new Expression.IsNull(operand)))
            .toList(),
        name);
  }

  private static Expression skipIfAnyIsTrue(List<Expression> conditions, Expression name) {
    return conditions.isEmpty()
        ? name
        : new Expression.Case(
            conditions, Collections.nCopies(conditions.size(), NO_NAME), name, SqlType.TEXT);
  }
}
