package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/**
 * Restores the backups of a changing cluster into clusters of other shapes, and compares them with
 * the client's record.
 */
@Timeout(300)
class BackupRestoreTest extends ClusterTestBase {
  private static final int RANDOM_TIME_COUNT = Integer.getInteger("muro.restoreCount", 2);
  private static final Duration CLOCK_TOLERANCE = Duration.ofMillis(5);

  private record Call(Instant start, Instant end) {}

  /** Element i is the commit of step i + 1. */
  private final List<Call> calls = Collections.synchronizedList(new ArrayList<>());

  private final AtomicBoolean isStopped = new AtomicBoolean();

  @TempDir Path directory;

  @Test
  void everyArchivedTimeIsRestored() throws Exception {
    Path location = directory.resolve("archive");
    executeSql(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, note text)",
        "INSERT INTO accounts SELECT n, 0, repeat(md5(n::text), 30) FROM generate_series(0, 2999) n",
        "CREATE TABLE steps (step int PRIMARY KEY, number serial UNIQUE, account int NOT NULL REFERENCES accounts)",
        "CREATE TABLE dropped (id int); INSERT INTO dropped VALUES (1); CREATE ROLE auditor; GRANT SELECT ON steps TO auditor");
    FutureTask<Void> client = new FutureTask<>(this::commitSteps);
    Thread.ofPlatform().start(client);
    executeSql("CALL muro.backup('" + location + "', true)");
    Instant start = Instant.now();
    executeSql(
        "CALL muro.place_rows('accounts', '5', '2000', 's3', 's1,s2,s3')",
        "INSERT INTO dropped VALUES (2)");
    Thread.sleep(CLOCK_TOLERANCE);
    Instant beforeDrop = Instant.now();
    Thread.sleep(CLOCK_TOLERANCE);
    executeSql("DROP TABLE dropped");
    Instant rewriteStart = Instant.now();
    executeSql("ALTER TABLE accounts SET (column_groups = 'note')");
    List<Instant> times =
        new ArrayList<>(
            List.of(
                beforeDrop,
                rewriteStart.plus(Duration.between(rewriteStart, Instant.now()).dividedBy(2))));
    cluster.restartNode(1);
    cluster.awaitService(1);
    int stepCount = calls.size();
    while (calls.size() < stepCount + 200 && !client.isDone()) {
      Thread.sleep(20);
    }
    isStopped.set(true);
    client.get();
    Instant end = Instant.now().plus(CLOCK_TOLERANCE);
    new Random(1)
        .longs(RANDOM_TIME_COUNT, 0, Duration.between(start, end).toNanos())
        .forEach(nanos -> times.add(start.plusNanos(nanos)));
    times.add(end);
    try (BackupRepository repository =
        new BackupRepository(new BackupLocation(location.toString(), Map.of()))) {
      while (repository.listChains().getFirst().getLast().getTime().isBefore(end)) {
        Thread.sleep(100);
      }
    }
    executeSql(
        "CALL muro.cancel_job("
            + awaitRow("SELECT job_id FROM muro.jobs WHERE kind = 'archive'")
            + ")");

    for (Instant time : times) {
      try (TestCluster target =
              new TestCluster(
                  directory.resolve("target" + times.indexOf(time)), time.equals(end) ? 3 : 1);
          Connection restored = target.connect(0)) {
        TestCluster.executeSql(restored, "CALL muro.restore('" + location + "', '" + time + "')");
        checkRestoredState(restored, time);
        if (time.equals(beforeDrop)) {
          assertThat(TestCluster.executeSql(restored, "RESET ROLE", "SELECT count(*) FROM dropped"))
              .containsExactly("2");
        }
      }
    }
  }

  /**
   * Each step adds 1 to a balance, rewrites a long value, inserts a row and deletes that of the
   * tenth step before it.
   */
  private Void commitSteps() throws Exception {
    try (Connection session = cluster.connect(0)) {
      while (!isStopped.get()) {
        Instant start = Instant.now();
        while (!tryCommitStep(session, calls.size() + 1)) {
          Thread.sleep(20);
        }
        calls.add(new Call(start, Instant.now()));
      }
    }
    return null;
  }

  private static boolean tryCommitStep(Connection session, int step) throws SQLException {
    try {
      TestCluster.executeSql(
          session,
          """
          INSERT INTO steps (step, account) VALUES (%1$d, %1$d %% 10);
          UPDATE accounts SET balance = balance + 1 WHERE id = %1$d %% 10;
          UPDATE accounts SET note = repeat(md5('%1$d'), 30) WHERE id = 2999;
          DELETE FROM steps WHERE step = %1$d - 10
          """
              .formatted(step));
      return true;
    } catch (SQLException e) {
      if (!List.of("23505", "40001", "40003", "57P03").contains(e.getSQLState())) {
        throw e;
      }
      return e.getSQLState().equals("23505");
    }
  }

  private void checkRestoredState(Connection restored, Instant time) throws SQLException {
    long step =
        Long.parseLong(
            TestCluster.executeSql(restored, "SELECT sum(balance) FROM accounts").getFirst());
    assertThat(step)
        .as("steps at %s", time)
        .isBetween(
            calls.stream().filter(call -> call.end().isBefore(time.minus(CLOCK_TOLERANCE))).count(),
            calls.stream()
                .filter(call -> call.start().isBefore(time.plus(CLOCK_TOLERANCE)))
                .count());
    // This statement waits until an interrupted rewrite has ended.
    TestCluster.executeSql(restored, "CREATE INDEX ON accounts (balance)");
    assertThat(
            TestCluster.executeSql(
                restored,
                "SELECT count(*) FROM accounts WHERE note = repeat(md5((CASE id WHEN 2999 THEN %d ELSE id END)::text), 30)"
                    .formatted(step == 0 ? 2999 : step)))
        .containsExactly("3000");
    assertThat(
            TestCluster.executeSql(
                restored,
                "INSERT INTO steps (step, account) VALUES (%d, 0)".formatted(step + 1),
                "SET ROLE auditor",
                "SELECT step FROM steps ORDER BY number"))
        .isEqualTo(
            LongStream.rangeClosed(Math.max(1, step - 9), step + 1)
                .mapToObj(Long::toString)
                .toList());
  }

  /** The jobs of the target cluster reuse the identifiers of the source's jobs. */
  @Test
  void unfinishedBatchKeepsItsChunksBesideNewBatches() throws Exception {
    Path location = directory.resolve("batches");
    String call =
        "CALL muro.run_batch('%1$d', 'SELECT %1$d', 'INSERT INTO postings SELECT n / %2$d FROM unnest($1) n')";
    try (TestCluster source = new TestCluster(directory.resolve("source"), 1);
        Connection session = source.connect(0)) {
      TestCluster.executeSql(session, "CREATE TABLE postings (id int)", call.formatted(1, 1));
      assertThatThrownBy(() -> TestCluster.executeSql(session, call.formatted(2, 0)))
          .hasMessageContaining("division by zero");
      TestCluster.executeSql(session, "CALL muro.backup('" + location + "')");
    }

    try (TestCluster target = new TestCluster(directory.resolve("target"), 1);
        Connection restored = target.connect(0)) {
      assertThat(
              TestCluster.executeSql(
                  restored,
                  "CALL muro.restore('" + location + "')",
                  call.formatted(3, 1),
                  call.formatted(2, 1),
                  "SELECT id FROM postings ORDER BY id"))
          .containsExactly("1", "2", "3");
    }
  }

  @Test
  void restoreIntoEmptiedClusterForgetsLaterBatchesAndSequenceBlocks() throws Exception {
    Path location = directory.resolve("emptied");
    String batch =
        "CALL muro.run_batch('bonus', 'SELECT id FROM orders', 'UPDATE orders SET bonus = bonus + 1 WHERE id = ANY ($1)')";
    String insert = "INSERT INTO orders (bonus) SELECT 0 FROM generate_series(1, %d)";
    try (TestCluster emptied = new TestCluster(directory.resolve("cluster"), 1);
        Connection session = emptied.connect(0)) {
      assertThat(
              TestCluster.executeSql(
                  session,
                  "CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (CACHE 100) PRIMARY KEY, bonus int)",
                  insert.formatted(10),
                  "CALL muro.backup('" + location + "')",
                  insert.formatted(150),
                  "CREATE SEQUENCE later; SELECT setval('later', 5)",
                  batch,
                  "DROP TABLE orders; DROP SEQUENCE later",
                  "CALL muro.restore('" + location + "')",
                  insert.formatted(2000),
                  batch,
                  "SELECT sum(bonus) FROM orders"))
          .containsExactly("2010");
    }
  }

  @Test
  void restoreFollowsARolledBackLoad() throws Exception {
    Path location = directory.resolve("loaded");
    try (TestCluster source = new TestCluster(directory.resolve("source"), 1);
        Connection session = source.connect(0)) {
      TestCluster.executeSql(
          session, "CREATE TABLE notes AS SELECT 7 id", "CALL muro.backup('" + location + "')");
    }
    try (TestCluster target = new TestCluster(directory.resolve("target"), 1);
        Connection session = target.connect(0)) {
      TestCluster.executeSql(
          session, "BEGIN", "CREATE TABLE notes (id int PRIMARY KEY, body text)");
      String rows =
          LongStream.range(0, 600)
              .mapToObj(id -> id + "\t" + "x".repeat(10_000) + "\n")
              .collect(Collectors.joining());
      session
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY notes FROM STDIN", new StringReader(rows));

      assertThat(
              TestCluster.executeSql(
                  session, "ROLLBACK", "CALL muro.restore('" + location + "')", "TABLE notes"))
          .containsExactly("7");
    }
  }

  @Test
  void refusedRestoreLeavesTheClusterEmptyForAnother() throws Exception {
    Path location = directory.resolve("snapshots");
    executeSql(
        "CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents SELECT n, repeat(md5(n::text), 100) FROM generate_series(1, 5000) n",
        "CALL muro.backup('" + location + "')");
    String restore = "CALL muro.restore('" + location + "'";
    assertSqlState("55000", restore + ")");
    assertSqlState("22023", "CALL muro.backup('relative')");
    assertSqlState(
        "58030", "CALL muro.backup('" + Files.createFile(directory.resolve("file")) + "')");
    Path file;
    try (BackupRepository repository =
        new BackupRepository(new BackupLocation(location.toString(), Map.of()))) {
      file =
          location.resolve(
              repository
                  .listFiles(repository.readManifest(repository.listSnapshots().getFirst()))
                  .stream()
                  .map(DataFile::name)
                  .max(Comparator.naturalOrder())
                  .orElseThrow());
    }
    byte[] content = Files.readAllBytes(file);

    try (TestCluster target = new TestCluster(directory.resolve("target"), 1);
        Connection restored = target.connect(0)) {
      assertThatThrownBy(() -> TestCluster.executeSql(restored, restore + ", now())"))
          .hasMessageContaining("no backup covers");
      Files.write(file, Arrays.copyOf(content, content.length - 1));
      assertThatThrownBy(() -> TestCluster.executeSql(restored, restore + ")"))
          .hasMessageContaining("fails its checksum");
      assertThat(
              TestCluster.executeSql(
                  restored, "SELECT tablename FROM pg_tables WHERE schemaname <> 'pg_catalog'"))
          .isEmpty();
      Files.write(file, content);

      assertThat(
              TestCluster.executeSql(
                  restored,
                  restore + ")",
                  "SELECT count(*) FROM documents WHERE body = repeat(md5(id::text), 100)"))
          .containsExactly("5000");
    }
  }
}
