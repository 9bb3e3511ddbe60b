package dev.muro.replica.host;

import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 4 becomes a voter while it is cut off, and returns after another voter was lost. */
final class ReturnedAbsentVoterTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 4);

  @BeforeEach
  void loseAnotherVoter() {
    cluster.getSimulation().getNetwork().partition(toNodeIds(4));
    cluster.runForSeconds(3);
    cluster.await(
        cluster
            .getAdmin(1)
            .changeReplicas(INITIAL_USER_GROUP, 0, toNodeIds(1, 2, 4), toNodeIds(4)));
    cluster.runForSeconds(1);
    cluster.crashNode(2);
    cluster.getSimulation().getNetwork().heal();
    cluster.runForSeconds(20);
  }

  @Test
  @ExpectedFailure(bug = "absent-voter-never-counts", message = "service with two of three voters")
  void groupServes() {
    assertGroupServes();
  }

  /** The cluster's client fails on any lost increment. */
  @Test
  void forcedRecoveryLosesNothing() {
    cluster.getManager(4).forceRecovery();
    cluster.runForSeconds(10);

    assertGroupServes();
  }

  private void assertGroupServes() {
    assertThat(cluster.isServed(SimulatedCluster.getRegion(0).start()))
        .as("service with two of three voters")
        .isTrue();
  }
}
