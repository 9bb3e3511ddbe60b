package dev.muro.exec.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeLoadsTest {
  @Test
  void stalledNodeIsBusyAlthoughItReportsNoLoad() {
    List<NodeId> nodes = ClusterTopology.createUniform(3, 1).getNodeIds();
    NodeLoads loads = new NodeLoads();

    loads.recordStall(nodes.getFirst());
    nodes.forEach(node -> loads.recordLoad(node, 0));

    assertThat(NodeLoads.removeBusyNodes(nodes, node -> loads.getLoad(node, 0)))
        .isEqualTo(nodes.subList(1, 3));
  }
}
