package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the SQL of tellers' applications with a running PostgreSQL. */
class TellerSqlTest extends ClusterTestBase {
  private static PostgresServer server;

  @BeforeAll
  static void startPostgres() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stopPostgres() throws IOException {
    server.close();
  }

  /**
   * Runs each request as a transaction that is known whole, and then as an interactive one. A
   * script drops what it creates.
   */
  @ParameterizedTest
  @ValueSource(strings = {"conflicts", "modifying-with"})
  void agreesWithAndWithoutDeferredChecks(String name) throws Exception {
    List<String> script =
        RecordedAnswersTest.readResource("teller-" + name + ".sql")
            .replace("\n  ", " ")
            .lines()
            .toList();
    List<String> requests = new ArrayList<>(script);
    script.stream()
        .filter(line -> !line.startsWith("#"))
        .forEach(line -> requests.addAll(List.of("BEGIN", line, "COMMIT")));
    assertAgreement(requests);
  }

  private static void assertAgreement(List<String> requests) throws SQLException {
    try (SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      assertThat(SqlScript.compareServers(requests, postgres, muro)).isEmpty();
    }
  }
}
