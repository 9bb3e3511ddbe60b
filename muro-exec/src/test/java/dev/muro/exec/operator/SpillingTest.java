package dev.muro.exec.operator;

import static dev.muro.exec.operator.OperatorFixture.createColumn;
import static dev.muro.exec.operator.OperatorFixture.createInput;
import static dev.muro.exec.operator.OperatorFixture.readRows;
import static dev.muro.exec.operator.OperatorFixture.readSortedRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.exec.operator.aggregate.AggregationOperator;
import dev.muro.exec.operator.join.HashJoinOperator;
import dev.muro.exec.plan.AggregationStep;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.Expression;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares operators whose input is over ten times their memory with the same ones in memory. */
class SpillingTest {
  private static final int MEMORY_BYTES = 512 << 10;
  private static final List<Object[]> ROWS = generateRows(1, 100_000);

  @TempDir Path directory;

  private static List<Object[]> generateRows(int seed, int rowCount) {
    Random random = new Random(seed);
    List<Object[]> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      Long key = random.nextInt(1000) == 0 ? null : Long.valueOf(random.nextInt(90_000));
      rows.add(
          new Object[] {
            key, random.nextLong(), "a text of more than forty bytes, number " + index
          });
    }
    return rows;
  }

  private static Operator createJoin(TaskContext context, JoinKind kind, List<Object[]> build) {
    JoinSpecification specification =
        new JoinSpecification(kind, 3, 3, Expression.Constant.TRUE, List.of(1, 5));
    List<Expression> keys = List.of(createColumn(0));
    return new HashJoinOperator(
        context,
        new PlanNode.HashJoin(null, null, keys, keys, specification),
        createInput(generateRows(2, 20_000), 1000),
        createInput(build, 1000),
        0);
  }

  private static Operator createAggregation(TaskContext context, List<Expression> keys) {
    List<AggregateCall> calls =
        List.of(
            new AggregateCall(AggregateFunction.COUNT, createColumn(0), true, null, SqlType.INT8),
            new AggregateCall(AggregateFunction.SUM, createColumn(1), false, null, SqlType.NUMERIC),
            new AggregateCall(
                AggregateFunction.MAX,
                new Expression.ColumnReference(2, SqlType.TEXT),
                false,
                null,
                SqlType.TEXT));
    PlanNode.Aggregate node = new PlanNode.Aggregate(null, AggregationStep.SINGLE, keys, calls);
    return new AggregationOperator(
        context,
        node,
        ColumnMapper.createProjection(
            createInput(ROWS, 200), AggregationOperator.listInputs(node), context.evaluation()),
        0);
  }

  @Test
  void joinsSpill() {
    for (JoinKind kind :
        List.of(
            JoinKind.FULL, JoinKind.PROBE_ANTI, JoinKind.BUILD_SEMI, JoinKind.NULL_AWARE_ANTI)) {
      checkSpilling(context -> readSortedRows(createJoin(context, kind, ROWS)));
    }
    List<Object[]> withoutNulls = ROWS.stream().filter(row -> row[0] != null).toList();
    checkSpilling(
        context -> readSortedRows(createJoin(context, JoinKind.NULL_AWARE_ANTI, withoutNulls)));
  }

  @Test
  void groupsSpill() {
    checkSpilling(context -> readSortedRows(createAggregation(context, List.of(createColumn(0)))));
  }

  @Test
  void distinctValuesSpillAndSumsOverflowExactly() {
    long distinctCount =
        ROWS.stream().map(row -> row[0]).filter(Objects::nonNull).distinct().count();
    BigDecimal sum =
        ROWS.stream()
            .map(row -> BigDecimal.valueOf((long) row[1]))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    assertThat(checkSpilling(context -> readRows(createAggregation(context, List.of()))))
        .singleElement()
        .asString()
        .startsWith("[" + distinctCount + ", " + sum + ", ");
  }

  @Test
  void sortsSpillAndStayStable() {
    List<OrderKey> keys = List.of(new OrderKey(0, true, true));
    List<String> expected =
        ROWS.stream()
            .sorted(
                Comparator.comparing(
                    row -> (Long) row[0], Comparator.nullsFirst(Comparator.<Long>reverseOrder())))
            .map(Arrays::toString)
            .toList();
    for (int limit : List.of(ROWS.size(), 20_000)) {
      assertThat(
              checkSpilling(
                  context ->
                      readRows(
                          new SortOperator(
                              context,
                              createInput(ROWS, 1000),
                              keys,
                              SortOperator.createComparator(keys),
                              limit))))
          .isEqualTo(expected.subList(0, limit));
    }
  }

  @Test
  void cancelledJoinReleasesItsFiles() {
    OperatorFixture fixture = new OperatorFixture(MEMORY_BYTES, directory);
    Operator join = createJoin(fixture.context, JoinKind.INNER, ROWS);
    assertThat(join.nextBatch()).isNotNull();
    fixture.isCancelled = true;
    assertThatThrownBy(() -> readRows(join)).hasMessageContaining("cancelled");
    assertThat(fixture.pool.getSpillBytes()).isPositive();
    fixture.context.memory().close();
    assertThat(fixture.pool.getSpillBytes()).isZero();
    assertThat(fixture.pool.getReservedBytes()).isZero();
  }

  private List<String> checkSpilling(Function<TaskContext, List<String>> query) {
    OperatorFixture small = new OperatorFixture(MEMORY_BYTES, directory);
    OperatorFixture large = new OperatorFixture(1 << 30, directory);
    List<String> rows = query.apply(small.context);
    assertThat(rows).isEqualTo(query.apply(large.context));
    assertThat(small.pool.getTotalSpilledBytes()).isPositive();
    assertThat(large.pool.getTotalSpilledBytes()).isZero();
    assertThat(small.pool.getSpillBytes()).isZero();
    assertThat(directory).isEmptyDirectory();
    return rows;
  }
}
