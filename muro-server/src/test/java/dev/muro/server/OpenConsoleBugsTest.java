package dev.muro.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.muro.common.resource.DurationHistogram;
import dev.muro.testing.ExpectedFailure;
import java.io.InputStream;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs in what the console reports about a healthy cluster. */
@Timeout(120)
class OpenConsoleBugsTest extends ClusterTestBase {
  private ConsoleClient console;
  private String token;

  @BeforeEach
  void logIn() throws Exception {
    console = new ConsoleClient(cluster.getHttpPort(3));
    token = console.logIn("muro", "secret");
    executeSql("CALL muro.pause_allocator()");
  }

  /** The console's rate of commits is that of this metric. */
  @Test
  @ExpectedFailure(
      bug = "console-counts-failed-commits",
      message = "counted commits.*expected: 0L.*but was: 1L")
  void failedCommitIsNotCounted() throws Exception {
    executeSql("CREATE TABLE cards (id int PRIMARY KEY)", "INSERT INTO cards VALUES (1)");
    long initialCount = readCommitCount();

    assertSqlState("23505", "INSERT INTO cards VALUES (1)");

    assertThat(readCommitCount() - initialCount).as("counted commits").isZero();
  }

  @Test
  @ExpectedFailure(bug = "console-distorts-values", message = "p99 of durations.*2990.0")
  void percentileIsNearTheDurations() {
    long bucketIndex = DurationHistogram.BOUNDS_NANOS.stream().filter(b -> b < 2.001e9).count();
    DurationHistogram histogram =
        new DurationHistogram(
            LongStream.rangeClosed(0, bucketIndex)
                .mapToObj(index -> index == bucketIndex ? 100L : 0L)
                .toList());

    assertThat(histogram.computeQuantileMillis(0.99))
        .as("p99 of durations of 2001 ms")
        .isBetween(1800.0, 2200.0);
  }

  /** "Why here?" filters the moves by the number of the fragment's group. */
  @Test
  @ExpectedFailure(bug = "console-lists-unrelated-moves", message = "tables of the listed moves")
  void movesOfAFragmentOmitOtherTables() throws Exception {
    executeSql(
        "CREATE TABLE loans (id int PRIMARY KEY)",
        "CALL muro.place_rows('loans', NULL, NULL, 's1', 's1,s2,s3')");
    String groupId = awaitRow("SELECT group_id FROM muro.fragments WHERE table_name = 'loans'");
    String otherTable = "fees_" + groupId;
    executeSql(
        "CREATE TABLE %s (id int PRIMARY KEY)".formatted(otherTable),
        "CALL muro.place_rows('%s', NULL, NULL, 's2', 's0,s2,s3')".formatted(otherTable));

    JsonNode moves = console.fetchResult(token, "moves", "{\"filter\": \"%s\"}".formatted(groupId));

    assertThat(moves.findValuesAsText("relationNames"))
        .as("tables of the listed moves")
        .doesNotContain(otherTable);
  }

  @Test
  @ExpectedFailure(bug = "console-omits-blockers", message = "listed sessions.*could not find")
  void idleHolderOfAnAdvisoryLockIsListed() throws Exception {
    String holderId =
        executeSql("SELECT pg_advisory_lock(7)", "SELECT pg_backend_pid()").getFirst();

    JsonNode sessions =
        fetchSessionsDuringWait(
            "SELECT pg_advisory_xact_lock(7)",
            "wait_event_type = 'Lock'",
            "SELECT pg_advisory_unlock(7)");

    assertThat(sessions.findValuesAsText("processId")).as("listed sessions").contains(holderId);
  }

  @Test
  @ExpectedFailure(bug = "console-omits-blockers", message = "blockers.*could not find")
  void blockerOfASchemaChangeIsNamed() throws Exception {
    String holderId =
        executeSql(
                "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
                "INSERT INTO wallets VALUES (1, 0)",
                "BEGIN",
                "UPDATE wallets SET balance = 1 RETURNING pg_backend_pid()")
            .getFirst();

    JsonNode sessions =
        fetchSessionsDuringWait(
            "ALTER TABLE wallets ADD note text",
            "query LIKE 'ALTER%' AND state = 'active' AND query_start < now() - interval '1s'",
            "ROLLBACK");

    assertThat(sessions.findValues("blockerIds"))
        .extracting(JsonNode::toString)
        .as("blockers")
        .contains("[" + holderId + "]");
  }

  /** Fetches the sessions once one meets {@code condition}, and then ends the wait. */
  private JsonNode fetchSessionsDuringWait(String waitingSql, String condition, String releaseSql)
      throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection waiter = cluster.connect(3);
        Connection observer = cluster.connect(3)) {
      Future<List<String>> wait = executor.submit(() -> TestCluster.executeSql(waiter, waitingSql));
      while (TestCluster.executeSql(observer, "SELECT 1 FROM pg_stat_activity WHERE " + condition)
          .isEmpty()) {
        Thread.sleep(20);
      }
      JsonNode sessions = console.fetchResult(token, "sessions", "{}");
      executeSql(releaseSql);
      wait.get();
      return sessions;
    }
  }

  private long readCommitCount() throws Exception {
    try (InputStream metrics = console.createUri("metrics").toURL().openStream()) {
      return new String(metrics.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("muro_commit_seconds_count"))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .findFirst()
          .orElseThrow();
    }
  }
}
