package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.moves.MoveRecord;
import dev.muro.catalog.RewriteJob;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and drops tables and indexes during writes, while the allocator splits and moves groups,
 * and compares the tables with their indexes and with what the clients were told. The system
 * properties {@code muro.sim.firstSeed} and {@code muro.sim.seedCount} select other seeds.
 */
class SchemaSimulationTest {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaSimulationTest.class);

  /** Longer than the catalog's refresh interval, and than the recovery of an abandoned commit. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(12);

  private record Summary(
      Map<String, Integer> resultCounts, List<MoveRecord> moves, long traceHash) {}

  private record RewriteSummary(Map<String, Integer> resultCounts, List<RewriteJob> jobs) {}

  static LongStream listSeeds() {
    return LongStream.iterate(Long.getLong("muro.sim.firstSeed", 1), seed -> seed + 1)
        .limit(Long.getLong("muro.sim.seedCount", 4));
  }

  static LongStream listRewriteSeeds() {
    return listSeeds().limit(Long.getLong("muro.sim.seedCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void indexesMatchTablesUnderFaults(long seed) {
    // Every fourth seed outlasts the retention time, so that versions are collected meanwhile.
    Duration duration = Duration.ofSeconds(seed % 4 == 0 ? 90 : 45);
    runLedger(
        seed,
        seed % 15 == 3
            ? cluster -> new OverlappingFaults(cluster).runSiteLoss()
            : createFaultRounds(duration));
  }

  @Test
  void schemaChangesAndMovesCauseNoUnavailability() {
    Summary summary = runLedger(2, SchemaSimulationTest::runEachSchemaChange);

    assertThat(summary.resultCounts().keySet())
        .noneMatch(result -> result.endsWith("57P03") || result.endsWith("40003"))
        .contains("audit", "stale audit");
    assertThat(summary.moves())
        .anyMatch(move -> move.state() == MoveRecord.State.DONE && move.copiedBytes() > 0);
  }

  /** Runs one statement of each kind beside the random ones, over 30 s. Each must succeed. */
  private static void runEachSchemaChange(SqlCluster cluster) {
    for (String sql :
        List.of(
            "CREATE TABLE memos (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts)",
            "CREATE INDEX transfers_by_target ON transfers (target_id)",
            "CREATE UNIQUE INDEX customers_by_region ON customers (region_id, id)",
            "DROP INDEX transfers_by_target",
            "DROP TABLE memos")) {
      CompletableFuture<?> result =
          cluster.submitTask(
              cluster.pickSite(), node -> SqlSession.runTransaction(node, false, sql));
      cluster.getSimulation().runFor(Duration.ofSeconds(6));
      cluster.await(result);
    }
  }

  @Test
  void sameSeedGivesSameTrace() {
    Consumer<SqlCluster> faults = createFaultRounds(Duration.ofSeconds(15));

    assertThat(runLedger(7, faults)).isEqualTo(runLedger(7, faults));
  }

  @ParameterizedTest
  @MethodSource("listRewriteSeeds")
  void rewritesKeepTotalsAndLeaveNothingUnderFaults(long seed) {
    runRewrites(seed, createFaultRounds(Duration.ofSeconds(40)));
  }

  @Test
  void rewritesCauseNoUnavailability() {
    RewriteSummary summary =
        runRewrites(2, cluster -> cluster.getSimulation().runFor(Duration.ofSeconds(25)));

    assertThat(summary.resultCounts().keySet())
        .noneMatch(result -> result.endsWith("57P03") || result.endsWith("40003"));
    assertThat(summary.jobs()).anyMatch(job -> job.failure() == null && job.copiedBytes() > 0);
  }

  /** Odd seeds split and move groups at random besides the allocator. */
  @ParameterizedTest
  @MethodSource("listRewriteSeeds")
  void stagedCommitsKeepTotalsAndIndexesUnderFaults(long seed) {
    runRewrites(
        new SqlCluster(seed, new StagingLimits(200, 2, 4, 1 << 20)),
        seed,
        createFaultRounds(Duration.ofSeconds(20)));
  }

  private static RewriteSummary runRewrites(long seed, Consumer<SqlCluster> scenario) {
    return runRewrites(new SqlCluster(seed), seed, scenario);
  }

  private static RewriteSummary runRewrites(
      SqlCluster cluster, long seed, Consumer<SqlCluster> scenario) {
    LedgerWorkload ledger = new LedgerWorkload(cluster);
    RewriteWorkload rewrites = new RewriteWorkload(cluster, ledger);
    ledger.startClients();
    rewrites.startClients();
    if (seed % 2 == 1) {
      new RandomLayoutChanges(cluster).startClient();
    }
    scenario.accept(cluster);
    cluster.stopClients();
    cluster.getSimulation().runFor(SETTLING_TIME);
    List<RewriteJob> jobs = rewrites.checkFinalState();
    ledger.checkFinalState();
    ConvergenceCheck.awaitConvergence(cluster);
    LOG.info(
        "seed {}: rewrites {}, {}",
        seed,
        jobs.stream()
            .collect(
                Collectors.groupingBy(
                    job -> job.reason() + (job.failure() == null ? "" : " undone"),
                    TreeMap::new,
                    Collectors.counting())),
        ledger.getResultCounts());
    return new RewriteSummary(ledger.getResultCounts(), jobs);
  }

  private static Consumer<SqlCluster> createFaultRounds(Duration duration) {
    return cluster -> new OverlappingFaults(cluster).runRounds(duration);
  }

  /** Odd seeds change the layout at random besides the allocator. */
  private static Summary runLedger(long seed, Consumer<SqlCluster> scenario) {
    SqlCluster cluster = new SqlCluster(seed);
    LedgerWorkload ledger = new LedgerWorkload(cluster);
    SchemaWorkload schema = new SchemaWorkload(cluster, ledger);
    RandomLayoutChanges layoutChanges = new RandomLayoutChanges(cluster);
    ledger.startClients();
    schema.startClients();
    if (seed % 2 == 1) {
      layoutChanges.startClient();
    }
    scenario.accept(cluster);
    cluster.stopClients();
    cluster.getSimulation().runFor(SETTLING_TIME);

    schema.checkFinalState();
    ledger.checkFinalState();
    List<MoveRecord> moves = ConvergenceCheck.awaitConvergence(cluster);
    long traceHash = cluster.getSimulation().getTraceHash();
    LOG.info(
        "seed {}: trace {}, {} random layout changes, moves {}, {}",
        seed,
        Long.toHexString(traceHash),
        layoutChanges.getChangeCount(),
        moves.stream()
            .collect(
                Collectors.groupingBy(
                    move -> move.decision().kind() + " " + move.state(),
                    TreeMap::new,
                    Collectors.counting())),
        ledger.getResultCounts());
    assertThat(ledger.getTransferCount()).isPositive();
    return new Summary(ledger.getResultCounts(), moves, traceHash);
  }
}
