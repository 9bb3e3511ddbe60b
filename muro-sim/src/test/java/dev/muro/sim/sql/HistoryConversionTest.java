package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Futures;
import dev.muro.engine.slice.SliceLimits;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The engine slices an existing history, closes it and cuts it into months, while postings are
 * inserted, groups are split, and a node crashes in each phase of some rewrite. No row may be lost
 * or doubled, and no key may be accepted twice.
 */
class HistoryConversionTest {
  private static final int OLD_ROW_COUNT = 40;
  private static final int ACCOUNT_COUNT = 4;

  /** The old rows are three days apart, in the four months before the simulation's start. */
  private static final LocalDate FIRST_DAY = LocalDate.of(2025, 9, 1);

  private static final SliceLimits LIMITS = new SliceLimits(1, 1);

  private final Set<SqlNode> maintainingNodes = new HashSet<>();
  private final Set<Long> acknowledgedIds = new TreeSet<>();
  private final Set<RewriteJob.Phase> crashedPhases = new TreeSet<>();
  private long nextId = OLD_ROW_COUNT;
  private SqlCluster cluster;
  private LedgerWorkload ledger;

  static LongStream listSeeds() {
    return SchemaSimulationTest.listRewriteSeeds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void historyBecomesMonthsAndKeepsEveryRow(long seed) {
    cluster = new SqlCluster(seed);
    ledger = new LedgerWorkload(cluster);
    for (String sql :
        List.of(
            "CREATE TABLE postings (account_id int NOT NULL REFERENCES accounts, id int,"
                + " day date NOT NULL, PRIMARY KEY (account_id, id))",
            "CREATE INDEX ON postings (account_id, day)",
            "INSERT INTO postings SELECT n %% %d, n, date '%s' + 3 * n FROM generate_series(0, %d) n"
                .formatted(ACCOUNT_COUNT, FIRST_DAY, OLD_ROW_COUNT - 1))) {
      cluster.await(ledger.runStatements("setup", 0, Set.of(), sql));
    }
    if (seed % 2 == 1) {
      // The allocator and earlier releases cut at any time, and their slices share the indexes.
      LayoutChange change =
          new LayoutChange.Fragment(
              "postings", List.of(), 2, List.of(KeyCodec.encode(FIRST_DAY.plusDays(100))));
      var _ =
          cluster.await(
              cluster.submitTask(
                  0,
                  node -> Futures.await(node.getData().rewrites().startRewrite(change, "a test"))));
      var _ = new RewriteWorkload(cluster, ledger).checkFinalState();
    }
    LongStream.range(0, OLD_ROW_COUNT).forEach(acknowledgedIds::add);
    cluster.startClient(Duration.ofSeconds(1), this::insertRow);
    cluster.startClient(Duration.ofSeconds(1), this::insertDuplicate);
    cluster.startClient(Duration.ofSeconds(1), this::checkRows);
    new RandomLayoutChanges(cluster).startClient();
    for (int step = 0; step < 6000 && !isConverted(); step++) {
      cluster.listRunningNodes().stream()
          .filter(maintainingNodes::add)
          .forEach(node -> node.startSliceMaintenance(LIMITS));
      cluster.getSimulation().runFor(Duration.ofMillis(100));
      crashInNewPhase();
    }
    cluster.stopClients();
    cluster.getSimulation().runFor(Duration.ofSeconds(12));

    assertThat(isConverted()).isTrue();
    assertThat(crashedPhases).contains(RewriteJob.Phase.BACKFILLING, RewriteJob.Phase.RETIRED);
    var _ = new RewriteWorkload(cluster, ledger).checkFinalState();
    cluster.await(checkRows());
    assertThat(ledger.getResultCounts()).containsKeys("insert", "duplicate 23505", "check");
    cluster.runStatement(0, "CALL muro.drop_slices('postings', '2025-11-01')");
    assertThat(cluster.runStatement(0, "SELECT min(id) FROM postings").rows().getFirst())
        .containsExactly(21L);
  }

  private boolean isConverted() {
    TableDescriptor table = cluster.getFirstNode().getCatalog().getTable("postings");
    return !table.isBeingRewritten()
        && table.layout().slices().stream()
            .map(TableLayout.Slice::lowerBound)
            .anyMatch(KeyCodec.encode(FIRST_DAY.plusMonths(1))::equals);
  }

  /** Crashes the coordinator at random, once for each phase. */
  private void crashInNewPhase() {
    for (RewriteJob job : cluster.getFirstNode().getData().rewrites().listRewrites()) {
      if (!job.isFinished()
          && cluster.getRandom().nextInt(4) == 0
          && crashedPhases.add(job.phase())) {
        cluster.crashNode(job.coordinator());
        cluster.startStoppedNodes();
      }
    }
  }

  /** Every fourth row belongs to a month that is being cut. */
  private CompletableFuture<?> insertRow() {
    long id = nextId++;
    return runInsert("insert", id, id % 4 == 0 ? pickOldDay() : FIRST_DAY.plusMonths(4), Set.of())
        .thenRun(() -> acknowledgedIds.add(id));
  }

  private CompletableFuture<?> insertDuplicate() {
    long id = cluster.pickElement(List.copyOf(acknowledgedIds));
    LocalDate day = cluster.getRandom().nextBoolean() ? pickOldDay() : FIRST_DAY.plusMonths(4);
    return runInsert("duplicate", id, day, Set.of("23505"))
        .thenRun(
            () -> assertThat(acknowledgedIds).as("keys before an insertion").doesNotContain(id));
  }

  private LocalDate pickOldDay() {
    return FIRST_DAY.plusDays(cluster.getRandom().nextInt(3 * OLD_ROW_COUNT));
  }

  private CompletableFuture<?> runInsert(String name, long id, LocalDate day, Set<String> errors) {
    List<String> statements =
        List.of(
            "INSERT INTO postings VALUES (%d, %d, '%s')".formatted(id % ACCOUNT_COUNT, id, day));
    boolean isInteractive = cluster.getRandom().nextInt(3) == 0;
    return ledger.countResult(
        name,
        errors,
        cluster.submitTask(
            cluster.pickSite(), node -> SqlSession.runWrites(node, isInteractive, statements)));
  }

  /** Reads one account's rows by their key and by their day, at one snapshot. */
  private CompletableFuture<?> checkRows() {
    int account = cluster.getRandom().nextInt(ACCOUNT_COUNT);
    List<Long> expected =
        acknowledgedIds.stream().filter(id -> id % ACCOUNT_COUNT == account).toList();
    String query =
        "SELECT id, %d FROM postings WHERE account_id = " + account + " ORDER BY %s LIMIT 1000";
    return ledger
        .countResult(
            "check",
            Set.of(),
            cluster.submitTask(
                cluster.pickSite(),
                node ->
                    SqlSession.runTransaction(
                        node, true, query.formatted(0, "id"), query.formatted(1, "day DESC"))))
        .thenAccept(
            result -> {
              List<Long> ids = selectIds(result, 0);
              assertThat(ids).doesNotHaveDuplicates().containsAll(expected);
              assertThat(selectIds(result, 1)).containsExactlyInAnyOrderElementsOf(ids);
            });
  }

  private static List<Long> selectIds(SqlSession.Result result, long queryIndex) {
    return result.rows().stream()
        .filter(row -> row[1].equals(queryIndex))
        .map(row -> (Long) row[0])
        .toList();
  }
}
