package dev.muro.replica.host;

import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.NodeId;
import dev.muro.replica.GroupRoute;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nodes 1 and 2 are forced without node 3, and then nodes 2 and 3 without node 1. The seed decides
 * which recovery has the higher term.
 */
final class DivergentForkTest {

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 8);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyTheNodeOfTheEarlierRecoveryReportsItsCopy(long seed) {
    SimulatedCluster cluster = forceTwice(seed);

    cluster.getSimulation().getNetwork().heal();

    assertThatThrownBy(() -> cluster.runForSeconds(10))
        .rootCause()
        .hasMessageContaining("the copy on " + new NodeId(1) + " ");
    cluster.wipeNode(1);
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void routesNameTheLeaderOfTheLaterRecovery(long seed) {
    SimulatedCluster cluster = forceTwice(seed);

    GroupRoute route =
        cluster.getManager(6).getDirectory().getLayout().findGroup(INITIAL_USER_GROUP);

    assertThat(route.leaderTerm())
        .isEqualTo(cluster.getManager(3).findReplica(INITIAL_USER_GROUP).getTerm());
  }

  private static SimulatedCluster forceTwice(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 6);
    cluster.runForSeconds(3);
    forceBesideWipedNode(cluster, 1, 3);
    forceBesideWipedNode(cluster, 3, 1);
    return cluster;
  }

  private static void forceBesideWipedNode(
      SimulatedCluster cluster, int restartedNode, int absentNode) {
    cluster.getSimulation().getNetwork().heal();
    cluster.getSimulation().getNetwork().partition(toNodeIds(absentNode));
    cluster.wipeNode(2);
    cluster.crashNode(restartedNode);
    cluster.startStoppedNodes();
    cluster.runForSeconds(15);
    cluster.acceptDataLoss();
    cluster.getManager(2).forceRecovery();
    cluster.getManager(restartedNode).forceRecovery();
    cluster.runForSeconds(15);
    assertThat(cluster.getAcknowledgedCount()).isPositive();
  }
}
