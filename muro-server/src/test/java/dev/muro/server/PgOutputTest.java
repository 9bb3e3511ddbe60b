package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;

/**
 * Compares the stream of a slot with PostgreSQL's for the same statements. In a script, {@code --}
 * creates the slot, and only Muro runs the lines that start with {@code M:}.
 */
@Timeout(120)
class PgOutputTest {
  private static final String TABLE =
      """
      CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, b text)
      INSERT INTO t VALUES (1, 1, 'x'), (2, 2, 'y'), (3, 3, NULL)
      """;
  private static final String WRITES =
      """
      INSERT INTO t VALUES (4, 4, 'z'), (5, 0, NULL)
      UPDATE t SET a = a + 2 WHERE id = 1
      UPDATE t SET b = 'new' WHERE id = 3
      UPDATE t SET b = NULL, a = 9 WHERE id = 2; DELETE FROM t WHERE id = 4
      BEGIN; INSERT INTO t VALUES (6, 6); SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; COMMIT
      BEGIN; DELETE FROM t; ROLLBACK
      """;
  private static final String PARTITIONS =
      """
      CREATE TABLE t (id int, day int, b text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
      CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10)
      CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (10) TO (20)
      CREATE TABLE t3 (id int, day int, b text, PRIMARY KEY (id, day))
      INSERT INTO t3 VALUES (7, 25, 'attached')
      """;
  private static final String PARTITION_WRITES =
      """
      INSERT INTO t VALUES (1, 1, 'a'), (2, 11, 'b'), (3, 12, 'c')
      UPDATE t SET day = 2 WHERE id = 2
      ALTER TABLE t ATTACH PARTITION t3 FOR VALUES FROM (20) TO (30)
      UPDATE t SET b = 'd' WHERE id = 7
      TRUNCATE t1
      ALTER TABLE t DETACH PARTITION t2
      DELETE FROM t2
      DROP TABLE t3
      INSERT INTO t VALUES (4, 4, 'e')
      TRUNCATE t
      """;

  private static TestCluster cluster;
  private static PostgresServer postgres;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    postgres = PostgresServer.start();
  }

  @AfterAll
  static void stopServers() throws IOException {
    cluster.close();
    postgres.close();
  }

  static List<String> listScripts() {
    String publication = "ALTER PUBLICATION p ADD TABLE t\n--\n";
    String full = "ALTER TABLE t REPLICA IDENTITY FULL\n";
    return List.of(
        TABLE + publication + WRITES,
        TABLE
            + full
            + "M: ALTER TABLE t SET (column_groups = 'b', slice_column = a, slice_bounds = '2, 4')\n"
            + publication
            + WRITES,
        TABLE
            + publication
            + """
            M: ALTER TABLE t SET (column_groups = 'b; a')
            UPDATE t SET a = 5 WHERE id = 3
            M: BEGIN; ALTER TABLE t SET (column_groups = '', slice_column = a, slice_bounds = '2'); COMMIT
            CREATE UNIQUE INDEX by_a ON t (a)
            ALTER TABLE t REPLICA IDENTITY USING INDEX by_a
            """
            + WRITES,
        TABLE
            + full
            + publication
            + """
            ALTER TABLE t ADD c int DEFAULT 7
            UPDATE t SET a = 0 WHERE id = 1
            ALTER TABLE t DROP b
            ALTER TABLE t RENAME a TO d
            ALTER TABLE t ALTER c TYPE bigint
            ALTER TABLE t RENAME TO u
            CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (666)
            DELETE FROM u WHERE id = 2
            ALTER TABLE u ALTER d TYPE bigint; UPDATE u SET c = 8 WHERE id = 3
            TRUNCATE u; INSERT INTO u VALUES (1, 1)
            ALTER PUBLICATION p DROP TABLE u
            INSERT INTO u VALUES (666, 1)
            """,
        """
        CREATE TABLE r (id int PRIMARY KEY)
        CREATE TABLE c (id int PRIMARY KEY, r int NOT NULL REFERENCES r)
        CREATE TABLE t (id int PRIMARY KEY, c int NOT NULL REFERENCES c ON DELETE CASCADE)
        INSERT INTO r VALUES (1), (2); INSERT INTO c VALUES (1, 1), (2, 1); INSERT INTO t VALUES (1, 1)
        ALTER PUBLICATION p ADD TABLE c, t
        --
        UPDATE c SET r = 2 WHERE id = 1
        UPDATE t SET c = 2
        M: ALTER TABLE t SET (clustering_path = '')
        DELETE FROM c WHERE id = 2
        TRUNCATE c CASCADE
        """,
        """
        CREATE TYPE mood AS ENUM ('sad', 'ok')
        CREATE TABLE t (a numeric(9, 2), b timestamptz, c bytea, d jsonb, e mood, f int[], g float8, h interval, i bool, j char(3))
        """
            + full
            + publication
            + """
            INSERT INTO t VALUES (1.5, '2020-01-02 03:04:05.6+01', 'ab', '{"a": [1]}', 'ok', '{1,NULL}', 0.1, '1 day', true, 'é'), (DEFAULT, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
            UPDATE t SET h = '24 hours' WHERE i
            DELETE FROM t WHERE a IS NULL
            ALTER TABLE t ADD PRIMARY KEY (a)
            DELETE FROM t
            """,
        TABLE
            + """
            ALTER TABLE t ADD secret text DEFAULT 's', ADD twice int GENERATED ALWAYS AS (2 * a) STORED
            M: ALTER TABLE t SET (column_groups = 'secret; b')
            ALTER PUBLICATION p ADD TABLE t (id, a, b)
            --
            """
            + WRITES,
        TABLE
            + full
            + "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (2 * a) STORED\n"
            + publication
            + WRITES,
        PARTITIONS + publication + PARTITION_WRITES,
        PARTITIONS
            + "ALTER PUBLICATION p SET (publish_via_partition_root)\n"
            + publication
            + PARTITION_WRITES,
        TABLE
            + "ALTER PUBLICATION p SET (publish = 'insert')\n"
            + publication
            + WRITES
            + "TRUNCATE t\n",
        """
        ALTER PUBLICATION p ADD TABLES IN SCHEMA s
        --
        CREATE TABLE t AS SELECT n, repeat('x', 100) AS b FROM generate_series(1, 50000) n
        """);
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void streamEqualsThatOfPostgres(String script) throws SQLException {
    List<List<String>> expected;
    try (Connection connection = postgres.connect()) {
      runScript(connection, script.replaceAll("M:.*\n", ""));
      String url = "jdbc:postgresql://127.0.0.1:%d/muro?".formatted(postgres.getPort());
      expected =
          readTransactions(DriverManager.getConnection(url + PgOutputReader.OPTIONS, "muro", ""));
    }
    assertThat(expected).isNotEmpty();
    assertThat(sortChanges(runOnMuro(script))).isEqualTo(sortChanges(expected));
  }

  /** A subscriber checks its unique indexes after each change. */
  @Test
  void transactionFreesAUniqueValueBeforeItTakesIt() throws SQLException {
    List<List<String>> transactions =
        runOnMuro(
            TABLE
                + """
                CREATE UNIQUE INDEX ON t (a) WHERE b IS NOT NULL
                ALTER PUBLICATION p ADD TABLE t
                --
                UPDATE t SET b = NULL WHERE id = 2; UPDATE t SET a = 2 WHERE id = 1
                DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (0, 2, 'n'); UPDATE t SET b = 'm' WHERE id = 3
                UPDATE t SET a = 9 WHERE id = 0; UPDATE t SET a = 2 WHERE id = 3; UPDATE t SET a = 3 WHERE id = 0
                """);
    assertThat(transactions)
        .map(changes -> String.join("; ", changes).replaceAll(" s\\.t:d\\[.*?]", ""))
        .containsExactly(
            "U N[2, 2, NULL]; U N[1, 2, x]",
            "D K[1, NULL, NULL]; U N[3, 3, m]; I N[0, 2, n]",
            "D K[0, NULL, NULL]; D K[3, NULL, NULL]; I N[0, 3, n]; I N[3, 2, m]");
  }

  @Test
  void droppedSlicesAreNotSent() throws SQLException {
    assertThat(
            runOnMuro(
                TABLE
                    + """
                    ALTER TABLE t SET (slice_column = a, slice_bounds = '2')
                    ALTER PUBLICATION p ADD TABLE t
                    --
                    CALL muro.drop_slices('t', '2')
                    """))
        .isEmpty();
  }

  @Test
  void bulkLoadIsOneTransaction() throws Exception {
    int rowCount = 100_000;
    try (Connection connection = cluster.connect(0)) {
      prepareDatabase(connection);
      executeSql(
          connection,
          "ALTER PUBLICATION p ADD TABLES IN SCHEMA s",
          "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')",
          "BEGIN",
          "CREATE TABLE t (id int PRIMARY KEY, b text)");
      String rows =
          IntStream.range(0, rowCount)
              .mapToObj(id -> id + "\t" + "x".repeat(100) + "\n")
              .collect(Collectors.joining());
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY t FROM STDIN", new StringReader(rows));
      executeSql(connection, "COMMIT", "INSERT INTO public.marker VALUES (1)");
    }
    assertThat(readTransactions(cluster.connectWithOptions(0, PgOutputReader.OPTIONS)))
        .map(changes -> Set.copyOf(changes).size())
        .containsExactly(rowCount);
  }

  private static List<List<String>> runOnMuro(String script) throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      runScript(connection, script.replace("M: ", ""));
    }
    return readTransactions(cluster.connectWithOptions(0, PgOutputReader.OPTIONS));
  }

  private static void prepareDatabase(Connection connection) throws SQLException {
    executeSql(
        connection,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots",
        "DROP PUBLICATION IF EXISTS p",
        "DROP SCHEMA IF EXISTS s CASCADE",
        "CREATE SCHEMA s",
        "SET search_path = s",
        "CREATE TABLE IF NOT EXISTS public.marker (id int)",
        "CREATE PUBLICATION p FOR TABLE public.marker");
  }

  private static void runScript(Connection connection, String script) throws SQLException {
    prepareDatabase(connection);
    for (String line : script.lines().toList()) {
      executeSql(
          connection,
          line.equals("--")
              ? "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')"
              : line);
    }
    executeSql(connection, "INSERT INTO public.marker VALUES (1)");
  }

  /** Returns the transactions before that of the marker, and closes {@code connection}. */
  private static List<List<String>> readTransactions(Connection connection) throws SQLException {
    List<List<String>> transactions = new ArrayList<>();
    try (PgOutputReader reader = new PgOutputReader(connection, "slot", "0/0")) {
      for (List<String> changes = reader.readTransaction();
          !changes.getFirst().contains("public.marker");
          changes = reader.readTransaction()) {
        transactions.add(changes);
      }
      reader.endStream();
    }
    return transactions;
  }

  private static List<List<String>> sortChanges(List<List<String>> transactions) {
    return transactions.stream().map(changes -> changes.stream().sorted().toList()).toList();
  }
}
