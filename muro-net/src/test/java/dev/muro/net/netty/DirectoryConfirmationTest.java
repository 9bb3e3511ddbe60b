package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.net.netty.DirectoryConfirmation.Report;
import dev.muro.net.netty.DirectoryConfirmation.State;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class DirectoryConfirmationTest {

  private static final PeerGrid GRID =
      new PeerGrid(ClusterTopology.createUniform(3, 1), new NodeId(1));

  @Test
  void confirmationUnderOtherAuthoritiesIsNotAdopted() {
    DirectoryConfirmation confirmation = createConfirmation(State.CONFIRMED);
    confirmation.admitPeer(new NodeId(2), new Report(State.ALL_CONFIRMED, 1, true), GRID);

    assertThat(confirmation.admitPeer(new NodeId(3), new Report(State.UNCONFIRMED, 2, false), GRID))
        .isTrue();
  }

  @Test
  void dataOfAnEarlierReleaseIsRefusedOnceAllNodesAreConfirmed() {
    DirectoryConfirmation confirmation = createConfirmation(State.CONFIRMED);
    Report confirmed = new Report(State.CONFIRMED, 0, false);
    Report earlierRelease = new Report(State.UNCONFIRMED, 0, false);
    assertThat(confirmation.admitPeer(new NodeId(2), confirmed, GRID)).isTrue();
    assertThat(confirmation.admitPeer(new NodeId(3), earlierRelease, GRID)).isTrue();
    assertThat(confirmation.admitPeer(new NodeId(3), confirmed, GRID)).isTrue();

    assertThat(confirmation.admitPeer(new NodeId(3), earlierRelease, GRID)).isFalse();
  }

  @Test
  void nodesWithoutAFullMeshLearnWhenAllAreConfirmed() {
    ClusterTopology topology = ClusterTopology.createUniform(3, 6);
    Map<NodeId, DirectoryConfirmation> nodes = new TreeMap<>();
    topology.getNodeIds().forEach(node -> nodes.put(node, createConfirmation(State.CONFIRMED)));
    nodes.put(new NodeId(1), createConfirmation(State.UNCONFIRMED));
    assertThat(exchangeReports(topology, nodes)).doesNotContain(State.ALL_CONFIRMED);

    nodes.put(new NodeId(1), createConfirmation(State.CONFIRMED));
    assertThat(exchangeReports(topology, nodes)).containsOnly(State.ALL_CONFIRMED);

    PeerGrid grid = new PeerGrid(topology, new NodeId(1), /* maxColumnSize= */ 6);
    Report earlierRelease = new Report(State.UNCONFIRMED, 0, false);
    assertThat(nodes.get(grid.getSelf()).admitPeer(new NodeId(2), earlierRelease, grid)).isFalse();
  }

  private static List<State> exchangeReports(
      ClusterTopology topology, Map<NodeId, DirectoryConfirmation> nodes) {
    for (int round = 0; round < 3; round++) {
      nodes.forEach(
          (node, confirmation) -> {
            PeerGrid grid = new PeerGrid(topology, node, /* maxColumnSize= */ 6);
            grid.getNeighbors()
                .forEach(peer -> confirmation.admitPeer(peer, nodes.get(peer).getReport(), grid));
          });
    }
    return nodes.values().stream().map(confirmation -> confirmation.getReport().state()).toList();
  }

  private static DirectoryConfirmation createConfirmation(State state) {
    return new DirectoryConfirmation(state, 0, () -> {}, () -> {});
  }

  @Test
  void refusalsFromMostSitesAreReportedOnce() {
    ClusterTopology topology = ClusterTopology.createUniform(3, 3);
    AtomicInteger reportCount = new AtomicInteger();
    DirectoryConfirmation confirmation =
        new DirectoryConfirmation(State.UNCONFIRMED, 0, () -> {}, reportCount::incrementAndGet);

    for (int siteIndex = 0; siteIndex < 3; siteIndex++) {
      NodeId peer =
          topology.getNodesOf(topology.getSites().stream().toList().get(siteIndex)).getFirst();
      assertThat(
              confirmation.admitPeer(
                  peer,
                  new Report(State.ALL_CONFIRMED, 0, true),
                  new PeerGrid(topology, new NodeId(2))))
          .isFalse();
      assertThat(reportCount).hasValue(Math.min(siteIndex, 1));
    }
  }
}
