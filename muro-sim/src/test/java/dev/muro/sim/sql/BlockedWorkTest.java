package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.ClusterTopology;
import dev.muro.common.DiskSpace;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.schema.store.SystemKeys;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.testing.ExpectedFailure;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Long-running work that lacks disk space or a node ends with an error, and blocks nothing. */
class BlockedWorkTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int CHUNK_KEY_SPACE = Integer.MAX_VALUE - 1;
  private static final String LARGE_BATCH =
      "CALL muro.run_batch('large', 'SELECT repeat(''x'', 100000) || n FROM generate_series(1, 200) n', 'SELECT 1')";

  private final SqlCluster cluster =
      new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(3, 1));

  @BeforeEach
  void createTable() {
    cluster.runStatement(0, "CREATE TABLE notes (id int PRIMARY KEY, body text)");
    cluster.runStatement(0, "INSERT INTO notes VALUES (1, 'a')");
  }

  @Test
  void fewWideRowsCountAgainstTheDiskBudget() {
    changeDisks(disk -> disk.setSpareBytes(-1));

    assertFails(SqlState.DISK_FULL, submitStatement(LARGE_BATCH));
    assertFails(
        SqlState.DISK_FULL,
        submitStatement(
            "INSERT INTO notes SELECT n, repeat('x', 20000) FROM generate_series(2, 200) n"));
    cluster.runStatement(0, "INSERT INTO notes VALUES (2, 'b')");
  }

  @Test
  void batchFreesItsChunksOnFullDisks() {
    CompletableFuture<?> batch = submitStatement(LARGE_BATCH);
    while (!hasChunks() && !batch.isDone()) {
      cluster.getSimulation().runFor(Duration.ofMillis(10));
    }
    changeDisks(disk -> disk.setReportedSpace(DiskSpace.LOW));

    assertFails(SqlState.DISK_FULL, batch);
    assertThat(hasChunks()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"notes", "tickets", "tickets RESTART IDENTITY", "notes, tickets"})
  void truncationWorksOnFullDisks(String target) {
    cluster.runStatement(0, "CREATE TABLE tickets (id serial PRIMARY KEY, code text UNIQUE)");
    cluster.runStatement(0, "INSERT INTO tickets (code) VALUES ('a')");
    changeDisks(disk -> disk.setReportedSpace(DiskSpace.LOW));

    cluster.runStatement(0, "TRUNCATE " + target);

    String table = target.split("[ ,]", -1)[0];
    assertThat(cluster.runStatement(0, "SELECT id FROM " + table + " WHERE id = 1").rows())
        .isEmpty();
  }

  @Test
  void indexBuildOnFullDisksFailsAndLetsItsTableBeDropped() {
    changeDisks(disk -> disk.setReportedSpace(DiskSpace.LOW));

    assertFails(SqlState.DISK_FULL, submitStatement("CREATE INDEX ON notes (body)"));
    cluster.runStatement(0, "DROP TABLE notes");
  }

  @ParameterizedTest
  @EnumSource(names = {"SWITCHED", "RETIRED"})
  void rewriteThatCannotDeleteOldRowsLetsItsTableBeDropped(RewriteJob.Phase phase) {
    cluster.runStatement(0, "INSERT INTO notes SELECT n, 'b' FROM generate_series(2, 50) n");
    cluster.runStatement(0, "ALTER TABLE notes SET (slice_column = id, slice_bounds = '10')");
    CompletableFuture<?> rewrite =
        submitStatement("ALTER TABLE notes SET (slice_column = id, slice_bounds = '20')");
    cluster.getSimulation().runUntil(() -> hasRewriteIn(RewriteJob.Phase.SWITCHED), TIMEOUT);
    cluster
        .getSimulation()
        .getNodes()
        .forEach(node -> node.getDisk().setReportedSpace(DiskSpace.LOW));
    if (phase == RewriteJob.Phase.RETIRED) {
      cluster.getSimulation().runFor(Duration.ofSeconds(10));
      assertThat(hasRewriteIn(phase)).isTrue();
    }

    cluster.runStatement(0, "DROP TABLE notes");

    cluster.await(rewrite);
    assertThat(hasRewriteIn(RewriteJob.Phase.RETIRED)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void droppedRowsStayForACutOffReaderUnlessDisksAreFull(boolean areDisksFull) {
    cluster.runStatement(0, "CREATE TABLE others (id int PRIMARY KEY)");
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    Consumer<String> reader =
        cluster.await(
            cluster.submitTask(
                2,
                node -> {
                  Consumer<String> opened = SqlSession.beginStaleReader(node);
                  opened.accept("SELECT count(*) FROM others WHERE id = 1");
                  return opened;
                }));
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(2));
    changeDisks(disk -> disk.setSpareBytes(areDisksFull ? -1 : Integer.MAX_VALUE));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    cluster.runStatement(0, "TRUNCATE notes");
    cluster.getSimulation().runFor(Duration.ofSeconds(15));
    cluster.getSimulation().getNetwork().heal();
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    CompletableFuture<Boolean> read =
        cluster.submitTask(
            2,
            _ -> {
              reader.accept("SELECT body FROM notes WHERE id = 1");
              return true;
            });

    if (areDisksFull) {
      assertFails(SqlState.SERIALIZATION_FAILURE, read);
    } else {
      assertThat(cluster.await(read)).isTrue();
    }
  }

  @Test
  void analyzeDoesNotWaitForASamplerThatHasCrashed() {
    cluster.runStatement(0, "CALL muro.place_rows('notes', NULL, NULL, 'r02', 'hq,r01,r02')");
    NodeId sampler = cluster.listSiteNodes(2).getFirst();
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (source, _, service, _) -> source.equals(sampler) && service == Service.STATISTICS);
    CompletableFuture<?> analyze = submitStatement("ANALYZE notes");
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    assertThat(analyze).isNotDone();

    cluster.crashNode(sampler);

    cluster.getSimulation().runUntil(analyze::isDone, Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE notes SET body = 'b' WHERE id = 1", "INSERT INTO notes VALUES (2, 'b')"})
  void indexBuildOutlastsAnIdleWriter(String write) {
    cluster.runStatement(0, "CREATE TABLE loads (id int PRIMARY KEY, body text)");
    cluster.runStatement(
        0,
        "CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'DECLARE notes int := 1; BEGIN RETURN notes; END'");
    EngineTransaction writer = cluster.await(beginWriter(1, write, 0));
    EngineTransaction unrelatedHolder =
        cluster.await(beginWriter(2, "SELECT get_fee() FROM loads WHERE id = 1 FOR UPDATE", 0));

    CompletableFuture<?> build = submitStatement("CREATE INDEX ON notes (body)");

    cluster.getSimulation().runUntil(build::isDone, TIMEOUT);
    cluster.await(build);
    assertFails(SqlState.SERIALIZATION_FAILURE, submitCommit(1, writer));
    cluster.await(submitCommit(2, unrelatedHolder));
    assertThat(cluster.runStatement(0, "SELECT id FROM notes WHERE id = 1 AND body = 'a'").rows())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextMigrationKeepsNoReaderAtTheFenceOfTheLastOne(boolean isFirstAborted) {
    cluster.runStatement(0, "CREATE TABLE loads (id int PRIMARY KEY, body text)");
    EngineTransaction first = cluster.await(beginWriter(0, "ALTER TABLE notes ADD title text", 1));
    if (isFirstAborted) {
      // The key is absent, which the commit finds only after its fences.
      first.requireFenceKeys(Set.of(SystemKeys.RESTORED_CATALOG));
    }
    CompletableFuture<?> second = beginWriter(1, "CREATE TABLE other (id int)", 0);
    cluster.getSimulation().runFor(Duration.ofSeconds(1));

    CompletableFuture<?> commit = submitCommit(0, first);

    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      reads.add(
          cluster.submitTask(
              2,
              node ->
                  SqlSession.runTransaction(node, true, "SELECT body FROM notes WHERE id = 1")));
      cluster.getSimulation().runFor(Duration.ofMillis(20));
    }
    cluster.await(second);
    reads.forEach(cluster::await);
    assertThat(commit.isCompletedExceptionally()).isEqualTo(isFirstAborted);
  }

  @Test
  @ExpectedFailure(bug = "abandoned-fence-blocks-readers", message = "the read has ended")
  void unannouncedFenceKeepsNoReaderBehindAnOpenMigration() {
    cluster.runStatement(0, "CREATE TABLE loads (id int PRIMARY KEY, body text)");
    cluster.await(beginWriter(0, "CREATE TABLE other (id int)", 0));
    // The node of the open migration has not heard of this version.
    cluster.await(
        cluster.submitTask(
            0,
            node -> {
              node.getData()
                  .rewrites()
                  .fenceBeforeCommit(
                      node.getCatalog().getTable("notes").listSpans(),
                      node.getCatalog().version() + 1,
                      node.getData().client().begin(KvClient.ANY_SCHEMA_VERSION, null));
              return true;
            }));

    CompletableFuture<?> read =
        cluster.submitTask(
            2,
            node -> SqlSession.runTransaction(node, true, "SELECT body FROM notes WHERE id = 1"));
    cluster.getSimulation().runFor(TIMEOUT);

    assertThat(read.isDone()).as("the read has ended").isTrue();
    cluster.await(read);
  }

  @Test
  void migrationThatLocksARowDoesNotDeadlockWithAFencedOne() {
    cluster.runStatement(0, "CREATE TABLE loads (id int PRIMARY KEY, body text)");
    cluster.runStatement(0, "CREATE TABLE versions (id int PRIMARY KEY, value int)");
    cluster.runStatement(0, "INSERT INTO versions VALUES (1, 1)");
    for (int delayMillis = 0; delayMillis < 400; delayMillis += 10) {
      EngineTransaction older =
          cluster.await(beginWriter(2, "SELECT FROM versions WHERE id = 1 FOR UPDATE", 0));
      String change = "ALTER TABLE notes ADD column_" + delayMillis + " text";
      CompletableFuture<?> younger =
          cluster.submitTask(
              0,
              node ->
                  SqlSession.runTransaction(
                      node, false, change, "UPDATE versions SET value = 2 WHERE id = 1"));
      cluster.getSimulation().runFor(Duration.ofMillis(delayMillis));

      CompletableFuture<?> creation =
          cluster.submitTask(
              2, node -> SqlSession.executeStatement(node, older, "CREATE TABLE other (id int)"));
      cluster.getSimulation().runFor(Duration.ofSeconds(8));

      assertThat(creation).as("delay of %d ms", delayMillis).isDone();
      cluster.await(
          cluster.submitTask(
              2,
              _ -> {
                older.rollback();
                return true;
              }));
      cluster.await(younger);
    }
  }

  @Test
  void lateFenceKeepsNoReaderBehindAnOpenMigration() {
    cluster.runStatement(0, "CREATE TABLE loads (id int PRIMARY KEY, body text)");
    cluster.runStatement(0, "CREATE TABLE versions (id int PRIMARY KEY, value int)");
    cluster.runStatement(0, "INSERT INTO versions VALUES (1, 1)");
    String query = "SELECT body FROM notes WHERE id = 1";
    // The older migration requests the lock at each step of the younger one's commit.
    for (int delayMillis = 0; delayMillis < 600; delayMillis += 20) {
      EngineTransaction older = cluster.await(beginWriter(0, "UPDATE versions SET id = 1", 0));
      String change = "ALTER TABLE notes ADD column_" + delayMillis + " text";
      CompletableFuture<?> younger =
          cluster.submitTask(
              1,
              node ->
                  SqlSession.runTransaction(
                      node, false, change, "UPDATE versions SET value = 2 WHERE id = 1"));
      cluster.getSimulation().runFor(Duration.ofMillis(delayMillis));
      cluster.await(
          cluster.submitTask(
              0, node -> SqlSession.executeStatement(node, older, "CREATE TABLE other (id int)")));
      cluster.getSimulation().runFor(Duration.ofSeconds(1));

      List<CompletableFuture<?>> reads =
          List.of(
              cluster.submitTask(2, node -> SqlSession.runTransaction(node, true, query)),
              cluster.submitTask(1, node -> SqlSession.runTransaction(node, true, query, query)));
      cluster.getSimulation().runFor(Duration.ofSeconds(2));

      assertThat(reads).as("delay of %d ms", delayMillis).allMatch(CompletableFuture::isDone);
      reads.forEach(cluster::await);
      cluster.await(
          cluster.submitTask(
              0,
              _ -> {
                older.rollback();
                return true;
              }));
      cluster.await(younger);
    }
  }

  /** Leaves a transaction open after {@code sql} and a COPY of {@code rowCount} rows to "loads". */
  private CompletableFuture<EngineTransaction> beginWriter(int site, String sql, int rowCount) {
    return cluster.submitTask(
        site, node -> SqlSession.beginLoad(node, sql, "COPY loads FROM STDIN", rowCount));
  }

  private CompletableFuture<?> submitCommit(int site, EngineTransaction transaction) {
    return cluster.submitTask(
        site,
        _ -> {
          transaction.commit();
          return true;
        });
  }

  private boolean hasRewriteIn(RewriteJob.Phase phase) {
    return cluster.getFirstNode().getCatalogStore().getCache().getCurrent().rewrites().stream()
        .anyMatch(job -> job.phase() == phase);
  }

  private void changeDisks(Consumer<SimulatedDisk> change) {
    cluster.getSimulation().getNodes().forEach(node -> change.accept(node.getDisk()));
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
  }

  private CompletableFuture<?> submitStatement(String sql) {
    return cluster.submitTask(0, node -> SqlSession.runTransaction(node, false, sql));
  }

  private void assertFails(SqlState expectedState, CompletableFuture<?> statement) {
    assertThatThrownBy(() -> cluster.await(statement))
        .isInstanceOfSatisfying(
            MuroException.class, e -> assertThat(e.getSqlState()).isEqualTo(expectedState));
  }

  private boolean hasChunks() {
    ReadRequest scan = new ReadRequest.Scan(StorageKeys.createSpan(CHUNK_KEY_SPACE), false, 1, 1);
    return cluster.await(
        cluster.submitTask(
            0,
            node -> {
              try (KvSnapshot snapshot =
                  node.getData().client().beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
                return !Futures.await(snapshot.read(List.of(scan))).getFirst().rows().isEmpty();
              }
            }));
  }
}
