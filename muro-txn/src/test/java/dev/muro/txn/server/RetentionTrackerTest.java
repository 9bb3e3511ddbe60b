package dev.muro.txn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.net.PeerGrid;
import dev.muro.net.Transport;
import dev.muro.replica.directory.GossipDirectory;
import dev.muro.replica.host.lifecycle.InitialLayout;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTrackerTest {
  private static final int SITE_COUNT = 5;

  private record TrackedNode(NodeServices services, RetentionTracker retention) {}

  @ParameterizedTest
  @CsvSource({
    // Nodes per site, lost nodes of one site, whether one had a pin, and minutes of retention.
    "26, 1, false, 2",
    "26, 1, true, 30",
    "26, 13, false, 30",
    "25, 1, false, 30"
  })
  void versionsAreKeptForUnreachableNodes(
      int nodesPerSite, int lostCount, boolean hadPin, int expectedMinutes) {
    ClusterTopology topology = ClusterTopology.createUniform(SITE_COUNT, nodesPerSite);
    Simulation simulation = new Simulation(1, topology);
    List<SimulatedNode> machines = List.copyOf(simulation.getNodes());
    TrackedNode first =
        machines
            .getFirst()
            .start((environment, direct) -> startNode(environment, topology, direct));
    machines.stream().skip(1).forEach(machine -> machine.start((_, transport) -> transport));
    runTicks(simulation, first, Duration.ofSeconds(70));

    long snapshotTimestamp = first.services().getClock().getTimestamp();
    List<NodeId> lostNodes = topology.getNodesOf(new SiteId(SITE_COUNT - 1)).subList(0, lostCount);
    if (hadPin) {
      first.retention().pinVersions(lostNodes.getFirst(), snapshotTimestamp);
    }
    lostNodes.forEach(node -> simulation.getNode(node).crash());

    runTicks(simulation, first, Duration.ofMinutes(expectedMinutes));
    assertThat(first.retention().getCollectionThreshold()).isLessThan(snapshotTimestamp);
    runTicks(simulation, first, Duration.ofMinutes(1));
    assertThat(first.retention().getCollectionThreshold()).isGreaterThan(snapshotTimestamp);
  }

  private static TrackedNode startNode(
      Environment environment, ClusterTopology topology, Transport transport) {
    NodeServices services = new NodeServices(environment, topology, transport);
    services.start(
        new GossipDirectory(
            environment,
            transport,
            new MemoryStore(environment.disk()),
            new PeerGrid(topology, environment.nodeId()),
            InitialLayout.createRoutes(topology)),
        (_, _, _) -> {});
    return new TrackedNode(services, new RetentionTracker(services, environment));
  }

  private static void runTicks(Simulation simulation, TrackedNode node, Duration duration) {
    for (long tick = 0; tick < duration.toNanos() / Timeouts.TICK_NANOS; tick++) {
      simulation.runFor(Duration.ofNanos(Timeouts.TICK_NANOS));
      node.services().getClock().observeTimestamp(simulation.getNowNanos());
      node.retention().runTick();
    }
  }
}
