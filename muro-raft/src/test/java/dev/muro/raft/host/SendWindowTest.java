package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.RaftGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A load of several groups over one rate-limited link. All durations are virtual time. */
final class SendWindowTest {
  private static final int GROUP_COUNT = 8;
  private static final int ENTRY_BYTES = 1 << 20;
  private static final int ENTRIES_PER_GROUP = 6;
  private static final NodeId LEADER = new NodeId(1);
  private static final NodeId FOLLOWER = new NodeId(3);

  private final TestCluster cluster = new TestCluster(1, 3, 3, RaftOptions.DEFAULT);
  private final List<RaftGroup> groups = new ArrayList<>();
  private final List<Long> initialIndexes = new ArrayList<>();
  private long linkFreeAtNanos;
  private long maxQueueNanos;

  @BeforeEach
  void createGroups() {
    cluster.commitWrite(ROOT, ofSeconds(10));
    for (int index = 0; index < GROUP_COUNT; index++) {
      GroupId child = new GroupId(100 + index);
      cluster.await(
          cluster.proposeCommand(cluster.findGroup(LEADER, ROOT), ChainMachine.encodeSplit(child)),
          ofSeconds(10));
      cluster.commitWrite(child, ofSeconds(10));
      groups.add(cluster.findGroup(LEADER, child));
    }
    cluster.runFor(ofSeconds(1));
  }

  @Test
  void queueOfASlowLinkStaysBelowTheTimeoutOfARequest() {
    proposeLoad(100);

    // The 48 MiB occupy the link for 4.03 s.
    cluster.runUntil(() -> countGroupsWith(ENTRIES_PER_GROUP) == GROUP_COUNT, ofMillis(4500));
    assertThat(Duration.ofNanos(maxQueueNanos)).isLessThan(ofMillis(600));
  }

  @Test
  void groupsTakeTurnsOnASlowLink() {
    proposeLoad(100);

    cluster.runUntil(() -> countGroupsWith(1) == GROUP_COUNT, ofMillis(1300));
  }

  @Test
  void windowGrowsToFillAFastLink() {
    proposeLoad(1000);

    // The 48 MiB occupy the link for 0.4 s.
    cluster.runUntil(() -> countGroupsWith(ENTRIES_PER_GROUP) == GROUP_COUNT, ofMillis(700));
  }

  private void proposeLoad(int linkMegabitsPerSecond) {
    cluster
        .getNetwork()
        .setMessageDelay(
            (source, destination, _, message) ->
                source.equals(LEADER) && destination.equals(FOLLOWER)
                    ? enqueueMessage(8_000L * message.length() / linkMegabitsPerSecond)
                    : Duration.ZERO);
    for (RaftGroup group : groups) {
      initialIndexes.add(group.getAppliedIndex());
      for (int count = 0; count < ENTRIES_PER_GROUP; count++) {
        var _ = cluster.proposeWrite(group, ENTRY_BYTES);
      }
    }
  }

  private Duration enqueueMessage(long transferNanos) {
    long nowNanos = cluster.getSimulation().getNowNanos();
    linkFreeAtNanos = Math.max(linkFreeAtNanos, nowNanos) + transferNanos;
    maxQueueNanos = Math.max(maxQueueNanos, linkFreeAtNanos - nowNanos);
    return Duration.ofNanos(linkFreeAtNanos - nowNanos);
  }

  /** Counts the groups in which the follower has applied {@code entryCount} entries of the load. */
  private long countGroupsWith(int entryCount) {
    return IntStream.range(0, GROUP_COUNT)
        .filter(
            index ->
                cluster.hasCaughtUp(
                    FOLLOWER,
                    groups.get(index).getGroupId(),
                    initialIndexes.get(index) + entryCount))
        .count();
  }
}
