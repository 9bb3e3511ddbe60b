package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transfer that is abandoned while it waits for a row lock is never applied. */
class CancellationTest extends ClusterTestBase {
  private static final String TRANSFER =
      "UPDATE wallets SET balance = balance - 5 WHERE id = 1; UPDATE wallets SET balance = balance + 5 WHERE id = 2";

  private Connection holder;

  @BeforeEach
  void lockRow() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS wallets",
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
        "INSERT INTO wallets VALUES (1, 100), (2, 100)");
    holder = cluster.connect(3);
    TestCluster.executeSql(holder, "BEGIN", "SELECT * FROM wallets WHERE id = 1 FOR UPDATE");
  }

  @AfterEach
  void checkThatNothingIsApplied() throws SQLException {
    holder.close();
    // Locks are granted oldest first, so this read follows any transfer that still waits.
    assertThat(executeSql("SELECT balance FROM wallets FOR UPDATE")).containsExactly("100", "100");
  }

  @ParameterizedTest
  @CsvSource({"statement_timeout, 57014", "lock_timeout, 55P03"})
  void timeoutEndsEveryFormOfTransfer(String setting, String expectedState) throws SQLException {
    executeSql("SET " + setting + " = 150");
    assertSqlState(expectedState, TRANSFER);
    assertSqlState(expectedState, TRANSFER + "; RESET " + setting);
    for (String ending : List.of("; COMMIT", "")) {
      assertSqlState(expectedState, "BEGIN; " + TRANSFER + ending);
      executeSql("ROLLBACK");
    }
    executeSql("RESET ALL");
  }

  @Test
  void cancelRequestEndsTheTransfer() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.execute(TRANSFER))
          .hasMessageContaining("due to user request");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void disconnectionEndsTheTransferAndReleasesItsLocks(boolean sendsTerminate) throws SQLException {
    String lockPayee = "SELECT * FROM wallets WHERE id = 2 FOR UPDATE";
    Connection client = cluster.connect(3);
    TestCluster.executeSql(client, "BEGIN", lockPayee);
    FutureTask<?> transfer =
        new FutureTask<>(() -> TestCluster.executeSql(client, TRANSFER + "; COMMIT"));
    Thread.ofPlatform().start(transfer);
    assertThatThrownBy(() -> transfer.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    if (sendsTerminate) {
      client.close();
    } else {
      client.abort(Runnable::run);
    }
    assertThat(executeSql(lockPayee)).containsExactly("2|100");
  }

  @Test
  @Timeout(60)
  void operatorAtAnotherNodeEndsTheWaiterAndTheHolder() throws SQLException {
    FutureTask<?> transfer = new FutureTask<>(() -> executeSql(TRANSFER));
    Thread.ofPlatform().start(transfer);
    try (Connection operator = cluster.connect(0)) {
      String cancel =
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'UPDATE%'";
      List<String> results = List.of();
      while (results.isEmpty()) {
        results = TestCluster.executeSql(operator, cancel);
      }
      assertThat(results).containsExactly("t");
      assertThatThrownBy(transfer::get).hasMessageContaining("due to user request");
      assertThat(
              TestCluster.executeSql(
                  operator,
                  "SELECT node_name, pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction' AND xact_start <= now()"))
          .containsExactly("s3-1|t");
      assertThat(
              TestCluster.executeSql(
                  operator,
                  "SELECT balance, pg_cancel_backend(-7) FROM wallets WHERE id = 1 FOR UPDATE"))
          .containsExactly("100|f");
    }
    assertThat(holder.isValid(0)).isFalse();
  }
}
