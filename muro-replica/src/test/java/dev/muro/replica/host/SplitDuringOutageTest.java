package dev.muro.replica.host;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.replica.GroupDescriptor.INITIAL_USER_GROUP;
import static dev.muro.replica.host.SimulatedCluster.getRegion;
import static dev.muro.replica.host.SimulatedCluster.toNodeIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SplitDuringOutageTest {
  /** The allocator rebuilds a large group this way. */
  @Test
  void groupThatIsSplitUnderARecoveryTokenReplacesItsLostVoter() {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    GroupAdmin admin = cluster.getAdmin(1);
    cluster.runForSeconds(3);
    cluster.crashNode(3);
    cluster.runForSeconds(30);

    GroupId child =
        cluster
            .await(admin.split(INITIAL_USER_GROUP, 0, List.of(getRegion(0))))
            .newGroup()
            .groupId();
    GroupDescriptor moved =
        cluster.await(admin.changeReplicas(child, ANY_GENERATION, toNodeIds(1, 2, 4))).descriptor();

    assertThat(moved.voters()).isEqualTo(toNodeIds(1, 2, 4));
    cluster.startStoppedNodes();
    cluster.checkConvergence();
  }
}
