package dev.muro.cli;

import dev.muro.server.DataDirectory;
import dev.muro.server.NodeConfig;
import dev.muro.server.http.RecoveryEndpoint;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = "List the groups that a restarted node blocks until other nodes return.")
final class RecoverCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Mixin HelpOption help = new HelpOption();

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "JSON file of a node that runs on this machine.")
  Path configFile = Path.of("");

  @Option(
      names = "--force",
      description =
          "Unblock them. Can lose acknowledged updates if this node's disk was rolled back.")
  boolean force;

  @Option(
      names = "--" + RecoveryEndpoint.ACCEPT_DATA_LOSS,
      description =
          "With --force: also if wiped or corrupt disks may have held acknowledged updates.")
  boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException, InterruptedException, URISyntaxException {
    NodeConfig config = NodeConfig.read(configFile);
    String groups = requestBlockedGroups(config);
    if (groups.isEmpty()) {
      System.out.println("no group is blocked on " + config.name());
    } else {
      System.out.print(groups);
      System.out.println(
          force ? "recovery is forced" : "start those nodes, or repeat with --force");
    }
    return ExitCode.OK;
  }

  private String requestBlockedGroups(NodeConfig config)
      throws IOException, InterruptedException, URISyntaxException {
    URI uri =
        new URI(
            "http",
            null,
            config.host(),
            config.httpPort(),
            "/recovery",
            acceptsDataLoss ? RecoveryEndpoint.ACCEPT_DATA_LOSS : null,
            null);
    HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(TIMEOUT);
    request.header(
        "Authorization",
        "Bearer " + new DataDirectory(Path.of(config.dataDirectory())).readAdminToken());
    if (force) {
      request.POST(HttpRequest.BodyPublishers.noBody());
    }
    HttpResponse<String> response;
    // The bind fails on another machine, so the token never crosses a network.
    try (HttpClient client =
        HttpClient.newBuilder()
            .localAddress(InetAddress.getByName(config.host()))
            .proxy(HttpClient.Builder.NO_PROXY)
            .build()) {
      response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new IOException(
          "node %s does not answer at %s: %s".formatted(config.name(), uri, e), e);
    }
    if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new IOException("node " + config.name() + " refused: " + response.body().strip());
    }
    return response.body();
  }
}
