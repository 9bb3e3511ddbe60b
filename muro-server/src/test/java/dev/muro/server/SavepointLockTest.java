package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timeout releases the locks since the innermost savepoint, and no others. */
class SavepointLockTest extends WireTestBase {
  private static final String ENDLESS_LOOP = "DO $$ BEGIN LOOP END LOOP; END $$";
  private static final String OTHER_UPDATE = "UPDATE wallets SET balance = 7 WHERE id = 3";

  @BeforeEach
  void beginTransaction() throws Exception {
    runBatch("BEGIN", "UPDATE wallets SET balance = 1 WHERE id < 2", "SAVEPOINT optional");
    executeSql("SET lock_timeout = '10s'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 3", "id > 0"})
  void commitSucceedsAfterAnotherHasChangedTheReleasedRow(String condition) throws Exception {
    runUntilTimeout(
        "UPDATE wallets SET balance = (SELECT count(*) FROM generate_series(balance, 1000000) a, generate_series(1, 1000000) b WHERE a + b < balance) WHERE "
            + condition);
    executeSql(OTHER_UPDATE, "SET lock_timeout = 100");
    assertThatThrownBy(() -> executeSql("DELETE FROM wallets WHERE id = 1"))
        .hasMessageContaining("lock timeout");

    assertThat(runBatch("ROLLBACK TO optional", "COMMIT")).endsWith("tag(COMMIT) ready(I)");
    executeSql("RESET lock_timeout");
    assertThat(readBalances()).containsExactly("1", "100", "7");
  }

  @Test
  void reportedReadIsValidatedAfterItsLockWasReleased() throws Exception {
    runBatch("SELECT balance FROM wallets WHERE id = 3 FOR UPDATE");
    runUntilTimeout(ENDLESS_LOOP);
    executeSql(OTHER_UPDATE);

    assertThat(runBatch("ROLLBACK TO optional", "COMMIT")).endsWith("error(40001) ready(I)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "RELEASE fetch_step", "SAVEPOINT work_step"})
  void olderCursorKeepsTheLocksOfItsPage(String step) throws Exception {
    executeSql("INSERT INTO wallets VALUES (4, 100)");
    runBatch(
        "DECLARE due CURSOR FOR SELECT id FROM wallets WHERE id IN (2, 3) ORDER BY id FOR UPDATE");
    runBatch("SAVEPOINT item", "SAVEPOINT fetch_step", "FETCH due", step);
    runUntilTimeout("DO $$ BEGIN DELETE FROM wallets WHERE id = 4; LOOP END LOOP; END $$");
    assertThat(runBatch("ROLLBACK TO item", "FETCH due")).contains("tag(FETCH 1)");

    executeSql("UPDATE wallets SET balance = 7 WHERE id = 4");
    assertSqlState("55P03", "SELECT FROM wallets WHERE id = 3 FOR UPDATE NOWAIT");
    runBatch("ROLLBACK");
  }

  @Test
  void undoneDeltaReleasesItsRow() throws Exception {
    runBatch("UPDATE wallets SET balance = balance + 1 WHERE id = 2", "SAVEPOINT inner_step");
    runBatch("UPDATE wallets SET balance = balance + 1 WHERE id = 3");
    runUntilTimeout(ENDLESS_LOOP);
    executeSql(OTHER_UPDATE);

    assertThat(runBatch("ROLLBACK TO inner_step", "COMMIT")).endsWith("tag(COMMIT) ready(I)");
    assertThat(readBalances()).containsExactly("1", "101", "7");
  }

  @Test
  void earlierDeltaKeepsItsRowAfterItWasRead() throws Exception {
    runBatch("UPDATE wallets SET balance = balance + 1 WHERE id = 3", "SAVEPOINT inner_step");
    runBatch("SELECT balance FROM wallets WHERE id = 3");
    runUntilTimeout(ENDLESS_LOOP);
    assertSqlState("55P03", "SET LOCAL lock_timeout = 500; " + OTHER_UPDATE);

    assertThat(runBatch("ROLLBACK TO inner_step", "COMMIT")).endsWith("tag(COMMIT) ready(I)");
  }

  @Test
  void insertChecksAParentWhoseLockWasReleased() throws Exception {
    runBatch("ROLLBACK");
    executeSql(
        "CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1)",
        "CREATE TABLE cards (id int PRIMARY KEY, owner int NOT NULL REFERENCES owners)");
    runBatch("BEGIN", "SAVEPOINT optional", "INSERT INTO cards VALUES (1, 1)");
    runUntilTimeout(ENDLESS_LOOP);
    runBatch("ROLLBACK TO optional");
    executeSql("DELETE FROM owners");

    assertThat(runBatch("INSERT INTO cards VALUES (1, 1)")).matches("error.(23503|40001).*");
  }

  private void runUntilTimeout(String sql) throws Exception {
    assertThat(runBatch("SET LOCAL statement_timeout = 500", sql))
        .endsWith("error(57014) ready(E)");
  }
}
