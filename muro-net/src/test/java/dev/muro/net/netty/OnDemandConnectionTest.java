package dev.muro.net.netty;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.operator.OperatorService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two sites of four nodes, in the columns {1, 2, 5, 6} and {3, 4, 7, 8}. */
@Timeout(60)
class OnDemandConnectionTest {
  private static final ClusterTopology TOPOLOGY = ClusterTopology.createUniform(2, 4);
  private static final NodeId OBSERVER = new NodeId(1);
  private static final NodeId REMOTE = new NodeId(8);

  @TempDir private Path directory;
  private final Map<NodeId, TestNode> nodes = new TreeMap<>();
  private final List<PeerAddress> addresses = new ArrayList<>();
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();

  private record TestNode(
      NettyEventLoop loop, NettyTransport transport, BlockingQueue<Bytes> received) {}

  @BeforeEach
  void startNodes() throws Exception {
    ClusterCertificates.generate(directory, TOPOLOGY.getNodeIds());
    for (NodeId id : TOPOLOGY.getNodeIds()) {
      addresses.add(
          new PeerAddress(id, "127.0.0.1", createNode(id, 0).getListenAddress().getPort()));
    }
    nodes.values().forEach(node -> node.transport().start(addresses));
    NettyTransportTest.waitUntil(
        () ->
            nodes.values().stream()
                .allMatch(node -> node.transport().getUnreachablePeers().isEmpty()));
  }

  @AfterEach
  void stopNodes() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
    assertThat(fatalError).isNotDone();
  }

  @Test
  void simultaneousDialsLoseNoMessage() throws Exception {
    assertThat(isConnected(TrafficClass.QUERY)).isFalse();

    for (int index = 0; index < 100; index++) {
      getNode(OBSERVER).transport().send(REMOTE, Service.RAFT, TrafficClass.QUERY, Bytes.of(index));
      getNode(REMOTE).transport().send(OBSERVER, Service.RAFT, TrafficClass.QUERY, Bytes.of(index));
      Thread.sleep(1);
    }

    for (int index = 0; index < 100; index++) {
      assertThat(getNode(OBSERVER).received().take()).isEqualTo(Bytes.of(index));
      assertThat(getNode(REMOTE).received().take()).isEqualTo(Bytes.of(index));
    }
  }

  @Test
  void idleConnectionClosesAndThePeerStaysReachable() throws Exception {
    TestNode observer = getNode(OBSERVER);
    for (int round = 0; round < 2; round++) {
      observer.transport().send(REMOTE, Service.RAFT, TrafficClass.BULK, Bytes.of(round));
      assertThat(getNode(REMOTE).received().take()).isEqualTo(Bytes.of(round));
      PeerLink link = observer.transport().getLink(REMOTE, TrafficClass.BULK);
      for (int tick = 0; tick < PeerLink.CLOSE_AFTER_IDLE_TICKS; tick++) {
        observer.loop().execute(link::tick);
      }

      assertThat(isConnected(TrafficClass.BULK)).isFalse();
      assertThat(observer.transport().getUnreachablePeers()).isEmpty();
    }
  }

  @Test
  void siteReportsAStoppedAndRestartedNodeToUnconnectedPeers() throws Exception {
    stopNode(REMOTE);
    waitUntilUnreachable(Set.of(REMOTE));
    createNode(REMOTE, addresses.getLast().port()).start(addresses);
    waitUntilUnreachable(Set.of());

    assertThat(TrafficClass.values()).noneMatch(this::isConnected);
    assertThat(getNode(OBSERVER).transport().getRttNanos(REMOTE)).isPositive();
  }

  @Test
  void allNodesOfASilentSiteBecomeUnreachable() throws Exception {
    List<NodeId> siteNodes = TOPOLOGY.getNodesOf(TOPOLOGY.getSiteOf(REMOTE));
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    siteNodes.forEach(id -> getNode(id).loop().execute(resumed::join));
    try {
      waitUntilUnreachable(Set.copyOf(siteNodes));
    } finally {
      resumed.complete(true);
    }
    waitUntilUnreachable(Set.of());

    assertThat(TrafficClass.values()).noneMatch(this::isConnected);
  }

  private NettyTransport createNode(NodeId id, int port) throws IOException {
    NettyEventLoop loop = new NettyEventLoop("test", fatalError::complete);
    NettyTransport transport =
        new NettyTransport(
            new PeerListener(
                loop,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                TlsFiles.resolve(directory, id),
                new OperatorService("secret", Runnable::run)),
            new PeerGrid(new ClusterTopology(NettyTransportTest.createMembership(2, 4)), id, 4),
            new NodeAddress(id.toString(), 1));
    TestNode node = new TestNode(loop, transport, new LinkedBlockingQueue<>());
    transport.register(Service.RAFT, (_, _, message) -> node.received().add(message));
    nodes.put(id, node);
    return transport;
  }

  private TestNode getNode(NodeId id) {
    return requireNonNull(nodes.get(id));
  }

  private void stopNode(NodeId id) {
    getNode(id).transport().close();
    getNode(id).loop().close();
    nodes.remove(id);
  }

  private boolean isConnected(TrafficClass trafficClass) {
    TestNode observer = getNode(OBSERVER);
    PeerLink link = observer.transport().getLink(REMOTE, trafficClass);
    return CompletableFuture.supplyAsync(link::isConnected, observer.loop()).join();
  }

  private void waitUntilUnreachable(Set<NodeId> expectedPeers) throws InterruptedException {
    NettyTransportTest.waitUntil(
        () -> getNode(OBSERVER).transport().getUnreachablePeers().equals(expectedPeers));
  }
}
