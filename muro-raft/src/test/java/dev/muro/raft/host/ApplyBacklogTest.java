package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.RaftGroup;
import org.junit.jupiter.api.Test;

final class ApplyBacklogTest {
  private static final int ENTRY_BYTES = 256 << 10;

  private final TestCluster cluster =
      new TestCluster(1, 3, 3, new RaftOptions(ENTRY_BYTES, 8, 128, 10_000, 8 << 20));
  private final RaftGroup leader = cluster.findGroup(new NodeId(1), ROOT);

  @Test
  void voterWhoseUnappliedEntriesPinItsLogThrottlesLoadsUntilItApplies() {
    TestProcess slowVoter = cluster.getProcesses().getLast();
    cluster.commitWrite(ROOT, ofSeconds(10));
    slowVoter.setStoreCongested(true);

    assertThat(commitEntries(8)).isEqualTo(LoadCapacity.AVAILABLE);
    assertThat(commitEntries(20)).isEqualTo(LoadCapacity.THROTTLED);

    slowVoter.setStoreCongested(false);
    assertThat(commitEntries(1)).isEqualTo(LoadCapacity.AVAILABLE);
  }

  /** Returns the capacity directly after one further entry. */
  private LoadCapacity commitEntries(int entryCount) {
    for (int index = 0; index <= entryCount; index++) {
      cluster.runFor(index == entryCount ? ofSeconds(3) : ofMillis(1));
      cluster.await(cluster.proposeWrite(leader, ENTRY_BYTES), ofSeconds(1));
    }
    return leader.getLoadCapacity();
  }
}
