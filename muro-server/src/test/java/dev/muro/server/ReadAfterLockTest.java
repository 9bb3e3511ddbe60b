package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What follows an advisory lock must see the commit of its previous holder. */
@Timeout(120)
class ReadAfterLockTest extends ClusterTestBase {
  private static final String SEND = "UPDATE exports SET state = 'sent'";
  private static final String MIGRATION = "CREATE TABLE fees (id int)";

  private SqlClient waiter;

  @BeforeEach
  void takeLock() throws SQLException {
    executeSql(
        """
        DROP TABLE IF EXISTS exports, fees, lock_keys CASCADE;
        CREATE TABLE exports (id int PRIMARY KEY, state text); INSERT INTO exports VALUES (1, 'new');
        CREATE TABLE lock_keys (key int); INSERT INTO lock_keys VALUES (1);
        CREATE OR REPLACE FUNCTION get_state() RETURNS text LANGUAGE sql AS 'SELECT state FROM exports';
        CREATE OR REPLACE FUNCTION take_lock() RETURNS void LANGUAGE sql
          AS 'SELECT pg_advisory_xact_lock(key) FROM lock_keys';
        CREATE OR REPLACE FUNCTION lock_state() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
          PERFORM pg_advisory_xact_lock(1); RETURN (SELECT state FROM exports); END $$;
        CREATE OR REPLACE FUNCTION lock_schema() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
          PERFORM pg_advisory_xact_lock(1);
          RETURN (SELECT table_name FROM information_schema.tables WHERE table_name = 'fees'); END $$;
        CREATE OR REPLACE VIEW export_lock AS SELECT pg_advisory_xact_lock(1)::text AS result;
        CREATE OR REPLACE FUNCTION lock_by_view() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
          PERFORM * FROM export_lock; RETURN (SELECT state FROM exports); END $$;
        CREATE OR REPLACE PROCEDURE lock_into(INOUT result text) LANGUAGE plpgsql AS $$ BEGIN
          PERFORM take_lock(); SELECT state INTO result FROM exports; END $$""");
    executeSql("BEGIN", "SELECT pg_advisory_xact_lock(1)");
    waiter = cluster.connectClient(1);
  }

  @AfterEach
  void closeWaiter() throws SQLException {
    waiter.close();
  }

  /** Sends {@code request}, and commits {@code change} once it waits for the lock. */
  private String runBehindHolder(String request, String change) throws Exception {
    CompletableFuture<String> answer =
        CompletableFuture.supplyAsync(() -> waiter.runRequest(request), Thread::startVirtualThread);
    try (var observer = cluster.connect(0)) {
      while (!answer.isDone()
          && TestCluster.executeSql(
                  observer, "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
              .isEmpty()) {
        Thread.sleep(10);
      }
    }
    executeSql(change, "COMMIT");
    return answer.get();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT lock_state()",
        "BEGIN; SELECT lock_state()",
        "BEGIN; SELECT FROM lock_keys; SELECT lock_state(); COMMIT",
        "SELECT pg_advisory_xact_lock(1), get_state()",
        "CALL lock_into(NULL)",
        "SELECT lock_by_view()",
        "UPDATE lock_keys SET key = 1 WHERE lock_state() = 'sent' RETURNING 'sent'",
        "DO $$ BEGIN PERFORM take_lock(); PERFORM set_config('app.state', get_state(), false); END $$; SHOW app.state",
        "BEGIN READ WRITE; SELECT pg_advisory_xact_lock(key) FROM lock_keys; TABLE exports; COMMIT",
        "SELECT take_lock(); SELECT state FROM exports"
      })
  void readSeesRowsOfPreviousHolder(String request) throws Exception {
    assertThat(runBehindHolder(request, SEND)).contains("sent");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT lock_schema()",
        "BEGIN; SELECT lock_schema(); COMMIT",
        "SELECT take_lock(); SELECT relname FROM pg_class WHERE relname = 'fees'"
      })
  void replaySeesSchemaOfPreviousHolder(String request) throws Exception {
    assertThat(runBehindHolder(request, MIGRATION)).contains("fees");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM information_schema.tables WHERE table_name = 'fees'",
        "SELECT count(*) FROM pg_class WHERE relname = 'fees'",
        "SELECT to_regclass('fees')",
        "SELECT count(*) FROM fees"
      })
  void blockWithOutdatedSchemaMustBeRetried(String query) throws Exception {
    waiter.runRequest("BEGIN; SELECT FROM lock_keys");
    assertThat(runBehindHolder("SELECT pg_advisory_xact_lock(1)", MIGRATION)).endsWith("SELECT 1");

    assertThat(waiter.runRequest(query)).contains("error 40001");
  }

  @Test
  void unrelatedSchemaChangeIsNoConflict() throws Exception {
    waiter.runRequest("BEGIN; SELECT FROM lock_keys");
    runBehindHolder("SELECT pg_advisory_xact_lock(1)", MIGRATION + "; " + SEND);

    assertThat(waiter.runRequest("SELECT get_state(); COMMIT")).contains("sent").endsWith("COMMIT");
  }
}
