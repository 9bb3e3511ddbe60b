package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.SliceState;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Slices that are created by a load, closed and dropped, as a client sees them. */
class WholeSliceTest extends ClusterTestBase {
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
  void proceduresResolveTheTableInTheSearchPath() throws SQLException {
    executeSql("CREATE SCHEMA archive");
    for (String table : List.of("public.visits", "archive.visits")) {
      executeSql(
          "CREATE TABLE " + table + " (day int PRIMARY KEY)",
          "ALTER TABLE " + table + " SET (slice_column = day, slice_bounds = '2, 3')",
          "INSERT INTO " + table + " VALUES (1), (2), (3)");
    }
    String counts = "SELECT (SELECT count(*) FROM public.visits), count(*) FROM archive.visits";
    executeSql("SET search_path = archive", "CALL muro.drop_slices('visits', 2)");
    assertThat(executeSql(counts)).containsExactly("3|2");
    executeSql(
        "RESET search_path",
        "CALL muro.close_slices('archive.\"visits\"')",
        "CALL muro.drop_slices('ARCHIVE.Visits', 3)",
        "CREATE TEMPORARY TABLE visits (day int)");
    assertSqlState("55000", "CALL muro.drop_slices('visits', 2)");
    executeSql("DROP TABLE pg_temp.visits", "CREATE ROLE visitor", "SET ROLE visitor");
    assertSqlState("42501", "CALL muro.drop_slices('visits', 2)");
    assertThat(executeSql("RESET ROLE", counts)).containsExactly("3|1");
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

  @Test
  void firstLoadOfAHistoryGetsMonthlySlicesThatClose() throws Exception {
    executeSql(
        "CREATE TABLE wallets (id int PRIMARY KEY)",
        "INSERT INTO wallets SELECT generate_series(0, 9)",
        "CREATE TABLE entries (wallet_id int NOT NULL REFERENCES wallets, id int, day date NOT NULL,"
            + " PRIMARY KEY (wallet_id, id))",
        "CREATE INDEX ON entries (wallet_id, day)");
    // The last of 100 days is April 9.
    copyRows(
        "entries",
        IntStream.range(0, 1000)
            .mapToObj(
                id -> id % 10 + "\t" + id + "\t" + LocalDate.of(2024, 1, 1).plusDays(id / 10)));
    executeSql("CALL muro.close_slices('entries')");

    TableDescriptor table = cluster.getNode(3).getCatalog().getTable("entries");
    List<TableLayout.Slice> slices = table.layout().slices();
    assertThat(slices.get(1).lowerBound()).isEqualTo(KeyCodec.encode(LocalDate.of(2024, 2, 1)));
    assertThat(slices.get(1).state())
        .isEqualTo(
            new SliceState(
                true, true, List.of(new Span(KeyCodec.encode(310L), KeyCodec.encode(600L)))));
    assertThat(slices.get(3).state()).isEqualTo(SliceState.PROBED);
    assertThat(slices.subList(4, slices.size()))
        .noneMatch(slice -> slice.isClosed() || slice.state().coversAllKeys());
    assertThat(executeSql("SELECT id FROM entries WHERE wallet_id = 7 ORDER BY day DESC LIMIT 11"))
        .startsWith("997", "987")
        .endsWith("897");

    // A deletion of old rows holds its locks while new ones are inserted.
    try (Connection archiver = cluster.connect(0)) {
      TestCluster.executeSql(archiver, "BEGIN", "DELETE FROM entries WHERE day < '2024-02-01'");
      executeSql("SET lock_timeout = '5s'", "INSERT INTO entries VALUES (1, 2000, '2024-04-10')");
      TestCluster.executeSql(archiver, "COMMIT");
    }
    assertThat(executeSql("SELECT count(*) FROM entries")).containsExactly("691");
  }

  @Test
  void firstLoadOfFewWideRowsGetsSlicesAndAGroupForItsDocuments() throws Exception {
    executeSql(
        "CREATE TABLE scans (id int PRIMARY KEY, day date NOT NULL, content text)",
        "CREATE INDEX ON scans (day)");

    copyRows(
        "scans",
        IntStream.range(0, 200)
            .mapToObj(
                id -> id + "\t" + LocalDate.of(2024, 1, 1).plusDays(id) + "\t" + "x".repeat(3000)));

    TableLayout layout = cluster.getNode(3).getCatalog().getTable("scans").layout();
    assertThat(layout.slices()).hasSizeGreaterThan(7);
    assertThat(layout.columnGroups()).hasSize(2).endsWith(List.of(2));
  }

  @Test
  void infiniteTimesLieInTheFirstAndTheLastSlice() throws Exception {
    executeSql(
        "CREATE TABLE sightings (id int PRIMARY KEY, seen_at timestamptz NOT NULL)",
        "CREATE INDEX ON sightings (seen_at)");
    copyRows(
        "sightings",
        Stream.concat(
            Stream.of("5000\t-infinity", "-1\tinfinity"),
            IntStream.range(0, 1000)
                .mapToObj(id -> id + "\t" + LocalDate.of(2024, 1, 1).plusDays(id / 10))));
    List<TableLayout.Slice> slices =
        cluster.getNode(3).getCatalog().getTable("sightings").layout().slices();
    assertThat(slices.get(1).lowerBound())
        .isEqualTo(KeyCodec.encode(Instant.parse("2024-02-01T00:00:00Z")));

    for (int round = 0; round < 2; round++) {
      assertSqlState("23505", "INSERT INTO sightings VALUES (5000, 'infinity')");
      assertSqlState("23505", "INSERT INTO sightings VALUES (-1, '2024-02-02')");
      assertSqlState("23505", "INSERT INTO sightings VALUES (500, '-infinity')");
      assertThat(executeSql("SELECT id FROM sightings ORDER BY seen_at"))
          .hasSize(1002)
          .startsWith("5000")
          .endsWith("-1");
      assertThat(executeSql("SELECT id FROM sightings WHERE seen_at = 'infinity'"))
          .containsExactly("-1");
      executeSql("CALL muro.close_slices('sightings')");
    }
    executeSql("CALL muro.drop_slices('sightings', '2024-02-01')");
    assertThat(executeSql("SELECT id FROM sightings WHERE NOT isfinite(seen_at)"))
        .containsExactly("-1");
  }

  /** The keys follow the days, apart from every 50th, whose row has a directory entry. */
  @Test
  void keysStayUniqueInsideAndOutsideTheirPredictedRanges() throws Exception {
    executeSql(
        "CREATE TABLE payers AS SELECT generate_series(0, 99) id",
        "ALTER TABLE payers ADD PRIMARY KEY (id)",
        "CREATE TABLE payments (owner_id int NOT NULL REFERENCES payers, id int, day date NOT NULL,"
            + " PRIMARY KEY (owner_id, id))",
        "CREATE INDEX ON payments (owner_id, day)");
    copyRows("payments", createPayments(0, 20));
    TableLayout layout = cluster.getNode(3).getCatalog().getTable("payments").layout();
    // Four months, the next one, the gap up to the present, and two or three slices from there on.
    assertThat(layout.slices()).hasSizeBetween(8, 9);
    assertThat(layout.slices().subList(0, 6)).allMatch(slice -> slice.state().hasBoundedKeys());

    for (int round = 0; round < 2; round++) {
      for (int id : List.of(7, 49, 99)) {
        for (String day : List.of("2024-01-08", "2024-02-19", "2024-04-09", "2100-01-01")) {
          String duplicate = "3\t%d\t%s".formatted(id, day);
          assertThatThrownBy(
                  () ->
                      copyRows(
                          "payments", Stream.concat(createPayments(50, 53), Stream.of(duplicate))))
              .hasMessageContaining("payments_pkey");
          assertSqlState("23505", "INSERT INTO payments VALUES (3, %d, '%s')".formatted(id, day));
        }
      }
      assertThat(executeSql("SELECT day FROM payments WHERE owner_id = 3 AND id IN (48, 49)"))
          .containsExactlyInAnyOrder("2024-02-18", "2024-01-01");
      executeSql("CALL muro.close_slices('payments')");
    }
    copyRows("payments", createPayments(50, 53));
    assertThat(executeSql("SELECT count(*) FROM payments")).containsExactly("2300");
  }

  private static Stream<String> createPayments(int firstOwnerId, int endOwnerId) {
    return IntStream.range(100 * firstOwnerId, 100 * endOwnerId)
        .mapToObj(
            index -> {
              int id = index % 100;
              LocalDate day = LocalDate.of(2024, 1, 1).plusDays(id % 50 == 49 ? 0 : id);
              return index / 100 + "\t" + id + "\t" + day;
            });
  }

  /** Repeats each statement on a table without slices, and compares the outcomes. */
  @Test
  void randomStatementsAgreeWithAnUnslicedTable() throws Exception {
    Random random = new Random(Long.getLong("muro.seed", 1));
    executeSql("CREATE TABLE owners AS SELECT generate_series(0, 2) id");
    executeSql("ALTER TABLE owners ADD PRIMARY KEY (id)");
    for (String name : List.of("plain", "sliced")) {
      executeSql(
          ("CREATE TABLE %s (owner_id int NOT NULL REFERENCES owners, id int, day int NOT NULL,"
                  + " code int, PRIMARY KEY (owner_id, id))")
              .formatted(name),
          "CREATE INDEX ON %s (owner_id, day DESC)".formatted(name),
          "CREATE INDEX ON %s (code)".formatted(name),
          "INSERT INTO %s SELECT n %% 3, n, n, n %% 5 FROM generate_series(0, 39) n"
              .formatted(name));
    }
    executeSql("ALTER TABLE sliced SET (slice_column = day, slice_bounds = '10, 20, 30')");
    for (int step = 1; step <= 400; step++) {
      if (step % 150 == 20) {
        executeSql("CALL muro.close_slices('sliced')");
      } else if (step == 200) {
        executeSql("CALL muro.drop_slices('sliced', 10)", "DELETE FROM plain WHERE day < 10");
      }
      String statement = createRandomStatement(random);
      boolean isInBlock = random.nextInt(4) == 0;
      assertThat(runStatement(statement.replace("@", "sliced"), isInBlock))
          .as("step %d: %s", step, statement)
          .isEqualTo(runStatement(statement.replace("@", "plain"), isInBlock));
    }
    assertThat(executeSql("SELECT * FROM sliced ORDER BY 1, 2"))
        .isEqualTo(executeSql("SELECT * FROM plain ORDER BY 1, 2"));
  }

  private static String createRandomStatement(Random random) {
    int owner = random.nextInt(3);
    int id = random.nextInt(50);
    int day = random.nextInt(40);
    String row = "(%d, %d, %d, %d)".formatted(owner, id, day, id % 5);
    String key = " WHERE owner_id = %d AND id = %d".formatted(owner, id);
    return switch (random.nextInt(13)) {
      case 0, 1 -> "INSERT INTO @ VALUES " + row;
      case 2 -> "INSERT INTO @ VALUES %s, (%d, %d, 35, 0)".formatted(row, owner, day);
      case 3 -> "COPY @ FROM STDIN\n%d\t%d\t%d\t1".formatted(owner, id, day);
      case 4 ->
          "INSERT INTO @ VALUES %s ON CONFLICT (owner_id, id) DO UPDATE SET day = excluded.day"
              .formatted(row);
      case 5 -> "UPDATE @ SET day = " + day + key + " RETURNING *";
      case 6 -> "UPDATE @ SET id = " + day + key;
      case 7 -> "DELETE FROM @ WHERE owner_id = %d AND day = %d".formatted(owner, day);
      case 8 -> "SELECT * FROM @" + key;
      case 9 -> "SELECT day FROM @ WHERE owner_id = %d ORDER BY day DESC LIMIT 7".formatted(owner);
      case 10 ->
          "SELECT * FROM @ WHERE owner_id = %d AND day >= %d ORDER BY day, id LIMIT 5"
              .formatted(owner, day);
      case 11 -> "SELECT * FROM @ WHERE code = %d ORDER BY 1, 2".formatted(id % 5);
      default ->
          "SELECT o.id, count(day) FROM owners o JOIN @ ON o.id = owner_id GROUP BY 1 ORDER BY 1";
    };
  }

  /** Returns the rows or the SQLSTATE. The lines after the first are the input of a COPY. */
  private List<String> runStatement(String sql, boolean isInBlock) throws Exception {
    try {
      executeSql(isInBlock ? "BEGIN" : "SELECT 1");
      if (!sql.startsWith("COPY")) {
        return executeSql(sql);
      }
      copyRows(sql.split(" ", -1)[1], sql.lines().skip(1));
      return List.of();
    } catch (SQLException e) {
      return List.of(e.getSQLState());
    } finally {
      executeSql(isInBlock ? "COMMIT" : "SELECT 1");
    }
  }

  private void copyRows(String target, Stream<String> lines) throws Exception {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY " + target + " FROM STDIN",
            new StringReader(lines.collect(Collectors.joining("\n", "", "\n"))));
  }
}
