package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.sql.Connection;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Where a session still answers otherwise than PostgreSQL. */
class OpenSessionBugsTest extends WireTestBase {
  private static final String LOCK_LAST_ROW =
      "BEGIN; SELECT * FROM wallets WHERE id = 3 FOR UPDATE";

  @Test
  void handlerCatchesStatementTimeout() throws Exception {
    runBatch("SET statement_timeout = 200");
    assertThat(
            runBatch("DO $$ BEGIN LOOP END LOOP; EXCEPTION WHEN query_canceled THEN NULL; END $$"))
        .isEqualTo("tag(DO) ready(I)");
  }

  @Test
  void cancelledStatementReleasesItsLocks() throws Exception {
    runBatch("BEGIN", "SAVEPOINT optional", "DELETE FROM wallets WHERE id = 3");
    assertThat(runBatch("SET statement_timeout = 100", "DO $$ BEGIN LOOP END LOOP; END $$"))
        .endsWith("error(57014) ready(E)");
    executeSql("SET lock_timeout = '1s'");
    assertThat(readBalances()).containsExactly("100", "100", "100");
  }

  @Test
  void timeoutOfDeferredWriteArrivesAtThatWrite() throws Exception {
    executeSql(LOCK_LAST_ROW);
    runBatch("SET lock_timeout = 100");
    String credit = "UPDATE wallets SET balance = balance + 1 WHERE id = ";
    assertThat(runBatch(credit + 1, credit + 3)).isEqualTo("tag(UPDATE 1) error(55P03) ready(I)");
    assertThat(runBatch("BEGIN", credit + 1, credit + 2, credit + 3))
        .isEqualTo("tag(BEGIN) tag(UPDATE 1) tag(UPDATE 1) error(55P03) ready(E)");
    runBatch("ROLLBACK");
    runBatch("BEGIN", credit + 1);
    assertThat(runBatch(credit + 1, credit + 2, credit + 3))
        .isEqualTo("tag(UPDATE 1) tag(UPDATE 1) error(55P03) ready(E)");
  }

  @Test
  @ExpectedFailure(
      bug = "commit-error-at-earlier-write",
      message = "but was: .error.57014. ready.I.")
  void statementTimeoutOfDeferredWriteArrivesAtThatWrite() throws Exception {
    executeSql(LOCK_LAST_ROW);
    runBatch("SET statement_timeout = 500");
    String credit = "UPDATE wallets SET balance = balance + 1 WHERE id = ";
    assertThat(runBatch(credit + 1, credit + 3)).isEqualTo("tag(UPDATE 1) error(57014) ready(I)");
  }

  @Test
  @ExpectedFailure(
      bug = "commit-error-at-earlier-write",
      message = "but was: .error.57014. ready.I.")
  void cancellationOfDeferredWriteArrivesAtThatWrite() throws Exception {
    executeSql(LOCK_LAST_ROW);
    String credit = "UPDATE wallets SET balance = balance + 1 WHERE id = ";
    FutureTask<String> results = new FutureTask<>(() -> runBatch(credit + 1, credit + 3));
    Thread.startVirtualThread(results);
    try (Connection observer = cluster.connect(3)) {
      String cancel =
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity"
              + " WHERE cardinality(pg_blocking_pids(pid)) > 0";
      while (TestCluster.executeSql(observer, cancel).isEmpty()) {
        Thread.sleep(10);
      }
    }
    assertThat(results.get()).isEqualTo("tag(UPDATE 1) error(57014) ready(I)");
  }

  @Test
  void readOnlyTransactionAcceptsUnexecutedWrite() throws Exception {
    assertThat(
            runBatch(
                "BEGIN READ ONLY", "DO $$ BEGIN IF false THEN DELETE FROM wallets; END IF; END $$"))
        .isEqualTo("tag(BEGIN) tag(DO) ready(T)");
  }
}
