package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** The procedure {@code muro.drop_slices}. */
class SliceRemovalTest extends ClusterTestBase {
  @Test
  void droppedKeysCanBeUsedAgainAndOthersStayUnique() throws Exception {
    executeSql(
        "CREATE TABLE events (id int PRIMARY KEY, day date NOT NULL, code int, note text)",
        "CREATE INDEX ON events (code)",
        "CREATE UNIQUE INDEX ON events (note, day)",
        "ALTER TABLE events SET (slice_column = day, slice_bounds = '2024-02-01, 2024-03-01')",
        "INSERT INTO events SELECT n, date '2024-01-01' + n, n % 3, 'n' || n FROM generate_series(0, 89) n");
    String totals = "SELECT count(*), min(day), count(*) FILTER (WHERE code = 1) FROM events";
    try (Connection auditor = cluster.connect(1)) {
      TestCluster.executeSql(auditor, "BEGIN READ ONLY", totals);
      executeSql("BEGIN", "CALL muro.drop_slices('events', '2024-03-01')");
      assertThat(executeSql(totals)).containsExactly("30|2024-03-01|10");
      executeSql("ROLLBACK", "CALL muro.drop_slices('events', date '2024-02-01')");
      assertThat(TestCluster.executeSql(auditor, totals)).containsExactly("90|2024-01-01|30");
    }
    executeSql("CALL muro.drop_slices('events', '2024-02-01')");
    assertThat(executeSql(totals)).containsExactly("59|2024-02-01|20");
    assertThat(executeSql("SELECT id FROM events WHERE id IN (30, 31)")).containsExactly("31");
    assertThat(executeSql("SELECT min(id) FROM events WHERE code = 0")).containsExactly("33");

    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    executeSql("INSERT INTO events VALUES (1, '2024-03-05'), (2, '2024-01-05')");
    copies.copyIn("COPY events (id, day) FROM STDIN", new StringReader("3\t2024-02-02\n"));
    assertThat(executeSql("SELECT day FROM events WHERE id < 31 ORDER BY id"))
        .containsExactly("2024-03-05", "2024-01-05", "2024-02-02");
    assertSqlState("23505", "INSERT INTO events VALUES (1, '2024-01-01')");
    assertSqlState("23505", "INSERT INTO events VALUES (100, '2024-02-01', 0, 'n31')");
    assertThatThrownBy(
            () ->
                copies.copyIn(
                    "COPY events (id, day) FROM STDIN", new StringReader("80\t2024-01-02\n")))
        .hasMessageContaining("events_pkey");
  }

  @Test
  void removalThatWouldNeedRowsIsRefused() throws SQLException {
    executeSql(
        "CREATE TABLE orders (id int PRIMARY KEY, day int NOT NULL, code int)",
        "INSERT INTO orders VALUES (1, 1, 1), (2, 20, 2)");
    String removal = "CALL muro.drop_slices('orders', 10)";
    assertSqlState("55000", removal);
    executeSql("ALTER TABLE orders SET (slice_column = day, slice_bounds = '10')");
    assertSqlState("22023", "CALL muro.drop_slices('orders', 11)");
    assertSqlState("22P02", "CALL muro.drop_slices('orders', 'x')");
    assertSqlState("42P01", "CALL muro.drop_slices('missing', 10)");
    executeSql("CREATE UNIQUE INDEX orders_code ON orders (code)");
    assertSqlState("0A000", removal);
    executeSql("DROP INDEX orders_code", "CREATE TABLE lines (order_id int REFERENCES orders)");
    assertSqlState("0A000", removal);

    executeSql("DROP TABLE lines", removal, "CREATE TABLE lines (order_id int REFERENCES orders)");
    assertSqlState("23503", "INSERT INTO lines VALUES (1)");
    assertThat(executeSql("INSERT INTO lines VALUES (2)", "SELECT id FROM orders"))
        .containsExactly("2");
  }
}
