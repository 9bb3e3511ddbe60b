package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.TlsFiles;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import jdk.net.ExtendedSocketOptions;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads the kernel's keep-alive timers for the server's socket of a real session. */
class SessionKeepAliveTest {
  @ParameterizedTest
  @CsvSource({"disable, COMMIT", "require, ROLLBACK"})
  void timersFollowTheLocksOfTheSession(
      String sslMode, String endStatement, @TempDir Path directory) throws Exception {
    ClusterCertificates.generate(directory, List.of(new NodeId(0)));
    Supplier<SSLEngine> engineFactory =
        TlsFiles.resolve(directory, new NodeId(0)).readCertifiedKey().createSqlPortEngineFactory();
    try (PgServer server =
            ServerFixture.startServer(
                new InMemoryEngine(), _ -> sslMode.equals("require") ? engineFactory.get() : null);
        Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/muro?sslmode=%s"
                    .formatted(server.getAddress().getPort(), sslMode),
                ServerFixture.USER,
                ServerFixture.PASSWORD);
        Statement statement = connection.createStatement()) {
      SocketChannel channel = getOnlyChannel(server);
      assertThat(channel.getOption(StandardSocketOptions.SO_KEEPALIVE)).isTrue();
      assertThat(getTimeoutSeconds(channel)).isEqualTo(20);

      statement.execute("BEGIN");
      statement.execute("INSERT INTO items VALUES (1, NULL)");
      awaitTimeoutSeconds(channel, 4);

      statement.execute(endStatement);
      awaitTimeoutSeconds(channel, 20);
    }
  }

  private static SocketChannel getOnlyChannel(PgServer server) {
    Map<?, ?> connections =
        FieldSupport.extraction().fieldValue("listener.connections", Map.class, server);
    assertThat(connections).hasSize(1);
    return FieldSupport.extraction()
        .fieldValue("channel", SocketChannel.class, connections.keySet().iterator().next());
  }

  private static void awaitTimeoutSeconds(SocketChannel channel, int expectedSeconds)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (getTimeoutSeconds(channel) != expectedSeconds && System.nanoTime() < deadlineNanos) {
      Thread.sleep(20);
    }
    assertThat(getTimeoutSeconds(channel)).isEqualTo(expectedSeconds);
  }

  private static int getTimeoutSeconds(SocketChannel channel) throws IOException {
    return channel.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)
        + channel.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)
            * channel.getOption(ExtendedSocketOptions.TCP_KEEPCOUNT);
  }
}
