package dev.muro.types.window;

import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call of a window function.
 *
 * @param arguments with defaults filled in; empty for an aggregate
 * @param aggregate null unless the function is {@link WindowFunction#AGGREGATE}
 */
public record WindowCall(
    WindowFunction function,
    List<Expression> arguments,
    @Nullable AggregateCall aggregate,
    WindowFrame frame,
    SqlType type) {
  public static final WindowCall ROW_NUMBER =
      new WindowCall(WindowFunction.ROW_NUMBER, List.of(), null, WindowFrame.DEFAULT, SqlType.INT8);

  /** Returns every expression over the input rows. */
  public List<Expression> listExpressions() {
    return Stream.of(
            arguments,
            aggregate == null ? List.<Expression>of() : aggregate.listExpressions(),
            frame.start().operands(),
            frame.end().operands())
        .flatMap(List::stream)
        .toList();
  }

  /** Returns this call with {@code mapper} applied to each of {@link #listExpressions}. */
  public WindowCall mapExpressions(UnaryOperator<Expression> mapper) {
    return new WindowCall(
        function,
        arguments.stream().map(mapper).toList(),
        aggregate == null ? null : aggregate.mapExpressions(mapper),
        new WindowFrame(
            frame.unit(), frame.start().mapExpressions(mapper), frame.end().mapExpressions(mapper)),
        type);
  }

  public String getName() {
    return aggregate == null ? function.getName() : aggregate.function().getName();
  }
}
