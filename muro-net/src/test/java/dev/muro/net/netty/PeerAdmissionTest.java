package dev.muro.net.netty;

import static dev.muro.net.netty.NettyTransportTest.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.operator.OperatorService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes, of which the one with the lower identifier dials. */
@Timeout(60)
final class PeerAdmissionTest {
  private static final ClusterTopology TOPOLOGY = ClusterTopology.createUniform(3, 1);
  private static final long CLUSTER_ID = 100;

  private final List<TestProcess> processes = new ArrayList<>();

  @TempDir Path directory;

  /** Accepts no connection, and stands for the peers that a process cannot reach. */
  private ServerSocket unreachable;

  private final class TestProcess {
    final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    final CompletableFuture<Long> adoptedClusterId = new CompletableFuture<>();
    final NettyEventLoop loop = new NettyEventLoop("test", fatalError::complete);
    final Set<Bytes> received = ConcurrentHashMap.newKeySet();
    final Bytes message = Bytes.ofUtf8(UUID.randomUUID().toString());
    final NodeId id;
    final NettyTransport transport;

    TestProcess(int node, long clusterId, ClusterTopology topology) throws IOException {
      id = new NodeId(node);
      transport =
          new NettyTransport(
              new PeerListener(
                  loop,
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                  TlsFiles.resolve(directory, id),
                  new OperatorService("secret", Runnable::run)),
              new PeerGrid(topology, id),
              new ClusterIdentity(clusterId, adoptedClusterId::complete),
              new DirectoryConfirmation(DirectoryConfirmation.State.NEW, 0, () -> {}, () -> {}));
      transport.register(Service.RAFT, (_, _, bytes) -> received.add(bytes));
      processes.add(this);
    }

    TestProcess start(TestProcess... reachablePeers) {
      Map<NodeId, Integer> ports = new HashMap<>();
      for (TestProcess peer : reachablePeers) {
        ports.put(peer.id, peer.transport.getListenAddress().getPort());
      }
      transport.start(
          TOPOLOGY.getNodeIds().stream()
              .map(
                  node ->
                      new PeerAddress(
                          node, "127.0.0.1", ports.getOrDefault(node, unreachable.getLocalPort())))
              .toList());
      return this;
    }

    boolean tryDeliverTo(TestProcess peer) {
      transport.send(peer.id, Service.RAFT, TrafficClass.CONTROL, message);
      return peer.received.contains(message);
    }

    void stop() {
      processes.remove(this);
      transport.close();
      loop.close();
    }
  }

  @BeforeEach
  void generateCertificates() throws IOException {
    ClusterCertificates.generate(directory, List.copyOf(TOPOLOGY.getNodeIds()));
    unreachable = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  @AfterEach
  void stopProcesses() throws IOException {
    List.copyOf(processes).forEach(TestProcess::stop);
    unreachable.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {ClusterIdentity.NONE, ClusterIdentity.NONE_AFTER_UPGRADE})
  void nodesWithoutAClusterIdAgreeOnOne(long storedId) throws Exception {
    TestProcess third = createProcess(3, storedId).start();
    TestProcess second = createProcess(2, storedId).start(third);
    TestProcess first = createProcess(1, ClusterIdentity.NONE).start(second, third);
    waitUntil(() -> second.tryDeliverTo(first) && third.tryDeliverTo(first));
    assertThat(first.adoptedClusterId).as("before the cluster has data").isNotDone();

    first.transport.recordClusterStart();

    assertThat(List.of(second.adoptedClusterId.get(), third.adoptedClusterId.get()))
        .containsOnly(first.adoptedClusterId.get());
  }

  @Test
  void wipedMajorityAdoptsTheClusterIdOfTheRemainingNode() throws Exception {
    TestProcess third = createProcess(3, CLUSTER_ID);
    TestProcess second = createProcess(2, ClusterIdentity.NONE).start(third);
    TestProcess first = createProcess(1, ClusterIdentity.NONE).start(second);
    first.transport.recordClusterStart();
    waitUntil(() -> second.tryDeliverTo(first));

    third.start();

    assertThat(first.adoptedClusterId.get()).isEqualTo(CLUSTER_ID);
  }

  @ParameterizedTest
  @ValueSource(longs = {CLUSTER_ID + 1, ClusterIdentity.NONE_AFTER_UPGRADE})
  void dataOfAnotherClusterIsRefused(long foreignId) throws Exception {
    TestProcess second = createProcess(2, CLUSTER_ID).start();
    assertNoDelivery(createProcess(1, foreignId).start(second), second);
  }

  @Test
  void anotherListOfNodesIsRefused() throws Exception {
    TestProcess second = createProcess(2, CLUSTER_ID).start();
    assertNoDelivery(
        new TestProcess(1, ClusterIdentity.NONE, ClusterTopology.createUniform(1, 3)).start(second),
        second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedProcessIsFencedWhenItReturns(boolean peerMetReplacement) throws Exception {
    TestProcess replaced = createProcess(1, CLUSTER_ID);
    // The overlap must exceed the allowance for clock drift, also on a loaded machine.
    Thread.sleep(2000);
    TestProcess third = createProcess(3, CLUSTER_ID).start();
    TestProcess replacement = createProcess(1, ClusterIdentity.NONE).start(third);
    waitUntil(() -> replacement.tryDeliverTo(third));
    TestProcess second = createProcess(2, CLUSTER_ID).start(third);
    waitUntil(() -> second.transport.getRttNanos(third.id) > 0);
    TestProcess peer = peerMetReplacement ? third : second;

    replaced.start(peer);
    waitUntil(() -> replaced.tryDeliverTo(peer) || replaced.fatalError.isDone());

    assertThat(peer.received).doesNotContain(replaced.message);
    assertThat(replaced.fatalError.get()).hasMessageContaining("another process");
    assertThat(replacement.fatalError).isNotDone();
  }

  @Test
  void secondProcessIsRefusedUntilTheFirstHasStopped() throws Exception {
    TestProcess peer = createProcess(2, CLUSTER_ID).start();
    TestProcess running = createProcess(1, CLUSTER_ID).start(peer);
    waitUntil(() -> running.tryDeliverTo(peer));

    TestProcess duplicate = createProcess(1, CLUSTER_ID).start(peer);
    waitUntil(() -> duplicate.tryDeliverTo(peer) || duplicate.fatalError.isDone());
    assertThat(peer.received).doesNotContain(duplicate.message);
    assertThat(running.fatalError).isNotDone();

    duplicate.stop();
    running.stop();
    TestProcess restarted = createProcess(1, CLUSTER_ID).start(peer);
    waitUntil(() -> restarted.tryDeliverTo(peer));
    assertThat(restarted.fatalError).isNotDone();
  }

  private TestProcess createProcess(int node, long clusterId) throws IOException {
    return new TestProcess(node, clusterId, TOPOLOGY);
  }

  private static void assertNoDelivery(TestProcess dialer, TestProcess listener)
      throws InterruptedException {
    for (int attempt = 0; attempt < 150; attempt++) {
      assertThat(dialer.tryDeliverTo(listener) || listener.tryDeliverTo(dialer)).isFalse();
      Thread.sleep(10);
    }
  }
}
