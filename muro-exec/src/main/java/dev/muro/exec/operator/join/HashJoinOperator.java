package dev.muro.exec.operator.join;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.kernel.VectorProjector;
import dev.muro.exec.operator.BatchSlicer;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.ConcatenationOperator;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryReservation;
import dev.muro.exec.operator.spill.RepeatableInput;
import dev.muro.exec.operator.spill.SpillPartitions;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * Joins through a hash table of the build side; without keys it is a nested-loop join. If the table
 * exceeds its memory, both sides are partitioned on disk and each partition is joined by itself.
 * Build rows that no hash divides are joined in chunks, each in its own pass over the probe side.
 *
 * <p>It reads the probe side to its end even when the build side is empty: an unread partition of
 * an exchange would block its producers, and with them the other consumers.
 */
public final class HashJoinOperator implements ColumnOperator {
  private static final ColumnBatch NO_ROWS = new ColumnBatch(0);

  private final TaskContext context;
  private final PlanNode.HashJoin node;
  private ColumnOperator probe;
  private ColumnOperator build;

  /** How often the inputs were already partitioned. */
  private final int level;

  private final VectorProjector probeKeys;
  private final VectorProjector buildKeys;
  private final JoinPairs pairs;
  private final MemoryReservation memory;
  private JoinTable table;
  private boolean isBuilt;

  /** These two describe the whole build side, also in the join of one partition. */
  private boolean hasBuildRow;

  private boolean hasNullBuildKey;
  private @Nullable ColumnOperator partitionJoins;

  private record ChunkInputs(RepeatableInput probe, RepeatableInput build) {}

  private @Nullable ChunkInputs chunkInputs;

  private ColumnBatch probeBatch = NO_ROWS;
  private ColumnBatch probeBatchKeys = NO_ROWS;

  /** The next candidate of each row of {@code probeBatch}. */
  private int[] candidates = {};

  private int probeRow;
  private boolean isProbeFinished;
  private int finishedBuildRowCount;

  public HashJoinOperator(
      TaskContext context, PlanNode.HashJoin node, Operator probe, Operator build, int level) {
    this.context = context;
    this.node = node;
    this.probe = ColumnOperator.from(probe);
    this.build = ColumnOperator.from(build);
    this.level = level;
    probeKeys = new VectorProjector(node.probeKeys(), context.evaluation());
    buildKeys = new VectorProjector(node.buildKeys(), context.evaluation());
    pairs = new JoinPairs(node.specification(), context.evaluation());
    memory = new MemoryReservation(context.memory());
    table = createTable();
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    pairs.checkFailure();
    if (!isBuilt) {
      isBuilt = true;
      buildTable();
    }
    if (partitionJoins != null) {
      return partitionJoins.nextColumns();
    }
    while (addEntries() || startNextChunk()) {
      context.checkpoint();
      ColumnBatch output = pairs.flushEntries(probeBatch, table.getRows());
      if (output != null) {
        return output;
      }
    }
    releaseTable();
    return null;
  }

  private boolean startNextChunk() {
    if (chunkInputs == null) {
      return false;
    }
    if (!chunkInputs.build().hasStoredRows()) {
      chunkInputs.build().deleteFile();
      chunkInputs.probe().deleteFile();
      return false;
    }
    chunkInputs.probe().rewindRows();
    isProbeFinished = false;
    finishedBuildRowCount = 0;
    releaseTable();
    buildTable();
    return true;
  }

  /** Reads the build side to its end, since its producers may block those of the probe side. */
  private ChunkInputs storeInputs() {
    ChunkInputs inputs =
        new ChunkInputs(new RepeatableInput(context, probe), new RepeatableInput(context, build));
    inputs.build().rewindRows();
    probe = inputs.probe();
    build = inputs.build();
    return inputs;
  }

  private JoinTable createTable() {
    return new JoinTable(node.buildKeys().size(), node.specification().buildWidth());
  }

  private void releaseTable() {
    table = createTable();
    memory.resize(0);
  }

  private void buildTable() {
    for (ColumnBatch batch = build.nextColumns(); batch != null; batch = build.nextColumns()) {
      hasBuildRow = true;
      hasNullBuildKey |= table.addRows(batch, buildKeys.project(batch));
      long bytes = table.estimateHeapBytes();
      if (memory.tryResize(bytes)) {
        continue;
      }
      if (chunkInputs != null
          || level == SpillPartitions.MAX_LEVEL
          || node.buildKeys().isEmpty()
          || (level > 0 && !table.hasDistinctKeys())) {
        // Partitioning can't divide the rows of one key.
        memory.resize(bytes);
        chunkInputs = chunkInputs == null ? storeInputs() : chunkInputs;
        break;
      }
      spillInputs();
      return;
    }
    if (chunkInputs != null) {
      pairs.startChunk(!chunkInputs.build().hasStoredRows());
    }
    table.linkRows();
    pairs.resetBuildRows(table.getRows().getRowCount());
  }

  private void spillInputs() {
    SpillPartitions buildPartitions = new SpillPartitions(context, level);
    spillBuildRows(new BatchSlicer(table.getRows()), buildPartitions);
    releaseTable();
    spillBuildRows(build, buildPartitions);
    buildPartitions.finishWriting();
    SpillPartitions probePartitions = new SpillPartitions(context, level);
    for (ColumnBatch batch = probe.nextColumns(); batch != null; batch = probe.nextColumns()) {
      probePartitions.addRows(batch, probeKeys.project(batch));
    }
    probePartitions.finishWriting();
    partitionJoins =
        new ConcatenationOperator(
            SpillPartitions.COUNT,
            index -> {
              HashJoinOperator join =
                  new HashJoinOperator(
                      context,
                      node,
                      probePartitions.readPartition(index),
                      buildPartitions.readPartition(index),
                      level + 1);
              join.hasBuildRow = hasBuildRow;
              join.hasNullBuildKey = hasNullBuildKey;
              return join;
            });
  }

  private void spillBuildRows(ColumnOperator rows, SpillPartitions partitions) {
    for (ColumnBatch batch = rows.nextColumns(); batch != null; batch = rows.nextColumns()) {
      ColumnBatch keys = buildKeys.project(batch);
      for (int row = 0; row < batch.getRowCount(); row++) {
        hasNullBuildKey |= JoinTable.containsNull(keys, row);
      }
      partitions.addRows(batch, keys);
    }
  }

  /** Adds the next entries to {@code pairs}, possibly none. Returns false at the end. */
  private boolean addEntries() {
    if (!isProbeFinished && probeRow == probeBatch.getRowCount()) {
      pairs.skipProbeRows(probeRow);
      ColumnBatch batch = probe.nextColumns();
      isProbeFinished = batch == null;
      probeBatch = batch == null ? NO_ROWS : batch;
      probeRow = 0;
      if (batch != null) {
        probeBatchKeys = probeKeys.project(batch);
        candidates = table.findFirstRows(probeBatchKeys);
      }
    }
    if (!isProbeFinished) {
      addCandidates();
      return true;
    }
    int buildRowCount =
        node.specification().kind().preservesBuildSide() ? table.getRows().getRowCount() : 0;
    while (finishedBuildRowCount < buildRowCount && !pairs.isFull()) {
      pairs.finishBuildRow(finishedBuildRowCount++);
    }
    return !pairs.isEmpty();
  }

  private void addCandidates() {
    if (node.specification().kind() == JoinKind.INNER && !table.hasDuplicateKeys()) {
      probeRow = probeBatch.getRowCount();
      pairs.addOnlyCandidates(candidates, probeRow);
      return;
    }
    boolean isNullAware = node.specification().kind() == JoinKind.NULL_AWARE_ANTI && hasBuildRow;
    boolean outputsUnmatchedRows =
        chunkInputs != null || node.specification().kind().outputsProbeRow(false);
    for (; probeRow < probeBatch.getRowCount(); probeRow++) {
      if (candidates[probeRow] == JoinTable.END && !outputsUnmatchedRows) {
        continue;
      }
      if (isNullAware && (hasNullBuildKey || JoinTable.containsNull(probeBatchKeys, probeRow))) {
        continue;
      }
      int candidate = candidates[probeRow];
      while (candidate != JoinTable.END) {
        if (pairs.isFull()) {
          candidates[probeRow] = candidate;
          return;
        }
        candidate =
            pairs.addPair(probeRow, candidate) ? table.getNextRow(candidate) : JoinTable.END;
      }
      pairs.finishProbeRow(probeRow);
    }
  }
}
