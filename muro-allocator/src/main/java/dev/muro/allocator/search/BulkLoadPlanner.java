package dev.muro.allocator.search;

import static java.util.Objects.requireNonNull;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.PlacementCosts;
import dev.muro.replica.GroupDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Places a key range at the site that bulk-loads it, while the range is small. It is a first guess,
 * so it applies only to families that have had no requests.
 */
final class BulkLoadPlanner {
  /** A larger group moves only once requests have paid for that. */
  static final long MAX_MOVED_BYTES = 256L << 20;

  private static final int MIN_SAMPLES_PER_PART = 2;

  /** With samples for this many parts, a load does not wait for those of a part per node. */
  private static final int SUFFICIENT_PART_COUNT = 8;

  private static final int MIN_NODE_COUNT_TO_SPARE_AGENT = 12;

  /** One node keeps up with a load whose recent samples have fewer bytes. */
  private static final long MIN_SCATTERED_BYTES = 4L << 20;

  /** A site's leader follows another site's range only if its siblings follow this many more. */
  private static final int LEADER_FOLLOWING_OFFSET = 2;

  private final RoundContext round;
  private final List<Span> loadedFamilySpans;
  private final Map<GroupId, Set<Integer>> loadedKeySpaceIdsByGroup = new HashMap<>();
  private final Map<Family, KeyCuts> scatteredCuts;
  private final Map<GroupId, Map<SiteId, List<Span>>> loadedSpansByGroup = new HashMap<>();

  /** Empty while the system group has not been reported. */
  private final Set<NodeId> systemLeaders = new HashSet<>();

  private final Set<NodeId> systemVoters = new HashSet<>();

  private final Map<NodeId, Integer> copyCounts = new HashMap<>();
  private final Map<SiteId, Long> bytesByLoader = new HashMap<>();

  /** The planned nodes of the groups that have been placed at the site that loads them. */
  private final Map<GroupId, Assignment> loadedAssignments = new HashMap<>();

  BulkLoadPlanner(RoundContext round, Workload workload) {
    this.round = round;
    for (GroupState group : round.cluster.groups()) {
      NodeId leader = round.cluster.getPlannedAssignment(group).leader();
      round
          .cluster
          .getPlannedAssignment(group)
          .voters()
          .forEach(node -> copyCounts.merge(node, 1, Integer::sum));
      if (group.id().equals(GroupDescriptor.SYSTEM_GROUP)) {
        systemLeaders.add(leader);
        systemVoters.addAll(round.cluster.getPlannedAssignment(group).voters());
      }
      MoveHistory history = round.histories.getHistory(group);
      if (history.getLoaderSite() != null && history.hasSpread()) {
        loadedAssignments.put(group.id(), round.cluster.getPlannedAssignment(group));
      }
    }
    GroupIndex index = round.alignment.index;
    Set<Integer> requestedRootIds = round.histories.requestedRootIds;
    round
        .cluster
        .families()
        .groupByFamily(
            round.groups.stream()
                .flatMap(group -> group.observations().stream())
                .filter(
                    observation ->
                        !requestedRootIds.contains(
                            round.cluster.families().getRootId(observation.getKeySpaceId())))
                .toList())
        .forEach(
            (family, observations) -> {
              if (Traffic.of(observations).isSignificant()) {
                requestedRootIds.add(family.keySpaceIds().getFirst());
              }
            });
    List<KeyAccess> writes =
        workload.bulkBatches().stream()
            .flatMap(batch -> batch.samples().stream())
            .flatMap(sample -> sample.accesses().stream())
            .toList();
    for (KeyAccess write : writes) {
      GroupState owner = index.findOwner(write.key());
      if (owner != null) {
        loadedKeySpaceIdsByGroup
            .computeIfAbsent(owner.id(), _ -> new HashSet<>())
            .add(StorageKeys.getKeySpaceId(write.key()));
      }
    }

    loadedFamilySpans =
        SpanSets.normalize(
            round.cluster.families().groupByFamily(writes, KeyAccess::key).keySet().stream()
                .filter(family -> !requestedRootIds.contains(family.keySpaceIds().getFirst()))
                .flatMap(family -> Families.toSpans(family, Bytes.EMPTY, null).stream())
                .toList());
    LoadedRanges loaded = new LoadedRanges(workload.bulkBatches(), round.cluster.families());
    scatteredCuts =
        writes.stream().mapToLong(KeyAccess::byteCount).sum() >= MIN_SCATTERED_BYTES
            ? loaded.findScatteredCuts(round.topology.getNodeIds().size())
            : Map.of();
    for (LoadedRanges.Range range : loaded.findRanges()) {
      Map<GroupId, GroupState> owners = new TreeMap<>();
      range.keys().stream()
          .filter(key -> SpanSets.findContaining(loadedFamilySpans, key) != null)
          .map(index::findOwner)
          .filter(Objects::nonNull)
          .forEach(owner -> owners.put(owner.id(), owner));
      owners.forEach(
          (id, owner) ->
              loadedSpansByGroup
                  .computeIfAbsent(id, _ -> new TreeMap<>())
                  .merge(
                      range.site(),
                      SpanSets.intersect(range.spans(), owner.spans()),
                      SpanSets::union));
    }
    for (GroupState group : round.cluster.groups()) {
      Stream.concat(
              Stream.ofNullable(round.histories.getHistory(group).getLoaderSite()),
              loadedSpansByGroup.getOrDefault(group.id(), Map.of()).keySet().stream())
          .distinct()
          .forEach(site -> bytesByLoader.merge(site, group.sizeBytes(), Long::sum));
    }
  }

  /**
   * Makes at most one decision for {@code group}, which requests have placed if {@code hasClients}.
   */
  void planGroup(GroupState group, boolean hasClients) {
    // The owner of the last keys receives all new tables, whatever its other tables need.
    if (!hasClients || group.ownsLastKeys()) {
      followLoaders(group);

      if (hasClients && round.isIdle(group)) {
        separateLoadedFamilies(group);
      }
    }
    if (!hasClients
        && !loadedFamilySpans.isEmpty()
        && round.isIdle(group)
        && group.sizeBytes() <= MAX_MOVED_BYTES
        && !group.id().equals(GroupDescriptor.SYSTEM_GROUP)
        && !round.histories.getHistory(group).isSplitForLoad()
        && !awaitsLoaders(group)
        && round.alignment.findAnchor(group).isEmpty()) {
      spreadFollowers(group);
    }
    if (loadedKeySpaceIdsByGroup.isEmpty()
        && !hasClients
        && round.isIdle(group)
        && group.ownsLastKeys()) {
      leaveSystemNodes(group);
    }
  }

  /** Returns whether a copy could delay a split that takes some site's load off {@code group}. */
  private boolean awaitsLoaders(GroupState group) {
    MoveHistory history = round.histories.getHistory(group);
    return !history.isPlacedByLoad()
        && loadedKeySpaceIdsByGroup.containsKey(group.id())
        && (group.spans().size() == 1 || history.getQuietSeconds() < TimeScales.WINDOW_SECONDS);
  }

  /**
   * The group of the next tables takes every load at first. It leaves the nodes of the system group
   * while it is empty, so that it starves no catalog.
   */
  private void leaveSystemNodes(GroupState group) {
    Assignment target = group.assignment();
    for (NodeId voter : group.assignment().voters()) {
      SiteId site = round.topology.getSiteOf(voter);
      if (systemVoters.contains(voter)
          && round.topology.getNodesOf(site).size() > PlacementCosts.READING_NODE_COUNT) {
        List<NodeId> excluded =
            Stream.concat(systemVoters.stream(), target.voters().stream()).toList();
        target =
            target.replaceNode(
                voter,
                round
                    .nodeChooser
                    .findLeastLoaded(site, group, excluded)
                    .filter(round.cluster.siteNodes()::isServing)
                    .orElse(voter));
      }
    }
    if (!target.equals(group.assignment()) && CopyLimits.isNegligible(group, target)) {
      round.reassignGroup(
          group, target, Decision.Kind.REBALANCE, "keep new tables apart from the catalog", 0);
    }
  }

  /**
   * Moves followers to the nodes of their large sites with the fewest copies. All groups begin on
   * the nodes of the first.
   */
  private void spreadFollowers(GroupState group) {
    Assignment current = group.assignment();
    Assignment target = current;
    for (NodeId voter : current.voters()) {
      SiteId site = round.topology.getSiteOf(voter);
      if (!voter.equals(current.leader())
          && (round.cluster.isLargeSite(site) || !round.cluster.siteNodes().isServing(voter))) {
        List<NodeId> nodes = listLoadedNodes(site);
        NodeId emptiest =
            nodes.reversed().stream()
                .filter(
                    node ->
                        !current.voters().contains(node)
                            && round.disks.getUnusedQuotaBytes(node) >= group.sizeBytes())
                .min(Comparator.comparingInt(this::getCopyCount))
                .orElse(voter);
        if (!nodes.contains(voter) || getCopyCount(emptiest) + 1 < getCopyCount(voter)) {
          target = target.replaceNode(voter, emptiest);
        }
      }
    }
    if (!target.equals(current)
        && round.reassignGroup(
            group,
            target,
            Decision.Kind.REBALANCE,
            "spread the followers while they are small",
            0)) {
      current.voters().forEach(node -> copyCounts.merge(node, -1, Integer::sum));
      target.voters().forEach(node -> copyCounts.merge(node, 1, Integer::sum));
    }
  }

  private int getCopyCount(NodeId node) {
    return copyCounts.getOrDefault(node, 0);
  }

  private void separateLoadedFamilies(GroupState group) {
    List<Span> spans = SpanSets.intersect(loadedFamilySpans, group.spans());
    if (sumKeySpaceBytes(group, spans) > GroupState.MIN_SPLIT_BYTES / 2) {

      round.splitGroup(group, List.of(spans), "separate the tables that are being loaded", 0);
    }
  }

  private List<List<Span>> findScatteredParts(GroupState group) {
    List<List<Span>> parts = new ArrayList<>();
    scatteredCuts.forEach(
        (family, cuts) -> {
          List<Span> spans = SpanSets.normalize(Families.toSpans(family, Bytes.EMPTY, null));
          List<Span> loadedSpans =
              SpanSets.intersect(spans, SpanSets.intersect(loadedFamilySpans, group.spans()));
          List<List<Span>> familyParts =
              loadedSpans.isEmpty()
                  ? List.of()
                  : cuts.listParts(family, group).stream().filter(part -> !part.isEmpty()).toList();
          // A cut for size may have come first. Noise lets a part of this cut span only a few
          // others.
          if (loadedSpans.equals(spans)
              || (familyParts.size() >= SUFFICIENT_PART_COUNT
                  && group.sizeBytes() <= MAX_MOVED_BYTES)) {
            parts.addAll(familyParts);
          }
        });
    if (parts.size() > 1
        && SpanSets.normalize(parts.stream().flatMap(List::stream).toList())
            .equals(group.spans())) {
      round.histories.getHistory(group).allowSpreading();
      return parts.subList(1, parts.size());
    }
    return parts.size() > 1 ? parts : List.of();
  }

  private long sumKeySpaceBytes(GroupState group, List<Span> spans) {
    return round.cluster.families().cutByKeySpace(spans).keySet().stream()
        .mapToLong(id -> group.bytesByKeySpace().getOrDefault(id, 0L))
        .sum();
  }

  private void followLoaders(GroupState group) {
    MoveHistory history = round.histories.getHistory(group);
    SequencedMap<SiteId, List<Span>> parts =
        new LinkedHashMap<>(loadedSpansByGroup.getOrDefault(group.id(), Map.of()));
    parts.remove(history.getLoaderSite());
    if (SpanSets.normalize(parts.values().stream().flatMap(List::stream).toList())
        .equals(group.spans())) {
      history.recordFirstLoader(parts.pollLastEntry().getKey());
    }
    SiteId loader = history.getLoaderSite();
    List<List<Span>> scatteredParts = findScatteredParts(group);
    if (!parts.isEmpty() || !scatteredParts.isEmpty()) {
      scatteredParts.forEach(part -> round.histories.createPartHistory(part).recordScatteredCut());
      parts.forEach(
          (site, spans) -> round.histories.createPartHistory(spans).recordFirstLoader(site));
      round.splitGroup(
          group,
          Stream.concat(parts.values().stream(), scatteredParts.stream()).toList(),
          "separate "
              + scatteredParts.size()
              + " ranges that all sites load, and the rows that are loaded from "
              + parts.keySet().stream().map(round.topology::getSiteName).toList(),
          0);
    } else if (loader != null) {
      placeAtLoader(group, history, loader);
    }
  }

  /** The copies are chosen once, since noise in the round trips can change that choice. */
  private void placeAtLoader(GroupState group, MoveHistory history, SiteId loader) {
    Assignment current = group.assignment();
    NodeId loaderNode =
        current.voters().stream()
            .filter(node -> round.topology.getSiteOf(node).equals(loader))
            .findFirst()
            .orElse(null);
    boolean isUnplaced = !history.hasSpread() && !history.isSplitForLoad();
    // The commits of a load that waits for its first move yield no further samples.
    boolean isWaiting =
        isUnplaced && group.sizeBytes() <= MAX_MOVED_BYTES && !hasRequestedFamily(group);
    if (isWaiting || (isMovableLoad(group) && (loaderNode == null || isUnplaced))) {
      round
          .getSearch(group)
          .findNearestPlacement(loader)
          .flatMap(target -> round.nodeChooser.assignNodes(group, target))
          .filter(nodes -> moveToLoader(group, nodes))
          .ifPresent(_ -> history.recordSpreading());
    }
    if (loaderNode == null || !round.isIdle(group)) {
      return;
    }
    // A node that its load saturates refuses to lead, and only the parts' moves relieve it.
    Assignment home = new Assignment(loaderNode, current.voters(), List.of());
    boolean isAtHome = round.topology.getSiteOf(current.leader()).equals(loader);
    boolean followsLoad = isMovableLoad(group) || !hasRequestedFamily(group);
    if ((isAtHome || followsLoad) && !round.cluster.isOneLeaderEnough(loaderNode)) {
      spreadOverSite(group, history, isAtHome ? current : home);
    }
    if (!isAtHome && followsLoad && round.isIdle(group)) {
      // An election has moved the leader. Its return copies nothing, so any size will do.
      reassignToLoader(group, home);
    }
  }

  private boolean hasRequestedFamily(GroupState group) {
    Families families = round.cluster.families();
    return families.cutByKeySpace(group.spans()).keySet().stream()
        .map(id -> families.getFamily(id).keySpaceIds().getFirst())
        .anyMatch(round.histories.requestedRootIds::contains);
  }

  private boolean isMovableLoad(GroupState group) {
    return loadedSpansByGroup.containsKey(group.id()) && group.sizeBytes() <= MAX_MOVED_BYTES;
  }

  /**
   * Moves {@code group} to the sites of {@code nodes}, and returns whether it is there or on its
   * way. Where one leader is enough, the last node leads and the others follow.
   */
  private boolean moveToLoader(GroupState group, Assignment nodes) {
    Assignment target = nodes;
    for (NodeId voter : nodes.voters()) {
      SiteId site = round.topology.getSiteOf(voter);
      List<NodeId> siteNodes = round.cluster.siteNodes().getSite(site).servingNodes();
      List<NodeId> excluded =
          new ArrayList<>(
              voter.equals(nodes.leader()) || shouldLeaderFollow(group, siteNodes)
                  ? siteNodes.subList(0, siteNodes.size() - 1)
                  : List.of(siteNodes.getLast()));
      if (!siteNodes.contains(voter)
          || (round.cluster.isOneLeaderEnough(voter) && excluded.contains(voter))) {
        excluded.addAll(target.voters());
        target =
            target.replaceNode(
                voter, round.nodeChooser.findLeastLoaded(site, group, excluded).orElse(voter));
      }
    }
    return reassignToLoader(group, target);
  }

  private boolean reassignToLoader(GroupState group, Assignment target) {
    Assignment current = group.assignment();
    if (target.leader().equals(current.leader()) && target.hasSameVoters(current)) {
      loadedAssignments.put(group.id(), target);
      return true;
    }
    String reason =
        "lead on %s, whose site loads the rows"
            .formatted(round.topology.getNode(target.leader()).name());
    boolean isMoving =
        round.reassignGroup(
            group, target, Decision.Kind.ofReassignment(current, target), reason, 0);
    if (isMoving) {
      loadedAssignments.put(group.id(), target);
    }
    return isMoving;
  }

  /** Returns whether the other {@code siteNodes} follow too many ranges to take {@code group}. */
  private boolean shouldLeaderFollow(GroupState group, List<NodeId> siteNodes) {
    long minCount = countFollowedRanges(siteNodes.getLast(), group) + LEADER_FOLLOWING_OFFSET;
    return siteNodes.subList(0, siteNodes.size() - 1).stream()
        .allMatch(node -> countFollowedRanges(node, group) >= minCount);
  }

  private long countFollowedRanges(NodeId node, GroupState ignoredGroup) {
    return loadedAssignments.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(ignoredGroup.id()))
        .map(Map.Entry::getValue)
        .filter(nodes -> nodes.voters().contains(node) && !nodes.leader().equals(node))
        .count();
  }

  /**
   * Returns the nodes of {@code site} for loaded rows. A large site spares its agent and the system
   * group's leader.
   */
  List<NodeId> listLoadedNodes(SiteId site) {
    List<NodeId> nodes = round.cluster.listServingNodes(site);
    return round.cluster.isLargeSite(site) && nodes.size() > 2
        ? nodes.stream()
            .skip(nodes.size() >= MIN_NODE_COUNT_TO_SPARE_AGENT ? 1 : 0)
            .filter(
                node ->
                    !systemLeaders.contains(node)
                        || round.cluster.getResources(node).coreCount() > 2)
            .toList()
        : nodes;
  }

  /**
   * Gives each node of the loader's site a part, whose followers are on different nodes too. {@code
   * home} has the group's voters, and its leader in that site.
   */
  private void spreadOverSite(GroupState group, MoveHistory history, Assignment home) {
    if (history.getNodeOffset() > 0) {
      rotateNodes(group, history, home);
      return;
    }
    int nodeCount = listLoadedNodes(round.topology.getSiteOf(home.leader())).size();
    List<List<Span>> parts =
        history.isSplitForLoad()
            ? List.of()
            : findEqualParts(group, countNodeShares(group, history, nodeCount));
    if (!parts.isEmpty()) {
      history.recordLoadSplit();
      history.setNodeOffset(
          listLoadedNodes(round.topology.getSiteOf(home.leader())).contains(home.leader())
              ? 0
              : nodeCount);
      for (int i = 0; i < parts.size(); i++) {
        MoveHistory partHistory = round.histories.createPartHistory(parts.get(i));
        partHistory.recordFirstLoader(requireNonNull(history.getLoaderSite()));
        partHistory.recordLoadSplit();
        partHistory.setNodeOffset(i + 1);
      }
      round.splitGroup(group, parts, "spread the loaded rows over the nodes of their site", 0);
    }
  }

  /** Returns the share of {@code nodeCount} that {@code group} has in the bytes of its loader. */
  private int countNodeShares(GroupState group, MoveHistory history, int nodeCount) {
    return (int)
        Math.round(
            (double) nodeCount
                * group.sizeBytes()
                / Math.max(1, bytesByLoader.getOrDefault(history.getLoaderSite(), 0L)));
  }

  /** Cuts by the completed tables: those being loaded have only some of their keys yet. */
  private List<List<Span>> findEqualParts(GroupState group, int partCount) {
    Set<Integer> loadedIds = loadedKeySpaceIdsByGroup.getOrDefault(group.id(), Set.of());
    List<SizeSample> samples =
        group.listOwnedSamples().stream()
            .filter(sample -> !loadedIds.contains(StorageKeys.getKeySpaceId(sample.key())))
            .toList();
    return round.cluster.families().groupByFamily(samples, SizeSample::key).entrySet().stream()
        .max(Comparator.comparingInt(entry -> entry.getValue().size()))
        .filter(
            entry ->
                entry.getValue().size()
                    >= MIN_SAMPLES_PER_PART * Math.min(partCount, SUFFICIENT_PART_COUNT))
        .stream()
        .flatMap(
            entry ->
                KeyCuts.findShortest(
                        SizeSample.sumBySuffix(entry.getValue()),
                        Math.min(
                            partCount,
                            Math.floorDiv(entry.getValue().size(), MIN_SAMPLES_PER_PART)))
                    .listParts(entry.getKey(), group)
                    .stream()
                    .skip(1))
        .toList();
  }

  private void rotateNodes(GroupState group, MoveHistory history, Assignment home) {
    Assignment target = home;
    for (NodeId voter : home.voters()) {
      List<NodeId> nodes = listLoadedNodes(round.topology.getSiteOf(voter));
      NodeId sibling = nodes.get((nodes.indexOf(voter) + history.getNodeOffset()) % nodes.size());
      if (!target.voters().contains(sibling)
          && round.disks.hasFreeSpace(sibling, group.sizeBytes())) {
        target = target.replaceNode(voter, sibling);
      }
    }
    String reason = "spread loaded rows to " + round.topology.getNode(target.leader()).name();
    if (round.reassignGroup(group, target, Decision.Kind.REBALANCE, reason, 0)) {
      history.setNodeOffset(0);
    }
  }
}
