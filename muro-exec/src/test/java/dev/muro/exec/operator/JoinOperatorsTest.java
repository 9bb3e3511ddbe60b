package dev.muro.exec.operator;

import static dev.muro.exec.operator.OperatorFixture.createColumn;
import static dev.muro.exec.operator.OperatorFixture.createInput;
import static dev.muro.exec.operator.OperatorFixture.readSortedRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.exec.operator.join.HashJoinOperator;
import dev.muro.exec.operator.join.PathJoinOperator;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the joins with nested loops. A row is a parent number, a value and a storage key. */
class JoinOperatorsTest {
  private static final Expression RESIDUAL =
      new Expression.Comparison(ComparisonOperator.LESS, createColumn(1), createColumn(4));

  private final Random random = new Random(1);

  @TempDir Path directory;

  @Test
  void returnTheRowsOfNestedLoopsAcrossBatchBoundaries() {
    TaskContext context = new OperatorFixture(64 << 20, directory).context;
    for (int round = 0; round < 1500; round++) {
      JoinKind kind = JoinKind.values()[round % JoinKind.values().length];
      if (kind == JoinKind.SINGLE) {
        continue;
      }
      boolean hasResidual = kind != JoinKind.NULL_AWARE_ANTI && random.nextBoolean();
      boolean isProbeChild = random.nextBoolean();
      int maxRowCount = round % 13 == 0 ? 300 : 20;
      int parentCount = 1 + random.nextInt(12);
      List<Object[]> probe = generateRows(random.nextInt(maxRowCount), parentCount, isProbeChild);
      List<Object[]> build = generateRows(random.nextInt(maxRowCount), parentCount, !isProbeChild);
      JoinSpecification specification =
          new JoinSpecification(
              kind, 3, 3, hasResidual ? RESIDUAL : Expression.Constant.TRUE, List.of(0, 1, 3, 4));
      List<String> expected = joinByLoops(kind, hasResidual, probe, build);
      int batchRowCount = 1 + random.nextInt(maxRowCount);
      PlanNode.HashJoin hashJoin =
          new PlanNode.HashJoin(
              null, null, List.of(createColumn(0)), List.of(createColumn(0)), specification);
      assertThat(
              readSortedRows(
                  new HashJoinOperator(
                      context,
                      hashJoin,
                      createInput(probe, batchRowCount),
                      createInput(build, batchRowCount),
                      0)))
          .as("hash join %s", specification)
          .isEqualTo(expected);
      if (kind != JoinKind.NULL_AWARE_ANTI) {
        PlanNode.PathJoin pathJoin = new PlanNode.PathJoin(null, null, 2, 2, specification);
        assertThat(
                readSortedRows(
                    new PathJoinOperator(
                        context,
                        pathJoin,
                        createInput(probe, batchRowCount),
                        createInput(build, batchRowCount))))
            .as("path join %s", specification)
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void denseSparseAndMixedKeysMatchByValue() {
    TaskContext context = new OperatorFixture(64 << 20, directory).context;
    List<LongFunction<Object>> keyTypes =
        List.of(
            number -> number,
            number -> number * 1_000_003,
            number -> Long.MAX_VALUE - 5 + number,
            number -> BigDecimal.valueOf(number),
            number -> BigDecimal.valueOf(100 * number, 2));
    JoinSpecification specification =
        new JoinSpecification(JoinKind.INNER, 2, 2, Expression.Constant.TRUE, List.of(1, 3));
    PlanNode.HashJoin join =
        new PlanNode.HashJoin(
            null, null, List.of(createColumn(0)), List.of(createColumn(0)), specification);
    for (int[] types : new int[][] {{0, 0}, {1, 1}, {2, 2}, {3, 3}, {3, 4}, {4, 3}}) {
      for (int buildStart : List.of(2, 6)) {
        List<Object[]> probe = createKeyRows(-20, 30, keyTypes.get(types[0]));
        List<Object[]> build = createKeyRows(buildStart, 9, keyTypes.get(types[1]));
        assertThat(
                readSortedRows(
                    new HashJoinOperator(
                        context, join, createInput(probe, 7), createInput(build, 2), 0)))
            .as("key types %s", Arrays.toString(types))
            .isEqualTo(
                LongStream.range(buildStart, 9)
                    .mapToObj(number -> List.of(number, number).toString())
                    .toList());
      }
    }
  }

  @Test
  void pathJoinRejectsUnorderedInput() {
    TaskContext context = new OperatorFixture(64 << 20, directory).context;
    PlanNode.PathJoin join =
        new PlanNode.PathJoin(
            null,
            null,
            0,
            0,
            new JoinSpecification(JoinKind.FULL, 2, 2, Expression.Constant.TRUE, List.of(1, 3)));
    List<Object[]> rows = createKeyRows(0, 4, number -> Bytes.of(0, 0, 1, 0, (int) number));
    for (int batchRowCount : List.of(1, 4)) {
      for (var inputs : List.of(List.of(rows, rows.reversed()), List.of(rows.reversed(), rows))) {
        Operator operator =
            new PathJoinOperator(
                context,
                join,
                createInput(inputs.getFirst(), batchRowCount),
                createInput(inputs.getLast(), batchRowCount));
        assertThatThrownBy(() -> readSortedRows(operator))
            .hasMessageContaining("not in storage key order");
      }
    }
  }

  private static List<Object[]> createKeyRows(long start, long end, LongFunction<Object> keyOf) {
    return LongStream.range(start, end)
        .mapToObj(number -> new Object[] {keyOf.apply(number), number})
        .toList();
  }

  private List<Object[]> generateRows(int rowCount, int parentCount, boolean isChild) {
    boolean hasNulls = random.nextBoolean();
    List<Object[]> rows = new ArrayList<>();
    for (int parent : random.ints(rowCount, 0, parentCount).sorted().toArray()) {
      Bytes key =
          Bytes.of(0, 0, 1, isChild ? 1 : 0, parent)
              .concat(isChild ? Bytes.of(rows.size() / 256, rows.size()) : Bytes.EMPTY);
      boolean isNull = hasNulls && random.nextInt(8) == 0;
      rows.add(
          new Object[] {
            isNull ? null : Long.valueOf(parent), random.nextLong(9), isNull ? null : key
          });
    }
    return rows;
  }

  private static List<String> joinByLoops(
      JoinKind kind, boolean hasResidual, List<Object[]> probe, List<Object[]> build) {
    List<String> rows = new ArrayList<>();
    Object[] missing = new Object[2];
    BiConsumer<Object[], Object[]> output =
        (left, right) ->
            rows.add(Arrays.toString(new Object[] {left[0], left[1], right[0], right[1]}));
    Set<Object[]> matched = new HashSet<>();
    for (Object[] left : probe) {
      for (Object[] right : build) {
        boolean isMatch =
            left[0] == null || right[0] == null
                ? kind == JoinKind.NULL_AWARE_ANTI
                : left[0].equals(right[0]) && (!hasResidual || (long) left[1] < (long) right[1]);
        if (isMatch) {
          matched.addAll(List.of(left, right));
          if (kind.outputsPairs()) {
            output.accept(left, right);
          }
        }
      }
      if (kind.outputsProbeRow(matched.contains(left))) {
        output.accept(left, missing);
      }
    }
    build.stream()
        .filter(right -> kind.outputsBuildRow(matched.contains(right)))
        .forEach(right -> output.accept(missing, right));
    return rows.stream().sorted().toList();
  }
}
