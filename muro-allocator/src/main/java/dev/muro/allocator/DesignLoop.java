package dev.muro.allocator;

import dev.muro.allocator.design.DesignSearch;
import dev.muro.allocator.design.SampledRow;
import dev.muro.allocator.design.SampledRowReader;
import dev.muro.allocator.design.StatementRate;
import dev.muro.allocator.design.StatementWindow;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.ClusterState;
import dev.muro.allocator.search.CopyGains;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.cost.CostModel;
import dev.muro.cost.NetworkModel;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.workload.StatementCount;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link DesignSearch} off the loop, beside the quicker placement rounds. Confined to the
 * loop.
 */
final class DesignLoop {
  private static final Logger LOG = LoggerFactory.getLogger(DesignLoop.class);
  private static final double MIN_INTERVAL_SECONDS = 10;

  /** Each round is followed by a pause of this multiple of its duration: at most 2% of a core. */
  private static final double PAUSE_FACTOR = 50;

  /** The first rounds run cold code, which says little about the later ones. */
  private static final double MAX_INTERVAL_SECONDS = 60;

  /** After a schema change the longest pause starts at the shortest, and grows by this factor. */
  private static final double PAUSE_GROWTH_FACTOR = 1.25;

  private final Environment environment;
  private final AllocatorDependencies dependencies;
  private final DesignSearch search = new DesignSearch();
  private final StatementWindow statements = new StatementWindow();
  private CopyGains copyGains = CopyGains.NONE;
  private Map<SampledRow.Request, SampledRow> readRows = Map.of();
  private long readRowsCatalogVersion;
  private double nextRoundSeconds;
  private long lastCatalogVersion;
  private double maxPauseSeconds;
  private boolean isReading;
  private boolean wasRewriting;
  private double rewriteExpectedUntilSeconds = Double.NEGATIVE_INFINITY;
  private List<Span> expectedRewriteSpans = List.of();
  private volatile @Nullable NetworkModel measuredNetwork;

  DesignLoop(Environment environment, AllocatorDependencies dependencies) {
    this.environment = environment;
    this.dependencies = dependencies;
  }

  void addCounts(SiteId origin, List<StatementCount> counts) {
    statements.addCounts(origin, counts);
  }

  /** Returns {@code model} with the link capacities that the last round's planner had measured. */
  CostModel applyCapacities(CostModel model) {
    NetworkModel measured = measuredNetwork;
    return measured == null
        ? model
        : new CostModel(model.network().withCapacitiesOf(measured), model.units());
  }

  private PlanningEnvironment createEnvironment(PlannerAccess planner, Catalog catalog) {
    PlanningEnvironment planning = planner.environments().apply(catalog);
    measuredNetwork = planning.costModel().network();
    return planning;
  }

  /** Returns the keys of the rewrites that are about to start, whose running moves must end. */
  List<Span> listExpectedRewriteSpans() {
    return getNowSeconds() < rewriteExpectedUntilSeconds ? expectedRewriteSpans : List.of();
  }

  CopyGains getCopyGains() {
    return copyGains;
  }

  /** Starts a round if one is due, and passes its rewrite to {@code starter}. */
  void runIfDue(
      PlannerAccess planner, ClusterState cluster, Workload workload, Consumer<Decision> starter) {
    double startSeconds = getNowSeconds();
    boolean isRewriting = cluster.pendingMoves().containsKey(Decision.NO_GROUP);
    if (wasRewriting && !isRewriting) {
      // The rewrite of another table often follows.
      rewriteExpectedUntilSeconds = startSeconds + MIN_INTERVAL_SECONDS;
    }
    wasRewriting = isRewriting;
    // During a failure the layout is temporary, and the nodes have more urgent work.
    if (startSeconds < nextRoundSeconds
        || isReading
        || cluster.policy().paused()
        || !cluster.deadNodes().containsAll(cluster.suspectNodes())
        || isRewriting) {
      return;
    }
    nextRoundSeconds = startSeconds + MIN_INTERVAL_SECONDS;
    List<StatementRate> rates = statements.computeRates(startSeconds);
    if (rates.isEmpty()) {
      return;
    }
    Catalog catalog = dependencies.catalog().get();
    Map<SampledRow.Request, SampledRow> rows =
        readRowsCatalogVersion == catalog.version() ? readRows : Map.of();
    nextRoundSeconds = Double.POSITIVE_INFINITY;
    maxPauseSeconds =
        catalog.version() == lastCatalogVersion && !workload.batches().isEmpty()
            ? Math.min(MAX_INTERVAL_SECONDS, PAUSE_GROWTH_FACTOR * maxPauseSeconds)
            : MIN_INTERVAL_SECONDS;
    lastCatalogVersion = catalog.version();
    Futures.logFailure(
        environment
            .loop()
            .offload(
                WorkClass.BACKGROUND,
                () ->
                    search.decide(
                        new DesignSearch.Input(
                            cluster,
                            createEnvironment(planner, catalog),
                            workload,
                            rates,
                            rows,
                            startSeconds)))
            .whenComplete(
                (result, failure) -> {
                  double durationSeconds = getNowSeconds() - startSeconds;
                  nextRoundSeconds =
                      getNowSeconds()
                          + Math.max(
                              durationSeconds / GlobalAllocator.MAX_SEARCH_FRACTION,
                              Math.clamp(
                                  PAUSE_FACTOR * durationSeconds,
                                  MIN_INTERVAL_SECONDS,
                                  maxPauseSeconds));
                  if (failure != null) {
                    LOG.error("the design search failed; the tables are unchanged", failure);
                    return;
                  }
                  LOG.debug(
                      "the design search took {} s and found {}",
                      durationSeconds,
                      result.copyGains());
                  if (!result.expectedRewriteSpans().isEmpty()) {
                    expectedRewriteSpans = result.expectedRewriteSpans();
                    rewriteExpectedUntilSeconds = getNowSeconds() + 2 * MIN_INTERVAL_SECONDS;
                    nextRoundSeconds = getNowSeconds() + MIN_INTERVAL_SECONDS;
                  }

                  copyGains = result.copyGains();
                  result
                      .rewrite()
                      .filter(rewrite -> isCurrent(rewrite, catalog))
                      .ifPresent(starter);
                  readRows(catalog, result, rows.isEmpty());
                }));
  }

  /** Returns whether no table of {@code rewrite} has changed since {@code planned}. */
  private boolean isCurrent(Decision rewrite, Catalog planned) {
    return rewrite.action() instanceof Action.Rewrite(var change)
        && change.hasSameMeaning(planned, dependencies.catalog().get());
  }

  /** Reads rows for the next round, which is due at once if they are the {@code isFirstSample}. */
  private void readRows(Catalog catalog, DesignSearch.Result result, boolean isFirstSample) {
    readRows = Map.of();
    if (result.parents() == null || result.rewrite().isPresent()) {
      return;
    }
    isReading = true;
    Futures.logFailure(
        new SampledRowReader(result.parents(), this::readFirstEntry)
            .readRows(result.rowsToRead())
            .whenCompleteAsync((_, _) -> isReading = false, environment.loop())
            .thenAcceptAsync(
                rows -> {
                  readRows = rows;
                  readRowsCatalogVersion = catalog.version();
                  if (isFirstSample && !rows.isEmpty() && Double.isFinite(nextRoundSeconds)) {
                    nextRoundSeconds = 0;
                  }
                },
                environment.loop()));
  }

  private CompletableFuture<Optional<KeyValue>> readFirstEntry(Bytes keyPrefix) {
    KvSnapshot snapshot =
        dependencies.client().withoutSampling().beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION);
    return snapshot
        .read(List.of(new ReadRequest.Scan(Span.ofPrefix(keyPrefix), false, 1, Integer.MAX_VALUE)))
        .whenComplete((_, _) -> snapshot.close())
        .handleAsync(
            (results, failure) ->
                failure == null ? results.getFirst().rows().stream().findFirst() : Optional.empty(),
            environment.loop());
  }

  private double getNowSeconds() {
    return environment.clock().getMonotonicNanos() / 1e9;
  }
}
