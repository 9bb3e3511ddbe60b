package dev.muro.allocator.search;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.workload.Workload;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.Placement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** What the planners of one round share. It counts each decision against the next ones. */
final class RoundContext {

  /**
   * The monotonic times of a round.
   *
   * @param elapsedSeconds since the previous round
   * @param windowSeconds the length of the sample window
   */
  record Times(double nowSeconds, double elapsedSeconds, double windowSeconds) {}

  final ClusterState cluster;
  final ClusterTopology topology;
  final List<GroupWorkload> groups;
  final MoveHistories histories;
  final Times times;
  final NodeLoads loads;
  final DiskUsage disks;
  final NodeChooser nodeChooser;
  final FamilyAlignment alignment;

  /** Whether a leader follows spikes, so that its clients wait for the next round. */
  boolean hasCompetingSites;

  /** When the newest report of each site arrived. */
  final Map<SiteId, Double> newestReportSeconds = new HashMap<>();

  private final Margins margins;
  private final Set<SiteId> profiledSites;
  private final Map<PlacementConstraint, PlacementSearch> searches = new HashMap<>();
  private final Map<GroupId, Decision> decisionsByGroup = new LinkedHashMap<>();
  private final CopyLimits copyLimits;

  RoundContext(
      ClusterState cluster,
      Workload workload,
      MoveHistories histories,
      Times times,
      Margins margins) {
    this.cluster = cluster;
    this.topology = cluster.topology();
    this.histories = histories;
    this.times = times;
    this.margins = margins;
    this.profiledSites = workload.profiles().keySet();
    workload
        .batches()
        .forEach(batch -> newestReportSeconds.put(batch.origin(), batch.receivedAtSeconds()));
    this.alignment = new FamilyAlignment(cluster, histories.alignment);
    histories.alignment = alignment;
    List<GroupWorkload> sampled =
        GroupWorkload.attributeWorkload(cluster, alignment.index, workload);
    List<GroupWorkload> extended = histories.sparseSamples.addEarlierSamples(sampled, times);
    this.groups = extended.stream().map(GroupWorkload::discountHeavySamples).toList();
    histories.cpuCurves.addRound(
        cluster,
        NodeWork.sumCores(
            cluster,
            cluster.policy().listImminentPeaks(cluster.wallNanos()).isEmpty()
                ? sampled
                : GroupWorkload.attributeMeasuredWorkload(cluster, workload)),
        times.elapsedSeconds());
    this.loads =
        new NodeLoads(
            cluster,
            workload.profiles().isEmpty()
                ? extended
                : GroupWorkload.attributeWorkload(
                    cluster, alignment.index, workload.applyProfiles()),
            histories.pressure);
    loads.updatePressure(times.elapsedSeconds());
    recordAnnouncedPeaks(sampled);
    this.disks = new DiskUsage(cluster, histories.fileSystems, times.elapsedSeconds());

    this.nodeChooser =
        new NodeChooser(
            cluster,
            loads,
            histories.cpuCurves.getFittedCosts(),
            disks,
            alignment,
            histories.loadMoves);
    this.copyLimits = new CopyLimits(cluster);
  }

  /** Prices an announced peak by its predicted utilization, so that its site is relieved before. */
  private void recordAnnouncedPeaks(List<GroupWorkload> scaledGroups) {
    List<AllocatorPolicy.Peak> peaks = cluster.policy().listImminentPeaks(cluster.wallNanos());
    if (peaks.isEmpty()) {
      return;
    }
    Map<NodeId, Double> work = NodeWork.sumCores(cluster, scaledGroups);
    CpuCurves.Model model = histories.cpuCurves.getCurves().fitModel(cluster);
    for (AllocatorPolicy.Peak peak : peaks) {
      histories.pressure.recordExpectedUtilization(
          peak.site(),
          cluster.listServingNodes(peak.site()).stream()
              .mapToDouble(node -> model.predictUtilization(node, work.getOrDefault(node, 0.0)))
              .average()
              .orElse(0));
    }
  }

  /** Returns the keys of {@code group} under each constraint; empty if no table has one. */
  Map<PlacementConstraint, List<Span>> cutByConstraint(GroupState group) {
    return cluster.families().hasConstraints()
        ? cluster.families().cutByConstraint(group.spans())
        : Map.of();
  }

  /** Returns the constraint of {@code group}; if it has several, one of them. */
  PlacementConstraint getConstraint(GroupState group) {
    return cutByConstraint(group).keySet().stream()
        .filter(constraint -> !constraint.equals(PlacementConstraint.NONE))
        .findFirst()
        .orElse(PlacementConstraint.NONE);
  }

  boolean hasPeak() {
    return topology.getSites().stream().anyMatch(histories.pressure::isAtPeak);
  }

  boolean hasProfile(SiteId site) {
    return profiledSites.contains(site);
  }

  /**
   * Returns the fewest samples that show the load of a group at {@code site}. Quantiles have little
   * noise.
   */
  int getMinLoadSampleCount(SiteId site) {
    return hasProfile(site) ? Traffic.MIN_SAMPLE_COUNT / 5 : Traffic.MIN_SAMPLE_COUNT;
  }

  PlacementSearch getSearch(GroupState group) {
    return searches.computeIfAbsent(
        getConstraint(group),
        constraint ->
            new PlacementSearch(
                cluster,
                constraint,
                margins,
                histories.pressure,
                histories.cpuCurves.getFittedCosts(),
                disks));
  }

  GroupOptions createOptions(GroupWorkload group) {
    return new GroupOptions(cluster, getSearch(group.state()), group);
  }

  /** Returns whether {@code group} has neither a pending move nor a decision in this round. */
  boolean isIdle(GroupState group) {
    return !cluster.pendingMoves().containsKey(group.id())
        && !decisionsByGroup.containsKey(group.id());
  }

  /** Returns whether {@code group} is idle, and no operator or transaction has just placed it. */
  boolean isMovable(GroupState group) {
    return isIdle(group)
        && !cluster.policy().paused()
        && !cluster.heldGroups().contains(group.id())
        && !cluster.families().holdsOnlyUncommittedTables(group.spans());
  }

  /** Returns whether an online rewrite is arranging keys of {@code group}, or is about to. */
  boolean isRewriting(GroupState group) {
    return cluster.families().isRewriting(group.spans());
  }

  /** Returns whether clients are waiting for a copy, with which less urgent ones would compete. */
  boolean isCopyingToNewLeader() {
    return copyLimits.isCopyingToNewLeader();
  }

  /**
   * Returns whether the copies for {@code target}, which no client waits for, avoid all busy nodes.
   */
  boolean mayStartOptionalCopy(GroupState group, Assignment target) {
    return CopyLimits.isNegligible(group, target)
        || target.voters().stream()
            .filter(
                node -> node.equals(target.leader()) || !group.assignment().voters().contains(node))
            .allMatch(
                node ->
                    cluster
                        .getResources(node)
                        .acceptsOptionalWork(
                            histories.pressure.isAtPeak(topology.getSiteOf(node))));
  }

  List<Decision> listDecisions() {
    return decisionsByGroup.values().stream().distinct().toList();
  }

  void splitGroup(GroupState group, List<List<Span>> parts, String reason, double gain) {
    Action split =
        new Action.Split(
            parts.stream().filter(part -> !part.isEmpty()).map(SpanSets::normalize).toList());
    addDecision(group, new Decision(group.id(), Decision.Kind.SPLIT, split, reason, gain));
  }

  void mergeGroups(GroupState target, GroupState source, String reason) {
    addDecision(
        target,
        new Decision(target.id(), Decision.Kind.MERGE, new Action.Merge(source.id()), reason, 0));
  }

  /**
   * Decides on {@code target}, unless its new leader is degraded or cold, or too many copies are
   * running.
   */
  boolean reassignGroup(
      GroupState group, Assignment target, Decision.Kind kind, String reason, double gain) {
    boolean isRefused =
        kind != Decision.Kind.REPAIR
            && !target.leader().equals(group.assignment().leader())
            && (cluster.getResources(target.leader()).refusesToLead()
                || isTooCold(target.leader(), group));
    if (isRefused || !copyLimits.tryReserve(group, target)) {
      return false;
    }

    loads.moveLoad(group, group.assignment(), target);
    disks.recordMove(group, target);
    addDecision(group, new Decision(group.id(), kind, new Action.Reassign(target), reason, gain));
    return true;
  }

  /**
   * Returns whether the present leader serves a busy {@code group} better than a cold node would.
   */
  private boolean isTooCold(NodeId node, GroupState group) {
    NodeResources present = cluster.getResources(group.assignment().leader());
    return cluster.getResources(node).isCold()
        && !present.isCold()
        && !present.isSaturatedByRequests()
        && loads.hasClients(group);
  }

  /** As {@link #reassignGroup}, on the nodes that suit {@code target} best. */
  boolean placeGroup(GroupState group, Placement target, String reason, double gain) {
    Assignment assignment = nodeChooser.assignNodes(group, target).orElse(null);
    if (assignment == null) {
      return false;
    }
    String description =
        describePlacement(group.assignment().toPlacement(topology))
            + " -> "
            + describePlacement(target)
            + ": "
            + reason;
    return reassignGroup(
        group,
        assignment,
        Decision.Kind.ofReassignment(group.assignment(), assignment),
        description,
        gain);
  }

  private void addDecision(GroupState group, Decision decision) {
    histories.getHistory(group).recordActivity();
    decision.listGroups().forEach(id -> decisionsByGroup.put(id, decision));
  }

  private String describePlacement(Placement placement) {
    return String.format(
        Locale.ROOT,
        "leader %s, copies %s, %d read leases",
        topology.getSiteName(placement.leader()),
        placement.copies().stream().map(topology::getSiteName).toList(),
        placement.readLeaseSites().size());
  }
}
