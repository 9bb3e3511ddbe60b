package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.host.TestCluster.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Voters restart while their leader has yet to receive their acknowledgements. The cluster fails a
 * test as soon as leases overlap, or a leaseholder lacks an acknowledged write.
 */
final class ExtendedLeaseTest {
  private static final Duration DELAY = ofMillis(4800);
  private static final Duration TIMEOUT = ofSeconds(60);

  private TestCluster cluster;
  private NodeId leader;
  private List<NodeId> followers;

  @Test
  void rolledBackVoterDoesNotRecoverWhileItsAcknowledgementCounts() {
    startCluster(5);
    NodeId restarted = followers.getFirst();
    NodeId lagging = followers.get(1);
    DiskImage oldDisk = cluster.copyDisk(restarted);
    // The entry reaches the other voter only after the probe of the restarted one.
    cluster
        .getNetwork()
        .setMessageDelay(
            (source, destination, _, _) ->
                source.equals(leader) && destination.equals(lagging)
                    ? ofMillis(2500)
                    : source.equals(restarted) && destination.equals(leader)
                        ? DELAY
                        : Duration.ZERO);
    followers.subList(2, 4).forEach(node -> cluster.getNetwork().blockDirection(leader, node));
    CompletableFuture<ProposalOutcome> write =
        cluster.proposeWrite(cluster.findGroup(leader, ROOT), 0);
    cluster.runFor(ofMillis(100));
    cluster.replaceDisk(restarted, oldDisk);
    cluster.getNetwork().blockDirection(leader, restarted);
    cluster.startNode(restarted);

    assertThat(cluster.await(write, TIMEOUT)).isEqualTo(ProposalOutcome.APPLIED);
    cluster.crashNode(leader);
    cluster.getNetwork().partition(List.of(lagging));
    cluster.runFor(ofSeconds(20));

    cluster.getNetwork().heal();
    cluster.startNode(leader);
    cluster.commitWrite(ROOT, TIMEOUT);
  }

  @Test
  void stoppedVoterLeavesNoTokenWhileItsPromiseCounts() {
    startCluster(3);
    NodeId restarted = followers.getFirst();
    cluster.getNetwork().blockDirection(leader, followers.getLast());
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.findLeaseHolder(ROOT)).isEqualTo(leader);

    cluster.getNetwork().blockDirection(leader, restarted);
    cluster.stopNode(restarted);
    cluster.startNode(restarted);
    cluster.runFor(ofSeconds(20));

    cluster.getNetwork().heal();
    cluster.commitWrite(ROOT, TIMEOUT);
  }

  @Test
  void leaderKeepsItsLeaseWhileAVoterRecovers() {
    startCluster(3);
    NodeId restarted = followers.getFirst();
    cluster.replaceDisk(restarted, DiskImage.EMPTY);
    cluster.startNode(restarted);

    assertThat(cluster.tryRunUntil(() -> !leader.equals(cluster.findLeaseHolder(ROOT)), TIMEOUT))
        .isFalse();
    assertThat(cluster.isConverged(ROOT)).isTrue();
  }

  /** Delays all messages to the leader. Each side thus learns of a cut at once, or very late. */
  private void startCluster(int voterCount) {
    cluster = new TestCluster(1, 5, voterCount, TestCluster.SMALL_LOG);
    cluster.getNetwork().setMessageDelay((_, _, _, _) -> DELAY.dividedBy(2));
    cluster.commitWrite(ROOT, TIMEOUT);
    leader = cluster.findLeaseHolder(ROOT);
    followers =
        cluster.getNodeIds().stream().limit(voterCount).filter(id -> !id.equals(leader)).toList();
    for (int step = 1; step <= 24; step++) {
      Duration inboundDelay = DELAY.dividedBy(2).plusMillis(100L * step);
      cluster
          .getNetwork()
          .setMessageDelay(
              (source, destination, _, _) ->
                  destination.equals(leader)
                      ? inboundDelay
                      : source.equals(leader) ? DELAY.minus(inboundDelay) : Duration.ZERO);
      cluster.runFor(ofSeconds(1));
    }
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.findLeaseHolder(ROOT)).isEqualTo(leader);
  }
}
