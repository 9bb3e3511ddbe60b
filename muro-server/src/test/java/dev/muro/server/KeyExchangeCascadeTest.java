package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every row keeps its parent when parents take each other's keys. PostgreSQL refuses such
 * statements, since it checks unique keys row by row.
 */
class KeyExchangeCascadeTest extends ClusterTestBase {
  /** Each row's {@code origin} is the first key of its branch. */
  private static final String MISPLACED_ROWS =
      """
      SELECT 'loan' FROM loans LEFT JOIN branches ON branches.id = branch WHERE branches.origin IS DISTINCT FROM loans.origin
      UNION ALL SELECT 'card' FROM cards LEFT JOIN branches ON branches.id = branch WHERE branches.origin IS DISTINCT FROM cards.origin
      UNION ALL SELECT 'stop'  FROM stops LEFT JOIN branches a ON a.id = source LEFT JOIN branches b ON b.id = target
      WHERE 10 * a.origin + b.origin IS DISTINCT FROM stops.origin""";

  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        """
        CREATE TABLE branches (id int PRIMARY KEY, origin int);
        CREATE TABLE borrowers (branch int REFERENCES branches ON UPDATE CASCADE ON DELETE CASCADE, id int, PRIMARY KEY (branch, id));
        CREATE TABLE products (branch int REFERENCES branches ON UPDATE CASCADE ON DELETE CASCADE, id int, PRIMARY KEY (branch, id));
        CREATE TABLE loans (id int PRIMARY KEY, branch int, borrower int, product int, origin int,
          FOREIGN KEY (branch, borrower) REFERENCES borrowers ON UPDATE CASCADE ON DELETE CASCADE,
          FOREIGN KEY (branch, product) REFERENCES products ON UPDATE CASCADE ON DELETE CASCADE);
        CREATE TABLE cards (branch int REFERENCES branches ON UPDATE CASCADE ON DELETE CASCADE, borrower int, origin int,
          FOREIGN KEY (branch, borrower) REFERENCES borrowers ON UPDATE CASCADE ON DELETE CASCADE);
        CREATE TABLE routes (source int REFERENCES branches ON UPDATE CASCADE ON DELETE CASCADE,
          target int REFERENCES branches ON UPDATE CASCADE ON DELETE CASCADE, PRIMARY KEY (source, target));
        CREATE TABLE stops (source int, target int, origin int,
          FOREIGN KEY (source, target) REFERENCES routes ON UPDATE CASCADE ON DELETE CASCADE);
        INSERT INTO branches SELECT i, i FROM generate_series(1, 4) i;
        INSERT INTO borrowers SELECT id, 1 FROM branches; INSERT INTO products TABLE borrowers;
        INSERT INTO loans SELECT id, id, 1, 1, id FROM branches;
        INSERT INTO cards SELECT id, 1, id FROM branches;
        INSERT INTO routes SELECT a.id, b.id FROM branches a, branches b;
        INSERT INTO stops SELECT source, target, 10 * source + target FROM routes""");
  }

  @AfterEach
  void dropTables() throws SQLException {
    executeSql("DROP TABLE branches, borrowers, products, loans, cards, routes, stops");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id + 1", "id + 10", "5 - id", "id % 4 + 1", "id * 2"})
  void rowsFollowTheirParents(String newKey) throws SQLException {
    executeSql("UPDATE branches SET id = " + newKey);
    assertThat(executeSql(MISPLACED_ROWS)).isEmpty();
    assertThat(executeSql("SELECT count(*) FROM loans UNION ALL SELECT count(*) FROM stops"))
        .containsExactly("4", "16");
  }

  @Test
  void rowsThatMoveWithTheirParentsFollowThemOnlyOnce() throws SQLException {
    executeSql(
        """
        CREATE TABLE staff (branch int, id int, boss int, origin int, PRIMARY KEY (branch, id), FOREIGN KEY (branch, boss) REFERENCES staff ON UPDATE CASCADE);
        INSERT INTO staff VALUES (1, 1, NULL, 1), (1, 2, 1, 1), (2, 1, NULL, 2), (2, 2, 1, 2)""",
        "UPDATE staff SET branch = 3 - branch");
    assertThat(executeSql("SELECT DISTINCT branch + origin FROM staff")).containsExactly("3");
  }

  @Test
  void deletionSparesRowsOfTheParentThatTakesItsKey() throws SQLException {
    executeSql(
        """
        MERGE INTO branches USING (VALUES (1), (2)) s (k) ON id = k
        WHEN MATCHED AND k = 1 THEN UPDATE SET id = 2 WHEN MATCHED THEN DELETE""");
    assertThat(executeSql(MISPLACED_ROWS)).isEmpty();
    assertThat(executeSql("SELECT origin FROM loans ORDER BY 1")).containsExactly("1", "3", "4");
    assertThat(executeSql("SELECT count(*) FROM stops")).containsExactly("9");
  }
}
