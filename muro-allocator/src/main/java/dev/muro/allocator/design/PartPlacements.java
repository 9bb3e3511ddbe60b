package dev.muro.allocator.design;

import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.PlacementScorer;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import dev.muro.cost.Placement;
import dev.muro.cost.RowCosts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Prices a table's column groups by the placements that they allow. If all sites read a table and
 * update a few of its columns, neither a cut nor read leases pay alone; together they make the
 * reads of the other columns local.
 */
final class PartPlacements {

  private final DesignSearch.Input input;
  private final TableDescriptor table;

  /** Empty if the placement does not depend on the column groups. */
  private final List<TableUse> uses;

  /** {@code sharedFraction} of the table's requests come from other sites than their leader's. */
  PartPlacements(
      DesignSearch.Input input, TableDescriptor table, List<TableUse> uses, double sharedFraction) {
    this.input = input;
    this.table = table;
    boolean isShared =
        input.cluster().policy().mode().isJoint()
            && sharedFraction >= ClusteringSearch.MIN_LOCALITY_GAIN
            && table.parentKey() == null
            && !table.layout().isSliced();
    this.uses = isShared ? uses : List.of();
  }

  /** Returns whether several sites use the same rows, so that read leases may pay. */
  boolean isShared() {
    return !uses.isEmpty();
  }

  /** Returns by how much the best placements for {@code layout} lower the score per second. */
  double computeGain(TableLayout layout) {
    return TableUse.listUpdatedColumns(uses, table.columns().size()).isEmpty()
        ? 0
        : computeBestScore(table.layout()) - computeBestScore(layout);
  }

  /** Group 0 is placed with the others or apart. A request that needs both waits for the others. */
  private double computeBestScore(TableLayout layout) {
    BitSet firstColumns = TableUse.toBitSet(layout.columnGroups().getFirst());
    Predicate<TableUse> needsOthers =
        use -> layout.listGroups(use.columns()).stream().anyMatch(group -> group > 0);
    Predicate<TableUse> needsFirst =
        use ->
            use.kind() == TableUse.Kind.READ
                ? !needsOthers.test(use)
                : use.columns().intersects(firstColumns);
    return Math.min(
        computeBestScore(_ -> true, true),
        computeBestScore(needsFirst, true) + computeBestScore(needsOthers, false));
  }

  /** Apart from group 0, an update takes a further round to read its row there. */
  private double computeBestScore(Predicate<TableUse> isServed, boolean hasFirstGroup) {
    List<Demand> demands = new ArrayList<>();
    for (SiteId site : input.cluster().topology().getSites()) {
      double reads = sumRate(site, isServed.and(use -> use.kind() == TableUse.Kind.READ));
      double commits = sumRate(site, isServed.and(use -> use.kind() != TableUse.Kind.READ));
      demands.add(
          new Demand(
              site,
              reads,
              hasFirstGroup ? 0 : commits,
              commits,
              reads * RowCosts.ENTRY_BYTES,
              commits * RowCosts.ENTRY_BYTES));
    }
    Placement current =
        Assignment.of(
                input.environment().layout().locateKey(StorageKeys.createSpan(table.id()).start()))
            .toPlacement(input.cluster().topology());
    return new PlacementScorer(input.cluster(), table.id())
        .computeBestScore(
            current,
            demands,
            hasFirstGroup
                ? (long) input.environment().statistics().getStatistics(table).storedBytes()
                : 0);
  }

  private double sumRate(SiteId site, Predicate<TableUse> filter) {
    return uses.stream()
        .filter(filter)
        .mapToDouble(use -> use.rowsPerSecond() * use.originShares().getOrDefault(site, 0.0))
        .sum();
  }
}
