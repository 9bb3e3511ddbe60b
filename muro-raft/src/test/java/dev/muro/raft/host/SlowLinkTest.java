package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.raft.core.Leader;
import dev.muro.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The leader chooses its lease from the round trip. The cluster fails a test as soon as leases
 * overlap.
 */
final class SlowLinkTest {
  private static final Duration TIMEOUT = ofSeconds(20);

  private final TestCluster cluster = new TestCluster(1, 3, 3, TestCluster.SMALL_LOG);

  @ParameterizedTest
  @CsvSource({"80, 800", "280, 800", "700, 1200", "1000, 1500", "1500, 1700"})
  void groupElectsCommitsAndFailsOver(int roundTripMillis, long expectedLeaseMillis) {
    setRoundTrip(roundTripMillis);
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runFor(ofSeconds(10));
    assertThat(getLeaseMillis()).isBetween(expectedLeaseMillis - 1, expectedLeaseMillis + 1);
    NodeId leader = cluster.findLeaseHolder(ROOT);
    cluster
        .getSimulation()
        .getNodes()
        .forEach(
            node -> node.getClock().setMonotonicRate(node.getId().equals(leader) ? 0.95 : 1.05));

    cluster.getNetwork().partition(List.of(leader));

    cluster.runUntil(() -> !leader.equals(cluster.findLeaseHolder(ROOT)), ofSeconds(2));
    cluster.commitWrite(ROOT, TIMEOUT.multipliedBy(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {1600, 2000, 3000, 5000})
  void groupCommitsWithAnExtendedLease(int roundTripMillis) {
    setRoundTrip(roundTripMillis);
    cluster.runFor(ofSeconds(60));

    NodeId leader = cluster.findLeaseHolder(ROOT);
    assertThat(leader).as("lease holder").isNotNull();
    cluster.commitWrite(ROOT, TIMEOUT);
    assertThat(cluster.tryRunUntil(() -> cluster.findLeaseHolder(ROOT) == null, TIMEOUT)).isFalse();

    cluster.getNetwork().partition(List.of(leader));

    cluster.runUntil(() -> !leader.equals(cluster.findLeaseHolder(ROOT)), ofSeconds(2));
    cluster.commitWrite(ROOT, TIMEOUT.multipliedBy(3));
  }

  @Test
  @ExpectedFailure(bug = "slow-link-delays-refusal", message = "lease holder 2 s after the cut")
  void leaseEndsInTimeAfterACutThatSparesMessagesInFlight() {
    setRoundTrip(4400);
    cluster.runFor(ofSeconds(60));
    NodeId leader = cluster.findLeaseHolder(ROOT);
    assertThat(leader).isNotNull();

    cluster
        .getNetwork()
        .setMessageFilter(
            (source, destination, _, _) -> source.equals(leader) || destination.equals(leader));
    cluster.runFor(ofSeconds(2));

    assertThat(cluster.findLeaseHolder(ROOT))
        .as("lease holder 2 s after the cut")
        .isNotEqualTo(leader);
  }

  @Test
  void groupResumesAfterItsLinksHaveBecomeSlow() {
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runFor(ofSeconds(10));

    setRoundTrip(2000);
    cluster.runFor(ofSeconds(2));

    cluster.commitWrite(ROOT, TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 900, 1500, 2500})
  void votersWithSlowDisksElectALeader(int syncMillis) {
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.getSimulation().getNodes().forEach(node -> node.setOffloadTime(ofMillis(syncMillis)));
    cluster.commitWrite(ROOT, TIMEOUT);

    cluster.crashNode(cluster.findLeaseHolder(ROOT));

    cluster.commitWrite(ROOT, TIMEOUT.multipliedBy(3));
  }

  @Test
  void followersKeepALongPromiseAlthoughTheirOwnLinkHasBecomeFast() {
    setRoundTrip(1200);
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runFor(ofSeconds(10));
    NodeId leader = cluster.findLeaseHolder(ROOT);
    Leader role = ((HostedGroup) cluster.findGroup(leader, ROOT)).getReplica().getLeaderRole();
    long changeNanos = cluster.getSimulation().getNode(leader).getClock().getMonotonicNanos();
    setRoundTrip(20);
    cluster.runUntil(() -> role.getLeaseStartNanos() > changeNanos, TIMEOUT);
    assertThat(getLeaseMillis()).isGreaterThan(1600);

    cluster.getNetwork().partition(List.of(leader));
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.findLeaseHolder(ROOT)).isNotNull().isNotEqualTo(leader);
  }

  @Test
  void leaseShortensOnceTheLinksAreFastAgain() {
    setRoundTrip(1000);
    cluster.commitWrite(ROOT, TIMEOUT);

    setRoundTrip(20);
    cluster.runFor(ofSeconds(2));

    assertThat(getLeaseMillis()).isEqualTo(800);
  }

  @Test
  void slowFollowerExtendsTheLeaseOnlyOnceTheQuorumNeedsIt() {
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster
        .getNetwork()
        .setMessageDelay((source, _, _, _) -> ofMillis(source.value() == 3 ? 980 : 0));
    cluster.runFor(ofSeconds(10));
    assertThat(getLeaseMillis()).isEqualTo(800);

    cluster.crashNode(new NodeId(2));
    cluster.runFor(ofSeconds(3));

    assertThat(getLeaseMillis()).isBetween(1499L, 1501L);
    cluster.commitWrite(ROOT, TIMEOUT);
  }

  /** The restarted process cannot know which lease its predecessor has promised. */
  @Test
  void restartedVoterOutwaitsTheLongestLease() {
    cluster.commitWrite(ROOT, TIMEOUT);
    NodeId voter = new NodeId(2);
    cluster.crashNode(voter);
    cluster.startNode(voter);
    cluster.getSimulation().getNode(voter).getClock().setMonotonicRate(1.05);

    cluster.runFor(ofMillis((long) (1700 / 0.95)));

    assertThat(cluster.findGroup(voter, ROOT).isRecovering()).isTrue();
  }

  private long getLeaseMillis() {
    return Duration.ofNanos(
            cluster.findGroup(cluster.findLeaseHolder(ROOT), ROOT).getLeaseDurationNanos())
        .toMillis();
  }

  /** The simulated links add 20 ms. */
  private void setRoundTrip(int millis) {
    cluster.getNetwork().setMessageDelay((_, _, _, _) -> ofMillis((millis - 20) / 2));
  }
}
