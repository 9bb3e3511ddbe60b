package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the effects of schema changes with a running PostgreSQL. */
class MigrationAgreementTest {
  private static PostgresServer server;
  private static TestCluster cluster;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    server = PostgresServer.start();
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopServers() throws IOException {
    cluster.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"foreign-keys"})
  void agreesOnScript(String name) throws Exception {
    assertAgreement(
        RecordedAnswersTest.readResource("migration-" + name + ".sql").lines().toList());
  }

  private static void assertAgreement(List<String> requests) throws SQLException {
    try (SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(0)) {
      assertThat(SqlScript.compareServers(requests, postgres, muro)).isEmpty();
    }
  }
}
