package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.SliceState;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * All sites insert the same few keys into different slices, while the slices change their states,
 * are dropped, and are split into other replica groups, under faults. No key may exist twice.
 */
class SliceSimulationTest {
  private static final int ID_COUNT = 6;
  private static final int DAY_COUNT = 8;
  private static final int ACCOUNT_COUNT = 3;
  private static final List<Bytes> BOUNDS =
      LongStream.of(2, 4, 6).mapToObj(bound -> KeyCodec.encode(bound)).toList();

  static LongStream listSeeds() {
    return SchemaSimulationTest.listRewriteSeeds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keysStayUniqueAcrossSlices(long seed) {
    SqlCluster cluster = new SqlCluster(seed);
    LedgerWorkload ledger = new LedgerWorkload(cluster);
    for (String sql :
        List.of(
            "CREATE TABLE postings (account_id int NOT NULL REFERENCES accounts, id int,"
                + " day int NOT NULL, PRIMARY KEY (account_id, id))",
            "CREATE INDEX ON postings (account_id, day)",
            "ALTER TABLE postings SET (slice_column = day, slice_bounds = '2, 4, 6')")) {
      cluster.await(ledger.runStatements("setup", 0, Set.of(), sql));
    }
    for (int site = 0; site < SqlCluster.SITE_COUNT; site++) {
      int home = site;
      cluster.startClient(Duration.ofMillis(150), () -> writeRow(cluster, ledger, home));
    }
    cluster.startClient(Duration.ofMillis(300), () -> auditKeys(cluster, ledger));
    cluster.startClient(
        Duration.ofSeconds(6),
        () -> cluster.submitTask(cluster.pickSite(), node -> changeStates(cluster, node)));
    cluster.startClient(
        Duration.ofSeconds(5),
        () ->
            ledger.runStatements(
                "drop",
                cluster.pickSite(),
                Set.of("22023"),
                "CALL muro.drop_slices('postings', 2)"));
    new RandomLayoutChanges(cluster).startClient();
    cluster.getSimulation().runFor(Duration.ofSeconds(8));
    new OverlappingFaults(cluster).runRounds(Duration.ofSeconds(15));
    cluster.stopClients();
    cluster.getSimulation().runFor(Duration.ofSeconds(12));

    var _ = new RewriteWorkload(cluster, ledger).checkFinalState();
    cluster.await(auditKeys(cluster, ledger));
    assertThat(ledger.getResultCounts()).containsKeys("insert", "insert 23505", "audit keys");
  }

  private static CompletableFuture<?> writeRow(
      SqlCluster cluster, LedgerWorkload ledger, int site) {
    RandomGenerator random = cluster.getRandom();
    int accountId = random.nextInt(ACCOUNT_COUNT);
    // Concurrent writers choose the same key.
    long id = cluster.getSimulation().getNowNanos() / 400_000_000 % ID_COUNT;
    int day = random.nextInt(DAY_COUNT);
    String key = " WHERE account_id = %d AND id = %d".formatted(accountId, id);
    String insert = "INSERT INTO postings VALUES (%d, %d, %d)".formatted(accountId, id, day);
    boolean isInteractive = random.nextInt(3) == 0;
    return switch (random.nextInt(7)) {
      case 0, 1 ->
          ledger.runStatements(
              "delete",
              site,
              Set.of(),
              "DELETE FROM postings WHERE account_id = %d AND id = %d"
                  .formatted(accountId, (id + 2) % ID_COUNT));
      case 2 ->
          ledger.runStatements("update", site, Set.of(), "UPDATE postings SET day = " + day + key);
      default ->
          ledger.countResult(
              "insert",
              Set.of("23505"),
              cluster.submitTask(
                  site, node -> SqlSession.runWrites(node, isInteractive, List.of(insert))));
    };
  }

  private static CompletableFuture<?> auditKeys(SqlCluster cluster, LedgerWorkload ledger) {
    return ledger.countResult(
        "audit keys",
        Set.of(),
        cluster.submitTask(
            cluster.pickSite(), node -> TableAudit.auditTables(node, Duration.ZERO)));
  }

  private static long changeStates(SqlCluster cluster, SqlNode node) {
    LayoutChange.Fragment change =
        LayoutChange.Fragment.of(node.getCatalog().getTable("postings")).withSlices(2, BOUNDS);
    List<Bytes> lowerBounds = new ArrayList<>(BOUNDS);
    lowerBounds.add(Bytes.EMPTY);
    for (Bytes bound : lowerBounds) {
      long first = cluster.getRandom().nextLong(ID_COUNT);
      Span ids = new Span(KeyCodec.encode(first), KeyCodec.encode(first + 3));
      change =
          change.withSliceState(
              bound,
              cluster.pickElement(
                  List.of(
                      SliceState.LISTED,
                      SliceState.PROBED,
                      new SliceState(true, true, List.of(ids)))));
    }
    return Futures.await(node.getData().rewrites().startRewrite(change, "states"));
  }
}
