package dev.muro.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.raft.RaftGroup;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RemovedVoterTest {
  private static final NodeId REMOVED = new NodeId(4);
  private static final int ENTRY_BYTES = 100_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private long sentBytes;

  @Test
  void removedVoterGetsNoLaterEntry() {
    TestCluster cluster = new TestCluster(1, 4, 4, RaftOptions.DEFAULT);
    cluster.commitWrite(TestCluster.ROOT, TIMEOUT);
    RaftGroup leader = cluster.findGroup(new NodeId(1), TestCluster.ROOT);
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, destination, _, bytes) -> {
              sentBytes += destination.equals(REMOVED) ? bytes.length() : 0;
              return false;
            });
    leader.changeVoters(List.of(new NodeId(1), new NodeId(2), new NodeId(3)));
    cluster.runUntil(() -> !leader.getConfiguration().isMember(REMOVED), TIMEOUT);
    cluster.await(cluster.proposeWrite(leader, ENTRY_BYTES), TIMEOUT);
    cluster.runFor(TIMEOUT);

    assertThat(sentBytes).isPositive().isLessThan(ENTRY_BYTES);
  }
}
