package dev.muro.replica.host;

import dev.muro.common.NodeId;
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
   * this process, or none once at least half have.
   */
  static List<NodeId> findAwaited(NodeContext context, List<NodeId> voters) {
    List<NodeId> witnesses =
        InitialLayout.interleaveSites(
                context.topology(), node -> !voters.contains(node) && !node.equals(context.self()))
            .stream()
            .limit(MAX_WITNESS_COUNT)
            .toList();
    List<NodeId> silent =
        witnesses.stream().filter(node -> !context.directory().hasFetchedFrom(node)).toList();
    silent.forEach(context.directory()::refreshFrom);
    return 2 * silent.size() <= witnesses.size() ? List.of() : silent;
  }
}
