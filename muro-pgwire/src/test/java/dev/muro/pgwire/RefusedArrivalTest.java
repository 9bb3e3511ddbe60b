package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.io.SocketListener;
import dev.muro.pgwire.protocol.ClientConnection;
import dev.muro.pgwire.session.SessionServices;
import dev.muro.pgwire.session.StatementCache;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a client sees if the session loop refuses its arrival. The test decides when it does. */
class RefusedArrivalTest {
  private final AtomicBoolean isRefused = new AtomicBoolean();

  @Test
  @Timeout(60)
  void refusalFailsTheWholeTransactionButNoStatementWithoutTables() throws Exception {
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        SocketListener listener = startListener(timer);
        Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + listener.getAddress().getPort() + "/muro",
                ServerFixture.USER,
                ServerFixture.PASSWORD);
        Statement statement = connection.createStatement()) {
      isRefused.set(true);
      statement.execute("SHOW application_name");
      assertFailure(statement, "INSERT INTO items VALUES (1, 'a')", "53000");

      // The driver sends BEGIN in front of the statement, which must not then run without it.
      connection.setAutoCommit(false);
      isRefused.set(true);
      assertFailure(statement, "INSERT INTO items VALUES (2, 'b')", "53000");
      assertFailure(statement, "INSERT INTO items VALUES (3, 'c')", "25P02");
      connection.rollback();

      statement.execute("INSERT INTO items VALUES (4, 'd')");
      isRefused.set(true);
      statement.execute("INSERT INTO items VALUES (5, 'e')");
      connection.commit();

      isRefused.set(false);
      var rows = statement.executeQuery("SELECT * FROM items");
      StringBuilder keys = new StringBuilder();
      while (rows.next()) {
        keys.append(rows.getInt(1));
      }
      assertThat(keys).hasToString("45");
      timer.shutdownNow();
    }
  }

  private static void assertFailure(Statement statement, String sql, String expectedState) {
    assertThatThrownBy(() -> statement.execute(sql))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(expectedState));
  }

  private SocketListener startListener(ScheduledExecutorService timer) {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    InMemoryEngine engine = new InMemoryEngine();
    ResourceControls controls = ResourceControls.createUnlimited();
    SecureRandom random = new SecureRandom();
    InstantSource clock = InstantSource.system();
    ConnectionHandler handler =
        new ConnectionHandler(
            new PgServerConfig(
                address,
                ServerFixture.DATABASE,
                ServerFixture.USER,
                ServerFixture.PASSWORD,
                /* maxConnections= */ 1,
                Map.of(),
                clock,
                _ -> null,
                /* saltSeed= */ 1),
            new SessionServices(engine, new StatementCache(engine), clock, timer, controls),
            new SessionRegistry(1, controls.warmUp(), random),
            random);
    return new SocketListener(
        address,
        1,
        controls,
        connection -> handler.serveConnection(overrideRefusals(connection)),
        _ -> {});
  }

  private ClientConnection overrideRefusals(ClientConnection connection) {
    return (ClientConnection)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ClientConnection.class},
            (_, method, arguments) -> {
              try {
                return method.getName().equals("takeRefusal")
                    ? isRefused.getAndSet(false)
                    : method.invoke(connection, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
