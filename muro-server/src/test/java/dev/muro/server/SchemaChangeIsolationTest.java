package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A transaction removes 100 from {@code pending} by a schema change and adds it to {@code archive},
 * between another transaction's reads of the two. That reader must not count it twice.
 */
class SchemaChangeIsolationTest extends ClusterTestBase {
  private static final String COLUMNS = " (id int PRIMARY KEY, amount int)";
  private static final String TABLE =
      "CREATE TABLE pending#" + COLUMNS + "; INSERT INTO pending# VALUES (1, 100)";
  private static final String TABLE_VIEW =
      TABLE.replace("pending", "base") + "; CREATE VIEW pending# AS SELECT amount FROM base#";
  private static final String CONSTANT_VIEW = "CREATE VIEW pending# AS SELECT 100 AS amount";
  private static final String REPLACE_VIEW =
      "CREATE OR REPLACE VIEW pending# AS SELECT 0 AS amount";

  /** A snapshot reader, a default one and a locking one. */
  private static final List<String> READER_PREFIXES =
      List.of("BEGIN READ ONLY", "BEGIN", "BEGIN; SELECT * FROM archive# WHERE id = 9 FOR UPDATE");

  /** Replaces # in the names, so that each case has its own relations. */
  private static int caseNumber;

  static Stream<Arguments> listChanges() {
    return Stream.of(
        Arguments.of(TABLE, "TRUNCATE pending#"),
        Arguments.of(TABLE, "DROP TABLE pending#"),
        Arguments.of(TABLE, "DROP TABLE pending#; CREATE TABLE pending#" + COLUMNS),
        Arguments.of(TABLE, "ALTER TABLE pending# RENAME TO old#; CREATE TABLE pending#" + COLUMNS),
        Arguments.of(
            TABLE, "ALTER TABLE pending# DROP amount; ALTER TABLE pending# ADD amount int"),
        Arguments.of(TABLE_VIEW, REPLACE_VIEW),
        Arguments.of(TABLE_VIEW, "TRUNCATE base#"),
        Arguments.of(TABLE_VIEW, "DROP VIEW pending#; CREATE TABLE pending#" + COLUMNS),
        Arguments.of(CONSTANT_VIEW, REPLACE_VIEW),
        Arguments.of(CONSTANT_VIEW, "DROP VIEW pending#"));
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void openReaderSeesOneSideOfAChange(String setup, String change) throws SQLException {
    createRelations(setup);
    checkOpenReaders(change);
  }

  @Test
  void openReaderSeesOneSideOfATruncationInAnotherGroup() throws SQLException {
    createRelations(TABLE);
    executeCase(connection, "CALL muro.place_rows('pending#', NULL, NULL, 's2', 's0,s1,s2')");
    checkOpenReaders("TRUNCATE pending#");
  }

  @Test
  void writerThatReadAReplacedViewDoesNotCommit() throws SQLException {
    createRelations(CONSTANT_VIEW);
    try (Connection changer = cluster.connect(1)) {
      executeCase(changer, "BEGIN; SELECT * FROM archive# WHERE id = 8 FOR UPDATE");
      executeCase(connection, "BEGIN; SELECT amount FROM pending#");
      executeCase(changer, "SELECT * FROM archive#; " + REPLACE_VIEW + "; COMMIT");
    }
    assertSqlState("40001", "INSERT INTO archive" + caseNumber + " VALUES (1, 100); COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "BEGIN READ ONLY"})
  void openReaderDelaysNoRewriteAndKeepsItsSchema(String begin) throws SQLException {
    createRelations(TABLE + "; CREATE INDEX amounts# ON pending# (amount)");
    try (Connection reader = cluster.connect(1)) {
      executeCase(reader, begin + "; SELECT 1");
      executeCase(connection, "TRUNCATE archive#; INSERT INTO archive# VALUES (2, 5)");
      assertThat(executeCase(reader, "SELECT amount FROM archive#")).containsExactly("5");

      executeCase(connection, "DROP INDEX amounts#");
      executeCase(connection, "ALTER TABLE pending# ADD note text");
      executeCase(connection, "DELETE FROM pending#; CREATE TABLE later#" + COLUMNS);

      assertThat(executeCase(reader, "SELECT * FROM pending# WHERE amount = 100"))
          .isEqualTo(executeCase(reader, "SELECT 1, 100"));
      assertThatThrownBy(() -> executeCase(reader, "SELECT * FROM later#"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("42P01"));
    }
  }

  /** Some of the snapshots begin between a change's fence and its commit. */
  @Test
  void readersThatBeginDuringTruncationsNeverFail() throws Exception {
    createRelations(TABLE);
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection reader = cluster.connect(1)) {
      Future<?> changes =
          executor.submit(
              () -> {
                for (int id = 1; id <= 20; id++) {
                  executeCase(
                      connection,
                      "TRUNCATE pending#; INSERT INTO pending# VALUES (1, 100 - %1$d); INSERT INTO archive# VALUES (%1$d, 1)"
                          .formatted(id));
                }
                return null;
              });
      for (int round = 0; !changes.isDone(); round++) {
        executeCase(reader, round % 2 == 0 ? "BEGIN" : "BEGIN READ ONLY");
        List<String> expected = executeCase(reader, "SELECT 100 - count(*) FROM archive#");
        assertThat(executeCase(reader, "SELECT amount FROM pending#")).isEqualTo(expected);
        executeCase(reader, "COMMIT");
      }
      changes.get();
    }
  }

  private void createRelations(String setup) throws SQLException {
    caseNumber++;
    executeCase(connection, setup + "; CREATE TABLE archive#" + COLUMNS);
  }

  private void checkOpenReaders(String change) throws SQLException {
    // As the older transaction, the change waits for no reader's lock.
    executeCase(connection, "BEGIN; INSERT INTO archive# VALUES (1, 100)");
    List<Connection> readers = new ArrayList<>();
    for (String prefix : READER_PREFIXES) {
      readers.add(cluster.connect(readers.size()));
      executeCase(readers.getLast(), prefix);
      assertThat(executeCase(readers.getLast(), "SELECT sum(amount) FROM pending#"))
          .containsExactly("100");
    }
    executeCase(connection, change + "; COMMIT");
    try (Connection lockingReader = readers.removeLast()) {
      assertThat(executeCase(lockingReader, "SELECT amount FROM archive#")).isEmpty();
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
    }
    for (Connection reader : readers) {
      try (reader) {
        assertThat(executeCase(reader, "SELECT amount FROM archive#")).isEmpty();
        assertThat(executeCase(reader, "SELECT amount FROM pending#")).containsExactly("100");
        executeCase(reader, "COMMIT");
      }
    }
  }

  private static List<String> executeCase(Connection session, String sql) throws SQLException {
    return TestCluster.executeSql(session, sql.replace("#", Integer.toString(caseNumber)));
  }
}
