package dev.muro.exec.distributed;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.NodeId;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.exchange.BatchQueue;
import dev.muro.exec.exchange.HeavyHashSet;
import dev.muro.exec.exchange.HeavyKeySketch;
import dev.muro.exec.exchange.Inbox;
import dev.muro.exec.exchange.KeyHasher;
import dev.muro.exec.operator.Counter;
import dev.muro.exec.plan.Routing;
import dev.muro.exec.schedule.JoinSide;
import dev.muro.exec.schedule.SplittableJoin;
import dev.muro.exec.schedule.Stage;
import dev.muro.exec.schedule.StageNodes;
import dev.muro.types.RowCodec;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the heavy keys among the rows that one run sends to a join, and withholds their rows from
 * the keys' owners. Each producer decides alone, because any choice gives the same result.
 *
 * <p>If the join outputs rows of this side, the withheld ones are joined on this node with copies
 * of the build rows. If it outputs rows of the other side alone, their owner must know which have a
 * match. So a row is then withheld only after a <i>witness</i> has been sent: a row with the same
 * values in the join's condition, which matches exactly the same rows.
 */
final class HeavyKeyRouter {
  /** A key is heavy if it has this share of an average partition's rows. */
  private static final double HEAVY_PARTITION_SHARE = 0.25;

  private static final int MAX_HEAVY_KEY_COUNT = 4096;
  private static final long MAX_WITNESS_BYTES = 1 << 20;

  /**
   * New heavy keys need a new replica run. It starts when the rows have grown by this factor since
   * the last one, or by {@link #MAX_ROWS_BETWEEN_RUNS}.
   */
  private static final int ROW_GROWTH_BETWEEN_RUNS = 3;

  private static final long MAX_ROWS_BETWEEN_RUNS = 1 << 20;

  private final LocalQuery query;
  private final SplittableJoin join;
  private final TaskThread thread;
  private final List<NodeId> owners;
  private final HeavyKeySketch sketch;

  /** Null if the join outputs no row of this side, so that withheld rows are dropped. */
  private final @Nullable JoinSplitter splitter;

  /** Null if no witness is needed. */
  private final int @Nullable [] conditionColumns;

  private final HeavyHashSet heavyHashes = new HeavyHashSet();
  private final LongSet newHashes = new LongOpenHashSet();
  private final Set<Bytes> witnesses = new HashSet<>();
  private final List<Inbox> buildInboxes = new ArrayList<>();

  private @Nullable BatchQueue replicaRows;
  private long witnessBytes;
  private long rowCount;
  private long nextRunRowCount;

  private HeavyKeyRouter(
      LocalQuery query,
      SplittableJoin join,
      JoinSide side,
      List<NodeId> owners,
      @Nullable JoinSplitter splitter,
      TaskThread thread) {
    this.query = query;
    this.join = join;
    this.thread = thread;
    this.owners = owners;
    this.splitter = splitter;
    this.sketch = new HeavyKeySketch(HEAVY_PARTITION_SHARE / owners.size());
    this.conditionColumns = join.canDivide(side) ? null : join.listConditionColumns(side);
  }

  /** Returns the router for the output of {@code stage}, or null if it must send all rows. */
  static @Nullable HeavyKeyRouter create(LocalQuery query, Stage stage, TaskThread thread) {
    QueryGraph graph = query.getGraph();
    SplittableJoin join = graph.findJoin(stage.consumerStageId());
    if (join == null || !(stage.exchange().routing() instanceof Routing.Repartition)) {
      return null;
    }
    JoinSide side =
        stage.id() == join.getExchangeId(JoinSide.PROBE) ? JoinSide.PROBE : JoinSide.BUILD;
    StageNodes consumers = graph.getNodes(stage.consumerStageId());
    if (!join.outputsRowsOf(side)) {
      return new HeavyKeyRouter(query, join, side, consumers.partitionOwners(), null, thread);
    }
    if (side == JoinSide.BUILD || !consumers.nodes().contains(query.getSelf())) {
      return null;
    }
    JoinSplitter splitter = query.getWorker(stage.consumerStageId()).getSplitter();
    return new HeavyKeyRouter(query, join, side, consumers.partitionOwners(), splitter, thread);
  }

  /** Sets the element of {@code partitions} of each row to withhold to the number of partitions. */
  void markHeavyRows(ColumnBatch batch, long[] hashes, int[] partitions) {
    int count = batch.getRowCount();
    sketch.addHashes(hashes, count, this::recordHeavyHash);
    rowCount += count;
    if (!newHashes.isEmpty() && rowCount >= nextRunRowCount) {
      adoptNewHashes();
    }
    int withheldPartition = owners.size();
    for (int row = 0; row < count && !heavyHashes.isEmpty(); row++) {
      // Half of the rows can be heavy, so a branch on that would be mispredicted.
      int heavyMask = heavyHashes.computeMask(hashes[row]);
      if (conditionColumns == null
          || heavyMask == 0
          || !needsSending(conditionColumns, batch, row)) {
        partitions[row] = (partitions[row] & ~heavyMask) | (withheldPartition & heavyMask);
      }
    }
  }

  /** Takes the {@code count} marked {@code rows} of {@code batch}. */
  void withholdRows(ColumnBatch batch, int[] rows, int count) {
    query.getCounters().add(join.nodeId(), Counter.HEAVY_KEY_ROWS, count);
    if (replicaRows != null) {
      replicaRows.addRows(batch, rows, count, thread);
    }
  }

  /** Ends the input of the present replica run, if there is one. */
  void finishRows() {
    if (replicaRows != null) {
      replicaRows.finishRows();
    }
  }

  private void recordHeavyHash(long hash) {
    if (heavyHashes.size() + newHashes.size() < MAX_HEAVY_KEY_COUNT
        && heavyHashes.computeMask(hash) == 0) {
      newHashes.add(hash);
    }
  }

  private void adoptNewHashes() {
    if (splitter != null) {
      Map<NodeId, List<Long>> hashesByOwner =
          newHashes
              .longStream()
              .boxed()
              .collect(
                  Collectors.groupingBy(
                      hash -> owners.get(KeyHasher.computePartition(hash, owners.size()))));
      hashesByOwner.forEach(
          (owner, hashes) -> buildInboxes.add(splitter.requestBuildRows(owner, hashes)));
      finishRows();
      replicaRows = new BatchQueue(query.getGraph().getBufferBytes());
      splitter.startReplicaRun(replicaRows, List.copyOf(buildInboxes));
      nextRunRowCount =
          Math.min(ROW_GROWTH_BETWEEN_RUNS * rowCount, rowCount + MAX_ROWS_BETWEEN_RUNS);
    }
    query.getCounters().add(join.nodeId(), Counter.HEAVY_KEY_SPLITS, newHashes.size());
    newHashes.forEach(heavyHashes::add);
    newHashes.clear();
  }

  /** Returns whether the owner has no witness for {@code row}, which then becomes one. */
  private boolean needsSending(int[] columns, ColumnBatch batch, int row) {
    BytesWriter writer = new BytesWriter();
    for (int column : columns) {
      RowCodec.writeValue(writer, batch.getColumn(column).getValue(row));
    }
    Bytes values = writer.toBytes();
    if (witnesses.contains(values)) {
      return false;
    }
    if (witnessBytes < MAX_WITNESS_BYTES) {
      witnesses.add(values);
      witnessBytes += values.length() + Long.SIZE;
    }
    return true;
  }
}
