package dev.muro.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.muro.common.resource.Timing;
import dev.muro.server.http.PrometheusMetrics;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the console reports about a cluster. */
@Timeout(120)
class ConsoleReportTest extends ClusterTestBase {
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
  void failedCommitIsNotCounted() throws Exception {
    executeSql("CREATE TABLE cards (id int PRIMARY KEY)", "INSERT INTO cards VALUES (1)");
    long initialCount = readCommitCount();

    assertSqlState("23505", "INSERT INTO cards VALUES (1)");

    assertThat(readCommitCount() - initialCount).as("counted commits").isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 31, 2001, 60_000})
  void percentileIsNearTheDurations(long millis) {
    try (PrometheusMetrics metrics = new PrometheusMetrics()) {
      metrics.recordDuration(Timing.COMMIT, millis * 1_000_000);

      assertThat(metrics.readHistogram(Timing.COMMIT).computeQuantileMillis(0.99))
          .isCloseTo(millis, withinPercentage(5));
    }
  }

  @Test
  void movesOfAFragmentAreThoseOfItsKeys() throws Exception {
    executeSql(
        "CREATE TABLE loans (id int PRIMARY KEY)",
        "CALL muro.place_rows('loans', NULL, NULL, 's1', 's1,s2,s3')");
    String groupId = awaitRow("SELECT group_id FROM muro.fragments WHERE table_name = 'loans'");
    executeSql(
        "CREATE TABLE fees_%s (id int PRIMARY KEY)".formatted(groupId),
        "CALL muro.place_rows('fees_%s', NULL, NULL, 's2', 's0,s2,s3')".formatted(groupId),
        "CALL muro.place_rows('loans', '10', NULL, 's3', 's0,s1,s3')");
    JsonNode fragments = awaitFragments("{\"table\": \"loans\"}");

    assertThat(fragments).hasSize(2);
    assertThat(listMovedRanges(fragments.get(0))).containsOnly("loans: all rows");
    assertThat(listMovedRanges(fragments.get(1)))
        .containsOnly("loans: all rows", "loans: id >= 10");
  }

  @Test
  void filtersFindACheapStatementAndAColumn() throws Exception {
    executeSql("CREATE TABLE notes (id int PRIMARY KEY, rare_column int)", "SELECT 1 AS needle");
    for (int index = 0; index < 60; index++) {
      executeSql("SELECT count(*) FROM generate_series(1, 100000) AS costly_" + index);
    }

    assertThat(console.fetchResult(token, "statements", "{\"filter\": \"needle\"}").get("value"))
        .hasSize(1);
    assertThat(awaitFragments("{\"table\": \"notes\", \"filter\": \"rare_column\"}")).hasSize(1);
  }

  /** The console may still cache the fragments that the previous test fetched. */
  private JsonNode awaitFragments(String request) throws Exception {
    JsonNode rows;
    while ((rows = console.fetchResult(token, "fragments", request).at("/value/rows")).isEmpty()) {
      Thread.sleep(20);
    }
    return rows;
  }

  @Test
  void planOfADistributedQueryHasItsMeasurementsAndNodes() throws Exception {
    executeSql(
        "CREATE TABLE sales (id int PRIMARY KEY, amount int)",
        "INSERT INTO sales SELECT n, n FROM generate_series(1, 20000) n",
        "ANALYZE sales",
        "SELECT sum(amount) AS turnover FROM sales");
    String fingerprint =
        executeSql("SELECT fingerprint FROM muro.statements WHERE query LIKE '%turnover%'")
            .getFirst();
    String request = "{\"site\": \"s3\", \"fingerprint\": \"%s\"}".formatted(fingerprint);

    String plan;
    while (!(plan = console.fetchResult(token, "plan", request).toString()).contains("(actual ")) {
      Thread.sleep(20);
    }
    assertThat(plan).contains("actual rows=20000").containsPattern("Gather from s[0-2]");
  }

  @Test
  void siteThatReachesNoOtherSaysThatItIsCutOff() {
    SyntheticAdminService admin = new SyntheticAdminService();
    admin.isolateHotSite();

    assertThat(admin.fetchOverview().problems().getFirst().message())
        .startsWith("This site, r07, is cut off");
  }

  private List<String> listMovedRanges(JsonNode fragment) throws Exception {
    return console
        .fetchResult(token, "moves", "{\"fragmentId\": %s}".formatted(fragment.get("fragmentId")))
        .findValuesAsText("rowRanges");
  }

  @Test
  void pagesNameTheMissingNodeOfASiteWithSeveral(@TempDir Path directory) throws Exception {
    List<String> siteNames = List.of("s0", "s1", "s2", "s2", "s2");
    try (TestCluster large = new TestCluster(directory, siteNames)) {
      ConsoleClient client = new ConsoleClient(large.getHttpPort(0));
      String ownToken = client.logIn("muro", "secret");
      awaitMissingNodes(client, ownToken, "sessions", "[]");

      large.stopNode(4);

      for (String page : List.of("sessions", "statements", "tables", "fragments")) {
        awaitMissingNodes(client, ownToken, page, "[\"s2-3\"]");
      }
    }
  }

  /** The failure detector needs some time, and a busy node can miss one request. */
  private static void awaitMissingNodes(
      ConsoleClient client, String token, String page, String expectedJson) throws Exception {
    while (!client
        .fetchResult(token, page, "{}")
        .get("missingNodeNames")
        .toString()
        .equals(expectedJson)) {
      Thread.sleep(20);
    }
  }

  @Test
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
            "query LIKE 'ALTER%' AND wait_event_type = 'Lock'",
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
