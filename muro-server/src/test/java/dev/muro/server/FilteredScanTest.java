package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.muro.server.differential.SqlClient;
import java.lang.management.ManagementFactory;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests that a writer's scan conflicts exactly with the rows that pass its filter. */
class FilteredScanTest extends ClusterTestBase {
  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS items, marks; CREATE TABLE items (id int PRIMARY KEY, owner int, amount int); CREATE TABLE marks (n int);"
            + " INSERT INTO items SELECT g, g, 0 FROM generate_series(0, 19) g");
  }

  @Test
  void commitFailsExactlyIfAConcurrentChangeAltersTheResult() throws SQLException {
    Random random = new Random(Long.getLong("muro.seed", 1));
    Set<String> outcomes = new HashSet<>();
    try (SqlClient reader = cluster.connectClient(1)) {
      for (int round = 0; round < Integer.getInteger("muro.queryCount", 150); round++) {
        String query =
            "SELECT * FROM items WHERE "
                + pickText(
                    random,
                    "owner = %d",
                    "owner IN (%d, %d)",
                    "owner IS NULL",
                    "owner + amount < %d",
                    "owner = {{%d}} AND id > 2");
        String rows = reader.runRequest(query);
        reader.runRequest("BEGIN");
        reader.runRequest(query);
        boolean isChanged = false;
        for (int step = 0; step < 2; step++) {
          executeSql(
              pickText(
                  random,
                  "UPDATE items SET owner = nullif(%d, 0), amount = 1 - amount WHERE id = %d",
                  "UPDATE items SET amount = amount + 1 WHERE id = %d",
                  "DELETE FROM items WHERE id = %d",
                  "INSERT INTO items VALUES (%d, %d, 0) ON CONFLICT DO NOTHING"));
          try (SqlClient observer = cluster.connectClient(3)) {
            isChanged |= !observer.runRequest(query).equals(rows);
          }
        }
        String outcome = reader.runRequest("INSERT INTO marks VALUES (1); COMMIT");
        assertThat(outcome)
            .as("round %d: %s", round, query)
            .endsWith(isChanged ? "error 40001" : "COMMIT");
        outcomes.add(outcome);
        reader.runRequest("ROLLBACK");
      }
    }
    assertThat(outcomes).hasSizeGreaterThan(1);
  }

  /** Allocated bytes stand for the work, since they do not depend on the machine's speed. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO marks VALUES (1); COMMIT | error 40001",
        "ROLLBACK; UPDATE samples SET m = m + 1 WHERE id = 1 AND FILTER | UPDATE 1",
        "ROLLBACK; UPDATE samples SET m = m * 2 WHERE id = 1 AND FILTER | UPDATE 1",
        "ROLLBACK; BEGIN; UPDATE samples SET m = m + 1 WHERE id = 1 AND FILTER | UPDATE 1"
      })
  void nodeLoopMultipliesNoLargeNumbers(String request, String expectedEnd) throws SQLException {
    String filter = "n * n > 1 AND ".repeat(19) + "n * n > 9";
    executeSql(
        "DROP TABLE IF EXISTS samples; CREATE TABLE samples (id int PRIMARY KEY, n numeric, m int)",
        "INSERT INTO samples SELECT g, 2, 0 FROM generate_series(1, 600) g");
    try (SqlClient client = cluster.connectClient(1)) {
      client.runRequest("BEGIN; SELECT count(*) FROM samples WHERE " + filter);
      executeSql("UPDATE samples SET n = repeat('9', 60000)::numeric WHERE id = 1");
      long initialBytes = sumLoopAllocations();

      assertThat(client.runRequest(request.replace("FILTER", filter))).endsWith(expectedEnd);

      assertThat(sumLoopAllocations() - initialBytes)
          .as("bytes allocated on node loops")
          .isLessThan(8 << 20);
    }
  }

  private static long sumLoopAllocations() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    return IntStream.range(0, 4)
        .mapToLong(
            index ->
                CompletableFuture.supplyAsync(
                        threads::getCurrentThreadAllocatedBytes, cluster.getNode(index).getLoop())
                    .join())
        .sum();
  }

  private static String pickText(Random random, String... templates) {
    return templates[random.nextInt(templates.length)].formatted(
        random.nextInt(8), random.nextInt(8));
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 2", "2, 1, 1"})
  void openWritersBothCommitUnlessEachReadTheOthersRow(
      int firstOwner, int secondOwner, String expectedSum) throws Exception {
    try (SqlClient first = cluster.connectClient(0);
        SqlClient second = cluster.connectClient(1)) {
      first.runRequest("BEGIN; SELECT amount FROM items WHERE owner = " + firstOwner);
      second.runRequest("BEGIN; SELECT amount FROM items WHERE owner = " + secondOwner);
      first.runRequest("UPDATE items SET amount = 1 WHERE id = 1 RETURNING *");
      second.runRequest("UPDATE items SET amount = 1 WHERE id = 2 RETURNING *");
      assertThat(second.runRequest("COMMIT")).isEqualTo("COMMIT");
      first.runRequest("COMMIT");
    }
    assertThat(executeSql("SELECT sum(amount) FROM items")).containsExactly(expectedSum);
  }
}
