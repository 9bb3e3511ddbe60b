package dev.muro.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lock waits, sizes and moves, as an operator sees them in SQL. */
@Timeout(120)
class MonitoringViewTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE purses SET balance = balance + 1 WHERE id = 1",
        "DELETE FROM purses",
        "SELECT * FROM purses WHERE id = 1 FOR UPDATE"
      })
  void waiterAtAnotherSiteNamesOnlyItsBlocker(String waitingSql) throws Exception {
    executeSql(
        "DROP TABLE IF EXISTS purses, notes",
        "CREATE TABLE purses (id int PRIMARY KEY, balance int)",
        "CREATE TABLE notes (id int PRIMARY KEY)",
        "INSERT INTO purses VALUES (1, 0)",
        "INSERT INTO notes VALUES (1)");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection waiter = cluster.connect(1);
        Connection blocker = cluster.connect(2);
        Connection unrelated = cluster.connect(0)) {
      String waiterId = TestCluster.executeSql(waiter, "SELECT pg_backend_pid()").getFirst();
      String blockerId =
          TestCluster.executeSql(
                  blocker,
                  "BEGIN",
                  "SELECT * FROM purses WHERE id = 1 FOR UPDATE",
                  "SELECT pg_backend_pid()")
              .getFirst();
      TestCluster.executeSql(unrelated, "BEGIN", "SELECT * FROM notes WHERE id = 1 FOR UPDATE");
      Future<?> wait = executor.submit(() -> TestCluster.executeSql(waiter, waitingSql));

      String waitsQuery =
          "SELECT pid, pg_blocking_pids(pid), wait_event, client_addr FROM pg_stat_activity"
              + " WHERE wait_event_type = 'Lock'";
      awaitRow(waitsQuery);
      // The wait stays visible while the gateway repeats its request, every 400 ms.
      for (int sample = 0; sample < 20; sample++) {
        assertThat(executeSql(waitsQuery))
            .containsExactly("%s|{%s}|transactionid|127.0.0.1".formatted(waiterId, blockerId));
        Thread.sleep(25);
      }
      assertThat(
              executeSql(
                  "SELECT w.pid, h.pid FROM pg_locks w JOIN pg_locks h USING (transactionid)"
                      + " WHERE h.granted AND NOT w.granted"))
          .containsExactly(waiterId + "|" + blockerId);
      assertThat(executeSql("SELECT pid, mode FROM pg_locks WHERE relation = 'purses'::regclass"))
          .containsExactly(blockerId + "|RowExclusiveLock");

      TestCluster.executeSql(blocker, "ROLLBACK");
      wait.get();
      assertThat(executeSql("SELECT pg_blocking_pids(" + waiterId + ")")).containsExactly("{}");
    }
  }

  @Test
  void advisoryLocksAndTheirWaitersAreListed() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection waiter = cluster.connect(1);
        Connection holder = cluster.connect(2)) {
      String holderId =
          TestCluster.executeSql(
                  holder, "SELECT pg_advisory_lock(7, -1)", "SELECT pg_backend_pid()")
              .getFirst();
      Future<?> wait =
          executor.submit(
              () -> TestCluster.executeSql(waiter, "SELECT pg_advisory_xact_lock_shared(7, -1)"));

      assertThat(
              awaitRow(
                  "SELECT pg_blocking_pids(pid), host(client_addr) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
          .isEqualTo("{" + holderId + "}|127.0.0.1");
      String query =
          "SELECT classid, objid, objsubid, mode, granted FROM pg_locks WHERE locktype = 'advisory' ORDER BY granted";
      assertThat(executeSql(query))
          .containsExactly("7|4294967295|2|ShareLock|f", "7|4294967295|2|ExclusiveLock|t");
      TestCluster.executeSql(holder, "SELECT pg_advisory_unlock_all()");
      wait.get();
      TestCluster.executeSql(waiter, "SELECT 1");
      assertThat(executeSql(query)).isEmpty();
    }
  }

  @Test
  void sizesAddUpOverTableAndIndexes() throws Exception {
    executeSql(
        "CREATE TABLE letters (id int PRIMARY KEY, body text UNIQUE)",
        "CREATE VIEW letter_ids AS SELECT id FROM letters",
        "INSERT INTO letters SELECT n, md5(n::text) FROM generate_series(1, 5000) n");
    assertThat(
            executeSql(
                "SELECT pg_table_size('letters') BETWEEN 50000 AND 5000000, pg_indexes_size('letters') > 0,"
                    + " pg_relation_size('letters_body_key') > 0,"
                    + " pg_total_relation_size('letters') > pg_table_size('letters'),"
                    + " pg_database_size(current_database()) > pg_table_size('letters')"))
        .containsExactly("t|t|t|t|t");
    assertThat(
            executeSql(
                "SELECT pg_total_relation_size(oid) > 0 FROM pg_class WHERE relname = 'letters'"))
        .containsExactly("t");
    assertThat(
            executeSql(
                "SELECT pg_database_size(oid) > 0, pg_database_size('muro') > 0 FROM pg_database"))
        .containsExactly("t|t");
    assertThat(executeSql("SELECT pg_relation_size('letter_ids'), pg_relation_size(99) IS NULL"))
        .containsExactly("0|t");
    assertSqlState("42P01", "SELECT pg_table_size('missing')");
    assertSqlState("3D000", "SELECT pg_database_size('missing')");
  }

  /** The expected values are those of PostgreSQL 15. */
  @Test
  void sizesAreFormattedAndParsedAsInPostgresql() throws Exception {
    assertThat(
            executeSql(
                "SELECT pg_size_pretty(n) FROM unnest(ARRAY[10239, 10240, -10752, 10485247, 10485248,"
                    + " 9223372036854775807]) n"))
        .containsExactly("10239 bytes", "10 kB", "-11 kB", "10239 kB", "10 MB", "8192 PB");
    assertThat(
            executeSql(
                "SELECT pg_size_pretty(10.5), pg_size_bytes(' 1.5 gb '), pg_size_bytes('-.5e1')"))
        .containsExactly("10.5 bytes|1610612736|-5");
    assertSqlState("22023", "SELECT pg_size_bytes('1 AB')");
    assertSqlState("22003", "SELECT pg_size_bytes('9000 PB')");
  }

  @Test
  void moveNamesItsTableAndRows() throws Exception {
    executeSql(
        "CREATE TABLE branches (id int PRIMARY KEY)",
        "INSERT INTO branches SELECT generate_series(1, 30)",
        "CALL muro.place_rows('branches', '10', '20', 's1', 's0,s1,s2')");
    assertThat(
            executeSql("SELECT DISTINCT row_ranges FROM muro.moves WHERE table_names = 'branches'"))
        .contains("branches: id >= 10 AND id < 20");
  }

  @Test
  void sitesShowWhereTheClientsAre() throws Exception {
    assertThat(
            awaitRow(
                "SELECT site FROM muro.sites WHERE reads_per_second > 1 AND read_p99_ms > 0"
                    + " ORDER BY reads_per_second DESC"))
        .isEqualTo(cluster.createConfig(3).nodes().get(3).site());
  }

  @Test
  void alertRulesUseOnlyPublishedMetricsWithHelpTexts() throws Exception {
    String metrics;
    try (InputStream input =
        URI.create("http://127.0.0.1:" + cluster.getHttpPort(0) + "/metrics")
            .toURL()
            .openStream()) {
      metrics = new String(input.readAllBytes(), UTF_8);
    }
    List<String> names =
        Pattern.compile("\\b(muro|disk|process)_\\w+")
            .matcher(Files.readString(Path.of("../deploy/prometheus-alerts.yml")))
            .results()
            .map(match -> match.group().replace("_bucket", ""))
            .toList();
    assertThat(names)
        .isNotEmpty()
        .allSatisfy(
            name ->
                assertThat(
                        metrics
                            .lines()
                            .anyMatch(line -> line.matches("# HELP " + name + " +\\w.*")))
                    .as(name)
                    .isTrue());
  }
}
