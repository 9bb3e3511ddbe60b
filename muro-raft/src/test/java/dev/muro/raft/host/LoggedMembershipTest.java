package dev.muro.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.common.VersionRange;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoggedMembershipTest {
  private static final NodeId JOINED = new NodeId(2);
  private final Simulation simulation = new Simulation(1, ClusterTopology.createUniform(1, 1));
  private final SimulatedNode node = simulation.getNode(new NodeId(1));
  private final Membership founders = ClusterTopology.createUniform(1, 1).getMembership();

  @Test
  void restartRestoresAMemberThatTheStoreHadNotFlushed() {
    restartWith(founders)
        .update(
            founders.withNewMember(
                "north-1",
                "north",
                new NodeAddress("127.0.0.1", 1),
                Bytes.EMPTY,
                VersionRange.UNKNOWN));
    simulation.runFor(Duration.ofMillis(100));

    assertThat(restartWith(founders).findMember(JOINED)).isNotNull();
    assertThat(restartWith(founders.createSuccessor(7, List.of())).findMember(JOINED))
        .as("a predecessor's member")
        .isNull();
  }

  private ClusterTopology restartWith(Membership cached) {
    ClusterTopology topology = new ClusterTopology(cached);
    node.crash();
    node.start(
        (environment, transport) ->
            new MultiRaft(environment, topology, transport, RaftOptions.DEFAULT));
    return topology;
  }
}
