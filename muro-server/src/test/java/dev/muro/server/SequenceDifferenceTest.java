package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Uses of sequences whose results must equal PostgreSQL's. */
class SequenceDifferenceTest extends ClusterTestBase {
  @Test
  void currvalOfARecreatedSequenceIsUndefined() throws SQLException {
    executeSql(
        "CREATE SEQUENCE numbers",
        "SELECT nextval('numbers')",
        "DROP SEQUENCE numbers",
        "CREATE SEQUENCE numbers");
    assertSqlState("55000", "SELECT currval('numbers')");
    assertSqlState("55000", "SELECT lastval()");
  }

  @Test
  void lastvalIgnoresSetvalOfAnotherSequenceAndOutlastsRestart() throws SQLException {
    assertThat(
            executeSql(
                "CREATE SEQUENCE taken; CREATE SEQUENCE assigned",
                "SELECT nextval('taken'), setval('assigned', 7)",
                "ALTER SEQUENCE taken RESTART 50",
                "SELECT lastval() || ' ' || currval('assigned')"))
        .containsExactly("1 7");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void undoneAlterationsRepeatNoCommittedValue(int cacheSize) throws SQLException {
    String name = "receipts_" + cacheSize;
    String take = "SELECT nextval('" + name + "')";
    String alter = "ALTER SEQUENCE " + name + " MAXVALUE 2000000000";
    List<List<String>> changes =
        List.of(
            List.of(alter),
            List.of("BEGIN", alter, take, "ROLLBACK"),
            List.of("BEGIN", alter, "SAVEPOINT s", alter, take, "ROLLBACK TO s", "COMMIT"),
            List.of("BEGIN", alter, take, "SAVEPOINT s", alter, take, "ROLLBACK"));
    executeSql("CREATE SEQUENCE " + name + " CACHE " + cacheSize);
    Random random = new Random(cacheSize);
    List<String> values = new ArrayList<>();
    try (Connection other = cluster.connect(1)) {
      for (int step = 0; step < 16; step++) {
        Connection taking = step < 4 || random.nextBoolean() ? other : connection;
        values.addAll(TestCluster.executeSql(taking, take + " FROM generate_series(1, 5)"));
        executeSql(changes.get(random.nextInt(changes.size())).toArray(String[]::new));
      }
    }
    assertThat(values).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void undoneSetvalKeepsAnotherSessionsValue(int cacheSize) throws SQLException {
    String name = "tickets_" + cacheSize;
    String take = "SELECT nextval('" + name + "')";
    executeSql("CREATE SEQUENCE " + name + " CACHE " + cacheSize);
    executeSql("BEGIN", "ALTER SEQUENCE " + name + " MAXVALUE 1000000");
    try (Connection other = cluster.connect(1)) {
      assertThat(TestCluster.executeSql(other, "SELECT setval('" + name + "', 1000)", take))
          .containsExactly("1001");
      executeSql("SELECT setval('" + name + "', 1)", "ROLLBACK");
      assertThat(Long.parseLong(TestCluster.executeSql(other, take).getFirst()))
          .isGreaterThan(1001);
    }
  }

  @Test
  void openTransactionUsesTheRestartedCounter() throws SQLException {
    executeSql(
        "CREATE SEQUENCE invoices; CREATE TABLE orders (id int)",
        "BEGIN",
        "SELECT count(*) FROM orders");
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "ALTER SEQUENCE invoices RESTART 500");
      assertThat(executeSql("SELECT nextval('invoices')")).containsExactly("500");
      executeSql("SELECT setval('invoices', 900)", "COMMIT");
      assertThat(TestCluster.executeSql(other, "SELECT nextval('invoices')"))
          .containsExactly("901");
    }
  }

  @Test
  void cleanRestartSkipsNoValue() throws Exception {
    executeSql("CREATE SEQUENCE receipts", "SELECT nextval('receipts')");
    long lastValue = 1;
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      cluster.restartNode(nodeIndex);
      cluster.awaitService(nodeIndex);

      assertThat(executeSql("SELECT nextval('receipts')"))
          .containsExactly(Long.toString(++lastValue));
    }
  }

  @Test
  void rollbackOfAnAlterationKeepsTheValuesOfOtherSessions() throws SQLException {
    executeSql(
        "CREATE SEQUENCE stubs",
        "BEGIN",
        "ALTER SEQUENCE stubs START 5",
        "SELECT nextval('stubs')");
    try (Connection other = cluster.connect(0)) {
      assertThat(TestCluster.executeSql(other, "SELECT nextval('stubs')")).containsExactly("2");
    }

    assertThat(executeSql("SELECT setval('stubs', 1)", "ROLLBACK", "SELECT nextval('stubs') > 2"))
        .containsExactly("t");
  }

  /** Another session takes values at each possible time of a migration with savepoints. */
  @Test
  void undoneAlterationsRepeatNoValue() throws SQLException {
    List<String> steps =
        List.of(
            "ALTER SEQUENCE %s MAXVALUE 100000",
            "SAVEPOINT a",
            "ALTER SEQUENCE %s MAXVALUE 200000",
            "SAVEPOINT b",
            "ALTER SEQUENCE %s START 2",
            "ROLLBACK TO b",
            "ROLLBACK TO a");
    try (Connection other = cluster.connect(0)) {
      for (int index = 0; index < 2 * steps.size(); index++) {
        String name = "vouchers" + index;
        String query = "SELECT nextval('%s') FROM generate_series(1, 3)".formatted(name);
        executeSql("CREATE SEQUENCE " + name + (index < steps.size() ? "" : " CACHE 5"));
        List<String> values = new ArrayList<>(executeSql("BEGIN", query));
        for (int step = 0; step < steps.size(); step++) {
          executeSql(steps.get(step).formatted(name));
          if (step == index % steps.size()) {
            values.addAll(TestCluster.executeSql(other, query));
          }
        }
        values.addAll(executeSql("COMMIT", query));
        values.addAll(TestCluster.executeSql(other, query));

        assertThat(values).as(name).doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void valuesAscendAcrossNodes() throws SQLException {
    executeSql("CREATE SEQUENCE turns", "SELECT nextval('turns')");
    try (Connection other = cluster.connect(0)) {
      String second = TestCluster.executeSql(other, "SELECT nextval('turns')").getFirst();
      assertThat(executeSql("SELECT nextval('turns') > " + second))
          .as("the third value")
          .containsExactly("t");
    }
  }

  @Test
  void outboxReaderMissesNoEventThatIsCommittedInTurn() throws SQLException {
    executeSql("CREATE TABLE outbox (id bigserial PRIMARY KEY, event int)");
    List<String> receivedIds = new ArrayList<>(List.of("0"));
    try (Connection first = cluster.connect(0);
        Connection second = cluster.connect(1);
        Connection third = cluster.connect(2)) {
      for (int event = 0; event < 90; event++) {
        TestCluster.executeSql(
            List.of(first, second, third).get(event % 3),
            "INSERT INTO outbox (event) VALUES (" + event + ")");
        receivedIds.addAll(
            executeSql(
                "SELECT id FROM outbox WHERE id > " + receivedIds.getLast() + " ORDER BY id"));
      }
    }

    assertThat(receivedIds)
        .isEqualTo(IntStream.rangeClosed(0, 90).mapToObj(String::valueOf).toList());
  }

  @Test
  void suspendedPortalTakesNoValueForItsLaterRows() throws SQLException {
    executeSql("CREATE SEQUENCE pages");
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement();
        Connection other = cluster.connect(0)) {
      statement.setFetchSize(2);
      statement.executeQuery("SELECT nextval('pages') FROM generate_series(1, 9)");

      assertThat(TestCluster.executeSql(other, "SELECT nextval('pages')")).containsExactly("3");
    }
  }

  @Test
  void copyNamesTheFirstInvalidLine() throws SQLException {
    executeSql("CREATE TABLE notes (id serial, body text NOT NULL, page int)");
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();

    assertThatThrownBy(
            () ->
                copies.copyIn(
                    "COPY notes (body, page) FROM STDIN CSV",
                    new StringReader("a,1\n,2\n\"c\nd\",3\ne,x\n")))
        .hasMessageContainingAll("not-null", "COPY notes, line 2");
    assertThat(executeSql("SELECT nextval('notes_id_seq')")).containsExactly("3");
  }

  @Test
  void failingInsertEvaluatesNoLaterRow() throws SQLException {
    executeSql("CREATE TABLE tickets (id serial PRIMARY KEY, seat int UNIQUE)");
    assertSqlState("23505", "INSERT INTO tickets (seat) VALUES (1), (1), (2)");
    assertThat(executeSql("SELECT lastval()"))
        .as("last value after the failure")
        .containsExactly("2");
  }

  @Test
  void failingInsertCallsSetvalForNoLaterRow() throws SQLException {
    executeSql("CREATE SEQUENCE marks", "CREATE TABLE marked (id int PRIMARY KEY, mark bigint)");
    assertSqlState(
        "23505", "INSERT INTO marked SELECT 1, setval('marks', g) FROM generate_series(1, 3) g");
    assertThat(executeSql("SELECT currval('marks')"))
        .as("value of the last setval")
        .containsExactly("2");
  }
}
