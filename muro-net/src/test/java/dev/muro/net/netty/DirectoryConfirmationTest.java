package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.netty.DirectoryConfirmation.State;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class DirectoryConfirmationTest {

  @Test
  void refusalsFromMostSitesAreReportedOnce() {
    ClusterTopology topology = ClusterTopology.createUniform(3, 3);
    AtomicInteger reportCount = new AtomicInteger();
    DirectoryConfirmation confirmation =
        new DirectoryConfirmation(State.UNCONFIRMED, () -> {}, reportCount::incrementAndGet);

    for (int siteIndex = 0; siteIndex < 3; siteIndex++) {
      NodeId peer =
          topology.getNodesOf(topology.getSites().stream().toList().get(siteIndex)).getFirst();
      assertThat(confirmation.admitPeer(peer, State.ALL_CONFIRMED, topology)).isFalse();
      assertThat(reportCount).hasValue(Math.min(siteIndex, 1));
    }
  }
}
