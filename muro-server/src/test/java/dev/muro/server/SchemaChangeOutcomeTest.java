package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** What remains of a schema change that is undone, cancelled or overlapped by a transaction. */
@Timeout(120)
class SchemaChangeOutcomeTest {
  private static TestCluster cluster;
  @AutoClose private final ExecutorService executor = Executors.newCachedThreadPool();
  @AutoClose private Connection migration;
  @AutoClose private Connection first;
  @AutoClose private Connection second;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openConnections() throws SQLException {
    migration = cluster.connect(0);
    first = cluster.connect(0);
    second = cluster.connect(0);
  }

  @Test
  void undoneKeySpaceIsNotAllocatedAgain() throws SQLException {
    executeSql(migration, "CREATE TABLE drafts (id int)");
    int undoneId = cluster.getNode(0).getCatalog().nextKeySpaceId();
    executeSql(
        migration,
        "BEGIN",
        "DROP TABLE drafts",
        "SAVEPOINT s",
        "CREATE TABLE undone (id int)",
        "ROLLBACK TO s",
        "COMMIT",
        "CREATE TABLE fees (id int)");
    assertThat(cluster.getNode(0).getCatalog().getTable("fees").id()).isGreaterThan(undoneId);
  }

  @Test
  void cancellationKeepsAColumnThatClientsHaveWritten() throws Exception {
    Future<?> change = startUntilSwitched("accounts", "ADD credit_limit int");
    executeSql(first, "UPDATE accounts SET credit_limit = 5000 WHERE id = 1");
    cancelMigration();
    // The statement's own attempt has no visible effect, and it polls, so load can skip it.
    Thread.sleep(500);
    assertThatThrownBy(
            () -> executeSql(first, "CALL muro.cancel_job(%s)".formatted(findRunningJobId())))
        .hasMessageContaining("its change has taken effect");
    executeSql(second, "ROLLBACK");
    change.get();
    assertThat(executeSql(first, "SELECT credit_limit FROM accounts")).containsExactly("5000");
  }

  @Test
  void cancelledConstraintIsNotEnforcedAfterTheError() throws Exception {
    Future<?> change = startUntilBackfilling("loans", "ADD CHECK (code > 0)");
    cancelMigration();
    assertThatThrownBy(change::get).hasMessageContaining("canceling statement");
    assertThat(executeSql(second, "INSERT INTO loans VALUES (2, -1) RETURNING code"))
        .containsExactly("-1");
  }

  @Test
  void rewriteWaitsForAWriterThatNamedItsTableOnlyAsATarget() throws Exception {
    executeSql(migration, "CREATE TABLE ledger (id int PRIMARY KEY, code int)");
    executeSql(first, "BEGIN", "INSERT INTO ledger VALUES (1, 1)");
    Future<?> change =
        executor.submit(() -> executeSql(migration, "ALTER TABLE ledger ADD note text"));
    awaitPhase("ledger", "backfilling");
    assertThatThrownBy(() -> change.get(1500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    executeSql(first, "COMMIT");
    change.get();
  }

  @Test
  void creationWaitsForTheRenameThatFreesItsName() throws Exception {
    Future<?> change = startUntilSwitched("postings", "RENAME TO old_postings");
    Future<?> creation =
        executor.submit(() -> executeSql(first, "CREATE TABLE IF NOT EXISTS postings (id int)"));
    assertThatThrownBy(() -> creation.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    executeSql(second, "ROLLBACK");
    change.get();
    creation.get();
    assertThat(executeSql(first, "TABLE postings")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"deposits, code > 1, true", "bonds, code > 0, false"})
  void writeThatViolatesAPendingConstraintAwaitsItsOutcome(
      String table, String condition, boolean isAccepted) throws Exception {
    Future<?> change = startUntilBackfilling(table, "ADD CHECK (" + condition + ")");
    Future<?> write =
        executor.submit(() -> executeSql(second, "INSERT INTO " + table + " VALUES (2, 0)"));
    assertThatThrownBy(() -> write.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    executeSql(first, "ROLLBACK");
    (isAccepted ? write : change).get();
    assertThatThrownBy((isAccepted ? change : write)::get).hasMessageContaining("check constraint");
  }

  @Test
  void missingParentIsReportedBeforeARewriteEnds() throws Exception {
    executeSql(
        migration,
        "CREATE TABLE orders (id int PRIMARY KEY, code int)",
        "CREATE TABLE lines (order_id int PRIMARY KEY REFERENCES orders)");
    beginLocking(first, "orders");
    Future<?> change =
        executor.submit(
            () -> executeSql(migration, "ALTER TABLE orders SET (clustering_path = 'code')"));
    awaitPhase("orders", "delete_only");
    beginLocking(second, "orders");
    executeSql(first, "ROLLBACK");
    awaitPhase("orders", "backfilling");
    assertThatThrownBy(() -> executeSql(first, "INSERT INTO lines VALUES (1)"))
        .hasFieldOrPropertyWithValue("SQLState", "23503");
    assertThat(executeSql(first, "SELECT phase FROM muro.rewrites WHERE table_name = 'orders'"))
        .containsExactly("backfilling");
    executeSql(second, "ROLLBACK");
    change.get();
  }

  @Test
  void insertOmitsANotNullColumnAsSoonAsItIsDropped() throws Exception {
    Future<?> change = startUntilSwitched("members", "DROP code");
    executeSql(first, "INSERT INTO members VALUES (2)");
    executeSql(second, "ROLLBACK");
    change.get();
    assertThat(executeSql(first, "TABLE members")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void inferredPathFencesOpenWritersOfTheParent() throws SQLException {
    executeSql(
        migration,
        "CREATE TABLE regions (id int PRIMARY KEY)",
        "CREATE TABLE customers (id int PRIMARY KEY, region_id int NOT NULL REFERENCES regions)",
        "CREATE TABLE cards (holder_id int, number int, PRIMARY KEY (holder_id, number))",
        "CREATE TABLE notes (id int)",
        "INSERT INTO regions VALUES (1), (2)",
        "INSERT INTO customers VALUES (1, 1)",
        "INSERT INTO cards VALUES (1, 7)");
    executeSql(first, "BEGIN", "INSERT INTO notes VALUES (1)");
    executeSql(
        migration,
        "BEGIN",
        "ALTER TABLE cards SET (clustering_path = 'holder_id REFERENCES customers')",
        "COMMIT");
    assertThatThrownBy(() -> executeSql(first, "UPDATE customers SET region_id = 2", "COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(executeSql(second, "SELECT number FROM cards WHERE holder_id = 1"))
        .containsExactly("7");
  }

  @Test
  void failuresThatQuoteLargeValuesDoNotFillTheCatalog() throws SQLException {
    executeSql(
        migration,
        "CREATE TABLE documents (body text)",
        "INSERT INTO documents VALUES (repeat('x', 3500000))");
    for (int attempt = 0; attempt < 12; attempt++) {
      assertThatThrownBy(() -> executeSql(migration, "CREATE INDEX ON documents ((body::int))"))
          .isInstanceOfSatisfying(
              SQLException.class,
              error -> {
                assertThat(error.getSQLState()).isEqualTo("22P02");
                assertThat(error.getMessage().length()).isLessThan(100_000);
              });
    }
  }

  /**
   * Creates {@code table} and alters it, while a transaction of {@code first} delays the switch.
   */
  private Future<?> startUntilBackfilling(String table, String action) throws Exception {
    executeSql(
        migration,
        "CREATE TABLE "
            + table
            + " (id int PRIMARY KEY, code int NOT NULL CHECK (code IS NOT NULL))",
        "INSERT INTO " + table + " VALUES (1, 1)");
    beginLocking(first, table);
    Future<?> change =
        executor.submit(() -> executeSql(migration, "ALTER TABLE " + table + " " + action));
    awaitPhase(table, "backfilling");
    return change;
  }

  /** Leaves the change in the phase switched until the transaction of {@code second} ends. */
  private Future<?> startUntilSwitched(String table, String action) throws Exception {
    Future<?> change = startUntilBackfilling(table, action);
    beginLocking(second, table);
    executeSql(first, "ROLLBACK");
    awaitPhase(table, "switched");
    return change;
  }

  /** Takes an ordinary lock. An explicit one would keep the change from starting. */
  private static void beginLocking(Connection connection, String table) throws SQLException {
    executeSql(
        connection,
        "BEGIN",
        "DELETE FROM " + table + " WHERE false",
        "SELECT FROM " + table + " WHERE id = 0");
  }

  /** Returns once the node has received the cancel request. */
  private void cancelMigration() throws SQLException {
    migration.unwrap(PGConnection.class).cancelQuery();
  }

  private String findRunningJobId() throws SQLException {
    return executeSql(first, "SELECT max(job_id) FROM muro.jobs WHERE kind = 'rewrite'").getFirst();
  }

  private static void awaitPhase(String table, String phase) throws Exception {
    try (Connection observer = cluster.connect(0)) {
      while (!executeSql(
              observer, "SELECT phase FROM muro.rewrites WHERE table_name = '" + table + "'")
          .contains(phase)) {
        Thread.sleep(10);
      }
    }
  }
}
