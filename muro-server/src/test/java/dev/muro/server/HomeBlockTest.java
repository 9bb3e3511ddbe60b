package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transaction blocks at the node that leads their rows, which begin with a guarded snapshot. */
@Timeout(120)
class HomeBlockTest {
  private static final String READ_BALANCE = "SELECT balance FROM wallets WHERE id = ";

  private static TestCluster cluster;

  private Connection reader;
  private Connection writer;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws SQLException {
    reader = cluster.connect(0);
    writer = cluster.connect(0);
    write(
        "DROP TABLE IF EXISTS visits, wallets, receipts",
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int, label text)",
        "CREATE TABLE receipts (id int)",
        "INSERT INTO wallets VALUES (1, 100, 'a'), (2, 100, 'b')");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    reader.close();
    writer.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "BEGIN READ ONLY", "BEGIN READ ONLY DEFERRABLE"})
  void blockKeepsItsSnapshotAndItsCatalog(String begin) throws SQLException {
    assertThat(read(begin, READ_BALANCE + 1)).containsExactly("100");

    write("UPDATE wallets SET balance = balance + 5 - 10 * (id - 1)");
    write("ALTER TABLE wallets DROP label", "ALTER TABLE receipts ADD note text");

    assertThat(read("SELECT balance || label FROM wallets WHERE id = 2")).containsExactly("100b");
    assertThat(
            read(
                "SELECT count(*) FROM pg_attribute WHERE attname IN ('label', 'note') AND attrelid IN ('wallets'::regclass, 'receipts'::regclass)"))
        .containsExactly("1");
    assertThat(read("SELECT max(balance) FROM wallets")).containsExactly("100");
    read("COMMIT");
  }

  @Test
  void schemaChangeOfAnotherTableSparesABlockThatHasNoTimestampYet() throws SQLException {
    for (int count = 0; count < 5; count++) {
      read("BEGIN", READ_BALANCE + 1);
      write("ALTER TABLE receipts ADD extra" + count + " int", "INSERT INTO receipts VALUES (1)");

      assertThat(read("SELECT count(*) FROM receipts")).containsExactly("" + count);
      read("COMMIT");
    }
  }

  @Test
  void deferrableIsAModeOfTheTransaction() throws SQLException {
    String show = "SELECT current_setting('transaction_deferrable')";
    assertThat(read("BEGIN DEFERRABLE", show)).containsExactly("on");
    assertThat(findSqlState("SET TRANSACTION NOT DEFERRABLE")).isEqualTo("25001");
    assertThat(read("ROLLBACK", show)).containsExactly("off");
    assertThat(read("SET SESSION CHARACTERISTICS AS TRANSACTION DEFERRABLE", show))
        .containsExactly("on");
    assertThat(read("BEGIN NOT DEFERRABLE", "SHOW transaction_deferrable")).containsExactly("off");
  }

  /** A query with an aggregate has no read program. */
  @ParameterizedTest
  @CsvSource({
    "balance, label = 'c', 00000",
    "balance, balance = 7, 40001",
    "max(balance), label = 'c', 00000",
    "max(balance), balance = balance + 1, 40001",
    "*, label = 'c', 40001",
    "1, id = 3, 40001"
  })
  void commitFailsOnlyIfAColumnThatWasReadHasChanged(
      String columns, String assignment, String expectedState) throws SQLException {
    read("BEGIN", "SELECT " + columns + " FROM wallets WHERE id = 1");
    write("UPDATE wallets SET " + assignment + " WHERE id = 1");

    assertThat(findSqlState("INSERT INTO receipts VALUES (1); COMMIT")).isEqualTo(expectedState);
  }

  @Test
  void cancelledWriteKeepsTheEarlierReadsInTheReadSet() throws SQLException {
    read("BEGIN", READ_BALANCE + 1, "SAVEPOINT s", "SET LOCAL lock_timeout = 10");
    write("BEGIN", "SELECT 1 FROM wallets WHERE id = 2 FOR UPDATE");
    assertThat(findSqlState("DELETE FROM wallets WHERE id = 2")).isEqualTo("55P03");
    write("UPDATE wallets SET balance = 0 WHERE id = 1", "COMMIT");

    assertThat(findSqlState("ROLLBACK TO s; INSERT INTO receipts VALUES (1); COMMIT"))
        .isEqualTo("40001");
  }

  /** Rows have distinct days, so a change either alters the result or lies beyond its last row. */
  @ParameterizedTest
  @CsvSource({"DESC, false", "ASC, false", "DESC, true", "ASC, true"})
  void tailStaysRepeatableAndItsCommitFailsIfItsRowsHaveChanged(String direction, boolean isSliced)
      throws SQLException {
    write(
        "CREATE TABLE visits (wallet int NOT NULL REFERENCES wallets, id int, day int NOT NULL, note int, PRIMARY KEY (wallet, id))",
        "CREATE INDEX ON visits (wallet, day)");
    if (isSliced) {
      write("ALTER TABLE visits SET (slice_column = day, slice_bounds = '2000, 5000, 8000')");
    }
    write("INSERT INTO visits SELECT 1, n, 1000 * n, 0 FROM generate_series(1, 9) n");
    String query =
        "SELECT id, note FROM visits WHERE wallet = 1 ORDER BY day " + direction + " LIMIT 3";
    Random random = new Random(1);
    int unrelatedCommitCount = 0;
    for (int step = 1; step <= 40; step++) {
      List<String> rows = read("BEGIN", query);
      int day = 100 * random.nextInt(100) + step;
      int id = 1 + random.nextInt(9);
      write(
          switch (random.nextInt(4)) {
            case 0 -> "INSERT INTO visits VALUES (1, %d, %d, 0)".formatted(100 + step, day);
            case 1 -> "UPDATE visits SET day = %d WHERE wallet = 1 AND id = %d".formatted(day, id);
            case 2 -> "UPDATE visits SET note = note + 1 WHERE wallet = 1 AND id = " + id;
            default -> "DELETE FROM visits WHERE wallet = 1 AND id > 100 AND id % 3 = " + id % 3;
          });
      boolean hasChanged = !TestCluster.executeSql(writer, query).equals(rows);
      // An unrelated change may lie in the snapshot, whose timestamp is not fixed yet.
      if (step % 2 == 0) {
        assertThat(read(query)).as("step %d", step).isEqualTo(rows);
      }

      String state = findSqlState("INSERT INTO receipts VALUES (1); COMMIT");

      if (hasChanged) {
        assertThat(state).as("step %d", step).isEqualTo("40001");
      } else if (state.equals("00000")) {
        unrelatedCommitCount++;
      }
      read("ROLLBACK");
    }
    assertThat(unrelatedCommitCount).isGreaterThan(10);
  }

  private List<String> read(String... statements) throws SQLException {
    return TestCluster.executeSql(reader, statements);
  }

  private void write(String... statements) throws SQLException {
    TestCluster.executeSql(writer, statements);
  }

  private String findSqlState(String sql) {
    try {
      read(sql);
      return "00000";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
