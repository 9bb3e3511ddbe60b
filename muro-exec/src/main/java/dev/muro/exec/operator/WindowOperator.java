package dev.muro.exec.operator;

import dev.muro.exec.plan.PlanNode;
import dev.muro.types.window.Partition;
import dev.muro.types.window.WindowEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PlanNode.Window}. It holds one partition in memory. */
final class WindowOperator implements Operator {
  /** The input and the suffix state that an aggregate keeps for a row. */
  private static final long BYTES_PER_ROW_AND_CALL = 64;

  private final TaskContext context;
  private final RowIterator input;
  private final Comparator<@Nullable Object[]> partitionOrder;
  private final Comparator<@Nullable Object[]> rowOrder;
  private final List<WindowEvaluator> calls;
  private final MemoryReservation memory;
  private List<@Nullable Object[]> rows = List.of();
  private List<WindowEvaluator.Cursor> cursors = List.of();
  private int position;

  private WindowOperator(
      TaskContext context, Operator input, PlanNode.Window node, List<WindowEvaluator> calls) {
    this.context = context;
    this.input = new RowIterator(input);
    this.partitionOrder = SortOperator.createComparator(node.partitionKeys());
    this.rowOrder = SortOperator.createComparator(node.orderKeys());
    this.calls = calls;
    this.memory = new MemoryReservation(context.memory());
  }

  static OperatorFactory compile(PlanNode.Window node, OperatorFactory input) {
    boolean descending = !node.orderKeys().isEmpty() && node.orderKeys().getFirst().descending();
    List<WindowEvaluator> calls =
        node.calls().stream().map(call -> new WindowEvaluator(call, descending)).toList();
    return context -> new WindowOperator(context, input.createOperator(context), node, calls);
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    context.checkpoint();
    return Rows.fillBatch(this::computeNextRow);
  }

  private @Nullable Object @Nullable [] computeNextRow() {
    if (position == rows.size()) {
      readPartition();
    }
    if (rows.isEmpty()) {
      return null;
    }
    @Nullable Object[] row = rows.get(position++);
    @Nullable Object[] output = Arrays.copyOf(row, row.length + cursors.size());
    for (int index = 0; index < cursors.size(); index++) {
      output[row.length + index] = cursors.get(index).computeNextValue();
    }
    return output;
  }

  private void readPartition() {
    rows = new ArrayList<>();
    position = 0;
    long sizeBytes = 0;
    memory.resize(0);
    while (input.hasRow()
        && (rows.isEmpty() || partitionOrder.compare(rows.getFirst(), input.peekRow()) == 0)) {
      sizeBytes +=
          MemoryAccount.estimateRowBytes(input.peekRow()) + BYTES_PER_ROW_AND_CALL * calls.size();
      memory.resize(sizeBytes);
      rows.add(input.takeRow());
    }
    Partition partition = new Partition(rows, rowOrder);
    cursors = calls.stream().map(call -> call.openCursor(partition, context.evaluation())).toList();
  }
}
