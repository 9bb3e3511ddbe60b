package dev.muro.allocator.search;

import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.workload.Workload;
import dev.muro.common.GroupId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The allocator's decision procedure. Call {@link #decide} every few seconds, from one thread at a
 * time, and start every decision that it returns.
 */
public final class AllocationSearch {

  private final MoveHistories histories;
  private final MoveEvaluator evaluator = new MoveEvaluator();
  private double lastRoundSeconds;
  private boolean followsSpikes;

  /** Creates a search that continues where the one that produced {@code memory} stopped. */
  public AllocationSearch(SearchMemory memory, double nowSeconds) {
    this.histories = new MoveHistories(memory, nowSeconds);
    this.lastRoundSeconds = nowSeconds;
  }

  /**
   * Runs one round at the monotonic time {@code nowSeconds}. Repairs go first, then the busiest
   * groups, then loads and sizes, then merges. A group gets at most one decision.
   */
  public List<Decision> decide(ClusterState cluster, Workload workload, double nowSeconds) {
    double elapsedSeconds = Math.clamp(nowSeconds - lastRoundSeconds, 0, TimeScales.WINDOW_SECONDS);
    lastRoundSeconds = nowSeconds;
    RoundContext.Times times =
        new RoundContext.Times(nowSeconds, elapsedSeconds, workload.durationSeconds());
    RoundContext round = new RoundContext(cluster, workload, histories, times, Margins.DEFAULT);
    histories.beginRound(cluster, times);
    histories.census.addSamples(cluster.families(), workload, nowSeconds);
    Set<GroupId> damagedGroups = new RepairPlanner(round).planRepairs();
    evaluator.evaluateMoves(round, workload, damagedGroups);
    new ReliefPlanner(round).planHandovers();
    List<GroupWorkload> groups = new ArrayList<>(round.groups);
    groups.sort(Comparator.comparingDouble(group -> -group.traffic().getRequestsPerSecond()));
    for (GroupWorkload group : groups) {
      if (!damagedGroups.contains(group.state().id()) && round.isMovable(group.state())) {
        histories.getHistory(group.state()).setSplitForRepair(false);
        new PlacementPlanner(round, group).planGroup();
      } else if (round.isIdle(group.state())
          && !cluster.policy().paused()
          && !damagedGroups.contains(group.state().id())) {
        // The hold after a forced or cancelled move does not suspend constraints.
        new PlacementPlanner(round, group).enforceConstraint();
      }
    }
    planStorage(round, workload);
    new GroupMerger(round).planMerges(!workload.bulkBatches().isEmpty());
    evaluator.recordDecisions(round, workload);
    followsSpikes = round.hasCompetingSites;
    return round.listDecisions();
  }

  /** Returns whether a leader follows spikes, for which rounds should be as frequent as reports. */
  public boolean isFollowingSpikes() {
    return followsSpikes;
  }

  /** Returns the groups whose running moves are optional and have stalled. Cancel those. */
  public Set<GroupId> listStalledGroups() {
    return histories.loadMoves.listStalledGroups();
  }

  /** Returns the measured latency around each recent move that had enough requests. */
  public Map<Decision, MoveLatency> getMoveLatencies() {
    return evaluator.getLatencies();
  }

  private void planStorage(RoundContext round, Workload workload) {
    BulkLoadPlanner bulkLoads = new BulkLoadPlanner(round, workload);
    SizePlanner sizes = new SizePlanner(round, workload);
    for (GroupWorkload group : round.groups) {
      GroupState state = group.state();
      boolean hasClients =
          group.traffic().isSignificant() || histories.getHistory(state).hasProvenLeader();
      if (round.isMovable(state)
          && !round.isRewriting(state)
          && !round.cluster.hasSuspectVoter(state.assignment())) {
        bulkLoads.planGroup(state, hasClients);
        // A pending opportunity may cut the group by origin, which is the better cut.
        if (round.isIdle(state) && !histories.getHistory(state).hasNewOpportunity()) {
          sizes.planGroup(group, hasClients);
        }
      }
    }
    if (!workload.bulkBatches().isEmpty()) {
      histories.slowFollowers.planMoves(round);
    }
    new DiskBalancer(round).planMoves();
    new EmptyNodeFiller(round, bulkLoads).planMoves(!workload.bulkBatches().isEmpty());
  }

  /** Returns the nodes' utilization by their work, as measured so far. */
  public CpuCurves getCpuCurves() {
    return histories.cpuCurves.getCurves();
  }

  /** Returns what a successor needs in order to keep backing off. */
  public SearchMemory saveMemory() {
    return histories.saveMemory(lastRoundSeconds);
  }

  /**
   * Returns by how much the score of each group under {@code workload} is below that of its {@code
   * previous} assignment. Groups that have vanished are omitted.
   */
  public static Map<GroupId, Double> computeRealizedGains(
      ClusterState cluster, Workload workload, Map<GroupId, Assignment> previous) {
    Map<GroupId, Double> gains = new TreeMap<>();
    if (previous.isEmpty()) {
      return gains;
    }
    PlacementSearch search =
        new PlacementSearch(cluster, PlacementConstraint.NONE, Margins.DEFAULT);
    for (GroupWorkload group : GroupWorkload.attributeWorkload(cluster, workload)) {
      Assignment before = previous.get(group.state().id());
      if (before != null) {
        GroupOptions options = new GroupOptions(cluster, search, group);
        gains.put(
            group.state().id(),
            search.computeScore(before.toPlacement(cluster.topology()), options.getDemand())
                - search.computeScore(options.getCurrent(), options.getDemand()));
      }
    }
    return gains;
  }
}
