package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.Role;
import dev.muro.raft.Urgency;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How many messages a stream of entries takes, and what that adds to a commit in virtual time. */
final class BatchingTest {
  private static final NodeId LEADER = new NodeId(1);
  private static final NodeId NEAR = new NodeId(2);
  private static final NodeId FAR = new NodeId(3);
  private static final int ENTRY_BYTES = 500;

  /** One second of entries. */
  private static final int ENTRY_COUNT = 2000;

  private static final Duration ENTRY_INTERVAL = ofNanos(500_000);

  private final TestCluster cluster = new TestCluster(1, 3, 3, RaftOptions.DEFAULT);
  private final Simulation simulation = cluster.getSimulation();

  /** The destination of each message with entries. */
  private final List<NodeId> destinations = new ArrayList<>();

  private RaftGroup leader;

  @BeforeEach
  void electLeader() {
    cluster.getNetwork().setMaxJitter(ofNanos(100_000));
    cluster
        .getNodeIds()
        .forEach(node -> simulation.getNode(node).setMaxOffloadTime(ofNanos(300_000)));
    setRoundTrip(NEAR, 20);
    setRoundTrip(FAR, 30);
    cluster.commitWrite(ROOT, ofSeconds(10));
    leader = cluster.findGroup(LEADER, ROOT);
    cluster.runFor(ofSeconds(1));
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, destination, _, bytes) -> {
              if (bytes.length() > ENTRY_BYTES) {
                destinations.add(destination);
              }
              return false;
            });
  }

  @Test
  void followerOutsideTheFastestQuorumGetsFewerMessages() {
    assertThat(commitEntries(ENTRY_COUNT)).isLessThan(ofMillis(23));

    assertThat(Collections.frequency(destinations, NEAR)).isBetween(620, 720);
    assertThat(Collections.frequency(destinations, FAR)).isBetween(100, 140);
  }

  @Test
  void quietGroupSendsToBothFollowersAtOnce() {
    simulation.getNode(NEAR).pause();

    assertThat(commitEntries(1)).isLessThan(ofMillis(31));
  }

  @Test
  void otherFollowerTakesOverFromAStalledOne() {
    commitEntries(ENTRY_COUNT);
    simulation.getNode(NEAR).pause();

    assertThat(commitEntries(100)).isLessThan(ofMillis(39));
    assertThat(commitEntries(ENTRY_COUNT)).isLessThan(ofMillis(33));
    simulation.getNode(NEAR).resume();
    commitEntries(ENTRY_COUNT);
    assertThat(commitEntries(ENTRY_COUNT)).isLessThan(ofMillis(23));
  }

  @Test
  void fastestQuorumFollowsAChangedRoundTrip() {
    setRoundTrip(NEAR, 40);
    commitEntries(ENTRY_COUNT);

    assertThat(commitEntries(ENTRY_COUNT)).isLessThan(ofMillis(33));
  }

  @Test
  void deferrableEntriesAreBatchedAndCommitWithoutAnUrgentOne() {
    for (int count = 0; count < ENTRY_COUNT; count++) {
      leader.appendCommand(ChainMachine.encodeWrite(-count, ENTRY_BYTES), Urgency.DEFERRABLE);
      cluster.runFor(ENTRY_INTERVAL);
    }
    cluster.runFor(ofMillis(30));

    assertThat(leader.getAppliedIndex()).isEqualTo(leader.getLastIndex());
    assertThat(Collections.frequency(destinations, NEAR)).isBetween(100, 140);
  }

  @Test
  void openEntryKeepsItsIndexUntilItsSend() {
    commitEntries(100);
    long firstIndex = leader.getLastIndex();
    List<Long> sealedIndexes = new ArrayList<>();
    AtomicLong openIndex = new AtomicLong();
    Supplier<Bytes> source =
        () -> {
          sealedIndexes.add(openIndex.get());
          return ChainMachine.encodeWrite(-openIndex.get(), ENTRY_BYTES);
        };
    for (int count = 0; count < ENTRY_COUNT; count++) {
      openIndex.set(leader.openEntry(source, Urgency.URGENT));
      assertThat(openIndex.get()).isEqualTo(firstIndex + sealedIndexes.size() + 1);
      assertThat(leader.getLastIndex()).isEqualTo(openIndex.get());
      cluster.runFor(ENTRY_INTERVAL);
    }
    cluster.runFor(ofMillis(23));

    assertThat(sealedIndexes).hasSizeBetween(620, 820);
    assertThat(leader.getAppliedIndex()).isEqualTo(openIndex.get());
  }

  @Test
  void openEntryPrecedesLaterEntriesAndOutlastsATransfer() {
    long first = leader.openEntry(() -> ChainMachine.encodeWrite(-1, 0), Urgency.DEFERRABLE);
    long second = leader.appendCommand(ChainMachine.encodeWrite(-2, 0), Urgency.DEFERRABLE);
    long third = leader.openEntry(() -> ChainMachine.encodeWrite(-3, 0), Urgency.DEFERRABLE);

    assertThat(leader.transferLeadership(NEAR)).isTrue();
    cluster.runUntil(() -> !leader.getRole().equals(Role.LEADER), ofSeconds(1));

    assertThat(List.of(second, third)).containsExactly(first + 1, first + 2);
    assertThat(leader.getAppliedIndex()).isEqualTo(third);
  }

  @Test
  void busyFollowerAppliesOncePerTick() {
    RaftGroup follower = cluster.findGroup(NEAR, ROOT);
    Set<Long> appliedIndexes = new HashSet<>();
    for (int count = 0; count < ENTRY_COUNT; count++) {
      leader.appendCommand(ChainMachine.encodeWrite(-count, ENTRY_BYTES), Urgency.URGENT);
      cluster.runFor(ENTRY_INTERVAL);
      appliedIndexes.add(follower.getAppliedIndex());
    }

    assertThat(appliedIndexes).hasSizeBetween(45, 80);
  }

  @Test
  void congestedStoreDelaysCommitsAndCostsNoLease() {
    TestProcess process = cluster.getProcesses().getFirst();
    process.setStoreCongested(true);
    var outcome = cluster.proposeWrite(leader, ENTRY_BYTES);

    assertThat(cluster.tryRunUntil(() -> outcome.isDone() || !leader.hasLease(), ofSeconds(5)))
        .isFalse();
    process.setStoreCongested(false);
    assertThat(cluster.await(outcome, ofMillis(2))).isEqualTo(ProposalOutcome.APPLIED);
  }

  /** Returns the longest time from a proposal to its outcome. */
  private Duration commitEntries(int entryCount) {
    List<Duration> latencies = new ArrayList<>();
    for (int count = 0; count < entryCount; count++) {
      long startNanos = simulation.getNowNanos();
      cluster
          .proposeWrite(leader, ENTRY_BYTES)
          .thenRun(() -> latencies.add(ofNanos(simulation.getNowNanos() - startNanos)));
      cluster.runFor(ENTRY_INTERVAL);
    }
    cluster.runUntil(() -> latencies.size() == entryCount, ofSeconds(1));
    assertThat(leader.hasLease()).isTrue();
    return Collections.max(latencies);
  }

  private void setRoundTrip(NodeId follower, int millis) {
    ClusterTopology topology = simulation.getTopology();
    cluster
        .getNetwork()
        .setRoundTrip(topology.getSiteOf(LEADER), topology.getSiteOf(follower), ofMillis(millis));
  }
}
