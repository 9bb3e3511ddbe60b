package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.RaftGroup;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class BulkWindowTest {
  private static final int ENTRY_BYTES = 1 << 20;

  private final TestCluster cluster = new TestCluster(1, 3, 3, RaftOptions.DEFAULT);
  private final TestProcess slowVoter = cluster.getProcesses().getLast();
  private final RaftGroup leader = cluster.findGroup(new NodeId(1), ROOT);

  @BeforeEach
  void fillWindow() {
    cluster.commitWrite(ROOT, ofSeconds(10));
    cluster.runFor(ofSeconds(1));
    slowVoter.setStoreCongested(true);
    assertThat(commitWhileAllowed(70)).isEqualTo(64);
  }

  @Test
  void windowOpensWhenTheSlowVoterApplies() {
    assertThat(cluster.tryRunUntil(leader::hasBulkCapacity, ofSeconds(1))).isFalse();

    slowVoter.setStoreCongested(false);

    assertThat(cluster.tryRunUntil(leader::hasBulkCapacity, ofMillis(300))).isTrue();
  }

  @Test
  void stalledVoterDelaysALoadOnlyOnce() {
    cluster.runUntil(leader::hasBulkCapacity, ofSeconds(3));

    assertThat(commitWhileAllowed(5)).isEqualTo(5);
  }

  @Test
  void voterBehindTheWindowThrottlesLoadsUntilItHasCaughtUp() {
    cluster.runUntil(leader::hasBulkCapacity, ofSeconds(3));
    commitWhileAllowed(1);
    assertThat(leader.getLoadCapacity()).isEqualTo(LoadCapacity.THROTTLED);

    slowVoter.setStoreCongested(false);
    cluster.runFor(ofSeconds(1));
    commitWhileAllowed(1);

    assertThat(leader.getLoadCapacity()).isEqualTo(LoadCapacity.AVAILABLE);
  }

  @Test
  void voterThatAppliesNothingDoesNotThrottleLoads() {
    cluster.runFor(ofSeconds(11));
    commitWhileAllowed(1);

    assertThat(leader.getLoadCapacity()).isEqualTo(LoadCapacity.AVAILABLE);
  }

  private int commitWhileAllowed(int maxEntryCount) {
    int entryCount = 0;
    for (; entryCount < maxEntryCount && leader.hasBulkCapacity(); entryCount++) {
      cluster.await(cluster.proposeWrite(leader, ENTRY_BYTES), ofSeconds(1));
    }
    return entryCount;
  }
}
