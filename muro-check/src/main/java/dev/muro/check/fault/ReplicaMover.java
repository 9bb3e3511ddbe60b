package dev.muro.check.fault;

import dev.muro.bench.cluster.ClusterFile;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.stream.Collectors;

/** Gives a new node work, for which the allocator may see no need within a fault's duration. */
final class ReplicaMover {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_ATTEMPT_COUNT = 12;
  private static final int MOVED_GROUP_COUNT = 3;

  private final ClusterFile cluster;

  ReplicaMover(ClusterFile cluster) {
    this.cluster = cluster;
  }

  /** Makes {@code node} of {@code site} the leader of some groups. Fails if no move succeeds. */
  void moveLeadersTo(String node, String site) throws IOException, InterruptedException {
    waitUntilActive(node);
    String copies =
        cluster.sites().stream()
            .map(ClusterFile.Site::name)
            .filter(other -> !other.equals(site))
            .limit(2)
            .collect(Collectors.joining(",", node + ",", ""));
    SQLException lastFailure = null;
    int movedCount = 0;
    for (int attempt = 0;
        attempt < MAX_ATTEMPT_COUNT && movedCount < MOVED_GROUP_COUNT;
        attempt++) {
      try (Connection connection = cluster.connect(cluster.listNodes().getFirst(), TIMEOUT);
          Statement query = connection.createStatement();
          ResultSet group =
              query.executeQuery("SELECT group_id FROM muro.fragments ORDER BY random() LIMIT 1");
          PreparedStatement move = connection.prepareStatement("CALL muro.move_group(?, ?, ?)")) {
        group.next();
        move.setLong(1, group.getLong(1));
        move.setString(2, node);
        move.setString(3, copies);
        move.execute();
        movedCount++;
      } catch (SQLException e) {
        // The workloads move and merge groups too.
        lastFailure = e;
      }
    }
    if (movedCount == 0) {
      throw new IOException("no group could be moved to " + node + ": " + lastFailure, lastFailure);
    }
  }

  /** A new node answers SQL before it has registered, and the others learn of that later still. */
  private void waitUntilActive(String node) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    try (Connection connection = cluster.connect(cluster.listNodes().getFirst(), TIMEOUT);
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT 1 FROM muro.nodes WHERE node_name = ? AND member_state = 'active'")) {
      query.setString(1, node);
      while (!query.executeQuery().next()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(node + " is not an active member after " + TIMEOUT);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (SQLException e) {
      throw new IOException("cannot read the member state of " + node + ": " + e, e);
    }
  }
}
