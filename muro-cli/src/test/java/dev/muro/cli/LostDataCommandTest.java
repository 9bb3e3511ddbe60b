package dev.muro.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.server.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands after the loss of disks, on real processes. */
@Timeout(400)
class LostDataCommandTest {
  private static final List<String> NODES = List.of("hq-1", "r01-1", "r02-1");

  @TempDir Path directory;
  @TempDir Path volume;
  private final StringWriter errors = new StringWriter();

  @AfterEach
  void stopCluster() {
    runClusterCommand("stop");
  }

  @Test
  void recoveryAfterTheLossOfMostDisksNeedsConsent() throws Exception {
    assertThat(
            runClusterCommand("start --sites=3 --base-port=" + ClusterCommandTest.findBasePort()))
        .isZero();
    executeUpdate("CREATE TABLE events (id serial)");

    assertThat(runClusterCommand("fault kill r02")).isZero();
    editConfig("r02-1", "\"data_directory\" *: *\"[^\"]*", "\"data_directory\": \"" + volume);
    Files.createFile(volume.resolve("anchor"));
    assertThat(runClusterCommand("fault wipe r01 r02")).isZero();
    assertThat(volume).isEmptyDirectory();

    CompletableFuture<Integer> restart =
        CompletableFuture.supplyAsync(() -> runClusterCommand("fault restart r01 r02"));
    waitUntil(() -> fetchPage("r01-1", "/metrics").contains("muro_blocked_groups 2.0"));
    assertThat(fetchPage("r01-1", "/ready")).contains("has not caught up");
    assertThat(runCommand("recover", "--dir=" + directory)).isZero();
    assertThat(fetchPage("r01-1", "/metrics")).contains("muro_blocked_groups 2.0");

    assertThat(
            runCommand(
                "recover --accept-data-loss", "--cluster=" + directory.resolve("cluster.json")))
        .isZero();
    waitUntil(() -> fetchPage("r02-1", "/ready").equals("ready\n"));
    assertThat(restart.get()).isZero();
    assertThat(executeUpdate("INSERT INTO events DEFAULT VALUES")).isOne();
  }

  @Test
  void emptyNodesCreateNoClusterUntilAnOperatorInitializesOne() throws Exception {
    assertThat(
            runClusterCommand("start --sites=3 --base-port=" + ClusterCommandTest.findBasePort()))
        .isZero();
    assertThat(runClusterCommand("init")).isEqualTo(1);
    assertThat(errors.toString()).contains("already initialized");
    assertThat(runClusterCommand("fault wipe hq r01 r02")).isZero();
    for (String node : NODES) {
      editConfig(node, "[{]", "{\"bootstrap\": true,");
    }

    assertThat(runClusterCommand("start")).isEqualTo(1);

    assertThat(errors.toString()).contains("run 'muro cluster init'");
    for (String node : NODES) {
      waitUntil(() -> fetchPage(node, "/ready").contains("has found no running cluster"));
      assertThat(fetchPage(node, "/health")).isEqualTo("ok\n");
    }
    assertThat(runClusterCommand("init")).isZero();
  }

  private int executeUpdate(String sql) throws Exception {
    ClusterFile cluster = ClusterFile.read(directory.resolve("cluster.json"));
    try (Connection connection =
        cluster.connect(cluster.listNodes().getFirst(), Duration.ofMinutes(1))) {
      return connection.createStatement().executeUpdate(sql);
    }
  }

  private Path getConfigFile(String node) {
    return directory.resolve("nodes").resolve(node).resolve("config.json");
  }

  private void editConfig(String node, String regex, String replacement) throws IOException {
    Files.writeString(
        getConfigFile(node),
        Files.readString(getConfigFile(node)).replaceFirst(regex, replacement));
  }

  private String fetchPage(String node, String path) throws Exception {
    URI uri =
        URI.create("http://127.0.0.1:" + NodeConfig.read(getConfigFile(node)).httpPort() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
          .body();
    } catch (ConnectException | NoSuchFileException _) {
      return "";
    }
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    for (int attempt = 0; !condition.call(); attempt++) {
      assertThat(attempt).as("attempts").isLessThan(600);
      Thread.sleep(200);
    }
  }

  private int runClusterCommand(String words) {
    return runCommand("cluster " + words, "--dir=" + directory);
  }

  private int runCommand(String words, String pathOption) {
    return Main.createCommandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(
            Stream.concat(Stream.of(words.split(" ")), Stream.of(pathOption))
                .toArray(String[]::new));
  }
}
