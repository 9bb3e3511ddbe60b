package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Remembers the moves that balance a site's load. None of them is urgent, so one that stalls is
 * cancelled before it blocks its group, and a leader that keeps moving waits longer each time.
 */
final class LoadMoves {
  /** A copy beside a saturating load has reached three times this rate. */
  private static final double MIN_BYTES_PER_SECOND = 1e6;

  private record Move(Assignment target, List<NodeId> receivers, double deadlineSeconds) {}

  private record LeaderMoves(int count, double lastSeconds) {}

  private final Map<GroupId, Move> runningMoves = new HashMap<>();
  private final Map<GroupId, LeaderMoves> leaderMoves = new HashMap<>();
  private final Map<NodeId, Double> stallSecondsByReceiver = new HashMap<>();
  private double nowSeconds;

  void beginRound(ClusterState cluster, double seconds) {
    nowSeconds = seconds;
    runningMoves
        .entrySet()
        .removeIf(
            entry ->
                !new Action.Reassign(entry.getValue().target())
                    .equals(cluster.pendingMoves().get(entry.getKey())));
    runningMoves.values().stream()
        .filter(move -> nowSeconds > move.deadlineSeconds())
        .flatMap(move -> move.receivers().stream())
        .forEach(node -> stallSecondsByReceiver.put(node, nowSeconds));
    stallSecondsByReceiver.values().removeIf(last -> nowSeconds - last > TimeScales.PAUSE_SECONDS);
    leaderMoves
        .values()
        .removeIf(moves -> nowSeconds - moves.lastSeconds() > TimeScales.RECURRENCE_SECONDS);
  }

  void recordMove(GroupState group, Assignment target) {
    Assignment current = group.assignment();
    runningMoves.put(
        group.id(),
        new Move(
            target,
            target.voters().stream().filter(node -> !current.voters().contains(node)).toList(),
            nowSeconds + TimeScales.PROVEN_SECONDS + group.sizeBytes() / MIN_BYTES_PER_SECOND));
    if (!target.leader().equals(current.leader())) {
      leaderMoves.merge(
          group.id(),
          new LeaderMoves(1, nowSeconds),
          (earlier, _) -> new LeaderMoves(earlier.count() + 1, nowSeconds));
    }
  }

  /**
   * Returns whether the leader of {@code group} may move: each move after the first doubles the
   * wait.
   */
  boolean mayMoveLeader(GroupState group) {
    LeaderMoves moves = leaderMoves.get(group.id());
    return moves == null
        || nowSeconds - moves.lastSeconds()
            >= TimeScales.LASTING_SECONDS * (Math.pow(2, moves.count() - 1) - 1);
  }

  boolean hasStalledRecently(NodeId receiver) {
    return stallSecondsByReceiver.containsKey(receiver);
  }

  Set<GroupId> listStalledGroups() {
    return runningMoves.entrySet().stream()
        .filter(entry -> nowSeconds > entry.getValue().deadlineSeconds())
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }
}
