package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.pgwire.engine.TransactionOptions;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLWarning;

/** pgjdbc against the server. */
class JdbcTest extends ServerFixture {
  @Test
  void rejectsInvalidCredentialsAndDatabase() {
    assertFailsWith("28P01", () -> DriverManager.getConnection(createUrl(DATABASE), USER, "wrong"));
    assertFailsWith(
        "28P01", () -> DriverManager.getConnection(createUrl(DATABASE), "other", PASSWORD));
    assertFailsWith("3D000", () -> DriverManager.getConnection(createUrl("other"), USER, PASSWORD));
  }

  @Test
  void limitsConnectionCount() throws SQLException {
    List<Connection> connections = new ArrayList<>();
    while (connections.size() < MAX_CONNECTIONS) {
      connections.add(connect(""));
    }
    assertFailsWith("53300", () -> connect(""));
    for (Connection connection : connections) {
      connection.close();
    }
  }

  @Test
  void roundTripsValuesInTextAndBinary() throws SQLException {
    List<Object> values =
        List.of(
            true,
            Integer.MIN_VALUE,
            Long.MAX_VALUE,
            1.5e-300,
            "é😀",
            new BigDecimal("0.00"),
            new BigDecimal("-0.00001200"),
            new BigDecimal("123456789012345678901234567890.5"),
            new BigDecimal("100000000"),
            LocalDate.of(1999, 12, 31),
            LocalDateTime.parse("2024-02-29T01:02:03.000004"),
            OffsetDateTime.parse("1969-07-20T20:17:40.5Z"),
            new UUID(-1, 2));
    for (String options : List.of("?binaryTransfer=false", "?prepareThreshold=-1")) {
      try (Connection connection = connect(options);
          PreparedStatement select = connection.prepareStatement("SELECT ?")) {
        for (Object value : values) {
          select.setObject(1, value);
          assertThat(readFirstRow(select).getObject(1, value.getClass())).isEqualTo(value);
        }
        select.setBytes(1, new byte[] {0, -1});
        assertThat(readFirstRow(select).getBytes(1)).containsExactly(0, -1);
        select.setFloat(1, 0.5f);
        assertThat(readFirstRow(select).getFloat(1)).isEqualTo(0.5f);
      }
    }
  }

  @Test
  void executesBatchAtomically() throws SQLException {
    try (Connection connection = connect("");
        PreparedStatement insert = connection.prepareStatement("INSERT INTO items VALUES (?, ?)")) {
      connection.setAutoCommit(false);
      for (long id = 0; id < 20_000; id++) {
        insert.setLong(1, id);
        insert.setString(2, "name");
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(20_000).containsOnly(1);
      assertThat(engine.committedRows).isEmpty();
      connection.commit();
      assertThat(engine.committedRows).hasSize(20_000);
    }
  }

  @Test
  void seesMultiStatementStringAsOneCompleteTransaction() throws SQLException {
    String sql =
        "BEGIN; INSERT INTO items VALUES (?, 'a'); INSERT INTO items VALUES (?, 'b'); COMMIT";
    try (Connection connection = connect("");
        PreparedStatement transfer = connection.prepareStatement(sql)) {
      engine.begunTransactions.clear();
      for (long id = 0; id < 20; id += 2) {
        transfer.setLong(1, id);
        transfer.setLong(2, id + 1);
        transfer.execute();
      }
      assertThat(engine.begunTransactions).hasSize(10).allMatch(TransactionOptions::mayDeferChecks);
      assertFailsWith("23505", transfer::execute);
      assertThat(engine.committedRows).hasSize(20);
    }
  }

  @Test
  void seesTransactionOfSeveralMegabytesAsComplete() throws SQLException {
    String sql = "BEGIN; INSERT INTO items VALUES (1, ?); INSERT INTO items VALUES (2, ?); COMMIT";
    try (Connection connection = connect("");
        PreparedStatement insert = connection.prepareStatement(sql)) {
      engine.begunTransactions.clear();
      insert.setString(1, "a".repeat(2 << 20));
      insert.setString(2, "b".repeat(2 << 20));
      insert.execute();
      assertThat(engine.begunTransactions).hasSize(1).allMatch(TransactionOptions::mayDeferChecks);
      assertThat(engine.committedRows).hasSize(2);
    }
  }

  @Test
  void fetchesInPartsBetweenOtherStatements() throws SQLException {
    String sql = "SELECT id FROM generate_series(1, 25) AS id";
    try (Connection connection = connect("");
        Statement cursor = connection.createStatement();
        Statement other = connection.createStatement()) {
      connection.setAutoCommit(false);
      cursor.setFetchSize(10);
      ResultSet rows = cursor.executeQuery(sql);
      while (rows.next()) {
        other.executeUpdate("INSERT INTO items VALUES (" + rows.getLong(1) + ", NULL)");
      }
      connection.setAutoCommit(true);
      assertThat(engine.committedRows).hasSize(25);
      cursor.setMaxRows(1);
      rows = cursor.executeQuery(sql);
      assertThat(List.of(rows.next(), rows.next())).containsExactly(true, false);
    }
  }

  @Test
  void copiesThroughCopyManager() throws Exception {
    String input =
        LongStream.range(0, 50_000)
            .mapToObj(id -> id + ",\"a\nb\"\n")
            .collect(Collectors.joining());
    try (Connection connection = connect("")) {
      var manager = connection.unwrap(PGConnection.class).getCopyAPI();
      assertFailsWith(
          "22P02",
          () -> manager.copyIn("COPY items FROM STDIN CSV", new StringReader("x,y\n" + input)));
      assertThat(manager.copyIn("COPY items FROM STDIN CSV", new StringReader(input)))
          .isEqualTo(50_000);
      assertThat(engine.committedRows.get(49_999L)).containsExactly(49_999L, "a\nb");
    }
  }

  @Test
  void cancelsBlockedStatement() throws SQLException {
    try (Connection connection = connect("");
        Statement statement = connection.createStatement()) {
      Thread.startVirtualThread(
          () -> {
            engine.blockedStatements.acquireUninterruptibly();
            assertThatNoException().isThrownBy(statement::cancel);
          });
      assertFailsWith("57014", () -> statement.execute("SELECT * FROM blocked"));
      assertThat(connection.isValid(0)).isTrue();
    }
  }

  @Test
  void appliesStartupOptionsAndReportsStaleReads() throws SQLException {
    try (Connection connection = connect("?options=-c%20muro.max_staleness=1min");
        Statement statement = connection.createStatement()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
      statement.execute("SELECT 1");
      assertThat((Throwable) statement.getWarnings())
          .hasMessage("stale read as of " + InMemoryEngine.STALE_TIMESTAMP);
      assertThat(((PSQLWarning) statement.getWarnings()).getServerErrorMessage().getDetail())
          .isEqualTo("The result is at most 5 ms old.");
    }
  }

  @Test
  void confirmsTheSchemaOncePerBatchAndServesNoStaleRead() throws SQLException {
    try (Connection connection = connect("?options=-c%20muro.max_staleness=1min");
        Statement statement = connection.createStatement()) {
      statement.execute("SELECT 1; SET muro.confirm_reads = on");
      assertThat(engine.confirmationCalls).isEmpty();

      statement.execute("SELECT 1; SELECT 2");
      assertThat((Throwable) statement.getWarnings()).isNull();
      statement.execute("SELECT 1; RESET muro.confirm_reads; SELECT 2");

      assertThat(engine.confirmationCalls).containsExactly("on", "refresh", "on", "refresh", "off");
    }
  }

  @Test
  void refusesToConfirmReadsAfterAnUnconfirmedQueryOfTheTransaction() throws SQLException {
    try (Connection connection = connect("");
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; SET LOCAL muro.confirm_reads = on; SELECT 1; SELECT 2; COMMIT");
      statement.execute("BEGIN; SELECT 1; SET LOCAL muro.confirm_reads = on");

      assertFailsWith("25001", () -> statement.execute("SELECT 2"));
    }
  }

  private String createUrl(String path) {
    return "jdbc:postgresql://localhost:" + server.getAddress().getPort() + "/" + path;
  }

  private Connection connect(String options) throws SQLException {
    return DriverManager.getConnection(createUrl(DATABASE + options), USER, PASSWORD);
  }

  private static ResultSet readFirstRow(PreparedStatement select) throws SQLException {
    ResultSet rows = select.executeQuery();
    assertThat(rows.next()).isTrue();
    return rows;
  }

  private static void assertFailsWith(String expectedCode, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(expectedCode));
  }
}
