package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Volatile functions that read rows whose clustering parent their statement has removed or not yet
 * inserted.
 */
class MissingParentTest extends ClusterTestBase {
  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS cards, postings, accounts, customers",
        "CREATE TABLE customers (id int PRIMARY KEY)",
        "CREATE TABLE accounts (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers)",
        "CREATE TABLE cards (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts)",
        "CREATE TABLE postings (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts, amount int)",
        "CREATE OR REPLACE FUNCTION count_postings(n int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM postings WHERE account_id = n'",
        "INSERT INTO customers VALUES (1); INSERT INTO accounts VALUES (1, 1); INSERT INTO postings VALUES (1, 1), (2, 1)");
  }

  @Test
  void functionFindsTheChildrenOfADeletedRow() throws SQLException {
    assertThat(
            executeSql(
                "WITH closed AS (DELETE FROM accounts RETURNING count_postings(id)), removed AS (DELETE FROM postings) SELECT * FROM closed"))
        .containsExactly("2");
  }

  @Test
  void functionFindsInsertedRowsWhoseParentFollows() throws SQLException {
    assertThat(
            executeSql(
                "WITH opened AS (INSERT INTO accounts VALUES (9, 1)) INSERT INTO postings SELECT g, 9, count_postings(9) FROM generate_series(3, 4) g RETURNING amount"))
        .containsExactly("0", "1");
  }

  @Test
  void functionFindsEachChildTableAfterTheDeletionIsWritten() throws SQLException {
    executeSql(
        "INSERT INTO cards VALUES (1, 1)",
        "CREATE FUNCTION count_accounts() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM accounts'");
    String closure =
        """
        WITH closed AS (DELETE FROM accounts RETURNING id),
          counted AS (SELECT id, count_accounts() || ' ' || count_postings(id) AS counts FROM closed),
          blocked AS (DELETE FROM cards WHERE account_id = (SELECT id FROM counted))
        DELETE FROM postings USING counted WHERE postings.id <= %d RETURNING counts
        """;
    assertSqlState("23503", closure.formatted(1));
    assertThat(executeSql(closure.formatted(2))).containsExactly("0 2", "0 2");
    assertThat(executeSql("SELECT count(*) FROM postings")).containsExactly("0");
  }
}
