package dev.muro.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Each test asks a node process for more than its heap of 400 MiB. */
@Timeout(300)
class MemoryLimitTest {
  private static final String OUT_OF_MEMORY = "SQLSTATE 53200";

  @TempDir private static Path directory;
  private static ClusterDescription cluster;

  private final List<Connection> connections = new ArrayList<>();

  @BeforeAll
  static void startNode() throws IOException {
    Files.createFile(new ClusterDirectory(directory).getSmallNodesFile());
    runClusterCommand("start", "--sites=1", "--base-port=" + ClusterCommandTest.findBasePort());
    cluster = LocalCluster.open(ClusterDirectory.of(directory)).getDescription();
  }

  @AfterAll
  static void stopNode() {
    runClusterCommand("stop");
  }

  /** Also fails if the node has ended. */
  @AfterEach
  @Timeout(120)
  void awaitEmptyLedger() throws Exception {
    for (Connection connection : connections) {
      connection.close();
    }
    try (Connection connection = connect()) {
      // A large message waits until the node has found its heap free again.
      assertThat(execute(connection, "SELECT length('" + "x".repeat(100_000) + "')"))
          .isEqualTo("1 rows");
    }
    while (!fetchReservations().stream().allMatch(line -> line.endsWith(" 0.0"))) {
      Thread.sleep(50);
    }
    assertThat(fetchReservations()).isNotEmpty();
  }

  @Test
  void concurrentRangeReadsWaitForMemory() throws Exception {
    createTable("scanned", 2000);
    assertThat(runConcurrently(100, _ -> "SELECT * FROM scanned")).containsOnly("2000 rows");
  }

  @Test
  void abandonedCursorsLeaveRoomForPointReads() throws Exception {
    createTable("paged", 2000);
    for (int index = 0; index < 40; index++) {
      Connection connection = connect();
      connection.setReadOnly(true);
      connection.setAutoCommit(false);
      Statement statement = connection.createStatement();
      statement.setFetchSize(1);
      assertThat(statement.executeQuery("SELECT *, upper(document) FROM paged").next()).isTrue();
    }
    assertThat(execute(connect(), "SELECT * FROM paged WHERE id = 1")).isEqualTo("1 rows");
  }

  @Test
  void openTransactionsSpillAndStillCommit() throws Exception {
    createTable("buffered", 0);
    for (int index = 0; index < 70; index++) {
      Connection connection = connect();
      connection.setAutoCommit(false);
      assertThat(execute(connection, formatInsert("buffered", index, 2000))).isEqualTo("2000 rows");
    }
    connections.getLast().commit();
    assertThat(execute(connect(), "SELECT id FROM buffered")).isEqualTo("2000 rows");
  }

  @Test
  void concurrentLargeCommitsAreAppliedWholeOrRefused() throws Exception {
    createTable("loaded", 0);
    List<String> results = runConcurrently(80, index -> formatInsert("loaded", index, 1000));
    results.removeIf(OUT_OF_MEMORY::equals);
    assertThat(results).containsOnly("1000 rows");
    assertThat(execute(connect(), "SELECT id FROM loaded"))
        .isEqualTo(1000 * results.size() + " rows");
  }

  @Test
  void idleTransactionsRetainNoUsedParameters() throws Exception {
    createTable("compared", 1);
    for (int index = 0; index < 40; index++) {
      Connection connection = connect();
      connection.setAutoCommit(false);
      PreparedStatement query =
          connection.prepareStatement("SELECT id FROM compared WHERE id = 1 AND document <> ?");
      query.setString(1, "x".repeat(8_000_000));
      assertThat(query.executeQuery().next()).isTrue();
    }
  }

  @Test
  void largeMessagesWaitForMemory() throws Exception {
    String sql = "SELECT length('" + "x".repeat(12_000_000) + "')";
    assertThat(runConcurrently(24, _ -> sql)).containsOnly("1 rows");
  }

  @Test
  void duplicateKeysRetainNoStoredRows() throws Exception {
    createTable("wide", 230);
    Connection connection = connect();
    for (int id = 231; id <= 340; id++) {
      assertThat(execute(connection, "INSERT INTO wide VALUES (" + id + ", repeat('x', 3900000))"))
          .isEqualTo("1 rows");
    }
    String insert = "INSERT INTO wide SELECT n, '' FROM generate_series(-159, 340) n";
    assertThat(execute(connection, insert)).isEqualTo("SQLSTATE 23505");
    connection.setAutoCommit(false);
    assertThat(execute(connection, insert)).isEqualTo("SQLSTATE 23505");
    connection.rollback();
    assertThat(execute(connect(), insert + " ON CONFLICT DO NOTHING"))
        .isIn("160 rows", OUT_OF_MEMORY);
    assertThat(execute(connect(), "DROP TABLE wide")).isEqualTo("0 rows");
  }

  @Test
  void idleSessionsRetainNoLargeSyntaxTrees() throws Exception {
    String sql = "SELECT random() IN (" + "1, ".repeat(100_000) + "2)";
    assertThat(runConcurrently(16, _ -> sql)).containsOnly("1 rows");
    try (PreparedStatement reused = connect().prepareStatement(sql)) {
      for (int execution = 0; execution < 7; execution++) {
        assertThat(reused.executeQuery().next()).isTrue();
      }
    }
  }

  @Test
  void preparedStatementsAreLimitedTogether() throws Exception {
    Connection connection = connect();
    connection.unwrap(PGConnection.class).setPrepareThreshold(1);
    String sql = "SELECT " + "random() + 1, ".repeat(1000);
    List<PreparedStatement> statements = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              while (statements.size() < 10_000) {
                statements.add(connection.prepareStatement(sql + statements.size()));
                statements.getLast().executeQuery().close();
              }
            })
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("53200"));
  }

  /** %d is the number of the repetition, and %s a literal of 2 MB. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE c%d CURSOR FOR SELECT rpad('a' || n, 300), rpad('b' || n, 300), rpad('c' || n, 300) FROM generate_series(1, 9999) n; FETCH c%<d",
        "DECLARE c%d CURSOR FOR SELECT length(random() || '%s')",
        "DECLARE c%d CURSOR WITH HOLD FOR SELECT length(random() || '%s'); COMMIT",
      })
  void cursorsAreLimitedTogether(String template) throws Exception {
    Connection connection = connect();
    connection.setAutoCommit(false);
    String literal = "x".repeat(2_000_000);

    repeatUntilRefused(connection, 900, index -> template.formatted(index, literal));
  }

  @Test
  void fewCursorsOfManySessionsAreLimitedTogether() throws Exception {
    String query =
        IntStream.range(0, 30)
            .mapToObj(column -> "n + " + column)
            .collect(Collectors.joining(", ", "SELECT ", " FROM generate_series(1000, 9999) n"));
    String result = "";
    for (int index = 0; index < 1200 && !result.startsWith("SQLSTATE"); index++) {
      if (index % 4 == 0) {
        connect().setAutoCommit(false);
      }
      result =
          execute(
              connections.getLast(),
              "DECLARE c%d CURSOR FOR %s; FETCH c%1$d".formatted(index, query));
    }

    assertThat(result).isEqualTo(OUT_OF_MEMORY);
  }

  @Test
  void heldCursorsRetainNoParameters() throws Exception {
    Connection connection = connect();
    String value = "x".repeat(4_000_000);
    for (int index = 0; index < 120; index++) {
      try (PreparedStatement declaration =
          connection.prepareStatement(
              "DECLARE c" + index + " CURSOR WITH HOLD FOR SELECT length(?)")) {
        declaration.setString(1, value);
        declaration.execute();
      }
    }

    assertThat(execute(connection, "FETCH c0")).isEqualTo("1 rows");
  }

  @Test
  void settingsUnderSavepointsAreLimitedTogether() throws Exception {
    Connection connection = connect();
    connection.setAutoCommit(false);
    execute(
        connection,
        "SELECT set_config('app.name_' || n, '', false) FROM generate_series(1, 900) n");

    repeatUntilRefused(connection, 900, _ -> "SAVEPOINT a; SET app.name_1 = 1;".repeat(100));
  }

  /** Asserts that one of the statements gets 53200, and that another session then gets its rows. */
  private void repeatUntilRefused(
      Connection connection, int maxCount, IntFunction<String> statements) throws Exception {
    String result = "";
    for (int index = 0; index < maxCount && !result.startsWith("SQLSTATE"); index++) {
      result = execute(connection, statements.apply(index));
    }

    assertThat(result).isEqualTo(OUT_OF_MEMORY);
    assertThat(execute(connect(), "SELECT generate_series(1, 100)")).isEqualTo("100 rows");
  }

  @Test
  void readSetsAreLimitedTogether() throws Exception {
    createTable("locked", 0);
    List<String> results = new ArrayList<>();
    String idleQuery = "SELECT 1 FROM pg_stat_activity WHERE state = 'idle in transaction'";
    // Either the leader's limit refuses the newest session, or a wait for memory ends idle ones.
    while (results.size() < 200
        && !results.contains(OUT_OF_MEMORY)
        && execute(connections.getFirst(), idleQuery).equals(results.size() + " rows")) {
      Connection connection = connect();
      connection.setAutoCommit(false);
      String keys =
          IntStream.range(0, 15_000)
              .mapToObj(key -> Integer.toString(15_000 * results.size() + key))
              .collect(Collectors.joining(","));
      results.add(execute(connection, "DELETE FROM locked WHERE id = ANY ('{" + keys + "}')"));
    }
    for (Connection connection : connections.subList(1, connections.size())) {
      results.add(execute(connection, "ROLLBACK"));
    }
    assertThat(results).containsOnly("0 rows", OUT_OF_MEMORY);
  }

  @Test
  void computedValuesBeyondTheHeapAreRefused() throws Exception {
    String arguments =
        IntStream.range(0, 100)
            .mapToObj(index -> "repeat('x', 8000000 + n)")
            .collect(Collectors.joining(", "));
    Connection connection = connect();
    assertThat(
            execute(
                connection,
                "SELECT cardinality(ARRAY[" + arguments + "]) FROM generate_series(1, 2) n"))
        .isEqualTo(OUT_OF_MEMORY);
    assertThat(execute(connection, "SELECT repeat('y', 8000000)")).isEqualTo("1 rows");
  }

  @Test
  void arrayTextOfEverySizeIsAnsweredOrRefused() throws Exception {
    Connection connection = connect();
    String sql =
        "SELECT 1 FROM generate_series(1, %d)"
            + " HAVING length(array_agg(repeat('x', 1048576))::text) = %d";
    assertThat(
            IntStream.of(17, 50, 80, 130, 250, 500, 2000)
                .mapToObj(
                    count -> execute(connection, sql.formatted(count, count * 1_048_577L + 1))))
        .startsWith("1 rows")
        .isSubsetOf("1 rows", OUT_OF_MEMORY, "SQLSTATE 54000");
  }

  @Test
  void columnsThatShareAValueAreNotSpilledBeyondTheHeap() throws Exception {
    createTable("repeated", 1);
    Connection connection = connect();
    assertThat(execute(connection, "UPDATE repeated SET document = repeat('x', 3200000)"))
        .isEqualTo("1 rows");
    String columns = "id" + ", document".repeat(200);
    String query = "SELECT " + columns + " FROM repeated";
    for (String sql :
        List.of(
            "UPDATE repeated SET document = document RETURNING " + columns,
            query + " UNION ALL " + query + " ORDER BY 2")) {
      assertThat(execute(connection, sql)).isEqualTo(OUT_OF_MEMORY);
    }
  }

  @Test
  void largeResultsWaitForMemoryOrAreRefused() throws Exception {
    assertThat(runConcurrently(30, _ -> "SELECT repeat('x', 8000000 + (random() * 9)::int)"))
        .contains("1 rows")
        .isSubsetOf("1 rows", OUT_OF_MEMORY);
  }

  @Test
  void cachedStatementsRetainNoComputedValues() throws Exception {
    Connection connection = connect();
    for (int index = 0; index < 100; index++) {
      assertThat(execute(connection, "SELECT length(repeat('x', 5000000) || random()), " + index))
          .isEqualTo("1 rows");
    }
  }

  @Test
  void cachedStatementsRetainNoOldCatalogs() throws Exception {
    Connection connection = connect();
    String definition = " (note text DEFAULT '" + "x".repeat(15_000) + "')";
    List<String> names = IntStream.range(0, 250).mapToObj(index -> "created" + index).toList();
    for (String name : names) {
      assertThat(execute(connection, "CREATE TABLE " + name + definition)).isEqualTo("0 rows");
    }
    assertThat(execute(connection, "DROP TABLE " + String.join(", ", names))).isEqualTo("0 rows");
  }

  private void createTable(String name, int rowCount) throws SQLException {
    Connection connection = connect();
    execute(connection, "CREATE TABLE " + name + " (id int PRIMARY KEY, document text)");
    assertThat(execute(connection, formatInsert(name, 0, rowCount))).isEqualTo(rowCount + " rows");
  }

  private static String formatInsert(String tableName, int batchIndex, int rowCount) {
    return "INSERT INTO %s SELECT %d + n, repeat('x', 2900) FROM generate_series(1, %d) n"
        .formatted(tableName, batchIndex * rowCount, rowCount);
  }

  private List<String> runConcurrently(int clientCount, IntFunction<String> statements)
      throws Exception {
    List<Future<String>> futures = new ArrayList<>();
    List<Connection> clients = new ArrayList<>();
    while (clients.size() < clientCount) {
      clients.add(connect());
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Connection client : clients) {
        String sql = statements.apply(futures.size());
        futures.add(executor.submit(() -> execute(client, sql)));
      }
    }
    return futures.stream().map(Future::resultNow).collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns the row count or the SQLSTATE. */
  private static String execute(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (!statement.execute(sql)) {
        return statement.getUpdateCount() + " rows";
      }
      int rowCount = 0;
      for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
        rowCount++;
      }
      return rowCount + " rows";
    } catch (SQLException e) {
      return "SQLSTATE " + e.getSQLState();
    }
  }

  private Connection connect() throws SQLException {
    connections.add(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:"
                + cluster.listNodes().getFirst().sqlPort()
                + "/muro?sslmode=disable",
            cluster.user(),
            cluster.password()));
    return connections.getLast();
  }

  private static List<String> fetchReservations() throws IOException {
    URI uri =
        URI.create("http://127.0.0.1:" + cluster.listNodes().getFirst().httpPort() + "/metrics");
    try (InputStream body = uri.toURL().openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("muro_reserved_memory_bytes"))
          .toList();
    }
  }

  private static void runClusterCommand(String command, String... options) {
    List<String> line = new ArrayList<>(List.of("cluster", command, "--dir=" + directory));
    line.addAll(List.of(options));
    assertThat(Main.createCommandLine().execute(line.toArray(String[]::new))).isZero();
  }
}
