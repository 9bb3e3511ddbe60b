package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Codec;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.net.operator.Operation;
import dev.muro.net.operator.OperationRefusedException;
import dev.muro.net.operator.OperatorClient;
import dev.muro.net.operator.OperatorKey;
import dev.muro.net.operator.OperatorService;
import dev.muro.net.operator.OperatorSession;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class OperatorChannelTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final String PASSWORD = "secret";
  private static final NodeId NODE = new NodeId(1);
  private static final NodeId PROXY = new NodeId(2);
  private static final Operation<Text, Text> ECHO =
      new Operation<>("echo", Codec.of(Text.class), Codec.of(Text.class));
  private static final Operation<Text, Text> NODE_ECHO =
      new Operation<>("node-echo", Codec.of(Text.class), Codec.of(Text.class));

  record Text(String value) {}

  private final AtomicInteger requestCount = new AtomicInteger();
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", fatalError::complete);
  @TempDir Path directory;
  private PeerListener listener;
  private NodeAddress address;

  @BeforeEach
  void startListener() throws IOException {
    ClusterCertificates.generate(directory, List.of(NODE, PROXY));
    startListener(PASSWORD);
  }

  private void startListener(String secret) throws IOException {
    OperatorService operators = new OperatorService(secret, Thread::startVirtualThread);
    operators.registerForNodes(NODE_ECHO, request -> request);
    operators.register(
        ECHO,
        request -> {
          requestCount.incrementAndGet();
          if (request.value().isEmpty()) {
            throw new IOException("value is empty");
          }
          return request;
        });
    listener =
        new PeerListener(
            loop,
            new InetSocketAddress("127.0.0.1", 0),
            TlsFiles.resolve(directory, NODE),
            operators);
    address = new NodeAddress("127.0.0.1", listener.getListenAddress().getPort());
  }

  @AfterEach
  void stopListener() {
    listener.close();
    loop.close();
    assertThat(fatalError).isNotDone();
  }

  @Test
  void callerGetsTheResponseOrTheHandlersError() throws IOException {
    OperatorSession session = new OperatorSession(Map.of("hq-1", address), PASSWORD);
    Text request = new Text("x".repeat(5 << 20));

    OperatorSession.Replies<Text> replies =
        session.callAll(List.of("hq-1", "hq-2"), ECHO, request, TIMEOUT);

    assertThat(replies.failures()).containsOnlyKeys("hq-2");
    assertThat(request.equals(replies.responses().get("hq-1"))).isTrue();
    assertThatThrownBy(() -> session.call("hq-1", ECHO, new Text(""), TIMEOUT))
        .isInstanceOf(OperationRefusedException.class)
        .hasMessage("value is empty");
  }

  @Test
  void wrongPasswordReachesNoHandler() {
    assertRefused("wrong", address);
  }

  @Test
  void proofIsInvalidThroughAProxyThatTerminatesTls() throws Exception {
    TlsFiles files = TlsFiles.resolve(directory, PROXY);
    JdkSslContext serverTls =
        (JdkSslContext) files.createContext(true, SslProvider.JDK, files.createAuthorityTrust());
    JdkSslContext clientTls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocket proxy =
            serverTls
                .context()
                .getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getByName(address.host()));
        Socket upstream =
            clientTls.context().getSocketFactory().createSocket(address.host(), address.port())) {
      var _ =
          executor.submit(
              () -> {
                try (Socket downstream = proxy.accept()) {
                  var _ =
                      executor.submit(
                          () -> downstream.getInputStream().transferTo(upstream.getOutputStream()));
                  return upstream.getInputStream().transferTo(downstream.getOutputStream());
                }
              });

      assertRefused(PASSWORD, new NodeAddress(address.host(), proxy.getLocalPort()));
    }
  }

  @Test
  void idleConnectionsAreBoundedAndDoNotLockAnOperatorOut() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < PeerListener.MAX_UNAUTHENTICATED_CONNECTIONS) {
        sockets.add(new Socket(address.host(), address.port()));
      }

      assertThat(new OperatorClient(PASSWORD).call(address, ECHO, new Text("a"), TIMEOUT))
          .isEqualTo(new Text("a"));
      sockets.getFirst().setSoTimeout(1000);
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verifierPermitsOnlyTheOperationsOfNodes(boolean hasServerVerifier) throws IOException {
    String verifier = new OperatorKey(PASSWORD).formatPublicKey();
    listener.close();
    startListener(hasServerVerifier ? verifier : PASSWORD);
    OperatorClient node = new OperatorClient(verifier);
    Text text = new Text("a");

    assertRefused("wrong", address);
    assertRefused(new OperatorKey("wrong").formatPublicKey(), address);
    assertThatThrownBy(() -> node.call(address, ECHO, text, TIMEOUT))
        .hasMessageContaining("needs the cluster's password");
    assertThat(requestCount).hasValue(0);
    assertThat(node.call(address, NODE_ECHO, text, TIMEOUT)).isEqualTo(text);
    assertThat(new OperatorClient(PASSWORD).call(address, ECHO, text, TIMEOUT)).isEqualTo(text);
  }

  private void assertRefused(String password, NodeAddress dialedAddress) {
    assertThatThrownBy(
            () -> new OperatorClient(password).call(dialedAddress, ECHO, new Text("a"), TIMEOUT))
        .hasMessage("the node has another password");
    assertThat(requestCount).hasValue(0);
  }
}
