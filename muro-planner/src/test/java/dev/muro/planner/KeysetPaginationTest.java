package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Row comparisons as the bounds of an index range. */
class KeysetPaginationTest {
  @AutoClose private final TestCluster cluster = new TestCluster(64 << 20);

  @Test
  void readsOnlyTheRowsOfThePage() {
    cluster.execute(
        """
        CREATE TABLE lines (account int, line int, PRIMARY KEY (account, line));
        INSERT INTO lines SELECT i / 1000, i % 1000 FROM generate_series(0, 1999) i
        """);
    cluster.setRowCount("lines", 4_000_000);
    cluster.store.returnedRowCount.set(0);
    String next = "SELECT line FROM lines WHERE (account, line) > ($1, $2) ORDER BY account, line";
    String previous =
        "SELECT line FROM lines WHERE account < 1 OR (account = 1 AND line <= 0)"
            + " ORDER BY account DESC, line DESC";

    assertThat(cluster.query(next + " LIMIT 2", 0L, 998L)).containsExactly("999", "0");
    assertThat(cluster.query(previous + " LIMIT 2")).containsExactly("0", "999");
    assertThat(cluster.store.returnedRowCount).hasValue(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a, b, c", "a DESC, b DESC, c", "a, b DESC, c", "a, c"})
  void findsTheSameRowsAsAFilter(String indexColumns) {
    cluster.execute(
        """
        CREATE TABLE cells (id int PRIMARY KEY, a int, b int, c int);
        CREATE INDEX ON cells (%s);
        INSERT INTO cells SELECT i, nullif(i / 16, 3), nullif(i / 4 %% 4, 3), nullif(i %% 4, 3)
          FROM generate_series(0, 63) i
        """
            .formatted(indexColumns));
    cluster.setRowCount("cells", 10_000);
    for (String form :
        List.of(
            "(a, b, c) ? (1, 1, 1)",
            "(a, b) ? (1, nullif($1, 0))",
            "(a, b, id) ? (1, 1, 21)",
            "a = 1 AND (b, c) ? (1, 1)",
            "a ? 1 OR (a = 1 AND b ? 1)",
            "a ? 1 OR (a = 2 AND b ? 1)",
            "a ? 1 OR (a = 1 AND b > 1)")) {
      for (String operator : List.of("<", "<=", ">", ">=")) {
        String sql = "SELECT id FROM cells WHERE %s ORDER BY a LIMIT 100";
        String condition = form.replace("?", operator);
        assertThat(cluster.query(sql.formatted(condition), 0L))
            .as(condition)
            .containsExactlyInAnyOrderElementsOf(
                cluster.query(sql.formatted("coalesce(" + condition + ", false)"), 0L));
      }
    }
  }
}
