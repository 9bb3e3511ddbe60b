package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the data of create-outdated-index.sh, in which 0.3.0 indexed {@code '5' ->> 0} as NULL. */
class OutdatedIndexTest {
  private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(3);
  private static final String INVALID_INDEXES =
      "SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid ORDER BY 1";

  private Connection connection;

  @Test
  void answersAreRightBeforeDuringAndAfterTheRebuild(@TempDir Path directory) throws Exception {
    ReleasedData.extractArchive("outdated-index", directory);
    try (TestCluster cluster = TestCluster.upgradeRelease(directory, 1)) {
      try (Connection first = cluster.connect(0)) {
        connection = first;
        long deadlineNanos = System.nanoTime() + REBUILD_TIMEOUT.toNanos();
        do {
          assertAnswers();
          assertThat(System.nanoTime()).as("end of the rebuilds").isLessThan(deadlineNanos);
          Thread.sleep(100);
        } while (executeSql(INVALID_INDEXES).size() > 2);
      }
      cluster.restart();
      try (Connection second = cluster.connect(0)) {
        connection = second;
        assertAnswers();
        assertThat(executeSql(INVALID_INDEXES))
            .containsExactly("duplicates_unique", "rates_unique");
        assertThat(executeSql("EXPLAIN SELECT id FROM events WHERE detail ->> 0 = '5'"))
            .anyMatch(line -> line.contains("events_expr_idx"));
        assertThat(
                executeSql(
                    "SELECT count(*) FROM muro.rewrites WHERE reason LIKE 'rebuild%events%'"))
            .containsExactly("1");
        assertRowsCanBeRepaired();
      }
    }
  }

  /** Opens the data of create-changed-functions.sh. */
  @Test
  void indexesOfChangedFunctionsAreRebuilt(@TempDir Path directory) throws Exception {
    ReleasedData.extractArchive("changed-functions", directory);
    try (TestCluster cluster = TestCluster.upgradeRelease(directory, List.of("hq"));
        Connection opened = cluster.connect(0)) {
      connection = opened;
      long deadlineNanos = System.nanoTime() + REBUILD_TIMEOUT.toNanos();
      boolean isRebuilt;
      do {
        isRebuilt = executeSql(INVALID_INDEXES).isEmpty();
        for (String condition :
            List.of(
                "regexp_replace(name, '\\W', '', 'g') = 'BÄCKEREISÜD'",
                "name = 'BÄCKEREI SÜD' AND name ~* 'bäckerei'",
                "(name SIMILAR TO '[[:alpha:] ]+') = true",
                "substring(name FROM '\\w+') = 'BÄCKEREI'",
                "(name ~* ANY (ARRAY['süd', 'nord'])) = true")) {
          assertThat(executeSql("SELECT id FROM payees WHERE " + condition))
              .as(condition)
              .containsExactly("1");
        }
        assertUniqueViolation("INSERT INTO payees VALUES (3, 'BÄCKEREI-SÜD')");
        assertThat(System.nanoTime()).as("end of the rebuilds").isLessThan(deadlineNanos);
        Thread.sleep(100);
      } while (!isRebuilt);
      assertThat(
              executeSql(
                  "SELECT DISTINCT table_name FROM muro.rewrites WHERE reason LIKE 'rebuild%'"))
          .containsExactlyInAnyOrder("payees", "growth");
    }
  }

  private void assertAnswers() throws SQLException {
    assertThat(executeSql("SELECT id FROM events WHERE detail ->> 0 = '5'")).containsExactly("1");
    assertThat(executeSql("SELECT id FROM notes WHERE event_id = 1 AND detail ->> 0 = '7'"))
        .containsExactly("7");
    assertThat(executeSql("SELECT id FROM notes WHERE detail = '7' AND detail -> 0 IS NOT NULL"))
        .containsExactly("7");
    assertThat(executeSql("SELECT id FROM duplicates WHERE detail ->> 0 = '5' ORDER BY 1"))
        .containsExactly("1", "2");
    assertThat(executeSql("SELECT id FROM codes WHERE sha256(code::bytea) = sha256('ab  ')"))
        .containsExactly("1");
    assertConflict("INSERT INTO events VALUES (9, '5')", "detail ->> 0");
    assertConflict("INSERT INTO codes VALUES (9, 'ab')", "sha256(code::bytea)");
    assertConflict("INSERT INTO duplicates VALUES (9, '[6]')", "detail ->> 0");
    assertConflict("INSERT INTO rates VALUES (9, 2)", "rate::float8");
    assertUniqueViolation("INSERT INTO duplicates VALUES (8, '8'), (9, '8')");
    assertUniqueViolation("UPDATE duplicates SET detail = '5' WHERE id = 3");
    for (String table : List.of("events", "codes", "duplicates", "rates")) {
      executeSql(
          "INSERT INTO " + table + " VALUES (9, '9')", "DELETE FROM " + table + " WHERE id = 9");
    }
    executeSql("UPDATE duplicates SET amount = amount + 1");
  }

  private void assertRowsCanBeRepaired() throws SQLException {
    executeSql(
        "UPDATE duplicates SET detail = '4' WHERE id = 2",
        "DROP INDEX duplicates_unique",
        "CREATE UNIQUE INDEX ON duplicates ((detail ->> 0))",
        "UPDATE rates SET rate = 1 WHERE id = 1",
        "TRUNCATE rates");
    assertThat(executeSql(INVALID_INDEXES)).isEmpty();
  }

  private void assertConflict(String insert, String key) throws SQLException {
    assertUniqueViolation(insert);
    assertThat(executeSql(insert + " ON CONFLICT ((" + key + ")) DO NOTHING RETURNING id"))
        .isEmpty();
  }

  private void assertUniqueViolation(String sql) {
    assertThatThrownBy(() -> executeSql(sql), "%s", sql)
        .hasFieldOrPropertyWithValue("SQLState", "23505");
  }

  private List<String> executeSql(String... statements) throws SQLException {
    return TestCluster.executeSql(connection, statements);
  }
}
