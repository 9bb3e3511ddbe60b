package dev.muro.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.MemberState;
import dev.muro.common.NodeId;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerGridTest {
  @Test
  void largeClustersBoundTheNeighborCount() {
    assertThat(new PeerGrid(ClusterTopology.createUniform(41, 3), new NodeId(5)).getNeighbors())
        .hasSize(122);
    assertThat(new PeerGrid(ClusterTopology.createUniform(41, 24), new NodeId(5)).getNeighbors())
        .hasSize(40 * 3 + 23);
  }

  @Test
  void neighborsAreMutualAndCoverEverySiteOfAnySize() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 20; round++) {
      ClusterTopology topology =
          new ClusterTopology(
              ClusterTopology.createUniform(5, 9).getNodes().stream()
                  .filter(node -> random.nextInt(5) <= node.site().value())
                  .toList());
      assertMutualNeighbors(topology);
      for (NodeId node : topology.getNodeIds()) {
        if ((node.value() + round) % 3 == 0) {
          topology.update(topology.getMembership().withState(node, MemberState.REMOVED));
        }
      }
      assertMutualNeighbors(topology);
    }
  }

  private static void assertMutualNeighbors(ClusterTopology topology) {
    List<PeerGrid> grids =
        topology.getNodeIds().stream().map(node -> new PeerGrid(topology, node, 4)).toList();
    for (PeerGrid grid : grids) {
      assertThat(grid.getColumn()).contains(grid.getSelf()).doesNotHaveDuplicates();
      assertThat(grid.getColumn()).map(topology::getSiteOf).containsAll(topology.getSites());
      assertThat(grids)
          .filteredOn(other -> other.getNeighbors().contains(grid.getSelf()))
          .map(PeerGrid::getSelf)
          .containsExactlyElementsOf(grid.getNeighbors());
    }
  }
}
