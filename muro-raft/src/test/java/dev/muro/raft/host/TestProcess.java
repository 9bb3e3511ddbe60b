package dev.muro.raft.host;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.Transport;
import dev.muro.raft.Configuration;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.Role;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** One run of one node: a {@link MultiRaft}, and the part that the replica layer plays for it. */
final class TestProcess {

  private static final long MAX_STORE_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private final TestCluster cluster;
  private final Environment environment;
  private final MultiRaft raft;

  /** The flushed states, which survive this process. */
  private final Map<GroupId, ChainState> store;

  private final Map<GroupId, ChainMachine> machines = new TreeMap<>();

  /** Groups that wait for a flush after a split, or ingest a snapshot. */
  private final Set<GroupId> busyGroups = new TreeSet<>();

  private boolean storeCongested;

  TestProcess(
      TestCluster cluster,
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      RaftOptions options,
      Map<GroupId, ChainState> store) {
    this.cluster = cluster;
    this.environment = environment;
    this.raft = new MultiRaft(environment, topology, transport, options);
    this.store = store;
    raft.setHostId(cluster.getHostId(environment.nodeId()));
    attachLocalWitness();
    store.forEach(this::openGroup);
    raft.getUnopenedGroupIds().forEach(raft::removeGroup);
  }

  void attachLocalWitness() {
    raft.setLocalWitness(
        cluster.getLocalWitness(environment.nodeId(), environment.clock().getBootId()));
  }

  private void openGroup(GroupId groupId, ChainState state) {
    ChainMachine machine = createMachine(groupId, state);
    machine.setGroup(raft.openGroup(groupId, state.metadata(), machine));
  }

  private ChainMachine createMachine(GroupId groupId, ChainState state) {
    ChainMachine machine = new ChainMachine(this, groupId, cluster.getHistory(groupId), state);
    machines.put(groupId, machine);
    return machine;
  }

  void createChild(ChainMachine parent, GroupId childId) {
    ChainState initial =
        ChainState.createInitial(
            Configuration.ofVoters(parent.getState().getConfiguration().voters()));
    cluster.registerGroup(childId, initial);
    if (!initial.getConfiguration().isVoter(getNodeId())) {
      return;
    }
    store.put(childId, initial);
    flushStore();
    busyGroups.add(childId);
    long splitIndex = parent.getState().getIndex();
    RaftGroup parentGroup = parent.getGroup();
    boolean preferred = parentGroup.getRole() == Role.LEADER;
    scheduleAfterStoreDelay(
        () -> {
          busyGroups.remove(childId);
          ChainMachine child = createMachine(childId, initial);
          child.setGroup(parentGroup.openChild(childId, splitIndex, initial.metadata(), child));
          if (preferred) {
            child.getGroup().campaign();
          }
        });
  }

  CompletableFuture<?> sendSnapshot(GroupId groupId, ChainState state, NodeId destination) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    scheduleAfterStoreDelay(
        () -> {
          cluster.deliverSnapshot(destination, groupId, state);
          scheduleAfterStoreDelay(() -> finished.complete(null));
        });
    return finished;
  }

  void receiveSnapshot(GroupId groupId, ChainState state) {
    environment.loop().execute(() -> ingestSnapshot(groupId, state));
  }

  private void ingestSnapshot(GroupId groupId, ChainState state) {
    ChainMachine existing = machines.get(groupId);
    if (busyGroups.contains(groupId)
        || (existing != null && existing.getState().getIndex() >= state.getIndex())
        || overlapsLocalGroup(groupId, state)) {
      return;
    }
    busyGroups.add(groupId);
    if (existing != null) {
      existing.getGroup().suspendApply();
      existing.setState(state);
    }
    // A crash during the delay leaves the store ahead of the log.
    store.put(groupId, state);
    scheduleAfterStoreDelay(
        () -> {
          busyGroups.remove(groupId);
          if (existing == null) {
            openGroup(groupId, state);
          } else {
            existing.getGroup().installSnapshot(state.metadata());
          }
        });
  }

  /** A child overlaps the root group until that has applied their split. */
  private boolean overlapsLocalGroup(GroupId groupId, ChainState state) {
    if (groupId.equals(TestCluster.ROOT)) {
      return store.keySet().stream()
          .anyMatch(local -> !local.equals(groupId) && !state.children().contains(local));
    }
    ChainState root = store.get(TestCluster.ROOT);
    return root != null && !root.children().contains(groupId);
  }

  /** Removes the replicas that a committed configuration has dropped. */
  void removeObsoleteReplicas() {
    environment
        .loop()
        .execute(
            () -> {
              for (GroupId groupId : new TreeSet<>(machines.keySet())) {
                ChainState latest = cluster.getHistory(groupId).getLatestState();
                if (!busyGroups.contains(groupId)
                    && !latest.getConfiguration().isMember(getNodeId())) {
                  machines.remove(groupId);
                  store.remove(groupId);
                  raft.removeGroup(groupId);
                }
              }
            });
  }

  private void scheduleAfterStoreDelay(Runnable action) {
    environment.loop().schedule(environment.random().nextLong(MAX_STORE_DELAY_NANOS), action);
  }

  CompletableFuture<Void> prepareStop() {
    return CompletableFuture.supplyAsync(raft::handOverLeadership, environment.loop())
        .thenCompose(handover -> handover)
        .thenCompose(_ -> raft.prepareStop());
  }

  void flushStore() {
    machines.forEach((groupId, machine) -> store.put(groupId, machine.getState()));
  }

  long getDurableIndex(GroupId groupId) {
    return store.get(groupId).getIndex();
  }

  NodeId getNodeId() {
    return environment.nodeId();
  }

  ChainMachine findMachine(GroupId groupId) {
    return machines.get(groupId);
  }

  boolean isStoreCongested() {
    return storeCongested;
  }

  void setStoreCongested(boolean congested) {
    storeCongested = congested;
  }
}
