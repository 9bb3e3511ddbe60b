package dev.muro.cli.cluster;

import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.common.Membership;
import dev.muro.server.membership.NodeIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Restarts the nodes of a cluster directory on this build, one at a time, while the cluster serves.
 */
public final class RollingRestart {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private final Consumer<String> progressListener;

  public RollingRestart(ClusterDirectory directory, Consumer<String> progressListener) {
    this.directory = directory;
    this.progressListener = progressListener;
  }

  /**
   * Stops a node only while all members run and have caught up, so that each group keeps a
   * majority.
   */
  public void restartNodes(Membership membership) throws IOException, InterruptedException {
    NodeIdentity.requireSupportedVersion(membership);
    // The directory can still list nodes that a recovery or another host's command has removed.
    List<Node> nodes = directory.readDescription().withoutRemovedNodes(membership).listLocalNodes();
    if (nodes.isEmpty()) {
      throw new IOException(directory.root() + " has no nodes of its own");
    }
    waitUntilCaughtUp(nodes.getFirst(), QUERY_TIMEOUT);
    try (FileChannel _ = directory.acquireLock()) {
      directory.addClassPath();
    }
    for (Node node : nodes) {
      LocalCluster.stopProcesses(List.of(directory.getNodeProcess(node.name())));
      LocalCluster.open(directory).restartNodes(List.of(node));
      waitUntilCaughtUp(node, CATCH_UP_TIMEOUT);
      progressListener.accept(node.name() + " runs this build");
    }
  }

  private void waitUntilCaughtUp(Node observer, Duration timeout)
      throws IOException, InterruptedException {
    ClusterDescription description = directory.readDescription();
    if (!Deadline.after(timeout).waitUntil(() -> findObstacle(description, observer).isEmpty())) {
      throw new IOException(
          "no further node is restarted until all run and have caught up: "
              + findObstacle(description, observer).orElse("timeout"));
    }
  }

  private static Optional<String> findObstacle(ClusterDescription description, Node observer) {
    try (Connection connection = SqlProbe.openConnection(description, observer, QUERY_TIMEOUT);
        Statement statement = connection.createStatement();
        ResultSet lagging =
            statement.executeQuery(
                "SELECT node_name FROM muro.nodes WHERE NOT reachable OR recovering_count > 0")) {
      return lagging.next() ? Optional.of(lagging.getString(1) + " has not") : Optional.empty();
    } catch (SQLException e) {
      return Optional.of(observer.name() + " answers: " + e.getMessage());
    }
  }
}
