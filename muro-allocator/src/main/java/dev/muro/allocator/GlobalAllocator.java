package dev.muro.allocator;

import dev.muro.allocator.AllocatorMessage.LedGroup;
import dev.muro.allocator.AllocatorMessage.SiteReport;
import dev.muro.allocator.moves.MoveExecutor;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.search.AllocationSearch;
import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.ClusterState;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.search.GroupState;
import dev.muro.allocator.search.NodeResources;
import dev.muro.allocator.workload.HintMissFilter;
import dev.muro.allocator.workload.SampleWindow;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.WorkClass;
import dev.muro.cost.CostModel;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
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

  /** Ticks between rounds of the search while something is changing, and while nothing is. */
  private static final int ACTIVE_ROUND_TICKS = 2;

  private static final int QUIET_ROUND_TICKS = 4;

  /** A node that is silent for this long gets no new copies, and its groups no decisions. */
  private static final double SUSPECT_AFTER_SECONDS = 4;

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
  private final AllocationSearch search = new AllocationSearch();
  private final SampleWindow window = new SampleWindow();
  private final Map<GroupId, LedGroup> reportedGroups = new HashMap<>();
  private final Map<NodeId, Double> lastReportSeconds = new HashMap<>();
  private final Map<NodeId, NodeResources> resources = new HashMap<>();
  private final HintMissFilter hintMisses = new HintMissFilter();
  private final Map<GroupId, Double> holdEndSeconds = new HashMap<>();
  private final double startSeconds;

  /** Null until it is loaded. */
  private @Nullable AllocatorPolicy policy;

  private long policyLoadCount;
  private long appliedPolicyLoad;
  private long tickCount;

  /** While true, a background thread owns {@link #search}. */
  private boolean searching;

  private int ticksUntilRound = ACTIVE_ROUND_TICKS;

  /** A node that becomes suspect starts a round at once. Initially, none has reported. */
  private Set<NodeId> lastSuspectNodes;

  GlobalAllocator(
      Environment environment, ClusterTopology topology, AllocatorDependencies dependencies) {
    this.environment = environment;
    this.topology = topology;
    this.dependencies = dependencies;
    this.startSeconds = getNowSeconds();
    this.lastSuspectNodes = Set.copyOf(topology.getNodeIds());
    this.executor =
        new MoveExecutor(
            environment,
            topology,
            dependencies.directory(),
            dependencies.admin(),
            dependencies.store());
    executor.start();
  }

  void addReport(SiteId origin, SiteReport report) {
    double nowSeconds = getNowSeconds();
    window.add(
        origin,
        hintMisses.filterSamples(origin, report.samples(), listHintedKeySpaces(), nowSeconds),
        nowSeconds);
    resources.putAll(report.liveNodes());
    report.liveNodes().keySet().forEach(node -> lastReportSeconds.put(node, nowSeconds));
    report.groups().forEach(group -> reportedGroups.put(group.groupId(), group));
  }

  /** Called once per reporting interval. Starts a round of the search when one is due. */
  void tick(CostModel costModel) {
    if (tickCount++ % POLICY_RELOAD_TICKS == 0 || policy == null) {
      var _ = loadPolicy();
    }
    ticksUntilRound--;
    Set<NodeId> suspectNodes = findSilentNodes(SUSPECT_AFTER_SECONDS, Double.NEGATIVE_INFINITY);
    boolean due = ticksUntilRound <= 0 || !lastSuspectNodes.containsAll(suspectNodes);
    if (!due || searching || policy == null || !executor.isReady()) {
      return;
    }
    lastSuspectNodes = suspectNodes;
    double nowSeconds = getNowSeconds();
    holdEndSeconds.values().removeIf(seconds -> seconds < nowSeconds);
    ClusterState cluster =
        new ClusterState(
            topology,
            costModel,
            dependencies.catalog().get().listFamilies(),
            listCurrentGroups(suspectNodes),
            executor.getPendingActions(),
            suspectNodes,
            findSilentNodes(DEAD_AFTER_SECONDS, startSeconds),
            Map.copyOf(resources),
            policy,
            Set.copyOf(holdEndSeconds.keySet()));
    Workload workload = window.getWorkload(nowSeconds);
    searching = true;
    environment
        .loop()
        .offload(WorkClass.BACKGROUND, () -> search.decide(cluster, workload, nowSeconds))
        .whenComplete(
            (decisions, failure) -> {
              searching = false;
              if (failure == null) {
                decisions.stream().filter(this::isStillAllowed).forEach(executor::startMove);
              } else {
                LOG.error("the allocation search failed; the layout is unchanged", failure);
              }
              // An idle round costs nothing, and the first traffic should be noticed early.
              boolean active =
                  search.expectsDecision()
                      || !executor.getPendingActions().isEmpty()
                      || workload.batches().isEmpty();
              ticksUntilRound = active ? ACTIVE_ROUND_TICKS : QUIET_ROUND_TICKS;
            });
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
      case ControlProtocol.CancelMove(long moveId) -> {
        executor.cancelMove(moveId).ifPresent(this::holdGroups);
        yield CompletableFuture.completedFuture(new ControlProtocol.Done());
      }
    };
  }

  private void holdGroups(Decision decision) {
    decision.listGroups().forEach(id -> holdEndSeconds.put(id, getNowSeconds() + HOLD_SECONDS));
  }

  /** An operator may have intervened while the search ran. */
  private boolean isStillAllowed(Decision decision) {
    return decision.kind() == Decision.Kind.REPAIR
        || (policy != null
            && !policy.paused()
            && decision.listGroups().stream().noneMatch(holdEndSeconds::containsKey));
  }

  private CompletableFuture<Void> loadPolicy() {
    long load = ++policyLoadCount;
    return dependencies
        .store()
        .readPolicy()
        .thenAcceptAsync(
            loaded -> {
              // An earlier load can finish later.
              if (load > appliedPolicyLoad) {
                appliedPolicyLoad = load;
                policy = loaded;
              }
            },
            environment.loop());
  }

  /** Starts no further steps. Steps in progress finish, and the successor resumes the moves. */
  void stop() {
    executor.stop();
  }

  private Set<Integer> listHintedKeySpaces() {
    return dependencies.catalog().get().tables().values().stream()
        .flatMap(table -> table.indexes().stream())
        .filter(index -> index.kind() == IndexDescriptor.Kind.GLOBAL && index.unique())
        .map(IndexDescriptor::keySpaceId)
        .collect(Collectors.toSet());
  }

  /** Returns the groups on which the directory and a responsive leader's report agree. */
  private List<GroupState> listCurrentGroups(Set<NodeId> suspectNodes) {
    List<GroupState> groups = new ArrayList<>();
    for (GroupRoute route : dependencies.directory().getLayout().getRoutes()) {
      GroupDescriptor descriptor = route.descriptor();
      LedGroup report = reportedGroups.get(descriptor.groupId());
      if (report != null
          && report.generation() == descriptor.generation()
          && report.leader().equals(route.leader())
          && descriptor.voters().contains(route.leader())
          && !suspectNodes.contains(route.leader())) {
        groups.add(
            new GroupState(
                descriptor.groupId(),
                descriptor.spans(),
                Assignment.of(route),
                report.sizeBytes()));
      }
    }
    return groups;
  }

  /** A node that has never reported counts as last heard at {@code defaultReportSeconds}. */
  private Set<NodeId> findSilentNodes(double silenceSeconds, double defaultReportSeconds) {
    double cutoffSeconds = getNowSeconds() - silenceSeconds;
    return topology.getNodeIds().stream()
        .filter(node -> lastReportSeconds.getOrDefault(node, defaultReportSeconds) < cutoffSeconds)
        .collect(Collectors.toUnmodifiableSet());
  }

  private double getNowSeconds() {
    return environment.clock().getMonotonicNanos() / 1e9;
  }
}
