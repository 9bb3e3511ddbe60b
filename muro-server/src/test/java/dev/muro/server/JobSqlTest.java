package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Controls index builds through {@code muro.jobs} and its procedures. */
@Timeout(120)
class JobSqlTest extends ClusterTestBase {
  private Connection builder;
  private Future<List<String>> build;

  @BeforeEach
  void openBuilder() throws SQLException {
    builder = cluster.connect(1);
  }

  @AfterEach
  void closeBuilder() throws SQLException {
    builder.close();
  }

  /**
   * Returns the identifier of a paused index build, which an open writer has kept from finishing.
   */
  private String startPausedBuild(String table) throws Exception {
    executeSql(
        "CREATE TABLE " + table + " (id int PRIMARY KEY, code int)",
        "INSERT INTO " + table + " SELECT n, n FROM generate_series(1, 100) n");
    try (Connection writer = cluster.connect(2)) {
      TestCluster.executeSql(writer, "BEGIN", "UPDATE " + table + " SET code = 0 WHERE id = 1");
      var task =
          new FutureTask<>(
              () -> TestCluster.executeSql(builder, "CREATE INDEX ON " + table + " (code)"));
      build = task;
      Thread.ofPlatform().start(task);
      String id =
          awaitRow(
              "SELECT job_id FROM muro.jobs WHERE kind = 'rewrite' AND name = '"
                  + table
                  + ": CREATE INDEX'");
      executeSql("CALL muro.pause_job(" + id + ")");
      awaitState(id, "paused");
      return id;
    }
  }

  @Test
  void resumedBuildIncludesTheWritesDuringItsPause() throws Exception {
    String id = startPausedBuild("resumed");
    executeSql("INSERT INTO resumed VALUES (101, 7)");
    assertThat(build).isNotDone();
    executeSql("CALL muro.resume_job(" + id + ")");
    build.get();

    assertThat(
            executeSql(
                "SELECT state FROM muro.jobs WHERE fraction_completed = 1 AND error IS NULL AND finished_at >= started_at AND job_id = "
                    + id))
        .containsExactly("succeeded");
    assertThat(listIndexes("resumed")).hasSize(2);
    assertThat(executeSql("SELECT id FROM resumed WHERE code = 7 ORDER BY id"))
        .containsExactly("7", "101");
    for (String action : List.of("pause", "resume", "cancel")) {
      assertSqlState("55000", "CALL muro." + action + "_job(" + id + ")");
      assertSqlState("42704", "CALL muro." + action + "_job(-1)");
      assertSqlState("22004", "CALL muro." + action + "_job(NULL)");
    }
  }

  @Test
  void buildOutlastsTheShutdownOfItsSessionsNode() throws Exception {
    String id = startPausedBuild("restarted");

    cluster.restartNode(1);

    assertThatThrownBy(build::get).hasCauseInstanceOf(SQLException.class);
    cluster.executeWhenAvailable(
        1, "SELECT count(*) FROM restarted", "CALL muro.resume_job(" + id + ")");
    awaitState(id, "succeeded");
    assertThat(listIndexes("restarted")).hasSize(2);
  }

  @Test
  void cancelledBuildIsUndone() throws Exception {
    String id = startPausedBuild("cancelled");
    executeSql("CALL muro.cancel_job(" + id + ")");

    assertThatThrownBy(build::get).hasMessageContaining("job " + id + " was cancelled");
    awaitState(id, "cancelled");
    assertThat(listIndexes("cancelled")).hasSize(1);
  }

  @Test
  void statementTimeoutUndoesAPausedBuild() throws Exception {
    TestCluster.executeSql(builder, "SET statement_timeout = '4s'");
    String id = startPausedBuild("timed_out");

    assertThatThrownBy(build::get).hasMessageContaining("canceling statement");
    awaitState(id, "cancelled");
    assertThat(listIndexes("timed_out")).hasSize(1);
  }

  @Test
  void lostClientUndoesAPausedBuild() throws Exception {
    String id = startPausedBuild("abandoned");
    builder.abort(Runnable::run);

    awaitState(id, "cancelled");
    assertThat(listIndexes("abandoned")).hasSize(1);
  }

  @Test
  void failedBuildShowsItsError() throws Exception {
    executeSql("CREATE TABLE repeated (code int)", "INSERT INTO repeated VALUES (1), (1)");
    assertSqlState("23505", "CREATE UNIQUE INDEX ON repeated (code)");

    assertThat(executeSql("SELECT state FROM muro.jobs WHERE error LIKE '%repeated_code_idx%'"))
        .containsExactly("failed");
  }

  private List<String> listIndexes(String table) throws SQLException {
    return executeSql("SELECT indexname FROM pg_indexes WHERE tablename = '" + table + "'");
  }

  private void awaitState(String id, String state) throws Exception {
    awaitRow("SELECT 1 FROM muro.jobs WHERE job_id = " + id + " AND state = '" + state + "'");
  }
}
