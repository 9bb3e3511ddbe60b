package dev.muro.exec.operator.aggregate;

import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.OperatorFactory;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.RowIterator;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.SortOperator;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryReservation;
import dev.muro.exec.operator.spill.SpillingRowList;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.window.Partition;
import dev.muro.types.window.WindowEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PlanNode.Window}. It stores one partition at a time. */
public final class WindowOperator implements Operator {
  /** The two bounds of a call's frame, and the row that it reads. */
  private static final int POSITIONS_PER_CALL = 3;

  private final TaskContext context;
  private final RowIterator input;
  private final Comparator<@Nullable Object[]> partitionOrder;
  private final Comparator<@Nullable Object[]> rowOrder;
  private final List<WindowEvaluator> calls;
  private final MemoryReservation memory;
  private final SpillingRowList rows;

  /** The inputs and states of the aggregates over the current partition. */
  private final List<SpillingRowList> aggregateLists = new ArrayList<>();

  private List<WindowEvaluator.Cursor> cursors = List.of();
  private int position;

  private WindowOperator(
      TaskContext context, Operator input, PlanNode.Window node, List<WindowEvaluator> calls) {
    this.context = context;
    this.input = new RowIterator(input);
    this.partitionOrder = SortOperator.createComparator(node.partitionKeys());
    this.rowOrder = SortOperator.createComparator(node.orderKeys());
    this.calls = calls;
    this.rows = new SpillingRowList(context, 1 + POSITIONS_PER_CALL * calls.size());
    this.memory = new MemoryReservation(context.memory());
  }

  public static OperatorFactory compile(PlanNode.Window node, OperatorFactory input) {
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

  private List<@Nullable Object[]> createAggregateList() {
    aggregateLists.add(new SpillingRowList(context, 2));
    return aggregateLists.getLast();
  }

  private void readPartition() {
    rows.clear();
    aggregateLists.forEach(List::clear);
    aggregateLists.clear();
    position = 0;
    BitSet groupStarts = new BitSet();
    @Nullable Object[] previous = null;
    while (input.hasRow()
        && (previous == null || partitionOrder.compare(previous, input.peekRow()) == 0)) {
      if (previous == null || rowOrder.compare(previous, input.peekRow()) != 0) {
        groupStarts.set(rows.size());
        memory.resize(groupStarts.length() / Byte.SIZE * 2L);
      }
      previous = input.takeRow();
      rows.add(previous);
    }
    Partition partition = new Partition(rows, groupStarts, this::createAggregateList);
    cursors = calls.stream().map(call -> call.openCursor(partition, context.evaluation())).toList();
  }
}
