package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares range partitions with PostgreSQL's, also after a restore of each server's dump. */
class TablePartitionTest extends RoundTripTestBase {
  private static final String DROP_SCHEMA = "DROP SCHEMA north CASCADE";

  @Test
  void partitionsAgreeWithPostgresAndSurviveADump(@TempDir Path directory) throws Exception {
    List<String> lines = RecordedAnswersTest.readResource("partitions.sql").lines().toList();
    int probeStart = lines.indexOf("# Probes");
    List<String> setup = lines.subList(0, probeStart);
    List<String> probes = new ArrayList<>();
    lines.stream()
        .skip(probeStart + 1L)
        .forEach(probe -> probes.addAll(List.of("BEGIN", probe, "ROLLBACK")));
    assertAnswers(muro, setup, runRequests(postgres, setup));
    List<String> expected = runRequests(postgres, probes);
    assertAnswers(muro, probes, expected);

    PostgresPrograms programs = new PostgresPrograms(directory);
    int muroPort = cluster.getSqlPort(0);
    String ownDump = programs.runProgram("pg_dump", muroPort, "");
    String foreignDump =
        programs.runProgram("pg_dump", server.getPort(), "", "--schema=north", "--no-owner");
    for (String dump : List.of(ownDump, foreignDump)) {
      runOnBoth(DROP_SCHEMA);
      for (int port : List.of(muroPort, server.getPort())) {
        programs.runProgram(
            "psql", port, dump, "--no-psqlrc", "--echo-errors", "--set=ON_ERROR_STOP=1");
      }
      assertAnswers(muro, probes, expected);
      assertAnswers(postgres, probes, expected);
    }
    assertThat(programs.runProgram("psql", muroPort, "\\d+ north.postings\n\\d north.march", "-X"))
        .contains("Partition key: RANGE (day)", "Partition of: north.postings FOR VALUES FROM");
  }

  @Test
  void statementsThatWouldDifferAreRefused() {
    assertThat(
            muro.runRequest(
                """
                CREATE TABLE visits (day int, guest int) PARTITION BY RANGE (day);
                CREATE TABLE swapped (guest int, day int); CREATE TABLE numbered (day int, guest serial)"""))
        .doesNotContain("error");
    List<String> requests =
        List.of(
            "SELECT * FROM ONLY visits",
            "UPDATE ONLY visits SET guest = 1",
            "DELETE FROM ONLY visits",
            "MERGE INTO ONLY visits USING swapped ON true WHEN MATCHED THEN DELETE",
            "TRUNCATE swapped, ONLY visits",
            "ALTER TABLE visits ATTACH PARTITION swapped DEFAULT",
            "ALTER TABLE visits ATTACH PARTITION numbered DEFAULT");
    assertThat(runRequests(muro, requests)).allMatch(answer -> answer.endsWith("error 0A000"));
    assertThat(muro.runRequest("DROP TABLE visits, swapped, numbered")).doesNotContain("error");
  }

  private static void assertAnswers(
      SqlClient client, List<String> requests, List<String> expected) {
    List<String> actual = runRequests(client, requests);
    assertThat(actual).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** An error is cut after its SQLSTATE, since Muro names the table instead of the partition. */
  private static List<String> runRequests(SqlClient client, List<String> requests) {
    return requests.stream()
        .map(
            request ->
                request
                    + " -> "
                    + client.runRequest(request).replaceFirst("(error \\w{5}).*", "$1"))
        .toList();
  }
}
