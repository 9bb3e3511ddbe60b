package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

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
  @ExpectedFailure(bug = "sequence-order-across-nodes", message = "the third value")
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
