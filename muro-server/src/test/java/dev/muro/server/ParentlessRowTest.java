package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.testing.ExpectedFailure;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The rows that a routine sees in an INSERT that violates a foreign key. */
class ParentlessRowTest extends ClusterTestBase {
  @Test
  @ExpectedFailure(bug = "routine-misses-row-without-parent", message = "23503")
  void routineSeesAnEarlierRowWithoutItsParent() throws SQLException {
    executeSql(
        "CREATE TABLE owners (id int PRIMARY KEY)",
        "CREATE TABLE cards (id int PRIMARY KEY, owner int NOT NULL REFERENCES owners, n int CHECK (n = 0))",
        "CREATE FUNCTION count_cards() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM cards'");

    assertThatThrownBy(
            () ->
                executeSql("INSERT INTO cards VALUES (1, 1, count_cards()), (2, 1, count_cards())"))
        .hasFieldOrPropertyWithValue("SQLState", "23514");
  }
}
