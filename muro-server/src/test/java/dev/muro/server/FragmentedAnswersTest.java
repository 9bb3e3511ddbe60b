package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays the answers recorded from PostgreSQL while the tables' column groups and slices keep
 * changing.
 */
class FragmentedAnswersTest extends ClusterTestBase {
  private static final int REQUESTS_PER_LAYOUT = 12;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "constraints",
        "subqueries",
        "alter-table",
        "drop-primary-key",
        "check-routines",
        "random-1"
      })
  void replaysScript(String name) throws Exception {
    RandomLayouts layouts =
        new RandomLayouts(
            cluster.getNode(3), connection, new Random(Long.getLong("muro.layoutSeed", 1)));
    List<String> script =
        RecordedAnswersTest.readResource(name + ".script")
            .lines()
            .filter(line -> !line.isBlank() && !line.startsWith("#"))
            .toList();
    boolean inTransaction = false;
    try (SqlClient client = cluster.connectClient(3)) {
      for (int index = 0; index < script.size(); index += 2) {
        assertThat(SqlScript.findDifferences(script.subList(index, index + 2), client)).isEmpty();
        String request = script.get(index);
        inTransaction =
            !request.matches(".*(COMMIT|ROLLBACK)") && (inTransaction || request.contains("BEGIN"));
        if (!inTransaction && layouts.random().nextInt(REQUESTS_PER_LAYOUT) == 0) {
          layouts.fragmentRandomTable();
        }
      }
    }
    assertThat(executeSql("SELECT * FROM muro.rewrites WHERE phase <> 'finished'")).isEmpty();
  }
}
