package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose rows exceed the query memory. */
class StatementSpillTest {
  private static final String ROWS =
      " SELECT g, 1, repeat('x', 10000) FROM generate_series(1, 3000) g";

  private final TestCluster cluster = new TestCluster(24 << 20);

  @AfterEach
  void checkEverythingIsReleased() throws InterruptedException {
    cluster.waitUntilIdle();
    assertThat(cluster.getGateway().getTaskService().getMemoryPool().getSpillBytes()).isZero();
    cluster.close();
  }

  @Test
  void returnedAndLockedRowsSpill() {
    cluster.store.maxScanRows = 50;
    cluster.execute("CREATE TABLE notes (id int PRIMARY KEY, parent_id int, body text)");
    for (String sql :
        List.of(
            "INSERT INTO notes" + ROWS + " RETURNING id, body",
            "SELECT id, body FROM notes ORDER BY id FOR UPDATE")) {
      List<String> rows = cluster.query(sql);
      assertThat(rows.size()).isEqualTo(3000);
      for (int index = 0; index < rows.size(); index++) {
        assertThat(rows.get(index)).isEqualTo((index + 1) + "|" + "x".repeat(10_000));
      }
    }
    assertThat(
            cluster.query(
                "WITH deleted AS (DELETE FROM notes RETURNING *) SELECT sum(id + length(body)) FROM deleted"))
        .containsExactly("34501500");
  }

  @Test
  void keysOfChangedRowsSpill() {
    cluster.execute("CREATE TABLE tokens (token text PRIMARY KEY)");
    assertThat(
            cluster.execute(
                "INSERT INTO tokens SELECT g % 7000 || repeat('x', 4000) FROM generate_series(1, 9000) g"
                    + " ON CONFLICT DO NOTHING"))
        .isEqualTo(7000);
  }

  @Test
  void lackOfMemoryIsReportedAsAViolationOnlyIfThatIsFinal() {
    cluster.store.maxScanRows = 50;
    cluster.execute("CREATE TABLE parents (id int PRIMARY KEY, kind int, body text)");
    cluster.execute(
        "CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents, body text)");
    assertThatThrownBy(() -> cluster.execute("INSERT INTO children" + ROWS))
        .hasMessageContaining("violates foreign key");
    cluster.execute("INSERT INTO parents" + ROWS);
    cluster.execute("INSERT INTO children SELECT -g, g FROM generate_series(1, 3000) g");
    assertThat(
            cluster.execute(
                "WITH d AS (DELETE FROM parents RETURNING id) INSERT INTO parents SELECT id FROM d"))
        .isEqualTo(3000);
    assertThatThrownBy(() -> cluster.execute("DELETE FROM parents"))
        .hasMessageContaining("violates foreign key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"turn", "id"})
  void updateThatPermutesUniqueKeysSpills(String column) {
    createWaitingList();

    assertThat(cluster.execute("UPDATE waiting_list SET %1$s = 3001 - %1$s".formatted(column)))
        .isEqualTo(3000);

    assertThat(
            cluster.query(
                "SELECT count(*), sum(length(body)) FROM waiting_list WHERE id + turn = 3001"))
        .containsExactly("3000|30000000");
    assertThat(cluster.query("SELECT count(*) FROM waiting_list WHERE kind = 1"))
        .containsExactly("3000");
    for (int turn : List.of(1, 1500, 3000)) {
      assertThat(cluster.query("SELECT id FROM waiting_list WHERE turn = " + turn))
          .containsExactly(String.valueOf(3001 - turn));
    }
  }

  static Stream<Arguments> listFragmentedPermutations() {
    String slices = "slice_column = turn, slice_bounds = '1000, 2500'";
    return Stream.of(
            "column_groups = 'body; turn; note'", slices, "column_groups = 'body; note', " + slices)
        .flatMap(
            layout ->
                Stream.of(
                    Arguments.of(layout, "id", "3001 - id, turn"),
                    Arguments.of(layout, "turn", "id, 3001 - turn")));
  }

  /** The assignment of {@code body} makes the rows exceed the memory limit in each layout. */
  @ParameterizedTest
  @MethodSource("listFragmentedPermutations")
  void spilledPermutationKeepsAllPartsOfItsRows(String layout, String column, String newKeys) {
    cluster.store.maxScanRows = 50;
    cluster.execute(
        "CREATE TABLE waiting_list (id int PRIMARY KEY, kind int, body text, turn int UNIQUE, note int)");
    cluster.execute("CREATE INDEX ON waiting_list (note)");
    cluster.setLayout("ALTER TABLE waiting_list SET (" + layout + ")");
    cluster.execute("INSERT INTO waiting_list SELECT *, g, nullif(g % 7, 0) FROM (" + ROWS + ") r");
    String query = "SELECT %s, kind, note, length(body) + %d FROM waiting_list WHERE %s ORDER BY 1";
    List<String> expectedRows = cluster.query(query.formatted(newKeys, 1, "true"));
    List<String> expectedIndexRows = cluster.query(query.formatted(newKeys, 1, "note = 3"));

    cluster.execute(
        "UPDATE waiting_list SET %1$s = 3001 - %1$s, body = body || 'y'".formatted(column));

    assertThat(cluster.query(query.formatted("id, turn", 0, "true"))).isEqualTo(expectedRows);
    assertThat(cluster.query(query.formatted("id, turn", 0, "note = 3")))
        .isEqualTo(expectedIndexRows);
    assertThat(cluster.query(query.formatted("id, turn", 0, "turn = 3000")))
        .containsExactly(expectedRows.getFirst());
  }

  @Test
  void spilledUpdateReportsARealDuplicateKey() {
    createWaitingList();

    assertThatThrownBy(
            () -> cluster.execute("UPDATE waiting_list SET turn = greatest(2, 3001 - turn)"))
        .hasMessageContaining("waiting_list_turn_key");
  }

  @Test
  void permutationOfTheKeysOfAParentReportsItsLackOfMemory() {
    createWaitingList();
    cluster.execute(
        "CREATE TABLE calls (id int PRIMARY KEY, entry_id int NOT NULL REFERENCES waiting_list)");

    assertThatThrownBy(() -> cluster.execute("UPDATE waiting_list SET id = 3001 - id"))
        .hasMessageContaining("exceed their memory limit");
  }

  private void createWaitingList() {
    cluster.store.maxScanRows = 50;
    cluster.execute(
        "CREATE TABLE waiting_list (id int PRIMARY KEY, kind int, body text, turn int UNIQUE)");
    cluster.execute("CREATE INDEX ON waiting_list (kind)");
    cluster.execute("INSERT INTO waiting_list SELECT *, g FROM (" + ROWS + ") r");
  }

  @Test
  void lookupJoinCollectsFewWideProbeRows() {
    cluster.execute("CREATE TABLE customers (id int PRIMARY KEY, name text)");
    cluster.execute("CREATE TABLE notes (id int PRIMARY KEY, customer_id int, body text)");
    cluster.execute("INSERT INTO customers VALUES (1, 'a'); INSERT INTO notes" + ROWS);
    cluster.setRowCount("customers", 1e8);
    cluster.setRowCount("notes", 3000);
    cluster.store.maxScanRows = 50;
    // The last row fails, so the join must not have read it.
    String sql =
        "SELECT name, body FROM notes n JOIN customers c ON c.id = customer_id + 0 / (3000 - n.id) LIMIT 1";
    assertThat(cluster.explain(sql)).contains("Lookup");
    assertThat(cluster.query(sql)).hasSize(1);
  }

  @Test
  void restrictedDeletionNeedsNoMemoryForItsRows() {
    cluster.store.maxScanRows = 50;
    cluster.execute("CREATE TABLE parents (id int PRIMARY KEY, kind int, body text)");
    cluster.execute(
        "CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE RESTRICT)");
    cluster.execute("INSERT INTO parents" + ROWS);
    assertThat(
            cluster.execute(
                "WITH c AS (INSERT INTO children VALUES (1, 1)) DELETE FROM parents WHERE id > 1"))
        .isEqualTo(2999);
  }

  @Test
  void frameAsLongAsItsPartitionSpills() {
    assertThat(
            cluster.query(
                """
        SELECT count(*) FROM (
          SELECT g, sum(g) OVER (ORDER BY g DESC ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) total
          FROM generate_series(1::int8, 300000) g) w
        WHERE total = g * (g + 1) / 2
        """))
        .containsExactly("300000");
  }

  @Test
  void largeMaximumOrArgumentIsStoredOnce() {
    assertThat(
            cluster.query(
                """
        SELECT sum(length(maximum)), min(total) FROM (
          SELECT max(repeat('x', CASE g WHEN 900 THEN 100000 ELSE 1 END)) OVER w maximum, count($1::text) OVER w total
          FROM generate_series(1, 1000) g
          WINDOW w AS (ORDER BY g ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)) w
        """,
                "y".repeat(100_000)))
        .containsExactly("90000100|1");
    assertThat(cluster.getGateway().getTaskService().getMemoryPool().getTotalSpilledBytes())
        .isZero();
  }

  @Test
  void spilledWindowsGiveTheSameRows() {
    List<String> queries = new ArrayList<>();
    for (String unit : List.of("ROWS", "RANGE", "GROUPS")) {
      for (String start : List.of("UNBOUNDED PRECEDING", "20 PRECEDING", "CURRENT ROW")) {
        for (String end : List.of("CURRENT ROW", "2 FOLLOWING", "UNBOUNDED FOLLOWING")) {
          queries.add(
              """
              SELECT g, rank() OVER w, cume_dist() OVER w, lag(g / 3, 5) OVER w, last_value(g / 3) OVER w,
                sum(nullif(g %% 5, 0)) OVER w, avg(g * 0.5) OVER w, max(repeat((g * 7 %% 11)::text, 300)) OVER w, var_pop(g) OVER w,
                array_agg(g / 3) OVER w
              FROM generate_series(1, 60) g WINDOW w AS (ORDER BY g / 3 %s BETWEEN %s AND %s) ORDER BY g
              """
                  .formatted(unit, start, end));
        }
      }
    }
    List<List<String>> expected = queries.stream().map(sql -> cluster.query(sql)).toList();
    cluster.getGateway().getTaskService().getMemoryPool().forceSpills();
    assertThat(queries.stream().map(sql -> cluster.query(sql)).toList()).isEqualTo(expected);
  }

  @Test
  void unionOfManyScansIsAnswered() {
    cluster.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    cluster.execute(
        "INSERT INTO notes SELECT g, repeat('x', 1000) || g FROM generate_series(1, 500) g");
    cluster.setRowCount("notes", 1e7);
    String union =
        String.join(
            " UNION ALL ", Collections.nCopies(140, "SELECT body FROM notes WHERE body LIKE 'x%'"));
    assertThat(cluster.query("SELECT count(body) FROM (" + union + ") u")).containsExactly("70000");
  }

  @Test
  void writeToASelfReferencingTableSpills() {
    cluster.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, parent_id int REFERENCES notes, body text)");
    cluster.store.maxScanRows = 50;
    String insertion =
        "INSERT INTO notes SELECT g, 3001 - g, repeat('x', 10000) FROM generate_series(1, 3000) g";

    assertThat(cluster.execute(insertion)).isEqualTo(3000);
    assertThat(cluster.execute("UPDATE notes SET id = -id, parent_id = -parent_id"))
        .isEqualTo(3000);
    assertThat(cluster.execute("DELETE FROM notes")).isEqualTo(3000);

    // The store cannot roll back, so each failure leaves its writes.
    assertThatThrownBy(() -> cluster.execute(insertion + " WHERE g <> 2999"))
        .hasMessageContaining("violates foreign key");
    assertThatThrownBy(() -> cluster.execute("DELETE FROM notes WHERE id <> 3000"))
        .hasMessageContaining("violates foreign key");
  }
}
