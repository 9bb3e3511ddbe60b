package dev.muro.allocator.design;

import dev.muro.allocator.search.Margins;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.cost.Cost;
import dev.muro.cost.Objective;
import dev.muro.cost.RowCosts;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.physical.TableAccess;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.replica.Layout;
import dev.muro.types.KeyCodec;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses one table's column groups and slices together, for its short and its analytic statements,
 * each choice with the best placements of its parts, the best copies for queries and the best
 * plans.
 */
final class FragmentationSearch {

  /** Below this, a rewrite disturbs the clients more than a group of its own relieves them. */
  private static final double MIN_GROUP_BYTES = 512;

  private static final int MAX_WIDE_COLUMN_COUNT = 4;

  /** A row stays in the caches for about this long after a read. */
  private static final double RESIDENCE_SECONDS = 300;

  private record Slicing(int column, List<Bytes> bounds) {}

  private final PlanningEnvironment environment;
  private final TableDescriptor table;
  private final List<TableUse> uses;
  private final List<AnalyticWorkload.Query> queries;
  private final TableStatistics statistics;
  private final double[] columnBytes;
  private final Objective objective;
  private final RowCosts costs;
  private final PartPlacements placements;
  private final ColumnWriters writers;
  private final QueryCopies queryCopies;

  FragmentationSearch(
      PlanningEnvironment environment,
      AnalyticWorkload analytics,
      Objective objective,
      TableDescriptor table,
      List<TableUse> uses,
      PartPlacements placements,
      ColumnWriters writers,
      QueryCopies queryCopies) {
    this.writers = writers;
    this.queryCopies = queryCopies;
    this.placements = placements;
    this.environment = environment;
    this.objective = objective;
    this.table = table;
    this.uses = uses;
    this.queries = analytics.listQueries(query -> query.readsTable(table.id()));
    this.statistics = environment.statistics().getStatistics(table);
    this.costs = new RowCosts(environment.costModel().units());
    this.columnBytes =
        IntStream.range(0, table.columns().size())
            .mapToDouble(
                column ->
                    // The sampled rows are no guide, since their long values are truncated.
                    column < statistics.columns().size()
                        ? statistics.columns().get(column).encodedBytes()
                        : 0)
            .toArray();
  }

  /** Returns the best change, if one gains enough. */
  Optional<RewriteOption> findBest() {
    LayoutChange.Fragment unchanged = LayoutChange.Fragment.of(table);
    List<Slicing> slicings = listSlicings();
    double presentScore =
        computeShortScore(table.layout())
            + queryCopies.computeBestScore(queries, environment.catalog(), environment.layout());
    List<RewriteOption> options = new ArrayList<>();
    for (List<List<Integer>> groups : listColumnGroupings()) {
      for (Slicing slicing : slicings) {
        LayoutChange.Fragment change =
            unchanged.withColumnGroups(groups).withSlices(slicing.column(), slicing.bounds());
        if (!change.equals(unchanged)) {
          evaluateChange(change, presentScore).ifPresent(options::add);
        }
      }
    }
    return options.stream()
        .max(Comparator.comparingDouble(RewriteOption::gain))
        .filter(option -> option.gain() > Margins.DEFAULT.leader() * presentScore);
  }

  private Optional<RewriteOption> evaluateChange(
      LayoutChange.Fragment change, double presentScore) {
    Catalog catalog;
    try {
      catalog = environment.catalog().applyLayoutChange(change);
    } catch (MuroException _) {
      // The table has its maximum number of parts, or its partitions need other slices.
      return Optional.empty();
    }
    TableDescriptor changed = catalog.getTable(table.name());
    List<Integer> newIds =
        changed.listKeySpaces().stream().filter(id -> !table.listKeySpaces().contains(id)).toList();
    Layout layout = HypotheticalLayouts.addKeySpaces(environment.layout(), table.id(), newIds);
    double gain =
        presentScore
            - computeShortScore(changed.layout())
            - queryCopies.computeBestScore(queries, catalog, layout)
            + placements.computeGain(changed.layout())
            + writers.computeGain(changed.layout())
            - writers.computeGain(table.layout());
    // A first cut leaves the last group of the oldest slice in its key space.
    List<List<Integer>> groups = changed.layout().columnGroups();
    boolean isRegrouped =
        table.layout().columnGroups().size() > 1 && !groups.equals(table.layout().columnGroups());
    List<List<Integer>> copied =
        isRegrouped || changed.layout().slices().size() < table.layout().slices().size()
            ? groups
            : groups.subList(0, groups.size() - 1);
    Cost rewrite =
        costs
            .estimateRead(1, sumBytes(table.layout().columnGroups()))
            .then(
                costs.estimateWrite(
                    copied.size() + (changed.layout().isSliced() ? 1 : 0), sumBytes(copied)));
    double price = objective.computeScore(rewrite.times(statistics.rowCount()));
    return Optional.of(new RewriteOption(change, gain, price, describeChange(changed)));
  }

  /**
   * Returns the present groups, a single one, one for each site that updates columns, and the
   * updated, the unused or the least used wide columns apart.
   */
  private List<List<List<Integer>>> listColumnGroupings() {
    List<List<List<Integer>>> groupings = new ArrayList<>();
    groupings.add(LayoutChange.Fragment.of(table).columnGroups());
    if (table.layout().columnGroups().size() > 1) {
      groupings.add(List.of());
    }
    List<Integer> updated = TableUse.listUpdatedColumns(uses, columnBytes.length);
    if (!updated.isEmpty()
        && (placements.isShared() || queryCopies.mayCopyWithout(table.id(), updated))) {
      groupings.add(List.of(updated));
    }
    writers.findGrouping().ifPresent(groupings::add);
    List<Integer> coldestFirst =
        IntStream.range(0, columnBytes.length)
            .filter(
                column ->
                    columnBytes[column] >= RowCosts.ENTRY_BYTES
                        && !table.getClusteredIndex().columns().contains(column))
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    column ->
                        (1 + sumRate(use -> use.columns().get(column))) / columnBytes[column]))
            .limit(MAX_WIDE_COLUMN_COUNT)
            .toList();
    List<Integer> unused =
        IntStream.range(0, columnBytes.length)
            .filter(column -> !coldestFirst.contains(column) && isUnused(column))
            .boxed()
            .toList();
    // A few narrow columns stay with the keys, where a statement that has not been seen yet finds
    // them cheaply.
    List<Integer> coldest = sumBytes(List.of(unused)) >= MIN_GROUP_BYTES ? unused : List.of();
    for (int count = 0; count <= coldestFirst.size(); count++) {
      List<List<Integer>> groups =
          List.of(
              Stream.concat(coldest.stream(), coldestFirst.stream().limit(count))
                  .sorted()
                  .toList());
      if (sumBytes(groups) >= MIN_GROUP_BYTES) {
        groupings.add(groups);
      }
    }
    return groupings;
  }

  /** Returns whether only inserts and deletions touch {@code column}. */
  private boolean isUnused(int column) {
    return table.indexes().stream().noneMatch(index -> index.listReadColumns().contains(column))
        && sumRate(
                use ->
                    use.columns().get(column)
                        && (use.kind() == TableUse.Kind.READ
                            || use.columns().cardinality() < columnBytes.length))
            == 0
        && !isQueried(column);
  }

  private boolean isQueried(int column) {
    return queries.stream()
        .flatMap(query -> query.plan().accesses().stream())
        .anyMatch(access -> access.tableId() == table.id() && access.columns().contains(column));
  }

  /**
   * Returns the present slices, and those with a further bound from a query's condition on time.
   */
  private List<Slicing> listSlicings() {
    Set<Slicing> slicings = new LinkedHashSet<>();
    slicings.add(
        new Slicing(table.layout().sliceColumn(), LayoutChange.Fragment.of(table).sliceBounds()));
    // Whole slices get monthly bounds or a client's, on which drop_slices can rely.
    if (table.layout().hasWholeSlices()) {
      return List.copyOf(slicings);
    }
    // A query can return after a month, so only updates end the slices.
    if (table.layout().isSliced() && !isSliceColumn(table.layout().sliceColumn())) {
      slicings.add(new Slicing(TableLayout.UNSLICED, List.of()));
    }
    for (AnalyticWorkload.Query query : queries) {
      for (TableAccess access : query.plan().accesses()) {
        for (Expression conjunct :
            access.tableId() == table.id() && access.isScan()
                ? Expressions.splitConjuncts(access.filter())
                : List.<Expression>of()) {
          if (conjunct
                  instanceof
                  Expression.Comparison(var operator, Expression.ColumnReference column, var bound)
              && operator.acceptsOrder(1)
              && !operator.acceptsOrder(-1)
              && isSliceColumn(column.index())
              && Expressions.isRowIndependent(bound)) {
            Object time = SliceRange.evaluateBound(bound, query.decodeEvaluation());
            if (time == null) {
              continue;
            }
            slicings.add(addBound(column.index(), KeyCodec.encode(time)));
          }
        }
      }
    }
    return List.copyOf(slicings);
  }

  /** An update of a sliced table's row is never applied in place, so such a table is not sliced. */
  private boolean isSliceColumn(int column) {
    ColumnDescriptor descriptor = table.columns().get(column);
    return descriptor.notNull()
        && TableUse.isTime(descriptor.type())
        && (!table.layout().isSliced() || table.layout().sliceColumn() == column)
        && sumRate(use -> use.kind() == TableUse.Kind.UPDATE) == 0;
  }

  private Slicing addBound(int column, Bytes bound) {
    Set<Bytes> bounds = new TreeSet<>(LayoutChange.Fragment.of(table).sliceBounds());
    bounds.add(bound);
    return new Slicing(column, List.copyOf(bounds));
  }

  private double computeShortScore(TableLayout layout) {
    double score = 0;
    for (TableUse use : uses) {
      List<List<Integer>> groups =
          layout.listGroups(use.columns()).stream().map(layout.columnGroups()::get).toList();
      int partCount = groups.size() + (layout.isSliced() ? 1 : 0);
      Cost read = costs.estimateRead(partCount, sumBytes(groups));
      Cost write = costs.estimateWrite(partCount, sumBytes(groups));
      Cost cost =
          switch (use.kind()) {
            case READ -> read;
            case UPDATE -> read.then(write);
            case INSERT -> write;
          };
      score += use.rowsPerSecond() * objective.computeScore(cost);
    }
    for (int index = 0; index < layout.columnGroups().size(); index++) {
      int group = index;
      double readsPerSecond =
          sumRate(
              use ->
                  use.kind() != TableUse.Kind.INSERT
                      && layout.listGroups(use.columns()).contains(group));
      score +=
          Math.min((double) statistics.rowCount(), RESIDENCE_SECONDS * readsPerSecond)
              * objective.computeScore(
                  costs.estimateResidence(1, sumBytes(List.of(layout.columnGroups().get(group)))));
    }
    return score;
  }

  private double sumRate(Predicate<TableUse> filter) {
    return uses.stream().filter(filter).mapToDouble(TableUse::rowsPerSecond).sum();
  }

  private double sumBytes(List<List<Integer>> groups) {
    return groups.stream().flatMap(List::stream).mapToDouble(column -> columnBytes[column]).sum();
  }

  private String describeChange(TableDescriptor changed) {
    TableLayout layout = changed.layout();
    List<String> parts = new ArrayList<>();
    if (layout.slices().size() < table.layout().slices().size()) {
      parts.add("merge the slices");
    }
    if (layout.columnGroups().size() == 1 && table.layout().columnGroups().size() > 1) {
      parts.add("merge the column groups");
    } else if (!layout.columnGroups().equals(table.layout().columnGroups())) {
      parts.add(
          "store "
              + layout.columnGroups().getLast().stream()
                  .map(column -> table.columns().get(column).name())
                  .toList()
              + " apart from the other columns");
    }
    if (layout.slices().size() > table.layout().slices().size()) {
      parts.add(
          "start a slice by "
              + table.columns().get(layout.sliceColumn()).name()
              + " for analytic queries");
    }
    return table.name() + ": " + String.join("; ", parts);
  }
}
