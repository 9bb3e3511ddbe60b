package dev.muro.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.NodeId;
import dev.muro.net.netty.CertifiedKey;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.TlsFiles;
import dev.muro.testpg.WireClient;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ssl.NonValidatingFactory;

/** A server that treats its loopback clients as remote ones. */
class TlsTest {
  private static final int SSL_REQUEST_CODE = 80_877_103;

  private final InMemoryEngine engine = new InMemoryEngine();
  private TlsFiles files;
  private Supplier<SSLEngine> engineFactory;
  @AutoClose private PgServer server;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    ClusterCertificates.generate(directory, List.of(new NodeId(0)));
    files = TlsFiles.resolve(directory, new NodeId(0));
    engineFactory = files.readCertifiedKey().createSqlPortEngineFactory();
    server = ServerFixture.startServer(engine, _ -> engineFactory.get());
  }

  @Test
  void onlyLoopbackClientsAreExempt() {
    ClientTls tls = ClientTls.requireOffLoopback(engineFactory, CertifiedKey::releaseEngine);

    assertThat(tls.createEngine(InetAddress.ofLiteral("192.0.2.1"))).isNotNull();
    assertThat(tls.createEngine(InetAddress.ofLiteral("127.0.0.1"))).isNull();
    assertThat(tls.createEngine(InetAddress.ofLiteral("::1"))).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"prefer", "verify-ca"})
  void carriesValuesOfAnySize(String sslMode) throws SQLException {
    try (Connection connection = openConnection(sslMode);
        PreparedStatement statement = connection.prepareStatement("SELECT ?::text")) {
      for (int length : new int[] {1, 1000, 1024, 16_384, 1_000_000, 2}) {
        statement.setString(1, "x".repeat(length));
        ResultSet result = statement.executeQuery();
        assertThat(result.next()).isTrue();
        assertThat(result.getString(1)).isEqualTo("x".repeat(length));
      }
    }
  }

  @Test
  void releasesTheEngineOfAClosedConnection() throws Exception {
    CompletableFuture<SSLEngine> released = new CompletableFuture<>();
    server.close();
    server =
        ServerFixture.startServer(
            new InMemoryEngine(),
            new ClientTls() {
              @Override
              public SSLEngine createEngine(InetAddress clientAddress) {
                return engineFactory.get();
              }

              @Override
              public void releaseEngine(SSLEngine engine) {
                CertifiedKey.releaseEngine(engine);
                released.complete(engine);
              }
            });

    sendSslRequest(0).close();

    assertThat(released.get(60, TimeUnit.SECONDS))
        .matches(engine -> !(engine instanceof ReferenceCounted counted) || counted.refCnt() == 0);
  }

  @Test
  void refusesAPlainSession() {
    assertThatThrownBy(() -> openConnection("disable"))
        .hasMessageContaining("must use TLS")
        .hasFieldOrPropertyWithValue("SQLState", "28000");
  }

  @Test
  void refusesPlainBytesBehindTheRequest() throws IOException {
    try (Socket socket = sendSslRequest(4)) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("E")
          .contains("08P01");
    }
  }

  @Test
  void closesTheConnectionAfterAnInvalidHandshake() throws IOException {
    try (Socket socket = sendSslRequest(0)) {
      assertThat(socket.getInputStream().read()).isEqualTo('S');
      socket.getOutputStream().write("not a handshake".getBytes(UTF_8));

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  /** Each read of an {@link SSLSocket} returns at most one record. */
  @Test
  void recordsFitTheSmallestReadOfLibpq() throws Exception {
    try (Socket socket = sendSslRequest(0)) {
      assertThat(socket.getInputStream().read()).isEqualTo('S');
      Socket tls =
          new NonValidatingFactory(null).createSocket(socket, "localhost", socket.getPort(), true);
      WireClient.connect(tls, ServerFixture.PASSWORD)
          .addMessage('Q', "SELECT repeat('x', 30000)")
          .flush();
      assertThat(tls.getInputStream().read(new byte[30_000])).isEqualTo(8192);
    }
  }

  /** In TLS 1.3, a repeated handshake is a key update that asks for the server's too. */
  @Test
  void sessionOutlastsKeyUpdates() throws Exception {
    try (Socket socket = sendSslRequest(0)) {
      assertThat(socket.getInputStream().read()).isEqualTo('S');
      SSLSocket tls =
          (SSLSocket)
              new NonValidatingFactory(null)
                  .createSocket(socket, "localhost", socket.getPort(), true);
      WireClient client = WireClient.connect(tls, ServerFixture.PASSWORD);
      assertThat(tls.getSession().getProtocol()).isEqualTo("TLSv1.3");

      for (int id = 0; id < 50; id++) {
        tls.startHandshake();
        client.addMessage('Q', "INSERT INTO items VALUES (%d, 'a')".formatted(id)).flush();
        tls.startHandshake();
        assertThat(client.readResponses(1)).isEqualTo("tag(INSERT 0 1) ready(I)");
      }
    }
  }

  /** The socket stays open, as with a client that waits for the server's close_notify. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closeNotifyCancelsTheRunningStatement(boolean waitsForStart) throws Exception {
    try (Socket socket = sendSslRequest(0)) {
      assertThat(socket.getInputStream().read()).isEqualTo('S');
      Socket tls =
          new NonValidatingFactory(null).createSocket(socket, "localhost", socket.getPort(), false);
      WireClient client = WireClient.connect(tls, ServerFixture.PASSWORD);
      client.runQuery("BEGIN; INSERT INTO items VALUES (1, 'a')");
      client.addMessage('Q', "SELECT * FROM blocked").addMessage('Q', "COMMIT").flush();
      if (waitsForStart) {
        engine.blockedStatements.acquire();
      }

      tls.shutdownOutput();

      assertThat(engine.rollbacks.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
      assertThat(engine.committedRows).isEmpty();
    }
  }

  private Socket sendSslRequest(int extraByteCount) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort());
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(8 + extraByteCount).putInt(8).putInt(SSL_REQUEST_CODE).array());
    return socket;
  }

  private Connection openConnection(String sslMode) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/muro?sslmode=%s&sslrootcert=%s"
            .formatted(server.getAddress().getPort(), sslMode, files.caCertificate()),
        ServerFixture.USER,
        ServerFixture.PASSWORD);
  }
}
