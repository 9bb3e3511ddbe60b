package dev.muro.raft.host;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.MemberState;
import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.LocalWitness;
import dev.muro.raft.Proposal;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.Role;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.SimulatedNetwork;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Simulated nodes that run Raft groups. Lease safety is checked after every event. */
final class TestCluster {

  static final GroupId ROOT = new GroupId(1);

  /** Small enough that a few seconds of writes cause truncation, disk reads and snapshots. */
  static final RaftOptions SMALL_LOG = new RaftOptions(4 << 10, 2, 12, 400, 8 << 10);

  /** A node's log files and state store at one moment. */
  record DiskImage(SimulatedDisk.Snapshot files, Map<GroupId, ChainState> store) {
    static final DiskImage EMPTY = new DiskImage(new SimulatedDisk.Snapshot(Map.of()), Map.of());
  }

  private final Simulation simulation;
  private final RaftOptions options;
  private final Map<NodeId, Map<GroupId, ChainState>> stores = new TreeMap<>();
  private final Map<NodeId, TestProcess> processes = new TreeMap<>();
  private final Map<GroupId, History> histories = new TreeMap<>();
  private final Map<NodeId, Long> hostIds = new TreeMap<>();
  private final Map<Boot, LocalWitness> localWitnesses = new HashMap<>();
  private boolean hasLocalWitnesses;

  private record Boot(NodeId node, long hostId, long bootId) {}

  /** Each node has its own view of the members, which a replaced disk resets. */
  private final Map<NodeId, ClusterTopology> topologies = new TreeMap<>();

  private final Set<NodeId> retiredNodes = new TreeSet<>();
  private long nextValue;
  private int snapshotCount;

  /** Starts one node per site and bootstraps {@link #ROOT}, whose first voter campaigns. */
  TestCluster(long seed, int nodeCount, int voterCount, RaftOptions options) {
    this.simulation = new Simulation(seed, ClusterTopology.createUniform(nodeCount, 1));
    this.options = options;
    List<NodeId> voters = getNodeIds().subList(0, voterCount);
    ChainState initial = ChainState.createInitial(Configuration.ofVoters(voters));
    registerGroup(ROOT, initial);
    for (NodeId node : getNodeIds()) {
      stores.put(node, new TreeMap<>(voters.contains(node) ? Map.of(ROOT, initial) : Map.of()));
      startNode(node);
    }
    findGroup(voters.getFirst(), ROOT).campaign();
  }

  void startNode(NodeId node) {
    if (!processes.containsKey(node) && !retiredNodes.contains(node)) {
      retiredNodes.forEach(retired -> recordRemoval(node, retired));
      // A real node waits for disk space before it opens its log.
      simulation.getNode(node).getDisk().setFull(false);
      processes.put(
          node,
          simulation
              .getNode(node)
              .start(
                  (environment, transport) ->
                      new TestProcess(
                          this,
                          environment,
                          getTopology(node),
                          transport,
                          options,
                          stores.get(node))));
    }
  }

  void crashNode(NodeId node) {
    simulation.getNode(node).crash();
    processes.remove(node);
  }

  /** Crashes the node's process without rebooting its machine. */
  void killProcess(NodeId node) {
    simulation.getNode(node).killProcess();
    processes.remove(node);
  }

  /** Lets the node's next process start on another host. */
  void replaceHost(NodeId node) {
    hostIds.merge(node, 1L, Long::sum);
  }

  void enableLocalWitnesses() {
    hasLocalWitnesses = true;
    processes.values().forEach(TestProcess::attachLocalWitness);
  }

  LocalWitness getLocalWitness(NodeId node, long bootId) {
    return hasLocalWitnesses
        ? localWitnesses.computeIfAbsent(
            new Boot(node, getHostId(node), bootId), _ -> new MemoryWitness())
        : LocalWitness.NONE;
  }

  long getHostId(NodeId node) {
    return hostIds.getOrDefault(node, 0L);
  }

  /** Stops the node cleanly, or kills it if it is paused meanwhile. */
  void stopNode(NodeId node) {
    if (processes.containsKey(node)) {
      tryRunUntil(processes.get(node).prepareStop()::isDone, Duration.ofSeconds(2));
      crashNode(node);
    }
  }

  DiskImage copyDisk(NodeId node) {
    return new DiskImage(
        simulation.getNode(node).getDisk().takeSnapshot(), new TreeMap<>(stores.get(node)));
  }

  /** Crashes the node and replaces its disk. */
  void replaceDisk(NodeId node, DiskImage image) {
    crashNode(node);
    simulation.getNode(node).getDisk().restoreSnapshot(image.files());
    stores.put(node, new TreeMap<>(image.store()));
    topologies.remove(node);
  }

  private ClusterTopology getTopology(NodeId node) {
    return topologies.computeIfAbsent(
        node, _ -> new ClusterTopology(simulation.getTopology().getMembership()));
  }

  /** Makes the removal of {@code removed} count at {@code observer}. */
  void recordRemoval(NodeId observer, NodeId removed) {
    ClusterTopology topology = getTopology(observer);
    topology.update(topology.getMembership().withState(removed, MemberState.REMOVED));
  }

  /** Stops {@code removed} for good. Every present and later process knows of its removal. */
  void retireNode(NodeId removed) {
    crashNode(removed);
    retiredNodes.add(removed);
    getNodeIds().forEach(node -> recordRemoval(node, removed));
  }

  void registerGroup(GroupId groupId, ChainState initial) {
    histories.computeIfAbsent(groupId, _ -> new History(initial));
  }

  void deliverSnapshot(NodeId destination, GroupId groupId, ChainState state) {
    TestProcess process = processes.get(destination);
    if (process != null) {
      snapshotCount++;
      process.receiveSnapshot(groupId, state);
    }
  }

  /** Proposes a unique command; completes with null if {@code group} rejects it. */
  CompletableFuture<ProposalOutcome> proposeWrite(RaftGroup group, int paddingBytes) {
    return proposeCommand(group, ChainMachine.encodeWrite(++nextValue, paddingBytes));
  }

  CompletableFuture<ProposalOutcome> proposeCommand(RaftGroup group, Bytes command) {
    if (!(group.propose(command) instanceof Proposal.Accepted accepted)) {
      return CompletableFuture.completedFuture(null);
    }
    return accepted
        .outcome()
        .whenComplete(
            (outcome, _) -> {
              if (outcome == ProposalOutcome.APPLIED) {
                getHistory(group.getGroupId()).recordAcknowledged(accepted.index());
              }
            });
  }

  /** Waits for a lease holder of the group, and has it commit a write. */
  void commitWrite(GroupId groupId, Duration timeout) {
    ProposalOutcome outcome = null;
    for (int attempt = 0; attempt < 3 && outcome != ProposalOutcome.APPLIED; attempt++) {
      runUntil(() -> findLeaseHolder(groupId) != null, timeout);
      outcome = await(proposeWrite(findGroup(findLeaseHolder(groupId), groupId), 0), timeout);
    }
    if (outcome != ProposalOutcome.APPLIED) {
      throw new AssertionError(groupId + " commits nothing: " + describeGroups());
    }
  }

  <T> T await(CompletableFuture<T> future, Duration timeout) {
    runUntil(future::isDone, timeout);
    return future.join();
  }

  void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("timeout after " + timeout + ": " + describeGroups());
    }
  }

  boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    return simulation.tryRunUntil(
        () -> {
          histories.keySet().forEach(this::recordElectedLeaders);
          histories.keySet().forEach(this::findLeaseHolder);
          return condition.getAsBoolean();
        },
        timeout);
  }

  private void recordElectedLeaders(GroupId groupId) {
    for (NodeId node : processes.keySet()) {
      RaftGroup group = findGroup(node, groupId);
      if (group != null && group.getRole() == Role.LEADER) {
        getHistory(groupId).recordElection(node, group.getTerm());
      }
    }
  }

  /** Returns the lease holder or null, and fails if there are two or its state is stale. */
  NodeId findLeaseHolder(GroupId groupId) {
    NodeId holder = null;
    for (TestProcess process : processes.values()) {
      ChainMachine machine = process.findMachine(groupId);
      if (machine == null || !machine.getGroup().hasLease()) {
        continue;
      }
      if (holder != null
          || machine.getState().getIndex() < getHistory(groupId).getAcknowledgedIndex()) {
        throw new AssertionError(
            process.getNodeId() + " has an invalid lease: " + describeGroups());
      }
      holder = process.getNodeId();
    }
    return holder;
  }

  /** Returns whether every member of the group has recovered and applied everything. */
  boolean isConverged(GroupId groupId) {
    ChainState latest = getHistory(groupId).getLatestState();
    return latest.getConfiguration().getMembers().stream()
        .allMatch(
            node -> retiredNodes.contains(node) || hasCaughtUp(node, groupId, latest.getIndex()));
  }

  boolean hasCaughtUp(NodeId node, GroupId groupId, long index) {
    RaftGroup group = findGroup(node, groupId);
    return group != null && !group.isRecovering() && group.getAppliedIndex() >= index;
  }

  RaftGroup findGroup(NodeId node, GroupId groupId) {
    TestProcess process = processes.get(node);
    ChainMachine machine = process == null ? null : process.findMachine(groupId);
    return machine == null ? null : machine.getGroup();
  }

  private String describeGroups() {
    StringBuilder text = new StringBuilder();
    histories.forEach(
        (groupId, history) -> {
          text.append("\n%s: %s".formatted(groupId, history.getLatestState().metadata()));
          for (NodeId node : getNodeIds()) {
            RaftGroup group = findGroup(node, groupId);
            if (group != null) {
              text.append(
                  "\n  %s %s term=%d applied=%d last=%d recovering=%b %s %s"
                      .formatted(
                          node,
                          group.getRole(),
                          group.getTerm(),
                          group.getAppliedIndex(),
                          group.getLastIndex(),
                          group.isRecovering(),
                          group.getConfiguration(),
                          group.getFollowers()));
            }
          }
        });
    return text.toString();
  }

  History getHistory(GroupId groupId) {
    return histories.get(groupId);
  }

  List<GroupId> getGroupIds() {
    return List.copyOf(histories.keySet());
  }

  List<TestProcess> getProcesses() {
    return List.copyOf(processes.values());
  }

  List<NodeId> getNodeIds() {
    return simulation.getTopology().getNodeIds();
  }

  int getSnapshotCount() {
    return snapshotCount;
  }

  Simulation getSimulation() {
    return simulation;
  }

  SimulatedNetwork getNetwork() {
    return simulation.getNetwork();
  }
}
