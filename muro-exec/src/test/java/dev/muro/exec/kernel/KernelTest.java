package dev.muro.exec.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares random expressions with the row evaluator, in their values, scales and errors. */
class KernelTest {
  private static final List<SqlType> COLUMN_TYPES =
      List.of(SqlType.INT4, SqlType.INT8, SqlType.NUMERIC, SqlType.NUMERIC, SqlType.TEXT);
  private static final long[] EXTREMES = {
    Long.MIN_VALUE,
    Long.MAX_VALUE,
    1L << 32,
    -999_999_999_999_999_999L,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE
  };

  private final Random random = new Random(1);

  @Test
  void returnsTheValuesAndErrorsOfTheRowEvaluator() {
    int failureCount = 0;
    for (int round = 0; round < 20_000; round++) {
      boolean isCondition = random.nextBoolean();
      Expression expression =
          isCondition
              ? generateCondition(3)
              : generateNumber(COLUMN_TYPES.get(random.nextInt(3)), 3);
      ColumnBatch batch = generateBatch();
      Evaluator evaluator = ExpressionCompiler.compile(expression);
      VectorProjector projector = new VectorProjector(List.of(expression), EvaluationContext.EMPTY);
      List<Object> expected = new ArrayList<>();
      try {
        batch
            .toRows()
            .forEach(row -> expected.add(evaluator.evaluate(row, EvaluationContext.EMPTY)));
      } catch (MuroException _) {
        failureCount++;
        assertThatThrownBy(() -> projector.project(batch), "%s", expression)
            .isInstanceOf(MuroException.class);
        continue;
      }
      assertThat(projector.project(batch).toRows().stream().map(row -> row[0]).toList())
          .as("%s", expression)
          .isEqualTo(expected);
      if (isCondition) {
        VectorFilter filter = new VectorFilter(expression, EvaluationContext.EMPTY);
        int count = filter.selectRows(batch, null, batch.getRowCount());
        assertThat(Arrays.copyOf(filter.getSelectedRows(), count))
            .as("%s", expression)
            .isEqualTo(
                IntStream.range(0, expected.size())
                    .filter(row -> Boolean.TRUE.equals(expected.get(row)))
                    .toArray());
      }
    }
    assertThat(failureCount).isBetween(100, 10_000);
  }

  private ColumnBatch generateBatch() {
    ColumnBatch batch = new ColumnBatch(COLUMN_TYPES.size());
    boolean isIrregular = random.nextBoolean();
    for (int row = 0; row < 6; row++) {
      Object[] values = new Object[COLUMN_TYPES.size()];
      Arrays.setAll(values, column -> generateValue(COLUMN_TYPES.get(column), column, isIrregular));
      batch.appendRow(values);
    }
    return batch;
  }

  private Object generateValue(SqlType type, int scale, boolean isIrregular) {
    int choice = isIrregular ? random.nextInt(12) : -1;
    long number = choice == 1 ? EXTREMES[random.nextInt(EXTREMES.length)] : random.nextInt(-3, 30);
    return choice == 0
        ? null
        : switch (type.kind()) {
          case INT4 -> Long.valueOf((int) number);
          case INT8 -> Long.valueOf(number);
          case NUMERIC -> BigDecimal.valueOf(number, choice == 2 ? 17 : scale);
          default -> "text" + number % 3;
        };
  }

  private Expression generateLeaf(SqlType type) {
    int column =
        COLUMN_TYPES.indexOf(type) + (type.equals(SqlType.NUMERIC) ? random.nextInt(2) : 0);
    return random.nextInt(3) == 0
        ? Expression.Constant.of(generateValue(type, random.nextInt(4), true), type)
        : new Expression.ColumnReference(column, type);
  }

  private Expression generateNumber(SqlType type, int depth) {
    String name = type.kind().getCatalogName();
    return switch (depth == 0 ? -1 : random.nextInt(7)) {
      case 0, 1, 2 ->
          new Expression.Call(
              "%c(%s,%s)".formatted("+-*+-*/%".charAt(random.nextInt(8)), name, name),
              List.of(generateNumber(type, depth - 1), generateNumber(type, depth - 1)),
              type);
      case 3 ->
          new Expression.Call(
              (random.nextBoolean() ? "abs(" : "-(") + name + ")",
              List.of(generateNumber(type, depth - 1)),
              type);
      case 4 ->
          new Expression.Case(
              List.of(generateCondition(depth - 1)),
              List.of(generateNumber(type, depth - 1)),
              generateNumber(type, depth - 1),
              type);
      case 5 -> new Expression.Cast(generateNumber(SqlType.INT8, depth - 1), type, true);
      default -> generateLeaf(type);
    };
  }

  private Expression generateCondition(int depth) {
    SqlType type = COLUMN_TYPES.get(random.nextInt(3));
    ComparisonOperator operator = ComparisonOperator.values()[random.nextInt(8)];
    return switch (depth == 0 ? random.nextInt(4) : random.nextInt(10)) {
      case 0 -> new Expression.Comparison(operator, generateLeaf(type), generateLeaf(type));
      case 1 ->
          new Expression.Comparison(
              operator, generateLeaf(SqlType.TEXT), generateLeaf(SqlType.TEXT));
      case 2 ->
          new Expression.InList(
              generateLeaf(type), List.of(generateLeaf(type), generateLeaf(type)));
      case 3 ->
          new Expression.Call(
              "~~(text,text)",
              List.of(generateLeaf(SqlType.TEXT), Expression.Constant.of("%1", SqlType.TEXT)),
              SqlType.BOOLEAN);
      case 4 ->
          new Expression.And(List.of(generateCondition(depth - 1), generateCondition(depth - 1)));
      case 5 ->
          new Expression.Or(List.of(generateCondition(depth - 1), generateCondition(depth - 1)));
      case 6 -> new Expression.Not(generateCondition(depth - 1));
      case 7 -> new Expression.IsNull(generateNumber(type, depth - 1));
      default ->
          new Expression.Comparison(
              operator, generateNumber(type, depth - 1), generateNumber(type, depth - 1));
    };
  }
}
