package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tags and errors of a batch agree with what is applied. */
class BatchOutcomeTest extends WireTestBase {
  private static final String DROP_COLUMN = "ALTER TABLE wallets DROP COLUMN balance";

  @Test
  void blockedWriteGetsNoTag() throws Exception {
    executeSql("BEGIN", "SELECT * FROM wallets WHERE id = 1 FOR UPDATE");
    runBatch("SET lock_timeout = 100");
    String credit = "UPDATE wallets SET balance = balance + 1 WHERE id = 1";
    assertThat(runBatch(credit)).isEqualTo("error(55P03) ready(I)");
    assertThat(runBatch("BEGIN", credit, "COMMIT")).isEqualTo("tag(BEGIN) error(55P03) ready(E)");
  }

  @Test
  void terminationFollowsTheTagsOfCommittedStatements() throws Exception {
    executeSql("BEGIN", "SELECT * FROM wallets WHERE id = 1 FOR UPDATE");
    String blocked = "DELETE FROM wallets WHERE id = 1";
    client.addMessage('Q', "BEGIN; DELETE FROM wallets WHERE id = 2; COMMIT; " + blocked).flush();
    awaitStatement(blocked);
    executeSql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query = '" + blocked + "'");
    assertThat(client.readResponses(1))
        .isEqualTo("tag(BEGIN) tag(DELETE 1) tag(COMMIT) error(57P01) closed");
  }

  @Test
  void timeoutIsReportedAtItsOwnStatement() throws Exception {
    executeSql("BEGIN", "SELECT * FROM wallets WHERE id = 1 FOR UPDATE");
    runBatch("BEGIN", "SET lock_timeout = 100");
    assertThat(
            runBatch(
                "SELECT balance FROM wallets WHERE id = 2", "DELETE FROM wallets WHERE id = 1"))
        .isEqualTo("row(100) tag(SELECT 1) error(55P03) ready(E)");
  }

  @Test
  void extendedCopyGetsNoTagForDuplicateKey() throws Exception {
    addCopy("4\t0\n1\t0\n");
    assertThat(runBatch()).isEqualTo("copy-in error(23505) ready(I)");
    addCopy("4\t0\n");
    assertThat(runBatch()).isEqualTo("copy-in tag(COPY 1) ready(I)");
    assertThat(readBalances()).containsExactly("100", "100", "100", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET DateStyle = German",
        "RESET missing",
        "ROLLBACK TO missing",
        "DEALLOCATE missing"
      })
  void failedSessionStatementUndoesSchemaChange(String failing) throws Exception {
    assertThat(client.runQuery("BEGIN; " + DROP_COLUMN + "; " + failing + "; COMMIT"))
        .endsWith("ready(E)");
    client.runQuery("ROLLBACK");
    assertThat(readBalances()).containsExactly("100", "100", "100");
  }

  @Test
  void failedMessageUndoesSchemaChange() throws Exception {
    for (Runnable failing :
        List.<Runnable>of(
            () -> client.addMessage('P', "", "SELECT missing", (short) 0),
            () -> client.addMessage('D', 'S', "missing"),
            () -> client.addBind("", "", List.of("excess")),
            () ->
                client
                    .addMessage('P', "", "COMMIT", (short) 0)
                    .addBind("", "", List.of("excess"))
                    .addMessage('E', "", 0))) {
      client.addExtendedQuery(DROP_COLUMN);
      failing.run();
      assertThat(runBatch()).contains("error(");
      assertThat(readBalances()).containsExactly("100", "100", "100");
    }
    addCopy("4\t0\n");
    assertThat(runBatch(DROP_COLUMN, "SELECT 1 / 0")).contains("error(22012)");
    assertThat(readBalances()).containsExactly("100", "100", "100");
  }

  @Test
  void loneSchemaChangeInBlockRunsOnline() throws Exception {
    String lastRewrite = "SELECT max(rewrite_id) FROM muro.rewrites";
    List<String> before = executeSql(lastRewrite);
    assertThat(runBatch("BEGIN", DROP_COLUMN, "COMMIT")).endsWith("tag(COMMIT) ready(I)");
    assertThat(executeSql(lastRewrite)).isNotEqualTo(before);
  }

  @Test
  void endMarkerWithoutLineEndingIsCsvData() throws Exception {
    client
        .addMessage('Q', "CREATE TABLE notes (note text); COPY notes FROM STDIN (FORMAT csv)")
        .addMessage('d', "a\n\\.".getBytes(StandardCharsets.UTF_8))
        .addMessage('c');
    assertThat(client.readResponses(1)).endsWith("tag(COPY 2) ready(I)");
  }

  private void addCopy(String data) {
    client
        .addExtendedQuery("COPY wallets FROM STDIN")
        .addMessage('S')
        .addMessage('d', data.getBytes(StandardCharsets.UTF_8))
        .addMessage('c');
  }
}
