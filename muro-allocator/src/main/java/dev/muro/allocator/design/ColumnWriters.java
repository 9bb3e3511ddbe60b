package dev.muro.allocator.design;

import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.PlacementScorer;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.FixedSizeGroups;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the columns that one site updates in rows that other sites lead, and prices giving them a
 * {@linkplain FixedSizeGroups group} that is led at that site.
 */
final class ColumnWriters {
  private final DesignSearch.Input input;
  private final TableDescriptor table;
  private final List<TableUse> uses;
  private final PlacementScorer scorer;

  /** By the site that sends most of their updates. */
  private final Map<SiteId, List<Integer>> columnsByWriter = new TreeMap<>();

  private final Map<SiteId, Double> commitGainsByWriter = new HashMap<>();

  ColumnWriters(DesignSearch.Input input, TableDescriptor table, List<TableUse> uses) {
    this.input = input;
    this.table = table;
    this.uses = uses;
    this.scorer = new PlacementScorer(input.cluster(), table.id());
    if (input.cluster().policy().mode().isJoint() && !table.layout().isSliced()) {
      TableUse.listUpdatedColumns(uses, table.columns().size()).stream()
          .filter(this::isSeparable)
          .forEach(
              column ->
                  findWriter(column)
                      .ifPresent(
                          site ->
                              columnsByWriter
                                  .computeIfAbsent(site, _ -> new ArrayList<>())
                                  .add(column)));
      columnsByWriter
          .entrySet()
          .removeIf(entry -> computeGain(entry.getKey(), entry.getValue()) <= 0);
    }
  }

  /** An update of a key also writes indexes or checks references, beside group 0. */
  private boolean isSeparable(int column) {
    return FixedSizeGroups.admitsColumn(table, column)
        && table.indexes().stream().noneMatch(index -> index.listReadColumns().contains(column))
        && table.foreignKeys().stream().noneMatch(key -> key.columns().contains(column));
  }

  private Optional<SiteId> findWriter(int column) {
    Map<SiteId, Double> rates = new TreeMap<>();
    uses.stream()
        .filter(use -> use.kind() == TableUse.Kind.UPDATE && use.columns().get(column))
        .forEach(
            use ->
                use.originShares()
                    .forEach(
                        (site, share) ->
                            rates.merge(site, share * use.rowsPerSecond(), Double::sum)));
    double totalRate = rates.values().stream().mapToDouble(Double::doubleValue).sum();
    return rates.keySet().stream()
        .filter(site -> 2 * rates.getOrDefault(site, 0.0) > totalRate)
        .findFirst();
  }

  /** Returns the present further column groups with one for each such site, if there is any. */
  Optional<List<List<Integer>>> findGrouping() {
    List<List<Integer>> groups = new ArrayList<>(columnsByWriter.values());
    List<Integer> separated = groups.stream().flatMap(List::stream).toList();
    LayoutChange.Fragment.of(table).columnGroups().stream()
        .map(group -> group.stream().filter(column -> !separated.contains(column)).toList())
        .filter(group -> !group.isEmpty())
        .forEach(groups::add);
    return computeGain(groups) > computeGain(table.layout())
        ? Optional.of(groups)
        : Optional.empty();
  }

  /** Returns by how much the groups of {@code layout} lower the score, each at its writer. */
  double computeGain(TableLayout layout) {
    return layout.isSliced()
        ? 0
        : computeGain(layout.columnGroups().subList(1, layout.columnGroups().size()));
  }

  private double computeGain(List<List<Integer>> groups) {
    return columnsByWriter.entrySet().stream()
        .filter(entry -> groups.contains(entry.getValue()))
        .mapToDouble(entry -> computeGain(entry.getKey(), entry.getValue()))
        .sum();
  }

  /** Every other site's use of {@code columns} gains a round trip, and a write two. */
  private double computeGain(SiteId writer, List<Integer> columns) {
    BitSet group = TableUse.toBitSet(columns);
    double gain = 0;
    for (TableUse use : uses.stream().filter(use -> use.columns().intersects(group)).toList()) {
      for (Map.Entry<SiteId, Double> origin : use.originShares().entrySet()) {
        double rate = use.rowsPerSecond() * origin.getValue();
        if (!origin.getKey().equals(writer)) {
          gain -=
              rate
                  * (use.kind() == TableUse.Kind.READ ? 1 : 2)
                  * scorer.computeRoundTripScore(origin.getKey(), writer);
        } else if (use.kind() == TableUse.Kind.UPDATE
            && use.columns().stream().allMatch(group::get)) {
          gain += rate * commitGainsByWriter.computeIfAbsent(writer, this::computeCommitGain);
        }
      }
    }
    return gain;
  }

  /** Returns the mean gain of a commit of {@code writer} over one beside its row's group 0. */
  private double computeCommitGain(SiteId writer) {
    List<Integer> keySpaceIds = table.layout().listKeySpaces();
    Map<Placement, Double> gains = new HashMap<>();
    return input.workload().batches().stream()
        .filter(batch -> batch.origin().equals(writer))
        .map(Workload.Batch::samples)
        .flatMap(List::stream)
        .flatMap(sample -> sample.accesses().stream())
        .filter(access -> access.kind() == KeyAccess.Kind.WRITE)
        .map(KeyAccess::key)
        .filter(key -> keySpaceIds.contains(StorageKeys.getKeySpaceId(key)))
        .map(key -> StorageKeys.createKey(table.id(), StorageKeys.getSuffix(key)))
        .map(key -> Assignment.of(input.environment().layout().locateKey(key)))
        .mapToDouble(
            assignment ->
                gains.computeIfAbsent(
                    assignment.toPlacement(input.cluster().topology()),
                    placement -> scorer.computeLocalCommitGain(writer, placement)))
        .average()
        .orElse(0);
  }
}
