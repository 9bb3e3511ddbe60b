package dev.muro.net.netty;

import static dev.muro.net.netty.NettyTransportTest.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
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
  private static final Membership MEMBERSHIP = NettyTransportTest.createMembership(3, 1);
  private static final NodeId FIRST = new NodeId(1);

  private final List<TestProcess> processes = new ArrayList<>();

  @TempDir Path directory;

  /** Accepts no connection, and stands for the peers that a process cannot reach. */
  private ServerSocket unreachable;

  private final class TestProcess {
    final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();

    final NettyEventLoop loop = new NettyEventLoop("test", fatalError::complete);
    final Set<Bytes> received = ConcurrentHashMap.newKeySet();
    final Bytes message = Bytes.ofUtf8(UUID.randomUUID().toString());
    final NodeId id;
    final ClusterTopology topology;
    final NettyTransport transport;

    TestProcess(int node, Membership membership, TlsFiles files) throws IOException {
      topology = new ClusterTopology(membership);
      id = new NodeId(node);
      transport =
          new NettyTransport(
              new PeerListener(
                  loop,
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                  files,
                  new OperatorService("secret", Runnable::run)),
              new PeerGrid(topology, id),
              getAddress(id));
      transport.register(Service.RAFT, (_, _, bytes) -> received.add(bytes));
      transport.register(
          Service.TXN,
          (_, _, bytes) ->
              received.add(
                  Bytes.ofUtf8(topology.getNode(Codec.of(NodeId.class).decode(bytes)).name())));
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

    void updateMembership(Membership membership) {
      CompletableFuture.runAsync(() -> topology.update(membership), loop).join();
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

  /** A clone, or either half of a cluster that two operators have recovered, is a successor. */
  @Test
  void nodesOfAnotherClusterAndOfASuccessorAreRefused() throws Exception {
    TestProcess third = createProcess(3, MEMBERSHIP).start();
    TestProcess second = createProcess(2, MEMBERSHIP.createSuccessor(2, List.of())).start(third);
    TestProcess first = createProcess(1, MEMBERSHIP.createSuccessor(3, List.of())).start(second);

    assertNoDelivery(second, third);
    assertNoDelivery(first, second);
  }

  @Test
  void memberAtAnotherAddressIsRefused() throws Exception {
    Membership registered =
        MEMBERSHIP.withMember(
            MEMBERSHIP.getMember(FIRST).withAddress(new NodeAddress("original", 1)));
    TestProcess second = createProcess(2, registered).start();

    assertNoDelivery(createProcess(1, MEMBERSHIP).start(second), second);
  }

  @Test
  void revocationSpreadsAndClosesTheMembersConnections() throws Exception {
    TestProcess third = createProcess(3, MEMBERSHIP).start();
    TestProcess second = createProcess(2, MEMBERSHIP).start(third);
    TestProcess first = createProcess(1, MEMBERSHIP).start(second);
    waitUntil(() -> first.tryDeliverTo(second) && second.tryDeliverTo(third));

    third.updateMembership(MEMBERSHIP.withState(FIRST, MemberState.REVOKED));
    waitUntil(() -> !second.topology.isAdmitted(FIRST) && !first.transport.isReachable(second.id));
    second.received.clear();

    assertNoDelivery(first, second);
    assertThat(second.transport.isReachable(FIRST)).isFalse();
  }

  @Test
  void joinedMemberNeedsTheKeyInTheMemberRecord() throws Exception {
    NodeId joined = new NodeId(4);
    ClusterCertificates.generate(directory, List.of(FIRST, joined));
    ClusterCertificates.generate(directory.resolve("own"), List.of(joined));
    TlsFiles own = TlsFiles.resolve(directory.resolve("own"), joined);
    Membership grown =
        MEMBERSHIP.withNewMember(
            "hq-2",
            "hq",
            getAddress(joined),
            Bytes.wrap(own.readPublicKey().getEncoded()),
            NettyTransport.VERSIONS);
    TestProcess first = createProcess(1, grown).start();

    assertNoDelivery(createProcess(4, grown).start(first), first);

    TestProcess member =
        new TestProcess(
                4,
                grown,
                new TlsFiles(directory.resolve("ca.crt"), own.certificate(), own.privateKey()))
            .start(first);
    waitUntil(() -> member.tryDeliverTo(first) && first.tryDeliverTo(member));
  }

  /** The second node is dialed by the first, and dials the third. */
  @Test
  void replacedKeyOfAFounderIsRefusedAndItsNewOneAccepted() throws Exception {
    TestProcess third = createProcess(3, MEMBERSHIP).start();
    TestProcess second = createProcess(2, MEMBERSHIP).start(third);
    TestProcess first = createProcess(1, MEMBERSHIP).start(second, third);
    waitUntil(() -> first.tryDeliverTo(second) && second.tryDeliverTo(third));
    TlsFiles files =
        new TlsFiles(
            directory.resolve("ca.crt"),
            directory.resolve("new.crt"),
            directory.resolve("new.key"));
    ClusterCertificates.generateSelfSigned(files);
    Membership replaced =
        MEMBERSHIP.withKey(
            MEMBERSHIP.getMember(second.id).name(),
            TlsFiles.readMemberKey(files.certificate(), second.id));

    third.updateMembership(replaced);
    waitUntil(
        () -> !first.transport.isReachable(second.id) && !third.transport.isReachable(second.id));
    List.of(first, second, third).forEach(process -> process.received.clear());

    assertNoDelivery(first, second);
    assertNoDelivery(second, third);
    second.stop();
    TestProcess restarted = new TestProcess(2, MEMBERSHIP, files).start(third);
    waitUntil(() -> restarted.tryDeliverTo(third));
    first.stop();
    TestProcess dialer = createProcess(1, replaced).start(restarted);
    waitUntil(() -> dialer.tryDeliverTo(restarted));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newMemberIsKnownBeforeAMessageNamesIt(boolean isConnectedBefore) throws Exception {
    TestProcess second = createProcess(2, MEMBERSHIP).start();
    TestProcess first = createProcess(1, MEMBERSHIP);
    if (isConnectedBefore) {
      first.start(second);
      waitUntil(() -> first.tryDeliverTo(second));
    }
    NodeId joined = new NodeId(4);
    Runnable sendMessage =
        () ->
            first.transport.send(
                second.id,
                Service.TXN,
                TrafficClass.CONTROL,
                Codec.of(NodeId.class).encode(joined));

    first.updateMembership(
        MEMBERSHIP.withNewMember(
            "hq-2", "hq", getAddress(joined), Bytes.of(1), NettyTransport.VERSIONS));
    sendMessage.run();
    if (!isConnectedBefore) {
      first.start(second);
      waitUntil(() -> first.tryDeliverTo(second) || second.fatalError.isDone());
      sendMessage.run();
    }

    waitUntil(() -> second.received.contains(Bytes.ofUtf8("hq-2")) || second.fatalError.isDone());
    assertThat(second.fatalError).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedProcessIsFencedWhenItReturns(boolean peerMetReplacement) throws Exception {
    TestProcess replaced = createProcess(1, MEMBERSHIP);
    // The overlap must exceed the allowance for clock drift, also on a loaded machine.
    Thread.sleep(2000);
    TestProcess third = createProcess(3, MEMBERSHIP).start();
    TestProcess replacement = createProcess(1, MEMBERSHIP).start(third);
    waitUntil(() -> replacement.tryDeliverTo(third));
    TestProcess second = createProcess(2, MEMBERSHIP).start(third);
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
    TestProcess peer = createProcess(2, MEMBERSHIP).start();
    TestProcess running = createProcess(1, MEMBERSHIP).start(peer);
    waitUntil(() -> running.tryDeliverTo(peer));

    TestProcess duplicate = createProcess(1, MEMBERSHIP).start(peer);
    waitUntil(() -> duplicate.tryDeliverTo(peer) || duplicate.fatalError.isDone());
    assertThat(peer.received).doesNotContain(duplicate.message);
    assertThat(running.fatalError).isNotDone();

    duplicate.stop();
    running.stop();
    TestProcess restarted = createProcess(1, MEMBERSHIP).start(peer);
    waitUntil(() -> restarted.tryDeliverTo(peer));
    assertThat(restarted.fatalError).isNotDone();
  }

  private TestProcess createProcess(int node, Membership membership) throws IOException {
    return new TestProcess(node, membership, TlsFiles.resolve(directory, new NodeId(node)));
  }

  private static NodeAddress getAddress(NodeId node) {
    return new NodeAddress(node + ".invalid", 1);
  }

  private static void assertNoDelivery(TestProcess dialer, TestProcess listener)
      throws InterruptedException {
    for (int attempt = 0; attempt < 150; attempt++) {
      assertThat(dialer.tryDeliverTo(listener) || listener.tryDeliverTo(dialer)).isFalse();
      Thread.sleep(10);
    }
  }
}
