package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.simenv.Simulation;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs batches from several sites at once, beside transfers, moves, cancellations and faults. */
class BatchSimulationTest {
  private static final int ROW_COUNT = 8;

  /** Lookups run at the gateway. The threads of a distributed scan are not simulated. */
  private static final String QUERY =
      "SELECT id FROM counters WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)";

  private SqlCluster cluster;
  private int completedCount;
  private int moveCount;

  static LongStream listSeeds() {
    return SchemaSimulationTest.listSeeds().limit(Long.getLong("muro.sim.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachBatchChangesEachRowOnce(long seed) {
    cluster = new SqlCluster(seed);
    cluster.runStatement(
        0,
        "CREATE TABLE counters (id int PRIMARY KEY, batch_count int NOT NULL, other int NOT NULL)");
    cluster.runStatement(
        0, "INSERT INTO counters SELECT n, 0, 0 FROM generate_series(1, " + ROW_COUNT + ") n");
    cluster.startClient(Duration.ofMillis(300), this::callBatch);
    cluster.startClient(Duration.ofMillis(300), this::callBatch);
    cluster.startClient(
        Duration.ofMillis(200),
        () ->
            submitStatement(
                "UPDATE counters SET other = other + 1 WHERE id = "
                    + cluster.getRandom().nextInt(ROW_COUNT)));
    cluster.startClient(Duration.ofSeconds(2), this::moveRows);
    cluster.startClient(Duration.ofSeconds(2), this::cancelJob);
    cluster.getSimulation().runFor(Duration.ofSeconds(8));
    new OverlappingFaults(cluster).runRounds(Duration.ofSeconds(30));
    cluster.getSimulation().runFor(Duration.ofSeconds(12));
    cluster.stopClients();

    cluster.await(callBatch());

    assertThat(moveCount).isPositive();
    assertThat(completedCount).isGreaterThan(2);
    assertThat(
            cluster.runStatement(0, "SELECT batch_count, count(*) FROM counters GROUP BY 1").rows())
        .containsExactly(new Object[] {(long) completedCount, (long) ROW_COUNT});
  }

  /** The chunk's commit reaches the log, and its gateway gives up before it learns that. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void chunkWithUnknownOutcomeKeepsItsSequenceValues(int cacheSize) {
    cluster = new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(3, 2));
    cluster.runStatement(0, "CREATE SEQUENCE numbers CACHE " + cacheSize);
    cluster.runStatement(0, "CREATE TABLE issued (id int PRIMARY KEY, number bigint)");
    cluster.runStatement(
        0, "CALL muro.place_rows('issued', NULL, NULL, 'r01-2', 'hq-2,r01-2,r02-2')");
    Simulation simulation = cluster.getSimulation();
    SqlNode worker = cluster.getFirstNode();
    NodeId leader = cluster.listSiteNodes(1).getLast();
    String call =
        "CALL muro.run_batch('%1$d', 'SELECT %1$d', 'INSERT INTO issued SELECT id, nextval(''numbers'') FROM unnest($1) id')";
    Set<Object> numbers = new HashSet<>();
    // Each round loses the answers from a later message of the chunk's transaction on.
    for (int round = 0; round < 3; round++) {
      AtomicInteger remainingCount = new AtomicInteger(round);
      long endNanos = simulation.getNowNanos() + Duration.ofSeconds(9).toNanos();
      simulation
          .getNetwork()
          .setMessageFilter(
              (source, target, service, _) ->
                  source.equals(leader)
                      && target.equals(worker.getId())
                      && service == Service.TXN
                      && simulation.getNowNanos() < endNanos
                      && remainingCount.getAndDecrement() <= 0);
      String sql = call.formatted(round);
      cluster.await(worker.submitTask(node -> SqlSession.runTransaction(node, false, sql)));
      simulation.getNetwork().setMessageFilter((_, _, _, _) -> false);
      for (String query :
          List.of("SELECT number FROM issued WHERE id = " + round, "SELECT nextval('numbers')")) {
        Object number =
            cluster
                .await(worker.submitTask(node -> SqlSession.runTransaction(node, false, query)))
                .rows()
                .getFirst()[0];
        assertThat(numbers.add(number)).as("%s is new", number).isTrue();
      }
    }
  }

  private CompletableFuture<Void> callBatch() {
    int number = completedCount + 1;
    return submitStatement(
            "CALL muro.run_batch('%d', '%s', 'UPDATE counters SET batch_count = batch_count + 1 WHERE id = ANY ($1)')"
                .formatted(number, QUERY))
        .thenRun(() -> completedCount = Math.max(completedCount, number));
  }

  private CompletableFuture<?> cancelJob() {
    return submitStatement("SELECT max(job_id) FROM muro.jobs")
        .thenCompose(
            result -> submitStatement("CALL muro.cancel_job(" + result.rows().getFirst()[0] + ")"));
  }

  private CompletableFuture<SqlSession.Result> submitStatement(String sql) {
    return cluster.submitTask(
        cluster.pickSite(), node -> SqlSession.runTransaction(node, false, sql));
  }

  private CompletableFuture<Void> moveRows() {
    int firstId = cluster.getRandom().nextInt(ROW_COUNT);
    List<String> sites = cluster.pickSiteNames(3);
    return submitStatement(
            "CALL muro.place_rows('counters', '%d', '%d', '%s', '%s')"
                .formatted(firstId, firstId + 2, sites.getFirst(), String.join(",", sites)))
        .thenRun(() -> moveCount++);
  }
}
