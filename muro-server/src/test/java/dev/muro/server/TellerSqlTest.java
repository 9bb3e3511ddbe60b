package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the SQL of tellers' applications with a running PostgreSQL. */
class TellerSqlTest extends ClusterTestBase {
  private static PostgresServer server;

  @BeforeAll
  static void startPostgres() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stopPostgres() throws IOException {
    server.close();
  }

  /**
   * Runs each request as a transaction that is known whole, and then as an interactive one. A
   * script drops what it creates.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "conflicts",
        "modifying-with",
        "sequences",
        "routines",
        "enums",
        "copy-options",
        "networks",
        "extensions",
        "indexes",
        "statement-rows",
        "statement-references",
        "statement-snapshots",
        "statement-effects",
        "repeated-keys",
        "long-names",
        "conflict-targets",
        "name-resolution",
        "built-in-names",
        "search-path",
        "missing-schema",
        "relation-literals",
        "array-bounds",
        "repeated-patterns",
        "first-error",
        "derived-types",
        "object-identifiers",
        "routine-evaluation",
        "assumptions"
      })
  void agreesWithAndWithoutDeferredChecks(String name) throws Exception {
    assertAgreement(
        SqlScript.repeatInBlocks(RecordedAnswersTest.readResource("teller-" + name + ".sql")));
  }

  @Test
  void agreesOnTheSettingsOfCursors() throws Exception {
    assertAgreement(RecordedAnswersTest.readResource("cursor-settings.sql").lines().toList());
  }

  @Test
  void agreesOnUndoneAlterationsOfSequences() throws Exception {
    assertAgreement(RecordedAnswersTest.readResource("undone-sequences.sql").lines().toList());
  }

  @Test
  void agreesOnSavepoints() throws Exception {
    assertAgreement(RecordedAnswersTest.readResource("teller-savepoints.sql").lines().toList());
  }

  @Test
  void seeksUsePartialAndExpressionIndexesOnlyWhereTheyHaveAllRows() throws SQLException {
    executeSql(
        "CREATE TABLE holds (id int PRIMARY KEY, card int NOT NULL, email text, state text, note text)",
        "INSERT INTO holds SELECT i, i, 'M' || i, CASE WHEN i % 2 = 1 THEN 'open' END, '' FROM generate_series(1, 2000) i",
        "CREATE UNIQUE INDEX open_holds ON holds (card) WHERE state = 'open'",
        "CREATE UNIQUE INDEX by_email ON holds (coalesce(lower(email), ''))",
        "ANALYZE holds");
    String byEmail = "SELECT id FROM holds WHERE coalesce(lower(email), '') = 'm8'";
    for (String layout :
        List.of(
            "column_groups = 'email; state; note'",
            "clustering_path = 'card'",
            "slice_column = 'id', slice_bounds = '5'")) {
      executeSql(
          "ALTER TABLE holds SET (" + layout + ")",
          "UPDATE holds SET note = note || 'x' WHERE id < 20");
      assertThat(executeSql("EXPLAIN " + byEmail))
          .anyMatch(line -> line.contains("using by_email key"));
      assertThat(executeSql("EXPLAIN SELECT id FROM holds WHERE card = 8"))
          .noneMatch(line -> line.contains("open_holds"));
      assertThat(executeSql(byEmail)).containsExactly("8");
      assertSqlState("23505", "INSERT INTO holds VALUES (0, 7, 'new', 'open')");
    }
    executeSql("CREATE INDEX noted ON holds (note) WHERE state IN ('open', 'late')");
    assertThat(executeSql("EXPLAIN SELECT id FROM holds WHERE note = 'xxx' AND state = 'open'"))
        .anyMatch(line -> line.contains("using noted key"));
  }

  @Test
  void aPreparedStatementAcceptsALabelThatWasAddedLater() throws SQLException {
    executeSql("CREATE TYPE grade AS ENUM ('g0')", "CREATE TABLE ratings (grade grade)");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO ratings VALUES (?) RETURNING *")) {
      for (int number = 1; number <= 8; number++) {
        executeSql("ALTER TYPE grade ADD VALUE 'g" + number + "' BEFORE 'g0'");
        insert.setObject(1, "g" + number, Types.OTHER);
        insert.execute();
      }
    }
    assertThat(executeSql("SELECT count(*), max(grade) FROM ratings WHERE grade < 'g0'"))
        .containsExactly("8|g8");
  }

  @Test
  void nodesGenerateDistinctKeysAndObeySetval() throws Exception {
    executeSql(
        "CREATE TABLE receipts (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 2), node int)");
    List<Callable<List<String>>> clients =
        IntStream.range(0, 8)
            .<Callable<List<String>>>mapToObj(
                client ->
                    () ->
                        executeOnNode(
                            client % 4,
                            "INSERT INTO receipts (node) SELECT 1 FROM generate_series(1, 2000)"))
            .toList();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<List<String>> result : executor.invokeAll(clients)) {
        result.get();
      }
    }
    assertThat(executeSql("SELECT count(DISTINCT id) FROM receipts")).containsExactly("16000");
    assertThat(executeSql("SELECT count(DISTINCT id / (1 << 30)) FROM receipts"))
        .as("one key range per node")
        .containsExactly("4");
    executeSql("SELECT setval('receipts_id_seq', 9000000000)");
    for (int node = 0; node < 4; node++) {
      assertThat(executeOnNode(node, "SELECT nextval('receipts_id_seq') > 9000000000"))
          .containsExactly("t");
    }
  }

  @Test
  void aReplacedFunctionAppliesOnEveryNode() throws SQLException {
    executeSql("CREATE TABLE rates (id int PRIMARY KEY)");
    for (int version = 0; version < 8; version++) {
      executeSql(
          "CREATE OR REPLACE FUNCTION get_rate() RETURNS bigint RETURN (SELECT count(*) + "
              + version
              + " FROM rates WHERE id = 1)");
      assertThat(executeOnNode(version % 2, "SELECT get_rate()"))
          .containsExactly(Integer.toString(version));
    }
  }

  @Test
  void aStatementNeverReadsTheWritesOfItsOwnFunctions() throws SQLException {
    executeSql(
        "CREATE TABLE queue (id int PRIMARY KEY)",
        "INSERT INTO queue SELECT generate_series(1, 2500)",
        "CREATE FUNCTION enqueue(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN IF n % 500 = 1 THEN INSERT INTO queue VALUES (n + 5000); END IF; RETURN n; END'");
    assertSqlState("0A000", "UPDATE queue SET id = enqueue(id)");
    executeSql("BEGIN");
    assertThat(
            executeSql(
                "SELECT (SELECT id FROM queue WHERE id > n ORDER BY id DESC LIMIT 1) FROM enqueue(1) n"))
        .containsExactly("2500");
    executeSql("ROLLBACK");
    assertSqlState("0A000", "SELECT * FROM (SELECT enqueue(id) FROM queue) q LIMIT 2");
    assertSqlState("0A000", "SELECT id FROM queue WHERE enqueue(id) > 0 LIMIT 1");
    assertSqlState("0A000", "SELECT 1 FROM queue, LATERAL (SELECT enqueue(id)) s LIMIT 1");
    assertSqlState("0A000", "SELECT 1 WHERE EXISTS (SELECT FROM queue WHERE enqueue(id) > 0)");
    assertSqlState("0A000", "SELECT EXISTS (SELECT FROM queue WHERE enqueue(id) > 0)");
    assertThat(executeSql("SELECT * FROM enqueue(2) LIMIT 1")).containsExactly("2");
    assertThat(executeSql("SELECT enqueue(id) FROM queue ORDER BY id DESC LIMIT 2")).hasSize(2);
    assertThat(executeSql("SELECT enqueue(id) FROM queue")).hasSize(2500);
    assertThat(executeSql("SELECT count(*) FROM queue")).containsExactly("2505");
  }

  @Test
  void endlessRoutinesAreStopped() throws SQLException {
    executeSql(
        "CREATE FUNCTION flood() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE t text := repeat('x', 1000000); BEGIN LOOP RETURN NEXT t; END LOOP; END $$");
    assertSqlState("53200", "SELECT count(*) FROM flood()");
    executeSql("SET statement_timeout = 200");
    assertSqlState(
        "57014", "DO 'BEGIN LOOP BEGIN NULL; EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END'");
  }

  @Test
  void jdbcCallsFunctionsAndReadsGeneratedKeys() throws SQLException {
    executeSql(
        "CREATE TABLE slips (id serial PRIMARY KEY)",
        "CREATE FUNCTION add_fee(amount numeric) RETURNS numeric RETURN amount + 0.5");
    try (CallableStatement call = connection.prepareCall("{? = call add_fee(?)}");
        Statement insert = connection.createStatement()) {
      call.registerOutParameter(1, Types.NUMERIC);
      call.setInt(2, 3);
      call.execute();
      assertThat(call.getBigDecimal(1)).isEqualTo("3.5");
      insert.executeUpdate("INSERT INTO slips DEFAULT VALUES", Statement.RETURN_GENERATED_KEYS);
      assertThat(insert.getGeneratedKeys().next()).isTrue();
      assertThat(insert.getGeneratedKeys().getInt(1)).isOne();
    }
  }

  private static void assertAgreement(List<String> requests) throws SQLException {
    try (SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      assertThat(SqlScript.compareServers(requests, postgres, muro)).isEmpty();
    }
  }

  private static List<String> executeOnNode(int nodeIndex, String sql) throws SQLException {
    try (Connection client = cluster.connect(nodeIndex)) {
      return TestCluster.executeSql(client, sql);
    }
  }
}
