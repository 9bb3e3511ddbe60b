package dev.muro.planner.physical;

import dev.muro.catalog.SliceRange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.cost.Cost;
import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans a scan of a whole table in each task of a stage, for a table that their sites store. */
final class ReplicaScanPlanner {
  /** If the tasks read more than this share from other sites, a broadcast spares the leaders. */
  private static final double MAX_REMOTE_SHARE = 0.25;

  /** A smaller share is a rounding error. */
  private static final double MIN_SHARE = 1e-6;

  private static final double ROWS_PER_ROUND = 4096;
  private static final double BYTES_PER_ROUND = 512 * 1024;

  private ReplicaScanPlanner() {}

  /** Returns null if the tasks of {@code readers} lack copies, or could each select other rows. */
  static @Nullable Candidate planScan(
      Search search,
      Relation.Table table,
      BitSet required,
      Cardinality rows,
      Distribution readers) {
    TableDescriptor descriptor = table.descriptor();
    BitSet columns =
        AccessPlanner.toColumns(table, Variables.addReferences(required, table.predicates()));
    Footprint footprint = readers.footprint();
    List<Integer> keySpaceIds = descriptor.layout().listKeySpaces(columns, SliceRange.ALL);
    List<DataLocator.Locality> localities =
        search.pricer.listLocalities(descriptor, keySpaceIds, footprint);
    DoubleSummaryStatistics remoteShares =
        localities.stream().mapToDouble(DataLocator.Locality::remoteShare).summaryStatistics();
    if (remoteShares.getAverage() > MAX_REMOTE_SHARE
        || table.predicates().stream()
            .anyMatch(predicate -> Expressions.getVolatility(predicate) == Volatility.VOLATILE)) {
      return null;
    }
    double rowCount = search.estimator.getRowCount(descriptor);
    double storedBytes = rowCount * search.estimator.estimatePartBytes(descriptor, columns);
    Cost blockScan =
        search.model.estimateColumnScan(
            rowCount, search.estimator.estimateScannedValues(table.descriptor(), columns));
    // Another node reads and sends whole rows, which the task decodes.
    Cost rowScan = search.model.estimateScan(2 * rowCount, storedBytes);
    Cost scans = Cost.ZERO;
    for (DataLocator.Locality locality : localities) {
      scans =
          scans.alongside(
              blockScan.times(locality.nodeShare()).then(rowScan.times(1 - locality.nodeShare())));
    }
    if (readers.ranges() != null) {
      // The scheduler can give chunks to any copy, also to one that the footprint leaves out.
      double minNodeShare =
          search
              .pricer
              .listLocalities(
                  descriptor,
                  keySpaceIds,
                  search.pricer.locateVoters(readers.ranges().keySpaceId()))
              .stream()
              .mapToDouble(DataLocator.Locality::nodeShare)
              .min()
              .orElse(1);
      scans =
          scans.withResponseSeconds(
              Math.max(scans.responseSeconds(), rowScan.times(1 - minNodeShare).responseSeconds()));
    }
    if (remoteShares.getMax() > MIN_SHARE) {
      double roundCount =
          Math.ceil(
              remoteShares.getMax()
                  * Math.max(rowCount / ROWS_PER_ROUND, storedBytes / BYTES_PER_ROUND));
      scans =
          scans.then(
              search.pricer.priceReads(
                  footprint,
                  search.pricer.locateLeaders(descriptor, descriptor.id()),
                  roundCount,
                  remoteShares.getSum() * storedBytes));
    }
    List<Integer> outputs = table.getVariables().stream().filter(required::get).boxed().toList();
    return new Candidate(
        () ->
            new PlanNode.ReplicaScan(
                AccessPlanner.createRead(table, table.predicates(), outputs),
                (long) (rows.pessimistic() * search.estimator.estimateWireBytes(outputs))),
        List.of(),
        outputs,
        rows,
        Price.ZERO.then(scans),
        readers,
        () ->
            "Replica Scan "
                + new AccessPlanner(search)
                    .describeAccess(
                        table,
                        IndexMatch.ofWholeIndex(descriptor.getClusteredIndex()),
                        table.predicates()));
  }
}
