package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.RoutineScriptGenerator;
import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the rows, tags, notices, errors and sequences of random transactions with PostgreSQL's.
 */
class RandomRoutineTest extends ClusterTestBase {
  private static final long FIRST_SEED = Long.getLong("muro.seed", 21);
  private static final int SEED_COUNT = Integer.getInteger("muro.seedCount", 12);
  private static final int TRANSACTION_COUNT = 40;
  private static final List<String> LAYOUTS =
      List.of(
          "SELECT 1",
          "ALTER TABLE accounts SET (column_groups = 'status')",
          "ALTER TABLE entries SET (slice_column = 'amount', slice_bounds = '5')",
          "ALTER TABLE entries SET (clustering_path = '')");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithAndWithoutDeferralAndReplays(boolean usesSessionObjects) throws Exception {
    List<String> differences = new ArrayList<>();
    try (PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      for (long seed = FIRST_SEED;
          seed < FIRST_SEED + (usesSessionObjects ? Math.ceilDiv(SEED_COUNT, 3) : SEED_COUNT);
          seed++) {
        List<String> script =
            new RoutineScriptGenerator(seed, usesSessionObjects).generateScript(TRANSACTION_COUNT);
        int schemaSize = RoutineScriptGenerator.SCHEMA.size();
        assertThat(SqlScript.compareServers(script.subList(0, schemaSize), postgres, muro))
            .isEmpty();
        executeSql(LAYOUTS.get(Math.floorMod(seed, LAYOUTS.size())));
        List<String> found =
            SqlScript.compareServers(script.subList(schemaSize, script.size()), postgres, muro);
        if (!found.isEmpty()) {
          Path file = Files.write(Path.of("target", "routine-script-" + seed + ".sql"), script);
          differences.add(file + ", " + found.getFirst());
        }
      }
    }
    assertThat(differences).isEmpty();
  }
}
