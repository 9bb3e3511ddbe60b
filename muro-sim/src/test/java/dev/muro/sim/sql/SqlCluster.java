package dev.muro.sim.sql;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.simenv.SimulatedIdentities;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Five sites of two {@link SqlNode}s each, with round trips of 10 to 80 ms drawn from the seed. */
final class SqlCluster {
  static final int SITE_COUNT = 5;
  static final Duration AWAIT_TIMEOUT = Duration.ofSeconds(60);

  private final Simulation simulation;
  private final SimulatedIdentities identities;
  private final StagingLimits stagingLimits;
  private final Map<NodeId, SqlNode> nodes = new TreeMap<>();
  private List<NodeId> disabledNodes = List.of();
  private String password = "password";
  private boolean clientsStopped;
  private int activeClientCount;

  SqlCluster(long seed) {
    this(seed, StagingLimits.DEFAULT);
  }

  /** Starts a cluster in which the second node of each site has {@code stagingLimits}. */
  SqlCluster(long seed, StagingLimits stagingLimits) {
    this(seed, stagingLimits, ClusterTopology.createUniform(SITE_COUNT, 2));
  }

  SqlCluster(long seed, StagingLimits stagingLimits, ClusterTopology topology) {
    this.stagingLimits = stagingLimits;
    simulation = new Simulation(seed, topology);
    identities = new SimulatedIdentities(simulation);
    for (int site = 1; site < topology.getSites().size(); site++) {
      for (int other = 0; other < site; other++) {
        Duration roundTrip = Duration.ofMillis(getRandom().nextInt(10, 81));
        simulation.getNetwork().setRoundTrip(new SiteId(site), new SiteId(other), roundTrip);
      }
    }
    startStoppedNodes();
    await(getFirstNode().getData().replicas().bootstrap());
  }

  Simulation getSimulation() {
    return simulation;
  }

  SimulatedIdentities getIdentities() {
    return identities;
  }

  RandomGenerator getRandom() {
    return simulation.getRandom();
  }

  SqlNode getFirstNode() {
    return nodes.values().iterator().next();
  }

  List<SqlNode> listRunningNodes() {
    return List.copyOf(nodes.values());
  }

  List<NodeId> listSiteNodes(int site) {
    return simulation.getTopology().getNodesOf(new SiteId(site));
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(getRandom().nextInt(elements.size()));
  }

  int pickSite() {
    return getRandom().nextInt(SITE_COUNT);
  }

  List<String> pickSiteNames(int siteCount) {
    return getRandom()
        .ints(0, SITE_COUNT)
        .distinct()
        .limit(siteCount)
        .mapToObj(site -> getSimulation().getTopology().getSiteName(new SiteId(site)))
        .toList();
  }

  void startStoppedNodes() {
    for (SimulatedNode machine : simulation.getNodes()) {
      if (!machine.isRunning()
          && !disabledNodes.contains(machine.getId())
          && !identities.isFrozen(machine.getId())) {
        ClusterTopology topology = identities.admitNode(machine.getId());
        nodes.put(
            machine.getId(),
            machine.start(
                (environment, transport) ->
                    new SqlNode(
                        environment,
                        topology,
                        transport,
                        machine.getId().value() % 2 == 0 ? stagingLimits : StagingLimits.DEFAULT,
                        password)));
      }
    }
  }

  /** Applies to the nodes that start from now on. */
  void setPassword(String newPassword) {
    password = newPassword;
  }

  /** Crashes {@code ids}, which do not start again until another call omits them. */
  void setDisabledNodes(List<NodeId> ids) {
    disabledNodes = ids;
    ids.forEach(this::crashNode);
  }

  void crashNode(NodeId id) {
    simulation.getNode(id).crash();
    SqlNode node = nodes.remove(id);
    if (node != null) {
      node.disconnectClients();
    }
  }

  /** Runs the blocking {@code task} on a random node of {@code site}; 57P03 if that is down. */
  <T> CompletableFuture<T> submitTask(int site, Function<SqlNode, T> task) {
    SqlNode node = nodes.get(pickElement(listSiteNodes(site)));
    return node == null
        ? CompletableFuture.failedFuture(
            new MuroException(SqlState.CANNOT_CONNECT_NOW, "the node is down"))
        : node.submitTask(task);
  }

  /**
   * Repeats {@code operation} until {@link #stopClients}. If its future fails with anything but a
   * {@link MuroException}, so does the simulation.
   */
  void startClient(Duration meanGap, Supplier<CompletableFuture<?>> operation) {
    simulation.schedule(
        Duration.ofNanos(getRandom().nextLong(2 * meanGap.toNanos())),
        () -> {
          if (!clientsStopped) {
            activeClientCount++;
            operation
                .get()
                .whenComplete(
                    (_, failure) -> {
                      activeClientCount--;
                      if (failure != null && !(Futures.unwrap(failure) instanceof MuroException)) {
                        failSimulation(Futures.unwrap(failure));
                      }
                      startClient(meanGap, operation);
                    });
          }
        });
  }

  /** Waits for the running operations, none of which may block for ever. */
  void stopClients() {
    clientsStopped = true;
    simulation.runUntil(() -> activeClientCount == 0, AWAIT_TIMEOUT);
    simulation.runFor(Duration.ZERO);
  }

  /** Runs the simulation until {@code sql} has committed or failed at a node of {@code site}. */
  SqlSession.Result runStatement(int site, String sql) {
    return await(submitTask(site, node -> SqlSession.runTransaction(node, false, sql)));
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, AWAIT_TIMEOUT);
  }

  private void failSimulation(Throwable failure) {
    simulation.schedule(
        Duration.ZERO,
        () -> {
          throw new AssertionError("a client failed: " + failure, failure);
        });
  }
}
