package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares range partitions with PostgreSQL's, also after a restore of each server's dump. */
class TablePartitionTest extends RoundTripTestBase {
  private static final String DROP_SCHEMA = "DROP SCHEMA north CASCADE";

  @Test
  void partitionsAgreeWithPostgresAndSurviveADump(@TempDir Path directory) throws Exception {
    PostgresPrograms programs = new PostgresPrograms(directory);
    assertProbesSurviveDumps(
        programs, "partitions.sql", DROP_SCHEMA, "--schema=north", "--no-owner");
    int muroPort = cluster.getSqlPort(0);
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
}
