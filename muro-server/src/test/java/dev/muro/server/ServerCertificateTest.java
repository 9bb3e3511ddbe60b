package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.Metrics;
import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.PgServer;
import dev.muro.pgwire.PgServerConfig;
import dev.muro.pgwire.engine.Engine;
import dev.muro.server.http.HttpEndpoints;
import dev.muro.server.tls.CertificateMonitor;
import dev.muro.server.tls.ServerCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.sql.DriverManager;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connects verifying clients to ports that present certificates from OpenSSL. */
class ServerCertificateTest {
  private static final String REFUSAL = "the handshake has succeeded";

  @TempDir Path directory;
  private NodeConfig config;

  @Test
  void portsPresentTheNewestValidCertificate() throws Exception {
    Path certificate = directory.resolve("server.crt");
    Path key = directory.resolve("server.key");
    String json = new TestCluster(directory, TestCluster.findFreePorts(3)).createConfig(0).toJson();
    assertThat(json).doesNotContain("server_");
    config =
        NodeConfig.read(
            Files.writeString(
                directory.resolve("config.json"),
                json.replace(
                    "\"private_key\"",
                    "\"server_certificate\": \"%s\", \"server_private_key\": \"%s\", \"private_key\""
                        .formatted(certificate, key))));
    generateCertificate("first", "rsa:2048", 10);
    generateCertificate("second", "ec -pkeyopt ec_paramgen_curve:P-256", 90);
    Files.copy(directory.resolve("first.crt"), certificate);
    Files.copy(directory.resolve("first.key"), key);
    ServerCredentials credentials = new ServerCredentials();
    CertificateMonitor monitor = new CertificateMonitor(config.tls().toServerFiles(), credentials);

    try (var _ = startSqlPort(credentials);
        var _ =
            HttpEndpoints.serveWaitingNode(
                config.createHttpPort(credentials), Thread::startVirtualThread, () -> "")) {
      assertVerified("first.crt");
      assertThat(Duration.between(Instant.now(), monitor.getExpiry()).toDays()).isEqualTo(9);

      Files.write(certificate, Files.readAllBytes(directory.resolve("second.crt")));
      assertThatThrownBy(monitor::checkFiles).hasMessageContaining("server.key");
      assertVerified("first.crt");

      Files.write(key, Files.readAllBytes(Path.of(config.tls().privateKey())));
      assertThatThrownBy(monitor::checkFiles).hasMessageContaining("does not belong");

      Files.write(key, Files.readAllBytes(directory.resolve("second.key")));
      monitor.checkFiles();
      assertVerified("second.crt");
      assertThat(Duration.between(Instant.now(), monitor.getExpiry()).toDays()).isEqualTo(89);

      for (String keyType : List.of("ed25519", "rsa-pss -pkeyopt rsa_keygen_bits:2048")) {
        generateCertificate("server", keyType, 90);
        monitor.checkFiles();
        assertVerified("server.crt");
      }

      Files.copy(certificate, directory.resolve("valid.crt"));
      runOpenSsl("x509 -in valid.crt -signkey server.key -days 0 -out server.crt");
      assertThatThrownBy(monitor::checkFiles).hasMessageContaining("has expired");
      assertVerified("valid.crt");
    }
  }

  private void generateCertificate(String name, String keyType, int dayCount) throws Exception {
    runOpenSsl(
        "req -x509 -nodes -newkey %s -days %d -keyout %s.key -out %3$s.crt -subj /CN=bank -addext subjectAltName=IP:127.0.0.1"
            .formatted(keyType, dayCount, name));
  }

  private void runOpenSsl(String arguments) throws Exception {
    ProcessBuilder command = new ProcessBuilder(("openssl " + arguments).split(" "));
    assertThat(command.directory(directory.toFile()).start().waitFor()).isZero();
  }

  /** Unlike a node's port, this one uses TLS on loopback. */
  private PgServer startSqlPort(ServerCredentials credentials) throws IOException {
    Engine engine =
        (Engine)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Engine.class},
                (proxy, method, _) -> {
                  if (method.getName().equals("getAuditLog")) {
                    return InvocationHandler.invokeDefault(proxy, method);
                  }
                  throw new MuroException(SqlState.CANNOT_CONNECT_NOW, REFUSAL);
                });
    return PgServer.start(
        PgServerConfig.of(
            new InetSocketAddress(config.host(), config.sqlPort()),
            "muro",
            "muro",
            "secret",
            _ -> credentials.createSqlPortEngine()),
        engine,
        ResourceControls.create(Metrics.NONE, MemoryLedger.createForHeap(), System::nanoTime));
  }

  private void assertVerified(String rootName) throws Exception {
    Path root = directory.resolve(rootName);
    String url =
        "jdbc:postgresql://127.0.0.1:%d/muro?sslmode=verify-full&sslrootcert=%s"
            .formatted(config.sqlPort(), root);
    assertThatThrownBy(() -> DriverManager.getConnection(url, "muro", "secret"))
        .hasMessageContaining(REFUSAL);

    KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
    roots.load(null, null);
    try (InputStream input = Files.newInputStream(root)) {
      roots.setCertificateEntry(
          "root", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(roots);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    var connection =
        (HttpsURLConnection)
            URI.create("https://127.0.0.1:%d/health".formatted(config.httpPort()))
                .toURL()
                .openConnection();
    connection.setSSLSocketFactory(context.getSocketFactory());
    assertThat(connection.getResponseCode()).isEqualTo(200);
    connection.disconnect();
  }
}
