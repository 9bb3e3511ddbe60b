package dev.muro.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.exec.plan.PlanNode;
import dev.muro.testing.ExpectedFailure;
import dev.muro.types.expr.Expression;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Joins whose build rows are several times their memory. */
class SkewedJoinSpillTest {
  private static final int ROW_COUNT = 50_000;

  @TempDir Path directory;

  @Test
  void buildRowsOfManyKeysSpill() {
    assertThat(countMatchesOfOneKey(ROW_COUNT)).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(bug = "statements-cannot-spill", message = "exceed their memory limit")
  void buildRowsOfOneKeySpill() {
    assertThat(countMatchesOfOneKey(1)).isEqualTo(ROW_COUNT);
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
