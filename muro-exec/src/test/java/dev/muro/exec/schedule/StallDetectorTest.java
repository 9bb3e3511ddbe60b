package dev.muro.exec.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private static final long TICK_NANOS = 40_000_000;
  private static final List<NodeId> NODES = ClusterTopology.createUniform(5, 1).getNodeIds();

  private StallDetector detector = new StallDetector(NODES, NODES.size());
  private long elapsedNanos;

  @Test
  void findsANodeWithATenthOfTheTimeWithinFourTicks() {
    assertThat(runTicks(6, 0.5, 1)).isEmpty();
    assertThat(runTicks(4, 0.1, 1)).containsExactly(NODES.getFirst());
  }

  @Test
  void ignoresALateStartAndASlowdownOfAllNodes() {
    assertThat(runTicks(3, 0, 1)).isEmpty();
    assertThat(runTicks(20, 0.1, 0.1)).isEmpty();
    assertThat(runTicks(20, 0, 0)).isEmpty();
  }

  @Test
  void aLongQueryToleratesALongerPause() {
    assertThat(runTicks(250, 1, 1)).isEmpty();
    assertThat(runTicks(25, 0, 1)).isEmpty();
    assertThat(runTicks(25, 0, 1)).containsExactly(NODES.getFirst());
  }

  @Test
  void aQueryOnManyNodesToleratesALongerPause() {
    detector = new StallDetector(NODES, 82);
    assertThat(runTicks(20, 1, 1)).isEmpty();
    assertThat(runTicks(12, 0, 1)).isEmpty();
    assertThat(runTicks(8, 0, 1)).containsExactly(NODES.getFirst());
  }

  /** Returns the nodes that were stalled at any tick. */
  private Set<NodeId> runTicks(int tickCount, double firstNodeShare, double otherNodeShare) {
    Set<NodeId> stalledNodes = new HashSet<>();
    for (int tick = 0; tick < tickCount; tick++) {
      for (NodeId node : NODES) {
        detector.recordAvailability(
            node,
            (long)
                (TICK_NANOS * (node.equals(NODES.getFirst()) ? firstNodeShare : otherNodeShare)));
      }
      elapsedNanos += TICK_NANOS;
      stalledNodes.addAll(detector.findStalledNodes(elapsedNanos));
    }
    return stalledNodes;
  }
}
