package dev.muro.exec.operator.aggregate;

import dev.muro.common.Invariants;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.exchange.HeavyHashSet;
import dev.muro.exec.exchange.HeavyKeySketch;
import dev.muro.exec.exchange.KeyHasher;
import dev.muro.exec.kernel.VectorProjector;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.Counter;
import dev.muro.exec.operator.KeyTable;
import dev.muro.exec.operator.PlanCounters;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.plan.AggregationStep;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.QuerySettings;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The step {@link AggregationStep#COMBINE_HEAVY_KEYS}. It finds the heavy keys among its rows while
 * it reads them. Of such a key it outputs one row, the <i>carrier</i>, with the partial states of
 * the others. Any other row passes with NULL states.
 */
public final class HeavyKeyCombiner implements ColumnOperator {
  /** Half of an average partition, with the most partitions that an exchange has. */
  private static final double MIN_HEAVY_SHARE = 1.0 / 256;

  private static final int MAX_HEAVY_KEY_COUNT = 4096;

  /** At this size, the carriers are output early. */
  private static final long FLUSH_BYTES = 1 << 20;

  private final TaskContext context;
  private final PlanNode.Aggregate node;
  private final int nodeId;
  private final ColumnOperator input;
  private final boolean isEnabled;
  private final KeyHasher hasher;
  private final VectorProjector projector;
  private final HeavyKeySketch sketch = new HeavyKeySketch(MIN_HEAVY_SHARE);
  private final HeavyHashSet heavyHashes = new HeavyHashSet();
  private final GroupAccumulator[] accumulators;
  private GroupTable groups;

  /** By group. Like the following batches, it gets its width from the first input. */
  private ColumnBatch carriers = new ColumnBatch(0);

  private ColumnBatch heavyRows = new ColumnBatch(0);
  private ColumnBatch lightRows = new ColumnBatch(0);
  private ColumnBatch output = new ColumnBatch(0);
  private int[] heavyIndexes = {};
  private int[] lightIndexes = {};
  private boolean needsFlush;
  private boolean isInputFinished;

  /** Creates the operator of {@code node}, which has the identifier {@code nodeId}. */
  public HeavyKeyCombiner(
      TaskContext context, PlanNode.Aggregate node, int nodeId, ColumnOperator input) {
    this.context = context;
    this.node = node;
    this.nodeId = nodeId;
    this.input = input;
    isEnabled = !"off".equals(context.evaluation().getSettings().get(QuerySettings.SKEW_SPLITTING));
    hasher = new KeyHasher(node.groupKeys(), context.evaluation());
    projector = new VectorProjector(AggregationOperator.listInputs(node), context.evaluation());
    accumulators = new GroupAccumulator[node.calls().size()];
    groups = createGroups();
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    while (!isInputFinished && !needsFlush) {
      ColumnBatch batch = input.nextColumns();
      if (batch == null) {
        isInputFinished = true;
      } else {
        ColumnBatch passed = removeHeavyRows(batch);
        if (passed.getRowCount() > 0) {
          for (int index = 0; index < accumulators.length; index++) {
            output.getColumn(index).fillNulls(passed.getRowCount());
          }
          return completeOutput(passed);
        }
      }
    }
    return groups.size() == 0 ? null : flushCarriers();
  }

  private GroupTable createGroups() {
    Arrays.setAll(
        accumulators,
        index -> new GroupAccumulator(node.calls().get(index), AggregationStep.PARTIAL));
    return new GroupTable(context, node.groupKeys().size(), 0);
  }

  private ColumnBatch removeHeavyRows(ColumnBatch batch) {
    if (output.getWidth() == 0) {
      carriers = new ColumnBatch(batch.getWidth());
      heavyRows = new ColumnBatch(batch.getWidth());
      lightRows = new ColumnBatch(batch.getWidth());
      output = new ColumnBatch(accumulators.length + batch.getWidth());
    }
    if (!isEnabled) {
      return batch;
    }
    int rowCount = batch.getRowCount();
    long[] hashes = hasher.computeHashes(batch);
    sketch.addHashes(hashes, rowCount, this::recordHeavyHash);
    if (heavyIndexes.length < rowCount) {
      heavyIndexes = new int[rowCount];
      lightIndexes = new int[rowCount];
    }
    int heavyCount = 0;
    for (int row = 0; row < rowCount && !heavyHashes.isEmpty(); row++) {
      // Half of the rows can be heavy, so a branch on that would be mispredicted.
      heavyIndexes[heavyCount] = row;
      lightIndexes[row - heavyCount] = row;
      heavyCount -= heavyHashes.computeMask(hashes[row]);
    }
    if (heavyCount == 0) {
      return batch;
    }
    heavyRows.gather(batch, heavyIndexes, heavyCount);
    lightRows.gather(batch, lightIndexes, rowCount - heavyCount);
    accumulateHeavyRows();
    return lightRows;
  }

  private void recordHeavyHash(long hash) {
    if (heavyHashes.size() < MAX_HEAVY_KEY_COUNT && heavyHashes.computeMask(hash) == 0) {
      heavyHashes.add(hash);
      addToCounter(Counter.HEAVY_KEY_SPLITS, 1);
    }
  }

  private void accumulateHeavyRows() {
    int rowCount = heavyRows.getRowCount();
    ColumnBatch inputs = projector.project(heavyRows);
    int[] rowGroups = Arrays.copyOf(groups.addRows(inputs), rowCount);
    for (int row = 0; row < rowCount && carriers.getRowCount() < groups.size(); row++) {
      if (rowGroups[row] == carriers.getRowCount()) {
        carriers.appendFrom(heavyRows, row);
        rowGroups[row] = KeyTable.ABSENT;
      }
    }
    Invariants.check(
        carriers.getRowCount() == groups.size(), "groups are not numbered by their first rows");
    long stateBytes = carriers.estimateHeapBytes();
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index].reserveGroups(groups.size());
      accumulators[index].addValues(
          rowGroups, inputs.getColumn(node.groupKeys().size() + index), rowCount);
      stateBytes += accumulators[index].estimateHeapBytes();
    }
    needsFlush = !groups.tryReserveMemory(stateBytes) || stateBytes >= FLUSH_BYTES;
    addToCounter(Counter.HEAVY_KEY_ROWS, rowCount);
  }

  private ColumnBatch flushCarriers() {
    for (int index = 0; index < accumulators.length; index++) {
      output.getColumn(index).clear();
      for (int group = 0; group < groups.size(); group++) {
        accumulators[index].appendOutput(group, output.getColumn(index));
      }
    }
    ColumnBatch result = completeOutput(carriers);
    carriers = new ColumnBatch(carriers.getWidth());
    groups.releaseMemory();
    groups = createGroups();
    needsFlush = false;
    return result;
  }

  private ColumnBatch completeOutput(ColumnBatch rows) {
    for (int column = 0; column < rows.getWidth(); column++) {
      output.setColumn(accumulators.length + column, rows.getColumn(column));
    }
    output.setRowCount(rows.getRowCount());
    return output;
  }

  private void addToCounter(Counter counter, long amount) {
    PlanCounters counters = context.counters();
    if (counters != null) {
      counters.add(nodeId, counter, amount);
    }
  }
}
