package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.WireClient;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancellation reaches every wait and computation of its statement, and no other statement. */
class CancellationScopeTest extends WireTestBase {
  @ParameterizedTest
  @CsvSource({"statement_timeout, 57014", "lock_timeout, 55P03"})
  void timeoutEndsWaitForCatalog(String setting, String expectedState) throws Exception {
    executeSql("BEGIN", "CREATE TABLE uncommitted (id int PRIMARY KEY)");
    runBatch("SET " + setting + " = 100");
    for (String change :
        List.of(
            "ALTER TABLE wallets DROP balance",
            "CREATE INDEX ON wallets (balance)",
            "TRUNCATE wallets")) {
      assertThat(runBatch(change)).isEqualTo("error(%s) ready(I)", expectedState);
    }
    executeSql("ROLLBACK");
    assertThat(readBalances()).containsExactly("100", "100", "100");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT %s",
        "SELECT * FROM wallets WHERE %s",
        "EXPLAIN SELECT %s",
        "INSERT INTO wallets VALUES (4, (%s)::int)",
        "ALTER TABLE wallets ADD flag bool DEFAULT (%s)"
      })
  void timeoutEndsConstantExpression(String template) throws Exception {
    runBatch("SET statement_timeout = 100");
    assertThat(runBatch(template.formatted("repeat('a', 40) ~ '(.*a){30}b'")))
        .isEqualTo("error(57014) ready(I)");
  }

  /** Each would run for far longer than the test's timeout. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(length(md5(md5(t || g) || t) || upper(t || g) || reverse(t || g) || initcap(t || g))) FROM generate_series(1, 5000) g, repeat('é', 4000000) t",
        "SELECT count(factorial(31000 + g)) FROM generate_series(1, 1000) g",
        "SELECT ('[' || repeat('1,', 200000) || '2]')::jsonb @> ('[' || repeat('2,', 200000) || '2]')::jsonb",
        "SELECT repeat('a', 8000000) LIKE '%' || repeat('a_', 50000) || 'b%'"
      })
  void timeoutEndsComputationOnLargeValues(String sql) throws Exception {
    runBatch("SET statement_timeout = 300");
    assertThat(runBatch(sql)).isEqualTo("error(57014) ready(I)");
  }

  @Test
  void timeoutEndsPlanning() throws Exception {
    StringBuilder sql = new StringBuilder("EXPLAIN SELECT FROM wallets w0");
    for (int right = 1; right < 100; right++) {
      sql.append(" JOIN wallets w%d ON true".formatted(right));
      for (int left = 0; left < right; left++) {
        sql.append(" AND w%d.balance = w%d.balance + %d".formatted(right, left, left));
      }
    }
    runBatch("SET statement_timeout = '1s'");
    assertThat(runBatch(sql.toString())).isEqualTo("error(57014) ready(I)");
  }

  @Test
  void searchForNearlyMatchingTextEnds() throws Exception {
    assertThat(
            runBatch(
                "SELECT strpos(t, s), length(replace(t, s, '')), length(split_part(t, s, 1)), cardinality(string_to_array(t, s)) FROM (SELECT repeat('a', 8000000) || 'b' t, repeat('a', 1000000) || 'b' s) v"))
        .isEqualTo("row(7000001,7000000,7000000,2) tag(SELECT 1) ready(I)");
  }

  @Test
  void cancelledBackfillStopsComputing() throws Exception {
    runBatch("SET statement_timeout = '2s'");
    assertThat(runBatch("ALTER TABLE wallets ADD CHECK (repeat('a', balance) ~ '(.*a){30}b')"))
        .isEqualTo("error(57014) ready(I)");
    assertThat(readBalances()).containsExactly("100", "100", "100");
  }

  @Test
  void cancelRequestToIdleSessionHasNoEffect() throws Exception {
    runBatch("BEGIN", "UPDATE wallets SET balance = 1 WHERE id = 1 RETURNING id");
    assertThat(
            executeSql(
                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction'"))
        .contains("t");
    assertThat(runBatch("COMMIT")).isEqualTo("tag(COMMIT) ready(I)");
    assertThat(readBalances()).containsExactly("1", "100", "100");
  }

  /** The larger pipeline exceeds the buffers of the node and of both kernels. */
  @ParameterizedTest
  @ValueSource(ints = {300, 300_000})
  void disconnectionBehindUnreadInputReleasesLocks(int statementCount) throws Exception {
    String blocked = "UPDATE wallets SET balance = 0 WHERE id = 2";
    executeSql("BEGIN", "SELECT * FROM wallets WHERE id = 2 FOR UPDATE");
    runBatch("BEGIN", "SELECT * FROM wallets WHERE id = 1 FOR UPDATE");
    for (int count = 0; count < statementCount; count++) {
      client.addMessage('Q', blocked).addMessage('Q', "COMMIT");
    }
    Thread sender = Thread.ofPlatform().start(new FutureTask<>(() -> client.readResponses(1)));
    awaitStatement(blocked);
    client.close();
    sender.join();
    try (WireClient observer = connectWireClient()) {
      assertThat(observer.runQuery("SELECT id FROM wallets WHERE id = 1 FOR UPDATE"))
          .contains("row(1)");
    }
    executeSql("COMMIT");
    assertThat(readBalances()).containsExactly("100", "100", "100");
  }
}
