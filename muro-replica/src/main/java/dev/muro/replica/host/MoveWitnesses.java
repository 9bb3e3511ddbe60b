package dev.muro.replica.host;

import dev.muro.common.NodeId;
import dev.muro.replica.SiteRule;
import java.util.List;

/**
 * The nodes that a restarted replica asks whether its group has moved. They are outside the group,
 * because its former voters may all have missed the move or been rolled back to before it. They are
 * in distinct sites where possible, so that two lost sites leave enough of them.
 */
final class MoveWitnesses {
  private static final int MAX_WITNESS_COUNT = 5;

  private MoveWitnesses() {}

  /**
   * Asks the witnesses of {@code voters} for their routes. Returns those that have not answered
   * this process, or none once at least half have and the remaining nodes cannot hold the whole
   * group.
   */
  static List<NodeId> findAwaited(NodeContext context, List<NodeId> voters) {
    List<NodeId> witnesses =
        InitialLayout.interleaveSites(context.topology(), node -> isOutsider(context, voters, node))
            .stream()
            .limit(MAX_WITNESS_COUNT)
            .toList();
    List<NodeId> silent =
        witnesses.stream().filter(node -> !context.directory().hasFetchedFrom(node)).toList();
    silent.forEach(context.directory()::refreshFrom);
    List<NodeId> possibleVoters = findPossibleVoters(context, voters);
    return 2 * silent.size() <= witnesses.size() ? possibleVoters : silent;
  }

  /**
   * Returns the nodes that have not answered, if they include a legal set of voters. The group may
   * have moved there while all witnesses were cut off.
   */
  private static List<NodeId> findPossibleVoters(NodeContext context, List<NodeId> voters) {
    List<NodeId> silent =
        context.topology().getNodeIds().stream()
            .filter(
                node ->
                    isOutsider(context, voters, node) && !context.directory().hasFetchedFrom(node))
            .toList();
    if (!SiteRule.includesLegalVoters(context.topology(), silent)) {
      return List.of();
    }
    silent.forEach(context.directory()::refreshFrom);
    return silent;
  }

  private static boolean isOutsider(NodeContext context, List<NodeId> voters, NodeId node) {
    return !voters.contains(node) && !node.equals(context.self());
  }
}
