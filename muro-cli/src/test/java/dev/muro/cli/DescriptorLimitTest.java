package dev.muro.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.server.NodeConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a node with a low {@code RLIMIT_NOFILE}. */
class DescriptorLimitTest {
  private static final int DESCRIPTOR_LIMIT = 1024;

  @TempDir Path directory;

  private final List<SocketChannel> idleChannels = new ArrayList<>();

  @AfterEach
  void stopCluster() throws Exception {
    for (SocketChannel channel : idleChannels) {
      channel.close();
    }
    Main.createCommandLine().execute("cluster", "stop", "--dir=" + directory);
  }

  @Test
  void unauthenticatedConnectionsLeaveDescriptorsForTheLog() throws Exception {
    String portOption = "--base-port=" + ClusterCommandTest.findBasePort();
    assertThat(
            Main.createCommandLine()
                .execute("cluster", "start", "--dir=" + directory, "--sites=1", portOption))
        .isZero();
    String pid = Files.readString(directory.resolve("nodes/hq-1/pid")).split("\\s")[0];
    assertThat(
            new ProcessBuilder("prlimit", "--pid", pid, "--nofile=" + DESCRIPTOR_LIMIT)
                .start()
                .waitFor())
        .isZero();
    NodeConfig config = NodeConfig.read(directory.resolve("nodes/hq-1/config.json"));
    ClusterFile cluster = ClusterFile.read(directory.resolve("cluster.json"));

    try (Connection connection =
            cluster.connect(cluster.listNodes().getFirst(), Duration.ofMinutes(1));
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE entries (id bigint PRIMARY KEY, note text)");
      for (int port : List.of(config.sqlPort(), config.httpPort(), config.peerPort())) {
        openIdleConnections(port);
      }
      long maxDescriptorCount = 0;
      // The rows fill several log segments and memtables.
      for (int firstId = 0; firstId < 40_000; firstId += 500) {
        statement.execute(
            "INSERT INTO entries SELECT i, repeat(md5(i::text), 60) FROM generate_series(%d, %d) i"
                .formatted(firstId, firstId + 499));
        try (Stream<Path> descriptors = Files.list(Path.of("/proc", pid, "fd"))) {
          maxDescriptorCount = Math.max(maxDescriptorCount, descriptors.count());
        }
      }
      // Table and spill files have used little of their 21%.
      assertThat(maxDescriptorCount).isLessThan(DESCRIPTOR_LIMIT * 9 / 10);

      ResultSet result = statement.executeQuery("SELECT count(*) FROM entries");
      assertThat(result.next()).isTrue();
      assertThat(result.getInt(1)).isEqualTo(40_000);
    }
  }

  private void openIdleConnections(int port) throws Exception {
    for (int count = 0; count < DESCRIPTOR_LIMIT; count++) {
      SocketChannel channel = SocketChannel.open();
      idleChannels.add(channel);
      channel.configureBlocking(false);
      channel.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }
  }
}
