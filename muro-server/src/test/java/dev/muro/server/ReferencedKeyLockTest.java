package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Locks on a row's key, which in PostgreSQL do not conflict with updates of other columns. */
class ReferencedKeyLockTest extends ClusterTestBase {
  /** A delta, a locked row and a locked scan. */
  private static final List<String> BALANCE_UPDATES =
      List.of(
          "UPDATE wallets SET balance = balance + 1 WHERE id = 1",
          "UPDATE wallets SET balance = balance + 1 WHERE id = 1 RETURNING *",
          "UPDATE wallets SET balance = balance + 1");

  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS logins, cards, wallets",
        "CREATE TABLE wallets (id int PRIMARY KEY, number int UNIQUE, balance int)",
        "CREATE TABLE logins (number int REFERENCES wallets (number))",
        "CREATE TABLE cards (id int PRIMARY KEY, wallet_id int REFERENCES wallets)",
        "INSERT INTO wallets VALUES (1, 7, 100)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO logins VALUES (7)",
        "BEGIN; INSERT INTO logins VALUES (7)",
        "BEGIN; INSERT INTO cards SELECT g, 1 FROM generate_series(1, 1000) g"
      })
  void referenceDoesNotWaitForUpdateOfOtherColumn(String statement) throws SQLException {
    runBesideUpdate(statement);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT number FROM wallets WHERE id = 1 FOR KEY SHARE",
        "BEGIN; SELECT * FROM wallets WHERE number = 7 FOR KEY SHARE",
        "BEGIN; SELECT * FROM wallets FOR KEY SHARE NOWAIT; INSERT INTO cards VALUES (1, 1)"
      })
  void keyShareDoesNotWaitForUpdateOfOtherColumn(String statement) throws SQLException {
    runBesideUpdate(statement);
  }

  @Test
  void keyShareWaitsForNoOtherFormOfSuchAnUpdate() throws SQLException {
    // The node then reads the other columns of that table under a guard.
    executeSql("SET lock_timeout = '5s'", BALANCE_UPDATES.getFirst());
    try (Connection other = cluster.connect(0)) {
      for (String update :
          List.of(
              "SELECT FROM wallets WHERE id = 1 FOR SHARE",
              "INSERT INTO wallets VALUES (1, 7, 5) ON CONFLICT (id) DO UPDATE SET balance = 5",
              "MERGE INTO wallets USING (VALUES (1)) s (k) ON id = k WHEN MATCHED THEN UPDATE SET balance = 5",
              "WITH u AS (UPDATE wallets SET balance = 5 RETURNING id) TABLE u")) {
        TestCluster.executeSql(other, "BEGIN", update);
        assertThat(executeSql("SELECT id FROM wallets WHERE id = 1 FOR KEY SHARE"))
            .as(update)
            .containsExactly("1");
        TestCluster.executeSql(other, "ROLLBACK");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "FOR UPDATE, FOR KEY SHARE, UPDATE wallets SET balance = 5",
    "FOR SHARE, FOR KEY SHARE, UPDATE wallets SET balance = 5",
    "FOR UPDATE, FOR SHARE, TABLE wallets FOR SHARE"
  })
  void outerClauseKeepsTheStrongerLockOfItsSubquery(String inner, String outer, String blocked)
      throws SQLException {
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(
          other, "BEGIN", "SELECT * FROM (SELECT id FROM wallets " + inner + ") w " + outer);
      executeSql("SET lock_timeout = '100ms'");
      assertSqlState("55P03", blocked);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM wallets WHERE id = 1 FOR UPDATE",
        "SELECT id FROM wallets WHERE id IN (1, 2) FOR UPDATE NOWAIT",
        "SELECT id FROM wallets WHERE number = 7 FOR UPDATE",
        "SELECT * FROM (SELECT id FROM wallets WHERE id = 1 FOR NO KEY UPDATE) w FOR UPDATE"
      })
  void forUpdateBlocksNewReferences(String lock) throws SQLException {
    try (Connection other = cluster.connect(1)) {
      TestCluster.executeSql(other, "BEGIN", lock);
      executeSql("SET lock_timeout = '100ms'");
      assertSqlState("55P03", "INSERT INTO cards VALUES (1, 1)");
      executeSql("BEGIN");
      assertSqlState("55P03", "INSERT INTO cards VALUES (1, 1)");
      executeSql("ROLLBACK");
      TestCluster.executeSql(other, "DELETE FROM wallets WHERE id = 1", "COMMIT");
    }
  }

  @Test
  void renameOfAReferencingTableWaitsForNoWriterOfItsParent() throws SQLException {
    try (Connection other = cluster.connect(1)) {
      TestCluster.executeSql(other, "BEGIN", "UPDATE wallets SET balance = 5 WHERE id = 1");
      executeSql(
          "SET lock_timeout = '5s'",
          "ALTER TABLE cards RENAME TO old_cards",
          "ALTER TABLE old_cards RENAME TO cards");
      TestCluster.executeSql(other, "COMMIT");
    }
    assertThat(executeSql("SELECT balance FROM wallets WHERE id = 1")).containsExactly("5");
  }

  @Test
  void forUpdateWaitsForAnOpenReference() throws SQLException {
    try (Connection other = cluster.connect(1)) {
      TestCluster.executeSql(other, "BEGIN", "INSERT INTO cards VALUES (1, 1)");
      executeSql("BEGIN");
      assertSqlState("55P03", "SELECT FROM wallets WHERE id = 1 FOR UPDATE NOWAIT");
      executeSql("ROLLBACK");
      TestCluster.executeSql(other, "SELECT FROM wallets WHERE id = 1 FOR UPDATE", "COMMIT");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM wallets WHERE id = 1 FOR NO KEY UPDATE",
        "WITH s AS (SELECT id FROM wallets WHERE id = 2 FOR UPDATE) UPDATE wallets SET balance = (SELECT id FROM s) WHERE id = 1",
        "SELECT * FROM wallets WHERE id = 1 FOR SHARE",
        "SELECT * FROM wallets WHERE balance < 0 FOR UPDATE",
        "WITH l AS (TABLE logins FOR UPDATE) UPDATE wallets SET balance = (SELECT count(*) FROM l) WHERE id = 1"
      })
  void otherLocksBlockNoReference(String lock) throws SQLException {
    // The node then predicts the parent's key.
    executeSql("INSERT INTO cards VALUES (1, 1)");
    try (Connection other = cluster.connect(1)) {
      TestCluster.executeSql(other, "BEGIN", lock);
      executeSql("SET lock_timeout = '5s'", "INSERT INTO cards VALUES (2, 1)");
      TestCluster.executeSql(other, "COMMIT");
    }
    assertThat(executeSql("SELECT count(*) FROM cards")).containsExactly("2");
  }

  @Test
  void keyShareWaitsForARemovalOfItsKey() throws SQLException {
    executeSql("SET lock_timeout = '100ms'");
    try (Connection other = cluster.connect(0)) {
      for (String removal :
          List.of(
              "DELETE FROM wallets",
              "MERGE INTO wallets USING (VALUES (1)) s (k) ON id = k WHEN MATCHED THEN DELETE",
              "UPDATE wallets SET number = 8",
              "TABLE wallets FOR UPDATE")) {
        TestCluster.executeSql(other, "BEGIN", removal);
        assertSqlState("55P03", "SELECT FROM wallets WHERE id = 1 FOR KEY SHARE");
        TestCluster.executeSql(other, "ROLLBACK");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT number FROM wallets WHERE id = 1 FOR KEY SHARE",
        "INSERT INTO cards SELECT number, id FROM wallets",
        "INSERT INTO cards SELECT number, NULL FROM wallets WHERE id = 1",
        "WITH c AS (INSERT INTO cards SELECT number, id FROM wallets RETURNING id) TABLE c"
      })
  void readerBlocksOnlyTheChangesOfItsColumns(String read) throws SQLException {
    try (Connection other = cluster.connect(1)) {
      TestCluster.executeSql(other, "BEGIN", read);

      executeSql("SET lock_timeout = '5s'");
      for (String update : BALANCE_UPDATES) {
        executeSql(update, "BEGIN", update, "COMMIT");
      }
      executeSql("SET lock_timeout = '100ms'");
      assertSqlState("55P03", "UPDATE wallets SET number = 8");
      assertSqlState("55P03", "DELETE FROM wallets");

      TestCluster.executeSql(other, "INSERT INTO logins VALUES (7)", "COMMIT");
    }
    assertThat(executeSql("SELECT balance FROM wallets")).containsExactly("106");
  }

  @Test
  void copyOfAColumnBlocksItsUpdatesAlsoByATrigger() throws SQLException {
    try (Connection other = cluster.connect(1)) {
      TestCluster.executeSql(other, "BEGIN", "INSERT INTO cards SELECT balance, id FROM wallets");
      executeSql("SET lock_timeout = '100ms'");
      BALANCE_UPDATES.forEach(update -> assertSqlState("55P03", update));
      assertSqlState("55P03", "INSERT INTO wallets VALUES (2, 8, 0)");
      TestCluster.executeSql(other, "ROLLBACK");

      executeSql(
          "RESET lock_timeout",
          "CREATE OR REPLACE FUNCTION charge_fee() RETURNS trigger LANGUAGE plpgsql"
              + " AS $$ BEGIN NEW.balance := 0; RETURN NEW; END $$",
          "CREATE TRIGGER fee BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION charge_fee()");
      TestCluster.executeSql(other, "BEGIN", "INSERT INTO cards SELECT balance, id FROM wallets");
      executeSql("SET lock_timeout = '100ms'");
      assertSqlState("55P03", "UPDATE wallets SET number = 8");
    }
  }

  @Test
  void insertWithManyParentsBlocksNoUpdateOfThem() throws SQLException {
    executeSql("INSERT INTO wallets SELECT g, -g, 0 FROM generate_series(2, 5000) g");
    try (Connection other = cluster.connect(1)) {
      TestCluster.executeSql(
          other, "BEGIN", "INSERT INTO cards SELECT g, g FROM generate_series(1, 5000) g");
      executeSql("SET lock_timeout = '5s'", "UPDATE wallets SET balance = 1");
      executeSql("SET lock_timeout = '100ms'");
      assertSqlState("55P03", "DELETE FROM wallets WHERE id = 4000");
      TestCluster.executeSql(other, "COMMIT");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO logins VALUES (7) | DELETE FROM wallets",
        "INSERT INTO logins VALUES (7) | UPDATE wallets SET number = 8",
        "INSERT INTO cards SELECT g, 1 FROM generate_series(1, 1000) g | DELETE FROM wallets"
      })
  void referenceKeepsItsKey(String insert, String removal) throws SQLException {
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "BEGIN", insert);
      executeSql("SET lock_timeout = '100ms'", "UPDATE wallets SET balance = 0 RETURNING id");
      assertSqlState("55P03", removal);
      TestCluster.executeSql(other, "COMMIT");
    }
    executeSql("RESET lock_timeout");
    assertSqlState("23503", removal);
  }

  private void runBesideUpdate(String statement) throws SQLException {
    executeSql("BEGIN", "UPDATE wallets SET balance = balance * 2 WHERE id = 1 RETURNING balance");
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "SET lock_timeout = '1s'", statement, "COMMIT");
    }
    assertThat(executeSql("COMMIT", "SELECT balance FROM wallets")).containsExactly("200");
  }
}
