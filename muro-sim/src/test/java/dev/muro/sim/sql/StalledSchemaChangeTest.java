package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A schema change that meets a lost majority must not delay the statements of other groups. */
class StalledSchemaChangeTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void healthyGroupIsNotFencedWhileAnotherHasNoMajority() {
    cluster.await(submitStatement("CREATE TABLE items (id int PRIMARY KEY, amount int)"));
    cluster.await(submitStatement("INSERT INTO items VALUES (1, 0), (100, 0)"));
    moveUpperRows(Stream.of(0, 3, 4).map(this::getFirstNodeId).toList());
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    cluster.getSimulation().getNetwork().partition(List.of(getFirstNodeId(3), getFirstNodeId(4)));

    var change = submitStatement("CREATE INDEX ON items (amount)");
    cluster.getSimulation().runFor(Duration.ofMillis(300));
    cluster.await(submitStatement("UPDATE items SET amount = 1 WHERE id = 1"));

    assertThat(change).isNotDone();
    assertThatThrownBy(() -> cluster.await(change))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }

  @Test
  void changeIsRefusedWhileAStalledRewriteHoldsItsTable() {
    cluster.await(submitStatement("CREATE TABLE items (id int PRIMARY KEY, amount int)"));
    cluster.await(submitStatement("INSERT INTO items VALUES (1, 0), (100, 0)"));
    moveUpperRows(Stream.of(0, 3, 4).map(this::getFirstNodeId).toList());
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    var _ = submitStatement("CREATE INDEX ON items (amount)");
    while (!cluster.getFirstNode().getCatalog().getTable("items").isBeingRewritten()) {
      cluster.getSimulation().runFor(Duration.ofMillis(5));
    }
    cluster.getSimulation().getNetwork().partition(List.of(getFirstNodeId(3), getFirstNodeId(4)));

    var change = submitStatement("CREATE INDEX ON items (amount, id)");
    cluster.getSimulation().runFor(Duration.ofSeconds(5));

    assertThat(change).isDone();
    assertThatThrownBy(() -> cluster.await(change))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }

  private void moveUpperRows(List<NodeId> voters) {
    SqlNode node = cluster.getFirstNode();
    Span span =
        StorageKeys.createSpan(
            node.getCatalog().getTable("items").id(),
            new Span(KeyCodec.encode(100L), KeyCodec.encode(200L)));
    GroupAdmin admin = node.getData().replicas().getAdmin();
    var split =
        admin.split(GroupDescriptor.INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, List.of(span));
    GroupId group = cluster.await(split).newGroup().groupId();
    cluster.await(admin.changeReplicas(group, GroupAdmin.ANY_GENERATION, voters));
  }

  private NodeId getFirstNodeId(int site) {
    return cluster.listSiteNodes(site).getFirst();
  }

  private CompletableFuture<SqlSession.Result> submitStatement(String sql) {
    return cluster.getFirstNode().submitTask(node -> SqlSession.runTransaction(node, false, sql));
  }
}
