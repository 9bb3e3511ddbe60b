package dev.muro.cli.cluster;

import dev.muro.net.operator.OperatorSession;
import dev.muro.server.membership.ClusterCreation;
import dev.muro.server.membership.DirectoryState;
import dev.muro.server.membership.MembershipProtocol;
import dev.muro.server.membership.NodeDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Takes the step that just started nodes wait for, where no operator has to decide on it. */
final class LocalStartup {
  /** Within this time, a waiting node finds a cluster that runs on other hosts. */
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(8);

  private final ClusterDirectory directory;
  private final ClusterDescription description;
  private final OperatorSession session;
  private final Map<String, NodeDescription> nodes = new LinkedHashMap<>();

  LocalStartup(ClusterDirectory directory, ClusterDescription description) {
    this.directory = directory;
    this.description = description;
    this.session = description.openSession();
  }

  /** Returns whether the node called {@code name} answers on its peer port. */
  boolean tryDescribeNode(String name) {
    try {
      nodes.put(
          name,
          session.call(
              name,
              MembershipProtocol.DESCRIBE,
              new MembershipProtocol.NoContent(),
              MembershipProtocol.READ_TIMEOUT));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Initializes a new local cluster, or upgrades one of an earlier release, after all nodes were
   * described. Returns what the nodes still need from an operator, if anything.
   */
  Optional<String> completeStart() throws IOException, InterruptedException {
    boolean isWholeCluster = description.listLocalNodes().size() == description.listNodes().size();
    // The marker goes first, so that no later start can create a second cluster.
    if (Files.deleteIfExists(directory.getUninitializedFile())) {
      new ClusterCreation(session).initializeCluster();
      return Optional.empty();
    }
    if (isWholeCluster
        && nodes.values().stream()
            .anyMatch(
                node ->
                    (node.state() == DirectoryState.UNSTAMPED
                            || node.state() == DirectoryState.OUTDATED)
                        && (node.frozen() || !hasReadyNode()))) {
      new ClusterCreation(session).upgradeCluster(List.of());
      return Optional.empty();
    }
    boolean isReady =
        nodes.isEmpty()
            || hasReadyNode()
            || (!isWholeCluster
                && Deadline.after(DISCOVERY_TIMEOUT)
                    .waitUntil(
                        () ->
                            List.copyOf(nodes.keySet()).stream()
                                .anyMatch(name -> tryDescribeNode(name) && hasReadyNode())));
    return isReady
        ? Optional.empty()
        : nodes.values().stream()
            .max(Comparator.comparing(NodeDescription::state))
            .map(
                node ->
                    node.name()
                        + " does not serve yet: "
                        + node.state().describeWait(node.frozen()));
  }

  private boolean hasReadyNode() {
    return nodes.values().stream()
        .anyMatch(node -> node.state() == DirectoryState.BOUND && !node.frozen());
  }
}
