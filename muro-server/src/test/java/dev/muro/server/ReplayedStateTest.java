package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replayed statement takes nothing from the discarded attempt or from the replaced schema. */
class ReplayedStateTest extends WireTestBase {
  private static final String UPDATE = "UPDATE wallets SET extra = $1 WHERE id = 1";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parameterGetsTypeOfMigratedColumn(boolean isParsedSeparately) throws Exception {
    beginMigration();
    client.addMessage('P', "update", UPDATE, (short) 0);
    if (isParsedSeparately) {
      runBatch();
    }
    assertThat(updateDuringCommit()).endsWith("tag(UPDATE 1) ready(I)");
    assertThat(executeSql("SELECT extra FROM wallets WHERE id = 1")).containsExactly("1234567.89");
  }

  @Test
  void describedParameterIsNotRoundedToOldType() throws Exception {
    beginMigration();
    client.addMessage('P', "update", UPDATE, (short) 0).addMessage('D', 'S', "update");
    assertThat(runBatch()).startsWith("parameters(700)");
    assertThat(updateDuringCommit()).endsWith("error(0A000) ready(I)");
  }

  private void beginMigration() throws SQLException {
    executeSql(
        "ALTER TABLE wallets ADD extra real",
        "BEGIN",
        "UPDATE wallets SET balance = 0",
        "ALTER TABLE wallets DROP extra",
        "ALTER TABLE wallets ADD extra numeric(14, 2)");
  }

  private String updateDuringCommit() throws Exception {
    client
        .addBind("", "update", List.of("1234567.89"))
        .addMessage('E', "", 0)
        .addMessage('S')
        .flush();
    awaitStatement(UPDATE);
    executeSql("COMMIT");
    return client.readResponses(1);
  }

  @Test
  void largeStatementUsesCurrentEnumLabels() throws Exception {
    executeSql(
        "CREATE TYPE status AS ENUM ('legacy', 'frozen', 'closed')",
        "ALTER TABLE wallets ADD extra status");
    client.addMessage(
        'P', "update", UPDATE + " AND id IN (1" + ", 1".repeat(8000) + ")", (short) 0);
    client.addBind("", "update", List.of("frozen")).addMessage('E', "", 0);
    assertThat(runBatch()).isEqualTo("tag(UPDATE 1) ready(I)");
    executeSql(
        "ALTER TABLE wallets DROP extra",
        "DROP TYPE status",
        "CREATE TYPE status AS ENUM ('frozen', 'closed')",
        "ALTER TABLE wallets ADD extra status");
    client.addBind("", "update", List.of("frozen")).addMessage('E', "", 0);
    assertThat(runBatch()).isEqualTo("tag(UPDATE 1) ready(I)");
    assertThat(executeSql("SELECT id FROM wallets WHERE extra = 'frozen'")).containsExactly("1");
  }

  @Test
  void largeResultRepeatsNoEffect() throws Exception {
    runBatch(
        "CREATE SEQUENCE tickets",
        "CREATE FUNCTION announce() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'read'; RETURN 1; END $$");
    String query = "SELECT %s, repeat('x', balance * 4000) FROM wallets WHERE id IN (1, 2, 3)";
    assertThat(runBatch(query.formatted("nextval('tickets')")).replace("x", ""))
        .isEqualTo("row(1,) row(2,) row(3,) tag(SELECT 3) ready(I)");
    assertThat(runBatch(query.formatted("(SELECT announce())")).replace("x", ""))
        .containsOnlyOnce("notice");
  }

  @Test
  void replayRestoresCurrval() throws Exception {
    runBatch("CREATE SEQUENCE numbers START 7");
    runBatch("SELECT nextval('numbers')");
    // The update finds no row, contrary to what the first attempt assumes.
    runBatch(
        "INSERT INTO wallets VALUES (4, currval('numbers'))",
        "SELECT nextval('numbers')",
        "UPDATE wallets SET balance = balance + 1 WHERE id = 99");
    assertThat(readBalances()).containsExactly("100", "100", "100", "7");
  }
}
