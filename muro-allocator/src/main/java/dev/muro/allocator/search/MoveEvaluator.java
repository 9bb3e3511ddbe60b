package dev.muro.allocator.search;

import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.workload.Workload;
import dev.muro.common.GroupId;
import dev.muro.cost.Placement;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Measures the latency of a group's requests before and after its move, and undoes a move that the
 * model has predicted to gain but that loses.
 */
final class MoveEvaluator {

  /** The move's record is completed 12 s after its end, and this measurement must precede that. */
  private static final double MEASURED_SECONDS = 5;

  private static final class Trial {
    private final Decision decision;
    private final GroupState previous;
    private final LatencySummary before;
    private double startSeconds = Double.POSITIVE_INFINITY;
    private boolean hasLostOnce;

    Trial(Decision decision, GroupState previous, LatencySummary before) {
      this.decision = decision;
      this.previous = previous;
      this.before = before;
    }
  }

  private record Result(MoveLatency latency, double nowSeconds) {}

  private final Map<GroupId, Trial> trials = new TreeMap<>();
  private final Map<Decision, Result> results = new HashMap<>();

  Map<Decision, MoveLatency> getLatencies() {
    return results.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().latency()));
  }

  /** Begins a trial for each move of {@code round}. It ends an earlier one of the same group. */
  void recordDecisions(RoundContext round, Workload workload) {
    Map<GroupId, GroupWorkload> groups = new HashMap<>();
    round.groups.forEach(group -> groups.put(group.state().id(), group));
    for (Decision decision : round.listDecisions()) {
      decision.listGroups().forEach(trials::remove);
      GroupWorkload group = groups.get(decision.groupId());
      if (decision.action() instanceof Action.Reassign
          && group != null
          && group.traffic().isSignificant()) {
        double startSeconds = round.times.nowSeconds() - MEASURED_SECONDS;
        LatencySummary.measure(workload, group.state().spans(), startSeconds)
            .or(
                () ->
                    LatencySummary.measure(
                        workload, group.state().spans(), Double.NEGATIVE_INFINITY))
            .ifPresent(
                before ->
                    trials.put(decision.groupId(), new Trial(decision, group.state(), before)));
      }
    }
  }

  /** Continues the trials. {@code damagedGroups} are measured, but not moved. */
  void evaluateMoves(RoundContext round, Workload workload, Set<GroupId> damagedGroups) {
    double nowSeconds = round.times.nowSeconds();
    results
        .values()
        .removeIf(result -> nowSeconds - result.nowSeconds() > TimeScales.SETTLED_SECONDS);
    for (GroupState group : round.cluster.groups()) {
      Trial trial = trials.get(group.id());
      if (trial != null && !round.cluster.pendingMoves().containsKey(group.id())) {
        trial.startSeconds = Math.min(trial.startSeconds, nowSeconds + TimeScales.RECENT_SECONDS);
        if (nowSeconds >= trial.startSeconds + MEASURED_SECONDS) {
          LatencySummary.measure(workload, group.spans(), trial.startSeconds)
              .ifPresent(after -> judgeMove(round, trial, group, after, damagedGroups));
        }
      }
    }
    trials.values().removeIf(trial -> nowSeconds - trial.startSeconds > TimeScales.SETTLED_SECONDS);
  }

  private void judgeMove(
      RoundContext round,
      Trial trial,
      GroupState group,
      LatencySummary after,
      Set<GroupId> damagedGroups) {
    double nowSeconds = round.times.nowSeconds();
    results.putIfAbsent(
        trial.decision,
        new Result(new MoveLatency(trial.before.meanMillis(), after.meanMillis()), nowSeconds));
    // The way back must gain its margin twice in a row.
    boolean loses = after.exceeds(trial.before, 1 / (1 - Margins.DEFAULT.leader()));
    if (loses && !trial.hasLostOnce) {
      trial.hasLostOnce = true;
      trial.startSeconds = nowSeconds;
      return;
    }
    trials.remove(group.id());
    if (loses && !damagedGroups.contains(group.id()) && mayUndo(round, trial, group)) {
      undoMove(round, trial, group, after);
    }
  }

  /** Only a new leader site or new leases are undone, if the model expected shorter waits. */
  private static boolean mayUndo(RoundContext round, Trial trial, GroupState group) {
    Assignment previous = trial.previous.assignment();
    Placement before = previous.toPlacement(round.topology);
    Placement after = group.assignment().toPlacement(round.topology);
    PlacementSearch search = round.getSearch(group);
    GroupDemand demand = GroupDemand.ofTraffic(round.loads.getWorkload(group).traffic());
    return trial.decision.predictedGain() > 0
        && !MoveHistory.Shape.of(before).equals(MoveHistory.Shape.of(after))
        && after.readLeaseSites().size() >= before.readLeaseSites().size()
        && search.estimateWorkload(after, demand).responseSeconds()
            < search.estimateWorkload(before, demand).responseSeconds()
        && round.isMovable(group)
        && group.spans().equals(trial.previous.spans())
        && !round.histories.getHistory(group).hasRecentOutage()
        && !round.cluster.hasSuspectVoter(group.assignment())
        && previous.voters().stream()
            .allMatch(
                node ->
                    round.topology.isActive(node) && !round.cluster.suspectNodes().contains(node))
        && round.getConstraint(group).equals(PlacementConstraint.NONE)
        && (group.assignment().voters().containsAll(previous.voters())
            || group.sizeBytes() <= BulkLoadPlanner.MAX_MOVED_BYTES);
  }

  private static void undoMove(
      RoundContext round, Trial trial, GroupState group, LatencySummary after) {
    Assignment previous = trial.previous.assignment();
    String reason =
        String.format(
            Locale.ROOT,
            "undo a move that raised the mean latency from %.1f to %.1f ms",
            trial.before.meanMillis(),
            after.meanMillis());
    Decision.Kind kind = Decision.Kind.ofReassignment(group.assignment(), previous);
    if (round.reassignGroup(group, previous, kind, reason, 0)) {
      round
          .histories
          .getHistory(group)
          .recordLoss(group.assignment().toPlacement(round.topology), round.times.nowSeconds());
    }
  }
}
