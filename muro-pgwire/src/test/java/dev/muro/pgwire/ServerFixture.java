package dev.muro.pgwire;

import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.engine.Engine;
import dev.muro.testpg.WireClient;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;

/** Gives each test a server on an ephemeral loopback port, over an empty {@link InMemoryEngine}. */
abstract class ServerFixture {
  static final String DATABASE = "muro";
  static final String USER = "muro";
  static final String PASSWORD = "test password";
  static final int MAX_CONNECTIONS = 8;

  final InMemoryEngine engine = new InMemoryEngine();
  final PgServer server = startServer(engine);

  static PgServer startServer(Engine engine) {
    return startServer(engine, _ -> null);
  }

  static PgServer startServer(Engine engine, ClientTls tls) {
    return startServer(engine, tls, ResourceControls.createUnlimited());
  }

  static PgServer startServer(Engine engine, ClientTls tls, ResourceControls controls) {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return PgServer.start(
        new PgServerConfig(
            address,
            DATABASE,
            USER,
            PASSWORD,
            MAX_CONNECTIONS,
            Map.of(),
            InstantSource.system(),
            tls,
            /* saltSeed= */ 1),
        engine,
        controls);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  WireClient connectClient() throws Exception {
    return WireClient.connect(server.getAddress(), ServerFixture.PASSWORD);
  }
}
