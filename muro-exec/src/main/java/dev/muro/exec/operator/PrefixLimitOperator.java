package dev.muro.exec.operator;

import dev.muro.exec.plan.PlanNode;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PlanNode.PrefixLimit}. */
final class PrefixLimitOperator implements Operator {
  private final Operator input;
  private final Comparator<@Nullable Object[]> comparator;
  private final boolean countsGroups;
  private long remainingCount;
  private @Nullable Object @Nullable [] previousRow;
  private boolean isFinished;

  private PrefixLimitOperator(
      Operator input, Comparator<@Nullable Object[]> comparator, boolean countsGroups, long count) {
    this.input = input;
    this.comparator = comparator;
    this.countsGroups = countsGroups;
    this.remainingCount = count;
  }

  static OperatorFactory compile(PlanNode.PrefixLimit node, OperatorFactory input) {
    Comparator<@Nullable Object[]> comparator = SortOperator.createComparator(node.keys());
    RowLimitEvaluator limit = new RowLimitEvaluator(node.limit());
    return context ->
        new PrefixLimitOperator(
            input.createOperator(context),
            comparator,
            node.countsGroups(),
            limit.evaluateInputRowCount(context.evaluation()));
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    RowBatch batch = isFinished ? null : input.nextBatch();
    for (int index = 0; batch != null && index < batch.size(); index++) {
      boolean startsGroup =
          previousRow == null || comparator.compare(previousRow, batch.get(index)) != 0;
      if (startsGroup && remainingCount <= 0) {
        isFinished = true;
        return new RowBatch(batch.getRows().subList(0, index));
      }
      remainingCount -= (startsGroup || !countsGroups) ? 1 : 0;
      previousRow = batch.get(index);
    }
    return batch;
  }
}
