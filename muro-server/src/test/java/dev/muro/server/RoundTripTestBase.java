package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.testpg.PostgresServer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** One node and a PostgreSQL server for each test class, with a client of each. */
abstract class RoundTripTestBase {
  private static final long FIRST_SEED = Long.getLong("muro.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("muro.seedCount", 4);

  static TestCluster cluster;
  static PostgresServer server;
  static SqlClient postgres;
  static SqlClient muro;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    server = PostgresServer.start();
    postgres = new SqlClient(server.getPort(), "");
    muro = cluster.connectClient(0);
  }

  @AfterAll
  static void stopServers() throws Exception {
    muro.close();
    postgres.close();
    server.close();
    cluster.close();
  }

  static LongStream streamSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  static void runOnBoth(String request) {
    for (SqlClient client : List.of(postgres, muro)) {
      assertThat(client.runRequest(request))
          .as(() -> client.getLastErrorMessage() + " in " + request)
          .doesNotContain("error");
    }
  }
}
