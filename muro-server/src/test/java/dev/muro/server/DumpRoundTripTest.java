package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SchemaGenerator;
import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Schemas keep their rows and answers through the real pg_dump, in Muro and in PostgreSQL. */
class DumpRoundTripTest extends RoundTripTestBase {
  private static final String DROP_SCHEMAS = "DROP SCHEMA IF EXISTS north, south CASCADE";

  private static final String COLUMN_TYPES =
      """
      SELECT relname, attname, format_type(atttypid, atttypmod), attnotnull, col_description(c.oid, attnum), attacl IS NULL
      FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
      WHERE nspname IN ('north', 'south') AND relkind = 'r' AND attnum > 0 AND NOT attisdropped""";

  @TempDir private Path directory;

  @AfterEach
  void dropSchemas() {
    runOnBoth(DROP_SCHEMAS);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void randomSchemaSurvivesADump(long seed) throws Exception {
    SchemaGenerator generator = new SchemaGenerator(seed);
    assertRoundTrip(generator.getStatements(), generator.getProbes());
  }

  @Test
  void writtenSchemaSurvivesADump() throws Exception {
    List<String> lines =
        RecordedAnswersTest.readResource("dump-round-trip.sql")
            .replace("\n  ", " ")
            .lines()
            .toList();
    int probeStart = lines.indexOf("# Probes");
    assertRoundTrip(lines.subList(0, probeStart), lines.subList(probeStart + 1, lines.size()));
  }

  @Test
  void dataDumpWithDisabledTriggersRestoresChildrenFirstAndOrphans() throws Exception {
    runOnBoth(
        """
        CREATE SCHEMA north; CREATE TABLE north.sites (id int PRIMARY KEY);
        CREATE TABLE north.owners (id int PRIMARY KEY, site int NOT NULL REFERENCES north.sites, card int);
        CREATE TABLE north.cards (id int PRIMARY KEY, owner int NOT NULL REFERENCES north.owners ON DELETE CASCADE);
        INSERT INTO north.sites VALUES (1), (2); INSERT INTO north.owners VALUES (1, 2, 1), (2, 1, 2), (3, 1, 3);
        INSERT INTO north.cards SELECT id, id FROM north.owners; ALTER TABLE north.owners ADD FOREIGN KEY (card) REFERENCES north.cards;
        ALTER TABLE north.owners DISABLE TRIGGER ALL; DELETE FROM north.owners WHERE id = 3; ALTER TABLE north.owners ENABLE TRIGGER ALL""");
    PostgresPrograms programs = new PostgresPrograms(directory);
    int port = cluster.getSqlPort(0);
    String fileOption = "--file=" + directory.resolve("data.sql");
    programs.runProgram("pg_dump", port, "", "--data-only", "--disable-triggers", fileOption);
    assertThat(muro.runRequest("TRUNCATE north.sites CASCADE")).doesNotContain("error");

    programs.runProgram("psql", port, "", fileOption, "--no-psqlrc", "--set=ON_ERROR_STOP=1");

    assertThat(
            SqlScript.compareServers(
                List.of(
                    "SELECT * FROM north.cards c LEFT JOIN north.owners o ON o.id = c.owner WHERE c.owner IN (1, 2, 3)",
                    "INSERT INTO north.cards VALUES (4, 4)",
                    "DELETE FROM north.owners WHERE id = 1; TABLE north.cards"),
                postgres,
                muro))
        .isEmpty();
  }

  /** A restore with several jobs orders the entries after the data only by these dependencies. */
  @Test
  void archiveOrdersKeysAndTriggersAfterTheirTables() throws Exception {
    runOnBoth(
        """
        CREATE SCHEMA north; CREATE TABLE north.accounts (id int PRIMARY KEY, iban text UNIQUE, code int, balance int CHECK (balance >= 0));
        CREATE UNIQUE INDEX by_code ON north.accounts (code); CREATE INDEX by_balance ON north.accounts ((balance + 1));
        CREATE TABLE north.postings (account int REFERENCES north.accounts, iban text REFERENCES north.accounts (iban), code int REFERENCES north.accounts (code));
        ALTER TABLE north.postings ADD CONSTRAINT is_positive CHECK (code > 0) NOT VALID;
        CREATE FUNCTION north.post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER post AFTER INSERT ON north.postings FOR EACH ROW EXECUTE FUNCTION north.post();
        CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON north.accounts FOR EACH ROW EXECUTE FUNCTION north.post()""");

    assertThat(listArchiveDependencies(cluster.getSqlPort(0)))
        .contains("TRIGGER north postings post -> TABLE north postings")
        .containsAll(listArchiveDependencies(server.getPort()));
  }

  /** Returns those of the indexes, constraints and triggers. */
  private List<String> listArchiveDependencies(int port) throws Exception {
    PostgresPrograms programs = new PostgresPrograms(directory);
    String archive = directory.resolve(port + ".dump").toString();
    programs.runProgram(
        "pg_dump", port, "", "--format=custom", "--schema=north", "--file=" + archive);
    List<MatchResult> entries =
        Pattern.compile("(?m)^(\\d+); \\d+ \\d+ (.*) \\S*$(?:\\n;\\s*depends on: (.*))?")
            .matcher(programs.runProgram("pg_restore", port, "", "--list", "--verbose", archive))
            .results()
            .toList();
    Map<String, String> names =
        entries.stream()
            .collect(Collectors.toMap(entry -> entry.group(1), entry -> entry.group(2)));
    return entries.stream()
        .filter(
            entry ->
                entry.group(3) != null
                    && entry.group(2).matches("(INDEX|TRIGGER|(FK |CHECK )?CONSTRAINT) .*"))
        .flatMap(
            entry ->
                Stream.of(entry.group(3).split(" "))
                    .map(id -> entry.group(2) + " -> " + names.get(id)))
        .toList();
  }

  private void assertRoundTrip(List<String> statements, List<String> probes) throws Exception {
    String script = String.join(";\n", statements);
    assertThat(SqlScript.compareServers(statements, postgres, muro)).as(script).isEmpty();
    PostgresPrograms programs = new PostgresPrograms(directory);
    String dump = programs.runProgram("pg_dump", cluster.getSqlPort(0), "");
    List<String> expected = runProbes(postgres, probes);
    assertAnswers(runProbes(muro, probes), expected, script);
    for (SqlClient client : List.of(muro, postgres)) {
      assertThat(client.runRequest(DROP_SCHEMAS)).doesNotContain("error");
      programs.runProgram(
          "psql",
          client.equals(muro) ? cluster.getSqlPort(0) : server.getPort(),
          dump,
          "--no-psqlrc",
          "--quiet",
          "--echo-errors",
          "--set=ON_ERROR_STOP=1");
      assertAnswers(runProbes(client, probes), expected, dump);
    }
  }

  private static void assertAnswers(List<String> actual, List<String> expected, String script) {
    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index)).as(script).isEqualTo(expected.get(index));
    }
  }

  private static List<String> runProbes(SqlClient client, List<String> probes) {
    List<String> answers = new ArrayList<>(List.of(client.runRequest(COLUMN_TYPES)));
    for (String probe : probes) {
      client.runRequest("BEGIN");
      // An array of a domain is sent as one of its base type. A violation's detail names any one
      // row.
      answers.add(
          probe
              + " -> "
              + client
                  .runRequest(probe)
                  .replaceAll(":(\\d+|user)(/\\d+)?(?=[^\\[]*\\) \\[)", "")
                  .replaceFirst(" detail=.*", ""));
      client.runRequest("ROLLBACK");
    }
    return answers;
  }
}
