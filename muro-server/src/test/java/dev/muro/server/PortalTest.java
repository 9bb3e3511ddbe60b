package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Portals that stay open across other statements behave as PostgreSQL's cursors. */
class PortalTest extends WireTestBase {
  @Test
  void boundQueryDoesNotSeeLaterWrites() throws Exception {
    openCursor("SELECT sum(balance) FROM wallets");
    runBatch("UPDATE wallets SET balance = 0");
    assertThat(fetchRows(0)).isEqualTo("row(300) tag(SELECT 1) ready(T)");
  }

  @Test
  void boundQueryKeepsItsErrorForItsExecution() throws Exception {
    openCursor("SELECT 1 / (balance - 100) FROM wallets");
    assertThat(runBatch("UPDATE wallets SET balance = 0")).isEqualTo("tag(UPDATE 3) ready(T)");
    assertThat(fetchRows(0)).isEqualTo("error(22012) ready(E)");
  }

  @Test
  void boundQueryWithWritingFunctionDoesNotSeeLaterWrites() throws Exception {
    runBatch(
        "CREATE FUNCTION remove_wallet(int) RETURNS int LANGUAGE sql AS 'DELETE FROM wallets WHERE id = $1 RETURNING id'");
    openCursor("SELECT balance, remove_wallet(id) FROM wallets UNION ALL SELECT 0, 0");
    assertThat(runBatch("UPDATE wallets SET balance = 0")).isEqualTo("tag(UPDATE 3) ready(T)");
    assertThat(fetchRows(1)).isEqualTo("row(100,1) suspended ready(T)");
    runBatch("COMMIT");
    assertThat(readBalances()).containsExactly("0", "0");
  }

  @Test
  void cursorWritesNothingInReadOnlyMode() throws Exception {
    runBatch(
        "CREATE FUNCTION clear_wallet(int) RETURNS int LANGUAGE sql AS 'UPDATE wallets SET balance = 0 WHERE id = $1 RETURNING id'");
    openCursor("SELECT clear_wallet(id) FROM wallets");
    fetchRows(1);
    runBatch("SET TRANSACTION READ ONLY");
    assertThat(fetchRows(1)).isEqualTo("error(25006) ready(E)");
  }

  @Test
  void lockingCursorContinuesInReadOnlyMode() throws Exception {
    openCursor("SELECT id FROM wallets ORDER BY id FOR UPDATE");
    fetchRows(1);
    runBatch("SET TRANSACTION READ ONLY");
    assertThat(fetchRows(1)).isEqualTo("row(2) suspended ready(T)");
  }

  @Test
  void failedPortalCannotRunAgain() throws Exception {
    openCursor("SELECT 1 / (balance - 100) FROM wallets");
    runBatch("SAVEPOINT before_fetch");
    assertThat(fetchRows(1)).isEqualTo("error(22012) ready(E)");
    runBatch("ROLLBACK TO before_fetch");
    assertThat(fetchRows(1)).isEqualTo("error(55000) ready(E)");
  }

  @Test
  void resetQueryOfAsyncpgClosesPortals() throws Exception {
    openCursor("SELECT 1");
    assertThat(
            client.runQuery("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;"))
        .isEqualTo(
            "columns(2278) row() tag(SELECT 1) tag(CLOSE CURSOR ALL) tag(UNLISTEN) tag(RESET) ready(T)");
    assertThat(fetchRows(0)).isEqualTo("error(34000) ready(E)");
  }

  private void openCursor(String sql) throws IOException {
    client
        .addExtendedQuery("BEGIN")
        .addMessage('P', "", sql, (short) 0)
        .addBind("cursor", "", List.of());
    assertThat(runBatch()).isEqualTo("tag(BEGIN) ready(T)");
  }

  private String fetchRows(int maxRowCount) throws IOException {
    client.addMessage('E', "cursor", maxRowCount);
    return runBatch();
  }
}
