package dev.muro.allocator;

import dev.muro.allocator.design.ClusteringSearch;
import dev.muro.allocator.design.DesignSearch;
import dev.muro.allocator.design.StatementRate;
import dev.muro.allocator.design.StatementWindow;
import dev.muro.allocator.search.ClusterState;
import dev.muro.allocator.search.CopyGains;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Catalog;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.planner.workload.StatementCount;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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

  private final Environment environment;
  private final AllocatorDependencies dependencies;
  private final DesignSearch search = new DesignSearch();
  private final StatementWindow statements = new StatementWindow();
  private CopyGains copyGains = CopyGains.NONE;
  private List<ClusteringSearch.SampledRow> readRows = List.of();
  private double nextRoundSeconds;

  DesignLoop(Environment environment, AllocatorDependencies dependencies) {
    this.environment = environment;
    this.dependencies = dependencies;
  }

  void addCounts(SiteId origin, List<StatementCount> counts) {
    statements.addCounts(origin, counts);
  }

  CopyGains getCopyGains() {
    return copyGains;
  }

  /** Starts a round if one is due, and passes its rewrite to {@code starter}. */
  void runIfDue(
      PlannerAccess planner, ClusterState cluster, Workload workload, Consumer<Decision> starter) {
    double startSeconds = getNowSeconds();
    // During a failure the layout is temporary, and the nodes have more urgent work.
    if (startSeconds < nextRoundSeconds
        || cluster.policy().paused()
        || !cluster.suspectNodes().isEmpty()
        || cluster.pendingMoves().containsKey(Decision.NO_GROUP)) {
      return;
    }
    nextRoundSeconds = startSeconds + MIN_INTERVAL_SECONDS;
    List<StatementRate> rates = statements.computeRates(startSeconds);
    if (rates.isEmpty()) {
      return;
    }
    Catalog catalog = dependencies.catalog().get();
    List<ClusteringSearch.SampledRow> rows = readRows;
    nextRoundSeconds = Double.POSITIVE_INFINITY;
    Futures.logFailure(
        environment
            .loop()
            .offload(
                WorkClass.BACKGROUND,
                () ->
                    search.decide(
                        new DesignSearch.Input(
                            cluster,
                            planner.environments().apply(catalog),
                            workload,
                            rates,
                            rows,
                            startSeconds)))
            .whenComplete(
                (result, failure) -> {
                  double durationSeconds = getNowSeconds() - startSeconds;
                  nextRoundSeconds =
                      getNowSeconds()
                          + Math.clamp(
                              PAUSE_FACTOR * durationSeconds,
                              MIN_INTERVAL_SECONDS,
                              MAX_INTERVAL_SECONDS);
                  if (failure != null) {
                    LOG.error("the design search failed; the tables are unchanged", failure);
                    return;
                  }
                  LOG.debug(
                      "the design search took {} s and found {}",
                      durationSeconds,
                      result.copyGains());
                  if (result.expectsRewrite()) {
                    nextRoundSeconds = getNowSeconds() + MIN_INTERVAL_SECONDS;
                  }
                  copyGains = result.copyGains();
                  result.rewrite().ifPresent(starter);
                  readRows(result.rowsToRead());
                }));
  }

  private void readRows(List<ClusteringSearch.SampledRow> rows) {
    readRows = List.of();
    if (rows.isEmpty()) {
      return;
    }
    KvClient client = dependencies.client().withoutSampling();
    List<ReadRequest> requests =
        rows.stream().<ReadRequest>map(row -> new ReadRequest.Get(row.key())).toList();
    Futures.logFailure(
        client
            .beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, List.of(Span.USER))
            .thenCompose(
                snapshot -> snapshot.read(requests).whenComplete((_, _) -> snapshot.close()))
            .thenAcceptAsync(
                results ->
                    readRows =
                        IntStream.range(0, rows.size())
                            .mapToObj(
                                i ->
                                    new ClusteringSearch.SampledRow(
                                        rows.get(i).key(),
                                        rows.get(i).origin(),
                                        results.get(i).getValue()))
                            .toList(),
                environment.loop()));
  }

  private double getNowSeconds() {
    return environment.clock().getMonotonicNanos() / 1e9;
  }
}
