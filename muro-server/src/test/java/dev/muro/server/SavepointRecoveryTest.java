package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;

/** After a failure under a savepoint, COMMIT applies the acknowledged statements or fails. */
class SavepointRecoveryTest extends WireTestBase {
  private static final String DEBIT = "UPDATE wallets SET balance = balance - 10 WHERE id = 1";

  @ParameterizedTest
  @CsvSource({"statement_timeout, 57014", "lock_timeout, 55P03"})
  void transactionContinuesAfterTimeout(String setting, String expectedState) throws Exception {
    executeSql("BEGIN", "UPDATE wallets SET balance = 200 WHERE id = 3");
    runBatch("BEGIN", DEBIT, "SAVEPOINT optional");
    for (String blocked :
        List.of(
            "UPDATE wallets SET balance = balance + 1 WHERE id = 3",
            "UPDATE wallets SET balance = 0",
            "INSERT INTO wallets VALUES (4, 0), (3, 0)",
            "SELECT * FROM wallets WHERE id = 3 FOR UPDATE")) {
      assertThat(runBatch("SET LOCAL " + setting + " = 100", blocked))
          .isEqualTo("tag(SET) error(%s) ready(E)", expectedState);
      assertThat(runBatch("ROLLBACK TO optional")).isEqualTo("tag(ROLLBACK) ready(T)");
    }
    executeSql("COMMIT");
    assertThat(runBatch("UPDATE wallets SET balance = balance + 10 WHERE id = 3", "COMMIT"))
        .isEqualTo("tag(UPDATE 1) tag(COMMIT) ready(I)");
    assertThat(readBalances()).containsExactly("90", "100", "210");
  }

  @Test
  void handlerCatchesLockTimeout() throws Exception {
    executeSql("BEGIN", "SELECT * FROM wallets WHERE id = 3 FOR UPDATE");
    runBatch("SET lock_timeout = '1s'");
    assertThat(
            runBatch(
                "DO $$ BEGIN UPDATE wallets SET balance = balance + 1 WHERE id = 3; EXCEPTION WHEN lock_not_available THEN "
                    + DEBIT
                    + "; END $$"))
        .isEqualTo("tag(DO) ready(I)");
    assertThat(readBalances()).containsExactly("90", "100", "100");
  }

  /** The commit validates a read whose lock an older transaction has taken. */
  @Test
  void commitIgnoresUndoneLockTimeout() throws Exception {
    executeSql("BEGIN", "SELECT * FROM wallets WHERE id = 3 FOR UPDATE");
    runBatch("BEGIN", "UPDATE wallets SET balance = 1 WHERE id = 1", "SAVEPOINT optional");
    runBatch("SET LOCAL lock_timeout = 1", "DELETE FROM wallets WHERE id = 3");
    runBatch("ROLLBACK TO optional");
    executeSql("SELECT * FROM wallets WHERE id = 1 FOR UPDATE");
    client.addMessage('Q', "COMMIT").flush();
    Thread.sleep(300);
    executeSql("COMMIT");
    assertThat(client.readResponses(1)).isEqualTo("tag(COMMIT) ready(I)");
  }

  @Test
  void commitFailsAfterConflictHasDiscardedSavepoints() throws Exception {
    runBatch("BEGIN", "SELECT * FROM wallets WHERE id = 2");
    runBatch("SAVEPOINT optional");
    executeSql("BEGIN", "ALTER TABLE wallets ADD note text", "COMMIT");
    assertThat(runBatch(DEBIT)).isEqualTo("error(40001) ready(E)");
    assertThat(runBatch("ROLLBACK TO optional", "RELEASE optional"))
        .isEqualTo("notice(40001) tag(ROLLBACK) tag(RELEASE) ready(E)");
    for (String sql : new String[] {DEBIT, "SELECT 1", "SAVEPOINT later"}) {
      assertThat(runBatch(sql)).isEqualTo("error(40001) ready(E)");
    }
    assertThat(runBatch("COMMIT")).isEqualTo("error(40001) ready(I)");
    assertThat(readBalances()).containsOnly("100");
  }

  @Test
  void commitKeepsTheWritesBeforeALargeUndo() throws Exception {
    executeSql("CREATE TABLE imports (id int PRIMARY KEY, body text)");
    runBatch("BEGIN", DEBIT, "SAVEPOINT optional");
    runBatch("INSERT INTO imports SELECT g, repeat('x', 10000) FROM generate_series(1, 1200) g");
    assertThat(runBatch("ROLLBACK TO optional", "RELEASE optional"))
        .isEqualTo("tag(ROLLBACK) tag(RELEASE) ready(T)");
    assertThat(runBatch("COMMIT")).isEqualTo("tag(COMMIT) ready(I)");
    assertThat(readBalances()).containsExactly("90", "100", "100");
    assertThat(executeSql("SELECT count(*) FROM imports")).containsExactly("0");
  }

  @Test
  void autosaveKeepsEveryStatementOfLongTransaction() throws Exception {
    connection.unwrap(PGConnection.class).setAutosave(AutoSave.ALWAYS);
    connection.setAutoCommit(false);
    for (int count = 0; count < 10_005; count++) {
      executeSql("UPDATE wallets SET balance = balance + 1 WHERE id = 1");
    }
    connection.commit();
    assertThat(readBalances()).containsExactly("10105", "100", "100");
  }

  @Test
  void refusedSavepointDoesNotExposeOlderOne() throws Exception {
    for (int index = 0; index < 10_000; index++) {
      client.addMessage('P', "statement" + index, "SELECT 1", (short) 0);
    }
    runBatch("BEGIN", "SAVEPOINT automatic", DEBIT);
    client.addMessage('P', "excess", "SAVEPOINT automatic", (short) 0);
    assertThat(runBatch()).isEqualTo("error(54000) ready(E)");
    assertThat(runBatch("ROLLBACK TO automatic")).isEqualTo("notice(40001) tag(ROLLBACK) ready(E)");
    assertThat(runBatch("COMMIT")).isEqualTo("error(40001) ready(I)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK TO report", "RELEASE report"})
  void readOnlyModeEndsWithItsSavepoint(String ending) throws Exception {
    runBatch(
        "BEGIN", "SAVEPOINT report", "SET TRANSACTION READ ONLY", "SELECT count(*) FROM wallets");
    assertThat(runBatch(ending, DEBIT, "COMMIT")).endsWith("tag(UPDATE 1) tag(COMMIT) ready(I)");
  }
}
