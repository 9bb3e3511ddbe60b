package dev.muro.allocator;

import dev.muro.allocator.moves.AllocatorStore;
import dev.muro.allocator.search.NodeResources;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.LayoutRewriter;
import dev.muro.catalog.RewriteJob;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.NetworkModel;
import dev.muro.net.Transport;
import dev.muro.replica.host.ReplicaManager;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Store;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.TxnNode;
import dev.muro.txn.api.CachePolicy;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Replicas, transactions and the allocator in a simulation of the benchmark's network. */
final class SimulatedDatabase {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Bytes MOVE_KEY_PREFIX = Bytes.of(0, 0, 0, 9);

  /** The components of one running node. */
  record Node(
      EventLoop loop,
      ReplicaManager replicas,
      KvClient client,
      AllocatorNode allocator,
      AllocatorStore moves,
      AllocatorControl control) {}

  /** These nodes have no SQL layer, and so no statements that could ask for a rewrite. */
  private static final class FixedSchema implements LayoutRewriter {
    @Override
    public CompletableFuture<Long> startRewrite(LayoutChange change, String reason) {
      throw new AssertionError("unexpected rewrite: " + reason);
    }

    @Override
    public List<RewriteJob> listRewrites() {
      return List.of();
    }

    @Override
    public CompletableFuture<Boolean> cancelRewrite(long rewriteId) {
      return CompletableFuture.completedFuture(false);
    }
  }

  final Simulation simulation;
  final ClusterTopology topology;
  final NetworkModel network;
  private final Catalog catalog;
  private final Map<NodeId, Node> nodes = new TreeMap<>();

  SimulatedDatabase(long seed, int siteCount, int nodesPerSite, Catalog catalog) {
    this.topology = ClusterTopology.createUniform(siteCount, nodesPerSite);
    this.simulation = new Simulation(seed, topology);
    this.network = TestTopologies.createNetwork(siteCount);
    this.catalog = catalog;
    for (SiteId site : topology.getSites()) {
      for (SiteId other : topology.getSites().subList(0, site.value())) {
        long nanos = Math.round(1e9 * network.getRoundTripSeconds(site, other));
        simulation.getNetwork().setRoundTrip(site, other, Duration.ofNanos(nanos));
      }
    }
    topology.getNodeIds().forEach(this::startNode);
    await(getNodeAt(new SiteId(0)).replicas().bootstrap());
  }

  void startNode(NodeId id) {
    nodes.put(id, simulation.getNode(id).start(this::createNode));
  }

  /** Returns the last node of {@code site}, which tests never crash. */
  Node getNodeAt(SiteId site) {
    return nodes.get(topology.getNodesOf(site).getLast());
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }

  private Node createNode(Environment environment, Transport transport) {
    AllocatorNode allocator = new AllocatorNode(environment, topology, transport);
    Store store = new MemoryStore(environment.disk());
    ReplicaManager replicas = new ReplicaManager(environment, topology, transport, store);
    TxnNode transactions =
        new TxnNode(
            environment,
            topology,
            transport,
            store,
            StagingLimits.DEFAULT,
            CachePolicy.DEFAULT,
            allocator.getObserver(),
            new DecliningTransformer());
    transactions.start(replicas.getDirectory());
    replicas.start(transactions.getStateMachineFactory());
    AllocatorStore moves = new AllocatorStore(transactions.getClient(), MOVE_KEY_PREFIX);
    AllocatorControl control =
        allocator.start(
            new AllocatorDependencies(
                replicas.getDirectory(),
                replicas.getAdmin(),
                moves,
                () -> catalog,
                () -> NodeResources.DEFAULT,
                new FixedSchema(),
                transactions.getClient()));
    return new Node(
        environment.loop(), replicas, transactions.getClient(), allocator, moves, control);
  }
}
