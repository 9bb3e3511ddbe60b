package dev.muro.exec.operator;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Runs operators over lists of rows, with one memory pool. */
final class OperatorFixture {
  final MemoryPool pool;
  final TaskContext context;
  volatile boolean isCancelled;

  OperatorFixture(long memoryBytes, Path spillDirectory) {
    pool = new MemoryPool(new MemoryLedger(memoryBytes), spillDirectory);
    TaskHost host =
        () -> {
          if (isCancelled) {
            throw new MuroException(SqlState.QUERY_CANCELED, "cancelled by the test");
          }
        };
    context =
        new TaskContext(
            EvaluationContext.EMPTY,
            null,
            (_, _) -> List.of(),
            new MemoryAccount(pool),
            host,
            null);
  }

  static Expression createColumn(int index) {
    return new Expression.ColumnReference(index, SqlType.INT8);
  }

  static ColumnOperator createInput(List<Object[]> rows, int batchRowCount) {
    Iterator<Object[]> remaining = rows.iterator();
    return ColumnOperator.from(
        () -> {
          RowBatch batch = new RowBatch();
          while (remaining.hasNext() && batch.size() < batchRowCount) {
            batch.add(remaining.next());
          }
          return batch.isEmpty() ? null : batch;
        });
  }

  static List<String> readRows(Operator operator) {
    List<String> rows = new ArrayList<>();
    for (RowIterator iterator = new RowIterator(operator); iterator.hasRow(); ) {
      rows.add(Arrays.toString(iterator.takeRow()));
    }
    return rows;
  }

  static List<String> readSortedRows(Operator operator) {
    return readRows(operator).stream().sorted().toList();
  }
}
