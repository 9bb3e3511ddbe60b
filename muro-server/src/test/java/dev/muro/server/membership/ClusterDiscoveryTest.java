package dev.muro.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterDiscoveryTest {
  @Test
  void fewNodesOfALargeClusterPollAnAbsentPeerAtOnce() {
    for (int pollCount = 0; pollCount < 200; pollCount++) {
      int round = pollCount;
      long pollerCount =
          IntStream.range(0, 999)
              .mapToObj(index -> "r%02d-%d".formatted(index / 25, index % 25))
              .filter(name -> ClusterDiscovery.choosePeerIndex(name, round, 1, 1000).isPresent())
              .count();
      assertThat(pollerCount).isLessThan(25);
    }
  }

  @Test
  void isolatedNodePollsAnotherPeerInEachInterval() {
    assertThat(
            IntStream.range(0, 999)
                .map(
                    round -> ClusterDiscovery.choosePeerIndex("hq-1", round, 999, 1000).orElse(-1)))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 999).boxed().toList());
  }

  @Test
  void nodeWithAllConnectionsPollsNoPeer() {
    assertThat(ClusterDiscovery.choosePeerIndex("hq-1", 0, 0, 3)).isEmpty();
  }
}
