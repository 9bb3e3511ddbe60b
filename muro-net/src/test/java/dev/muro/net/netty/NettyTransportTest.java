package dev.muro.net.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Invariants;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.common.SocketPoller;
import dev.muro.common.WorkClass;
import dev.muro.net.LinkStatistics;
import dev.muro.net.PeerGrid;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.operator.OperatorService;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NettyTransportTest {
  private static final NodeId DIALER = new NodeId(1);
  private static final NodeId LISTENER = new NodeId(2);
  private static final NodeId THIRD = new NodeId(3);

  @TempDir private Path directory;
  private final List<TestNode> nodes = new ArrayList<>();

  private final class TestNode {
    final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    final NettyEventLoop loop = new NettyEventLoop("test", fatalError::complete);
    final BlockingQueue<Bytes> received = new LinkedBlockingQueue<>();
    final NettyTransport transport;

    TestNode(NodeId id, int port, TlsFiles files) throws IOException {
      transport =
          new NettyTransport(
              new PeerListener(
                  loop,
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                  files,
                  new OperatorService("secret", Runnable::run)),
              new PeerGrid(new ClusterTopology(createMembership(2, 1)), id),
              new NodeAddress(id.toString(), 1));
      transport.register(Service.RAFT, (_, _, message) -> received.add(message));
      nodes.add(this);
    }

    int getPort() {
      return transport.getListenAddress().getPort();
    }

    LinkStatistics getStatistics() {
      return transport.getLinkStatistics().getFirst();
    }

    void stop() {
      nodes.remove(this);
      transport.close();
      loop.close();
    }
  }

  @BeforeEach
  void generateCertificates() throws IOException {
    ClusterCertificates.generate(directory, List.of(DIALER, LISTENER, THIRD));
  }

  @AfterEach
  void stopNodes() {
    List.copyOf(nodes).forEach(TestNode::stop);
  }

  private TestNode startListener(int port, TlsFiles files) throws IOException {
    TestNode node = new TestNode(LISTENER, port, files);
    node.transport.start(List.of());
    return node;
  }

  private TestNode startDialer(int peerPort, TlsFiles files) throws IOException {
    TestNode node = new TestNode(DIALER, 0, files);
    node.transport.start(List.of(new PeerAddress(LISTENER, "127.0.0.1", peerPort)));
    return node;
  }

  private TlsFiles getFiles(NodeId node) {
    return TlsFiles.resolve(directory, node);
  }

  static Membership createMembership(int siteCount, int nodesPerSite) {
    return Membership.createInitial(
        1,
        PeerConnection.PROTOCOL_VERSION,
        ClusterTopology.createUniform(siteCount, nodesPerSite).getNodes());
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  private static void waitUntilConnected(TestNode node, NodeId peer) throws InterruptedException {
    waitUntil(
        () ->
            node.transport.isReachable(peer)
                && Arrays.stream(TrafficClass.values())
                    .allMatch(
                        trafficClass ->
                            CompletableFuture.supplyAsync(
                                    node.transport.getLink(peer, trafficClass)::isConnected,
                                    node.loop)
                                .join()));
  }

  @Test
  void deliversMessagesOfAnySizeInOrderInBothDirections() throws Exception {
    TestNode listener = startListener(0, getFiles(LISTENER));
    TestNode dialer = startDialer(listener.getPort(), getFiles(DIALER));
    waitUntilConnected(dialer, LISTENER);
    SplittableRandom random = new SplittableRandom(1);
    List<Bytes> messages = new ArrayList<>();
    for (int index = 0; index < 5_000; index++) {
      byte[] content = new byte[index == 100 ? 33 << 20 : random.nextInt(1 << random.nextInt(14))];
      random.nextBytes(content);
      messages.add(Bytes.wrap(content));
    }
    for (Bytes message : messages) {
      dialer.transport.send(LISTENER, Service.RAFT, TrafficClass.BULK, message);
      listener.transport.send(DIALER, Service.RAFT, TrafficClass.BULK, message);
    }
    for (Bytes message : messages) {
      assertThat(listener.received.take().equals(message) && dialer.received.take().equals(message))
          .isTrue();
    }
    assertThat(dialer.getStatistics().bytesSent().get(TrafficClass.BULK)).isGreaterThan(33 << 20);
    assertThat(dialer.getStatistics().rttNanos()).isPositive();
  }

  @Test
  void reconnectsAfterThePeerRestarts() throws Exception {
    TestNode listener = startListener(0, getFiles(LISTENER));
    int port = listener.getPort();
    TestNode dialer = startDialer(port, getFiles(DIALER));
    waitUntilConnected(dialer, LISTENER);
    listener.stop();
    waitUntil(() -> !dialer.getStatistics().reachable());
    TestNode restarted = startListener(port, getFiles(LISTENER));
    waitUntilConnected(restarted, DIALER);
    restarted.transport.send(DIALER, Service.RAFT, TrafficClass.FOREGROUND, Bytes.of(7));
    assertThat(dialer.received.take()).isEqualTo(Bytes.of(7));
  }

  @Test
  void replacesConnectionsToASilentPeer() throws Exception {
    TestNode listener = startListener(0, getFiles(LISTENER));
    TestNode dialer = startDialer(listener.getPort(), getFiles(DIALER));
    waitUntilConnected(dialer, LISTENER);
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    listener.loop.execute(resumed::join);
    try {
      waitUntil(() -> !dialer.getStatistics().reachable());
    } finally {
      resumed.complete(true);
    }
    waitUntilConnected(dialer, LISTENER);

    try (ServerSocket silentPeer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      startDialer(silentPeer.getLocalPort(), getFiles(DIALER));
      try (Socket first = silentPeer.accept()) {
        assertThat(first.getInputStream().readAllBytes())
            .as("the handshake, then the end of the stream")
            .isNotEmpty();
      }
      for (int index = 0; index < TrafficClass.values().length; index++) {
        silentPeer.accept().close();
      }
    }
  }

  @Test
  void rejectsCertificatesOfOtherNodesAndOtherClusters() throws Exception {
    Path otherCluster = directory.resolve("other");
    ClusterCertificates.generate(otherCluster, List.of(DIALER));
    TlsFiles foreign = TlsFiles.resolve(otherCluster, DIALER);
    TestNode listener = startListener(0, getFiles(LISTENER));
    TestNode wrongListener = startListener(0, getFiles(THIRD));
    List<TestNode> dialers =
        List.of(
            startDialer(listener.getPort(), getFiles(THIRD)),
            startDialer(
                listener.getPort(),
                new TlsFiles(
                    getFiles(DIALER).caCertificate(), foreign.certificate(), foreign.privateKey())),
            startDialer(wrongListener.getPort(), getFiles(DIALER)));
    for (int attempt = 0; attempt < 20; attempt++) {
      dialers.forEach(
          dialer ->
              dialer.transport.send(LISTENER, Service.RAFT, TrafficClass.CONTROL, Bytes.of(1)));
      Thread.sleep(100);
    }
    assertThat(nodes)
        .allMatch(
            node ->
                node.received.isEmpty()
                    && node.getStatistics().rttNanos() == 0
                    && !node.fatalError.isDone());
  }

  @Test
  void exceptionFromAHandlerIsFatal() throws Exception {
    TestNode listener = startListener(0, getFiles(LISTENER));
    listener.transport.register(Service.TXN, (_, _, _) -> Invariants.check(false, "broken"));
    TestNode dialer = startDialer(listener.getPort(), getFiles(DIALER));
    waitUntilConnected(dialer, LISTENER);
    dialer.transport.send(LISTENER, Service.TXN, TrafficClass.FOREGROUND, Bytes.EMPTY);
    assertThat(listener.fatalError.get()).hasMessage("broken");
  }

  @Test
  void offloadedWorkRunsOffTheLoopAndCompletesOnIt() throws Exception {
    NettyEventLoop loop = startListener(0, getFiles(LISTENER)).loop;
    CompletableFuture<Boolean> result =
        CompletableFuture.supplyAsync(
                () ->
                    loop.offload(WorkClass.LOG, loop::isInLoop)
                        .thenApply(workInLoop -> !workInLoop && loop.isInLoop()),
                loop)
            .thenCompose(Function.identity());
    assertThat(result.get()).isTrue();
  }

  @Test
  void rejectsUnknownProtocolVersion() throws Exception {
    TestNode listener = startListener(0, getFiles(LISTENER));
    JdkSslContext tls =
        (JdkSslContext)
            getFiles(DIALER)
                .createContext(false, SslProvider.JDK, getFiles(DIALER).createAuthorityTrust());
    try (Socket socket =
        tls.context()
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), listener.getPort())) {
      Bytes hello =
          Codec.of(PeerConnection.Hello.class)
              .encode(
                  new PeerConnection.Hello(
                      Integer.MAX_VALUE,
                      PeerConnection.PROTOCOL_VERSION + 1,
                      DIALER,
                      TrafficClass.CONTROL,
                      1,
                      new NodeAddress("n1", 1),
                      0,
                      2,
                      0,
                      0,
                      List.of()));
      ByteBuffer frames = ByteBuffer.allocate(2 * Frame.HEADER_BYTES + hello.length());
      frames.putInt(hello.length()).put(Frame.HELLO).put(hello.unwrap());
      frames.putInt(0).put((byte) Service.RAFT.ordinal());
      socket.getOutputStream().write(frames.array());
      // An accepted connection would deliver the second frame long before its idle timeout.
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
    assertThat(listener.received).isEmpty();
    assertThat(listener.fatalError).isNotDone();
  }

  @Test
  void directCallsAreAnsweredInOrderAndDeclinedWhileThePeerIsSilent() throws Exception {
    TestNode listener = startListener(0, getFiles(LISTENER));
    listener
        .transport
        .getDirectCalls()
        .serveCalls(
            request ->
                completedFuture(
                    request.slice(0, 1).concat(request.slice(0, request.length() / 8))));
    TestNode dialer = startDialer(listener.getPort(), getFiles(DIALER));
    try (TestPoller poller = new TestPoller()) {
      BooleanSupplier isAnswered =
          () -> callListener(dialer, poller, Bytes.of(1)).join().length() > 0;
      waitUntil(isAnswered);

      // The dialer's ticks would decline the calls if building them took over 250 ms.
      CompletableFuture<Void> tickPause = new CompletableFuture<>();
      CompletableFuture<Void> tickResumption = new CompletableFuture<>();
      dialer.loop.execute(
          () -> {
            tickPause.complete(null);
            tickResumption.join();
          });
      tickPause.join();

      // The requests fill the socket while the peer's call loop is blocked.
      CompletableFuture<Void> release = new CompletableFuture<>();
      listener.loop.getCallLoop().execute(release::join);
      List<CompletableFuture<Bytes>> responses = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        responses.add(
            callListener(dialer, poller, Bytes.of(index).concat(Bytes.wrap(new byte[120_000]))));
      }
      release.complete(null);
      assertThat(responses.getFirst().join().length()).isEqualTo(15_001);
      for (int index = 0; index < responses.size(); index++) {
        Bytes response = responses.get(index).join();
        assertThat(response.length() == 0 ? index : response.get(0)).isEqualTo(index);
      }
      tickResumption.complete(null);
      waitUntil(isAnswered);

      CompletableFuture<Void> resumption = new CompletableFuture<>();
      listener.loop.getCallLoop().execute(resumption::join);
      waitUntil(() -> !isAnswered.getAsBoolean());
      resumption.complete(null);
      waitUntil(isAnswered);
    }
  }

  @Test
  void lateResponseOfADeclinedCallDoesNotAnswerTheNext() throws Exception {
    TestNode listener = startListener(0, getFiles(LISTENER));
    listener.transport.getDirectCalls().serveCalls(CompletableFuture::completedFuture);
    TestNode dialer = startDialer(listener.getPort(), getFiles(DIALER));
    try (TestPoller poller = new TestPoller()) {
      BooleanSupplier isAnswered =
          () -> {
            Bytes response = callListener(dialer, poller, Bytes.of(1)).join();
            assertThat(response).isIn(Bytes.EMPTY, Bytes.of(1));
            return response.length() > 0;
          };
      waitUntil(isAnswered);
      CompletableFuture<Void> resumption = new CompletableFuture<>();
      listener.loop.getCallLoop().execute(resumption::join);
      waitUntil(() -> callListener(dialer, poller, Bytes.of(2)).join().length() == 0);
      resumption.complete(null);
      waitUntil(isAnswered);
    }
  }

  @Test
  void callsNeedNoNodeLoopAndWaitForEarlierResponses() throws Exception {
    TestNode listener = startListener(0, getFiles(LISTENER));
    CompletableFuture<Bytes> deferred = new CompletableFuture<>();
    CompletableFuture<Void> lastArrival = new CompletableFuture<>();
    listener
        .transport
        .getDirectCalls()
        .serveCalls(
            request -> {
              if (request.get(0) == 3) {
                lastArrival.complete(null);
              }
              return request.get(0) == 2 ? deferred : completedFuture(request);
            });
    TestNode dialer = startDialer(listener.getPort(), getFiles(DIALER));
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    try (TestPoller poller = new TestPoller()) {
      waitUntil(() -> callListener(dialer, poller, Bytes.of(1)).join().length() > 0);
      // The dialer's ticks would decline the calls on a slow machine.
      dialer.loop.execute(resumption::join);
      listener.loop.execute(resumption::join);
      CompletableFuture<Bytes> first = callListener(dialer, poller, Bytes.of(2));
      CompletableFuture<Bytes> second = callListener(dialer, poller, Bytes.of(3));
      lastArrival.join();
      assertThat(second).isNotDone();
      deferred.complete(Bytes.of(9));

      assertThat(List.of(first.join(), second.join())).containsExactly(Bytes.of(9), Bytes.of(3));
    } finally {
      resumption.complete(null);
    }
  }

  private static CompletableFuture<Bytes> callListener(
      TestNode caller, SocketPoller poller, Bytes request) {
    CompletableFuture<Bytes> response = new CompletableFuture<>();
    ScopedValue.where(SocketPoller.CURRENT, poller)
        .run(
            () ->
                caller.transport.getDirectCalls().callPeer(LISTENER, request, response::complete));
    return response;
  }
}
