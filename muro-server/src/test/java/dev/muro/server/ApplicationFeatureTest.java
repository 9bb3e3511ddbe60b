package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the features that tools and frameworks need with a running PostgreSQL. */
class ApplicationFeatureTest extends ClusterTestBase {
  private static PostgresServer server;

  @BeforeAll
  static void startPostgres() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stopPostgres() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cursors-and-locks"})
  void agreesWithPostgres(String name) throws Exception {
    try (SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      List<String> differences =
          SqlScript.compareServers(
              RecordedAnswersTest.readResource(name + ".sql").lines().toList(), postgres, muro);
      assertThat(String.join("", differences)).isEmpty();
    }
  }
}
