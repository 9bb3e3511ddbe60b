package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An open transaction has loaded a new table with three allowed sites. */
class UncommittedConstraintTest {
  private final ClusterTopology topology = ClusterTopology.createUniform(5, 1);
  private final SqlCluster cluster = new SqlCluster(1, StagingLimits.DEFAULT, topology);
  private final List<NodeId> nodes = topology.getNodeIds();
  private final List<NodeId> allowedNodes = nodes.subList(1, 4);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairWaitsForTheEndOfTheTransaction(boolean crashesGateway) {
    EngineTransaction load = beginLoad();

    cluster.crashNode(allowedNodes.getLast());
    cluster.getSimulation().runFor(Duration.ofSeconds(150));

    assertThat(listLoadVoters()).as("voters during the load").isEqualTo(allowedNodes);
    if (crashesGateway) {
      cluster.setDisabledNodes(List.of(allowedNodes.getLast()));
      cluster.crashNode(nodes.getLast());
      cluster.startStoppedNodes();
    } else {
      cluster.await(
          cluster.submitTask(
              4,
              _ -> {
                load.rollback();
                return true;
              }));
    }
    cluster
        .getSimulation()
        .runUntil(
            () -> !listLoadVoters().contains(allowedNodes.getLast()),
            Duration.ofSeconds(crashesGateway ? 120 : 40));
  }

  @Test
  void sharedGroupIsNeitherSplitNorMovedToAForbiddenSite() {
    cluster.runStatement(0, "CREATE TABLE rates (id int PRIMARY KEY)");
    cluster.runStatement(0, "CALL muro.move_group(2, 'r01', 'r01,r02,r03')");
    cluster.runStatement(0, "CALL muro.resume_allocator()");
    EngineTransaction load = beginLoad();
    cluster.getSimulation().runFor(Duration.ofSeconds(90));

    assertThatThrownBy(
            () -> cluster.runStatement(0, "CALL muro.move_group(2, 'r01', 'hq,r01,r02')"))
        .hasMessageContaining("forbids site hq");
    cluster.await(
        cluster.submitTask(
            4,
            _ -> {
              load.commit();
              return true;
            }));
    assertThat(listLoadVoters()).isEqualTo(allowedNodes);
  }

  private EngineTransaction beginLoad() {
    String creation =
        "CREATE TABLE vault (id bigint PRIMARY KEY, secret text, CONSTRAINT muro_placement CHECK ('min_copies=3 allowed_sites=%s'::text IS NOT NULL))"
            .formatted(
                String.join(
                    ",",
                    allowedNodes.stream().map(node -> topology.getNode(node).siteName()).toList()));
    return cluster.await(
        cluster.submitTask(
            4, node -> SqlSession.beginLoad(node, creation, "COPY vault FROM STDIN", 100)));
  }

  private List<NodeId> listLoadVoters() {
    return cluster
        .getFirstNode()
        .getData()
        .replicas()
        .getDirectory()
        .getLayout()
        .locateKey(StorageKeys.createSpan(Catalog.FIRST_RESERVED_KEY_SPACE).start())
        .descriptor()
        .voters()
        .stream()
        .sorted()
        .toList();
  }
}
