package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.Workload;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.PlacementCosts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Splits groups for their size, and spreads the parts that have no clients yet over the nodes. So
 * neither a load nor the first requests meet a single leader.
 */
final class SizePlanner {

  /** A size sample resolves no more parts. */
  private static final int MAX_PART_COUNT = 16;

  /** A smaller group moves within seconds once its clients are known. */
  private static final long MIN_EXPORTED_BYTES = BulkLoadPlanner.MAX_MOVED_BYTES / 2;

  /** Beyond this, the small groups of a single loader leave its site too. */
  private static final long MAX_UNEXPORTED_BYTES = 4 * PlacementCosts.UNRELATED_ROWS_GROUP_BYTES;

  private final RoundContext round;

  /** A node's share of all bytes. Groups without clients are cut down to it. */
  private final long shareBytes;

  private final SizeLimits limits;
  private final boolean isLoading;

  /**
   * Whether a single site is loading what its own nodes can hold. Commits across groups and remote
   * leaders would each halve its rate, so its groups are split and spread only once they are large.
   */
  private final boolean favorsLoader;

  /** The keys that a single loader has just written. A move of their groups would pause it. */
  private final List<Bytes> activeKeys;

  private final Map<NodeId, Integer> copyCounts = new HashMap<>();
  private final Map<NodeId, Integer> ledGroupCounts = new HashMap<>();

  /** By the site of their leaders: the loaded groups that have no site of their own. */
  private final Map<SiteId, Integer> spreadGroupCounts = new HashMap<>();

  SizePlanner(RoundContext round, Workload workload) {
    this.round = round;
    this.limits = new SizeLimits(round);
    this.isLoading = !workload.bulkBatches().isEmpty();
    long totalBytes = round.cluster.groups().stream().mapToLong(GroupState::sizeBytes).sum();
    int nodeCount = round.topology.getNodeIds().size();
    boolean hasSeveralLoaders =
        workload.bulkBatches().stream().map(Workload.Batch::origin).distinct().count() > 1;
    this.activeKeys =
        workload.bulkBatches().stream()
            .filter(
                batch ->
                    !hasSeveralLoaders
                        && round.times.nowSeconds() - batch.receivedAtSeconds()
                            < TimeScales.RECENT_SECONDS)
            .flatMap(batch -> batch.samples().stream())
            .flatMap(sample -> sample.accesses().stream())
            .map(KeyAccess::key)
            .toList();
    this.favorsLoader =
        !hasSeveralLoaders
            && round.cluster.groups().stream()
                    .mapToLong(GroupState::sizeBytes)
                    .filter(sizeBytes -> sizeBytes < MIN_EXPORTED_BYTES)
                    .sum()
                < MAX_UNEXPORTED_BYTES;
    this.shareBytes =
        Math.clamp(
            totalBytes / nodeCount,
            GroupState.MIN_SPLIT_BYTES,
            PlacementCosts.UNRELATED_ROWS_GROUP_BYTES);
    round.cluster.groups().stream()
        .filter(
            group ->
                group.sizeBytes() >= CopyLimits.MAX_NEGLIGIBLE_BYTES
                    || round.histories.getHistory(group).maySpread())
        .forEach(
            group ->
                ledGroupCounts.merge(
                    round.cluster.getPlannedAssignment(group).leader(), 1, Integer::sum));
    round
        .cluster
        .groups()
        .forEach(group -> addCopies(round.cluster.getPlannedAssignment(group), 1));
    round.cluster.groups().stream()
        .filter(group -> round.histories.getHistory(group).maySpread())
        .map(group -> round.topology.getSiteOf(round.cluster.getPlannedAssignment(group).leader()))
        .forEach(site -> spreadGroupCounts.merge(site, 1, Integer::sum));
  }

  /**
   * Makes at most one decision for the group of {@code workload}, which requests have placed if
   * {@code hasClients}.
   */
  void planGroup(GroupWorkload workload, boolean hasClients) {
    GroupState group = workload.state();
    MoveHistory history = round.histories.getHistory(group);
    boolean isUnplaced =
        !hasClients
            && history.getLoaderSite() == null
            && round.alignment.findAnchor(group).isEmpty();
    // A split or move of a scattered part would pause the commits of all sites.
    long maxLoadedBytes =
        Math.max(
            shareBytes,
            favorsLoader || history.isScatteredPart() ? BulkLoadPlanner.MAX_MOVED_BYTES : 0);
    List<List<Span>> parts;
    if (group.sizeBytes() > PlacementCosts.UNRELATED_ROWS_GROUP_BYTES) {
      parts = findPartsOfLargeGroup(workload);
    } else if (isUnplaced && isLoading && group.sizeBytes() > maxLoadedBytes) {
      parts = findRanges(group, shareBytes / 2, false);
    } else {
      parts = List.of();
    }
    if (!parts.isEmpty()) {
      history.clearSpanningCommits();
      if (isUnplaced && isLoading) {
        history.allowSpreading();
        parts.forEach(part -> round.histories.createPartHistory(part).allowSpreading());
      } else if (!isUnplaced) {
        round.histories.recordSplit(history, parts);
      }
      round.splitGroup(group, parts, "the group has grown to " + group.sizeBytes() + " bytes", 0);
    } else if (isUnplaced
        && isLoading
        && history.maySpread()
        && !history.hasSpread()
        && activeKeys.stream()
            .allMatch(key -> SpanSets.findContaining(group.spans(), key) == null)) {
      spreadGroup(group);
    }
  }

  /**
   * Separated columns go first, and then large key spaces that no request touches, so that the rows
   * that commit together stay in few groups.
   */
  private List<List<Span>> findPartsOfLargeGroup(GroupWorkload workload) {
    GroupState group = workload.state();
    long minPartBytes = PlacementCosts.UNRELATED_ROWS_GROUP_BYTES / 2;
    limits.recordSpanningCommits(workload, findRanges(group, minPartBytes, true));
    long limitBytes =
        limits.computeLimitBytes(group, findRanges(group, minPartBytes, false).isEmpty());
    boolean exceedsLimit = group.sizeBytes() > limitBytes;
    Families families = round.cluster.families();
    Map<Integer, List<Span>> keySpaces = families.cutByUnit(group.spans());
    Map<Integer, Long> bytesByUnit = families.sumByUnit(group.bytesByKeySpace());
    Set<Integer> usedIds =
        workload.observations().stream()
            .map(observation -> families.getUnitId(observation.getKeySpaceId()))
            .collect(Collectors.toSet());
    List<Span> columns = limits.findUnusedColumns(workload, minPartBytes);
    if (columns.isEmpty() && exceedsLimit) {
      columns = limits.findColumns(group, families::isSecondaryColumnGroup, minPartBytes);
    }
    if (!columns.isEmpty()) {
      return List.of(columns);
    }
    if (!exceedsLimit) {
      return List.of();
    }
    keySpaces
        .keySet()
        .removeIf(id -> usedIds.contains(id) || bytesByUnit.getOrDefault(id, 0L) < minPartBytes);
    return workload.traffic().isSignificant() && !keySpaces.isEmpty()
        ? List.of(keySpaces.values().stream().flatMap(List::stream).toList())
        : findRanges(group, limitBytes / 2, true);
  }

  /**
   * Cuts between families, and the large ones into parts of {@code partBytes}. Rows with one value
   * of the first key column stay together, unless the group has no other cut and {@code
   * mayCutFirstKeyValue}.
   */
  private List<List<Span>> findRanges(
      GroupState group, long partBytes, boolean mayCutFirstKeyValue) {
    List<List<Span>> parts = new ArrayList<>();
    round
        .cluster
        .families()
        .groupByFamily(group.listOwnedSamples(), SizeSample::key)
        .forEach(
            (family, samples) -> {
              Map<Bytes, Double> bytesBySuffix = SizeSample.sumBySuffix(samples);

              long familyBytes = samples.stream().mapToLong(SizeSample::sizeBytes).sum();
              if (familyBytes >= CopyLimits.MAX_NEGLIGIBLE_BYTES) {
                int partCount = Math.clamp(familyBytes / partBytes, 1, MAX_PART_COUNT);
                KeyCuts cuts = KeyCuts.findAtDepth(bytesBySuffix, 1, partCount);
                if (mayCutFirstKeyValue && cuts.suffixes().isEmpty()) {
                  cuts = KeyCuts.findShortest(bytesBySuffix, partCount);
                }
                parts.addAll(cuts.listParts(family, group));
              }
            });
    return parts.stream().skip(1).toList();
  }

  /** Moves {@code group} to the nearest of the nodes that lead the fewest groups. */
  private void spreadGroup(GroupState group) {
    NodeId leader = group.assignment().leader();
    SiteId leaderSite = round.topology.getSiteOf(leader);
    PlacementSearch search = round.getSearch(group);
    // After the load, such a guess would delay the move that the first requests call for.
    boolean maySpreadAcrossSites =
        !favorsLoader || (group.sizeBytes() >= MIN_EXPORTED_BYTES && !activeKeys.isEmpty());
    NodeId target =
        Stream.concat(Stream.of(leaderSite), search.listByDistance(leaderSite).stream())
            .filter(site -> maySpreadAcrossSites || site.equals(leaderSite))
            .flatMap(site -> round.cluster.listServingNodes(site).stream())
            .filter(node -> round.disks.hasFreeSpace(node, group.sizeBytes()))
            .min(
                Comparator.comparingInt(this::countSpreadGroupsOfLargeSite)
                    .thenComparingDouble(node -> computeLeaderLoad(node, 1))
                    .thenComparingInt(
                        node ->
                            favorsLoader
                                    || round.cluster.isLargeSite(round.topology.getSiteOf(node))
                                ? 0
                                : countOtherCopies(node, group)))
            .orElse(leader);
    if (computeLeaderLoad(target, 1) >= computeLeaderLoad(leader, 0)
        && countSpreadGroupsOfLargeSite(target) + 1 >= countSpreadGroupsOfLargeSite(leader)) {
      return;
    }
    Assignment assignment =
        search
            .findNearestPlacement(round.topology.getSiteOf(target))
            .flatMap(placement -> round.nodeChooser.assignNodes(group, placement))
            .map(nodes -> nodes.replaceNode(nodes.leader(), target))
            .map(nodes -> favorsLoader ? nodes : spreadFollowers(group, nodes))
            .orElse(null);
    String reason = "spread loaded rows to " + round.topology.getNode(target).name();
    if (assignment != null
        && round.reassignGroup(group, assignment, Decision.Kind.REBALANCE, reason, 0)) {
      if (maySpreadAcrossSites) {
        round.histories.getHistory(group).recordSpreading();
      }
      addCopies(group.assignment(), -1);
      addCopies(assignment, 1);
      ledGroupCounts.merge(leader, -1, Integer::sum);
      ledGroupCounts.merge(target, 1, Integer::sum);
      spreadGroupCounts.merge(leaderSite, -1, Integer::sum);
      spreadGroupCounts.merge(round.topology.getSiteOf(target), 1, Integer::sum);
    }
  }

  /**
   * A site of many nodes has idle ones for all parts, but every loader would then send through its
   * link. Returns 0 for a site of few nodes, and for a single loader.
   */
  private int countSpreadGroupsOfLargeSite(NodeId node) {
    SiteId site = round.topology.getSiteOf(node);
    return !favorsLoader
            && round.topology.getNodesOf(site).size() > PlacementCosts.READING_NODE_COUNT
        ? spreadGroupCounts.getOrDefault(site, 0)
        : 0;
  }

  /**
   * The first node of a central site would otherwise apply the loads of all sites and all indexes.
   * {@link BulkLoadPlanner} spreads the followers in large sites.
   */
  private Assignment spreadFollowers(GroupState group, Assignment nodes) {
    Assignment spread = nodes;
    for (NodeId voter : nodes.voters()) {
      if (!voter.equals(nodes.leader())
          && !round.cluster.isLargeSite(round.topology.getSiteOf(voter))) {
        List<NodeId> voters = spread.voters();
        NodeId emptiest =
            Stream.concat(
                    Stream.of(voter),
                    round
                        .cluster
                        .listServingNodes(round.topology.getSiteOf(voter))
                        .reversed()
                        .stream()
                        .filter(node -> !voters.contains(node))
                        .filter(node -> round.disks.hasFreeSpace(node, group.sizeBytes())))
                .min(Comparator.comparingInt(node -> countOtherCopies(node, group)))
                .orElseThrow();
        spread = spread.replaceNode(voter, emptiest);
      }
    }
    return spread;
  }

  private int countOtherCopies(NodeId node, GroupState group) {
    return copyCounts.getOrDefault(node, 0) - (group.assignment().voters().contains(node) ? 1 : 0);
  }

  private void addCopies(Assignment assignment, int count) {
    assignment.voters().forEach(node -> copyCounts.merge(node, count, Integer::sum));
  }

  /** Returns the groups that {@code node} leads per core, with {@code addedCount} further ones. */
  private double computeLeaderLoad(NodeId node, int addedCount) {
    return (ledGroupCounts.getOrDefault(node, 0) + addedCount)
        / round.cluster.getResources(node).getReplicaCapCores();
  }
}
