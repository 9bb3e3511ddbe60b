package dev.muro.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionBuilder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvalidIndexesTest {
  @ParameterizedTest
  @CsvSource({"^, 0.5, true", "power, 0.5, true", "pow, 3000000000, true", "power, 2, false"})
  void findsCallsWhoseResultsDifferFromVersion8(String name, String argument, boolean expected) {
    ExpressionBuilder builder = new ExpressionBuilder((_, _) -> {});
    Expression call =
        builder.buildFunction(
            name,
            List.of(
                new Expression.ColumnReference(0, SqlType.NUMERIC),
                builder.cast(Expression.Constant.of(argument, SqlType.UNKNOWN), SqlType.NUMERIC)));

    assertThat(InvalidIndexes.mayDifferFromVersion8(call)).isEqualTo(expected);
  }
}
