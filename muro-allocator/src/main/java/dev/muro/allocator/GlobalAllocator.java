package dev.muro.allocator;

import dev.muro.allocator.AllocatorMessage.LedGroup;
import dev.muro.allocator.AllocatorMessage.SiteReport;
import dev.muro.allocator.moves.MoveExecutor;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.policy.UncommittedConstraints;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.AllocationSearch;
import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.CapacityPlan;
import dev.muro.allocator.search.ClusterState;
import dev.muro.allocator.search.CpuCurves;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.search.Families;
import dev.muro.allocator.search.GroupState;
import dev.muro.allocator.search.LayoutProposal;
import dev.muro.allocator.search.MoveLatency;
import dev.muro.allocator.search.NodeResources;
import dev.muro.allocator.search.SearchMemory;
import dev.muro.allocator.search.TimeScales;
import dev.muro.allocator.workload.HintMissFilter;
import dev.muro.allocator.workload.LoadProfile;
import dev.muro.allocator.workload.SampleWindow;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.MemberState;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.WorkClass;
import dev.muro.cost.CostModel;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the sites' reports, runs the search off the loop, and starts its decisions. It lives for
 * one tenure as leader of the system group; a successor needs only the durable moves. Confined to
 * the node loop.
 */
final class GlobalAllocator {
  private static final Logger LOG = LoggerFactory.getLogger(GlobalAllocator.class);

  /** Ticks between rounds of the search. It adds to the time in which a leader follows a shift. */
  private static final int ROUND_TICKS = 2;

  /** Without traffic, rounds are one tick further apart per this many groups, up to a limit. */
  private static final int GROUPS_PER_IDLE_TICK = 16;

  private static final int MAX_IDLE_ROUND_TICKS = 30;

  /**
   * Long rounds are spaced so that they take this fraction of the time, or half after a failure.
   */
  static final double MAX_SEARCH_FRACTION = 0.1;

  /** The search's memory is stored after each decision, and otherwise this often. */
  private static final int MEMORY_SAVE_ROUNDS = 15;

  /**
   * A larger memory is stored only periodically, since some group then has a decision in every
   * round.
   */
  private static final int MAX_EAGERLY_SAVED_GROUP_COUNT = 256;

  /** A node that is silent for this long gets no new copies, and its groups no decisions. */
  private static final double SUSPECT_AFTER_SECONDS = 4;

  /** The same for a node that the transport cannot reach either. */
  private static final double UNREACHABLE_SUSPECT_AFTER_SECONDS = 2;

  /**
   * After a node has failed or returned, its clients are moving, so this many ticks get a round.
   */
  private static final int FAILOVER_TICKS = 10;

  /**
   * A node that is silent for this long has its copies replaced. A shorter time restores redundancy
   * sooner, and copies whole groups for restarts and brief partitions.
   */
  private static final double DEAD_AFTER_SECONDS = 120;

  /** After a forced or cancelled move, the allocator leaves the group alone for this long. */
  private static final double HOLD_SECONDS = 600;

  /** An operator's request for a reload is lost if its node dies after storing the policy. */
  private static final int POLICY_RELOAD_TICKS = 10;

  private final Environment environment;
  private final ClusterTopology topology;
  private final AllocatorDependencies dependencies;
  private final MoveExecutor executor;
  private final DesignLoop design;
  private final SampleWindow window = new SampleWindow();
  private final Map<GroupId, LedGroup> reportedGroups = new HashMap<>();

  private final Map<NodeId, Double> lastReportSeconds = new HashMap<>();
  private final Map<NodeId, NodeResources> resources = new HashMap<>();
  private final HintMissFilter hintMisses = new HintMissFilter();
  private final Map<GroupId, Double> holdEndSeconds = new HashMap<>();
  private final double startSeconds;

  /** Like {@link #search}, null until it is loaded. */
  private @Nullable AllocatorPolicy policy;

  private @Nullable UncommittedConstraints uncommittedConstraints;
  private @Nullable AllocationSearch search;
  private @Nullable CostModel costModel;
  private CpuCurves cpuCurves = CpuCurves.NONE;
  private boolean followsSpikes;
  private boolean stopped;
  private long roundCount;
  private long policyLoadCount;
  private long appliedPolicyLoad;
  private long tickCount;
  private double uncommittedExpirySeconds;

  /** While true, a background thread owns {@link #search}. */
  private boolean searching;

  private int ticksSinceRound;

  /** The duration of the last round. */
  private double roundSeconds;

  /** Whether the last round met no move and no suspect node, and decided nothing. */
  private boolean wasRoundIdle;

  /** A node that becomes suspect starts a round at once. Initially, none has reported. */
  private Set<NodeId> lastSuspectNodes;

  private long lastFailoverTick;
  private final Predicate<NodeId> isReachable;

  GlobalAllocator(
      Environment environment,
      ClusterTopology topology,
      AllocatorDependencies dependencies,
      Predicate<NodeId> isReachable) {
    this.isReachable = isReachable;
    this.environment = environment;
    this.topology = topology;
    this.dependencies = dependencies;
    this.startSeconds = getNowSeconds();
    this.lastSuspectNodes = Set.copyOf(topology.getNodeIds());
    this.executor =
        new MoveExecutor(
            environment,
            isReachable,
            topology,
            dependencies.directory(),
            dependencies.admin(),
            dependencies.store(),
            dependencies.rewriter(),
            () ->
                KeySpacePlacement.addAll(
                    dependencies.catalog().get(), listUncommittedPlacements()));
    this.design = new DesignLoop(environment, dependencies);
    executor.start();
  }

  void addReport(SiteId origin, SiteReport report) {
    double nowSeconds = getNowSeconds();
    boolean hasRateChanged =
        window.add(
            origin,
            hintMisses.filterSamples(origin, report.samples(), listHintedKeySpaces(), nowSeconds),
            nowSeconds);
    LoadProfile profile = report.profile();
    if (profile != null) {
      window.setProfile(
          origin,
          new LoadProfile(
              profile.operationCount(),
              hintMisses.removeTransientReads(origin, profile.points(), listHintedKeySpaces())));
    }
    design.addCounts(origin, report.statements());
    resources.putAll(report.liveNodes());
    report.liveNodes().keySet().forEach(node -> lastReportSeconds.put(node, nowSeconds));
    for (LedGroup group : report.groups()) {
      reportedGroups.merge(group.groupId(), group, (previous, next) -> next.completeFrom(previous));
    }
    AllocationSearch loadedSearch = search;
    if (hasRateChanged
        && followsSpikes
        && !searching
        && loadedSearch != null
        && executor.isReady()) {
      // The clients of a spike wait for every part of a second.
      describeCluster()
          .ifPresent(cluster -> runRound(loadedSearch, cluster, window.getWorkload(nowSeconds)));
    }
  }

  Set<SiteId> listAnnouncedPeakSites() {
    return policy == null
        ? Set.of()
        : policy.listImminentPeaks(environment.clock().getWallNanos()).stream()
            .map(AllocatorPolicy.Peak::site)
            .collect(Collectors.toUnmodifiableSet());
  }

  boolean isSiteSaturated(int siteIndex) {
    return topology.getNodesOf(topology.getAllSites().get(siteIndex)).stream()
        .anyMatch(node -> resources.getOrDefault(node, NodeResources.DEFAULT).isSaturated());
  }

  /** Called once per reporting interval. Starts a round of the search when one is due. */
  void tick(CostModel latestCostModel, @Nullable PlannerAccess planner) {
    costModel = latestCostModel;
    if (tickCount++ % POLICY_RELOAD_TICKS == 0 || policy == null) {
      var _ = loadPolicy();
    }
    if (search == null) {
      loadSearch();
      return;
    }
    ticksSinceRound++;
    Set<NodeId> suspectNodes = findSuspectNodes();
    if (!lastSuspectNodes.equals(suspectNodes)) {
      lastFailoverTick = tickCount + FAILOVER_TICKS;
    }
    boolean due =
        tickCount <= lastFailoverTick
            ? ticksSinceRound >= 2 * roundSeconds
            : ticksSinceRound
                >= Math.max(
                    computeRoundTicks(),
                    Math.min(roundSeconds / MAX_SEARCH_FRACTION, TimeScales.WINDOW_SECONDS));
    if (due && !searching && executor.isReady()) {
      lastSuspectNodes = suspectNodes;
      ticksSinceRound = 0;
      AllocationSearch loadedSearch = search;
      ClusterState cluster = describeCluster().orElse(null);
      if (cluster != null) {
        Workload workload = window.getWorkload(getNowSeconds());
        runRound(loadedSearch, cluster, workload);
        if (planner != null) {
          design.runIfDue(
              planner, cluster, workload, decision -> startIfAllowed(decision, Set.of()));
        }
      }
    }
  }

  /** A round's cost grows with the groups, even if it finds nothing to do. */
  private int computeRoundTicks() {
    if (followsSpikes) {
      return 1;
    }
    return wasRoundIdle && window.isEmpty()
        ? Math.clamp(
            reportedGroups.size() / GROUPS_PER_IDLE_TICK, ROUND_TICKS, MAX_IDLE_ROUND_TICKS)
        : ROUND_TICKS;
  }

  private void loadSearch() {
    Futures.logFailure(
        dependencies
            .store()
            .readMemory()
            .thenAcceptAsync(
                memory ->
                    search =
                        search == null ? new AllocationSearch(memory, getNowSeconds()) : search,
                environment.loop()));
  }

  private void runRound(AllocationSearch loadedSearch, ClusterState cluster, Workload workload) {
    record Result(
        List<Decision> decisions,
        SearchMemory memory,
        Map<GroupId, Double> realizedGains,
        Map<Decision, MoveLatency> latencies,
        double seconds) {}
    double nowSeconds = getNowSeconds();
    List<MoveExecutor.FinishedMove> finishedMoves = executor.drainMovesToEvaluate();
    Map<GroupId, Assignment> previous = new TreeMap<>();
    finishedMoves.forEach(
        finished -> previous.put(finished.move().decision().groupId(), finished.previous()));
    searching = true;
    Futures.logFailure(
        environment
            .loop()
            .offload(
                // On a busy node, background work queues for seconds.
                cluster
                        .resources()
                        .getOrDefault(environment.nodeId(), NodeResources.DEFAULT)
                        .isSaturated()
                    ? WorkClass.REBALANCE
                    : WorkClass.BACKGROUND,
                () -> {
                  double searchStartSeconds = getNowSeconds();
                  return new Result(
                      loadedSearch.decide(cluster, workload, nowSeconds),
                      loadedSearch.saveMemory(),
                      AllocationSearch.computeRealizedGains(cluster, workload, previous),
                      loadedSearch.getMoveLatencies(),
                      getNowSeconds() - searchStartSeconds);
                })
            .whenComplete(
                (result, failure) -> {
                  searching = false;
                  roundSeconds = failure == null ? result.seconds() : 0;
                  cpuCurves = loadedSearch.getCpuCurves();
                  followsSpikes = loadedSearch.isFollowingSpikes();
                  wasRoundIdle =
                      failure == null
                          && result.decisions().isEmpty()
                          && cluster.pendingMoves().isEmpty()
                          && cluster.suspectNodes().isEmpty();
                  if (failure != null) {
                    LOG.error("the allocation search failed; the layout is unchanged", failure);
                  } else if (!stopped) {
                    executor.cancelRebalancing(loadedSearch.listStalledGroups());
                    result
                        .decisions()
                        .forEach(decision -> startIfAllowed(decision, cluster.heldGroups()));
                    if (!result.decisions().isEmpty() && !cluster.deadNodes().isEmpty()) {
                      // The links are idle between the stages of a repair.
                      lastFailoverTick = tickCount + FAILOVER_TICKS;
                    }
                    if ((!result.decisions().isEmpty()
                            && result.memory().groups().size() <= MAX_EAGERLY_SAVED_GROUP_COUNT)
                        || (++roundCount % MEMORY_SAVE_ROUNDS == 0
                            && !workload.batches().isEmpty())) {
                      var _ =
                          dependencies
                              .store()
                              .writeMemory(
                                  topology.isActive(ClusterFeature.ALLOCATOR_MEASUREMENTS)
                                      ? result.memory()
                                      : result.memory().removeAddedFields());
                    }
                    finishedMoves.forEach(
                        finished ->
                            recordRealizedGain(
                                finished.move(), result.realizedGains(), result.latencies()));
                  }
                }));
  }

  private void recordRealizedGain(
      MoveRecord move, Map<GroupId, Double> gains, Map<Decision, MoveLatency> latencies) {
    Double gain = gains.get(move.decision().groupId());
    if (gain != null) {
      var _ =
          dependencies.store().updateMove(move.withOutcome(gain, latencies.get(move.decision())));
    }
  }

  /** Returns empty until the first tick, and until the policy is loaded. */
  private Optional<ClusterState> describeCluster() {
    if (policy == null || costModel == null) {
      return Optional.empty();
    }
    double nowSeconds = getNowSeconds();
    holdEndSeconds.values().removeIf(seconds -> seconds < nowSeconds);
    Set<NodeId> suspectNodes = findSuspectNodes();
    Map<GroupId, Action> pendingMoves = executor.getPendingActions();
    Catalog catalog = dependencies.catalog().get();
    Families families =
        Families.of(
            catalog,
            policy.constraints(),
            design.listExpectedRewriteSpans(),
            listUncommittedPlacements());
    families.applyTables(
        catalog,
        policy.maxCommitSeconds(),
        Instant.EPOCH.plusNanos(environment.clock().getWallNanos()));
    return Optional.of(
        new ClusterState(
            topology.getSnapshot(),
            design.applyCapacities(costModel),
            families,
            listCurrentGroups(suspectNodes, pendingMoves),
            pendingMoves,
            suspectNodes,
            findSilentNodes(DEAD_AFTER_SECONDS, startSeconds),
            Map.copyOf(resources),
            policy,
            Set.copyOf(holdEndSeconds.keySet()),
            design.getCopyGains(),
            environment.clock().getWallNanos()));
  }

  private static ControlProtocol.Response proposeLayout(
      ClusterState cluster, Workload workload, @Nullable Double alpha) {
    ClusterState assumed =
        alpha == null ? cluster : cluster.withPolicy(cluster.policy().withAlpha(alpha));
    return new ControlProtocol.Proposed(
        new AllocatorControl.Proposal(
            LayoutProposal.proposeLayout(assumed, workload),
            LayoutProposal.computeOperationsPerSecond(assumed, workload)));
  }

  /** Runs {@code dryRun} off the loop, on the present state and samples. */
  private CompletableFuture<ControlProtocol.Response> startDryRun(
      BiFunction<ClusterState, Workload, ControlProtocol.Response> dryRun) {
    ClusterState cluster = describeCluster().orElse(null);
    // The result would silently omit a group whose leader has not reported its present state.
    int groupCount = dependencies.directory().getLayout().getRoutes().size();
    if (cluster == null || cluster.groups().isEmpty() || cluster.groups().size() < groupCount) {
      return CompletableFuture.completedFuture(new ControlProtocol.Retry());
    }
    Workload workload = window.getWorkload(getNowSeconds());
    return environment.loop().offload(WorkClass.BACKGROUND, () -> dryRun.apply(cluster, workload));
  }

  CompletableFuture<ControlProtocol.Response> handleRequest(ControlProtocol.Request request) {
    return switch (request) {
      case ControlProtocol.ReloadPolicy(boolean releasesGroups) -> {
        if (releasesGroups) {
          holdEndSeconds.clear();
        }
        yield loadPolicy().thenApply(_ -> new ControlProtocol.Done());
      }
      case ControlProtocol.StartMove(Decision decision) -> {
        holdGroups(decision);
        yield executor
            .startMove(decision)
            .thenApply(
                id ->
                    id.isPresent()
                        ? new ControlProtocol.MoveStarted(id.getAsLong())
                        : new ControlProtocol.Retry());
      }
      case ControlProtocol.ProposeLayout(Double alpha) ->
          startDryRun((cluster, workload) -> proposeLayout(cluster, workload, alpha));
      case ControlProtocol.PlanCapacity(CapacityPlan.Scenario scenario) -> {
        CpuCurves curves = cpuCurves;
        yield startDryRun(
            (cluster, workload) ->
                new ControlProtocol.CapacityPlanned(
                    CapacityPlan.predictUtilization(cluster, workload, curves, scenario)));
      }
      case ControlProtocol.ListHeadrooms _ -> {
        CpuCurves curves = cpuCurves;
        yield startDryRun(
            (cluster, workload) ->
                new ControlProtocol.HeadroomsListed(
                    CapacityPlan.listHeadrooms(cluster, workload, curves)));
      }
      case ControlProtocol.CancelMove(long moveId) -> {
        executor.cancelMove(moveId).ifPresent(this::holdGroups);
        yield CompletableFuture.completedFuture(new ControlProtocol.Done());
      }
    };
  }

  private void holdGroups(Decision decision) {
    decision.listGroups().forEach(id -> holdEndSeconds.put(id, getNowSeconds() + HOLD_SECONDS));
  }

  /**
   * An operator may have intervened while the search ran, which has considered only {@code
   * knownHolds}.
   */
  private void startIfAllowed(Decision decision, Set<GroupId> knownHolds) {
    if (decision.kind() == Decision.Kind.REPAIR
        || (policy != null
            && !policy.paused()
            && decision.listGroups().stream()
                .filter(holdEndSeconds::containsKey)
                .allMatch(knownHolds::contains))) {
      var _ = executor.startMove(decision);
    }
  }

  private CompletableFuture<Void> loadPolicy() {
    long load = ++policyLoadCount;
    return dependencies
        .store()
        .readPolicy()
        .thenAcceptBothAsync(
            dependencies.store().readUncommittedConstraints(),
            (loaded, constraints) -> {
              // An earlier load can finish later.
              if (load > appliedPolicyLoad) {
                appliedPolicyLoad = load;
                policy = loaded;
                if (!constraints.equals(Optional.ofNullable(uncommittedConstraints))) {
                  uncommittedConstraints = constraints.orElse(null);
                  uncommittedExpirySeconds =
                      getNowSeconds() + UncommittedConstraints.LIFETIME.toSeconds();
                }
              }
            },
            environment.loop());
  }

  private List<KeySpacePlacement> listUncommittedPlacements() {
    return uncommittedConstraints == null || getNowSeconds() > uncommittedExpirySeconds
        ? List.of()
        : uncommittedConstraints.listPlacements(dependencies.catalog().get());
  }

  /** Starts no further steps. Steps in progress finish, and the successor resumes the moves. */
  void stop() {
    stopped = true;
    executor.stop();
  }

  private Set<Integer> listHintedKeySpaces() {
    return dependencies.catalog().get().tables().values().stream()
        .flatMap(table -> table.indexes().stream())
        .filter(index -> index.kind() == IndexDescriptor.Kind.GLOBAL && index.unique())
        .map(IndexDescriptor::keySpaceId)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the groups on which the directory and a responsive leader's report agree, and those
   * that are moving, whose load must count at their targets.
   */
  private List<GroupState> listCurrentGroups(
      Set<NodeId> suspectNodes, Map<GroupId, Action> pendingMoves) {
    List<GroupState> groups = new ArrayList<>();
    Layout layout = dependencies.directory().getLayout();
    reportedGroups.keySet().removeIf(id -> layout.findGroup(id) == null);

    for (GroupRoute route : layout.getRoutes()) {
      GroupDescriptor descriptor = route.descriptor();
      LedGroup report = reportedGroups.get(descriptor.groupId());
      if (report != null
          && (pendingMoves.get(descriptor.groupId()) instanceof Action.Reassign
              || (report.generation() == descriptor.generation()
                  && report.leader().equals(route.leader())))
          && descriptor.voters().contains(route.leader())
          && !suspectNodes.contains(route.leader())) {
        groups.add(
            new GroupState(
                descriptor.groupId(),
                descriptor.spans(),
                Assignment.of(route),
                report.sizeBytes(),
                report.bytesByKeySpace(),
                Objects.requireNonNullElse(report.sizeSamples(), List.of()),
                report.laggingVoters()));
      }
    }
    return groups;
  }

  private Set<NodeId> findSuspectNodes() {
    Set<NodeId> silentNodes = findSilentNodes(SUSPECT_AFTER_SECONDS, Double.NEGATIVE_INFINITY);
    return findSilentNodes(UNREACHABLE_SUSPECT_AFTER_SECONDS, Double.NEGATIVE_INFINITY).stream()
        .filter(node -> silentNodes.contains(node) || !isReachable.test(node))
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Includes the removed nodes that are still voters. A node that has never reported counts as last
   * heard at {@code defaultReportSeconds}.
   */
  private Set<NodeId> findSilentNodes(double silenceSeconds, double defaultReportSeconds) {
    double cutoffSeconds = getNowSeconds() - silenceSeconds;
    return Stream.concat(
            topology.getNodeIds().stream()
                .filter(node -> !topology.hasState(node, MemberState.JOINING))
                .filter(
                    node ->
                        lastReportSeconds.getOrDefault(node, defaultReportSeconds) < cutoffSeconds),
            dependencies.directory().getLayout().getVoters().stream().filter(topology::isRemoved))
        .collect(Collectors.toUnmodifiableSet());
  }

  private double getNowSeconds() {
    return environment.clock().getMonotonicNanos() / 1e9;
  }
}
