package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens data in which release 0.3.0 has left orphans, and records that drop live key spaces. */
@Timeout(120)
class DamagedSchemaTest {
  private static final int UNDONE_KEY_SPACE_COUNT = 6;

  private TestCluster cluster;
  private Connection connection;

  @BeforeEach
  void openReleasedData(@TempDir Path directory) throws Exception {
    ReleasedData.extractArchive("damaged-schema", directory);
    cluster = TestCluster.upgradeRelease(directory, 1);
    connection = cluster.connect(0);
  }

  @AfterEach
  void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void droppedKeySpacesAreNeitherClearedInUseNorAllocatedAgain() throws Exception {
    int endId =
        cluster.getNode(0).getCatalog().getTable("payments").id() + 1 + UNDONE_KEY_SPACE_COUNT;
    // The record that names the key space of payments is processed before the one that raises this.
    boolean isCollected = false;
    while (!isCollected) {
      Thread.sleep(50);
      isCollected = cluster.getNode(0).getCatalog().nextKeySpaceId() >= endId;
      assertThat(executeSql(connection, "SELECT count(*) FROM payments")).containsExactly("100");
    }
  }

  @Test
  void foreignKeyWithoutAnIndexIsEnforced() throws SQLException {
    executeSql(connection, "INSERT INTO holds VALUES (1, 7)");
    assertThatThrownBy(() -> executeSql(connection, "INSERT INTO holds VALUES (2, 7)"))
        .hasFieldOrPropertyWithValue("SQLState", "23503");
  }

  @Test
  void storedFunctionFollowsItsResultTable() throws SQLException {
    assertThat(
            executeSql(
                connection,
                "ALTER TABLE accounts ADD tier int DEFAULT 5",
                "SELECT * FROM list_accounts() WHERE id = 1"))
        .containsExactly("1|5");
  }

  @Test
  void rewriteFailsUntilOrphansHaveAParent() throws SQLException {
    assertThat(
            executeSql(
                connection,
                "SELECT id FROM postings p WHERE account_id IS NOT NULL AND NOT EXISTS (SELECT FROM accounts a WHERE a.id = p.account_id)"))
        .containsExactlyInAnyOrder("4", "14", "24");
    String rewrite = "ALTER TABLE postings SET (clustering_path = postings_account_id_fkey)";
    for (String sql : List.of(rewrite, rewrite + "; SELECT 1")) {
      assertThatThrownBy(() -> executeSql(connection, sql))
          .hasMessageContaining("Key (account_id)=(4) is not present in table \"accounts\"");
    }
    assertThat(
            executeSql(
                connection,
                "INSERT INTO accounts VALUES (4)",
                rewrite,
                "SELECT count(*) FROM postings"))
        .containsExactly("30");
  }
}
