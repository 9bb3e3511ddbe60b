package dev.muro.allocator.design;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.cost.Objective;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.replica.GroupRoute;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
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
  private static final int MIN_ROW_COUNT = 60;
  private static final int MAX_ROW_COUNT = 400;

  /** Five times the standard error of a locality from the fewest rows. */
  static final double MIN_LOCALITY_GAIN = 0.3;

  /** A smaller difference of localities may be chance. */
  private static final double LOCALITY_TOLERANCE = 0.05;

  /** The best {@code path} of a table, and the score per second that it would gain. */
  record Proposal(ClusteringPath path, double gain, double locality) {}

  /** The sampled requests for one index. */
  private static final class IndexUse {
    private final Map<Bytes, SiteId> originsByKey = new LinkedHashMap<>();
    private double requestsPerSecond;
    private double remoteRequestsPerSecond;
    private @Nullable Map<Bytes, SiteId> thinned;
    private double locality;

    /** Call it only after the last access. */
    Map<Bytes, SiteId> getThinnedKeys() {
      if (thinned == null) {
        thinned = new LinkedHashMap<>();
        for (Map.Entry<Bytes, SiteId> entry :
            SampledRowReader.selectEvenly(List.copyOf(originsByKey.entrySet()), MAX_ROW_COUNT)) {
          thinned.put(entry.getKey(), entry.getValue());
        }
        locality = computeLocality(thinned);
      }
      return thinned;
    }

    double getLocality() {
      return getThinnedKeys().size() < MIN_ROW_COUNT ? 1 : locality;
    }

    boolean isScattered() {
      // No path can localize more than the remote requests, or exceed a locality of 1.
      return remoteRequestsPerSecond >= MIN_LOCALITY_GAIN * requestsPerSecond
          && getLocality() <= 1 - MIN_LOCALITY_GAIN;
    }
  }

  private final PlanningEnvironment environment;
  private final Objective objective;
  private final TableDescriptor table;
  private final Map<Integer, IndexUse> usesByKeySpace = new TreeMap<>();
  private final Map<SampledRow, SiteId> originsByRow = new LinkedHashMap<>();
  private final Map<ClusteringPath, Double> localities = new HashMap<>();
  private double remoteScore;
  private double sharedRequestsPerSecond;
  private double commitsPerSecond;

  ClusteringSearch(PlanningEnvironment environment, Objective objective, TableDescriptor table) {
    this.environment = environment;
    this.objective = objective;
    this.table = table;
  }

  /** Returns a search for each table, with its accesses in {@code workload}. */
  static List<ClusteringSearch> createSearches(
      PlanningEnvironment environment, Objective objective, Workload workload) {
    Map<Integer, ClusteringSearch> searches = new LinkedHashMap<>();
    for (TableDescriptor table : environment.catalog().tables().values()) {
      ClusteringSearch search = new ClusteringSearch(environment, objective, table);
      table.listKeySpaces().forEach(id -> searches.put(id, search));
    }
    for (Workload.Batch batch : workload.batches()) {
      for (OperationSample sample : batch.samples()) {
        // The rows that one operation reads are often neighbors, whatever their order predicts.
        Set<Integer> seenKeySpaces = new HashSet<>();
        for (KeyAccess access : sample.accesses()) {
          int keySpaceId = StorageKeys.getKeySpaceId(access.key());
          ClusteringSearch search = searches.get(keySpaceId);
          if (search != null && seenKeySpaces.add(keySpaceId)) {
            search.addAccess(batch.origin(), access, sample.weight() / workload.durationSeconds());
          }
        }
      }
    }
    return searches.values().stream().distinct().toList();
  }

  TableDescriptor getTable() {
    return table;
  }

  /** Returns the fraction of the requests that come from another site than their leader's. */
  double getSharedFraction() {
    return sharedRequestsPerSecond == 0
        ? 0
        : sharedRequestsPerSecond / sumUses(use -> use.requestsPerSecond);
  }

  private void addAccess(SiteId origin, KeyAccess access, double ratePerSecond) {
    Bytes key = access.key();
    IndexDescriptor index = findIndex(StorageKeys.getKeySpaceId(key));
    // Hints replace the reads of such an index, and no path saves its writes.
    if (index.kind() == IndexDescriptor.Kind.GLOBAL
        && index.unique()
        && index.columns().size() == 1) {
      return;
    }
    IndexUse use = usesByKeySpace.computeIfAbsent(index.keySpaceId(), _ -> new IndexUse());
    GroupRoute route = environment.layout().locateKey(key);
    SiteId leader = environment.topology().getSiteOf(route.leader());
    use.requestsPerSecond += ratePerSecond;
    if (access.kind() == KeyAccess.Kind.WRITE && StorageKeys.getKeySpaceId(key) == table.id()) {
      commitsPerSecond += ratePerSecond;
    }
    sharedRequestsPerSecond += leader.equals(origin) ? 0 : ratePerSecond;
    if (!leader.equals(origin) && route.descriptor().readLeaseHolders().isEmpty()) {
      use.remoteRequestsPerSecond += ratePerSecond;
      remoteScore +=
          ratePerSecond
              * objective.computeScore(environment.costModel().estimateRead(origin, leader, 1, 0));
    }
    use.originsByKey.putIfAbsent(
        StorageKeys.createKey(index.keySpaceId(), StorageKeys.getSuffix(key)), origin);
  }

  /** A column group or slice counts as the clustered index, whose suffixes it has. */
  private IndexDescriptor findIndex(int keySpaceId) {
    return table.indexes().stream()
        .filter(index -> index.keySpaceId() == keySpaceId)
        .findFirst()
        .orElse(table.getClusteredIndex());
  }

  /** Returns the rows to read for the next round: none unless a better path could exist. */
  List<SampledRow.Request> listRowsToRead() {
    return usesByKeySpace.values().stream()
        .filter(IndexUse::isScattered)
        .max(Comparator.comparingInt(use -> use.originsByKey.size()))
        .stream()
        .flatMap(use -> use.getThinnedKeys().entrySet().stream())
        .map(entry -> new SampledRow.Request(entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Returns the best path by {@code readRows}, which may include rows of other tables. Call it
   * once.
   */
  Optional<Proposal> findBest(
      Map<SampledRow.Request, SampledRow> readRows, double insertsPerSecond) {
    readRows.forEach(
        (request, row) -> {
          if (StorageKeys.getKeySpaceId(row.key()) == table.id()) {
            originsByRow.put(row, request.origin());
          }
        });
    OptionalDouble presentLocality =
        usesByKeySpace.values().stream()
            .filter(IndexUse::isScattered)
            .mapToDouble(IndexUse::getLocality)
            .min();
    if (originsByRow.size() < MIN_ROW_COUNT || presentLocality.isEmpty()) {
      return Optional.empty();
    }
    List<ClusteringPath> paths =
        listPaths(ClusteringPath.of(table))
            .filter(path -> getLocality(path) >= presentLocality.getAsDouble() + MIN_LOCALITY_GAIN)
            .toList();
    double tolerance = LOCALITY_TOLERANCE * sumUses(use -> use.requestsPerSecond);
    double bestRate = paths.stream().mapToDouble(this::computeLocalizedRate).max().orElse(0);
    // All rows of one commit reach a global index in the same round.
    double insertingCommitsPerSecond = Math.min(insertsPerSecond, commitsPerSecond);
    double scorePerRequest = remoteScore / sumUses(use -> use.remoteRequestsPerSecond);
    return paths.stream()
        .filter(
            path ->
                path.needsRewrite()
                    && computeLocalizedRate(path) >= Math.max(2 * tolerance, bestRate - tolerance))
        // Among equals, keep the most tables together by declared keys.
        .max(
            Comparator.<ClusteringPath>comparingLong(ClusteringPath::countLocalIndexes)
                .thenComparingLong(path -> -path.countInferredKeys())
                .thenComparing(path -> path.column() == null)
                .thenComparingInt(path -> path.keys().size()))
        .map(
            path ->
                new Proposal(
                    path,
                    scorePerRequest
                        * (computeLocalizedRate(path)
                            - (addsGlobalIndex(path) ? insertingCommitsPerSecond : 0)),
                    getLocality(path)))
        .filter(proposal -> proposal.gain() > 0);
  }

  /**
   * Returns the requests per second that {@code path} would make local, less those that it would
   * make remote.
   */
  private double computeLocalizedRate(ClusteringPath path) {
    double rate = 0;
    for (Map.Entry<Integer, IndexUse> entry : usesByKeySpace.entrySet()) {
      IndexDescriptor index = findIndex(entry.getKey());
      IndexUse use = entry.getValue();
      if (index.kind() == IndexDescriptor.Kind.CLUSTERED
          || path.listLeadingColumns().contains(index.columns().getFirst())) {
        rate += use.requestsPerSecond * (getLocality(path) - use.getLocality());
      } else if (index.kind() == IndexDescriptor.Kind.LOCAL) {
        rate -= use.requestsPerSecond * use.getLocality();
      }
    }
    return rate;
  }

  private double sumUses(ToDoubleFunction<IndexUse> valueOf) {
    return usesByKeySpace.values().stream().mapToDouble(valueOf).sum();
  }

  /** Returns whether the primary key would need a global index, which every insert must reach. */
  private boolean addsGlobalIndex(ClusteringPath path) {
    return table.isKeyedByPrimaryKey()
        && !table.primaryKey().containsAll(path.listLeadingColumns());
  }

  /** Returns {@code start}, which has no column, and all paths that continue it. */
  private Stream<ClusteringPath> listPaths(ClusteringPath start) {
    Stream<ClusteringPath> byColumn =
        SampledRow.listKeyableColumns(start.tables().getLast()).stream().map(start::withColumn);
    Stream<ClusteringPath> byParent =
        originsByRow.keySet().stream()
            .flatMap(row -> Stream.ofNullable(start.findAncestor(row)))
            .flatMap(ancestor -> ancestor.parents().keySet().stream())
            .distinct()
            .flatMap(
                key ->
                    listPaths(
                            start.withParent(
                                key, environment.catalog().getTable(key.referencedTableId())))
                        // Values can match an unrelated table, which then predicts no more than
                        // they do.
                        .filter(
                            path ->
                                !key.isInferred()
                                    || getLocality(path)
                                        > getLocality(start.withColumn(key.columns().getFirst()))
                                            + LOCALITY_TOLERANCE));
    return Stream.concat(Stream.of(start), Stream.concat(byColumn, byParent));
  }

  private double getLocality(ClusteringPath path) {
    return localities.computeIfAbsent(
        path,
        _ -> {
          Map<Bytes, SiteId> origins = new HashMap<>();
          originsByRow.forEach((row, origin) -> origins.put(path.encodePosition(row), origin));
          return computeLocality(origins);
        });
  }

  private static double computeLocality(Map<Bytes, SiteId> originsByPosition) {
    List<SiteId> origins = List.copyOf(new TreeMap<>(originsByPosition).values());
    return IntStream.range(1, origins.size())
            .filter(i -> origins.get(i).equals(origins.get(i - 1)))
            .count()
        / Math.max(1.0, origins.size() - 1);
  }
}
