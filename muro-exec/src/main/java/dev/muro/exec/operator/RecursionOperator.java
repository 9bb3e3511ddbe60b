package dev.muro.exec.operator;

import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryReservation;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.SqlArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PlanNode.Recursion}. It outputs rows as it finds them, so a LIMIT can end it. */
final class RecursionOperator implements Operator {
  private static final long BYTES_PER_ENTRY = 96;

  private final TaskContext context;
  private final PlanNode.Recursion node;
  private final SubplanRunner step;
  private final MemoryReservation memory;
  private final Set<Object> seenKeys = new HashSet<>();
  private final List<SqlArray> roundRows = new ArrayList<>();
  private Operator round;
  private long roundBytes;

  /** The size of {@link #seenKeys}, or without it that of the previous round's rows. */
  private long retainedBytes;

  private RecursionOperator(
      TaskContext context, PlanNode.Recursion node, Operator anchor, OperatorFactory step) {
    this.context = context;
    this.node = node;
    this.round = anchor;
    this.step = new SubplanRunner(context, step);
    this.memory = new MemoryReservation(context.memory());
  }

  static OperatorFactory compile(
      PlanNode.Recursion node, OperatorFactory anchor, OperatorFactory step) {
    return context -> new RecursionOperator(context, node, anchor.createOperator(context), step);
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    RowBatch batch = round.nextBatch();
    if (batch == null && roundRows.isEmpty()) {
      round = () -> null;
      step.close();
      seenKeys.clear();
      memory.resize(0);
      return null;
    }
    RowBatch output = new RowBatch();
    if (batch == null) {
      round =
          step.startRun(
              context.evaluation().bindParameter(node.parameterIndex(), SqlArray.of(roundRows)));
      roundRows.clear();
      retainedBytes = roundBytes + (node.distinct() ? retainedBytes : 0);
      roundBytes = 0;
      return output;
    }
    for (@Nullable Object[] row : batch) {
      if (!node.distinct() || seenKeys.add(Rows.toGroupKey(row))) {
        output.add(row);
        roundRows.add(SqlArray.of(Arrays.asList(row)));
        roundBytes += BYTES_PER_ENTRY + MemoryAccount.estimateRowBytes(row);
      }
    }
    memory.resize(retainedBytes + roundBytes);
    return output;
  }
}
