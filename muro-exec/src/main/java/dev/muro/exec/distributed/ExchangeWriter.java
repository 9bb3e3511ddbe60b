package dev.muro.exec.distributed;

import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.exchange.KeyHasher;
import dev.muro.exec.exchange.PageBuilder;
import dev.muro.exec.exchange.PageCodec;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.plan.Routing;
import dev.muro.exec.schedule.Stage;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Routes the rows of one run of operators to the receivers of its stage's channel. */
final class ExchangeWriter {
  private final OperatorRun run;
  private final int channelId;
  private final PageBuilder[] builders;
  private long withheldRowCount;

  /** The rows of the present batch. An additional last partition has the withheld rows. */
  private final int[][] rowsByPartition;

  private final int[] rowCounts;
  private int[] partitions = {};
  private final @Nullable KeyHasher hasher;
  private final @Nullable HeavyKeyRouter heavyKeys;

  ExchangeWriter(LocalQuery query, Stage stage, OperatorRun run) {
    this.run = run;
    channelId = stage.id();
    Channel channel = query.getGraph().getChannel(stage.id());
    List<NodeId> owners = query.getGraph().listPartitionOwners(stage);
    PageCodec codec = new PageCodec();
    builders = new PageBuilder[owners.size()];
    Arrays.setAll(
        builders,
        partition ->
            new PageBuilder(
                codec,
                channel.isBroadcast() || query.getSender().isInOtherSite(owners.get(partition)),
                page -> run.sendPage(channel, partition, owners.get(partition), page)));
    rowsByPartition = new int[owners.size() + 1][0];
    rowCounts = new int[rowsByPartition.length];
    hasher =
        stage.exchange().routing() instanceof Routing.Repartition(var keys) && owners.size() > 1
            ? new KeyHasher(keys, run.getEvaluation())
            : null;
    heavyKeys = HeavyKeyRouter.create(query, stage, run.getThread());
  }

  /** Sends all rows of {@code operator}. */
  void writeAll(Operator operator) {
    ColumnOperator input = ColumnOperator.from(operator);
    long rowCount = 0;
    for (ColumnBatch batch = input.nextColumns(); batch != null; batch = input.nextColumns()) {
      run.checkCancellation();
      rowCount += batch.getRowCount();
      if (hasher == null) {
        builders[0].appendRows(batch, null, batch.getRowCount());
      } else {
        partitionRows(batch, hasher.computeHashes(batch));
      }
    }
    if (heavyKeys != null) {
      heavyKeys.finishRows();
    }
    for (PageBuilder builder : builders) {
      builder.flushPage();
    }
    long sentRowCount = run.getPageCounts().countRows(channelId);
    Invariants.check(
        sentRowCount + withheldRowCount == rowCount,
        "sent %d and withheld %d of %d rows",
        sentRowCount,
        withheldRowCount,
        rowCount);
  }

  private void partitionRows(ColumnBatch batch, long[] hashes) {
    int count = batch.getRowCount();
    partitions = partitions.length < count ? new int[count + count / 4] : partitions;
    for (int row = 0; row < count; row++) {
      partitions[row] = KeyHasher.computePartition(hashes[row], builders.length);
    }
    if (heavyKeys != null) {
      heavyKeys.markHeavyRows(batch, hashes, partitions);
    }
    Arrays.fill(rowCounts, 0);
    for (int row = 0; row < count; row++) {
      int partition = partitions[row];
      int index = rowCounts[partition]++;
      if (index == rowsByPartition[partition].length) {
        rowsByPartition[partition] = Arrays.copyOf(rowsByPartition[partition], 2 * index + 64);
      }
      rowsByPartition[partition][index] = row;
    }
    for (int partition = 0; partition < builders.length; partition++) {
      if (rowCounts[partition] > 0) {
        builders[partition].appendRows(batch, rowsByPartition[partition], rowCounts[partition]);
      }
    }
    if (heavyKeys != null && rowCounts[builders.length] > 0) {
      withheldRowCount += rowCounts[builders.length];
      heavyKeys.withholdRows(batch, rowsByPartition[builders.length], rowCounts[builders.length]);
    }
  }
}
