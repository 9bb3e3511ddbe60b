package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A changed routine or type fails only the open transactions that may depend on the change. */
@Timeout(120)
class UnrelatedFenceTest extends ClusterTestBase {
  private static final String REPLACEMENT =
      "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 5'";

  private SqlClient client;

  @BeforeEach
  void createSchema() throws SQLException {
    executeSql(
        """
        DROP TABLE IF EXISTS history, accounts, postings, notes CASCADE;
        DROP FUNCTION IF EXISTS get_fee(); DROP FUNCTION IF EXISTS get_fee(int);
        DROP DOMAIN IF EXISTS amount; DROP TYPE IF EXISTS pair;
        CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE DOMAIN amount AS int; CREATE TYPE pair AS (a int, b int);
        CREATE TABLE history (version int PRIMARY KEY);
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        CREATE TABLE postings (account_id int REFERENCES accounts);
        INSERT INTO accounts VALUES (1, 100)""");
    client = cluster.connectClient(1);
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  /** Flyway records a migration in a transaction that began before it, on another connection. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        REPLACEMENT,
        "DROP FUNCTION get_fee",
        "CREATE FUNCTION get_fee(int) RETURNS int LANGUAGE sql AS 'SELECT 2'",
        "ALTER DOMAIN amount SET DEFAULT 0",
        "DROP TYPE pair; ALTER TABLE accounts ADD note text"
      })
  void migrationIsRecorded(String migration) throws SQLException {
    client.runRequest("BEGIN; SELECT pg_advisory_xact_lock(1); TABLE history");
    client.runRequest("SELECT count(*) FROM pg_class WHERE relname = 'history'");
    executeSql("BEGIN", migration, "UPDATE accounts SET balance = balance - 5", "COMMIT");

    assertThat(client.runRequest("INSERT INTO history VALUES (2)")).isEqualTo("INSERT 0 1");
    assertThat(client.runRequest("COMMIT")).isEqualTo("COMMIT");
    assertThat(executeSql("TABLE history")).containsExactly("2");
  }

  @Test
  void migrationIsRecordedByAnInsertThatPrecedesItsCommit() throws SQLException {
    client.runRequest("BEGIN; SELECT pg_advisory_xact_lock(1); TABLE history");
    executeSql("BEGIN", REPLACEMENT);
    client.runRequest("INSERT INTO history VALUES (2)");
    executeSql("COMMIT");

    assertThat(client.runRequest("COMMIT")).isEqualTo("COMMIT");
    assertThat(executeSql("TABLE history")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT get_fee() FROM accounts | SELECT",
        "SELECT 0::amount FROM accounts | ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
        "TABLE accounts | UPDATE accounts SET balance = 0",
        "TABLE accounts | TRUNCATE accounts CASCADE",
        "INSERT INTO history VALUES (-1) | ALTER TABLE history ADD CHECK (version > 0)",
        "INSERT INTO history VALUES (-1) | CREATE INDEX ON history ((version + 1))",
        "INSERT INTO postings VALUES (NULL) | ALTER TABLE accounts ADD note text",
        "INSERT INTO history VALUES (-1) | CREATE TABLE notes (version int REFERENCES history)"
      })
  void dependentTransactionFails(String statement, String change) throws SQLException {
    // The older transaction takes the locks of the other.
    executeSql("BEGIN", REPLACEMENT);
    assertThat(client.runRequest("BEGIN; " + statement)).doesNotContain("error");
    executeSql(change, "COMMIT");

    assertThat(client.runRequest("INSERT INTO history VALUES (2); COMMIT")).contains("error 40001");
  }
}
