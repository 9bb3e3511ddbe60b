package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;

/**
 * A query gives the same outcome directly, as a program in a transaction, and through operators.
 */
@Timeout(600)
class DirectQueryTest {
  private static final List<String> TABLES = List.of("kinds", "owners", "items", "events");

  /** Column types, each with an expression over the integer {@code n}. */
  private static final List<List<String>> TYPES =
      List.of(
          List.of("smallint", "n % 7 - 3"),
          List.of("bigint", "n * 1000000007::bigint"),
          List.of("numeric(12,2)", "(n - 20) * 1234.57"),
          List.of("numeric", "n * 1e20 + 0.5"),
          List.of("numeric", "(n % 3) * 0.00001"),
          List.of("text", "repeat('é', n % 5)"),
          List.of("varchar(9)", "'v' || n"),
          List.of("char(6)", "'c' || n"),
          List.of(
              "date", "CASE WHEN n % 9 = 0 THEN date 'infinity' ELSE date '1999-12-01' + n END"),
          List.of("timestamp", "timestamp '1969-12-31 23:00:00.25' + n * interval '1 hour'"),
          List.of(
              "timestamptz",
              "CASE WHEN n % 9 = 0 THEN timestamptz '-infinity' ELSE to_timestamp(n * 1e7) END"),
          List.of("boolean", "n % 2 = 0"),
          List.of("float8", "n / 3.0"),
          List.of("bytea", "decode(md5(n::text), 'hex')"),
          List.of("uuid", "md5(n::text)::uuid"),
          List.of("jsonb", "jsonb_build_object('n', n)"),
          List.of("int[]", "ARRAY[n, NULL]"),
          List.of("interval", "n * interval '25 hours'"));

  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM owners WHERE id = ?",
          "SELECT c, a, a, id, b FROM items WHERE id = ?",
          "SELECT id, b FROM items WHERE code = ? + 1000",
          "SELECT id, a FROM items WHERE id IN (?, 3, 9) AND b IS NOT NULL ORDER BY id",
          "SELECT id, 10 / (id % 4) FROM items WHERE id = ?",
          "SELECT a, c FROM items WHERE owner = ? % 9 ORDER BY code DESC",
          "SELECT * FROM events WHERE item = ? AND number = 2",
          "SELECT a, b, c FROM events WHERE item = ? ORDER BY moment DESC LIMIT 3",
          "SELECT moment, number FROM events WHERE item = ? AND moment > 40 ORDER BY moment LIMIT 2 OFFSET 1",
          "SELECT number, b FROM events WHERE item = 5 ORDER BY number LIMIT ? % 5 - 1",
          "SELECT number FROM events WHERE item = ? AND a IS NULL ORDER BY number LIMIT 1",
          "SELECT o.a, i.id, i.b, k.c FROM owners o JOIN items i ON i.owner = o.id JOIN kinds k ON k.id = i.kind WHERE o.id = ? % 9 ORDER BY i.id",
          "SELECT i.a, k.a, k.id FROM items i LEFT JOIN kinds k ON k.id = i.kind AND k.id < i.owner WHERE i.id = ?",
          "SELECT i.c, e.c FROM items i JOIN events e ON e.item = i.id WHERE i.code = ? + 1000 ORDER BY e.number",
          "SELECT b FROM items i WHERE id = ? AND NOT EXISTS (SELECT FROM events WHERE item = i.id AND number > 4)");

  private static TestCluster cluster;

  private enum Route {
    DIRECT,
    PROGRAM,
    BLOCK,
    OPERATORS
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("muro.directQuerySeeds", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void allRoutesAgreeAcrossLayoutsAndSchemaChanges(int seed) throws Exception {
    Random random = new Random(seed);
    try (Connection admin = cluster.connect(0);
        Connection client = cluster.connect(0)) {
      // Named statements with binary results, or unnamed ones with text.
      client.unwrap(PGConnection.class).setPrepareThreshold(seed % 2 == 0 ? 1 : 0);
      createTables(admin, random);
      long initialCount = countDirectQueries();
      for (int phase = 0; phase < 4; phase++) {
        TestCluster.executeSql(
            client,
            "DEALLOCATE ALL",
            "SET TimeZone = '" + (random.nextBoolean() ? "Asia/Kolkata" : "UTC") + "'");
        for (int index = 0; index < 10 * QUERIES.size(); index++) {
          String sql = QUERIES.get(index % QUERIES.size());
          Integer key = random.nextInt(20) == 0 ? null : Integer.valueOf(random.nextInt(44));
          assertThat(
                  List.of(
                      runQuery(client, Route.DIRECT, sql, key),
                      runQuery(client, Route.PROGRAM, sql, key),
                      runQuery(client, Route.BLOCK, sql, key)))
              .as("%s with %s in phase %d", sql, key, phase)
              .containsOnly(runQuery(client, Route.OPERATORS, sql, key));
        }
        changeTables(admin, random, phase);
      }
      assertThat(countDirectQueries() - initialCount).isGreaterThan(100);
    }
  }

  /** Parent n has up to n notes, with ties and NULLs in both keys. Those of parent 9 are wide. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void firstRowsOfAParentFollowItsWrites(int seed) throws Exception {
    Random random = new Random(seed);
    List<String> queries =
        Stream.of(
                "body, rank, id FROM notes WHERE parent = ? ORDER BY rank, id LIMIT 5",
                "body FROM notes WHERE parent = ? ORDER BY rank DESC, id DESC LIMIT 3",
                "id, parent FROM notes WHERE parent = ? ORDER BY rank DESC, id DESC LIMIT 2 OFFSET 2",
                "rank FROM notes WHERE parent = ? AND id % 2 = 0 ORDER BY rank DESC, id DESC LIMIT 2",
                "body, label FROM notes WHERE parent = ? ORDER BY label DESC, rank, id LIMIT 5",
                "rank FROM notes WHERE parent = ? ORDER BY label, rank DESC, id DESC LIMIT 5",
                "label, id FROM notes WHERE parent = ? ORDER BY label, rank DESC, id DESC LIMIT 4",
                "body, rank FROM notes WHERE parent = ? ORDER BY id DESC LIMIT 4")
            .map("SELECT "::concat)
            .toList();
    try (Connection admin = cluster.connect(0);
        Connection client = cluster.connect(0)) {
      TestCluster.executeSql(
          admin,
          "DROP TABLE IF EXISTS notes, parents",
          "CREATE TABLE parents (id int PRIMARY KEY)",
          "CREATE TABLE notes (parent int NOT NULL %s, id int, rank numeric, label text, body text, PRIMARY KEY (parent, id))"
              .formatted(seed % 2 == 0 ? "REFERENCES parents" : ""),
          "CREATE INDEX ON notes (parent, rank)",
          "CREATE INDEX ON notes (parent, label DESC, rank)",
          "INSERT INTO parents SELECT generate_series(0, 11)");
      for (int step = 0; step < 60; step++) {
        if (step == 30) {
          TestCluster.executeSql(
              admin, "ALTER TABLE notes SET (slice_column = rank, slice_bounds = '0.5, 1.2, 2')");
        }
        TestCluster.executeSql(
            admin,
            """
            INSERT INTO notes SELECT p, n, nullif((n * 7 + %1$d) %% 5, 3) * 0.50, nullif('l' || (n + %1$d) %% 4, 'l1'),
              repeat('b' || %1$d, CASE WHEN p = 9 THEN 600 ELSE 1 END)
            FROM generate_series(1, 11) p, generate_series(1, p) n WHERE (p + n) %% 3 = %1$d %% 3
            ON CONFLICT (parent, id) DO UPDATE SET rank = excluded.rank, body = excluded.body
            """
                .formatted(random.nextInt(100)),
            "DELETE FROM notes WHERE (parent + id) % 7 = " + random.nextInt(7));
        int parent = random.nextInt(12);
        for (String sql : queries) {
          assertThat(runQuery(client, Route.values()[step % 3], sql, parent))
              .as("%s with %d in step %d", sql, parent, step)
              .isEqualTo(runQuery(client, Route.OPERATORS, sql, parent));
        }
      }
    }
    assertThat(readCounter("muro_tail_reads_total")).isGreaterThan(100);
  }

  /** A row is in a slice that covers its key, or has a directory entry, which can be stale. */
  @Test
  void keysAreFoundInSlicesOfEveryState() throws Exception {
    try (Connection client = cluster.connect(0)) {
      TestCluster.executeSql(
          client,
          "CREATE TABLE trips (id int PRIMARY KEY, day int NOT NULL, note text)",
          "ALTER TABLE trips SET (column_groups = note, slice_column = day, slice_bounds = '10, 20, 30')",
          "INSERT INTO trips SELECT n, n / 2, nullif('n' || n % 3, 'n0') FROM generate_series(0, 78, 2) n");
      for (String change :
          List.of(
              "SELECT 1",
              "CALL muro.close_slices('trips')",
              "INSERT INTO trips VALUES (5, 25, 'late'), (45, 3, NULL), (79, 15, 'early')",
              "CALL muro.drop_slices('trips', 10)")) {
        TestCluster.executeSql(client, change);
        long initialCount = countDirectQueries();
        for (int id = 0; id < 81; id++) {
          String sql =
              id % 4 == 0
                  ? "SELECT day FROM trips WHERE id = ?"
                  : "SELECT * FROM trips WHERE id IN (?, 5, 30, 79) ORDER BY id";
          assertThat(runQuery(client, Route.DIRECT, sql, id))
              .as("%s with %d after %s", sql, id, change)
              .isEqualTo(runQuery(client, Route.OPERATORS, sql, id));
        }
        assertThat(countDirectQueries() - initialCount).as(change).isGreaterThan(40);
      }
    }
  }

  /** Key spaces hold copies of other slices' rows during these rewrites. */
  @Test
  void tailsAnswerWhileTheSliceBoundsChange() throws Exception {
    Random random = new Random(1);
    try (Connection admin = cluster.connect(0);
        Connection client = cluster.connect(0)) {
      TestCluster.executeSql(
          admin,
          "CREATE TABLE visits (place int, id int, day int NOT NULL, PRIMARY KEY (place, id))",
          "CREATE INDEX ON visits (place, day)",
          "ALTER TABLE visits SET (slice_column = day, slice_bounds = '10, 20')",
          "INSERT INTO visits SELECT n % 7, n, n * 11 % 30 FROM generate_series(0, 41) n");
      for (String bounds : List.of("5, 10, 20, 25", "20")) {
        String change = "ALTER TABLE visits SET (slice_bounds = '%s')".formatted(bounds);
        FutureTask<?> rewrite = new FutureTask<>(() -> TestCluster.executeSql(admin, change));
        Thread.startVirtualThread(rewrite);
        long initialCount = readCounter("muro_tail_reads_total");
        int readCount = 0;
        for (; !rewrite.isDone(); readCount++) {
          int id = random.nextInt(42);
          if (readCount % 8 == 7) {
            TestCluster.executeSql(
                client,
                "UPDATE visits SET day = %d WHERE place = %d AND id = %d"
                    .formatted(random.nextInt(30), id % 7, id));
          }
          String sql =
              "SELECT id, day FROM visits WHERE place = ? ORDER BY day %1$s, id %1$s LIMIT 4"
                  .formatted(readCount % 2 == 0 ? "ASC" : "DESC");
          assertThat(runQuery(client, Route.DIRECT, sql, id % 7))
              .as("%s with %d during %s", sql, id % 7, change)
              .isEqualTo(runQuery(client, Route.OPERATORS, sql, id % 7));
        }
        rewrite.get();
        assertThat(readCounter("muro_tail_reads_total") - initialCount)
            .as("tail reads among %d", readCount)
            .isGreaterThanOrEqualTo(readCount / 2);
      }
    }
  }

  /** The reference reads the rows, since its condition is no key of an index. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void includedColumnsFollowWritesAndSchemaChanges(int seed) throws Exception {
    Random random = new Random(seed);
    List<String> changes =
        List.of(
            "UPDATE events SET a = (SELECT a FROM events WHERE item = 3 AND number = 1) WHERE number = 2",
            "UPDATE events SET amount = amount + 0.250 WHERE item = 5 AND number = 1",
            "ALTER TABLE events SET (column_groups = 'a; c')",
            "UPDATE events SET moment = moment + 1, b = NULL WHERE item % 2 = 1",
            "UPDATE events SET a = NULL WHERE number = 3",
            "UPDATE items SET owner = (owner + 1) % 8",
            "ALTER TABLE events ALTER amount TYPE numeric(12, 1)",
            "ALTER TABLE events SET (slice_column = moment, slice_bounds = '90, 180')",
            "INSERT INTO events (item, number, moment, amount) SELECT id, 900, id * 5, id FROM items",
            "UPDATE events SET amount = -amount, moment = 200 - moment WHERE number = 900",
            "ALTER TABLE events SET (clustering_path = '')",
            "REINDEX TABLE events");
    List<String> queries =
        List.of(
            "SELECT item, number, a, amount FROM events WHERE item%s = ? ORDER BY moment DESC, number DESC LIMIT 3",
            "SELECT a, moment FROM events WHERE item%s = ? AND moment > 40 ORDER BY moment, number",
            "SELECT a, c FROM events WHERE item%s = ? ORDER BY moment, number LIMIT 4",
            "SELECT amount, b, item, number FROM events WHERE amount%s = ? ORDER BY item, number");
    try (Connection admin = cluster.connect(0);
        Connection client = cluster.connect(0)) {
      client.unwrap(PGConnection.class).setPrepareThreshold(0);
      createTables(admin, random);
      TestCluster.executeSql(
          admin,
          "DROP INDEX events_item_moment_idx",
          "ALTER TABLE events ADD amount numeric",
          "UPDATE events SET amount = number * 1.00",
          "CREATE INDEX ON events (item, moment) INCLUDE (a, amount)",
          "CREATE INDEX ON events (amount) INCLUDE (b)");
      for (String change : changes) {
        TestCluster.executeSql(admin, change);
        for (String query : queries) {
          int key = random.nextBoolean() ? 5 : random.nextInt(4);
          String expected = runQuery(client, Route.OPERATORS, query.formatted(" + 0"), key);
          assertThat(expected).startsWith("[");
          for (Route route : Route.values()) {
            assertThat(runQuery(client, route, query.formatted(""), key))
                .as("%s with %d by %s after %s", query, key, route, change)
                .isEqualTo(expected);
          }
        }
      }
    }
  }

  @Test
  void preparedStatementFollowsSchemaChangesAndSettings() throws Exception {
    try (Connection admin = cluster.connect(0);
        Connection client = cluster.connect(0)) {
      client.unwrap(PGConnection.class).setPrepareThreshold(1);
      TestCluster.executeSql(
          admin,
          "CREATE TABLE fees (id int PRIMARY KEY, low int, high int)",
          "INSERT INTO fees VALUES (1, 5, 9)",
          "CREATE VIEW current_fees AS SELECT id, low AS fee FROM fees");
      String sql = "SELECT fee FROM current_fees WHERE id = ?";
      waitUntilDirect(client, sql);

      TestCluster.executeSql(
          admin, "CREATE OR REPLACE VIEW current_fees AS SELECT id, high AS fee FROM fees");
      assertThat(runQuery(client, Route.DIRECT, sql, 1)).isEqualTo("[[9]]");

      for (String setting : List.of("muro.confirm_reads = on", "muro.max_staleness = '1min'")) {
        waitUntilDirect(client, sql);
        long directCount = countDirectQueries();
        TestCluster.executeSql(client, "SET " + setting);
        assertThat(runQuery(client, Route.DIRECT, sql, 1)).isEqualTo("[[9]]");
        assertThat(countDirectQueries()).as(setting).isEqualTo(directCount);
        TestCluster.executeSql(client, "RESET ALL");
      }

      TestCluster.executeSql(admin, "TRUNCATE fees");
      assertThat(runQuery(client, Route.DIRECT, sql, 1)).isEqualTo("[]");
      TestCluster.executeSql(client, "SELECT set_config('search_path', 'pg_catalog', false)");
      assertThat(runQuery(client, Route.DIRECT, sql, 1)).isEqualTo("42P01");
    }
  }

  @Test
  void idleCancellationIsIgnoredAndTerminationIsNot() throws Exception {
    try (Connection admin = cluster.connect(0);
        Connection client = cluster.connect(0)) {
      TestCluster.executeSql(
          admin, "CREATE TABLE flags (id int PRIMARY KEY)", "INSERT INTO flags VALUES (1)");
      String sql = "SELECT id FROM flags WHERE id = ?";
      waitUntilDirect(client, sql);
      PGConnection session = client.unwrap(PGConnection.class);

      session.cancelQuery();
      assertThat(runQuery(client, Route.DIRECT, sql, 1)).isEqualTo("[[1]]");
      assertThat(
              TestCluster.executeSql(
                  admin,
                  "SELECT state, query, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = "
                      + session.getBackendPID()))
          .containsExactly("idle|SELECT id FROM flags WHERE id = $1|t");
      assertThat(runQuery(client, Route.DIRECT, sql, 1)).isIn("57P01", "08006");
    }
  }

  @Test
  void revokedPrivilegeEndsDirectQueries() throws Exception {
    try (Connection admin = cluster.connect(0);
        Connection client = cluster.connect(0)) {
      client.unwrap(PGConnection.class).setPrepareThreshold(1);
      TestCluster.executeSql(
          admin,
          "CREATE TABLE pins (id int PRIMARY KEY)",
          "CREATE ROLE clerk",
          "GRANT SELECT ON pins TO clerk");
      TestCluster.executeSql(client, "SET ROLE clerk");
      String sql = "SELECT id FROM pins WHERE id = ?";
      waitUntilDirect(client, sql);

      TestCluster.executeSql(admin, "REVOKE SELECT ON pins FROM clerk");

      for (int attempt = 0; attempt < 3; attempt++) {
        assertThat(runQuery(client, Route.DIRECT, sql, 1)).isEqualTo("42501");
      }
    }
  }

  /** The first executions may precede the catalog's lease. */
  private static void waitUntilDirect(Connection client, String sql) throws Exception {
    for (long initialCount = countDirectQueries(); countDirectQueries() == initialCount; ) {
      runQuery(client, Route.DIRECT, sql, 1);
    }
  }

  private static void createTables(Connection admin, Random random) throws SQLException {
    TestCluster.executeSql(admin, "DROP TABLE IF EXISTS events, items, owners, kinds");
    createTable(admin, random, "kinds", "id int PRIMARY KEY", "n", 4);
    createTable(admin, random, "owners", "id int PRIMARY KEY", "n", 8);
    createTable(
        admin,
        random,
        "items",
        "id int PRIMARY KEY, owner int NOT NULL REFERENCES owners, kind int, code int UNIQUE",
        "n, n % 8, nullif(n % 6, 5), 1040 - n",
        40);
    createTable(
        admin,
        random,
        "events",
        "item int NOT NULL REFERENCES items, number int, moment int, PRIMARY KEY (item, number)",
        "CASE WHEN n < 200 THEN n % 37 ELSE 38 END, CASE WHEN n < 200 THEN n / 37 ELSE n END, n * 7 % 281",
        280);
    TestCluster.executeSql(
        admin, "CREATE INDEX ON items (owner)", "CREATE INDEX ON events (item, moment)");
  }

  private static void createTable(
      Connection admin, Random random, String name, String keys, String keyValues, int rowCount)
      throws SQLException {
    StringBuilder columns = new StringBuilder(keys);
    StringBuilder values = new StringBuilder(keyValues);
    for (String column : List.of("a", "b", "c")) {
      List<String> type = TYPES.get(random.nextInt(TYPES.size()));
      columns.append(", %s %s".formatted(column, type.getFirst()));
      values.append(
          ", CASE WHEN n %% 5 <> %d THEN %s END".formatted(random.nextInt(5), type.getLast()));
    }
    TestCluster.executeSql(
        admin,
        "CREATE TABLE %s (%s)".formatted(name, columns),
        "INSERT INTO %s SELECT %s FROM generate_series(0, %d) n"
            .formatted(name, values, rowCount - 1));
  }

  /** Makes hints wrong, leaves rows without a new column, and changes a table's layout. */
  private static void changeTables(Connection admin, Random random, int phase) throws SQLException {
    String table = TABLES.get(random.nextInt(TABLES.size()));
    TestCluster.executeSql(
        admin,
        "UPDATE items SET owner = (owner + 1) % 8 WHERE id % 5 = " + phase,
        "DELETE FROM events WHERE item = %d; DELETE FROM items WHERE id = %1$d"
            .formatted(random.nextInt(40)),
        "ALTER TABLE %s ADD added%d text".formatted(table, phase));
    new RandomLayouts(cluster.getNode(0), admin, random)
        .fragmentTable(
            cluster
                .getNode(0)
                .getCatalog()
                .findTable(TABLES.get((phase + 2) % TABLES.size()))
                .orElseThrow());
    if (phase == 2) {
      TestCluster.executeSql(
          admin,
          "ALTER TABLE events SET (column_groups = 'b', slice_column = moment, slice_bounds = '90, 180')");
    }
  }

  /** Returns the rows or the SQLSTATE. */
  private static String runQuery(Connection client, Route route, String sql, @Nullable Integer key)
      throws SQLException {
    boolean isBlock = route == Route.BLOCK || route == Route.OPERATORS;
    client.setAutoCommit(!isBlock);
    if (route == Route.OPERATORS) {
      // A block that begins with a query of the catalog has no guarded snapshot, and runs no
      // program.
      TestCluster.executeSql(client, "SELECT 1 FROM pg_am");
    }
    try (PreparedStatement query = client.prepareStatement(sql)) {
      // A row limit in the Execute message needs a portal.
      query.setMaxRows(route == Route.PROGRAM ? 1000 : 0);
      query.setObject(1, key, Types.INTEGER);
      ResultSet result = query.executeQuery();
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(new ArrayList<>());
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          rows.getLast()
              .add(
                  switch (result.getObject(column)) {
                    case null -> "NULL";
                    case byte[] bytes -> Arrays.toString(bytes);
                    case Array array -> Arrays.toString((Object[]) array.getArray());
                    case Object value -> value.toString();
                  });
        }
      }
      return rows.toString();
    } catch (SQLException e) {
      return e.getSQLState();
    } finally {
      if (isBlock) {
        client.rollback();
        client.setAutoCommit(true);
      }
    }
  }

  private static long countDirectQueries() throws Exception {
    return readCounter("muro_direct_queries_total");
  }

  private static long readCounter(String name) throws Exception {
    try (InputStream page =
        URI.create("http://127.0.0.1:" + cluster.getHttpPort(0) + "/metrics")
            .toURL()
            .openStream()) {
      return new String(page.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(name))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }
}
