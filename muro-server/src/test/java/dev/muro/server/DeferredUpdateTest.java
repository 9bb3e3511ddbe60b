package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions that arrive whole must behave as if each statement had run by itself. */
class DeferredUpdateTest extends ClusterTestBase {
  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS entries, wallets, zones",
        "CREATE TABLE zones (id int PRIMARY KEY, visits int)",
        "CREATE TABLE wallets (id int PRIMARY KEY, zone int NOT NULL REFERENCES zones,"
            + " funds numeric(5,2) NOT NULL CHECK (funds >= 0), note varchar(3))",
        "CREATE TABLE entries (wallet int NOT NULL REFERENCES wallets, number int, PRIMARY KEY (wallet, number))",
        "INSERT INTO zones VALUES (1, 0), (2, 0)",
        "INSERT INTO wallets VALUES (1, 1, 10), (2, 2, 10)",
        // Gives this node its hints.
        "SELECT * FROM wallets WHERE id = 1",
        "SELECT * FROM wallets WHERE id = 2");
  }

  @Test
  void rowCountsAreExact() throws SQLException {
    assertThat(countUpdatedRows("UPDATE wallets SET funds = funds + 0.005 WHERE id = 1")).isOne();
    assertThat(countUpdatedRows("UPDATE wallets SET funds = 0 WHERE id = 1 AND funds > 50"))
        .isZero();
    assertThat(countUpdatedRows("UPDATE zones SET visits = 1 WHERE id = 3")).isZero();
    assertThat(countUpdatedRows("UPDATE zones SET visits = 1 WHERE id = NULL")).isZero();
    assertThat(executeSql("SELECT funds FROM wallets ORDER BY id"))
        .containsExactly("10.01", "10.00");
  }

  @Test
  void theFirstErrorIsReportedAndNothingIsApplied() throws SQLException {
    String credit = "UPDATE wallets SET funds = funds + 1 WHERE id = 2; ";
    assertSqlState(
        "23514", credit + "UPDATE wallets SET funds = funds - 11 WHERE id = 1; SELECT 1 / 0");
    assertSqlState("22003", credit + "UPDATE wallets SET funds = funds * 100 WHERE id = 1");
    assertSqlState("23502", credit + "UPDATE wallets SET funds = funds + NULL WHERE id = 1");
    assertSqlState("22001", credit + "UPDATE wallets SET note = 'long' WHERE id = 1");
    assertThat(executeSql("SELECT sum(funds) FROM wallets")).containsExactly("20.00");
  }

  @Test
  void declinedDebitStaysDeclinedUntilItsCommit() throws SQLException {
    executeSql("BEGIN");
    assertThat(
            countUpdatedRows("UPDATE wallets SET funds = funds - 50 WHERE id = 1 AND funds >= 50"))
        .isZero();
    try (Connection other = cluster.connect(3)) {
      TestCluster.executeSql(
          other,
          "SET lock_timeout = 100",
          "UPDATE wallets SET funds = funds + 39, note = 'a' WHERE id = 1");
      assertThatThrownBy(
              () ->
                  TestCluster.executeSql(
                      other, "UPDATE wallets SET funds = funds + 1 WHERE id = 1"))
          .hasMessageContaining("lock timeout");
    }
    assertThat(executeSql("COMMIT", "SELECT funds, note FROM wallets WHERE id = 1"))
        .containsExactly("49.00|a");
  }

  @Test
  void functionSeesAChangeOfTheColumnThatItReadWithoutALock() throws Exception {
    executeSql(
        "CREATE OR REPLACE FUNCTION pay() RETURNS text LANGUAGE plpgsql AS $$ DECLARE seen text; BEGIN"
            + " SELECT note INTO seen FROM wallets WHERE id = 1; UPDATE wallets SET funds = funds + 1 WHERE id = 1; RETURN seen; END $$",
        "SELECT pay()");
    try (Connection other = cluster.connect(3)) {
      TestCluster.executeSql(other, "BEGIN", "UPDATE wallets SET funds = funds + 1 WHERE id = 1");
      executeSql("SET lock_timeout = '20s'", "SELECT pay()");
      TestCluster.executeSql(other, "UPDATE wallets SET note = 'new' WHERE id = 1");
      FutureTask<List<String>> payment = new FutureTask<>(() -> executeSql("SELECT pay()"));
      Thread.ofPlatform().start(payment);
      assertThatThrownBy(() -> payment.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      TestCluster.executeSql(other, "COMMIT");
      assertThat(payment.get()).containsExactly("new");
    }
    assertThat(executeSql("SELECT funds FROM wallets WHERE id = 1")).containsExactly("14.00");
  }

  @Test
  void laterStatementsSeeTheUpdate() throws SQLException {
    String increment = "UPDATE wallets SET funds = funds + 1 WHERE id = 1; ";
    executeSql(
        increment + increment,
        increment + "UPDATE zones SET visits = (SELECT sum(funds) FROM wallets) WHERE id = 1",
        increment + "UPDATE wallets SET zone = 2 WHERE id = 1");
    assertThat(executeSql("SELECT visits FROM zones WHERE id = 1")).containsExactly("23");
    assertThat(executeSql("SELECT zone, funds FROM wallets WHERE id = 1"))
        .containsExactly("2|14.00");
  }

  @Test
  void staleHintsCostOnlyAReplay() throws SQLException {
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(
          other, "UPDATE wallets SET zone = 2 WHERE id = 1", "DELETE FROM wallets WHERE id = 2");
    }
    executeSql("INSERT INTO entries VALUES (1, 1); UPDATE wallets SET funds = 3 WHERE id = 1");
    assertSqlState("23503", "INSERT INTO entries VALUES (2, 1)");
    assertThat(executeSql("SELECT zone, funds, number FROM wallets JOIN entries ON wallet = id"))
        .containsExactly("2|3.00|1");
  }

  @Test
  void rowSizeLimitApplies() throws SQLException {
    List<String> copies = IntStream.range(0, 20).mapToObj(index -> "copy" + index).toList();
    executeSql(
        "CREATE TABLE documents (id int PRIMARY KEY, body text, "
            + String.join(" text, ", copies)
            + " text)",
        "INSERT INTO documents (id, body) VALUES (1, repeat('x', 250000))");
    assertSqlState(
        "54000",
        "UPDATE documents SET " + String.join(" = body, ", copies) + " = body WHERE id = 1");
  }

  @Test
  void schemaChangesOfTheSameTransactionSeeTheUpdate() throws SQLException {
    String increment = "UPDATE zones SET visits = visits + 1 WHERE id = 1; ";
    assertSqlState("23514", increment + "ALTER TABLE zones ADD CHECK (visits = 0)");
    executeSql(increment + "CREATE INDEX ON zones (visits); " + increment);
    assertThat(executeSql("SELECT id FROM zones WHERE visits = 2")).containsExactly("1");
    executeSql(increment + "TRUNCATE zones CASCADE; " + increment);
    assertSqlState("23503", "INSERT INTO wallets VALUES (1, 1, 10)");
  }

  @Test
  void hintsOfARolledBackSchemaDoNotAffectItsKeySpaces() throws SQLException {
    executeSql(
        "BEGIN",
        "CREATE TABLE drafts (id int PRIMARY KEY, code int UNIQUE)",
        "INSERT INTO drafts VALUES (1, 7)",
        "SELECT * FROM drafts WHERE code = 7",
        "ROLLBACK",
        "CREATE TABLE cards (id int PRIMARY KEY, wallet int NOT NULL REFERENCES wallets, uses int)");
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "INSERT INTO cards VALUES (7, 1, 0)");
    }
    assertThat(countUpdatedRows("UPDATE cards SET uses = uses + 1 WHERE id = 7")).isOne();
    assertThat(executeSql("SELECT uses FROM cards WHERE id = 7")).containsExactly("1");
    executeSql("DROP TABLE cards");
  }

  @Test
  void paddedStringsAreAssignedAndCompared() throws SQLException {
    executeSql(
        "CREATE TABLE labels (id char(4) PRIMARY KEY, name char(5))",
        "INSERT INTO labels VALUES ('a', 'b')");
    assertThat(countUpdatedRows("UPDATE labels SET name = 'c' WHERE id = 'a' AND name = 'b '"))
        .isOne();
    assertThat(executeSql("SELECT * FROM labels")).containsExactly("a   |c    ");
  }

  @Test
  void openTransactionsShareARowForDeltasAndForeignKeys() throws SQLException {
    try (Connection other = cluster.connect(3)) {
      executeSql(
          "BEGIN",
          "UPDATE wallets SET funds = funds - 4 WHERE id = 1 AND funds >= 4",
          "UPDATE wallets SET note = 'a' WHERE id = 2");
      // A lock wait would never end, because this thread also runs the open transaction.
      TestCluster.executeSql(
          other,
          "SET statement_timeout = '20s'",
          "BEGIN",
          "UPDATE wallets SET funds = funds - 1 WHERE id = 1",
          "INSERT INTO entries VALUES (1, 1), (2, 1)",
          "COMMIT",
          "UPDATE wallets SET funds = 0.5 + funds WHERE id = 1");
      assertThat(TestCluster.executeSql(other, "SELECT funds FROM wallets WHERE id = 1"))
          .containsExactly("9.50");
      assertThat(executeSql("SELECT funds FROM wallets WHERE id = 1")).containsExactly("5.50");
      executeSql("COMMIT");
    }
    assertThat(executeSql("SELECT funds FROM wallets WHERE id = 1")).containsExactly("5.50");
  }

  @Test
  void interactiveDeltasReportTheirOwnResults() throws SQLException {
    executeSql("BEGIN");
    assertThat(countUpdatedRows("UPDATE wallets SET funds = funds - 1 WHERE id = 1 AND funds > 50"))
        .isZero();
    assertThat(countUpdatedRows("UPDATE zones SET visits = visits + 1 WHERE id = 3")).isZero();
    assertThat(countUpdatedRows("UPDATE wallets SET funds = funds - 6 WHERE id = 2")).isOne();
    assertSqlState("23514", "UPDATE wallets SET funds = funds - 6 WHERE id = 2");
    executeSql("ROLLBACK", "BEGIN");
    assertSqlState("22003", "UPDATE wallets SET funds = funds + 990 WHERE id = 1");
    executeSql(
        "ROLLBACK",
        "BEGIN",
        "UPDATE wallets SET funds = funds + 1 WHERE id = 1",
        "DELETE FROM wallets WHERE id = 1");
    assertSqlState("23503", "INSERT INTO entries VALUES (1, 1)");
    executeSql("ROLLBACK");
    assertThat(executeSql("SELECT sum(funds) FROM wallets")).containsExactly("20.00");
  }

  @Test
  void concurrentDebitsStopAtZero() throws Exception {
    List<Callable<Integer>> clients = new ArrayList<>();
    for (int client = 0; client < 8; client++) {
      int node = client % 4;
      clients.add(() -> debitUntilEmpty(node));
    }
    int debitCount = 0;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Integer> result : executor.invokeAll(clients)) {
        debitCount += result.get();
      }
    }
    assertThat(debitCount).isEqualTo(200);
    assertThat(executeSql("SELECT funds FROM wallets ORDER BY id"))
        .containsExactly("0.00", "20.00");
  }

  private static int debitUntilEmpty(int node) throws SQLException {
    try (Connection client = cluster.connect(node)) {
      for (int count = 0; ; count++) {
        try {
          TestCluster.executeSql(
              client,
              "UPDATE wallets SET funds = funds - 0.05 WHERE id = 1;"
                  + " UPDATE wallets SET funds = funds + 0.05 WHERE id = 2");
        } catch (SQLException e) {
          assertThat(e.getSQLState()).isEqualTo("23514");
          return count;
        }
      }
    }
  }

  private int countUpdatedRows(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }
}
