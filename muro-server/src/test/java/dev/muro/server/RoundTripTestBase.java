package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.testpg.PostgresServer;
import java.nio.file.Path;
import java.util.ArrayList;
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

  /**
   * Runs the requests of a resource on both servers, and compares the answers to those after "#
   * Probes". Does so again after {@code dropRequest} and a restore of each server's dump.
   */
  static void assertProbesSurviveDumps(
      PostgresPrograms programs, String resourceName, String dropRequest, String... dumpOptions)
      throws Exception {
    List<String> lines = RecordedAnswersTest.readResource(resourceName).lines().toList();
    int probeStart = lines.indexOf("# Probes");
    List<String> setup = lines.subList(0, probeStart);
    List<String> probes = new ArrayList<>();
    lines.stream()
        .skip(probeStart + 1L)
        .forEach(probe -> probes.addAll(List.of("BEGIN", probe, "ROLLBACK")));
    assertAnswers(muro, setup, runRequests(postgres, setup));
    List<String> expected = runRequests(postgres, probes);
    assertAnswers(muro, probes, expected);

    int muroPort = cluster.getSqlPort(0);
    String ownDump = programs.runProgram("pg_dump", muroPort, "");
    String foreignDump = programs.runProgram("pg_dump", server.getPort(), "", dumpOptions);
    for (String dump : List.of(ownDump, foreignDump)) {
      runOnBoth(dropRequest);
      for (int port : List.of(muroPort, server.getPort())) {
        programs.runProgram(
            "psql", port, dump, "--no-psqlrc", "--echo-errors", "--set=ON_ERROR_STOP=1");
      }
      assertAnswers(muro, probes, expected);
      assertAnswers(postgres, probes, expected);
    }
  }

  static void runOnBoth(String request) {
    for (SqlClient client : List.of(postgres, muro)) {
      assertThat(client.runRequest(request))
          .as(() -> client.getLastErrorMessage() + " in " + request)
          .doesNotContain("error");
    }
  }

  /** An error is cut after its SQLSTATE, since Muro names the table instead of the partition. */
  static List<String> runRequests(SqlClient client, List<String> requests) {
    return requests.stream()
        .map(
            request ->
                request
                    + " -> "
                    + client.runRequest(request).replaceFirst("(error \\w{5}).*", "$1"))
        .toList();
  }

  static void assertAnswers(SqlClient client, List<String> requests, List<String> expected) {
    List<String> actual = runRequests(client, requests);
    assertThat(actual).containsExactlyInAnyOrderElementsOf(expected);
  }
}
