package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.testing.ExpectedFailure;
import dev.muro.testpg.PostgresServer;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Open bugs in which an answer differs from that of a live PostgreSQL. Each expected failure pins
 * Muro's answer.
 */
@Timeout(120)
class OpenDifferenceTest extends ClusterTestBase {
  private static final String ANSWER = "Muro's answer.*but was: \"[^\"]*";

  private static PostgresServer server;

  @AutoClose private SessionPair first;
  @AutoClose private SessionPair second;

  /** One session at each server. */
  private record SessionPair(SqlClient muro, SqlClient postgres) implements AutoCloseable {
    static SessionPair openSessions() throws SQLException {
      return new SessionPair(cluster.connectClient(0), new SqlClient(server.getPort(), ""));
    }

    void runSetup(String... requests) {
      for (String request : requests) {
        assertThat(postgres.runRequest(request)).as(request).doesNotContain("error ");
        assertThat(muro.runRequest(request)).as(request).doesNotContain("error ");
      }
    }

    void assertSameAnswer(String request) {
      assertThat(muro.runRequest(request))
          .as("Muro's answer")
          .isEqualTo(postgres.runRequest(request));
    }

    /** Rolls back first, so that the next test finds no lock. */
    @Override
    public void close() throws SQLException {
      try (muro;
          postgres) {
        runSetup("ROLLBACK");
      }
    }
  }

  @BeforeAll
  static void startPostgres() throws Exception {
    server = PostgresServer.start();
    cluster.executeWhenAvailable(0, "CALL muro.pause_allocator()");
    try (SessionPair sessions = SessionPair.openSessions()) {
      sessions.runSetup(
          "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
          "CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts)");
    }
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    server.close();
  }

  @BeforeEach
  void resetAccounts() throws SQLException {
    first = SessionPair.openSessions();
    second = SessionPair.openSessions();
    first.runSetup(
        "DELETE FROM cards; DELETE FROM accounts",
        "INSERT INTO accounts VALUES (1, 100), (2, 100)");
  }

  /** PostgreSQL refuses the exchange of keys in either row order. */
  @Test
  @ExpectedFailure(bug = "invalid-statements-are-accepted", message = ANSWER + "UPDATE 2")
  void invalidStatementIsRefused() {
    first.assertSameAnswer("UPDATE accounts SET id = 3 - id");
  }

  @Test
  @ExpectedFailure(bug = "invalid-statements-are-accepted", message = ANSWER + "abcd")
  void base64WithoutPaddingIsRefused() {
    first.assertSameAnswer("SELECT encode(decode('YWJjZA', 'base64'), 'escape')");
  }

  @Test
  @ExpectedFailure(bug = "system-row-type-is-anonymous", message = ANSWER + "record")
  void rowOfASystemRelationHasItsType() {
    first.assertSameAnswer("SELECT pg_typeof(n)::text FROM pg_namespace n LIMIT 1");
  }

  @Test
  @ExpectedFailure(bug = "system-row-type-is-anonymous", message = ANSWER + "record")
  void recordVariableHasTheTypeOfItsRow() {
    first.runSetup(
        "BEGIN",
        "CREATE FUNCTION get_type(a accounts) RETURNS text LANGUAGE plpgsql AS 'DECLARE r record; BEGIN r := a; RETURN pg_typeof(r); END'");
    first.assertSameAnswer("SELECT get_type(ROW(1, 1)::accounts)");
  }

  @Test
  @ExpectedFailure(bug = "insert-blocks-writers-of-read-rows", message = ANSWER + "error 55P03")
  void insertBlocksNoUpdateOfAColumnThatItRead() {
    first.runSetup("BEGIN", "INSERT INTO cards SELECT id, NULL FROM accounts WHERE balance <> 0");
    second.runSetup("SET lock_timeout = 200");
    second.assertSameAnswer("UPDATE accounts SET balance = 0 WHERE id = 1");
  }

  @Test
  @ExpectedFailure(bug = "parent-lock-admits-children", message = ANSWER + "INSERT 0 1")
  void forUpdateOfScannedRowsBlocksNewReferences() {
    // The node then predicts the parent's key.
    second.runSetup("INSERT INTO cards VALUES (1, 1)", "SET lock_timeout = 200");
    first.runSetup("BEGIN", "SELECT id FROM accounts WHERE balance = 100 FOR UPDATE");
    second.assertSameAnswer("INSERT INTO cards VALUES (2, 1)");
  }
}
