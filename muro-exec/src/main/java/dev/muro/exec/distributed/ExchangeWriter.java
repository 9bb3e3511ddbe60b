package dev.muro.exec.distributed;

import dev.muro.common.NodeId;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.exchange.KeyHasher;
import dev.muro.exec.exchange.PageBuilder;
import dev.muro.exec.exchange.PageCodec;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.plan.Routing;
import dev.muro.exec.schedule.Stage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Routes the rows of one run of operators to the receivers of its stage's channel. */
final class ExchangeWriter {
  private final OperatorRun run;
  private final PageBuilder[] builders;
  private final IntArrayList[] rowsByPartition;
  private final @Nullable KeyHasher hasher;
  private final @Nullable HeavyKeyRouter heavyKeys;

  ExchangeWriter(LocalQuery query, Stage stage, OperatorRun run) {
    this.run = run;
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
    rowsByPartition = new IntArrayList[owners.size()];
    Arrays.setAll(rowsByPartition, _ -> new IntArrayList());
    hasher =
        stage.exchange().routing() instanceof Routing.Repartition(var keys) && owners.size() > 1
            ? new KeyHasher(keys, run.getEvaluation())
            : null;
    heavyKeys = HeavyKeyRouter.create(query, stage, run.getThread());
  }

  /** Sends all rows of {@code operator}. */
  void writeAll(Operator operator) {
    ColumnOperator input = ColumnOperator.from(operator);
    for (ColumnBatch batch = input.nextColumns(); batch != null; batch = input.nextColumns()) {
      run.checkCancellation();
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
  }

  private void partitionRows(ColumnBatch batch, long[] hashes) {
    boolean[] isWithheld = heavyKeys == null ? null : heavyKeys.withholdRows(batch, hashes);
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (isWithheld == null || !isWithheld[row]) {
        rowsByPartition[KeyHasher.computePartition(hashes[row], builders.length)].add(row);
      }
    }
    for (int partition = 0; partition < builders.length; partition++) {
      IntArrayList rows = rowsByPartition[partition];
      if (!rows.isEmpty()) {
        builders[partition].appendRows(batch, rows.elements(), rows.size());
        rows.clear();
      }
    }
  }
}
