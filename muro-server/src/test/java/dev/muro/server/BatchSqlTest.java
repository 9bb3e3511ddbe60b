package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code muro.run_batch} through SQL. */
@Timeout(120)
class BatchSqlTest extends ClusterTestBase {
  private void createAccounts(String table, int rowCount) throws SQLException {
    executeSql(
        "CREATE TABLE %s (id int PRIMARY KEY, balance numeric(9,2) NOT NULL CHECK (balance >= 0))"
            .formatted(table),
        "INSERT INTO %s SELECT n, 100 FROM generate_series(1, %d) n".formatted(table, rowCount));
  }

  private static String formatCall(String name, String query, String statement) {
    return "CALL muro.run_batch('%s', $q$%s$q$, $q$%s$q$)".formatted(name, query, statement + " ");
  }

  @Test
  void appliesEachRowOnceAndIgnoresARepeatedCall() throws Exception {
    createAccounts("saved", 2600);
    executeSql(
        "CREATE TABLE postings (number serial, id int PRIMARY KEY REFERENCES saved, amount numeric, zone text)",
        "SET TIME ZONE 'Asia/Tokyo'");
    String query = "SELECT id, round(balance * id / 10000, 2) FROM saved";
    String call =
        formatCall(
            "interest",
            query,
            """
        WITH due AS (SELECT * FROM unnest($1, $2) AS due (id, amount)),
        posted AS (INSERT INTO postings (id, amount, zone) SELECT id, amount, current_setting('TimeZone') FROM due)
        UPDATE saved SET balance = balance + amount FROM due WHERE saved.id = due.id
        """);

    executeSql(call, call);

    assertThat(
            executeSql(
                "SELECT count(*) FROM saved JOIN postings USING (id) WHERE amount = id / 100.0 AND balance = 100 + amount AND zone = 'Asia/Tokyo'"))
        .containsExactly("2600");
    assertThat(executeSql("SELECT state FROM muro.jobs WHERE kind = 'batch' AND name = 'interest'"))
        .containsExactly("succeeded");
    assertSqlState(
        "42710", formatCall("interest", query, "DELETE FROM postings WHERE id = ANY ($1)"));
  }

  @Test
  void keepsTheCodeOfARaisedError() throws Exception {
    executeSql(
        "CREATE SEQUENCE attempts",
        "CREATE FUNCTION refuse(code text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'no funds' USING ERRCODE = code; END $$",
        "CREATE PROCEDURE fail_once(ids int[]) LANGUAGE plpgsql AS $$ BEGIN IF nextval('attempts') = 1 THEN RAISE serialization_failure; END IF; END $$",
        "CREATE PROCEDURE fail_always(ids int[]) LANGUAGE plpgsql AS $$ BEGIN PERFORM refuse('BK001'); END $$");
    executeSql(formatCall("retried", "SELECT 1", "CALL fail_once($1)"));
    assertThat(executeSql("SELECT last_value FROM attempts")).containsExactly("2");
    assertSqlState("BK001", formatCall("refused", "SELECT 1", "CALL fail_always($1)"));
    assertSqlState("23514", formatCall("unread", "SELECT refuse('23514')", "CALL fail_once($1)"));
  }

  @Test
  void storesNoValueOfAnEarlierTypeDefinition() throws Exception {
    executeSql(
        "CREATE TYPE state AS ENUM ('open', 'closed', 'lost'); CREATE TYPE pair AS (x int, y text); CREATE DOMAIN fee AS int",
        "CREATE TABLE copies (id int CONSTRAINT mistake CHECK (id < 0), state state, pair pair, fee fee)");
    String insert = "INSERT INTO copies (id, %s) SELECT 1, ($1)[1]";
    String reordered = formatCall("reordered", "SELECT 'open'::state", insert.formatted("state"));
    String removed = formatCall("removed", "SELECT 'lost'::state", insert.formatted("state"));
    String retyped = formatCall("retyped", "SELECT (1, 'a')::pair", insert.formatted("pair"));
    String checked = formatCall("checked", "SELECT (-1)::fee", insert.formatted("fee"));
    for (String call : List.of(reordered, removed, retyped, checked)) {
      assertSqlState("23514", call);
    }
    executeSql(
        "DROP TABLE copies; DROP TYPE state; DROP TYPE pair; ALTER DOMAIN fee ADD CHECK (VALUE > 0)",
        "CREATE TYPE state AS ENUM ('closed', 'open'); CREATE TYPE pair AS (x text, y int)",
        "CREATE TABLE copies (id int, state state, pair pair, fee fee)");

    executeSql(reordered);
    assertSqlState("22P02", removed);
    assertSqlState("42846", retyped);
    assertSqlState("23514", checked);
    assertThat(executeSql("SELECT state, state = 'open' FROM copies")).containsExactly("open|t");
  }

  @Test
  void resumesAfterAnErrorWithTheRowsOfTheFirstSnapshot() throws Exception {
    createAccounts("charged", 3000);
    executeSql("UPDATE charged SET balance = 0 WHERE id = 2900");
    String statement = "UPDATE charged SET balance = balance - 1 WHERE id = ANY ($1)";
    String call = formatCall("fees", "SELECT id FROM charged", statement);

    assertSqlState("23514", call);
    assertThat(executeSql("SELECT count(*) FROM charged WHERE balance = 99"))
        .containsExactly("2750");
    assertSqlState("42710", formatCall("fees", "SELECT id FROM charged WHERE id > 0", statement));
    executeSql(
        "UPDATE charged SET balance = 100 WHERE id = 2900",
        "INSERT INTO charged VALUES (3001, 100)",
        call);

    assertThat(executeSql("SELECT id FROM charged WHERE balance <> 99")).containsExactly("3001");
  }

  @Test
  void outlivesItsClientAndALockWait() throws Exception {
    createAccounts("locked", 1200);
    String call =
        formatCall(
            "bonus",
            "SELECT id FROM locked",
            "UPDATE locked SET balance = balance + 1 WHERE id = ANY ($1)");
    try (Connection writer = cluster.connect(2)) {
      TestCluster.executeSql(writer, "BEGIN", "SELECT 1 FROM locked WHERE id = 1100 FOR UPDATE");
      executeSql("SET statement_timeout = '2s'");
      assertSqlState("57014", call);
      executeSql("RESET statement_timeout");
      awaitRow("SELECT 1 FROM locked WHERE balance = 101 HAVING count(*) = 1000");
      assertSqlState("42710", call.replace("+ 1", "+ 2"));
    }

    executeSql(call);

    assertThat(executeSql("SELECT DISTINCT balance FROM locked")).containsExactly("101.00");
    assertThat(executeSql("SELECT state FROM muro.jobs WHERE name = 'bonus'")).hasSize(1);
  }

  @Test
  void cancellationEndsARunningChunkAndTheNextCallResumes() throws Exception {
    createAccounts("slow", 3);
    executeSql(
        "CREATE PROCEDURE lock_and_loop() LANGUAGE plpgsql AS $$ BEGIN PERFORM id FROM slow FOR UPDATE; LOOP END LOOP; END $$");
    String query = "SELECT id FROM slow";
    String update = "UPDATE slow SET balance = balance + 1 WHERE id = ANY ($1)";
    long jobId = startBatch("slow", query, "CALL lock_and_loop()");
    awaitRow("SELECT 1 FROM (SELECT id FROM slow FOR UPDATE SKIP LOCKED) s HAVING count(*) = 0");

    executeSql("CALL muro.cancel_job(" + jobId + ")", formatCall("slow", query, update));

    assertThat(executeSql("SELECT DISTINCT balance FROM slow")).containsExactly("101.00");
  }

  @Test
  void blockedBatchShowsItsErrorAndCanBeCancelled() throws Exception {
    createAccounts("blocked", 3);
    try (Connection writer = cluster.connect(2)) {
      TestCluster.executeSql(writer, "BEGIN", "SELECT 1 FROM blocked FOR UPDATE");
      long jobId = startBatch("blocked", "SELECT 1", "DELETE FROM blocked WHERE id = ANY ($1)");

      assertThat(
              awaitRow("SELECT error FROM muro.jobs WHERE error IS NOT NULL AND job_id = " + jobId))
          .contains("a chunk waits for a lock");
      executeSql("CALL muro.cancel_job(" + jobId + ")");
      awaitRow("SELECT 1 FROM muro.jobs WHERE state = 'cancelled' AND job_id = " + jobId);
    }
    assertThat(executeSql("SELECT count(*) FROM blocked")).containsExactly("3");
  }

  /** Starts a batch that cannot end by itself, and returns its job's identifier. */
  private long startBatch(String name, String query, String statement) throws Exception {
    Connection caller = cluster.connect(1);
    Thread.ofPlatform()
        .start(
            new FutureTask<>(
                () -> {
                  try (caller) {
                    return TestCluster.executeSql(caller, formatCall(name, query, statement));
                  }
                }));
    return Long.parseLong(awaitRow("SELECT job_id FROM muro.jobs WHERE name = '" + name + "'"));
  }

  @Test
  void storedRowsKeepTheirFieldsWhenTheTableChanges() throws Exception {
    executeSql(
        "CREATE TABLE orders (id int PRIMARY KEY, code text, payer text, payee text)",
        "INSERT INTO orders VALUES (1, 'code', 'payer', 'payee')",
        "CREATE TABLE paid (payer text, payee text)",
        "CREATE FUNCTION pay_order(item orders) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO paid VALUES (item.payer, item.payee); END $$");
    String query = "SELECT o FROM orders o";
    assertSqlState("22012", formatCall("pay", query, "SELECT id / 0 FROM unnest($1) item"));
    executeSql("ALTER TABLE orders DROP COLUMN code, ADD COLUMN memo text");

    assertSqlState(
        "42883", formatCall("pay", query, "SELECT pay_order(item) FROM unnest($1) item"));
    executeSql(formatCall("pay", query, "INSERT INTO paid SELECT payer, payee FROM unnest($1)"));

    assertThat(executeSql("SELECT payer || ' ' || payee FROM paid")).containsExactly("payer payee");
  }

  @Test
  void refusesATemporaryTableThatShadowsAPermanentOne() throws Exception {
    createAccounts("shadowed", 3);
    String call = formatCall("purge", "SELECT 1", "DELETE FROM shadowed WHERE id = ANY ($1)");
    executeSql("CREATE TEMPORARY TABLE shadowed (id int)");

    assertSqlState("0A000", call);
    assertThat(executeSql("SELECT count(*) FROM public.shadowed")).containsExactly("3");

    executeSql("ALTER TABLE shadowed RENAME TO unrelated", call);
    assertThat(executeSql("SELECT count(*) FROM shadowed")).containsExactly("2");
  }

  @Test
  void passesRowsWithoutATableToARoutine() throws Exception {
    executeSql(
        "CREATE TYPE grade AS ENUM ('low', 'high')",
        "CREATE TABLE graded (number int, label text, grade grade)",
        "CREATE PROCEDURE insert_grades(numbers int[], labels text[], grades grade[]) LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'discarded'; INSERT INTO graded SELECT * FROM unnest(numbers, labels, grades); END $$",
        formatCall(
            "grades",
            "SELECT n, nullif(n % 2, 0)::text, 'high'::grade FROM generate_series(1, 1001) n",
            "CALL insert_grades($1, $2, $3)"),
        formatCall("empty", "SELECT 1 WHERE false", "DELETE FROM graded"));

    assertThat(
            executeSql(
                "SELECT concat_ws(' ', count(*), count(DISTINCT number), count(label), min(grade)) FROM graded"))
        .containsExactly("1001 1001 501 high");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      42601 | SELEC 1 | SELECT 1
      42P01 | SELECT 1 | DELETE FROM missing
      22012 | SELECT 1 / (n - 700) FROM generate_series(1, 900) n | SELECT 1
      22023 | SELECT $1::int + 1 | SELECT 1
      22023 | SELECT 1; SELECT 2 | SELECT 1
      22023 | SELECT 1 | SELECT $1, $2::int
      22023 | SELECT 1 | COMMIT
      22023 | SELECT 1 | CREATE TABLE refused (id int)
      22023 | SELECT 1 | CALL muro.start_scrub()
      0A000 | SELECT ARRAY[1] | SELECT 1
      """)
  void invalidCallFailsAndLeavesItsNameFree(String expectedState, String query, String statement) {
    assertSqlState(expectedState, formatCall("invalid", query, statement));
  }
}
