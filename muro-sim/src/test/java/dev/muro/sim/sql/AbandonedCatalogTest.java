package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Site 3 has no replica, and keeps the catalog of schema changes that a forced recovery abandons.
 */
class AbandonedCatalogTest {
  private final SqlCluster cluster =
      new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(4, 1));

  @Test
  void nodeWithoutReplicasFollowsTheRecoveredCatalog() {
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY, iban text)");
    cluster.runStatement(0, "INSERT INTO accounts VALUES (1, 'NL01')");
    runForSeconds(3);
    cluster.crashNode(cluster.listSiteNodes(2).getFirst());
    cluster.runStatement(0, "CREATE TABLE notes (id int PRIMARY KEY, body text)");
    for (int index = 0; index < 8; index++) {
      cluster.runStatement(0, "CREATE TABLE drafts" + index + " (id int PRIMARY KEY)");
    }
    runForSeconds(1);
    for (int site = 0; site < 2; site++) {
      NodeId node = cluster.listSiteNodes(site).getFirst();
      cluster.crashNode(node);
      cluster.getSimulation().getNode(node).wipe();
    }
    cluster.startStoppedNodes();
    runForSeconds(20);
    cluster.listRunningNodes().forEach(node -> node.getData().replicas().forceRecovery());
    runForSeconds(10);

    cluster.runStatement(0, "CREATE TABLE payments (id int PRIMARY KEY, payee text)");
    cluster.runStatement(0, "CREATE UNIQUE INDEX ON accounts (iban)");

    assertThatThrownBy(() -> cluster.runStatement(3, "INSERT INTO notes VALUES (7, 'a note')"))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(() -> cluster.runStatement(3, "INSERT INTO accounts VALUES (3, 'NL01')"))
        .hasMessageContaining("unique");
    assertThat(cluster.runStatement(3, "SELECT * FROM payments").rows()).isEmpty();
  }

  private void runForSeconds(int seconds) {
    cluster.getSimulation().runFor(Duration.ofSeconds(seconds));
  }
}
