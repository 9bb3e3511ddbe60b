package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.muro.server.differential.ReportGenerator;
import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares rows, types and SQLSTATEs with a running PostgreSQL, on tables spread over the sites.
 */
class LivePostgresTest extends ClusterTestBase {
  private static final long SEED = Long.getLong("muro.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("muro.queryCount", 300);

  @Test
  void agreesOnWrittenAndRandomQueries() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      assertThat(SqlScript.compareServers(readRequests("schema"), postgres, muro)).isEmpty();
      fragmentTables();
      List<String> requests = new ArrayList<>();
      for (String name :
          List.of(
              "types",
              "queries",
              "functions",
              "evaluation",
              "subqueries",
              "edge-cases",
              "side-effects")) {
        requests.addAll(readRequests(name));
      }
      Stream.generate(new ReportGenerator(SEED)::generateQuery)
          .limit(QUERY_COUNT)
          .forEach(requests::add);
      Stream.generate(new ReportGenerator(SEED)::generateEdgeCase)
          .limit(QUERY_COUNT / 5)
          .forEach(requests::add);
      List<String> differences = SqlScript.compareServers(requests, postgres, muro);
      assertAll(
          () -> assertThat(differences).isEmpty(), () -> QueryMemory.assertReleased(cluster, 4));
    }
  }

  private void fragmentTables() throws SQLException {
    executeSql(
        "CALL muro.pause_allocator()",
        "ALTER TABLE entries SET (column_groups = 'amount', slice_column = 'day', slice_bounds = '2027-01-01')",
        "CALL muro.place_rows('owners', '3', '6', 's1', 's0,s1,s2')",
        "CALL muro.place_rows('owners', '6', '9', 's2', 's0,s1,s2')");
  }

  private static List<String> readRequests(String name) throws IOException {
    return RecordedAnswersTest.readResource("live-" + name + ".sql").lines().toList();
  }
}
