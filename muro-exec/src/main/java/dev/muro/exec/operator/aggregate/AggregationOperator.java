package dev.muro.exec.operator.aggregate;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.ConcatenationOperator;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.SpillPartitions;
import dev.muro.exec.plan.AggregationStep;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hash aggregation. A partial step outputs its groups early to stay in bounded memory. Any other
 * step spills the rows of the groups that do not fit, and aggregates them afterwards.
 */
public final class AggregationOperator implements ColumnOperator {
  /** The memory at which a partial step outputs its groups and starts again. */
  private static final long PARTIAL_FLUSH_BYTES = 4 << 20;

  private final TaskContext context;
  private final PlanNode.Aggregate node;

  /** Outputs the columns of {@link #listInputs}. */
  private final ColumnOperator input;

  private final int level;
  private final int keyWidth;
  private final GroupAccumulator[] accumulators;
  private final @Nullable DistinctInput[] distinctInputs;
  private final ColumnBatch output;
  private GroupTable groups;
  private int outputGroupCount;
  private boolean isInputFinished;
  private @Nullable SpillPartitions partitions;
  private @Nullable ColumnOperator partitionOutput;

  public AggregationOperator(
      TaskContext context, PlanNode.Aggregate node, ColumnOperator input, int level) {
    this.context = context;
    this.node = node;
    this.input = input;
    this.level = level;
    keyWidth = node.groupKeys().size();
    accumulators = new GroupAccumulator[node.calls().size()];
    distinctInputs = new DistinctInput[accumulators.length];
    output = new ColumnBatch(keyWidth + accumulators.length);
    groups = new GroupTable(context, keyWidth, level);
  }

  /**
   * Returns the group keys, then the argument or the partial state of each call, then any further
   * states.
   */
  public static List<Expression> listInputs(PlanNode.Aggregate node) {
    List<Expression> inputs = new ArrayList<>(node.groupKeys());
    for (AggregateCall call : node.calls()) {
      inputs.add(
          node.step() == AggregationStep.FINAL
              ? new Expression.ColumnReference(inputs.size(), call.type())
              : Objects.requireNonNullElse(call.argument(), Expression.Constant.TRUE));
    }
    for (int index = 0;
        node.step() == AggregationStep.SINGLE_WITH_STATES && index < node.calls().size();
        index++) {
      inputs.add(new Expression.ColumnReference(index, node.calls().get(index).type()));
    }
    return inputs;
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    while (outputGroupCount == groups.size()) {
      resetGroups();
      if (isInputFinished) {
        return aggregatePartitions();
      }
      accumulateInput();
    }
    context.checkpoint();
    output.clear();
    int end = Math.min(groups.size(), outputGroupCount + ColumnBatch.TARGET_ROW_COUNT);
    output.setRowCount(end - outputGroupCount);
    for (; outputGroupCount < end; outputGroupCount++) {
      for (int column = 0; column < keyWidth; column++) {
        output.getColumn(column).appendFrom(groups.getKeys().getColumn(column), outputGroupCount);
      }
      for (int index = 0; index < accumulators.length; index++) {
        accumulators[index].appendOutput(outputGroupCount, output.getColumn(keyWidth + index));
      }
    }
    return output;
  }

  private void resetGroups() {
    if (groups.size() > 0) {
      groups.releaseMemory();
      groups = new GroupTable(context, keyWidth, level);
    }
    outputGroupCount = 0;
    for (int index = 0; index < accumulators.length; index++) {
      AggregateCall call = node.calls().get(index);
      accumulators[index] = new GroupAccumulator(call, node.step());
      if (call.distinct() && node.step() != AggregationStep.FINAL) {
        distinctInputs[index] = new DistinctInput(context, accumulators[index], 0);
      }
    }
  }

  private void accumulateInput() {
    if (keyWidth == 0) {
      // The only group exists even without input.
      ColumnBatch emptyKey = new ColumnBatch(0);
      emptyKey.setRowCount(1);
      findGroups(emptyKey);
    }
    // A flush would forget which DISTINCT values were already counted.
    boolean mayFlush =
        node.step() == AggregationStep.PARTIAL
            && Arrays.stream(distinctInputs).allMatch(Objects::isNull);
    for (ColumnBatch batch = input.nextColumns(); batch != null; batch = input.nextColumns()) {
      long stateBytes = accumulateBatch(batch);
      boolean hasMemory = groups.tryReserveMemory(stateBytes);
      if (mayFlush
          && (!hasMemory || groups.estimateHeapBytes() + stateBytes >= PARTIAL_FLUSH_BYTES)) {
        return;
      }
      if (!hasMemory) {
        groups.startSpilling();
      }
    }
    isInputFinished = true;
    partitions = groups.finishInput();
    for (DistinctInput distinctInput : distinctInputs) {
      if (distinctInput != null) {
        distinctInput.finishInput();
      }
    }
  }

  private int[] findGroups(ColumnBatch batch) {
    int[] rowGroups = groups.addRows(batch);
    for (GroupAccumulator accumulator : accumulators) {
      accumulator.reserveGroups(groups.size());
    }
    return rowGroups;
  }

  /** Returns the size of the states. */
  private long accumulateBatch(ColumnBatch batch) {
    int[] rowGroups = findGroups(batch);
    long stateBytes = 0;
    for (int index = 0; index < accumulators.length; index++) {
      Vector values = batch.getColumn(keyWidth + index);
      DistinctInput distinctInput = distinctInputs[index];
      if (distinctInput == null) {
        accumulators[index].addValues(rowGroups, values, batch.getRowCount());
      } else {
        distinctInput.addValues(rowGroups, values, batch.getRowCount());
      }
      if (node.step() == AggregationStep.SINGLE_WITH_STATES) {
        accumulators[index].addInputs(
            rowGroups,
            batch.getColumn(keyWidth + accumulators.length + index),
            batch.getRowCount(),
            true);
      }
      stateBytes += accumulators[index].estimateHeapBytes();
    }
    return stateBytes;
  }

  private @Nullable ColumnBatch aggregatePartitions() {
    SpillPartitions spilled = partitions;
    if (partitionOutput == null && spilled != null && keyWidth > 0) {
      partitionOutput =
          new ConcatenationOperator(
              SpillPartitions.COUNT,
              index ->
                  new AggregationOperator(context, node, spilled.readPartition(index), level + 1));
    }
    return partitionOutput == null ? null : partitionOutput.nextColumns();
  }
}
