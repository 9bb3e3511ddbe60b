package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.server.differential.SqlClient;
import dev.muro.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests advisory locks, LOCK, NOWAIT and SKIP LOCKED between sessions at different nodes. */
class ExplicitLockTest extends ClusterTestBase {
  private static final String NEXT_JOB =
      "SELECT id FROM jobs WHERE run_count = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
  private static final List<String> DEQUEUE_STATEMENTS =
      Stream.of(
              "UPDATE jobs SET run_count = run_count + 1 WHERE id = (%s) RETURNING id",
              "UPDATE jobs SET run_count = run_count + 1 WHERE id IN (%s) RETURNING id",
              "UPDATE jobs SET run_count = run_count + 1 WHERE id = ANY (ARRAY(%s)) RETURNING id",
              "WITH n AS (%s) UPDATE jobs SET run_count = run_count + 1 FROM n WHERE jobs.id = n.id RETURNING n.id",
              "WITH n AS (%s) UPDATE jobs SET run_count = run_count + 1 WHERE id IN (SELECT id FROM n) RETURNING id",
              "WITH u AS (UPDATE jobs SET run_count = run_count + 1 FROM (%s) n WHERE jobs.id = n.id RETURNING n.id) TABLE u")
          .map(template -> template.formatted(NEXT_JOB))
          .toList();

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private Connection other;

  @BeforeEach
  void createJobs() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY, run_count int); INSERT INTO jobs SELECT g, 0 FROM generate_series(1, 200) g");
    other = cluster.connect(1);
  }

  @AfterEach
  void closeOtherSession() throws SQLException {
    executeOther("ROLLBACK", "DISCARD ALL");
    executeSql("ROLLBACK", "DISCARD ALL");
    other.close();
    executor.close();
  }

  private List<String> executeOther(String... statements) throws SQLException {
    return TestCluster.executeSql(other, statements);
  }

  @Test
  void everyDequeueStatementSkipsLockedRowsAndLocksOnlyItsOwn() throws SQLException {
    executeSql("SET lock_timeout = '5s'");
    for (String sql : DEQUEUE_STATEMENTS) {
      assertThat(executeOther("BEGIN", sql)).as(sql).containsExactly("1");
      assertThat(executeSql("BEGIN", sql)).as(sql).containsExactly("2");
      assertThat(executeOther(sql)).as(sql).containsExactly("3");
      executeSql("ROLLBACK");
      executeOther("ROLLBACK", "SELECT FROM jobs FOR UPDATE");
    }
  }

  @Test
  void concurrentWorkersRunEachJobOnceWithoutRetries() throws Exception {
    List<Future<List<String>>> workers =
        IntStream.range(0, 8).mapToObj(index -> executor.submit(() -> runWorker(index))).toList();
    List<String> jobIds = new ArrayList<>();
    for (Future<List<String>> worker : workers) {
      jobIds.addAll(worker.get());
    }
    assertThat(jobIds).hasSize(200).doesNotHaveDuplicates();
    assertThat(executeSql("SELECT DISTINCT run_count FROM jobs")).containsExactly("1");
  }

  private static List<String> runWorker(int index) throws SQLException {
    List<String> jobIds = new ArrayList<>();
    try (Connection worker = cluster.connect(index % 4)) {
      while (jobIds.addAll(
          TestCluster.executeSql(
              worker, "BEGIN", DEQUEUE_STATEMENTS.get(index % DEQUEUE_STATEMENTS.size())))) {
        TestCluster.executeSql(worker, "COMMIT");
      }
    }
    return jobIds;
  }

  @Test
  void nowaitFailsOnlyForConflictingLocksAndReachesHandlers() throws SQLException {
    executeOther("BEGIN", "SELECT FROM jobs WHERE id = 1 FOR SHARE");
    assertSqlState("55P03", "SELECT FROM jobs WHERE id = 1 FOR UPDATE NOWAIT");
    assertSqlState("55P03", "DO $$ BEGIN LOCK jobs NOWAIT; END $$");
    assertThat(executeSql("SELECT id FROM jobs WHERE id = 1 FOR SHARE NOWAIT"))
        .containsExactly("1");
    executeSql(
        "DO $$ BEGIN PERFORM FROM jobs WHERE id = 1 FOR UPDATE NOWAIT; EXCEPTION WHEN lock_not_available THEN UPDATE jobs SET run_count = 7 WHERE id = 2; END $$");
    assertThat(executeSql("SELECT run_count FROM jobs WHERE id = 2 FOR UPDATE NOWAIT"))
        .containsExactly("7");
  }

  @Test
  void tableLockBlocksWritersButNotQueries() throws SQLException {
    executeOther("BEGIN", "LOCK jobs IN SHARE MODE");
    executeSql("SET lock_timeout = '100ms'");
    assertSqlState("55P03", "INSERT INTO jobs VALUES (1000, 0)");
    assertSqlState("55P03", "UPDATE jobs SET run_count = run_count + 1 WHERE id = 150");
    assertThat(executeSql("SELECT count(*) FROM jobs")).containsExactly("200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOCK jobs IN SHARE MODE", "DO $$ BEGIN LOCK jobs; END $$"})
  void tableLockOfAReadOnlyTransactionBlocksWriters(String lock) throws SQLException {
    executeOther("BEGIN READ ONLY", lock, "SELECT count(*) FROM jobs");
    executeSql("SET lock_timeout = '100ms'");
    assertSqlState("55P03", "UPDATE jobs SET run_count = 5 WHERE id = 1");
    executeOther("COMMIT");
    executeSql("RESET lock_timeout", "UPDATE jobs SET run_count = 5 WHERE id = 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM jobs WHERE id = 2 FOR UPDATE",
        "SELECT FROM jobs WHERE id = 2 FOR SHARE",
        "SELECT FROM jobs WHERE id = 2 FOR UPDATE NOWAIT",
        "SELECT FROM jobs WHERE id = 2 FOR UPDATE SKIP LOCKED",
        "DO $$ BEGIN PERFORM FROM jobs WHERE id = 2 FOR UPDATE; END $$",
        "DECLARE c CURSOR FOR SELECT id FROM jobs WHERE id >= 2 FOR UPDATE; FETCH c",
        "UPDATE jobs SET run_count = run_count + 1 WHERE id = 2; SELECT FROM jobs WHERE id = 2 FOR UPDATE",
        "UPDATE jobs SET run_count = 3 WHERE id = 2; SELECT FROM jobs WHERE id = 2 FOR UPDATE SKIP LOCKED",
        "LOCK jobs IN SHARE MODE"
      })
  void olderTransactionWaitsForAnExplicitLock(String lock) throws SQLException {
    executeSql("SET lock_timeout = '200ms'", "BEGIN", "SELECT FROM jobs WHERE id = 1 FOR SHARE");
    executeOther("BEGIN", lock);
    assertSqlState("55P03", "UPDATE jobs SET run_count = 5 WHERE id = 2");
    executeOther("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN READ ONLY; LOCK jobs IN SHARE MODE",
        "BEGIN; LOCK jobs IN SHARE MODE",
        "BEGIN; SELECT FROM jobs WHERE id = 1 FOR UPDATE",
        "BEGIN; UPDATE jobs SET run_count = 1 WHERE id = 1",
        "BEGIN; DO $$ BEGIN UPDATE jobs SET run_count = 1 WHERE id = 1; END $$"
      })
  void schemaChangeWaitsForAnExplicitLock(String lock) throws SQLException {
    executeOther(lock);
    executeSql("SET lock_timeout = '100ms'");
    for (String change :
        List.of(
            "TRUNCATE jobs",
            "DROP TABLE jobs",
            "ALTER TABLE jobs ADD note text",
            "CREATE INDEX ON jobs (run_count)",
            "DO $$ BEGIN ALTER TABLE jobs ALTER run_count TYPE bigint; END $$")) {
      assertSqlState("55P03", change);
    }
    assertThat(executeOther("SELECT count(*) FROM jobs")).containsExactly("200");
    executeOther("COMMIT");
  }

  @Test
  void newTriggerOrReferenceWithALockTimeoutFailsNoWriter() throws SQLException {
    executeSql(
        "CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        "SET lock_timeout = '100ms'");
    executeOther("BEGIN", "DELETE FROM jobs WHERE id = 1");
    assertSqlState(
        "55P03",
        "CREATE TRIGGER keep BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION keep_row()");
    assertSqlState("55P03", "CREATE TABLE runs (job_id int REFERENCES jobs)");
    executeOther("COMMIT");
  }

  @Test
  void schemaChangeWithALockTimeoutWaitsForNeitherItselfNorOtherTables() throws SQLException {
    executeOther("CREATE TABLE logins (id int)", "BEGIN", "INSERT INTO logins VALUES (1)");
    executeSql(
        "SET lock_timeout = '5s'",
        "BEGIN",
        "UPDATE jobs SET run_count = 1 WHERE id = 1",
        "ALTER TABLE jobs ADD note text",
        "COMMIT");
    executeOther("COMMIT");
  }

  @Test
  void clauseOfASubqueryAppliesToItsOwnTablesUnderAnOuterOne() throws SQLException {
    executeSql("SET lock_timeout = '5s'", "CREATE TABLE queues AS SELECT 1 AS id");
    executeOther(
        "BEGIN",
        "SELECT * FROM (SELECT j.id FROM jobs j, queues WHERE j.id = 1 FOR UPDATE OF j) s FOR SHARE");

    assertThat(executeSql("TABLE queues FOR SHARE NOWAIT")).containsExactly("1");
    assertSqlState("55P03", "TABLE queues FOR UPDATE NOWAIT");
    assertSqlState("55P03", "SELECT FROM jobs WHERE id = 1 FOR SHARE NOWAIT");
    assertThat(
            executeSql(
                "SELECT * FROM (SELECT id FROM jobs j ORDER BY id LIMIT 1 FOR UPDATE OF j SKIP LOCKED) s FOR UPDATE"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "COMMIT"})
  void readOnlyHolderIsToldOfATruncation(String nextStatement) throws Exception {
    lockDuringCommitOfTruncation("BEGIN READ ONLY", "LOCK jobs IN SHARE MODE");
    assertSqlState("40001", nextStatement);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOCK jobs IN SHARE MODE", "SELECT FROM jobs WHERE id = 1 FOR UPDATE"})
  void commitOfAHolderFailsAfterATruncation(String lock) throws Exception {
    lockDuringCommitOfTruncation("BEGIN", lock);
    assertSqlState("40001", "COMMIT");
  }

  /** The commit waits only for an earlier holder, and so replaces the table of {@code lock}. */
  private void lockDuringCommitOfTruncation(String begin, String lock) throws Exception {
    executeOther("BEGIN", "TRUNCATE jobs");
    try (Connection earlier = cluster.connect(2)) {
      TestCluster.executeSql(earlier, "BEGIN", "SELECT FROM jobs WHERE id = 2 FOR SHARE");
      Future<List<String>> commit = executor.submit(() -> executeOther("COMMIT"));
      awaitRow("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'");
      executeSql(begin, lock);
      TestCluster.executeSql(earlier, "ROLLBACK");
      commit.get();
    }
  }

  /** Returns a statement that runs {@code change} and undoes it, whether or not it fails. */
  private static String undoChange(String change) {
    return "DO $$ BEGIN %s; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END $$"
        .formatted(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE jobs ADD CHECK (id < 0)",
        "ALTER TABLE jobs ADD CHECK (id > 0)",
        "ALTER TABLE jobs ADD UNIQUE (run_count)",
        "ALTER TABLE jobs ALTER id TYPE int USING 1 / (id - 9)"
      })
  void undoneValidationKeepsNoRowLocked(String change) throws SQLException {
    executeOther("BEGIN", "SELECT FROM jobs WHERE id = 7 FOR SHARE", undoChange(change));
    // The release has no answer, so this waits for it.
    executeSql("SET lock_timeout = '20s'", "SELECT FROM jobs WHERE id = 1 FOR UPDATE");
    assertThat(executeSql("SELECT id FROM jobs FOR UPDATE SKIP LOCKED"))
        .hasSize(199)
        .doesNotContain("7");
    executeOther("INSERT INTO jobs VALUES (0, 0)", "COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CHECK (id <> 5)", "FOREIGN KEY (run_count) REFERENCES jobs"})
  void failedValidationDependsOnlyOnTheViolatingRow(String constraint) throws SQLException {
    executeSql("SET lock_timeout = '20s'", "UPDATE jobs SET run_count = 1 WHERE id <> 5");
    String change = undoChange("ALTER TABLE jobs ADD " + constraint);
    executeOther("BEGIN", change);
    executeSql("DELETE FROM jobs WHERE id IN (4, 6)");
    executeOther("INSERT INTO jobs VALUES (201, 1)", "COMMIT");

    executeOther("BEGIN", change, "INSERT INTO jobs VALUES (202, 1)");
    executeSql("DELETE FROM jobs WHERE id = 5");
    assertThatThrownBy(() -> executeOther("COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
  }

  @Test
  void retryKeepsTheLocksOfAnUndoneValidation() throws SQLException {
    String[] migration = {
      "BEGIN",
      "SAVEPOINT s",
      "ALTER TABLE jobs ADD CHECK (run_count >= 0)",
      "ROLLBACK TO s",
      "INSERT INTO jobs VALUES (0, 0)"
    };
    executeOther(migration);
    executeSql("SET lock_timeout = '20s'", "UPDATE jobs SET run_count = -1 WHERE id = 3");
    assertThatThrownBy(() -> executeOther("COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");

    executeSql("UPDATE jobs SET run_count = 0 WHERE id = 3", "SET lock_timeout = '100ms'");
    executeOther(migration);
    assertSqlState("55P03", "UPDATE jobs SET run_count = -1 WHERE id = 3");
    executeOther("COMMIT");
  }

  @Test
  void waitingTruncationBlocksNobody() throws Exception {
    executeSql("BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE");
    Future<List<String>> truncation = executor.submit(() -> executeOther("TRUNCATE jobs"));
    try (Connection third = cluster.connect(2)) {
      String waiters = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
      while (TestCluster.executeSql(third, waiters).isEmpty()) {
        Thread.sleep(20);
      }
      TestCluster.executeSql(
          third, "CREATE TABLE unrelated (id int)", "UPDATE jobs SET run_count = 1 WHERE id = 3");
      assertThat(
              TestCluster.executeSql(
                  third, "BEGIN", "SELECT id FROM jobs WHERE id = 2 FOR UPDATE SKIP LOCKED"))
          .containsExactly("2");
      TestCluster.executeSql(third, "ROLLBACK");
    }

    executeSql(
        "SELECT FROM jobs WHERE id = 2 FOR UPDATE", "DELETE FROM jobs WHERE id = 1", "COMMIT");

    truncation.get();
    assertThat(executeSql("SELECT count(*) FROM jobs")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM jobs WHERE id = 1 FOR UPDATE",
        "LOCK jobs IN SHARE MODE",
        "SELECT FROM jobs WHERE id = 1 FOR KEY SHARE",
        "SELECT FROM jobs WHERE id = 1 FOR SHARE; UPDATE jobs SET run_count = 2 WHERE id = 2"
      })
  void changeOfAReferenceOrViewFailsNoHolder(String lock) throws SQLException {
    executeSql("BEGIN", lock);
    for (String change :
        List.of(
            "CREATE TABLE runs (job_id int REFERENCES jobs)",
            "TRUNCATE runs",
            "CREATE VIEW job_ids AS SELECT id FROM jobs; DROP TABLE runs",
            "CREATE OR REPLACE VIEW job_ids AS SELECT id FROM jobs WHERE id > 1",
            "DROP VIEW job_ids")) {
      executeOther(change);
      executeSql("UPDATE jobs SET run_count = run_count + 1 WHERE id = 1");
    }
    executeOther("CREATE TABLE runs (job_id int REFERENCES jobs)", "DROP TABLE runs");
    executeSql("COMMIT");
    assertThat(executeSql("SELECT run_count FROM jobs WHERE id = 1")).containsExactly("5");
  }

  @Test
  void holderChecksAReferenceThatFollowsItsLock() throws SQLException {
    executeSql("BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE");
    executeOther("CREATE TABLE runs (job_id int REFERENCES jobs)", "INSERT INTO runs VALUES (2)");
    assertSqlState("23503", "DELETE FROM jobs WHERE id = 2");
    executeSql("ROLLBACK", "DROP TABLE runs");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM jobs WHERE id = 1",
        "UPDATE jobs SET id = 0 WHERE id = 1",
        "DO $$ BEGIN DELETE FROM jobs WHERE id = 1; END $$",
        "WITH d AS (DELETE FROM jobs WHERE id = 1) SELECT 1"
      })
  void newReferenceFailsAnEarlierRemovalOfAKey(String removal) throws SQLException {
    executeSql("BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE", removal);
    executeOther("CREATE TABLE runs (job_id int REFERENCES jobs)");
    assertSqlState("40001", "COMMIT");
    executeSql("DROP TABLE runs");
  }

  @Test
  void changeOfATemporaryViewFailsNoRoutine() throws SQLException {
    executeOther("CREATE TEMP VIEW own_jobs AS SELECT id FROM jobs");
    executeSql("BEGIN", "DO $$ BEGIN PERFORM FROM jobs WHERE id = 1 FOR UPDATE; END $$");
    assertThat(executeOther("SELECT count(*) FROM own_jobs")).containsExactly("200");
    executeOther("CREATE OR REPLACE TEMP VIEW own_jobs AS SELECT id FROM jobs WHERE id < 3");
    assertThat(executeOther("SELECT count(*) FROM own_jobs")).containsExactly("2");
    executeOther("DROP VIEW own_jobs");
    executeSql("UPDATE jobs SET run_count = 1 WHERE id = 1", "COMMIT");
  }

  @Test
  @ExpectedFailure(bug = "schema-change-ignores-explicit-locks", message = "schema changed")
  void newReferenceFailsNoHolderThatHasCalledARoutine() throws SQLException {
    executeSql("BEGIN", "DO $$ BEGIN PERFORM FROM jobs WHERE id = 1 FOR UPDATE; END $$");
    executeOther("CREATE TABLE runs (job_id int REFERENCES jobs)", "DROP TABLE runs");
    executeSql("UPDATE jobs SET run_count = 1 WHERE id = 1", "COMMIT");
  }

  @Test
  void commitOfATruncationWaitsForTheLockOfAnOlderTransaction() throws SQLException {
    executeSql("CREATE TABLE visits (id int)", "BEGIN", "DELETE FROM visits");
    executeOther("SET lock_timeout = '2s'", "BEGIN", "TRUNCATE jobs");
    executeSql("SELECT FROM jobs WHERE id = 1 FOR UPDATE");

    assertThatThrownBy(() -> executeOther("COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", "55P03");

    executeSql("COMMIT");
  }

  @Test
  void olderTransactionWaitsForTheCatalogLock() throws SQLException {
    executeSql("SET lock_timeout = '200ms'", "BEGIN", "SELECT FROM jobs WHERE id = 1 FOR SHARE");
    executeOther("BEGIN", "CREATE TABLE drafts (id int)");
    assertSqlState("55P03", "CREATE TABLE letters (id int)");
    executeOther("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SAVEPOINT s; CREATE TABLE undone (id int PRIMARY KEY)",
        "SELECT FROM jobs WHERE id = 1; SAVEPOINT s; TRUNCATE jobs",
        "DELETE FROM jobs WHERE id = 9; SAVEPOINT s; CREATE TABLE jobs (id int)"
      })
  void undoneSchemaChangeBlocksNoOther(String change) throws SQLException {
    try (SqlClient client = cluster.connectClient(0)) {
      client.runRequest("BEGIN; " + change);
      assertThat(client.runRequest("ROLLBACK TO s")).isEqualTo("ROLLBACK");

      executeSql(
          "SET lock_timeout = '20s'",
          "DROP TABLE IF EXISTS later",
          "CREATE TABLE later AS SELECT 1 AS id");

      assertThat(
              client.runRequest(
                  "INSERT INTO jobs VALUES (0, 0); CREATE TABLE own (id int); DROP TABLE own; COMMIT"))
          .endsWith("COMMIT");
    }
    assertThat(executeSql("SELECT count(*) FROM jobs WHERE id < 3")).containsExactly("3");
    assertThat(executeSql("TABLE later")).containsExactly("1");
    assertSqlState("42P01", "TABLE undone");
  }

  @Test
  void schemaChangeFollowsAnUnrelatedOne() throws SQLException {
    executeSql("BEGIN", "UPDATE jobs SET run_count = 1 WHERE id = 1");
    executeOther("CREATE TABLE notes (id int)");
    executeSql("CREATE TABLE memos (id int)", "COMMIT");
    executeSql("BEGIN", "UPDATE jobs SET run_count = 2 WHERE id = 1");
    executeOther("TRUNCATE jobs");
    assertSqlState("40001", "DROP TABLE memos");
  }

  @Test
  void advisoryLocksEndWithTheirScope() throws SQLException {
    String freeKeys = "SELECT g FROM generate_series(1, 4) g WHERE pg_try_advisory_xact_lock(g)";
    executeOther(
        "BEGIN",
        "SELECT pg_advisory_lock_shared(1), pg_advisory_xact_lock(2)",
        "SAVEPOINT s",
        "SELECT pg_advisory_xact_lock(3)",
        "DO $$ BEGIN PERFORM pg_advisory_xact_lock(4); RAISE 'failure'; EXCEPTION WHEN OTHERS THEN END $$");
    assertThat(executeSql(freeKeys)).containsExactly("4");
    executeOther("ROLLBACK TO s");
    assertThat(executeSql(freeKeys)).containsExactly("3", "4");
    executeOther("ROLLBACK");
    assertThat(executeSql(freeKeys)).containsExactly("2", "3", "4");
    assertThat(executeSql("SELECT pg_try_advisory_xact_lock_shared(1)")).containsExactly("t");
    executeSql("SET lock_timeout = '50ms'");
    assertSqlState("55P03", "SELECT pg_advisory_lock(1)");
    other.close();
    other = cluster.connect(1);
    executeOther("SELECT pg_advisory_lock(1)");
  }

  @Test
  void advisoryLockSerializesReadModifyWrite() throws Exception {
    List<Future<Boolean>> workers =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    executor.submit(
                        () -> {
                          try (Connection worker = cluster.connect(index)) {
                            for (int round = 0; round < 10; round++) {
                              String count =
                                  TestCluster.executeSql(
                                          worker,
                                          "BEGIN",
                                          "SELECT FROM jobs WHERE id = 2",
                                          "SELECT pg_advisory_xact_lock(1)",
                                          "SELECT run_count + 1 FROM jobs WHERE id = 1")
                                      .getFirst();
                              TestCluster.executeSql(
                                  worker,
                                  "UPDATE jobs SET run_count = " + count + " WHERE id = 1",
                                  "COMMIT");
                            }
                          }
                          return true;
                        }))
            .toList();
    for (Future<Boolean> worker : workers) {
      worker.get();
    }
    assertThat(executeSql("SELECT run_count FROM jobs WHERE id = 1")).containsExactly("40");
  }

  @Test
  void advisoryDeadlockFailsExactlyOneSession() throws Exception {
    try (SqlClient first = cluster.connectClient(0);
        SqlClient second = cluster.connectClient(2)) {
      first.runRequest("BEGIN; SELECT pg_advisory_xact_lock(11)");
      second.runRequest("BEGIN; SELECT pg_advisory_xact_lock(12)");
      Future<String> answer =
          executor.submit(() -> first.runRequest("SELECT pg_advisory_xact_lock(12)"));
      assertThat(List.of(second.runRequest("SELECT pg_advisory_xact_lock(11)"), answer.get()))
          .containsOnlyOnce("error 40P01");
    }
  }

  @Test
  @Timeout(30)
  void deadlockOfSessionLevelLocksIsNotReplayed() throws Exception {
    List<Future<String>> answers = new ArrayList<>();
    CyclicBarrier barrier = new CyclicBarrier(2);
    for (int index = 0; index < 2; index++) {
      int ownKey = 31 + index;
      answers.add(
          executor.submit(
              () -> {
                try (SqlClient client = cluster.connectClient(0)) {
                  client.runRequest("SELECT pg_advisory_lock(" + ownKey + ")");
                  barrier.await();
                  return client.runRequest("SELECT pg_advisory_lock(" + (63 - ownKey) + ")");
                }
              }));
    }
    assertThat(List.of(answers.get(0).get(), answers.get(1).get())).containsOnlyOnce("error 40P01");
  }

  @Test
  void advisoryWaiterGivesUpItsRowLocksAndLosesNoUpdate() throws Exception {
    executeSql(
        "BEGIN", "UPDATE jobs SET run_count = run_count + 1 WHERE id = 1 RETURNING run_count");
    executeOther("SELECT pg_advisory_lock(1)");
    Future<List<String>> waiter =
        executor.submit(() -> executeSql("SELECT pg_advisory_xact_lock(1)"));
    executeOther("UPDATE jobs SET run_count = 10 WHERE id = 1", "SELECT pg_advisory_unlock(1)");
    waiter.get();
    assertSqlState("40001", "COMMIT");
    assertThat(executeSql("SELECT run_count FROM jobs WHERE id = 1")).containsExactly("10");
  }

  @Test
  void advisoryWaiterKeepsAnExplicitLockThatNobodyAwaits() throws Exception {
    executeSql(
        "BEGIN",
        "SELECT FROM jobs WHERE id = 1 FOR UPDATE",
        "SAVEPOINT s",
        "SET lock_timeout = '1200ms'");
    executeOther("SELECT pg_advisory_lock(1)");
    assertSqlState("55P03", "SELECT pg_advisory_xact_lock(1)");
    assertThat(executeOther("SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED")).isEmpty();
    executeSql("ROLLBACK TO s", "COMMIT");
  }

  @Test
  void advisoryWaiterIsToldWhenItsExplicitLockIsNeeded() throws Exception {
    executeSql("BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE");
    executeOther("SELECT pg_advisory_lock(1)");
    Future<List<String>> locker =
        executor.submit(() -> executeOther("SELECT id FROM jobs WHERE id = 1 FOR UPDATE"));
    assertSqlState("40001", "SELECT pg_advisory_xact_lock(1)");
    assertThat(locker.get()).containsExactly("1");
  }

  @Test
  void advisoryWaiterKeepsAnAwaitedLockOutsideACycle() throws Exception {
    executeSql("BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE", "SAVEPOINT s");
    try (Connection holder = cluster.connect(2)) {
      TestCluster.executeSql(holder, "SELECT pg_advisory_lock(1)");
      Future<List<String>> locker =
          executor.submit(() -> executeOther("SELECT id FROM jobs WHERE id = 1 FOR UPDATE"));
      executeSql("SET lock_timeout = '2500ms'");

      assertSqlState("55P03", "SELECT pg_advisory_xact_lock(1)");

      executeSql("ROLLBACK TO s", "COMMIT");
      assertThat(locker.get()).containsExactly("1");
      TestCluster.executeSql(holder, "SELECT pg_advisory_unlock(1)");
    }
  }

  @Test
  void handlerCatchesNoShortenedAdvisoryWait() throws Exception {
    executeSql(
        "CREATE FUNCTION acquire_lock() RETURNS text LANGUAGE plpgsql AS $$ BEGIN"
            + " PERFORM pg_advisory_xact_lock(1); RETURN 'locked';"
            + " EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$");
    executeOther("SELECT pg_advisory_lock(1)");
    try (SqlClient client = cluster.connectClient(0)) {
      client.runRequest("SET lock_timeout = '60s'");
      Future<String> result =
          executor.submit(
              () -> client.runRequest("INSERT INTO jobs VALUES (201, 0); SELECT acquire_lock()"));

      // Outlasts the 0.5 s that a batch with deferred writes waits at first.
      Thread.sleep(1200);
      executeOther("SELECT pg_advisory_unlock(1)");

      assertThat(result.get()).contains("locked");
    }
  }

  @Test
  void onlyTheLocksOfAStoppedNodeExpire() throws Exception {
    try (Connection lost = cluster.connect(0)) {
      TestCluster.executeSql(lost, "SELECT pg_advisory_lock(21)");
      executeOther("SELECT pg_advisory_lock(22)");
      cluster.restartNode(0);
      cluster.executeWhenAvailable(3, "SELECT pg_advisory_xact_lock(21)");
      assertThat(executeSql("SELECT pg_try_advisory_lock(22)")).containsExactly("f");
      cluster.awaitService(0);
    }
  }
}
