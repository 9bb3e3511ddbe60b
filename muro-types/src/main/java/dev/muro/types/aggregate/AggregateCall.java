package dev.muro.types.aggregate;

import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call of an aggregate function.
 *
 * @param argument null for {@code count(*)}
 * @param distinct whether the executor must remove duplicate inputs before accumulating them
 * @param filter the condition that a row must satisfy to be accumulated
 * @param type the type of the result
 */
public record AggregateCall(
    AggregateFunction function,
    @Nullable Expression argument,
    boolean distinct,
    @Nullable Expression filter,
    SqlType type) {

  /** Returns the argument and the filter, where present. */
  public List<Expression> listExpressions() {
    return Stream.concat(Stream.ofNullable(argument), Stream.ofNullable(filter)).toList();
  }

  /** Returns this call with {@code mapper} applied to its argument and its filter. */
  public AggregateCall mapExpressions(UnaryOperator<Expression> mapper) {
    return new AggregateCall(
        function,
        argument == null ? null : mapper.apply(argument),
        distinct,
        filter == null ? null : mapper.apply(filter),
        type);
  }

  /** Creates the state of one group. It applies neither {@code distinct} nor {@code filter}. */
  public Accumulator createAccumulator() {
    return function.createAccumulator(argument == null ? null : argument.type());
  }
}
