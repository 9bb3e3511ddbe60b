package dev.muro.allocator.design;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.cost.Objective;
import dev.muro.cost.RowCosts;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.replica.GroupRoute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what tells which site uses a row, for a table whose keys do not: a column or the keys of
 * the table itself, or of one that it references, directly or not.
 *
 * <p>The <em>locality</em> of an order of the sampled rows is the fraction of neighbors that the
 * same site used. It estimates the share of requests that cutting that order could make local.
 */
final class ClusteringSearch {
  private static final int MIN_ROW_COUNT = 100;
  private static final int MAX_ROW_COUNT = 400;

  /** Above this locality the keys explain the traffic, and no rows are read. */
  private static final double MAX_PRESENT_LOCALITY = 0.6;

  /** Six times the standard error of a locality from the fewest rows. */
  private static final double MIN_LOCALITY_GAIN = 0.3;

  /** Within this of the best locality, the path that keeps the most tables together is taken. */
  private static final double LOCALITY_TOLERANCE = 0.05;

  /** Tables with fewer remote requests are not worth a rewrite. */
  private static final double MIN_REMOTE_SHARE = 0.4;

  /**
   * The order of {@code column}, or if that is null of the keys, of the last of {@code tables}.
   * Each of {@code keys} leads from one table to the next.
   */
  private record Path(
      List<TableDescriptor> tables, List<ForeignKey> keys, @Nullable Integer column) {
    /** Returns the position of {@code row}; rows under one row of the last table have the same. */
    Bytes encodePosition(SampledRow row) {
      SampledRow top = row;
      for (ForeignKey key : keys) {
        top = top.parents().get(key.name());
        if (top == null) {
          return Bytes.EMPTY;
        }
      }
      return column == null
          ? top.key()
          : top.encodeColumn(tables.getLast(), column).concat(top.key());
    }

    /** Returns the rewrites that lead to this path, from the top down. */
    List<LayoutChange.Recluster> listChanges() {
      List<LayoutChange.Recluster> changes = new ArrayList<>();
      if (column != null) {
        changes.add(new LayoutChange.Recluster(tables.getLast().name(), null, List.of(column)));
      }
      for (int i = keys.size() - 1; i >= 0; i--) {
        if (!keys.get(i).equals(tables.get(i).parentKey())) {
          changes.add(
              new LayoutChange.Recluster(tables.get(i).name(), keys.get(i).name(), List.of()));
        }
      }
      return changes;
    }

    /** Returns the number of indexes that begin with a key of this path, and so would be local. */
    long countLocalIndexes() {
      return IntStream.range(0, keys.size())
          .mapToLong(
              i ->
                  tables.get(i).indexes().stream()
                      .filter(index -> keys.get(i).columns().contains(index.columns().getFirst()))
                      .count())
          .sum();
    }

    String describeTarget() {
      return tables.getLast().name()
          + (column == null ? "" : "." + tables.getLast().columns().get(column).name());
    }
  }

  private final PlanningEnvironment environment;
  private final Objective objective;
  private final TableDescriptor table;
  private final Map<Bytes, SiteId> originsByKey = new LinkedHashMap<>();
  private double requestsPerSecond;
  private double remoteRequestsPerSecond;
  private double remoteScore;

  ClusteringSearch(PlanningEnvironment environment, Objective objective, TableDescriptor table) {
    this.environment = environment;
    this.objective = objective;
    this.table = table;
  }

  /** Counts an access from {@code origin} to {@code key} in the table's clustered index. */
  void addAccess(SiteId origin, Bytes key, double ratePerSecond) {
    GroupRoute route = environment.layout().locateKey(key);
    SiteId leader = environment.topology().getSiteOf(route.leader());
    requestsPerSecond += ratePerSecond;
    if (!leader.equals(origin) && route.descriptor().readLeaseHolders().isEmpty()) {
      remoteRequestsPerSecond += ratePerSecond;
      remoteScore +=
          ratePerSecond
              * objective.computeScore(environment.costModel().estimateRead(origin, leader, 1, 0));
    }
    originsByKey.putIfAbsent(key, origin);
  }

  /** Returns the rows to read for the next round: none unless a better path could exist. */
  List<SampledRow.Request> listRowsToRead() {
    if (originsByKey.size() < MIN_ROW_COUNT
        || remoteRequestsPerSecond < MIN_REMOTE_SHARE * requestsPerSecond) {
      return List.of();
    }
    // The keys are in the order of their sites' reports, so a prefix would miss sites.
    List<Map.Entry<Bytes, SiteId>> all = List.copyOf(originsByKey.entrySet());
    int count = Math.min(MAX_ROW_COUNT, all.size());
    Map<Bytes, SiteId> thinned = new LinkedHashMap<>();
    IntStream.range(0, count)
        .mapToObj(i -> all.get((int) ((long) i * all.size() / count)))
        .forEach(entry -> thinned.put(entry.getKey(), entry.getValue()));
    return computeLocality(thinned) > MAX_PRESENT_LOCALITY
        ? List.of()
        : thinned.entrySet().stream()
            .map(entry -> new SampledRow.Request(entry.getKey(), entry.getValue()))
            .toList();
  }

  /**
   * Returns the first rewrite towards the best path by {@code readRows}, which may include rows of
   * other tables. Its price is that of all the path's rewrites.
   */
  Optional<RewriteOption> findBest(
      Map<SampledRow.Request, SampledRow> readRows, double insertsPerSecond) {
    Map<SampledRow.Request, SampledRow> sample = new LinkedHashMap<>(readRows);
    sample.values().removeIf(row -> StorageKeys.getKeySpaceId(row.key()) != table.id());
    if (sample.size() < MIN_ROW_COUNT || listRowsToRead().isEmpty()) {
      return Optional.empty();
    }
    Path present = new Path(List.of(table), List.of(), null);
    double presentLocality = computeLocality(sample, present);
    List<Map.Entry<Path, Double>> localities =
        listPaths(present).map(path -> Map.entry(path, computeLocality(sample, path))).toList();
    double bestLocality = localities.stream().mapToDouble(Map.Entry::getValue).max().orElseThrow();
    double minLocality =
        Math.max(presentLocality + MIN_LOCALITY_GAIN, bestLocality - LOCALITY_TOLERANCE);
    double scorePerRequest = remoteScore / remoteRequestsPerSecond;
    return localities.stream()
        .filter(entry -> entry.getValue() >= minLocality)
        .map(Map.Entry::getKey)
        .filter(path -> !path.listChanges().isEmpty())
        .max(
            Comparator.comparingLong(Path::countLocalIndexes)
                .thenComparing(path -> path.column() == null)
                .thenComparingInt(path -> path.keys().size()))
        .map(
            path -> {
              double gain =
                  scorePerRequest
                      * ((bestLocality - presentLocality) * requestsPerSecond
                          - (addsGlobalIndex(path) ? insertsPerSecond : 0));
              return createOption(path, gain, bestLocality);
            })
        .filter(option -> option.gain() > 0);
  }

  /** Returns whether the primary key would need a global index, which every insert must reach. */
  private boolean addsGlobalIndex(Path path) {
    List<Integer> leading =
        path.keys().isEmpty()
            ? List.of(requireNonNull(path.column()))
            : path.keys().getFirst().columns();
    return table.isKeyedByPrimaryKey() && !table.primaryKey().containsAll(leading);
  }

  private RewriteOption createOption(Path path, double gain, double locality) {
    List<LayoutChange.Recluster> changes = path.listChanges();
    String reason =
        String.format(
            Locale.ROOT,
            "%s: cluster by %s, which predicts the site of %.0f%% of the requests for %s",
            changes.getFirst().tableName(),
            path.describeTarget(),
            100 * locality,
            table.name());
    double price =
        changes.stream()
            .mapToDouble(change -> computePrice(environment.catalog().getTable(change.tableName())))
            .sum();
    return new RewriteOption(changes.getFirst(), gain, price, reason);
  }

  /** Returns {@code start}, which has no column, and all paths that continue it. */
  private Stream<Path> listPaths(Path start) {
    TableDescriptor top = start.tables().getLast();
    Stream<Path> byColumn =
        top.listStoredColumns(top.id()).stream()
            .filter(
                column ->
                    top.columns().get(column).notNull() && !top.columns().get(column).hidden())
            .map(column -> new Path(start.tables(), start.keys(), column));
    Stream<Path> byParent =
        SampledRowReader.listParentKeys(environment.catalog(), top).stream()
            .filter(
                key ->
                    start.keys().size() < SampledRowReader.MAX_DEPTH
                        && start.tables().stream()
                            .noneMatch(visited -> visited.id() == key.referencedTableId()))
            .flatMap(
                key ->
                    listPaths(
                        new Path(
                            Stream.concat(
                                    start.tables().stream(),
                                    Stream.of(
                                        environment.catalog().getTable(key.referencedTableId())))
                                .toList(),
                            Stream.concat(start.keys().stream(), Stream.of(key)).toList(),
                            null)));
    return Stream.concat(Stream.of(start), Stream.concat(byColumn, byParent));
  }

  private double computePrice(TableDescriptor copied) {
    TableStatistics statistics = environment.statistics().getStatistics(copied);
    RowCosts costs = new RowCosts(environment.costModel().units());
    double rowBytes = statistics.storedBytes() / Math.max(1, statistics.rowCount());
    Cost row =
        costs
            .estimateRead(1, rowBytes)
            .then(costs.estimateWrite(copied.indexes().size(), rowBytes));
    return objective.computeScore(row.times(statistics.rowCount()))
        + environment.catalog().listChildren(copied).stream().mapToDouble(this::computePrice).sum();
  }

  private static double computeLocality(Map<SampledRow.Request, SampledRow> sample, Path path) {
    Map<Bytes, SiteId> origins = new HashMap<>();
    sample.forEach(
        (request, row) ->
            origins.putIfAbsent(path.encodePosition(row).concat(row.key()), request.origin()));
    return computeLocality(origins);
  }

  private static double computeLocality(Map<Bytes, SiteId> originsByPosition) {
    List<SiteId> origins = List.copyOf(new TreeMap<>(originsByPosition).values());
    return IntStream.range(1, origins.size())
            .filter(i -> origins.get(i).equals(origins.get(i - 1)))
            .count()
        / Math.max(1.0, origins.size() - 1);
  }
}
