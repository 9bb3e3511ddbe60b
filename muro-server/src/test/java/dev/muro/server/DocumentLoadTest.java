package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The first COPY of wide rows into an empty table. */
class DocumentLoadTest extends ClusterTestBase {
  private static final int ROW_COUNT = 2000;
  private static final String DOCUMENT = "d".repeat(3000);

  @Test
  void parallelLoadsShareOneRewriteThatCopiesNothing() throws Exception {
    executeSql(
        "CREATE TABLE owners (id int PRIMARY KEY)",
        "INSERT INTO owners VALUES (1)",
        "CREATE TABLE deeds (id int PRIMARY KEY, body text, owner int NOT NULL DEFAULT 1 REFERENCES owners, number serial UNIQUE)");
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Long> load :
          IntStream.range(0, 3)
              .mapToObj(
                  site -> executor.submit(() -> copyRows(site, "deeds", site * ROW_COUNT, "")))
              .toList()) {
        assertThat(load.get()).isEqualTo(ROW_COUNT);
      }
    }

    assertThat(listRewrites("deeds")).containsExactly("finished|0");
    assertThat(
            executeSql("SELECT count(DISTINCT number), min(length(body)), count(body) FROM deeds"))
        .containsExactly("6000|3000|6000");
  }

  /**
   * The test holds the lock of a load whose rewrite takes longer to start than a load waits for a
   * migration.
   */
  @Test
  void loadWaitsForTheLoadThatLaysOutItsTable() throws Exception {
    executeSql("CREATE TABLE titles (id int PRIMARY KEY, body text)");
    MuroNode node = cluster.getNode(3);
    KvTransaction holder = node.getClient().begin(KvClient.ANY_SCHEMA_VERSION, null);
    Bytes key = SystemKeys.createFirstLoadKey(node.getCatalog().getTable("titles").id());
    holder.read(List.of(new ReadRequest.Get(key)), true, ReadMode.EXPLICIT).get();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<Long> load = executor.submit(() -> copyRows(1, "titles", 0, ""));
      try {
        assertThatThrownBy(() -> load.get(3500, TimeUnit.MILLISECONDS))
            .isInstanceOf(TimeoutException.class);
      } finally {
        holder.rollback();
      }
      assertThat(load.get()).isEqualTo(ROW_COUNT);
    }

    assertThat(listRewrites("titles")).containsExactly("finished|0");
  }

  @Test
  void failedLoadLeavesNoRow() throws Exception {
    executeSql("CREATE TABLE wills (id int PRIMARY KEY, body text)");

    assertThatThrownBy(() -> copyRows(3, "wills", 0, "7\tduplicate\n"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("23505"));

    assertThat(listRewrites("wills")).hasSize(1);
    assertThat(executeSql("SELECT count(*), count(body) FROM wills")).containsExactly("0|0");
  }

  @Test
  void layoutStaysIfTheTableHasRowsOrTheAllocatorIsPaused() throws Exception {
    executeSql(
        "CREATE TABLE leases (id int PRIMARY KEY, body text)", "INSERT INTO leases VALUES (-1)");
    copyRows(3, "leases", 0, "");
    executeSql("CREATE TABLE bonds (id int PRIMARY KEY, body text)", "CALL muro.pause_allocator()");
    copyRows(3, "bonds", 0, "");
    executeSql("CALL muro.resume_allocator()");

    assertThat(listRewrites("leases")).isEmpty();
    assertThat(listRewrites("bonds")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"notes, INSERT INTO notes VALUES (-1)", "memos, CREATE TABLE unrelated (id int)"})
  void layoutStaysBesideAnOpenWriterOrMigration(String table, String sql) throws Exception {
    executeSql("CREATE TABLE " + table + " (id int PRIMARY KEY, body text)", "BEGIN", sql);

    assertThat(copyRows(3, table, 0, "")).isEqualTo(ROW_COUNT);

    executeSql("COMMIT");
    assertThat(listRewrites(table)).isEmpty();
  }

  /** The load begins again for its new layout, after the change has committed. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          40001 | CREATE TRIGGER reject_row BEFORE INSERT ON draft.files FOR EACH ROW EXECUTE FUNCTION draft.reject_row()
          40001 | ALTER SEQUENCE draft.files_number_seq RESTART 5000
          23503 | ALTER TABLE draft.files ADD FOREIGN KEY (number) REFERENCES draft.files
          42501 | REVOKE INSERT ON draft.files FROM clerk
          00000 | CREATE TABLE draft.others (id serial PRIMARY KEY)
          00000 | GRANT SELECT ON draft.files TO clerk
          """)
  void schemaChangeDuringALoadAppliesToItsRows(String expectedState, String change)
      throws Exception {
    executeSql(
        "CREATE SCHEMA draft; CREATE ROLE clerk; GRANT USAGE ON SCHEMA draft TO clerk",
        "CREATE FUNCTION draft.reject_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''rejected''; END'",
        "CREATE TABLE draft.files (id int PRIMARY KEY, body text, number serial)",
        "GRANT INSERT ON draft.files TO clerk; GRANT USAGE ON draft.files_number_seq TO clerk");
    String state = "00000";
    try (Connection loader = cluster.connect(1)) {
      TestCluster.executeSql(loader, "SET ROLE clerk");
      CopyIn load =
          loader
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY draft.files (id, body) FROM STDIN");
      executeSql("BEGIN", change, "COMMIT");
      byte[] lines = formatLines(0).getBytes(StandardCharsets.UTF_8);
      load.writeToCopy(lines, 0, lines.length);
      load.endCopy();
    } catch (SQLException e) {
      state = e.getSQLState();
    }
    List<String> rowCount = executeSql("SELECT count(*) FROM draft.files");
    executeSql("DROP SCHEMA draft CASCADE; DROP ROLE clerk");

    assertThat(state).isEqualTo(expectedState);
    assertThat(rowCount).containsExactly(expectedState.equals("00000") ? "2000" : "0");
  }

  private static String formatLines(int firstId) {
    return IntStream.range(firstId, firstId + ROW_COUNT)
        .mapToObj(id -> id + "\t" + DOCUMENT + "\n")
        .collect(Collectors.joining());
  }

  private List<String> listRewrites(String table) throws SQLException {
    return executeSql(
        "SELECT phase, bytes_copied FROM muro.rewrites WHERE reason LIKE '%load' AND table_name = '"
            + table
            + "'");
  }

  private static long copyRows(int site, String table, int firstId, String lastLine)
      throws SQLException, IOException {
    String lines = formatLines(firstId);
    try (Connection loader = cluster.connect(site)) {
      return loader
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + table + " (id, body) FROM STDIN", new StringReader(lines + lastLine));
    }
  }
}
