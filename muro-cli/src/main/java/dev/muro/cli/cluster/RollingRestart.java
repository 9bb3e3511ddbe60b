package dev.muro.cli.cluster;

import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.common.Membership;
import dev.muro.server.membership.NodeIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Restarts the nodes of a cluster directory on this build, one at a time or a busy site's together,
 * while the cluster serves.
 */
public final class RollingRestart {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration WARM_UP_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  /**
   * In a larger site, the other nodes take one node's clients better than the standby takes all.
   */
  private static final int MAX_BATCH_SIZE = 3;

  /**
   * Has a row if the other nodes of a site would be saturated by clients, and not by background
   * work. With copies in three sites, no group loses its majority with one.
   */
  private static final String SITE_RESTART_QUERY =
      """
      SELECT FROM muro.sites WHERE site = ? AND node_count = ?
        AND cpu_utilization * node_count > 0.8 * (node_count - 1)
        AND reads_per_second + commits_per_second > 2000 * node_count
        AND (SELECT min(cardinality(string_to_array(replica_sites, ','))) FROM muro.fragments) >= 3""";

  private final ClusterDirectory directory;
  private final Consumer<String> progressListener;

  public RollingRestart(ClusterDirectory directory, Consumer<String> progressListener) {
    this.directory = directory;
    this.progressListener = progressListener;
  }

  /**
   * Stops a node only while all members run and have caught up, so that each group keeps a
   * majority, and once the previous node is warm.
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
    List<Node> remaining = new ArrayList<>(nodes);
    while (!remaining.isEmpty()) {
      List<Node> batch = chooseBatch(directory.readDescription(), remaining);
      restartBatch(batch);
      remaining.removeAll(batch);
    }
  }

  private void restartBatch(List<Node> batch) throws IOException, InterruptedException {
    LocalCluster.stopProcesses(
        batch.stream().map(node -> directory.getNodeProcess(node.name())).toList());
    LocalCluster.open(directory).restartNodes(batch);
    // A node that stays cold is only slow. One that has failed stops the restart below.
    var _ =
        Deadline.after(WARM_UP_TIMEOUT)
            .waitUntil(() -> batch.stream().allMatch(LocalCluster::isWarm));
    waitUntilCaughtUp(batch.getFirst(), CATCH_UP_TIMEOUT);
    batch.forEach(node -> progressListener.accept(node.name() + " runs this build"));
  }

  /**
   * Returns the first of {@code remaining}, or all nodes of its site if the others could not serve
   * its clients. The clients and the leaders then move to the standby site together.
   */
  private static List<Node> chooseBatch(ClusterDescription description, List<Node> remaining) {
    Node first = remaining.getFirst();
    ClusterDescription.Site site =
        description.sites().stream()
            .filter(each -> each.nodes().stream().anyMatch(node -> isSameNode(node, first)))
            .findFirst()
            .orElseThrow();
    List<Node> siteNodes =
        remaining.stream()
            .filter(node -> site.nodes().stream().anyMatch(other -> isSameNode(node, other)))
            .toList();
    if (siteNodes.size() == 1 || siteNodes.size() > MAX_BATCH_SIZE) {
      return List.of(first);
    }
    try (Connection connection = SqlProbe.openConnection(description, first, QUERY_TIMEOUT);
        PreparedStatement statement = connection.prepareStatement(SITE_RESTART_QUERY)) {
      statement.setString(1, site.name());
      statement.setInt(2, siteNodes.size());
      try (ResultSet result = statement.executeQuery()) {
        return result.next() ? siteNodes : List.of(first);
      }
    } catch (SQLException _) {
      // A single node is safe in any case.
      return List.of(first);
    }
  }

  private static boolean isSameNode(Node first, Node second) {
    return first.name().equals(second.name());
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
