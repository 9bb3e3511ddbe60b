package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the features that tools and frameworks need with a running PostgreSQL. */
class ApplicationFeatureTest extends ClusterTestBase {
  /** Parts of PostgreSQL's dump, and the equivalent forms in which they return. */
  private static final Map<String, String> RESPELLINGS =
      Map.of(
          "EXTRACT(year FROM due)", "\"extract\"('year'::text, due)",
          "id <> ALL (ARRAY['-1'::integer, '-2'::integer])",
              "NOT (id = ANY (ARRAY['-1'::integer, '-2'::integer]))",
          "(ARRAY['open'::character varying, 'closed'::character varying])::text[]",
              "ARRAY['open'::text, 'closed'::text]",
          "(OUT id integer, OUT name text) RETURNS SETOF record",
              "() RETURNS TABLE(id integer, name text)",
          "(OUT id integer, OUT name text) OWNER", "() OWNER");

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
  @ValueSource(strings = {"cursors-and-locks", "schemas"})
  void agreesWithPostgres(String name) throws Exception {
    try (SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      List<String> differences =
          SqlScript.compareServers(
              RecordedAnswersTest.readResource(name + ".sql").lines().toList(), postgres, muro);
      assertThat(String.join("", differences)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 32})
  void databaseReturnsToPostgresUnchanged(int extraTableCount, @TempDir Path directory)
      throws Exception {
    Target original = new Target(server.getPort(), "original" + extraTableCount);
    Target returned = new Target(server.getPort(), "returned" + extraTableCount);
    new Target(server.getPort(), "muro")
        .runProgram(
            "psql",
            "-c",
            "CREATE DATABASE " + original.database(),
            "-c",
            "CREATE DATABASE " + returned.database(),
            "-c",
            "DO $$ BEGIN CREATE ROLE auditor; EXCEPTION WHEN duplicate_object THEN END $$");
    original.runProgram(
        "psql",
        "-c",
        RecordedAnswersTest.readResource("dumped-database.sql")
            + IntStream.range(0, extraTableCount)
                .mapToObj("CREATE TABLE extra%d (id int);"::formatted)
                .collect(Collectors.joining()));
    String archive = directory.resolve("archive").toString();
    try (TestCluster single =
        new TestCluster(Files.createDirectory(directory.resolve("cluster")), 1)) {
      Target muro = new Target(single.getSqlPort(0), "muro");
      muro.runProgram("psql", "-c", "CREATE ROLE auditor");
      for (List<Target> step : List.of(List.of(original, muro), List.of(muro, returned))) {
        step.getFirst().runProgram("pg_dump", "--format=custom", "--file", archive);
        step.getLast().runProgram("pg_restore", "--dbname", step.getLast().database(), archive);
      }
      for (String command :
          List.of("d+ accounts", "d+ totals", "dt+", "di+", "dv+", "df+", "dp", "dT+ a*", "ds+")) {
        assertThat(muro.runProgram("psql", "-c", "\\" + command))
            .as(command)
            .containsAnyOf("account", "totals");
      }
      for (String command : List.of("l+", "dn+", "db", "dx", "ddp", "dy", "dRp")) {
        assertThat(muro.runProgram("psql", "-c", "\\" + command)).as(command).contains(" row");
      }
    }
    List<String> expected = new ArrayList<>(original.dumpLines());
    RESPELLINGS.forEach(
        (text, replacement) -> expected.replaceAll(line -> line.replace(text, replacement)));
    assertThat(returned.dumpLines()).containsExactlyElementsOf(expected);
  }

  /** A database on a loopback port. */
  private record Target(int port, String database) {
    String runProgram(String name, String... arguments) throws Exception {
      ProcessBuilder builder =
          new ProcessBuilder(PostgresServer.locateProgram(name).toString())
              .redirectErrorStream(true);
      builder.command().addAll(List.of(arguments));
      builder
          .environment()
          .putAll(
              Map.of(
                  "PGHOST",
                  "127.0.0.1",
                  "PGPORT",
                  Integer.toString(port),
                  "PGUSER",
                  "muro",
                  "PGPASSWORD",
                  "secret",
                  "PGDATABASE",
                  database));
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    }

    /** Omits the psql commands, which have a random key. */
    List<String> dumpLines() throws Exception {
      return runProgram("pg_dump")
          .lines()
          .filter(line -> !line.matches("\\\\(un)?restrict .*"))
          .toList();
    }
  }
}
