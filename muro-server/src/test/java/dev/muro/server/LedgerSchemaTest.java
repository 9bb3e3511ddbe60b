package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.CascadeScriptGenerator;
import dev.muro.server.differential.LedgerScriptGenerator;
import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
                "actions,triggers,rows,migrations,indexes,types,domains,merge,schemas,owners,event-order,privileges")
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
          assertThat(runWithoutDetail(muro, request))
              .as("seed %d, after:%n%s%n", seed, String.join("\n", script.subList(0, index + 1)))
              .isEqualTo(runWithoutDetail(postgres, request));
        }
      }
    }
  }

  @Test
  void agreesOnRandomCascadesWithTriggersAndRoles() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + 10L * SEED_COUNT; seed++) {
      List<String> script = new CascadeScriptGenerator(seed).generateScript();
      for (int index = 0; index < script.size(); index++) {

        assertThat(runWithoutDetail(muro, script.get(index)))
            .as("seed %d, after:%n%s%n", seed, String.join("\n", script.subList(0, index + 1)))
            .isEqualTo(runWithoutDetail(postgres, script.get(index)));
      }
    }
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

  /** A violation's detail names one of several rows, by their physical order. */
  private static String runWithoutDetail(SqlClient client, String request) {
    return client.runRequest(request).replaceFirst(" detail=.*", "");
  }
}
