package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.muro.server.membership.MembershipProtocol;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Until an upgrade is finalized, the cluster stores only what the previous release can read. */
class UnfinalizedUpgradeTest {
  @TempDir Path directory;

  @Test
  void domainNeedsFinalizedUpgrade() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 1, 8);
        Connection connection = cluster.connect(0)) {
      String definition = "CREATE DOMAIN amount AS int CHECK (VALUE > 0)";

      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> executeSql(connection, definition))
          .withMessageContaining("--finalize")
          .matches(error -> error.getSQLState().equals("55000"));
      executeSql(connection, "CREATE TABLE payments (id int)");

      MembershipProtocol.finalizeUpgrade(cluster.openSession());
      assertThat(executeSql(connection, definition, "SELECT 5::amount")).containsExactly("5");
    }
  }
}
