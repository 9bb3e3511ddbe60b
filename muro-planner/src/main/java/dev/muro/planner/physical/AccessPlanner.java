package dev.muro.planner.physical;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.cost.Cost;
import dev.muro.exec.plan.CopyPreference;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.exec.plan.TableRead;
import dev.muro.planner.logical.Relation;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Plans the ways to read one table: index seeks from the gateway, or a scan at the data. */
final class AccessPlanner {
  /** The rows that a scan is priced for in a short plan, which is cached while tables grow. */
  private static final double MIN_SHORT_SCAN_ROWS = 100_000;

  private static final double ROWS_PER_ROUND = 2000;
  private static final double RANGES_PER_ROUND = 512;

  private final Search search;

  AccessPlanner(Search search) {
    this.search = search;
  }

  List<Candidate> planTable(Relation.Table table, BitSet required, Goal goal) {
    Cardinality rows = search.estimator.estimateTable(table);
    List<IndexMatch> matches = matchIndexes(table, table.predicates(), new BitSet());
    List<IndexMatch> orderedMatches =
        matches.stream().filter(match -> isOrdered(table, match, goal)).toList();
    List<Candidate> candidates = new ArrayList<>();
    for (IndexMatch match : matches) {
      boolean isOrdered = orderedMatches.contains(match);
      boolean isUseful =
          !match.getConditions().isEmpty()
              || match.index().kind() == IndexDescriptor.Kind.CLUSTERED;
      // Keys are skewed: sorting all rows of a key is cheap on average, but not for the busiest.
      boolean isDominated =
          goal.hasLimit()
              && orderedMatches.stream()
                  .anyMatch(ordered -> ordered.getConjuncts().containsAll(match.getConjuncts()));
      if (isOrdered || (isUseful && !isDominated)) {
        candidates.add(planSeek(table, match, required, goal, rows, isOrdered));
      }
    }
    if (search.mode == Search.Mode.DISTRIBUTED) {
      candidates.add(planRangeScan(table, required, rows));
    }
    return search.prune(candidates);
  }

  /** Matches each index with {@code conjuncts}, preferring values from {@code outerVariables}. */
  List<IndexMatch> matchIndexes(
      Relation.Table table, List<Expression> conjuncts, BitSet outerVariables) {
    List<ColumnCondition> conditions = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      ColumnCondition condition = ColumnCondition.match(conjunct, table, outerVariables);
      if (condition != null) {
        conditions.add(condition.readsOuterRow() ? 0 : conditions.size(), condition);
      }
    }
    return table.descriptor().indexes().stream()
        .map(index -> IndexMatch.of(index, conditions))
        .toList();
  }

  static TableRead createRead(
      Relation.Table table, List<Expression> filter, List<Integer> outputs) {
    return new TableRead(
        table.descriptor(),
        table.toTableColumns(Expressions.combineConjuncts(filter)),
        outputs.stream().map(variable -> variable - table.firstVariable()).toList(),
        table.forUpdate());
  }

  /** Prices {@code rangeCount} seeks from {@code reader} that find {@code rowCount} rows in all. */
  Cost priceSeeks(
      Relation.Table table,
      IndexMatch match,
      Footprint reader,
      double rangeCount,
      double rowCount) {
    IndexDescriptor index = match.index();
    TableDescriptor parent = search.catalog.findParent(table.descriptor());
    boolean readsParent =
        index.requiredEqualityColumns() > 0
            && !match.keys().isEmpty()
            && parent != null
            && !parent.isKeyedByPrimaryKey();
    boolean readsRows = index.kind() != IndexDescriptor.Kind.CLUSTERED;
    double seekCount = rangeCount * (readsParent ? 2 : 1) + (readsRows ? rowCount : 0);
    double batchCount =
        Math.max(
            1,
            Math.max(rangeCount / RANGES_PER_ROUND, rowCount / ROWS_PER_ROUND)
                / reader.getNodeCount());
    double roundCount = batchCount * (1 + (readsParent ? 1 : 0) + (readsRows ? 1 : 0));
    double bytes = rowCount * search.estimator.getStoredRowBytes(table.descriptor());
    Footprint data = search.pricer.locateIndex(table.descriptor().getClusteredIndex());
    return search
        .model
        .estimateSeeks(seekCount, rowCount, bytes)
        .spreadOver(reader.getNodeCount())
        .then(search.pricer.priceReads(reader, data, roundCount, bytes));
  }

  String describeAccess(Relation.Table table, IndexMatch match, List<Expression> filter) {
    String name = table.descriptor().name();
    List<Expression> enforced = match.getConjuncts();
    return (name.equals(table.alias()) ? name : name + " " + table.alias())
        + (enforced.isEmpty() && match.index().kind() == IndexDescriptor.Kind.CLUSTERED
            ? ""
            : " using " + match.index().name())
        + (enforced.isEmpty() ? "" : " key: " + search.variables.format(enforced, " AND "))
        + (filter.isEmpty() ? "" : " filter: " + search.variables.format(filter, " AND "))
        + (table.forUpdate() ? " for update" : "");
  }

  private static boolean isOrdered(Relation.Table table, IndexMatch match, Goal goal) {
    return !goal.order().isEmpty()
        && (match.providesOrder(table, goal.order(), false)
            || match.providesOrder(table, goal.order(), true));
  }

  private Candidate planSeek(
      Relation.Table table,
      IndexMatch match,
      BitSet required,
      Goal goal,
      Cardinality rows,
      boolean isOrdered) {
    double readRows =
        search.estimator.estimateMatches(table, match.getConjuncts(), new BitSet()).expected();
    double selectivity = Math.min(1, rows.expected() / readRows);
    if (search.mode == Search.Mode.SHORT && match.keys().isEmpty()) {
      readRows *=
          Math.max(1, MIN_SHORT_SCAN_ROWS / search.estimator.getRowCount(table.descriptor()));
    }
    boolean stopsEarly = goal.hasLimit() && (isOrdered || goal.order().isEmpty());
    if (stopsEarly) {
      readRows = Math.min(readRows, goal.estimateRowCount() / selectivity);
    }

    boolean reverse = isOrdered && !match.providesOrder(table, goal.order(), false);
    List<Expression> filter = match.removeEnforced(table.predicates());
    List<Integer> outputs = table.getVariables().stream().filter(required::get).boxed().toList();
    Footprint gateway = search.pricer.getGateway();
    return new Candidate(
        new PlanNode.IndexSeek(
            createRead(table, filter, outputs),
            match.toAccess(reverse, UnaryOperator.identity()),
            stopsEarly ? goal.limit() : RowLimit.NONE),
        List.of(),
        outputs,
        rows,
        priceSeeks(table, match, gateway, match.getRangeCount(), readRows),
        isOrdered
            ? Distribution.of(Distribution.Kind.ORDERED_GATEWAY, gateway, List.of())
            : search.atGateway,
        () ->
            (match.getConditions().isEmpty() ? "Scan " : "Index Seek ")
                + describeAccess(table, match, filter)
                + (reverse ? " backward" : ""));
  }

  private Candidate planRangeScan(Relation.Table table, BitSet required, Cardinality rows) {
    TableDescriptor descriptor = table.descriptor();
    IndexDescriptor index = descriptor.getClusteredIndex();
    Footprint footprint = search.pricer.locateIndex(index);
    double rowCount = search.estimator.getRowCount(descriptor);
    List<Distribution.PartitionKey> partitionKeys = new ArrayList<>();
    partitionKeys.add(
        new Distribution.PartitionKey(
            Set.copyOf(table.toVariables(descriptor.primaryKey())), descriptor.suffixDepth()));
    ForeignKey parentKey = descriptor.parentKey();
    TableDescriptor parent = search.catalog.findParent(descriptor);
    if (parentKey != null && parent != null && search.canCutRangesAt(parent, footprint)) {
      partitionKeys.add(
          new Distribution.PartitionKey(
              Set.copyOf(table.toVariables(parentKey.columns())), parent.suffixDepth()));
    }
    Distribution distribution =
        new Distribution(
            Distribution.Kind.RANGES,
            footprint,
            new StagePlacement.AtData(
                descriptor, descriptor.suffixDepth(), (long) rowCount, 0, CopyPreference.CHEAPEST),
            search.variables.hasRelative(table) ? Set.of(table.getKeyVariable()) : Set.of(),
            partitionKeys);
    List<Integer> outputs =
        Search.selectOutputs(
            table.getVariables().stream().boxed().toList(), required, distribution);
    return new Candidate(
        new PlanNode.RangeScan(createRead(table, table.predicates(), outputs)),
        List.of(),
        outputs,
        rows,
        search
            .model
            .estimateScan(rowCount, rowCount * search.estimator.getStoredRowBytes(descriptor))
            .spreadOver(footprint.getNodeCount()),
        distribution,
        () ->
            "Range Scan "
                + describeAccess(table, IndexMatch.ofWholeIndex(index), table.predicates()));
  }
}
