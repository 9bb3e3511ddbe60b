package dev.muro.allocator.design;

import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.CopyGains;
import dev.muro.allocator.search.PlacementScorer;
import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Demand;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import dev.muro.cost.RowCosts;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Chooses the copies at the sites of analytic queries, for the present design and for each that is
 * considered. So a cut, the copies that it makes affordable and the plans that use them are priced
 * as one move, although none of them may pay alone.
 */
final class QueryCopies {
  private static final int MAX_QUERY_SITE_COUNT = 3;

  /** Each costs two plans of every query that reads it. */
  private static final int MAX_DIMENSION_COUNT = 4;

  /** Every node that joins with a dimension holds it in memory. */
  private static final long MAX_DIMENSION_BYTES = 256L << 20;

  /** A tenth of a two-core node's CPU cap. More would delay the site's own clients. */
  private static final double MAX_FOLLOWER_CORES_PER_NODE = 0.02;

  /** What a copy of some parts stores, and the writes that it must apply. */
  private record CopiedParts(double sizeBytes, double commitsPerSecond) {}

  private final DesignSearch.Input input;
  private final PlanningEnvironment environment;
  private final AnalyticWorkload analytics;
  private final List<TableUse> uses;
  private final List<SiteId> querySites;

  QueryCopies(DesignSearch.Input input, AnalyticWorkload analytics, List<TableUse> uses) {
    this.input = input;
    this.environment = input.environment();
    this.analytics = analytics;
    this.uses = uses;
    this.querySites =
        analytics.listQueries(_ -> true).stream()
            .filter(_ -> input.cluster().policy().mode().isJoint())
            .map(query -> query.rate().origin())
            .distinct()
            .limit(MAX_QUERY_SITE_COUNT)
            .toList();
  }

  /**
   * Returns whether a site that may get copies queries table {@code tableId} without {@code
   * columns}.
   */
  boolean mayCopyWithout(int tableId, List<Integer> columns) {
    return querySites.stream()
        .map(
            site ->
                analytics.listQueries(query -> query.rate().origin().equals(site)).stream()
                    .flatMap(query -> query.plan().accesses().stream())
                    .filter(access -> access.tableId() == tableId)
                    .toList())
        .anyMatch(
            accesses ->
                !accesses.isEmpty()
                    && accesses.stream()
                        .allMatch(access -> Collections.disjoint(access.columns(), columns)));
  }

  /** Returns what copies gain under the present design, for the placement search. */
  CopyGains findCopyGains() {
    Map<SiteId, Map<Integer, Double>> gains = new TreeMap<>();
    for (SiteId site : querySites) {
      List<AnalyticWorkload.Query> queries =
          analytics.listQueries(query -> query.rate().origin().equals(site));
      Map<Integer, Double> siteGains =
          CopyGainSearch.findGains(
              input.cluster(),
              environment.layout(),
              site,
              List.copyOf(analytics.listReadKeySpaces(queries, environment.catalog()).values()),
              layout -> analytics.computeScore(queries, environment.catalog(), layout));
      if (!siteGains.isEmpty() && canApplyCommits(site, computeCommitRate(siteGains.keySet()))) {
        gains.put(site, new TreeMap<>(siteGains));
      }
    }
    for (Set<Integer> dimension : listDimensions()) {
      List<AnalyticWorkload.Query> queries =
          analytics.listQueries(query -> dimension.stream().anyMatch(query::readsTable));
      double gain =
          CopyGainSearch.findReplicationGain(
              input.cluster(),
              environment.layout(),
              dimension,
              layout -> analytics.computeScore(queries, environment.catalog(), layout));
      for (SiteId site : gain > 0 ? input.cluster().topology().getSites() : List.<SiteId>of()) {
        dimension.forEach(
            id -> gains.computeIfAbsent(site, _ -> new TreeMap<>()).merge(id, gain, Math::max));
      }
    }
    return new CopyGains(gains);
  }

  /**
   * Returns the score per second of {@code queries} under a design, with their best copies and
   * plans, and the upkeep of those copies. Copies of only some parts count as new ones, so that a
   * design which would lose them is charged for that.
   */
  double computeBestScore(List<AnalyticWorkload.Query> queries, Catalog catalog, Layout layout) {
    Map<SiteId, List<AnalyticWorkload.Query>> queriesBySite = new TreeMap<>();
    queries.forEach(
        query ->
            queriesBySite
                .computeIfAbsent(query.rate().origin(), _ -> new ArrayList<>())
                .add(query));
    double score = 0;
    for (Map.Entry<SiteId, List<AnalyticWorkload.Query>> entry : queriesBySite.entrySet()) {
      score +=
          querySites.contains(entry.getKey())
              ? computeBestScoreAt(entry.getKey(), entry.getValue(), catalog, layout)
              : analytics.computeScore(entry.getValue(), catalog, layout);
    }
    return score;
  }

  private double computeBestScoreAt(
      SiteId site, List<AnalyticWorkload.Query> queries, Catalog catalog, Layout layout) {
    Map<Integer, Set<Integer>> readIds = analytics.listReadKeySpaces(queries, catalog);
    Layout base =
        readIds.keySet().stream().anyMatch(tableId -> hasPartialCopies(site, tableId))
            ? HypotheticalLayouts.removeCopies(layout, environment.topology(), site)
            : layout;
    double baseScore = analytics.computeScore(queries, catalog, base);
    Set<Integer> copiedIds = new TreeSet<>();
    double commitsPerSecond = 0;
    double upkeepScore = 0;
    for (Map.Entry<Integer, Set<Integer>> read : readIds.entrySet()) {
      double missingShare = computeMissingShare(base, site, read.getKey());
      if (missingShare > 0) {
        CopiedParts parts = estimateParts(read.getKey(), catalog, read.getValue());
        copiedIds.addAll(read.getValue());
        commitsPerSecond += parts.commitsPerSecond();
        upkeepScore += missingShare * computeUpkeepScore(site, read.getKey(), parts);
      }
    }
    if (copiedIds.isEmpty()
        || upkeepScore >= baseScore
        || !canApplyCommits(site, commitsPerSecond)) {
      return baseScore;
    }
    Layout copied = HypotheticalLayouts.addCopies(base, environment.topology(), site, copiedIds);
    return Math.min(baseScore, upkeepScore + analytics.computeScore(queries, catalog, copied));
  }

  /** Estimates the parts {@code keySpaceIds} that table {@code tableId} has in {@code catalog}. */
  private CopiedParts estimateParts(int tableId, Catalog catalog, Set<Integer> keySpaceIds) {
    TableDescriptor table = environment.catalog().getTable(tableId);
    TableLayout layout = catalog.getTable(table.name()).layout();
    TableStatistics statistics = environment.statistics().getStatistics(table);
    double[] sliceRowCounts = new double[layout.slices().size()];
    statistics
        .sampleRows()
        .forEach(
            row ->
                sliceRowCounts[layout.findSlice(row)] +=
                    (double) statistics.rowCount() / statistics.sampleRows().size());
    BitSet columns = new BitSet();
    double sizeBytes = 0;
    for (int slice = 0; slice < sliceRowCounts.length; slice++) {
      for (int group = 0; group < layout.columnGroups().size(); group++) {
        if (keySpaceIds.contains(layout.getKeySpaceId(slice, group))) {
          List<Integer> groupColumns = layout.columnGroups().get(group);
          columns.or(TableUse.toBitSet(groupColumns));
          sizeBytes +=
              sliceRowCounts[slice]
                  * (RowCosts.ENTRY_BYTES
                      + groupColumns.stream()
                          .filter(column -> column < statistics.columns().size())
                          .mapToDouble(column -> statistics.columns().get(column).encodedBytes())
                          .sum());
        }
      }
    }
    return new CopiedParts(
        sizeBytes,
        uses.stream()
            .filter(use -> use.tableId() == tableId && use.kind() != TableUse.Kind.READ)
            .filter(use -> use.columns().intersects(columns))
            .mapToDouble(TableUse::rowsPerSecond)
            .sum());
  }

  /**
   * Returns whether {@code site} has more of some parts of table {@code tableId} than of others.
   */
  private boolean hasPartialCopies(SiteId site, int tableId) {
    return environment.catalog().getTable(tableId).layout().listKeySpaces().stream()
            .map(id -> computeMissingShare(environment.layout(), site, id))
            .distinct()
            .count()
        > 1;
  }

  /** Returns the share of the groups of {@code keySpaceId} without a copy at {@code site}. */
  private double computeMissingShare(Layout layout, SiteId site, int keySpaceId) {
    List<NodeId> nodes = environment.topology().getNodesOf(site);
    return layout.partitionSpan(StorageKeys.createSpan(keySpaceId)).stream()
        .mapToInt(
            segment -> Collections.disjoint(segment.route().descriptor().voters(), nodes) ? 1 : 0)
        .average()
        .orElse(0);
  }

  private double computeUpkeepScore(SiteId site, int tableId, CopiedParts parts) {
    Placement current =
        Assignment.of(environment.layout().locateKey(StorageKeys.createSpan(tableId).start()))
            .toPlacement(environment.topology());
    return new PlacementScorer(input.cluster(), tableId)
        .computeCopyScore(current, site, parts.commitsPerSecond(), (long) parts.sizeBytes());
  }

  /**
   * Returns the key spaces of the small tables that queries read, that are a family by themselves
   * and that no sample writes.
   */
  private List<Set<Integer>> listDimensions() {
    Catalog catalog = input.environment().catalog();
    return catalog.tables().values().stream()
        .filter(table -> table.parentKey() == null && catalog.listChildren(table).isEmpty())
        .filter(
            table ->
                !analytics
                    .listQueries(
                        query -> query.readsTable(table.id()) && query.plan().accesses().size() > 1)
                    .isEmpty())
        .filter(
            table ->
                input.environment().statistics().getStatistics(table).storedBytes()
                    <= MAX_DIMENSION_BYTES)
        .map(table -> Set.copyOf(table.layout().listKeySpaces()))
        .filter(ids -> computeCommitRate(ids) == 0)
        .limit(MAX_DIMENSION_COUNT)
        .toList();
  }

  private double computeCommitRate(Set<Integer> keySpaceIds) {
    Predicate<KeyAccess> isCopiedWrite =
        access ->
            access.kind() == KeyAccess.Kind.WRITE
                && keySpaceIds.contains(StorageKeys.getKeySpaceId(access.key()));
    return input.workload().batches().stream()
            .flatMap(batch -> batch.samples().stream())
            .filter(sample -> sample.accesses().stream().anyMatch(isCopiedWrite))
            .mapToDouble(OperationSample::weight)
            .sum()
        / input.workload().durationSeconds();
  }

  /** Returns whether {@code site} has the CPU to follow {@code commitsPerSecond}. */
  private boolean canApplyCommits(SiteId site, double commitsPerSecond) {
    double cores =
        new PlacementCosts(input.cluster().costModel())
            .estimateFollowerCores(List.of(new Demand(site, 0, 0, commitsPerSecond, 0, 0)));
    return cores
        <= MAX_FOLLOWER_CORES_PER_NODE * input.cluster().topology().getNodesOf(site).size();
  }
}
