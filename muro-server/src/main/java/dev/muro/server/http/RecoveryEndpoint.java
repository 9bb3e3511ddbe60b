package dev.muro.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.muro.common.ClusterTopology;
import dev.muro.common.EventLoop;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.replica.BlockedGroup;
import dev.muro.replica.host.ReplicaManager;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /recovery}: one line for each group whose recovery on this node is blocked. A POST
 * also forces their recovery; if that may lose updates, only with the query {@link
 * #ACCEPT_DATA_LOSS}. Every request needs the node's admin token. The port has no TLS, so the token
 * is valid only from this machine.
 */
public final class RecoveryEndpoint implements HttpHandler {
  public static final String ACCEPT_DATA_LOSS = "accept-data-loss";

  private static final long TIMEOUT_SECONDS = 5;

  private record Answer(int statusCode, String text) {}

  private final EventLoop loop;
  private final ClusterTopology topology;
  private final ReplicaManager replicas;
  private final byte[] expectedAuthorization;

  public RecoveryEndpoint(
      EventLoop loop, ClusterTopology topology, ReplicaManager replicas, String adminToken) {
    this.loop = loop;
    this.topology = topology;
    this.replicas = replicas;
    this.expectedAuthorization = ("Bearer " + adminToken).getBytes(UTF_8);
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    boolean force = exchange.getRequestMethod().equals("POST");
    String authorization = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    String refusal =
        findRefusal(
            authorization,
            exchange.getRemoteAddress().getAddress(),
            exchange.getLocalAddress().getAddress());
    if (refusal != null) {
      HttpEndpoints.sendText(exchange, HttpURLConnection.HTTP_FORBIDDEN, refusal + "\n");
      return;
    }
    boolean acceptsDataLoss = ACCEPT_DATA_LOSS.equals(exchange.getRequestURI().getQuery());
    Answer answer =
        Futures.await(
            CompletableFuture.supplyAsync(() -> answerRequest(force, acceptsDataLoss), loop)
                .completeOnTimeout(
                    new Answer(
                        HttpURLConnection.HTTP_UNAVAILABLE,
                        "the node loop does not respond; the request runs when it does\n"),
                    TIMEOUT_SECONDS,
                    TimeUnit.SECONDS));
    HttpEndpoints.sendText(exchange, answer.statusCode(), answer.text());
  }

  /** Returns why a request from {@code peer} to {@code local} is refused, or null if it is not. */
  public @Nullable String findRefusal(String authorization, InetAddress peer, InetAddress local) {
    if (!peer.isLoopbackAddress() && !peer.equals(local)) {
      return "run muro recover on the node's own machine";
    }
    return MessageDigest.isEqual(authorization.getBytes(UTF_8), expectedAuthorization)
        ? null
        : "the admin token is missing or wrong";
  }

  private Answer answerRequest(boolean force, boolean acceptsDataLoss) {
    List<BlockedGroup> groups = replicas.getBlockedGroups();
    String text = groups.stream().map(this::formatGroup).collect(joining());
    if (force
        && !acceptsDataLoss
        && groups.stream().anyMatch(group -> !replicas.getLostVoters(group.groupId()).isEmpty())) {
      return new Answer(
          HttpURLConnection.HTTP_CONFLICT,
          "forcing may lose acknowledged updates\n"
              + text
              + "bring back the missing nodes or disks, or repeat with --"
              + ACCEPT_DATA_LOSS
              + "\n");
    }
    if (force) {
      replicas.forceRecovery();
    }
    return new Answer(HttpURLConnection.HTTP_OK, text);
  }

  private String formatGroup(BlockedGroup group) {
    List<NodeId> lostVoters = replicas.getLostVoters(group.groupId());
    String loss = lostVoters.isEmpty() ? "" : "; copies were lost on " + formatNodes(lostVoters);
    return "group %d waits for %s%s\n"
        .formatted(
            group.groupId().value(),
            group.awaitedVoters().isEmpty() ? "an operator" : formatNodes(group.awaitedVoters()),
            group.hasReplica() ? loss : "; this node has lost its replica");
  }

  private String formatNodes(List<NodeId> nodes) {
    return nodes.stream().map(node -> topology.getNode(node).name()).collect(joining(", "));
  }
}
