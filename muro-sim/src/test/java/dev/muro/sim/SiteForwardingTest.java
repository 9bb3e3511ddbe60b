package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.net.RelayingTransport;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first node sends to peers that are not its neighbors. */
class SiteForwardingTest {
  private static final ClusterTopology TOPOLOGY = ClusterTopology.createUniform(6, 24);
  private static final NodeId SENDER = TOPOLOGY.getNodeIds().getFirst();
  private static final NodeId REMOTE = TOPOLOGY.getNodeIds().getLast();
  private static final PeerGrid GRID = new PeerGrid(TOPOLOGY, SENDER);
  private static final List<NodeId> FORWARDERS = GRID.getNeighborsIn(TOPOLOGY.getSiteOf(REMOTE));

  private final Simulation simulation = new Simulation(1, TOPOLOGY);
  private final List<Transport> transports = new ArrayList<>();

  /** The node of each delivery of a message from {@link #SENDER}. */
  private final List<NodeId> receivers = new ArrayList<>();

  /** The destination of each message that {@link #SENDER} puts on the network. */
  private final List<NodeId> firstHops = new ArrayList<>();

  @BeforeEach
  void startNodes() {
    for (SimulatedNode node : simulation.getNodes()) {
      Transport transport =
          node.start((environment, direct) -> new RelayingTransport(environment, TOPOLOGY, direct));
      transport.register(
          Service.TXN,
          (source, _, _) -> {
            assertThat(source).isEqualTo(SENDER);
            receivers.add(node.getId());
          });
      transports.add(transport);
    }
    simulation
        .getNetwork()
        .setMessageFilter(
            (source, destination, _, _) -> {
              if (source.equals(SENDER) && !destination.equals(SENDER)) {
                firstHops.add(destination);
              }
              return false;
            });
  }

  @Test
  void occasionalMessagesNeedNoConnection() {
    sendMessages(100, Duration.ofMillis(200));
    assertThat(receivers).hasSize(100).containsOnly(REMOTE);
    assertThat(firstHops).isSubsetOf(FORWARDERS);
  }

  @Test
  void busyFlowBecomesDirectWithoutLoss() {
    sendMessages(200, Duration.ofMillis(5));
    assertThat(receivers).hasSize(200).containsOnly(REMOTE);
    assertThat(firstHops.subList(150, 200)).containsOnly(REMOTE);
  }

  @Test
  void queryOnAllNodesOpensFewConnections() {
    for (int round = 0; round < 80; round++) {
      for (NodeId node : TOPOLOGY.getNodeIds()) {
        transports.getFirst().send(node, Service.TXN, TrafficClass.QUERY, Bytes.of(1));
      }
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(receivers).hasSize(80 * TOPOLOGY.getNodeIds().size());
    assertThat(firstHops.stream().distinct().filter(node -> !GRID.getNeighbors().contains(node)))
        .hasSizeBetween(1, 10);
  }

  @Test
  void messagesArriveWithAnyNumberOfFailedForwarders() {
    for (NodeId forwarder : FORWARDERS) {
      simulation.getNode(forwarder).crash();
      sendMessages(1, Duration.ZERO);
    }
    assertThat(receivers).containsExactly(REMOTE, REMOTE, REMOTE);
  }

  @Test
  void forwarderRoutesAroundItsFailedLink() {
    sendMessages(1, Duration.ZERO);
    simulation.getNetwork().blockDirection(firstHops.getFirst(), REMOTE);
    simulation.runFor(Duration.ofSeconds(2));
    sendMessages(1, Duration.ZERO);
    assertThat(receivers).containsExactly(REMOTE, REMOTE);
  }

  @Test
  void broadcastSendsOneCopyPerSiteBesidesTheNeighbors() {
    transports
        .getFirst()
        .sendToAll(TOPOLOGY.getNodeIds(), Service.TXN, TrafficClass.QUERY, Bytes.of(1));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(receivers).containsExactlyInAnyOrderElementsOf(TOPOLOGY.getNodeIds());
    assertThat(firstHops).isSubsetOf(GRID.getNeighbors()).hasSize(GRID.getNeighbors().size() + 5);
  }

  private void sendMessages(int messageCount, Duration interval) {
    for (int index = 0; index < messageCount; index++) {
      transports.getFirst().send(REMOTE, Service.TXN, TrafficClass.FOREGROUND, Bytes.of(1));
      simulation.runFor(interval);
    }
    simulation.runFor(Duration.ofSeconds(1));
  }
}
