package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.server.differential.CascadeScriptGenerator;
import dev.muro.server.differential.LedgerScriptGenerator;
import dev.muro.server.differential.SessionScriptGenerator;
import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.util.PGobject;

/** Compares the features that ledgers' schemas and migrations use with a running PostgreSQL. */
class LedgerSchemaTest extends ClusterTestBase {
  private static final long FIRST_SEED = Long.getLong("muro.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("muro.seedCount", 4);

  private static PostgresServer server;
  private SqlClient postgres;
  private SqlClient muro;

  @BeforeAll
  static void startPostgres() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stopPostgres() throws IOException {
    server.close();
  }

  @BeforeEach
  void connectClients() throws SQLException {
    postgres = new SqlClient(server.getPort(), "");
    muro = cluster.connectClient(3);
    postgres.showNoticeText();
    muro.showNoticeText();
  }

  @AfterEach
  void closeClients() throws SQLException {
    postgres.close();
    muro.close();
  }

  static Stream<String> streamScriptNames() {
    return Stream.of(
        System.getProperty(
                "muro.scripts",
                "actions,triggers,rows,migrations,indexes,types,domains,merge,schemas,owners,event-order,privileges,suspended-keys,dependencies")
            .split(","));
  }

  /** A script drops what it creates. */
  @ParameterizedTest
  @MethodSource("streamScriptNames")
  void agreesOnWrittenScripts(String name) throws IOException {
    assertThat(
            SqlScript.compareServers(
                SqlScript.repeatInBlocks(
                    RecordedAnswersTest.readResource("ledger-" + name + ".sql")),
                postgres,
                muro))
        .isEmpty();
  }

  @Test
  void agreesOnRandomSchemasAndTransactions() throws IOException {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      List<String> script = new LedgerScriptGenerator(seed).generateScript();
      for (int index = 0; index < script.size(); index++) {
        String request = script.get(index);
        if (request.startsWith(LedgerScriptGenerator.LAYOUT_PREFIX)) {
          assertThat(muro.runRequest(request)).as(request).doesNotContain("error");
        } else {
          assertThat(runWithCertainDetail(muro, request))
              .as("seed %d, after:%n%s%n", seed, String.join("\n", script.subList(0, index + 1)))
              .isEqualTo(runWithCertainDetail(postgres, request));
        }
      }
    }
  }

  @Test
  void agreesOnRandomCascadesWithTriggersAndRoles() {
    compareScripts(streamSeeds(10), seed -> new CascadeScriptGenerator(seed).generateScript());
  }

  @Test
  void agreesOnRandomCascadesWithSuspendedKeys() {
    compareScripts(
        streamSeeds(3), seed -> new CascadeScriptGenerator(seed).generateSuspensionScript());
  }

  @Test
  void agreesOnRandomViolations() {
    compareScripts(
        streamSeeds(2), seed -> new CascadeScriptGenerator(seed).generateViolationScript());
  }

  /** They have the order of checks in MERGE and WITH, and rows that are checked again. */
  @Test
  void agreesOnRareCascades() {
    compareScripts(
        LongStream.of(57, 73, 203, 219), seed -> new CascadeScriptGenerator(seed).generateScript());
    compareScripts(
        LongStream.of(73), seed -> new CascadeScriptGenerator(seed).generateSuspensionScript());
  }

  private static LongStream streamSeeds(long factor) {
    return LongStream.range(FIRST_SEED, FIRST_SEED + factor * SEED_COUNT);
  }

  @Test
  void agreesOnRandomSessions() {
    compareScripts(streamSeeds(1), seed -> new SessionScriptGenerator(seed).generateScript());
  }

  /** Reports the first difference of each seed. */
  private void compareScripts(LongStream seeds, LongFunction<List<String>> generator) {
    List<String> differences = new ArrayList<>();
    for (long seed : seeds.toArray()) {
      List<String> script = generator.apply(seed);
      int earlierCount = differences.size();
      for (int index = 0; index < script.size(); index++) {
        String actual = runWithoutDetail(muro, script.get(index));
        String expected = runWithoutDetail(postgres, script.get(index));
        if (!actual.equals(expected) && differences.size() == earlierCount) {
          differences.add(
              "seed %d, after:%n%s%n  expected: %s%n  actual:   %s%n"
                  .formatted(
                      seed, String.join("\n", script.subList(0, index + 1)), expected, actual));
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void suspendedKeyDerivesAPathAgainOnlyWithoutOrphans() throws SQLException {
    String derivation = "ALTER TABLE leaves SET (clustering_path = leaves_stem_fkey)";
    executeSql(
        "CREATE TABLE stems (id int PRIMARY KEY, height int); CREATE TABLE leaves (id int, stem int NOT NULL REFERENCES stems)",
        "INSERT INTO stems VALUES (1, 5); ALTER TABLE leaves DISABLE TRIGGER ALL; INSERT INTO leaves VALUES (1, 1), (2, 2)");
    assertSqlState("22023", derivation);
    executeSql("ALTER TABLE leaves ENABLE TRIGGER ALL");
    assertSqlState("23503", derivation);

    executeSql(
        "ALTER TABLE stems SET (clustering_path = 'height')",
        "ALTER TABLE leaves ADD PRIMARY KEY (id)");
    assertThat(executeSql("SELECT id FROM leaves WHERE stem = 2")).containsExactly("2");

    executeSql("INSERT INTO stems VALUES (2, 3)", derivation);
    assertSqlState("23503", "DELETE FROM stems WHERE id = 2");
    executeSql("DROP TABLE leaves, stems");
  }

  /** Its 45,000 lines are three batches, and more keys than a transaction tracks as assumptions. */
  @Test
  void copyChecksForeignKeysAfterItsLastBatch() {
    String copy =
        IntStream.rangeClosed(1, 45_000)
            .mapToObj(id -> "%040d<TAB>%040d<LF>".formatted(id, 45_001 - id))
            .collect(Collectors.joining("", "COPY links FROM STDIN <<< ", ""));
    String storedKey = "%040d".formatted(20_000);
    for (String request :
        List.of(
            "CREATE TABLE links (id text PRIMARY KEY, next text REFERENCES links); CREATE INDEX ON links (next)",
            copy + "x<TAB>y<LF>",
            "INSERT INTO links VALUES ('%s')".formatted(storedKey),
            copy + "x<TAB>y<LF>",
            "DELETE FROM links",
            copy,
            "DROP TABLE links")) {
      assertThat(runWithoutDetail(muro, request)).isEqualTo(runWithoutDetail(postgres, request));
    }
  }

  @Test
  void indexMatchesTheSpellingsOfBothServers() {
    List<String> targets =
        List.of(
            "(lower(v))",
            "(v, (b % 2), (i + b))",
            "((n * i), (d + 1))",
            "(left(v, 2))",
            "((c || v))",
            "(coalesce(v, ''))",
            "(i) WHERE v = 'open' AND d > 0 AND n > 1 AND b < 3 AND c = 'x'",
            "(i) WHERE v IN ('a', 'b') AND c IN ('a', 'b') AND b IN (1, 2) AND n IN (1, 2.5)",
            "(i) WHERE v NOT IN ('a', 'b') AND b NOT IN (1, 2)",
            "(i) WHERE b NOT BETWEEN 1 AND 5 OR i BETWEEN 1 AND 5",
            "(i) WHERE v LIKE 'a%' AND v NOT LIKE 'ab%' AND v IS NOT NULL",
            "(i) WHERE f IS TRUE AND v IS DISTINCT FROM 'a' AND nullif(i, 1) > 0 AND CASE b WHEN 1 THEN f END",
            "(i) WHERE (i, b) > (1, 2)",
            "(i) WHERE t > '2027-01-01'");
    String table =
        "CREATE DOMAIN amount AS int; CREATE TABLE spelled (i int, b bigint, n numeric(9, 2), d amount, v varchar(9), c char(3), f bool, t timestamptz)";
    assertThat(SqlScript.compareServers(List.of(table), postgres, muro)).isEmpty();
    List<String> failures = new ArrayList<>();
    for (String target : targets) {
      for (SqlClient printer : List.of(postgres, muro)) {
        String definition =
            printer
                .runRequest(
                    "CREATE UNIQUE INDEX spelling ON spelled "
                        + target
                        + "; SELECT pg_get_indexdef('spelling'::regclass); DROP INDEX spelling")
                .replaceFirst("(?s).*?\\[(CREATE.*)]; SELECT 1.*", "$1")
                .replace("<LF>", " ");
        String answer =
            muro.runRequest(
                definition
                    + "; INSERT INTO spelled VALUES (NULL) ON CONFLICT "
                    + target
                    + " DO NOTHING; DROP INDEX spelling; DELETE FROM spelled");
        if (answer.contains("error")) {
          failures.add(definition + " -> " + answer);
        }
      }
    }
    assertThat(
            SqlScript.compareServers(
                List.of("DROP TABLE spelled; DROP DOMAIN amount"), postgres, muro))
        .isEmpty();
    assertThat(failures).isEmpty();
  }

  @Test
  void acceptsTheOidOfADomainOrCompositeTypeForAParameter() throws SQLException {
    executeSql(
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE span AS (low int, high int)");
    try (PreparedStatement query = connection.prepareStatement("SELECT ? + (?).high")) {
      query.setObject(1, createObject("positive", "3"));
      query.setObject(2, createObject("span", "(1,4)"));
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo("positive");
      try (ResultSet result = query.executeQuery()) {
        assertThat(result.next() ? result.getInt(1) : 0).isEqualTo(7);
      }

      query.setObject(1, createObject("positive", "0"));
      assertThatThrownBy(query::executeQuery).hasFieldOrPropertyWithValue("SQLState", "23514");
    }
    executeSql("DROP DOMAIN positive; DROP TYPE span");
  }

  private static PGobject createObject(String typeName, String text) throws SQLException {
    PGobject object = new PGobject();
    object.setType(typeName);
    object.setValue(text);
    return object;
  }

  @Test
  void seeksInvertedIndexes() throws SQLException {
    executeSql(
        "CREATE EXTENSION pg_trgm",
        "CREATE TABLE memos AS SELECT md5(i::text) title, jsonb_build_object('n', i) body, ARRAY[i] tags FROM generate_series(1, 1000) i",
        "CREATE INDEX terms ON memos USING gin (title gin_trgm_ops, body, tags)",
        "ANALYZE memos");
    for (String condition :
        List.of("title ILIKE '%C4CA4%'", "body @> '{\"n\": 1}'", "tags @> '{1}'")) {
      assertThat(executeSql("EXPLAIN SELECT tags FROM memos WHERE " + condition))
          .anyMatch(line -> line.contains("using terms key"));
      assertThat(executeSql("SELECT tags FROM memos WHERE " + condition)).containsExactly("{1}");
    }
    executeSql("DROP TABLE memos", "DROP EXTENSION pg_trgm");
  }

  /**
   * Keeps the detail if {@code request} writes one row, and a table's first violation is that
   * row's.
   */
  private static String runWithCertainDetail(SqlClient client, String request) {
    boolean writesOneRow =
        !request.contains("; ")
            && request.matches(
                "INSERT INTO [^(]*\\([^)]*\\) VALUES \\([^)]*\\)( [^(,].*)?|COPY .*|(UPDATE|DELETE) .* WHERE id = \\d+( RETURNING .*)?");
    String answer = client.runRequest(request);
    // A cascade from that row can violate a constraint in several children.
    String table = request.replaceFirst("(INSERT INTO|COPY|UPDATE|DELETE FROM) (\\w+).*", "$2");
    return writesOneRow && answer.contains(" table=" + table + " ")
        ? answer
        : answer.replaceFirst(" detail=.*", "");
  }

  /** A violation's detail names one of several rows, by their physical order. */
  private static String runWithoutDetail(SqlClient client, String request) {
    return client.runRequest(request).replaceFirst(" detail=.*", "");
  }
}
