package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Updates that a column group's leader executes without the row's other columns. */
class ColumnGroupUpdateTest extends ClusterTestBase {
  private static final String COLUMNS =
      " (id int PRIMARY KEY, holder text, spent int CHECK (spent < 20), uses int, rank int)";
  private static final String INCREMENT = "UPDATE cards SET spent = spent + 1 WHERE id = 1";

  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS cards, whole_cards",
        "CREATE TABLE cards" + COLUMNS,
        "CREATE TABLE whole_cards" + COLUMNS,
        "ALTER TABLE cards SET (column_groups = 'spent, uses')",
        "INSERT INTO cards VALUES (1, 'ann', 0, 0, 0)",
        "INSERT INTO whole_cards VALUES (1, 'ann', 0, 0, 0)");
  }

  @Test
  void updateWaitsNeitherForOtherColumnsNorForOtherDeltas() throws SQLException {
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(
          other, "BEGIN", "UPDATE cards SET holder = holder || '!' WHERE id = 1", INCREMENT);
      executeSql("SET lock_timeout = '5s'", INCREMENT, "BEGIN", INCREMENT, "COMMIT");
      TestCluster.executeSql(other, "COMMIT");
    }
    assertThat(executeSql("SELECT holder || spent FROM cards")).containsExactly("ann!3");
  }

  @Test
  void locksOfTheRowBlockTheUpdate() throws SQLException {
    executeSql("SET lock_timeout = '100ms'");
    for (String lock :
        List.of(
            "SELECT holder FROM cards WHERE id = 1 FOR UPDATE",
            "SELECT id FROM cards FOR NO KEY UPDATE NOWAIT",
            "SELECT holder FROM cards WHERE id = 1 FOR SHARE",
            "SELECT id FROM cards FOR SHARE NOWAIT",
            "SELECT id FROM cards FOR UPDATE SKIP LOCKED",
            "DELETE FROM cards WHERE id = 1",
            "UPDATE cards SET id = 2 WHERE id = 1",
            "LOCK cards IN SHARE MODE")) {
      try (Connection other = cluster.connect(0)) {
        TestCluster.executeSql(other, "BEGIN", lock);
        assertThat(describeOutcome(INCREMENT)).as(lock).isEqualTo("55P03");
        TestCluster.executeSql(other, "ROLLBACK");
      }
    }
  }

  @Test
  void openUpdateBlocksALockOfTheRowButNotOfItsKey() throws SQLException {
    try (Connection other = cluster.connect(0)) {
      TestCluster.executeSql(other, "BEGIN", INCREMENT);
      assertSqlState("55P03", "SELECT id FROM cards WHERE id = 1 FOR UPDATE NOWAIT");
      assertThat(executeSql("SELECT id FROM cards FOR UPDATE SKIP LOCKED")).isEmpty();
      assertThat(executeSql("SELECT id FROM cards WHERE id = 1 FOR KEY SHARE NOWAIT"))
          .containsExactly("1");
    }
  }

  @Test
  void randomStatementsGiveWhatAnUndividedTableGives() throws SQLException {
    List<String> templates =
        List.of(
            "UPDATE %s SET spent = spent + %3$d WHERE id = %2$d",
            "UPDATE %s SET spent = spent - %3$d, uses = %3$d WHERE id = %2$d AND spent >= %3$d",
            "UPDATE %s SET uses = uses * 2 + spent WHERE id = %2$d AND uses < 99",
            "UPDATE %s SET spent = %3$d WHERE id = %2$d",
            "UPDATE %s SET spent = NULL, uses = NULL WHERE id = %2$d",
            "UPDATE %s SET spent = spent + rank, rank = %3$d WHERE id = %2$d",
            "UPDATE %s SET id = %3$d WHERE id = %2$d",
            "INSERT INTO %s VALUES (%d, 'bob', %3$d, 1, 1)",
            "INSERT INTO %s (id) VALUES (%d)",
            "DELETE FROM %s WHERE id = %d");
    Random random = new Random(1);
    for (int round = 0; round < 120; round++) {
      long seed = random.nextLong();
      assertThat(runTransaction("cards", templates, new Random(seed)))
          .as("round %d", round)
          .isEqualTo(runTransaction("whole_cards", templates, new Random(seed)));
    }
  }

  /** Returns the outcomes of one statement or of a block, and the table's rows after each. */
  private List<String> runTransaction(String table, List<String> templates, Random random)
      throws SQLException {
    boolean isBlock = random.nextBoolean();
    List<String> outcomes = new ArrayList<>(executeSql(isBlock ? "BEGIN" : "SELECT 1"));
    for (int index = 0; index < (isBlock ? 3 : 1); index++) {
      String template = templates.get(random.nextInt(templates.size()));
      outcomes.add(
          describeOutcome(template.formatted(table, random.nextInt(3), random.nextInt(12))));
    }
    outcomes.add(describeOutcome(isBlock ? "COMMIT" : "SELECT 1"));
    outcomes.addAll(executeSql("SELECT * FROM " + table + " ORDER BY id"));
    return outcomes;
  }

  /** Returns the update count or the SQLSTATE of {@code sql}. */
  private String describeOutcome(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return String.valueOf(statement.getUpdateCount());
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
