package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Writers that lock one row before {@code nextval} commit in the order of their values. */
class SequenceLockOrderTest extends ClusterTestBase {
  private static final String DELTA =
      "UPDATE %1$s_state SET event_count = event_count + 1 WHERE id = 1";
  private static final String ASSIGNMENT = "UPDATE %1$s_state SET event_count = 7 WHERE id = 1";
  private static final String LOCK = "SELECT id FROM %1$s_state WHERE id = 1 FOR UPDATE";
  private static final String INSERT = "; INSERT INTO %1$s DEFAULT VALUES";
  private static final List<String> WRITES =
      List.of(
          DELTA + " RETURNING event_count" + INSERT,
          DELTA + INSERT,
          ASSIGNMENT + INSERT,
          LOCK + INSERT,
          DELTA + "; INSERT INTO %1$s (payload) SELECT generate_series(1, 3)",
          "DO $$ BEGIN " + DELTA + INSERT + "; END $$",
          "WITH updated AS ("
              + DELTA
              + " RETURNING id) INSERT INTO %1$s (payload) SELECT id FROM updated");

  /** Without the wait, the second writer commits a higher value before the first commits. */
  @Test
  void secondWriterWaitsForTheFirst() throws SQLException {
    createOutbox("waits", 1);
    executeSql("SET lock_timeout = '100ms'");
    for (String write : WRITES) {
      try (Connection first = beginTransaction()) {
        TestCluster.executeSql(first, write.formatted("waits"));

        assertSqlState("55P03", write.formatted("waits"));
        first.rollback();
      }
    }
  }

  @Test
  void copyLocksTheUpdatedRow() throws Exception {
    createOutbox("copies", 1);
    try (Connection first = beginTransaction()) {
      TestCluster.executeSql(first, DELTA.formatted("copies"));
      first
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY copies (payload) FROM STDIN", new StringReader("1\n"));

      executeSql("SET lock_timeout = '100ms'");
      assertSqlState("55P03", DELTA.formatted("copies"));
    }
  }

  @Test
  void cachedSequenceLeavesDeltasConcurrent() throws SQLException {
    createOutbox("cached", 100);
    String write = (DELTA + INSERT).formatted("cached");
    try (Connection first = beginTransaction()) {
      TestCluster.executeSql(first, write);
      executeSql("SET lock_timeout = '100ms'", write);
      first.commit();
    }

    assertThat(executeSql("SELECT event_count FROM cached_state WHERE id = 1"))
        .containsExactly("2");
  }

  @Test
  void woundedWriterDoesNotCommitItsLowerValue() throws SQLException {
    createOutbox("wounds", 1);
    // An older transaction waits for the locks of FOR UPDATE, but takes those of an update.
    for (String lock : List.of(DELTA + " RETURNING id", DELTA.replace("id = 1", "id < 2"), DELTA)) {
      try (Connection older = beginTransaction();
          Connection younger = beginTransaction()) {
        TestCluster.executeSql(older, "SELECT id FROM wounds_state WHERE id = 2 FOR UPDATE");
        TestCluster.executeSql(younger, (lock + INSERT).formatted("wounds"));
        TestCluster.executeSql(older, (LOCK + INSERT).formatted("wounds"));
        older.commit();

        assertThatThrownBy(younger::commit).hasFieldOrPropertyWithValue("SQLState", "40001");
      }
    }
  }

  @Test
  void rollbackToASavepointLosesNoEarlierLock() throws SQLException {
    createOutbox("saved", 1);
    executeSql(
        "BEGIN",
        (LOCK + INSERT).formatted("saved"),
        "SAVEPOINT inner_lock",
        "SELECT id FROM saved_state WHERE id = 2 FOR UPDATE",
        "INSERT INTO saved DEFAULT VALUES",
        "ROLLBACK TO inner_lock",
        "COMMIT");

    assertThat(executeSql("SELECT id FROM saved")).containsExactly("1");
  }

  @Test
  void pollingReaderMissesNoEventOfConcurrentWriters() throws Exception {
    createOutbox("polled", 1);
    List<String> seenIds = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Void>> writers =
          WRITES.stream()
              .map(
                  write ->
                      threads.<Void>submit(
                          () -> {
                            repeatWrite(write.formatted("polled"));
                            return null;
                          }))
              .toList();
      for (boolean isLastPoll = false; !isLastPoll; ) {
        isLastPoll = writers.stream().allMatch(Future::isDone);
        seenIds.addAll(
            executeSql(
                "SELECT id FROM polled WHERE id > %s ORDER BY id"
                    .formatted(seenIds.isEmpty() ? "0" : seenIds.getLast())));
      }
      for (Future<Void> writer : writers) {
        writer.get();
      }
    }

    assertThat(seenIds).isEqualTo(executeSql("SELECT id FROM polled ORDER BY id"));
  }

  private void repeatWrite(String write) throws SQLException {
    try (Connection writer = cluster.connect(0)) {
      int commitCount = 0;
      while (commitCount < 20) {
        try {
          TestCluster.executeSql(writer, write);
          commitCount++;
        } catch (SQLException error) {
          assertThat(error.getSQLState()).isEqualTo("40001");
        }
      }
    }
  }

  private Connection beginTransaction() throws SQLException {
    Connection opened = cluster.connect(0);
    opened.setAutoCommit(false);
    return opened;
  }

  private void createOutbox(String table, int cacheSize) throws SQLException {
    executeSql(
        "CREATE TABLE %s (id bigint GENERATED ALWAYS AS IDENTITY (CACHE %d) PRIMARY KEY, payload int)"
            .formatted(table, cacheSize),
        "CREATE TABLE %s_state (id int PRIMARY KEY, event_count bigint)".formatted(table),
        "INSERT INTO %s_state VALUES (1, 0), (2, 0)".formatted(table));
  }
}
