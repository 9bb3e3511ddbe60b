package dev.muro.replica.host.recovery;

import dev.muro.common.NodeId;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.SiteRule;
import dev.muro.replica.directory.PendingMove;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The nodes that a restarted replica asks whether its group has moved. They include those outside
 * the group, because its former voters may all have missed the move or been rolled back to before
 * it. One failure domain may stay silent; see {@link SiteRule#isChangeDiscoverable}.
 */
public final class MoveWitnesses {
  private MoveWitnesses() {}

  /**
   * Asks the other nodes for their routes and pending moves. Returns those that have not answered
   * this process, or none once a move of {@code group} would have been reported.
   */
  public static List<NodeId> findAwaited(NodeContext context, GroupDescriptor group) {
    List<NodeId> silent =
        context.topology().getNodeIds().stream()
            .filter(
                node -> !node.equals(context.self()) && !context.directory().hasFetchedFrom(node))
            .toList();
    silent.forEach(context.directory()::refreshFrom);
    return !group.provisional() && SiteRule.isOneFailureDomain(context.topology(), silent)
        ? List.of()
        : silent;
  }

  /** Returns the nodes that a move which {@code replica} has not applied may have made voters. */
  public static List<NodeId> listPossibleVoters(
      NodeContext context, HostedReplica replica, GroupRoute newest) {
    Set<NodeId> nodes = new LinkedHashSet<>(replica.getRaftGroup().getConfiguration().learners());
    if (newest.descriptor().generation() > replica.getDescriptor().generation()) {
      nodes.addAll(newest.descriptor().voters());
    }
    for (PendingMove move : context.directory().listPendingMoves(replica.getGroupId())) {
      if (move.lastIndex() > replica.getAppliedIndex()) {
        nodes.addAll(move.members());
      }
    }
    return List.copyOf(nodes);
  }
}
