package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SchemaChangeTest extends ClusterTestBase {
  @Test
  void anotherNodeSeesARecreatedTable() throws SQLException {
    try (Connection other = cluster.connect(1)) {
      executeSql("CREATE TABLE reused (a int)", "INSERT INTO reused VALUES (1), (1)");
      assertThat(TestCluster.executeSql(other, "SELECT * FROM reused")).containsExactly("1", "1");
      executeSql(
          "DROP TABLE reused", "CREATE TABLE reused (b text)", "INSERT INTO reused VALUES ('x')");
      assertThat(TestCluster.executeSql(other, "SELECT * FROM reused")).containsExactly("x");
    }
  }

  @Test
  void checkRefusesFunctionsThatItCannotRunAsPostgresDoes() throws Exception {
    executeSql(
        "CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE visits (id int); INSERT INTO seats VALUES (1)",
        "CREATE FUNCTION is_valid(n int) RETURNS boolean LANGUAGE sql AS 'SELECT n > 0'",
        "CREATE FUNCTION has_room() RETURNS boolean LANGUAGE sql AS 'SELECT count(*) < 2 FROM seats'",
        "CREATE FUNCTION has_visits() RETURNS boolean LANGUAGE sql STABLE AS 'SELECT count(*) > 0 FROM visits'",
        "CREATE FUNCTION pg_temp.is_open() RETURNS boolean LANGUAGE sql AS 'SELECT true'",
        "CREATE TABLE reviews (id int CHECK (has_visits()))",
        "CREATE FUNCTION log_visit() RETURNS boolean LANGUAGE sql AS 'INSERT INTO visits VALUES (1) RETURNING true'");
    for (String call : List.of("has_room()", "log_visit()", "pg_temp.is_open()")) {
      assertSqlState("0A000", "ALTER TABLE seats ADD CHECK (" + call + ") NOT VALID");
    }
    assertSqlState("0A000", "ALTER TABLE seats ADD CHECK (is_valid(id))");
    assertSqlState(
        "0A000",
        "WITH added AS (INSERT INTO visits VALUES (1) RETURNING id) INSERT INTO reviews SELECT id FROM added");
    executeSql("ALTER TABLE seats ADD CONSTRAINT valid_id CHECK (is_valid(id)) NOT VALID");
    assertSqlState("0A000", "ALTER TABLE seats VALIDATE CONSTRAINT valid_id");
    assertSqlState("23514", "INSERT INTO seats VALUES (0)");

    executeSql(
        "CREATE OR REPLACE FUNCTION is_valid(n int) RETURNS boolean LANGUAGE sql AS 'SELECT has_room()'");
    assertSqlState("0A000", "INSERT INTO seats VALUES (2), (3)");
    executeSql(
        "CREATE OR REPLACE FUNCTION is_valid(n int) RETURNS boolean LANGUAGE sql AS 'SELECT log_visit()'");
    assertSqlState("0A000", "INSERT INTO seats VALUES (2)");
    assertThat(executeSql("SELECT id FROM seats UNION ALL SELECT id FROM visits"))
        .containsExactly("1");
  }

  @Test
  void indexBuiltUnderWritesIsComplete() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, code int NOT NULL)",
        "INSERT INTO items SELECT n, n FROM generate_series(1, 10000) n");
    AtomicBoolean isBuilt = new AtomicBoolean();
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection writer = cluster.connect(1)) {
      Future<?> updates =
          executor.submit(
              () -> {
                for (int step = 0; step < 20 || !isBuilt.get(); step++) {
                  TestCluster.executeSql(
                      writer,
                      "UPDATE items SET code = -code WHERE id = " + (1 + step * 997L % 10000));
                }
                return null;
              });
      try {
        executeSql("CREATE UNIQUE INDEX items_code ON items (code)");
      } finally {
        isBuilt.set(true);
      }
      updates.get();
    }
    assertThat(String.join("\n", executeSql("EXPLAIN SELECT id FROM items WHERE code = 5")))
        .contains("items_code");
    for (String row : executeSql("SELECT id, code FROM items WHERE code + 0 < 0 OR id % 500 = 0")) {
      String[] values = row.split("\\|");
      assertThat(executeSql("SELECT id FROM items WHERE code = " + values[1]))
          .containsExactly(values[0]);
      assertThat(executeSql("SELECT id FROM items WHERE code = -(" + values[1] + ")")).isEmpty();
    }
  }

  @Test
  void unfinishedIndexDoesNotCountAsExisting() throws Exception {
    executeSql(
        "CREATE TABLE twins (id int PRIMARY KEY, a int)",
        "INSERT INTO twins VALUES (1, 1), (2, 1)");
    String create = "CREATE UNIQUE INDEX IF NOT EXISTS twins_a ON twins (a)";
    try (ExecutorService executor = Executors.newFixedThreadPool(2);
        Connection first = cluster.connect(1);
        Connection second = cluster.connect(2);
        Connection lockHolder = cluster.connect(0)) {
      // The lock keeps a build from finishing, so its index stays pending.
      TestCluster.executeSql(lockHolder, "BEGIN", "DELETE FROM twins WHERE id = 1");
      Future<?> firstBuild = executor.submit(() -> TestCluster.executeSql(first, create));
      Future<?> secondBuild = executor.submit(() -> TestCluster.executeSql(second, create));
      Thread.sleep(1000);
      TestCluster.executeSql(lockHolder, "ROLLBACK");

      assertThatThrownBy(firstBuild::get).hasCauseInstanceOf(SQLException.class);
      assertThatThrownBy(secondBuild::get).hasCauseInstanceOf(SQLException.class);
    }
    assertSqlState("42704", "DROP INDEX twins_a");
  }

  @Test
  void failedUniqueIndexLeavesNothing() throws SQLException {
    executeSql("CREATE TABLE pairs (a int)", "INSERT INTO pairs VALUES (1), (1)");
    assertSqlState("23505", "CREATE UNIQUE INDEX pairs_a ON pairs (a)");
    executeSql("INSERT INTO pairs VALUES (1)", "CREATE INDEX pairs_a ON pairs (a)");
    assertThat(executeSql("SELECT count(*) FROM pairs WHERE a = 1")).containsExactly("3");
    executeSql("DROP INDEX pairs_a");
    assertThat(executeSql("SELECT count(*) FROM pairs WHERE a = 1")).containsExactly("3");
  }

  @Test
  void invalidChangesGetPostgresqlErrors() throws SQLException {
    executeSql(
        "CREATE TABLE owners (id int PRIMARY KEY)",
        "CREATE TABLE pets (owner int REFERENCES owners)");
    assertSqlState("42P07", "CREATE TABLE owners (id int)");
    assertSqlState("42P01", "DROP TABLE missing");
    assertSqlState("42704", "DROP INDEX missing");
    assertSqlState("42809", "DROP TABLE owners_pkey");
    assertSqlState("2BP01", "DROP TABLE owners");
    assertSqlState("2BP01", "DROP INDEX owners_pkey");
    executeSql("DROP TABLE owners CASCADE", "INSERT INTO pets VALUES (7)");
    assertThat(executeSql("SELECT * FROM pets")).containsExactly("7");
  }

  @Test
  void olderTransactionWaitsForTheCatalogLock() throws SQLException {
    executeSql("CREATE TABLE rates (id int PRIMARY KEY)", "INSERT INTO rates VALUES (1)");
    try (Connection older = cluster.connect(3)) {
      TestCluster.executeSql(older, "SET lock_timeout = 500", "BEGIN", "SELECT * FROM rates");
      executeSql("BEGIN", "CREATE TABLE IF NOT EXISTS rates (id int PRIMARY KEY)");
      assertThatThrownBy(() -> TestCluster.executeSql(older, "TRUNCATE rates"))
          .hasFieldOrPropertyWithValue("SQLState", "55P03");
    }
    assertThat(executeSql("SELECT * FROM rates")).containsExactly("1");
    executeSql("COMMIT");
  }
}
