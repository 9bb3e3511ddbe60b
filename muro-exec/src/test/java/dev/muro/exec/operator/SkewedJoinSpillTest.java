package dev.muro.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import dev.muro.exec.operator.aggregate.WindowOperator;
import dev.muro.exec.operator.join.HashJoinOperator;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Joins whose build rows are several times their memory. */
class SkewedJoinSpillTest {
  private static final int ROW_COUNT = 50_000;

  @TempDir Path directory;

  @Test
  void buildRowsOfManyKeysSpill() {
    assertThat(countMatchesOfOneKey(ROW_COUNT)).isEqualTo(1);
  }

  @Test
  void buildRowsOfOneKeySpill() {
    assertThat(countMatchesOfOneKey(1)).isEqualTo(ROW_COUNT);
  }

  @Test
  void otherKeysMayFollowTheFirstChunkOfOneKey() {
    List<Object[]> rows =
        LongStream.range(0, 4000)
            .mapToObj(id -> new Object[] {id < 1000 || id % 2 == 0 ? 0 : id})
            .toList();
    List<Expression> keys = List.of(OperatorFixture.createColumn(0));
    OperatorFixture fixture = new OperatorFixture(64 << 20, directory);
    fixture.pool.forceSpills();
    try (MemoryAccount _ = fixture.context.memory()) {
      Operator join =
          new HashJoinOperator(
              fixture.context,
              new PlanNode.HashJoin(
                  null,
                  null,
                  keys,
                  keys,
                  new JoinSpecification(
                      JoinKind.INNER, 1, 1, Expression.Constant.TRUE, List.of(1))),
              OperatorFixture.createInput(
                  LongStream.range(0, 4000).mapToObj(id -> new Object[] {id}).toList(), 100),
              OperatorFixture.createInput(rows, 100),
              0);

      assertThat(OperatorFixture.readRows(join).size()).isEqualTo(rows.size());
    }
  }

  @ParameterizedTest
  @EnumSource(JoinKind.class)
  void chunksGiveTheResultOfOneTable(JoinKind kind) {
    for (int seed = 0; seed < 40; seed++) {
      assertThat(joinRandomRows(kind, seed, true))
          .as("seed %d", seed)
          .isEqualTo(joinRandomRows(kind, seed, false));
    }
  }

  private List<String> joinRandomRows(JoinKind kind, int seed, boolean forcesSpills) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Object[]> rows =
        Stream.generate(
                () ->
                    new Object[] {
                      random.nextInt(20) == 0 ? null : random.nextLong(3), random.nextLong(12)
                    })
            .limit(30)
            .toList();
    List<Expression> keys = seed % 2 == 0 ? List.of() : List.of(OperatorFixture.createColumn(0));
    Expression residual =
        seed % 3 == 0
            ? Expression.Constant.TRUE
            : new Expression.Comparison(
                ComparisonOperator.EQUAL,
                OperatorFixture.createColumn(1),
                OperatorFixture.createColumn(3));
    OperatorFixture fixture = new OperatorFixture(64 << 20, directory);
    if (forcesSpills) {
      fixture.pool.forceSpills();
    }
    try (MemoryAccount _ = fixture.context.memory()) {
      return OperatorFixture.readSortedRows(
          new HashJoinOperator(
              fixture.context,
              new PlanNode.HashJoin(
                  null,
                  null,
                  keys,
                  keys,
                  new JoinSpecification(kind, 2, 2, residual, List.of(0, 1, 2, 3))),
              OperatorFixture.createInput(rows.subList(0, 20), 3),
              OperatorFixture.createInput(rows.subList(20, 20 + random.nextInt(11)), 2),
              0));
    } catch (MuroException e) {
      assertThat(kind).isEqualTo(JoinKind.SINGLE);
      return List.of(e.getMessage());
    }
  }

  @Test
  void windowPartitionSpills() {
    List<Object[]> rows = LongStream.range(0, ROW_COUNT).mapToObj(id -> new Object[] {id}).toList();
    OperatorFactory window =
        WindowOperator.compile(
            new PlanNode.Window(null, List.of(), List.of(), List.of()),
            _ -> OperatorFixture.createInput(rows, 1000));
    TaskContext context = new OperatorFixture(512 << 10, directory).context;
    try (MemoryAccount _ = context.memory()) {
      assertThat(OperatorFixture.readRows(window.createOperator(context))).hasSize(ROW_COUNT);
    }
  }

  private int countMatchesOfOneKey(int keyCount) {
    List<Object[]> buildRows =
        LongStream.range(0, ROW_COUNT)
            .mapToObj(id -> new Object[] {id % keyCount, "x".repeat(50) + id})
            .toList();
    List<Expression> keys = List.of(OperatorFixture.createColumn(0));
    JoinSpecification specification =
        new JoinSpecification(JoinKind.INNER, 2, 2, Expression.Constant.TRUE, List.of(3));
    TaskContext context = new OperatorFixture(512 << 10, directory).context;
    try (MemoryAccount _ = context.memory()) {
      return OperatorFixture.readRows(
              new HashJoinOperator(
                  context,
                  new PlanNode.HashJoin(null, null, keys, keys, specification),
                  OperatorFixture.createInput(buildRows.subList(0, 1), 1),
                  OperatorFixture.createInput(buildRows, 1000),
                  0))
          .size();
    }
  }
}
