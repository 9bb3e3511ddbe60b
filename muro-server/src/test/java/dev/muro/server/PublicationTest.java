package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares publications and replica identities with PostgreSQL's. */
class PublicationTest extends RoundTripTestBase {
  @Test
  void publicationsAgreeWithPostgresAndSurviveADump(@TempDir Path directory) throws Exception {
    PostgresPrograms programs = new PostgresPrograms(directory);
    assertProbesSurviveDumps(
        programs,
        "publications.sql",
        "DROP SCHEMA north CASCADE; DROP PUBLICATION listed, rooted, idle, narrow",
        "--no-owner");
    assertThat(
            programs.runProgram("psql", cluster.getSqlPort(0), "\\dRp+\n\\d north.accounts", "-X"))
        .contains("\"north.postings\"", "Tables from schemas:", "REPLICA IDENTITY", "\"listed\"");
  }

  @Test
  void rowFilterIsRefused() {
    assertThat(muro.runRequest("CREATE PUBLICATION partial FOR TABLE t WHERE (a > 1)"))
        .contains("0A000");
  }

  @Test
  @ExpectedFailure(bug = "replication-differences", message = "55000")
  void cascadeNeedsAReplicaIdentity() {
    runOnBoth(
        """
        CREATE TABLE owners (id int PRIMARY KEY); CREATE TABLE tags (id int REFERENCES owners ON DELETE CASCADE);
        INSERT INTO owners VALUES (1); INSERT INTO tags VALUES (1); CREATE PUBLICATION tagged FOR TABLE tags
        """);
    String expected = postgres.runRequest("DELETE FROM owners");
    String actual = muro.runRequest("DELETE FROM owners");
    runOnBoth("DROP PUBLICATION tagged; DROP TABLE tags, owners");

    assertThat(expected.contains("55000")).as("PostgreSQL refuses the deletion").isTrue();
    assertThat(actual).contains("55000");
  }
}
