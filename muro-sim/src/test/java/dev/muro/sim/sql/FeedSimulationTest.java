package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Span;
import dev.muro.jobs.StallPolicy;
import dev.muro.pgwire.engine.ReplicationStream;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.StagingLimits;
import dev.muro.types.CurrentRole;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks the order and the completeness of a slot's stream under faults, and the ends of a slot.
 * The system properties {@code muro.sim.firstSeed} and {@code muro.sim.seedCount} select other
 * seeds.
 */
class FeedSimulationTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(12);

  static LongStream listSeeds() {
    return LongStream.iterate(Long.getLong("muro.sim.firstSeed", 1), seed -> seed + 1)
        .limit(Long.getLong("muro.sim.seedCount", 2));
  }

  /**
   * Odd seeds split, merge and move groups at random. Even ones stage commits and spill changes.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void streamHasEveryTransactionInOrderUnderFaults(long seed) {
    boolean isOdd = seed % 2 == 1;
    SqlCluster cluster =
        isOdd ? new SqlCluster(seed) : new SqlCluster(seed, new StagingLimits(200, 2, 4, 1 << 20));
    LedgerSubscriber subscriber = new LedgerSubscriber(cluster, isOdd ? 1 << 20 : 2000);
    LedgerWorkload ledger = new LedgerWorkload(cluster);
    RewriteWorkload rewrites = new RewriteWorkload(cluster, ledger);
    ledger.startClients();
    rewrites.startClients();
    subscriber.startClient();
    if (isOdd) {
      new RandomLayoutChanges(cluster).startClient();
    }
    // Every fourth seed outlasts the retention time.
    new OverlappingFaults(cluster).runRounds(Duration.ofSeconds(seed % 4 == 0 ? 90 : 30));
    cluster.stopClients();
    cluster.getSimulation().runFor(SETTLING_TIME);
    subscriber.checkFinalState();
    assertThat(subscriber.getCommitCount()).isGreaterThan(ledger.getTransferCount() / 2);
    // The dropped slot no longer holds the key spaces that the rewrites have left.
    var _ = rewrites.checkFinalState();
  }

  @Test
  void idleSlotKeepsItsVersionsThroughALeaderChange() {
    SqlCluster cluster = new SqlCluster(1);
    LedgerSubscriber subscriber = new LedgerSubscriber(cluster, 1 << 20);
    new LedgerWorkload(cluster).startSparseClients();
    cluster.getSimulation().runFor(Duration.ofSeconds(80));
    cluster.crashNode(cluster.getFirstNode().getId());
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(100));
    cluster.stopClients();
    subscriber.checkFinalState();
  }

  @Test
  void abandonedSlotIsLostOnceADiskHasNoSpareSpace() {
    SqlCluster cluster =
        new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(5, 1));
    LedgerSubscriber subscriber = new LedgerSubscriber(cluster, 1 << 20);
    cluster.runStatement(0, "CREATE TABLE scratch AS SELECT 1 AS id");
    List<Span> droppedSpans = cluster.getFirstNode().getCatalog().getTable("scratch").listSpans();
    cluster.runStatement(0, "DROP TABLE scratch");
    cluster.getSimulation().getNodes().getLast().getDisk().setSpareBytes(-1);
    Supplier<List<KeyValue>> droppedRows =
        () ->
            cluster.await(
                cluster.submitTask(0, node -> RewriteWorkload.readEntries(node, droppedSpans)));
    cluster.getSimulation().runFor(StallPolicy.MIN_RETENTION);
    assertThat(readStatus(cluster)).isEqualTo("reserved");
    assertThat(droppedRows.get()).hasSize(1);
    cluster.getSimulation().runFor(Duration.ofMinutes(2));
    assertThat(readStatus(cluster)).isEqualTo("lost");
    assertThat(droppedRows.get()).isEmpty();
    assertStreamFails(cluster, "too old");
    cluster.getSimulation().runFor(Duration.ofMinutes(1));
    assertThatThrownBy(subscriber::checkFinalState).hasMessageContaining("collected its versions");
  }

  @Test
  void recoveryEndsAllSlots() {
    SqlCluster cluster =
        new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(5, 1));
    var _ = new LedgerSubscriber(cluster, 1 << 20);
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    IntStream.of(0, 1)
        .mapToObj(cluster::listSiteNodes)
        .flatMap(List::stream)
        .forEach(cluster::crashNode);
    var _ = new SqlRecovery(cluster).recoverCluster();
    assertThat(readStatus(cluster)).isEqualTo("lost");
    assertStreamFails(cluster, "recovery");
  }

  private static Object readStatus(SqlCluster cluster) {
    String query = "SELECT wal_status FROM pg_replication_slots";
    return cluster
        .await(cluster.submitTask(3, node -> SqlSession.runTransaction(node, true, query)))
        .rows()
        .getFirst()[0];
  }

  private static void assertStreamFails(SqlCluster cluster, String reason) {
    ReplicationStream.Options options =
        new ReplicationStream.Options(List.of("p"), false, ZoneOffset.UTC);
    assertThatThrownBy(
            () ->
                cluster.await(
                    cluster.submitTask(
                        3,
                        node ->
                            node.createEngine()
                                .createReplicationSession(1)
                                .startStream("ledger", 0, CurrentRole.BOOTSTRAP_ID, options))))
        .hasMessageContaining("can no longer get changes")
        .hasMessageContaining(reason);
  }
}
