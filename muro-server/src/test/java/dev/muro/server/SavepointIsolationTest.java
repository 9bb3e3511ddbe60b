package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The outcome of a delta is a read, which must stay valid after a savepoint undoes the delta. */
class SavepointIsolationTest extends ClusterTestBase {
  private static final String DEBIT = "UPDATE tills SET cash = cash - 100 WHERE id = 1";

  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS tills, outcomes",
        "CREATE TABLE tills (id int PRIMARY KEY, cash int CHECK (cash >= 0))",
        "CREATE TABLE outcomes (outcome text PRIMARY KEY)");
  }

  @ParameterizedTest
  @CsvSource({"50, '', 23514, 500", "50, AND cash >= 100, 0, 500", "500, AND cash >= 100, 1, 50"})
  void writeSkewThroughAnUndoneDeltaFails(
      int initialCash, String condition, String expectedOutcome, int laterCash)
      throws SQLException {
    executeSql("INSERT INTO tills VALUES (1, " + initialCash + ")");
    try (Connection older = cluster.connect(3)) {
      assertThat(TestCluster.executeSql(older, "BEGIN", "SELECT * FROM outcomes FOR SHARE"))
          .isEmpty();
      executeSql("BEGIN", "SAVEPOINT attempt");
      assertThat(executeForOutcome(DEBIT + " " + condition)).isEqualTo(expectedOutcome);
      executeSql("ROLLBACK TO attempt");
      TestCluster.executeSql(
          older, "UPDATE tills SET cash = " + laterCash + " WHERE id = 1", "COMMIT");
    }
    assertSqlState("40001", "INSERT INTO outcomes VALUES ('" + expectedOutcome + "'); COMMIT");
    assertThat(executeSql("ROLLBACK", "SELECT * FROM outcomes FOR UPDATE")).isEmpty();
  }

  @Test
  void undoneDeltaAllowsChangesThatKeepItsOutcome() throws SQLException {
    executeSql("INSERT INTO tills VALUES (1, 500)");
    executeSql("BEGIN", "SAVEPOINT attempt", DEBIT, "ROLLBACK TO attempt");
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, DEBIT);
    }
    executeSql("INSERT INTO outcomes VALUES ('1')", "COMMIT");
    assertThat(executeSql("SELECT cash, outcome FROM tills, outcomes")).containsExactly("400|1");
  }

  /** Returns the row count of {@code sql}, or its SQLSTATE. */
  private String executeForOutcome(String sql) {
    try (Statement statement = connection.createStatement()) {
      return Integer.toString(statement.executeUpdate(sql));
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
