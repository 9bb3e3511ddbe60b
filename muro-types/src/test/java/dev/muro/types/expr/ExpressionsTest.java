package dev.muro.types.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Codec;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expression.Parameter;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Building, folding and shipping expressions. muro-pgwire compares their values with PostgreSQL.
 */
class ExpressionsTest {
  private static final Expression ID = new ColumnReference(0, SqlType.INT8);
  private static final Constant ONE = Constant.of(1L, SqlType.INT4);

  private final Map<Integer, SqlType> inferredTypes = new HashMap<>();
  private final ExpressionBuilder builder = new ExpressionBuilder(inferredTypes::put);

  @Test
  void comparesIntegerTypesWithoutCastsAndInfersParameters() {
    assertThat(builder.buildOperator("=", List.of(ID, ONE)))
        .isEqualTo(new Expression.Comparison(ComparisonOperator.EQUAL, ID, ONE));
    builder.buildOperator("<", List.of(new Parameter(2, SqlType.UNKNOWN), ID));
    assertThat(inferredTypes).containsExactly(Map.entry(2, SqlType.INT8));
  }

  @Test
  void foldsOnlyWhatACachedPlanMayKeep() {
    Expression localTime =
        builder.cast(Constant.of("2024-01-01 12:00", SqlType.UNKNOWN), SqlType.TIMESTAMPTZ);
    Expression failing = builder.buildOperator("/", List.of(ONE, Constant.of(0L, SqlType.INT4)));
    for (Expression expression :
        List.of(localTime, failing, builder.buildFunction("now", List.of()))) {
      assertThat(Expressions.foldConstants(expression)).isEqualTo(expression);
    }
    assertThat(Expressions.foldConstants(builder.buildOperator("+", List.of(ONE, ONE))))
        .isEqualTo(Constant.of(2L, SqlType.INT4));
  }

  @Test
  void reevaluatesRowIndependentCallForEachContext() {
    Evaluator evaluator =
        ExpressionCompiler.compile(
            builder.buildOperator("+", List.of(new Parameter(0, SqlType.INT4), ONE)));
    for (long value = 0; value < 3; value++) {
      assertThat(
              evaluator.evaluate(
                  new Object[0], EvaluationContext.EMPTY.withParameters(new Object[] {value})))
          .isEqualTo(value + 1);
    }
  }

  @Test
  void evaluatesAndPrintsAfterEncoding() {
    Expression sum = builder.buildOperator("+", List.of(ID, new Parameter(0, SqlType.NUMERIC)));
    Expression original =
        builder.buildCase(
            List.of(builder.buildInList(ID, List.of(ONE), _ -> true)), List.of(sum), null);
    Codec<Expression> codec = Codec.of(Expression.class);
    Expression decoded =
        Expressions.remapColumns(codec.decode(codec.encode(original)), index -> index + 1);
    EvaluationContext context =
        EvaluationContext.decode(
            EvaluationContext.EMPTY.withParameters(new Object[] {new BigDecimal("0.50")}).encode());
    assertThat(ExpressionCompiler.compile(decoded).evaluate(new Object[] {null, 1L}, context))
        .isEqualTo(new BigDecimal("1.50"));
    assertThat(ExpressionPrinter.print(decoded, index -> "c" + index))
        .isEqualTo("CASE WHEN (c1 IN (1)) THEN (CAST(c1 AS numeric) + $1) ELSE NULL END");
  }

  @Test
  void rejectsLongStringOnAssignment() {
    Expression text = Constant.of("abcd", SqlType.UNKNOWN);
    assertThatThrownBy(() -> builder.coerceForAssignment(text, SqlType.ofVarchar(3), "code"))
        .hasMessage("value too long for type character varying(3)");
  }
}
