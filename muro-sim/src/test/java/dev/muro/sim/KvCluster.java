package dev.muro.sim;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.RelayingTransport;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.Layout;
import dev.muro.replica.host.ReplicaManager;
import dev.muro.sim.bank.AccountTransformer;
import dev.muro.simenv.SimulatedNetwork;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Store;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.TxnNode;
import dev.muro.txn.api.CachePolicy;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.api.WorkloadObserver;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Five sites of two nodes each, with storage, Raft, replicas and transactions, on virtual time.
 * Round trips are 20 ms between the sites 0, 1 and 2, and 80 ms to the sites 3 and 4.
 */
public final class KvCluster {
  public static final int SITE_COUNT = 5;
  public static final Duration AWAIT_TIMEOUT = Duration.ofSeconds(60);

  private record Node(
      ReplicaManager replicas, TxnNode transactions, MemoryStore store, EventLoop loop) {}

  final SimulatedDirectCalls directCalls = new SimulatedDirectCalls();

  private final Map<NodeId, Transport> transports = new HashMap<>();
  private final Simulation simulation;
  private final WorkloadObserver observer;
  private final StagingLimits stagingLimits;
  private final CachePolicy cachePolicy;
  private final Map<NodeId, Node> nodes = new TreeMap<>();
  private final Map<NodeId, Duration> detectionDelayByNode = new TreeMap<>();
  private boolean hasSlowDisks;
  private int loopDiskReadCount;
  private Duration detectionDelay = Duration.ZERO;

  public KvCluster(long seed) {
    this(seed, WorkloadObserver.NONE);
  }

  /** Starts and bootstraps a cluster whose gateways all report to {@code observer}. */
  public KvCluster(long seed, WorkloadObserver observer) {
    this(seed, observer, SITE_COUNT);
  }

  /** Starts a cluster of another size, whose sites from 3 on are all distant. */
  public KvCluster(long seed, WorkloadObserver observer, int siteCount) {
    this(
        seed,
        observer,
        ClusterTopology.createUniform(siteCount, 2),
        StagingLimits.DEFAULT,
        CachePolicy.DEFAULT);
  }

  /** Starts a cluster in which the second node of each site has {@code stagingLimits}. */
  public KvCluster(long seed, StagingLimits stagingLimits) {
    this(
        seed,
        WorkloadObserver.NONE,
        ClusterTopology.createUniform(SITE_COUNT, 2),
        stagingLimits,
        CachePolicy.DEFAULT);
  }

  /** Makes each miss of a row cache wait for the disk, also after a restart. */
  void simulateSlowDisks() {
    hasSlowDisks = true;
    getNodeIds().forEach(node -> simulateSlowDisk(nodes.get(node).store(), nodes.get(node).loop()));
  }

  private void simulateSlowDisk(MemoryStore store, EventLoop loop) {
    store.simulateSlowDisk(() -> loopDiskReadCount += loop.isInLoop() ? 1 : 0);
  }

  void clearRowCaches() {
    getNodeIds().stream()
        .filter(this::isRunning)
        .forEach(node -> getStore(node).getRowCache().clearRanges(Mvcc.getStoreRanges(Span.USER)));
  }

  int getLoopDiskReadCount() {
    return loopDiskReadCount;
  }

  /**
   * Like that constructor, but a node mirrors each neighbor's group that it has read once, has a
   * row cache, and loads a cache after eight reads.
   */
  public static KvCluster createWithMirrors(long seed, StagingLimits stagingLimits) {
    return new KvCluster(
        seed,
        WorkloadObserver.NONE,
        ClusterTopology.createUniform(SITE_COUNT, 2),
        stagingLimits,
        new CachePolicy(0, 0, 1));
  }

  /** Like {@link #createWithMirrors}, for a cluster that is not finalized. */
  static KvCluster createWithPreviousProtocol(long seed) {
    List<NodeInfo> members = ClusterTopology.createUniform(SITE_COUNT, 2).getNodes();
    return new KvCluster(
        seed,
        WorkloadObserver.NONE,
        new ClusterTopology(Membership.createInitial(0, Membership.NEWEST_VERSION - 1, members)),
        StagingLimits.DEFAULT,
        new CachePolicy(0, 0, 1));
  }

  /** Starts three sites of {@code nodesPerSite} nodes, which {@link #getNode} does not number. */
  static KvCluster createWithMirrors(long seed, int nodesPerSite) {
    return new KvCluster(
        seed,
        WorkloadObserver.NONE,
        ClusterTopology.createUniform(3, nodesPerSite),
        StagingLimits.DEFAULT,
        new CachePolicy(0, 0, 1));
  }

  private KvCluster(
      long seed,
      WorkloadObserver observer,
      ClusterTopology topology,
      StagingLimits stagingLimits,
      CachePolicy cachePolicy) {
    this.cachePolicy = cachePolicy;
    this.stagingLimits = stagingLimits;
    this.observer = observer;
    simulation = new Simulation(seed, topology);
    for (int farSite = 3; farSite < topology.getSites().size(); farSite++) {
      for (int site = 0; site < farSite; site++) {
        getNetwork().setRoundTrip(new SiteId(site), new SiteId(farSite), Duration.ofMillis(80));
      }
    }
    getNodeIds().forEach(this::startNode);
    await(nodes.get(getNode(0, 0)).replicas().bootstrap());
  }

  /** Returns the node with {@code index} 0 or 1 in {@code site}. */
  public static NodeId getNode(int site, int index) {
    return new NodeId(2 * site + index + 1);
  }

  /** Returns the other node in the site of {@code node}. */
  public static NodeId getNeighbor(NodeId node) {
    return getNode((node.value() - 1) / 2, node.value() % 2);
  }

  public static List<NodeId> listSiteNodes(int site) {
    return List.of(getNode(site, 0), getNode(site, 1));
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public SimulatedNetwork getNetwork() {
    return simulation.getNetwork();
  }

  long countSentBytes(NodeId node, TrafficClass trafficClass) {
    return transports.get(node).getLinkStatistics().stream()
        .mapToLong(link -> link.bytesSent().getOrDefault(trafficClass, 0L))
        .sum();
  }

  public List<NodeId> getNodeIds() {
    return simulation.getTopology().getNodeIds();
  }

  public long getNowNanos() {
    return simulation.getNowNanos();
  }

  public boolean isRunning(NodeId node) {
    return simulation.getNode(node).isRunning();
  }

  public KvClient getClient(NodeId node) {
    return nodes.get(node).transactions().getClient();
  }

  public GroupAdmin getAdmin(NodeId node) {
    return nodes.get(node).replicas().getAdmin();
  }

  public Layout getLayout(NodeId node) {
    return nodes.get(node).replicas().getDirectory().getLayout();
  }

  long getLastIndex(NodeId node, GroupId group) {
    return requireNonNull(nodes.get(node).replicas().findReplica(group)).getLastIndex();
  }

  public Store getStore(NodeId node) {
    return nodes.get(node).store();
  }

  /** Starts {@code id} from its disk, unless it is running. */
  public void startNode(NodeId id) {
    if (!isRunning(id)) {
      nodes.put(id, simulation.getNode(id).start(this::bootNode));
    }
  }

  /** Sets how long nodes take to notice that a peer is unreachable. The default is no time. */
  public void setDetectionDelay(Duration delay) {
    detectionDelay = delay;
  }

  /** Overrides the detection delay of {@code observer}. */
  public void setDetectionDelay(NodeId observer, Duration delay) {
    detectionDelayByNode.put(observer, delay);
  }

  public void stopNodeCleanly(NodeId id) {
    await(nodes.get(id).replicas().prepareStop());
    crashNode(id);
  }

  /** Commits a transaction through {@code gateway} that writes one byte to {@code key}. */
  public void commitValue(NodeId gateway, Bytes key, int value) {
    KvTransaction transaction = getClient(gateway).begin(1, null);
    transaction.put(key, Bytes.of(value));
    await(transaction.commit());
  }

  public Bytes readValue(NodeId gateway, Bytes key) {
    try (KvSnapshot snapshot = getClient(gateway).beginAdaptiveSnapshot(1)) {
      return await(snapshot.read(List.of(new ReadRequest.Get(key)))).getFirst().getValue();
    }
  }

  public void crashNode(NodeId id) {
    simulation.getNode(id).crash();
  }

  /** Moves {@code span} to a group of its own on {@code voters}, led by the first. */
  public GroupId placeSpan(Span span, List<NodeId> voters) {
    NodeId node = voters.getFirst();
    GroupAdmin admin = getAdmin(node);
    GroupId parent = getLayout(node).locateKey(span.start()).getGroupId();
    GroupId group =
        await(admin.split(parent, GroupAdmin.ANY_GENERATION, List.of(span))).newGroup().groupId();
    await(admin.changeReplicas(group, GroupAdmin.ANY_GENERATION, voters));
    await(admin.transferLeader(group, node));
    runFor(Duration.ofMillis(200));
    return group;
  }

  public void schedule(long delayNanos, Runnable action) {
    simulation.schedule(Duration.ofNanos(delayNanos), action);
  }

  public void runFor(Duration duration) {
    simulation.runFor(duration);
  }

  /** Runs until {@code future} is complete, and returns its result or throws its failure. */
  public <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, AWAIT_TIMEOUT);
  }

  /** Returns the virtual time that {@code future} takes to complete, normally or not. */
  public Duration measureDuration(CompletableFuture<?> future) {
    long startNanos = getNowNanos();
    simulation.runUntil(future::isDone, AWAIT_TIMEOUT);
    return Duration.ofNanos(getNowNanos() - startNanos);
  }

  /** Runs until {@code future} is complete, and returns its SQLSTATE: 00000 for success. */
  public SqlState awaitSqlState(CompletableFuture<?> future) {
    try {
      await(future);
      return SqlState.SUCCESSFUL_COMPLETION;
    } catch (MuroException failure) {
      return failure.getSqlState();
    }
  }

  private Node bootNode(Environment environment, Transport network) {
    Transport transport =
        new RelayingTransport(
            environment,
            simulation.getTopology(),
            new DelayedDetectionTransport(
                network,
                environment.clock(),
                () -> detectionDelayByNode.getOrDefault(environment.nodeId(), detectionDelay),
                directCalls.attachNode(environment)));
    transports.put(environment.nodeId(), network);
    ClusterTopology topology = simulation.getTopology();
    MemoryStore store = new MemoryStore(environment.disk());
    if (!cachePolicy.equals(CachePolicy.DEFAULT)) {
      store.enableRowCache();
    }
    if (hasSlowDisks) {
      simulateSlowDisk(store, environment.loop());
    }
    ReplicaManager replicas = new ReplicaManager(environment, topology, transport, store);
    TxnNode transactions =
        new TxnNode(
            environment,
            topology,
            transport,
            store,
            environment.nodeId().value() % 2 == 0 ? stagingLimits : StagingLimits.DEFAULT,
            cachePolicy,
            observer,
            new AccountTransformer());
    environment
        .loop()
        .execute(
            () -> {
              transactions.start(replicas.getDirectory());
              replicas.start(transactions.getStateMachineFactory());
            });
    return new Node(replicas, transactions, store, environment.loop());
  }
}
