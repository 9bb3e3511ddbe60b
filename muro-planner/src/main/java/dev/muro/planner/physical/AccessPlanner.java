package dev.muro.planner.physical;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.cost.Cost;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.exec.plan.TableRead;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.table.read.KeyPath;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Plans the ways to read one table: index seeks from the gateway, or a scan at the data. */
final class AccessPlanner {
  /**
   * The price of locking a row, in seeks. It makes a transaction seek its rows unless they are a
   * tenth of their table, whereas a scan blocks the writers of all others.
   */
  private static final double SEEKS_PER_LOCKED_ROW = 0.125;

  private static final double ROWS_PER_ROUND = 2000;
  private static final double RANGES_PER_ROUND = 512;
  private static final double BYTES_PER_ROUND = 1 << 20;

  /** The key of a request and the key and framing of its result. */
  private static final double SEEK_BYTES = 40;

  private final Search search;

  AccessPlanner(Search search) {
    this.search = search;
  }

  List<Candidate> planTable(Relation.Table table, BitSet required, Goal goal) {
    Cardinality rows = search.estimator.estimateTable(table);
    SeekFinder finder = new SeekFinder(search, table, new BitSet());
    List<Seek> seeks = finder.listSeeks(table.predicates());
    List<List<Seek>> unions = finder.listUnions(table.predicates());
    for (List<Seek> union : unions) {
      rows = rows.limit(union.stream().mapToDouble(Seek::rowCount).sum());
    }
    List<IndexMatch> orderedMatches =
        seeks.stream().map(Seek::match).filter(match -> isOrdered(table, match, goal)).toList();
    List<Candidate> candidates = new ArrayList<>();
    for (Seek seek : seeks) {
      IndexMatch match = seek.match();
      boolean isOrdered = orderedMatches.contains(match);
      boolean isUseful =
          match.index().predicate() != null
              || !match.getConditions().isEmpty()
              || match.index().kind() == IndexDescriptor.Kind.CLUSTERED;
      // Keys are skewed: sorting all rows of a key is cheap on average, but not for the busiest.
      boolean isDominated =
          finder.isDominated(seek, seeks)
              || (goal.hasLimit()
                  && orderedMatches.stream()
                      .filter(ordered -> ordered.findNeededPath(true) == null)
                      .anyMatch(
                          ordered -> ordered.getConjuncts().containsAll(match.getConjuncts())));
      if (isOrdered) {
        candidates.add(planSeek(table, finder, seek, required, goal, rows, true));
      }
      if (isUseful && !isDominated && (!isOrdered || match.findNeededPath(true) != null)) {
        candidates.add(planSeek(table, finder, seek, required, goal, rows, false));
      }
    }
    for (List<Seek> union : unions) {
      candidates.add(planUnion(table, finder, union, required, goal, rows));
    }
    if (search.mode == Search.Mode.DISTRIBUTED) {
      Candidate scan = planRangeScan(table, required, rows);
      search.addToBaseline(table, scan, required);
      candidates.add(scan);
    }
    return search.prune(candidates);
  }

  private Candidate planUnion(
      Relation.Table table,
      SeekFinder finder,
      List<Seek> union,
      BitSet required,
      Goal goal,
      Cardinality rows) {
    if (union.size() == 1) {
      Seek seek = union.getFirst();
      return planSeek(
          table, finder, seek, required, goal, rows, isOrdered(table, seek.match(), goal));
    }
    List<Candidate> inputs =
        union.stream()
            .map(
                seek ->
                    planSeek(
                        table, finder, seek, required, goal, rows.limit(seek.rowCount()), false))
            .toList();
    return search.concatenate(inputs, inputs.getFirst().variables()).withRows(rows);
  }

  static TableRead createRead(
      Relation.Table table, List<Expression> filter, List<Integer> outputs) {
    return new TableRead(
        table.descriptor(),
        table.toTableColumns(Expressions.combineConjuncts(filter)),
        outputs.stream().map(variable -> variable - table.firstVariable()).toList(),
        table.forUpdate(),
        table.waitPolicy());
  }

  /**
   * Prices {@code rangeCount} seeks from {@code reader}, for {@code probeRowCount} rows of a join,
   * that find {@code rowCount} rows in all.
   */
  Cost priceSeeks(
      Relation.Table table,
      IndexMatch match,
      boolean isOrdered,
      Footprint reader,
      double rangeCount,
      double rowCount,
      double probeRowCount,
      BitSet required) {
    IndexDescriptor index = match.index();
    TableDescriptor parent = search.catalog.findParent(table.descriptor());
    KeyPath path = match.findNeededPath(isOrdered);
    boolean readsParent =
        index.requiredEqualityColumns() > 0
            && !match.lacksParentKey()
            && parent != null
            && !parent.isKeyedByPrimaryKey();
    boolean isCovered = index.coversColumns(table.descriptor(), toColumns(table, required));
    boolean readsRows = index.kind() != IndexDescriptor.Kind.CLUSTERED && !isCovered;
    double seekCount = rangeCount * (readsParent ? 2 : 1) + (readsRows ? rowCount : 0);
    if (!isOrdered && !match.isPoint()) {
      seekCount += rangeCount * (countSoughtSlices(table, index) - 1);
    }
    TableDescriptor anchor = path == null ? null : path.anchor();
    if (anchor != null) {
      // Each row of the anchor is read, and its children are a range of their own.
      seekCount +=
          2
              * rowCount
              * search.estimator.getRowCount(anchor)
              / search.estimator.getRowCount(table.descriptor());
    }
    double batchCount =
        Math.max(
            path == null ? 1 : rangeCount,
            Math.max(
                    rangeCount / RANGES_PER_ROUND,
                    Math.max(rowCount, probeRowCount / 2) / ROWS_PER_ROUND)
                / reader.getNodeCount());
    double roundCount =
        batchCount * (1 + (readsParent || anchor != null ? 1 : 0) + (readsRows ? 1 : 0));
    if (search.mode == Search.Mode.LOCAL) {
      seekCount += rowCount * SEEKS_PER_LOCKED_ROW;
    }
    double bytes =
        rowCount
            * (isCovered
                ? SEEK_BYTES
                : search.estimator.estimatePartBytes(
                    table.descriptor(), toColumns(table, required)));
    if (readsParent && parent != null) {
      bytes += rangeCount * (SEEK_BYTES + search.estimator.estimatePartBytes(parent, new BitSet()));
    }
    Footprint data = search.pricer.locateLeaders(table.descriptor(), table.descriptor().id());
    Cost reads = Cost.ZERO;
    double firstPartBytes = bytes + seekCount * SEEK_BYTES;
    TableLayout layout = table.descriptor().layout();
    List<Integer> groups = layout.listGroups(toColumns(table, required));
    for (int group : groups.subList(1, isCovered ? 1 : groups.size())) {
      double partBytes = rowCount * search.estimator.estimateGroupBytes(table.descriptor(), group);
      Footprint leaders =
          search.pricer.locateLeaders(table.descriptor(), layout.getKeySpaceId(0, group));
      reads = reads.alongside(search.pricer.priceReads(reader, leaders, roundCount, partBytes));
      firstPartBytes -= partBytes;
    }
    return reader
        .spreadWork(
            search
                .model
                .estimateSeeks(seekCount, rowCount, bytes)
                .then(search.model.estimateHashJoin(probeRowCount, rowCount, 0)))
        .then(reads.alongside(search.pricer.priceReads(reader, data, roundCount, firstPartBytes)));
  }

  /** Returns in how many slices a range of {@code index} is sought. */
  private long countSoughtSlices(Relation.Table table, IndexDescriptor index) {
    TableLayout layout = table.descriptor().layout();
    if (!layout.hasWholeSlices()
        || (index.kind() != IndexDescriptor.Kind.CLUSTERED && !layout.isIndexSliced(index))) {
      return 1;
    }
    return Math.max(
        1,
        IntStream.range(0, layout.slices().size())
            .filter(pruneSlices(table)::containsSlice)
            .count());
  }

  private SliceRange pruneSlices(Relation.Table table) {
    return search.estimator.pruneSlices(
        table.descriptor(), table.toTableColumns(Expressions.combineConjuncts(table.predicates())));
  }

  /** Prices the rows of {@code table} that tasks at the copies of {@code host} fetch remotely. */
  Cost priceScanAt(TableDescriptor table, TableDescriptor host, Footprint readers) {
    return priceRemoteParts(
        table,
        table.id(),
        host.id(),
        readers,
        search.estimator.getRowCount(table)
            * search.estimator.estimatePartBytes(table, new BitSet()));
  }

  private Cost priceRemoteParts(
      TableDescriptor table, int keySpaceId, int hostKeySpaceId, Footprint readers, double bytes) {
    double remoteBytes =
        bytes
            * search
                .pricer
                .getLocator()
                .getRemoteShare(table, keySpaceId, hostKeySpaceId, search.variant.copies());
    if (remoteBytes == 0) {
      return Cost.ZERO;
    }
    Footprint data = search.pricer.locateLeaders(table, keySpaceId);
    return search.pricer.priceReads(
        readers,
        data,
        Math.ceil(remoteBytes / BYTES_PER_ROUND / readers.getNodeCount()),
        remoteBytes);
  }

  static BitSet toColumns(Relation.Table table, BitSet variables) {
    return variables.get(table.firstVariable(), table.getKeyVariable());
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

  private boolean isOrdered(Relation.Table table, IndexMatch match, Goal goal) {
    return !goal.order().isEmpty()
        && (match.hasSingleKey() || (search.hasExtendedSeeks && goal.hasLimit()))
        && (match.providesOrder(table, goal.order(), false)
            || match.providesOrder(table, goal.order(), true));
  }

  private Candidate planSeek(
      Relation.Table table,
      SeekFinder finder,
      Seek seek,
      BitSet required,
      Goal goal,
      Cardinality rows,
      boolean isOrdered) {
    IndexMatch match = seek.match();
    double selectivity = Math.min(1, rows.expected() / seek.rowCount());
    double readRows = seek.rowCount() * finder.getGrowthFactor(match);
    boolean stopsEarly = goal.hasLimit() && (isOrdered || goal.order().isEmpty());
    if (stopsEarly) {
      readRows = Math.min(readRows, goal.rowCount() / selectivity);
    }

    boolean reverse = isOrdered && !match.providesOrder(table, goal.order(), false);
    List<Expression> filter = seek.residual();
    List<Integer> outputs = table.getVariables().stream().filter(required::get).boxed().toList();
    Footprint gateway = search.pricer.getGateway();
    return new Candidate(
        () ->
            new PlanNode.IndexSeek(
                createRead(table, filter, outputs),
                match.toAccess(isOrdered, reverse, UnaryOperator.identity()),
                stopsEarly ? goal.limit() : RowLimit.NONE,
                isOrdered),
        List.of(),
        outputs,
        rows,
        Price.ZERO.then(
            priceSeeks(
                table,
                match,
                isOrdered,
                gateway,
                match.getRangeCount(),
                readRows,
                0,
                Variables.addReferences(required, filter))),
        isOrdered ? search.orderedAtGateway : search.atGateway,
        () ->
            (match.getConditions().isEmpty() ? "Scan " : "Index Seek ")
                + describeAccess(table, match, filter)
                + (reverse ? " backward" : ""));
  }

  private Candidate planRangeScan(Relation.Table table, BitSet required, Cardinality rows) {
    TableDescriptor descriptor = table.descriptor();
    IndexDescriptor index = descriptor.getClusteredIndex();
    TableLayout layout = descriptor.layout();
    SliceRange slices = pruneSlices(table);
    List<Integer> keySpaceIds = layout.listKeySpaces(new BitSet(), slices);
    Footprint footprint =
        search.pricer.locateData(
            descriptor,
            keySpaceIds.isEmpty() ? List.of(descriptor.id()) : keySpaceIds,
            search.variant.copies());
    double rowCount =
        search.estimator.getRowCount(descriptor)
            * search.estimator.estimateSliceFraction(descriptor, slices);
    int largestSlice =
        IntStream.range(0, layout.slices().size())
            .filter(slices::containsSlice)
            .boxed()
            .max(
                Comparator.comparingDouble(
                    slice ->
                        search.estimator.estimateSliceFraction(
                            descriptor, new SliceRange(slice, slice + 1))))
            .orElse(0);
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
            new Distribution.Ranges(
                descriptor.id(),
                layout.getKeySpaceId(largestSlice, 0),
                (long) rowCount,
                descriptor.suffixDepth()),
            search.variables.hasRelative(table) ? Set.of(table.getKeyVariable()) : Set.of(),
            partitionKeys);
    List<Integer> outputs =
        Search.selectOutputs(
            table.getVariables().stream().boxed().toList(), required, distribution);
    BitSet columns = toColumns(table, Variables.addReferences(required, table.predicates()));
    Cost scan =
        search.model.estimateColumnScan(
            rowCount, search.estimator.estimateScannedValues(table.descriptor(), columns));

    // A follower asks its leader to close the timestamp, and then waits for the leader's commit.
    Cost closing =
        Cost.ofDelay(
            2
                * search
                    .pricer
                    .getLocator()
                    .computeLeaderRoundTripSeconds(
                        layout.getKeySpaceId(largestSlice, 0), search.variant.copies()));
    Price price =
        Price.ZERO
            .thenWait(
                search.pricer.priceLatency(search.pricer.getGateway(), footprint).then(closing))
            .then(footprint.spreadWork(scan));

    List<Integer> groups = layout.listGroups(columns);
    for (int group : groups.subList(1, groups.size())) {
      double bytes = rowCount * search.estimator.estimateGroupBytes(descriptor, group);
      price =
          price.then(
              priceRemoteParts(
                  descriptor,
                  layout.getKeySpaceId(largestSlice, group),
                  layout.getKeySpaceId(largestSlice, 0),
                  footprint,
                  bytes));
    }
    return new Candidate(
        () -> new PlanNode.RangeScan(createRead(table, table.predicates(), outputs)),
        List.of(),
        outputs,
        rows,
        price,
        distribution,
        () ->
            "Range Scan "
                + describeAccess(table, IndexMatch.ofWholeIndex(index), table.predicates()));
  }
}
