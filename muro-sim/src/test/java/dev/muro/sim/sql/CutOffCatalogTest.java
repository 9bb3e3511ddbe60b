package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutOffCatalogTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void cutOffSiteDoesNotDenyATableThatItsCacheLacks() {
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    cluster.getSimulation().getNetwork().partition(cluster.listSiteNodes(4));
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY)");

    assertThatThrownBy(() -> cluster.runStatement(4, "SELECT id FROM items"))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }

  /** The system group's leader still has its lease, so it could answer from its own copy. */
  @Test
  void siteThatWasJustCutOffDoesNotConfirmASchemaChangeWithoutEffect() {
    String createIndex = "CREATE INDEX IF NOT EXISTS by_amount ON items (amount)";
    cluster.runStatement(0, "CREATE TABLE items (id int PRIMARY KEY, amount int)");
    cluster.runStatement(0, createIndex);
    GroupAdmin admin = cluster.getFirstNode().getData().replicas().getAdmin();
    List<NodeId> siteNodes = cluster.listSiteNodes(0);
    cluster.await(admin.transferLeader(GroupDescriptor.SYSTEM_GROUP, siteNodes.getFirst()));
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    cluster.runStatement(0, createIndex);
    cluster.getSimulation().getNetwork().partition(siteNodes);

    assertThatThrownBy(() -> cluster.runStatement(0, createIndex))
        .isInstanceOfSatisfying(
            MuroException.class,
            e ->
                assertThat(e.getSqlState())
                    .isIn(SqlState.CANNOT_CONNECT_NOW, SqlState.STATEMENT_COMPLETION_UNKNOWN));
  }
}
