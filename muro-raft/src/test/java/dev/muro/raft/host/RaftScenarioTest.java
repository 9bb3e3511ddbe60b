package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.raft.FollowerStatus;
import dev.muro.raft.Proposal;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.core.Message;
import dev.muro.raft.host.TestCluster.DiskImage;
import dev.muro.raft.log.Payload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted faults and operations. All durations are virtual time. */
final class RaftScenarioTest {

  private static final NodeId A = new NodeId(1);
  private static final NodeId B = new NodeId(2);
  private static final NodeId C = new NodeId(3);
  private static final NodeId D = new NodeId(4);
  private static final NodeId E = new NodeId(5);
  private static final Duration TIMEOUT = ofSeconds(10);

  private TestCluster cluster;

  /** Starts five nodes, with {@code A} leading the first {@code voterCount}. */
  private void startCluster(long seed, int voterCount, RaftOptions options) {
    cluster = new TestCluster(seed, 5, voterCount, options);
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runFor(ofMillis(300));
    assertThat(cluster.findLeaseHolder(ROOT)).isEqualTo(A);
  }

  private void startCluster() {
    startCluster(1, 3, TestCluster.SMALL_LOG);
  }

  private RaftGroup getGroup(NodeId node) {
    return cluster.findGroup(node, ROOT);
  }

  private void assertNoLeaderFor(Duration duration) {
    assertThat(cluster.tryRunUntil(() -> cluster.findLeaseHolder(ROOT) != null, duration))
        .isFalse();
  }

  private void assertServiceResumes() {
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runUntil(() -> cluster.isConverged(ROOT), TIMEOUT);
  }

  private ProposalOutcome awaitOutcome(Proposal proposal) {
    return cluster.await(((Proposal.Accepted) proposal).outcome(), TIMEOUT);
  }

  private void addLearners(NodeId... learners) {
    for (NodeId learner : learners) {
      assertThat(awaitOutcome(getGroup(A).addLearner(learner))).isEqualTo(ProposalOutcome.APPLIED);
    }
    cluster.runUntil(
        () ->
            getGroup(A).getFollowers().stream()
                .filter(follower -> List.of(learners).contains(follower.node()))
                .allMatch(FollowerStatus::caughtUp),
        TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void nearestVoterSucceedsAFailedLeader(long seed) {
    cluster = new TestCluster(seed, 5, 3, TestCluster.SMALL_LOG);
    ClusterTopology topology = cluster.getSimulation().getTopology();
    cluster.getNetwork().setRoundTrip(topology.getSiteOf(A), topology.getSiteOf(B), ofMillis(30));
    cluster.getNetwork().setRoundTrip(topology.getSiteOf(A), topology.getSiteOf(C), ofMillis(25));
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runFor(ofSeconds(1));

    cluster.crashNode(A);
    cluster.commitWrite(ROOT, TIMEOUT);

    assertThat(cluster.findLeaseHolder(ROOT)).isEqualTo(C);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void successorWithAShorterLogTakesOverFromTheWinner(long seed) {
    cluster = new TestCluster(seed, 5, 3, TestCluster.SMALL_LOG);
    ClusterTopology topology = cluster.getSimulation().getTopology();
    cluster.getNetwork().setMaxJitter(Duration.ZERO);
    // The difference is within the tolerance, so B is the successor.
    cluster
        .getNetwork()
        .setRoundTrip(topology.getSiteOf(A), topology.getSiteOf(B), Duration.ofNanos(20_200_000));
    cluster.getNetwork().setRoundTrip(topology.getSiteOf(A), topology.getSiteOf(C), ofMillis(20));
    cluster.getNetwork().setRoundTrip(topology.getSiteOf(B), topology.getSiteOf(C), ofMillis(27));
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runFor(ofSeconds(1));
    cluster.getNetwork().blockDirection(A, B);
    cluster.commitWrite(ROOT, TIMEOUT);

    cluster.crashNode(A);
    cluster.runFor(ofMillis(1250));

    assertThat(cluster.findLeaseHolder(ROOT)).isEqualTo(B);
  }

  @Test
  void isolatedReplicaAppliesItsCommittedEntriesAfterARestart() {
    startCluster(1, 3, RaftOptions.DEFAULT);
    long committedIndex = getGroup(B).getAppliedIndex();
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runFor(ofMillis(300));
    cluster.getNetwork().partition(List.of(B));

    cluster.crashNode(B);
    cluster.startNode(B);
    cluster.runFor(ofSeconds(1));

    assertThat(getGroup(B).getAppliedIndex()).isGreaterThanOrEqualTo(committedIndex);
  }

  @Test
  void commitsInOneRoundTrip() {
    startCluster();

    assertThat(cluster.await(cluster.proposeWrite(getGroup(A), 0), ofMillis(25)))
        .isEqualTo(ProposalOutcome.APPLIED);
    cluster.runUntil(() -> cluster.isConverged(ROOT), ofMillis(11));
  }

  @Test
  void singleVoterCommitsAndKeepsItsLease() {
    startCluster(1, 1, TestCluster.SMALL_LOG);

    assertThat(cluster.tryRunUntil(() -> !getGroup(A).hasLease(), ofSeconds(5))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
  void failsOverWithinTwoSecondsAtEightyMilliseconds(long seed) {
    startCluster(seed, 3, TestCluster.SMALL_LOG);
    cluster.getNetwork().setRoundTrip(new SiteId(1), new SiteId(2), ofMillis(80));

    cluster.crashNode(A);

    cluster.runUntil(() -> cluster.findLeaseHolder(ROOT) != null, ofSeconds(2));
  }

  @Test
  void pauseOfAllNodesCausesNoElection() {
    startCluster();
    long term = getGroup(A).getTerm();

    cluster.getSimulation().getNodes().forEach(node -> node.pause());
    cluster.runFor(ofSeconds(5));
    cluster.getSimulation().getNodes().forEach(node -> node.resume());

    assertServiceResumes();
    assertThat(getGroup(A).getTerm()).isEqualTo(term);
  }

  @Test
  void frozenLeaderResumesWithoutLease() {
    startCluster();
    cluster.getSimulation().getNode(A).pause();
    cluster.runFor(ofSeconds(3));
    cluster.commitWrite(ROOT, TIMEOUT);

    cluster.getSimulation().getNode(A).getClock().jumpWallClock(ofSeconds(-60));
    cluster.getSimulation().getNode(A).resume();

    assertThat(getGroup(A).hasLease()).isFalse();
    assertServiceResumes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterWithBadDiskElectsNoLeaderThatLacksAcknowledgedWrites(boolean wiped) {
    startCluster();
    DiskImage badDisk = wiped ? DiskImage.EMPTY : cluster.copyDisk(B);
    cluster.getNetwork().partition(List.of(C));
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.crashNode(A);
    cluster.replaceDisk(B, badDisk);
    cluster.startNode(B);
    cluster.getNetwork().heal();

    assertNoLeaderFor(ofSeconds(20));
    if (wiped) {
      // As in the replica layer, a leaderless replica supplies its state, which lacks the write.
      TestProcess source =
          cluster.getProcesses().stream()
              .filter(process -> process.getNodeId().equals(C))
              .findFirst()
              .orElseThrow();
      cluster.deliverSnapshot(B, ROOT, source.findMachine(ROOT).getState());
      assertNoLeaderFor(ofSeconds(20));
    }

    cluster.startNode(A);
    assertServiceResumes();
  }

  @Test
  void acknowledgementFromBeforeRollbackDoesNotCommit() {
    startCluster(1, 5, TestCluster.SMALL_LOG);
    DiskImage oldDisk = cluster.copyDisk(B);
    // Only the entry is dropped, so that A keeps its lease.
    cluster
        .getNetwork()
        .setMessageFilter((_, to, _, bytes) -> !to.equals(B) && bytes.length() > 500);
    CompletableFuture<ProposalOutcome> write = cluster.proposeWrite(getGroup(A), 1000);
    cluster.runFor(ofMillis(50));
    cluster.getNetwork().blockDirection(A, B);
    cluster.replaceDisk(B, oldDisk);
    cluster.startNode(B);
    cluster.runUntil(() -> !getGroup(B).isRecovering(), TIMEOUT);

    cluster
        .getNetwork()
        .setMessageFilter((_, to, _, bytes) -> !to.equals(C) && bytes.length() > 500);
    cluster.runFor(ofSeconds(1));

    assertThat(getGroup(C).getLastIndex()).isEqualTo(getGroup(A).getLastIndex());
    assertThat(write).as("only A and C hold the entry").isNotDone();
  }

  @Test
  void entryIsNotCommittedBeforeAFollowerHasSyncedIt() {
    startCluster();
    for (NodeId follower : List.of(B, C)) {
      cluster.getSimulation().getNode(follower).setMaxOffloadTime(Duration.ofDays(1));
    }

    CompletableFuture<ProposalOutcome> write = cluster.proposeWrite(getGroup(A), 0);
    cluster.runFor(ofSeconds(1));

    assertThat(getGroup(B).getLastIndex()).isEqualTo(getGroup(A).getLastIndex());
    assertThat(write).as("only A has synced the entry").isNotDone();
  }

  @Test
  void voterSupportsOnlyOneOfTwoConcurrentCandidates() {
    startCluster(1, 5, TestCluster.SMALL_LOG);
    cluster.crashNode(A);
    cluster.getNetwork().blockDirection(B, C);
    cluster.getNetwork().blockDirection(C, B);
    for (int candidateSite = 1; candidateSite <= 2; candidateSite++) {
      for (int voterSite = 3; voterSite <= 4; voterSite++) {
        cluster
            .getNetwork()
            .setRoundTrip(new SiteId(candidateSite), new SiteId(voterSite), ofMillis(80));
      }
    }
    cluster.runFor(ofMillis(50));

    getGroup(B).campaign();
    getGroup(C).campaign();

    // The cluster checks after every event that no term has two leaders.
    cluster.commitWrite(ROOT, TIMEOUT);
  }

  @Test
  void followerOfALeaseHolderVotesForNoOtherCandidate() {
    startCluster();
    cluster.getNetwork().blockDirection(A, C);
    cluster.getNetwork().blockDirection(C, A);

    assertThat(
            cluster.tryRunUntil(() -> getGroup(C).isLeader() || !getGroup(A).hasLease(), TIMEOUT))
        .isFalse();
  }

  @Test
  void removalOfTheAwaitedVoterEndsRecovery() {
    startCluster();
    cluster.crashNode(C);
    cluster.crashNode(B);
    cluster.startNode(B);
    cluster.runFor(ofSeconds(2));
    assertNoLeaderFor(ofSeconds(5));

    cluster.retireNode(C);

    cluster.commitWrite(ROOT, TIMEOUT);
  }

  @Test
  void restartOfAllNodesKeepsEntriesAndLeader() {
    startCluster();
    cluster.getNodeIds().forEach(cluster::crashNode);
    cluster.getNodeIds().forEach(cluster::startNode);

    assertServiceResumes();
    assertThat(cluster.findLeaseHolder(ROOT)).isEqualTo(A);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaWithObsoleteConfigurationDoesNotReviveIt(boolean tombstoneLost) {
    startCluster();
    DiskImage oldDisk = cluster.copyDisk(A);
    cluster.getNetwork().partition(List.of(B));
    addLearners(D, E);
    awaitOutcome(getGroup(A).changeVoters(List.of(A, D, E)));
    cluster.getProcesses().get(2).removeObsoleteReplicas();
    cluster.commitWrite(ROOT, TIMEOUT);

    cluster.replaceDisk(A, oldDisk);
    cluster.startNode(A);
    if (tombstoneLost) {
      cluster.replaceDisk(C, DiskImage.EMPTY);
      cluster.startNode(C);
    }
    cluster.getNetwork().heal();
    cluster.getNetwork().partition(List.of(D, E));
    cluster.runFor(ofSeconds(10));

    assertThat(getGroup(A).isRecovering()).isTrue();
    cluster.getNetwork().heal();
    assertServiceResumes();
  }

  /** Only the state machine's report of the move prevents that. */
  @Test
  void formerVotersWithOldDisksDoNotReviveTheirGroup() {
    startCluster();
    List<DiskImage> oldDisks = List.of(cluster.copyDisk(A), cluster.copyDisk(C));
    cluster.getNetwork().partition(List.of(B));
    addLearners(D, E);
    awaitOutcome(getGroup(A).changeVoters(List.of(A, D, E)));
    cluster.replaceDisk(A, oldDisks.getFirst());
    cluster.replaceDisk(C, oldDisks.getLast());
    List.of(A, C).forEach(cluster::startNode);
    cluster.getNetwork().heal();
    cluster.getNetwork().partition(List.of(D, E));
    cluster.runFor(ofSeconds(10));

    assertThat(getGroup(A).isRecovering()).isTrue();
  }

  @Test
  void learnersDoNotCommit() {
    startCluster();
    addLearners(D, E);
    cluster.getNetwork().partition(List.of(A, D, E));

    assertThat(cluster.await(cluster.proposeWrite(getGroup(A), 0), ofSeconds(2)))
        .isEqualTo(ProposalOutcome.UNKNOWN);
  }

  @Test
  void servesWithEachDirectedLinkCut() {
    startCluster();
    for (NodeId source : List.of(A, B, C)) {
      for (NodeId destination : List.of(A, B, C)) {
        cluster.getNetwork().blockDirection(source, destination);
        cluster.runFor(ofSeconds(4));
        cluster.commitWrite(ROOT, ofMillis(100));
        cluster.getNetwork().heal();
      }
    }
  }

  @Test
  void leaderThatReceivesNothingIsReplaced() {
    startCluster();
    cluster.getNetwork().blockDirection(B, A);
    cluster.getNetwork().blockDirection(C, A);

    cluster.runUntil(() -> getGroup(B).hasLease() || getGroup(C).hasLease(), ofSeconds(4));
  }

  @Test
  void returningFollowerDoesNotDeposeLeader() {
    startCluster();
    long term = getGroup(A).getTerm();
    cluster.getNetwork().partition(List.of(C));
    cluster.runFor(ofSeconds(10));
    cluster.getNetwork().heal();

    assertServiceResumes();
    assertThat(getGroup(C).getTerm()).isEqualTo(term);
  }

  @Test
  void transferAppliesPendingProposalsAndSkipsLeaseExpiry() {
    startCluster();
    CompletableFuture<ProposalOutcome> write = cluster.proposeWrite(getGroup(A), 0);

    assertThat(getGroup(A).transferLeadership(B)).isTrue();

    cluster.runUntil(getGroup(B)::hasLease, ofMillis(100));
    assertThat(write).isCompletedWithValue(ProposalOutcome.APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservedLeaseDelaysTheNextTerm(boolean isTransfer) {
    startCluster();
    long nowNanos = cluster.getSimulation().getNode(A).getClock().getMonotonicNanos();
    long term = getGroup(A).getTerm();
    assertThat(getGroup(A).reserveLease(nowNanos + ofMillis(801).toNanos())).isFalse();
    assertThat(getGroup(A).reserveLease(nowNanos + ofMillis(400).toNanos())).isTrue();

    if (isTransfer) {
      getGroup(A).transferLeadership(B);
    } else {
      getGroup(A).suspendApply();
      getGroup(A).resumeApply();
      getGroup(A).campaign();
    }

    assertThat(cluster.tryRunUntil(() -> getGroup(C).getTerm() > term, ofMillis(350))).isFalse();
    cluster.runUntil(() -> getGroup(C).getTerm() > term, ofMillis(250));
  }

  @Test
  void leaderReturnsQuicklyWhenTransferTargetDies() {
    startCluster();
    getGroup(A).transferLeadership(B);
    cluster.crashNode(B);
    cluster.runFor(ofMillis(10));

    cluster.commitWrite(ROOT, ofSeconds(2));
  }

  @Test
  void replacesAllVoters() {
    startCluster(1, 2, TestCluster.SMALL_LOG);
    addLearners(C, D, E);

    assertThat(awaitOutcome(getGroup(A).changeVoters(List.of(C, D, E))))
        .isEqualTo(ProposalOutcome.APPLIED);

    cluster.runFor(ofMillis(200));
    assertThat(cluster.findLeaseHolder(ROOT)).isIn(C, D, E);
    assertThat(getGroup(B).getAppliedMetadata().configuration().isMember(B)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jointConfigurationNeedsBothMajorities(boolean reachesIncomingVoters) {
    startCluster();
    addLearners(D, E);
    cluster.getNetwork().partition(reachesIncomingVoters ? List.of(A, D, E) : List.of(D, E));

    Proposal.Accepted change = (Proposal.Accepted) getGroup(A).changeVoters(List.of(A, D, E));

    assertThat(awaitOutcome(change)).isEqualTo(ProposalOutcome.UNKNOWN);
    assertThat(getGroup(A).getCommitIndex()).isLessThan(change.index());
  }

  @Test
  void entryOfEarlierTermIsNotCommittedByCountingItsReplicas() {
    startCluster(1, 3, RaftOptions.DEFAULT);
    dropEntriesWith(Payload.Command.class);
    // Larger than a batch, so that it travels without the next term's first entry.
    cluster.proposeWrite(getGroup(A), 2 << 20);
    long index = getGroup(A).getLastIndex();
    cluster.runFor(ofMillis(50));
    getGroup(A).suspendApply();
    getGroup(A).resumeApply();
    dropEntriesWith(Payload.NoOp.class);

    getGroup(A).campaign();
    cluster.runFor(ofSeconds(1));

    assertThat(getGroup(B).getLastIndex()).isEqualTo(index);
    assertThat(getGroup(A).getCommitIndex()).isLessThan(index);
  }

  private void dropEntriesWith(Class<? extends Payload> payloadType) {
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, _, _, bytes) ->
                MessageBatch.CODEC.decode(bytes).messages().stream()
                    .anyMatch(
                        message ->
                            message.message() instanceof Message.Append append
                                && append.entries().stream()
                                    .anyMatch(entry -> payloadType.isInstance(entry.payload()))));
  }

  @Test
  void followerWithLiveLeaderRefusesVotes() {
    startCluster();
    long term = getGroup(A).getTerm();
    cluster.getNetwork().blockDirection(A, B);
    cluster.getNetwork().blockDirection(B, A);

    cluster.runFor(ofSeconds(10));

    assertThat(getGroup(C).getTerm()).isEqualTo(term);
  }

  @Test
  void replacesDeadVoter() {
    startCluster();
    cluster.crashNode(C);
    addLearners(D);

    assertThat(awaitOutcome(getGroup(A).changeVoters(List.of(A, B, D))))
        .isEqualTo(ProposalOutcome.APPLIED);
  }

  @Test
  void rejectsInvalidProposals() {
    startCluster();

    assertThat(getGroup(B).addLearner(D))
        .isEqualTo(new Proposal.Rejected(Proposal.Reason.NOT_LEADER));
    assertThat(
            List.of(
                getGroup(A).addLearner(B),
                getGroup(A).changeVoters(List.of()),
                getGroup(A).changeVoters(List.of(A, A, B)),
                getGroup(A).changeVoters(List.of(A, B, D))))
        .containsOnly(new Proposal.Rejected(Proposal.Reason.INVALID_CHANGE));
    assertThat(getGroup(A).propose(ChainMachine.encodeWrite(0, RaftGroup.MAX_COMMAND_BYTES)))
        .isEqualTo(new Proposal.Rejected(Proposal.Reason.TOO_LARGE));
    getGroup(A).addLearner(D);
    assertThat(getGroup(A).addLearner(E))
        .isEqualTo(new Proposal.Rejected(Proposal.Reason.CHANGE_IN_PROGRESS));
  }

  @Test
  void childOfSplitElectsParentLeaderWithoutSnapshots() {
    startCluster();
    GroupId child = new GroupId(2);

    cluster.await(cluster.proposeCommand(getGroup(A), ChainMachine.encodeSplit(child)), TIMEOUT);

    cluster.runUntil(() -> A.equals(cluster.findLeaseHolder(child)), ofMillis(500));
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.getSnapshotCount()).isZero();
  }

  @Test
  void followerBehindTruncatedLogGetsSnapshotAndSegmentsAreDeleted() throws Exception {
    startCluster();
    cluster.crashNode(C);
    for (int i = 0; i < 300; i++) {
      cluster.await(cluster.proposeWrite(getGroup(A), 1000), TIMEOUT);
    }
    cluster.startNode(C);

    assertServiceResumes();
    assertThat(cluster.getSnapshotCount()).isEqualTo(1);
    assertThat(cluster.getSimulation().getNode(A).getDisk().list()).hasSizeLessThan(30);
  }

  @Test
  void replicatesLargeEntriesFromCacheAndFromDisk() {
    startCluster(1, 3, new RaftOptions(4 << 20, 8, 128, 1000, 4 << 20));
    cluster.getNetwork().partition(List.of(C));
    List<CompletableFuture<ProposalOutcome>> writes = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      writes.add(cluster.proposeWrite(getGroup(A), i == 5 ? 10 << 20 : 2 << 20));
    }

    assertThat(cluster.await(writes.getLast(), ofMillis(200))).isEqualTo(ProposalOutcome.APPLIED);

    cluster.getNetwork().heal();
    assertServiceResumes();
    assertThat(cluster.getSnapshotCount()).isZero();
  }
}
