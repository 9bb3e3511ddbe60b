package dev.muro.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.MemberState;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.raft.Proposal;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.host.RaftOptions;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.GroupStatus;
import dev.muro.replica.Layout;
import dev.muro.replica.Replica;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.replica.recovery.CopySummary;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.SimulatedIdentities;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.storage.mvcc.GetResult;
import dev.muro.storage.mvcc.KeyValue;
import dev.muro.storage.mvcc.Mvcc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Replica managers in a simulation, with a client that increments counters and checks reads. */
final class SimulatedCluster {
  static final int REGION_COUNT = 16;
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** Small enough that a node that is down for a few seconds needs snapshots. */
  static final RaftOptions SHORT_LOG = new RaftOptions(4 << 10, 1, 3, 100_000, 1 << 20);

  private static final int KEYS_PER_REGION = 64;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);

  private record Process(
      ReplicaManager manager, Store store, Map<GroupId, CounterStateMachine> machines) {}

  private final Simulation simulation;
  private final Function<Environment, Store> storeFactory;
  private final Map<NodeId, Process> processes = new TreeMap<>();
  private final Map<Bytes, Long> proposedCounts = new TreeMap<>();
  private final Map<Bytes, Long> acknowledgedCounts = new TreeMap<>();

  /** For each key, its committed counter by timestamp. */
  private final Map<Bytes, NavigableMap<Long, Long>> committedVersions = new TreeMap<>();

  private final SimulatedIdentities identities;
  private boolean writing = true;
  private boolean clientPaused;
  private boolean proposesTimestamps;

  /** Stands for the wall clock in timestamps. */
  private long clientStepCount;

  /** Bootstraps one node in each of {@code siteCount} sites, and starts the client. */
  SimulatedCluster(long seed, int siteCount) {
    this(seed, siteCount, environment -> new MemoryStore(environment.disk()));
  }

  SimulatedCluster(long seed, int siteCount, Function<Environment, Store> storeFactory) {
    this(seed, siteCount, siteCount, storeFactory);
  }

  /** Starts only the first {@code startedCount} nodes. */
  SimulatedCluster(
      long seed, int siteCount, int startedCount, Function<Environment, Store> storeFactory) {
    simulation = new Simulation(seed, ClusterTopology.createUniform(siteCount, 1));
    this.storeFactory = storeFactory;
    identities = new SimulatedIdentities(simulation);
    for (int node = 1; node <= startedCount; node++) {
      startNode(node);
    }
    await(getManager(1).bootstrap());
    runClient();
  }

  static Span getRegion(int region) {
    return new Span(Bytes.of(0, 0, 1, 0, region), Bytes.of(0, 0, 1, 0, region + 1));
  }

  static List<NodeId> toNodeIds(int... numbers) {
    return Arrays.stream(numbers).mapToObj(NodeId::new).toList();
  }

  Simulation getSimulation() {
    return simulation;
  }

  ReplicaManager getManager(int node) {
    return processes.get(new NodeId(node)).manager();
  }

  CounterStateMachine getMachine(int node, GroupId groupId) {
    return processes.get(new NodeId(node)).machines().get(groupId);
  }

  GroupAdmin getAdmin(int node) {
    return getManager(node).getAdmin();
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }

  void runForSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  void startNode(int node) {
    NodeId id = new NodeId(node);
    if (identities.isFrozen(id)) {
      try {
        new SimulatedRecovery(this).createParticipant(id).resumeInstallation();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return;
    }
    ClusterTopology topology = identities.admitNode(id);
    simulation
        .getNode(id)
        .start(
            (environment, transport) -> {
              Store store = storeFactory.apply(environment);
              ReplicaManager manager =
                  new ReplicaManager(environment, topology, transport, store, SHORT_LOG);
              Map<GroupId, CounterStateMachine> machines = new TreeMap<>();
              manager.start(
                  replica -> {
                    machines.put(replica.getGroupId(), new CounterStateMachine(replica));
                    return machines.get(replica.getGroupId());
                  });
              return identities.isLost(id) && topology.getMembership().predecessorIds().isEmpty()
                  ? null
                  : processes.put(id, new Process(manager, store, machines));
            });
  }

  void startStoppedNodes() {
    startStoppedNodesExcept(List.of());
  }

  void startStoppedNodesExcept(List<NodeId> excludedNodes) {
    simulation.getTopology().getNodeIds().stream()
        .filter(node -> !isRunning(node) && !excludedNodes.contains(node))
        .forEach(node -> startNode(node.value()));
  }

  boolean isRunning(NodeId node) {
    return simulation.getNode(node).isRunning();
  }

  /** Returns whether {@code node} runs in the cluster that the client uses. */
  boolean isTracked(NodeId node) {
    return processes.containsKey(node);
  }

  SimulatedIdentities getIdentities() {
    return identities;
  }

  /** See {@link SimulatedRecovery#recoverCluster}. */
  List<RecoveryPlan.Loss> recoverWithout(int... lostNodes) {
    return new SimulatedRecovery(this).recoverCluster(toNodeIds(lostNodes));
  }

  void crashNode(int node) {
    simulation.getNode(new NodeId(node)).crash();
    Process process = processes.remove(new NodeId(node));
    if (process != null) {
      process.store().close();
    }
  }

  void crashAllNodes() {
    simulation.getTopology().getNodeIds().forEach(node -> crashNode(node.value()));
  }

  /** Ends {@code node}, and makes its removal count at all others. */
  void removeNode(int node) {
    crashNode(node);
    ClusterTopology topology = simulation.getTopology();
    topology.update(topology.getMembership().withState(new NodeId(node), MemberState.REMOVED));
  }

  /**
   * Copies the disks of {@code nodes}, and returns an action that crashes them and restores the
   * copies.
   */
  Runnable prepareRollback(int... nodes) {
    Map<NodeId, SimulatedDisk.Snapshot> disks = new TreeMap<>();
    toNodeIds(nodes)
        .forEach(node -> disks.put(node, simulation.getNode(node).getDisk().takeSnapshot()));
    return () ->
        disks.forEach(
            (node, disk) -> {
              crashNode(node.value());
              simulation.getNode(node).getDisk().restoreSnapshot(disk);
            });
  }

  void wipeNode(int node) {
    crashNode(node);
    simulation.getNode(new NodeId(node)).wipe();
  }

  /** Reads one counter at its lease holder, checks it, and increments it. */
  private void runClient() {
    simulation.schedule(WRITE_INTERVAL, this::runClient);
    clientStepCount++;
    if (clientPaused) {
      return;
    }
    Bytes key =
        getRegion(simulation.getRandom().nextInt(REGION_COUNT))
            .start()
            .concat(Bytes.of(simulation.getRandom().nextInt(KEYS_PER_REGION)));
    List<Replica> leaseHolders = new ArrayList<>();
    processes.forEach(
        (node, process) -> {
          if (!simulation.getNode(node).isPaused()) {
            process.machines().values().stream()
                .filter(machine -> machine.isServing(key))
                .forEach(machine -> leaseHolders.add(machine.getReplica()));
          }
        });
    assertThat(leaseHolders).as("lease holders of key %s", key).hasSizeLessThan(2);
    if (leaseHolders.isEmpty() || !writing) {
      return;
    }
    Replica replica = leaseHolders.getFirst();
    checkCounter(key, Mvcc.get(replica.getStore(), key, Mvcc.MAX_TIMESTAMP).value());
    Bytes command =
        proposesTimestamps
            ? key.concat(
                CounterState.Timestamps.CODEC.encode(
                    new CounterState.Timestamps(
                        clientStepCount, summarizeCopy(replica).lastCommitTimestamp())))
            : key;
    if (replica.propose(command) instanceof Proposal.Accepted accepted) {
      proposedCounts.merge(key, 1L, Long::sum);
      accepted
          .outcome()
          .thenAccept(
              outcome -> {
                if (outcome == ProposalOutcome.APPLIED) {
                  acknowledgedCounts.merge(key, 1L, Long::sum);
                  GetResult version = Mvcc.get(replica.getStore(), key, Mvcc.MAX_TIMESTAMP);
                  committedVersions
                      .computeIfAbsent(key, _ -> new TreeMap<>())
                      .put(version.newestTimestamp(), CounterState.decodeCounter(version.value()));
                }
              });
    }
  }

  private static CopySummary summarizeCopy(Replica replica) {
    return new CounterState(replica.getStore(), replica.getGroupId()).summarizeCopy();
  }

  /**
   * Returns for the first key of each region the highest closed timestamp of a running copy outside
   * {@code excludedNodes}.
   */
  Map<Bytes, Long> readClosedTimestamps(List<NodeId> excludedNodes) {
    Map<Bytes, Long> timestamps = new TreeMap<>();
    processes.forEach(
        (node, process) -> {
          for (Replica replica : process.manager().getReplicas()) {
            IntStream.range(0, REGION_COUNT)
                .mapToObj(region -> getRegion(region).start())
                .filter(
                    key ->
                        !excludedNodes.contains(node) && replica.getDescriptor().containsKey(key))
                .forEach(
                    key ->
                        timestamps.merge(key, summarizeCopy(replica).closedTimestamp(), Math::max));
          }
        });
    return timestamps;
  }

  private void checkCounter(Bytes key, Bytes value) {
    assertThat(CounterState.decodeCounter(value))
        .as("counter %s", key)
        .isBetween(acknowledgedCounts.getOrDefault(key, 0L), proposedCounts.getOrDefault(key, 0L));
  }

  boolean isServed(Bytes key) {
    return processes.values().stream()
        .flatMap(process -> process.machines().values().stream())
        .anyMatch(machine -> machine.isServing(key));
  }

  Store getStore(int node) {
    return processes.get(new NodeId(node)).store();
  }

  /**
   * Writes the same rows into every copy of the initial user group, outside the counters' regions.
   */
  void addBallast(int rowCount, int rowBytes) {
    for (int node = 1; node <= 3; node++) {
      WriteBatch batch = getStore(node).createBatch();
      Random random = new Random(1);
      for (int row = 0; row < rowCount; row++) {
        byte[] value = new byte[rowBytes];
        random.nextBytes(value);
        Mvcc.put(
            batch,
            getRegion(REGION_COUNT)
                .start()
                .concat(Bytes.of(row >> 16, (row >> 8) & 0xFF, row & 0xFF)),
            1,
            Bytes.wrap(value));
      }
      getStore(node).write(batch);
      getStore(node).flush();
    }
  }

  /** See {@link CounterState.Timestamps}. */
  void enableProposedTimestamps() {
    proposesTimestamps = true;
  }

  void setClientPaused(boolean clientPaused) {
    this.clientPaused = clientPaused;
  }

  /**
   * Returns the highest applied counter of each key at the running nodes outside {@code
   * excludedNodes}.
   */
  Map<Bytes, Long> readHighestCounters(List<NodeId> excludedNodes) {
    Map<Bytes, Long> counters = new TreeMap<>();
    processes.forEach(
        (node, process) -> {
          if (!excludedNodes.contains(node)) {
            proposedCounts
                .keySet()
                .forEach(
                    key ->
                        counters.merge(
                            key,
                            CounterState.decodeCounter(
                                Mvcc.get(process.store(), key, Mvcc.MAX_TIMESTAMP).value()),
                            Math::max));
          }
        });
    return counters;
  }

  /**
   * Makes the client follow a recovery. It allows the loss of only those increments that are in
   * {@code losses} and above {@code survivingCounts}.
   */
  void acceptLosses(List<RecoveryPlan.Loss> losses, Map<Bytes, Long> survivingCounts) {
    processes.keySet().removeIf(identities::isLost);
    committedVersions.forEach(
        (key, versions) -> {
          for (RecoveryPlan.Loss loss : losses) {
            if (SpanSets.findContaining(loss.spans(), key) != null) {
              versions.tailMap(loss.closedTimestamp(), false).clear();
              acknowledgedCounts.put(key, versions.isEmpty() ? 0 : versions.lastEntry().getValue());
            }
          }
        });
    survivingCounts.forEach((key, count) -> acknowledgedCounts.merge(key, count, Math::max));
  }

  long getAcknowledgedCount() {
    return acknowledgedCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Waits until all nodes agree on the layout and hold exactly its replicas. Then checks that the
   * copies are equal, that every counter is right, and that no store holds anything else.
   */
  void checkConvergence() {
    writing = false;
    for (int waitCount = 0; findDivergence() != null; waitCount++) {
      assertThat(waitCount).as(this::findDivergence).isLessThan(300);
      simulation.runFor(Duration.ofMillis(200));
    }
    Map<Bytes, Bytes> values = new TreeMap<>();
    for (GroupRoute route : getLayout().getRoutes()) {
      GroupDescriptor descriptor = route.descriptor();
      List<Span> ranges = StoredReplica.getStoreRanges(descriptor);
      Store leaderStore = processes.get(route.leader()).store();
      for (NodeId voter : descriptor.voters()) {
        assertThat(readRanges(processes.get(voter).store(), ranges))
            .isEqualTo(readRanges(leaderStore, ranges));
      }
      for (Span span : descriptor.spans()) {
        Mvcc.scan(leaderStore, span, Mvcc.MAX_TIMESTAMP, Direction.FORWARD, 1 << 30, 1 << 30)
            .rows()
            .stream()
            .filter(row -> !getRegion(REGION_COUNT).contains(row.key()))
            .forEach(row -> assertThat(values.put(row.key(), row.value())).isNull());
      }
    }
    assertThat(proposedCounts.keySet()).containsAll(values.keySet());
    proposedCounts.keySet().forEach(key -> checkCounter(key, values.get(key)));
    processes.values().forEach(SimulatedCluster::checkNoLeftovers);
    writing = true;
  }

  /** Returns what still has to happen until the cluster is idle and whole, or null. */
  private String findDivergence() {
    Layout layout = getLayout();
    for (Map.Entry<NodeId, Process> entry : processes.entrySet()) {
      ReplicaManager manager = entry.getValue().manager();
      if (!manager.getDirectory().getLayout().getRoutes().equals(layout.getRoutes())) {
        return entry.getKey() + " has " + manager.getDirectory().getLayout() + ", not " + layout;
      }
      List<GroupDescriptor> expected =
          layout.getRoutes().stream()
              .map(GroupRoute::descriptor)
              .filter(descriptor -> descriptor.voters().contains(entry.getKey()))
              .toList();
      List<GroupDescriptor> actual =
          manager.getReplicas().stream().map(Replica::getDescriptor).toList();
      if (actual.size() != expected.size() || !actual.containsAll(expected)) {
        return entry.getKey() + " hosts " + actual + ", not " + expected;
      }
    }
    for (GroupRoute route : layout.getRoutes()) {
      List<GroupStatus> statuses =
          getAdmin(route.leader().value()).getLedGroups().stream()
              .filter(status -> status.descriptor().equals(route.descriptor()))
              .toList();
      if (statuses.isEmpty() || !isIdle(route, statuses.getFirst())) {
        return route + " has the status " + statuses;
      }
    }
    return null;
  }

  private Layout getLayout() {
    return processes.values().iterator().next().manager().getDirectory().getLayout();
  }

  private boolean isIdle(GroupRoute route, GroupStatus status) {
    long lastIndex =
        getManager(route.leader().value()).findReplica(route.getGroupId()).getLastIndex();
    List<NodeId> voters = route.descriptor().voters();
    return status.followers().stream()
            .allMatch(follower -> follower.caughtUp() && voters.contains(follower.node()))
        && voters.stream()
            .map(voter -> getManager(voter.value()).findReplica(route.getGroupId()))
            .allMatch(replica -> replica.getAppliedIndex() == lastIndex);
  }

  private static void checkNoLeftovers(Process process) {
    int ownedCount = 0;
    for (Replica replica : process.manager().getReplicas()) {

      ownedCount +=
          readRanges(process.store(), StoredReplica.getStoreRanges(replica.getDescriptor())).size();
    }
    Span replicatedSections = new Span(Bytes.of(2), Bytes.of(0xFF));
    assertThat(readRanges(process.store(), List.of(replicatedSections)).size())
        .isEqualTo(ownedCount);
  }

  private static List<KeyValue> readRanges(Store store, List<Span> ranges) {
    List<KeyValue> entries = new ArrayList<>();
    for (Span range : ranges) {
      try (StoreIterator iterator = store.openIterator(range, Direction.FORWARD)) {
        while (iterator.next()) {
          entries.add(new KeyValue(iterator.getKey(), iterator.getValue()));
        }
      }
    }
    return entries;
  }
}
