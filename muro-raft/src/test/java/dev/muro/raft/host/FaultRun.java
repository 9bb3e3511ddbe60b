package dev.muro.raft.host;

import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.raft.Configuration;
import dev.muro.raft.Proposal;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.core.TokenTiming;
import dev.muro.raft.host.TestCluster.DiskImage;
import dev.muro.simenv.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** One seeded run: random writes, administration and faults, then a check that service resumes. */
final class FaultRun {

  private static final int NODE_COUNT = 5;
  private static final int MAX_GROUP_COUNT = 3;
  private static final int STEP_COUNT = 3000;
  private static final int MAX_ROUND_TRIP_MILLIS = 1300;
  private static final int MAX_EXTENDED_ROUND_TRIP_MILLIS = 4000;
  private static final Duration STEP = Duration.ofMillis(20);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private final TestCluster cluster;
  private final TokenTiming tokenTiming;
  private final RandomGenerator random;
  private final BiConsumer<FaultRun, NodeId> faultInjector;
  private final Map<NodeId, DiskImage> oldDisks = new TreeMap<>();

  /** The one node whose disk is bad until it has caught up; fewer than half may be at once. */
  private NodeId damagedNode;

  private long nextGroupId = 2;
  private boolean changesGroupsDuringOutages;
  private boolean hasRemovedNode;
  private boolean keepsVoters;

  FaultRun(long seed) {
    this(seed, TestCluster.SMALL_LOG, FaultRun::injectFault);
  }

  /** Creates a run of restarts during partitions, in which recovery tokens come and go quickly. */
  static FaultRun createWithOutages(long seed) {
    return new FaultRun(
        seed, createOptions(Duration.ofSeconds(3 + seed % 5)), FaultRun::injectOutageFaults);
  }

  /** As above, and the holder of a token is removed while it runs. */
  static FaultRun createWithRemoval(long seed) {
    return new FaultRun(
        seed,
        createOptions(Duration.ofSeconds(12 + seed % 5)),
        FaultRun::injectRemovalOrOutageFaults);
  }

  /** Creates a run whose round trips keep changing between 1 ms and the longest lease. */
  static FaultRun createWithSlowLinks(long seed) {
    FaultRun run = new FaultRun(seed, TestCluster.SMALL_LOG, FaultRun::injectFaultOrChangeLinks);
    run.drawRoundTrips(MAX_ROUND_TRIP_MILLIS);
    return run;
  }

  /**
   * Creates a run whose leases outlast the delay of a restart, and in which a restarted voter
   * returns to fast links and to a partition.
   */
  static FaultRun createWithExtendedLeases(long seed) {
    FaultRun run = new FaultRun(seed, TestCluster.SMALL_LOG, FaultRun::injectRestartsOnSlowLinks);
    // Only a voter of five can recover without its leader.
    run.keepsVoters = seed % 3 == 0;
    return run;
  }

  /** Creates a run in which half of the faults are clean stops, which transfer leadership. */
  static FaultRun createWithCleanStops(long seed) {
    return new FaultRun(seed, TestCluster.SMALL_LOG, FaultRun::injectFaultOrCleanStop);
  }

  private static RaftOptions createOptions(Duration tokenLifetime) {
    return new RaftOptions(
        4 << 10, 2, 12, 400, 8 << 10, new TokenTiming(200_000_000, tokenLifetime.toNanos()));
  }

  /** As above, with splits and replacements of voters just before each restart. */
  static FaultRun createWithChangesDuringOutages(long seed) {
    FaultRun run = createWithOutages(seed);
    run.changesGroupsDuringOutages = true;
    return run;
  }

  private FaultRun(long seed, RaftOptions options, BiConsumer<FaultRun, NodeId> faultInjector) {
    this.faultInjector = faultInjector;
    tokenTiming = options.tokenTiming();
    cluster = new TestCluster(seed, NODE_COUNT, seed % 3 == 0 ? 5 : 3, options);
    if (seed % 5 != 0) {
      cluster.enableLocalWitnesses();
    }
    random = cluster.getSimulation().getRandom();
    drawRoundTrips(80);
  }

  private void drawRoundTrips(int maxMillis) {
    for (int site = 0; site < NODE_COUNT; site++) {
      for (int other = 0; other < site; other++) {
        cluster
            .getNetwork()
            .setRoundTrip(
                new SiteId(site),
                new SiteId(other),
                Duration.ofMillis(random.nextInt(1, maxMillis + 1)));
      }
    }
  }

  TestCluster run() {
    int meanStepsPerFault = random.nextInt(13, 104);
    for (int step = 0; step < STEP_COUNT; step++) {
      cluster.runFor(STEP);
      for (RaftGroup leader : findRunningLeaders()) {
        cluster.proposeWrite(leader, random.nextInt(20) == 0 ? random.nextInt(6000) : 0);
        if (random.nextInt(40) == 0) {
          administerGroup(leader);
        }
      }
      if (random.nextInt(meanStepsPerFault) == 0) {
        faultInjector.accept(this, pickElement(cluster.getNodeIds()));
      }
      if (step % 25 == 0) {
        maintainReplicas();
      }
    }
    checkServiceResumes();
    return cluster;
  }

  List<RaftGroup> findRunningLeaders() {
    List<RaftGroup> leaders = new ArrayList<>();
    for (GroupId groupId : cluster.getGroupIds()) {
      for (NodeId node : cluster.getNodeIds()) {
        RaftGroup group = cluster.findGroup(node, groupId);
        if (group != null
            && group.isLeader()
            && !cluster.getSimulation().getNode(node).isPaused()) {
          leaders.add(group);
        }
      }
    }
    return leaders;
  }

  private void administerGroup(RaftGroup leader) {
    NodeId node = pickElement(cluster.getNodeIds());
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> leader.addLearner(node);
      case 3 -> leader.removeLearner(node);
      case 4 -> leader.transferLeadership(node);
      case 5, 6 -> {
        List<NodeId> members = new ArrayList<>(leader.getConfiguration().getMembers());
        // As the replica layer does, promote only learners that have caught up.
        leader.getFollowers().stream()
            .filter(follower -> !follower.caughtUp())
            .filter(follower -> !leader.getConfiguration().isVoter(follower.node()))
            .forEach(follower -> members.remove(follower.node()));
        Collections.shuffle(members, random);
        if (!keepsVoters) {
          changeVoters(leader, members.subList(0, random.nextInt(3, members.size() + 1)));
        }
      }
      default -> proposeSplit(leader);
    }
  }

  /**
   * Sometimes replaces one of {@code voters} by a learner that has never voted, whether or not it
   * has a replica.
   */
  private void changeVoters(RaftGroup leader, List<NodeId> voters) {
    // As in the replica layer, a majority of the new voters must have caught up.
    boolean areVotersCaughtUp =
        leader.getFollowers().stream()
            .allMatch(follower -> follower.caughtUp() || !voters.contains(follower.node()));
    List<NodeId> absentLearners =
        leader.getConfiguration().learners().stream()
            .filter(
                node ->
                    !voters.contains(node)
                        && !cluster.getHistory(leader.getGroupId()).hasBeenVoter(node))
            .limit(areVotersCaughtUp ? random.nextInt(2) : 0)
            .toList();
    absentLearners.forEach(node -> voters.set(0, node));
    if (leader.preparePromotion(absentLearners) instanceof Proposal.Accepted accepted) {
      accepted
          .outcome()
          .thenAccept(
              outcome -> {
                if (outcome == ProposalOutcome.APPLIED) {
                  leader.changeVoters(voters);
                }
              });
    }
  }

  private void injectFaultOrCleanStop(NodeId node) {
    if (random.nextBoolean()) {
      injectFault(node);
    } else {
      cluster.stopNode(node);
      restartLater(node);
    }
  }

  private void injectFault(NodeId node) {
    SimulatedNode machine = cluster.getSimulation().getNode(node);
    switch (random.nextInt(15)) {
      case 0, 1 -> restartLater(node);
      case 2 -> {
        if (random.nextInt(4) == 0) {
          cluster.getNodeIds().forEach(this::restartLater);
        }
      }
      case 3, 4 -> damageDisk(node);
      case 5 -> oldDisks.put(node, cluster.copyDisk(node));
      case 6 -> {
        machine.pause();
        scheduleRepair(machine::resume);
      }
      case 7, 8 -> {
        cluster.getNetwork().partition(List.of(node, pickElement(cluster.getNodeIds())));
        scheduleRepair(cluster.getNetwork()::heal);
      }
      case 9 -> {
        for (int i = 0; i < 4; i++) {
          cluster
              .getNetwork()
              .blockDirection(pickElement(cluster.getNodeIds()), pickElement(cluster.getNodeIds()));
        }
        scheduleRepair(cluster.getNetwork()::heal);
      }
      case 10 -> {
        cluster.getNetwork().setLossProbability(random.nextDouble(0.4));
        cluster.getNetwork().setReordering(random.nextDouble(0.3), Duration.ofMillis(2500));
        cluster.getNetwork().setMaxJitter(Duration.ofMillis(random.nextInt(1, 600)));
        scheduleRepair(this::restoreLinkQuality);
      }
      case 11 -> {
        machine.setMaxOffloadTime(Duration.ofMillis(random.nextInt(20, 1500)));
        scheduleRepair(() -> machine.setMaxOffloadTime(Duration.ofMillis(2)));
      }
      case 12 -> {
        machine
            .getDisk()
            .setReportedSpace(random.nextBoolean() ? DiskSpace.LOW : DiskSpace.EXHAUSTED);
        scheduleRepair(() -> machine.getDisk().setReportedSpace(DiskSpace.AVAILABLE));
      }
      case 13 -> {
        machine.getDisk().setFull(true);
        scheduleRepair(() -> machine.getDisk().setFull(false));
      }
      default -> machine.getClock().setMonotonicRate(random.nextBoolean() ? 0.95 : 1.05);
    }
  }

  /** Moves a partition among the peers of one voter, which may restart at the same moment. */
  private void injectOutageFaults(NodeId node) {
    if (random.nextInt(4) == 0) {
      injectFault(node);
    }
    GroupId groupId = pickElement(cluster.getGroupIds());
    List<NodeId> peers =
        new ArrayList<>(cluster.getHistory(groupId).getLatestState().getConfiguration().voters());
    NodeId restarted = peers.remove(random.nextInt(peers.size()));
    for (int phaseCount = random.nextInt(1, 6); phaseCount > 0; phaseCount--) {
      if (random.nextBoolean()) {
        if (random.nextInt(3) == 0) {
          cluster.stopNode(restarted);
        }
        endProcess(restarted);
        if (random.nextBoolean()) {
          damageDisk(restarted);
        }
        stepWallClockSometimes();
        cluster.startNode(restarted);
      }
      oldDisks.put(restarted, cluster.copyDisk(restarted));
      cluster.getNetwork().heal();
      cluster.runFor(Duration.ofMillis(random.nextInt(3) == 0 ? random.nextInt(1500) : 0));
      Collections.shuffle(peers, random);
      cluster.getNetwork().partition(peers.subList(0, peers.size() / 2));
      runWithWrites(Duration.ofMillis(200L * random.nextInt(10, 30)));
      if (changesGroupsDuringOutages) {
        changeGroups();
      }
    }
    scheduleRepair(cluster.getNetwork()::heal);
  }

  private void runWithWrites(Duration duration) {
    for (long remainingMillis = duration.toMillis(); remainingMillis > 0; remainingMillis -= 200) {
      cluster.runFor(Duration.ofMillis(Math.min(200, remainingMillis)));
      findRunningLeaders().forEach(leader -> cluster.proposeWrite(leader, 0));
    }
  }

  private void endProcess(NodeId node) {
    if (random.nextBoolean()) {
      cluster.crashNode(node);
    } else {
      cluster.killProcess(node);
    }
  }

  /** A holder then relies on the clocks of the witness or of the issuer's machine. */
  private void stepWallClockSometimes() {
    if (random.nextInt(4) == 0) {
      cluster
          .getSimulation()
          .getNode(pickElement(cluster.getNodeIds()))
          .getClock()
          .jumpWallClock(Duration.ofMinutes(3));
    }
  }

  private void injectFaultOrChangeLinks(NodeId node) {
    switch (random.nextInt(6)) {
      case 0 -> drawRoundTrips(random.nextBoolean() ? 80 : MAX_ROUND_TRIP_MILLIS);
      case 1, 2 -> injectFault(node);
      // An election takes seconds, so more frequent faults would leave no leader.
      default -> {}
    }
  }

  private void injectRestartsOnSlowLinks(NodeId node) {
    if (random.nextInt(4) != 0) {
      return;
    }
    int roundTripMillis = random.nextInt(1600, MAX_EXTENDED_ROUND_TRIP_MILLIS);
    cluster.getNetwork().setMessageDelay((_, _, _, _) -> Duration.ofMillis(roundTripMillis / 2));
    runWithWrites(Duration.ofSeconds(random.nextInt(8, 30)));
    List<RaftGroup> leaders = findRunningLeaders();
    leaders.forEach(this::administerGroup);
    runWithWrites(Duration.ofMillis(random.nextInt(3000)));
    oldDisks.put(node, cluster.copyDisk(node));

    // Only the messages to one node, usually a leader, stay slow, and some of its links fail.
    NodeId distant =
        Objects.requireNonNullElse(
            cluster.findLeaseHolder(pickElement(cluster.getGroupIds())), node);
    cluster
        .getNetwork()
        .setMessageDelay(
            (_, destination, _, _) ->
                Duration.ofMillis(destination.equals(distant) ? roundTripMillis : 0));
    List<NodeId> peers = new ArrayList<>(cluster.getNodeIds());
    peers.removeAll(List.of(node, distant));
    Collections.shuffle(peers, random);
    peers
        .subList(0, random.nextInt(4) == 0 ? 1 : 2)
        .forEach(peer -> cluster.getNetwork().blockDirection(distant, peer));
    runWithWrites(Duration.ofSeconds(random.nextInt(12)));
    if (random.nextInt(4) != 0) {
      cluster.getNetwork().blockDirection(distant, node);
    }
    switch (random.nextInt(4)) {
      case 0 -> cluster.stopNode(node);
      case 1 -> injectFault(pickElement(cluster.getNodeIds()));
      default -> damageDisk(node);
    }
    endProcess(node);
    cluster.startNode(node);
    runWithWrites(Duration.ofSeconds(8));
    cluster.getNetwork().setMessageDelay((_, _, _, _) -> Duration.ZERO);
    cluster.getNetwork().heal();
  }

  private void injectRemovalOrOutageFaults(NodeId node) {
    if (hasRemovedNode) {
      if (random.nextInt(4) == 0) {
        injectOutageFaults(node);
      }
    } else if (random.nextInt(4) == 0) {
      hasRemovedNode = true;
      removeHolder();
    } else {
      injectFault(node);
    }
  }

  /**
   * Removes a holder as early as a fast clock allows. The issuer recovers without it, and then
   * returns to it with a disk that predates the removal.
   */
  private void removeHolder() {
    checkServiceResumes();
    List<NodeId> peers =
        new ArrayList<>(
            cluster
                .getHistory(pickElement(cluster.getGroupIds()))
                .getLatestState()
                .getConfiguration()
                .voters());
    Collections.shuffle(peers, random);
    NodeId issuer = peers.removeLast();
    NodeId removed = peers.getLast();
    List<NodeId> absentVoters = peers.subList(0, peers.size() / 2);
    List<NodeId> minority = random.nextBoolean() ? List.of(removed) : List.of(removed, issuer);
    cluster.getNetwork().partition(absentVoters);
    runWithWrites(Duration.ofSeconds(3));
    DiskImage oldDisk = cluster.copyDisk(issuer);
    if (random.nextBoolean()) {
      cluster.stopNode(issuer);
    }
    replacePartition(minority);
    runWithWrites(Duration.ofNanos((long) (tokenTiming.getBindingNanos() / 1.05)));
    if (random.nextBoolean()) {
      cluster.stopNode(issuer);
    }
    endProcess(issuer);
    cluster.getNodeIds().stream()
        .filter(node -> !node.equals(removed))
        .forEach(node -> cluster.recordRemoval(node, removed));
    replacePartition(List.of(removed));
    cluster.startNode(issuer);
    // Afterwards no commit is only on the removed and the old disk.
    cluster.getGroupIds().forEach(groupId -> cluster.commitWrite(groupId, RECOVERY_TIMEOUT));

    damagedNode = issuer;
    endProcess(issuer);
    cluster.replaceDisk(issuer, oldDisk);
    replacePartition(absentVoters);
    stepWallClockSometimes();
    cluster.startNode(issuer);
    runWithWrites(Duration.ofSeconds(6));
    cluster.retireNode(removed);
    cluster.getNetwork().heal();
  }

  private void replacePartition(List<NodeId> side) {
    cluster.getNetwork().heal();
    cluster.getNetwork().partition(side);
  }

  private void proposeSplit(RaftGroup leader) {
    if (leader.getGroupId().equals(TestCluster.ROOT)
        && cluster.getGroupIds().size() < MAX_GROUP_COUNT) {
      cluster.proposeCommand(leader, ChainMachine.encodeSplit(new GroupId(nextGroupId++)));
    }
  }

  /** Starts to replace voters that lag by learners, and returns while that may be in progress. */
  private void changeGroups() {
    findRunningLeaders().forEach(leader -> cluster.getNodeIds().forEach(leader::addLearner));
    cluster.runFor(Duration.ofSeconds(1));
    for (RaftGroup leader : findRunningLeaders()) {
      List<NodeId> members = new ArrayList<>(leader.getConfiguration().getMembers());
      leader.getFollowers().stream()
          .filter(follower -> !follower.caughtUp())
          .forEach(follower -> members.remove(follower.node()));
      if (random.nextInt(4) == 0) {
        proposeSplit(leader);
      } else if (members.size() >= 3) {
        changeVoters(leader, members.subList(0, 3));
      }
    }
    for (int stepCount = random.nextInt(8); stepCount > 0; stepCount--) {
      findRunningLeaders().forEach(leader -> cluster.proposeWrite(leader, 0));
      cluster.runFor(STEP);
    }
  }

  private void damageDisk(NodeId node) {
    if (damagedNode == null || damagedNode.equals(node)) {
      damagedNode = node;
      DiskImage oldDisk = oldDisks.getOrDefault(node, DiskImage.EMPTY);
      cluster.replaceDisk(node, random.nextInt(3) == 0 ? DiskImage.EMPTY : oldDisk);
      restartLater(node);
    }
  }

  private void restartLater(NodeId node) {
    cluster.crashNode(node);
    if (random.nextBoolean()) {
      cluster.startNode(node);
    } else {
      scheduleRepair(() -> cluster.startNode(node));
    }
  }

  private void scheduleRepair(Runnable repair) {
    cluster.getSimulation().schedule(Duration.ofMillis(random.nextInt(1, 4000)), repair);
  }

  private void restoreLinkQuality() {
    cluster.getNetwork().setLossProbability(0);
    cluster.getNetwork().setReordering(0, Duration.ZERO);
    cluster.getNetwork().setMaxJitter(Duration.ofMillis(1));
  }

  private void maintainReplicas() {
    for (TestProcess process : cluster.getProcesses()) {
      process.removeObsoleteReplicas();
      if (random.nextInt(4) == 0) {
        process.flushStore();
      }
    }
    cluster.getGroupIds().forEach(this::supplyMissingReplicas);
    if (damagedNode != null && cluster.getGroupIds().stream().allMatch(this::isDamageRepaired)) {
      damagedNode = null;
    }
  }

  /**
   * A voter that skipped a split or was wiped has no replica, and a group without a leader sends it
   * none. As in the replica layer, any replica then supplies its applied state.
   */
  private void supplyMissingReplicas(GroupId groupId) {
    if (cluster.findLeaseHolder(groupId) != null) {
      return;
    }
    Configuration latest = cluster.getHistory(groupId).getLatestState().getConfiguration();
    for (NodeId voter : latest.getAllVoters()) {
      for (TestProcess process : cluster.getProcesses()) {
        ChainMachine source = process.findMachine(groupId);
        if (cluster.findGroup(voter, groupId) == null && source != null && random.nextBoolean()) {
          cluster.deliverSnapshot(voter, groupId, source.getState());
        }
      }
    }
  }

  private boolean isDamageRepaired(GroupId groupId) {
    NodeId leader = cluster.findLeaseHolder(groupId);
    if (leader == null) {
      return false;
    }
    RaftGroup group = cluster.findGroup(leader, groupId);
    Configuration applied = group.getAppliedMetadata().configuration();
    return (!applied.isMember(damagedNode) && !group.getConfiguration().isMember(damagedNode))
        || cluster.hasCaughtUp(damagedNode, groupId, group.getCommitIndex() - 5)
            && group.getFollowers().stream()
                .allMatch(follower -> !follower.node().equals(damagedNode) || follower.caughtUp());
  }

  private void checkServiceResumes() {
    // Every fault's repair is due within this time.
    for (int i = 0; i < 20; i++) {
      cluster.runFor(Duration.ofMillis(500));
      maintainReplicas();
    }
    for (GroupId groupId : cluster.getGroupIds()) {
      cluster.commitWrite(groupId, RECOVERY_TIMEOUT);
      cluster.runUntil(() -> cluster.isConverged(groupId), RECOVERY_TIMEOUT);
    }
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  TestCluster getCluster() {
    return cluster;
  }
}
