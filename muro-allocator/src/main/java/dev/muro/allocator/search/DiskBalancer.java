package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Moves copies off the file systems that exceed their {@link DiskUsage} limit, those that cost
 * least per freed byte first.
 */
final class DiskBalancer {

  private record Copy(GroupState group, NodeId node) {}

  private record Option(Copy copy, Assignment target, double scorePerByte) {}

  private final RoundContext round;
  private final Map<SiteId, List<NodeId>> nodesBySite = new HashMap<>();

  DiskBalancer(RoundContext round) {
    this.round = round;
  }

  void planMoves() {
    // The groups of a failed leader are missing from the sums.
    if (round.histories.hasRecentFailover()) {
      return;
    }
    boolean hasPeak = round.hasPeak();
    Map<FileSystems.Key, List<Copy>> copiesByFileSystem = new TreeMap<>();
    for (GroupState group : round.cluster.groups()) {
      for (NodeId node : group.assignment().voters()) {
        if (group.sizeBytes() >= GroupState.MIN_SPLIT_BYTES
            && round.disks.getExcessBytes(node) > 0
            && (!hasPeak || round.disks.isNearlyFull(node))
            && !round.cluster.hasSuspectVoter(group.assignment())
            && !round.isRewriting(group)
            && !group.assignment().readLeaseHolders().contains(node)) {
          copiesByFileSystem
              .computeIfAbsent(FileSystems.Key.of(round.cluster, node), _ -> new ArrayList<>())
              .add(new Copy(group, node));
        }
      }
    }
    copiesByFileSystem.values().stream()
        .sorted(
            Comparator.comparingDouble(
                copies -> -round.disks.getExcessBytes(copies.getFirst().node())))
        .toList()
        .forEach(this::relieveFileSystem);
  }

  private void relieveFileSystem(List<Copy> copies) {
    List<Option> options =
        copies.stream()
            .filter(copy -> round.isMovable(copy.group()))
            .sorted(
                Comparator.comparingDouble(
                    copy ->
                        round.loads.getWorkload(copy.group()).traffic().getRequestsPerSecond()
                            / copy.group().sizeBytes()))
            .flatMap(copy -> findOption(copy).stream())
            .sorted(
                Comparator.comparing(this::removesStandbyCopy)
                    .thenComparingDouble(Option::scorePerByte))
            .toList();
    for (Option earlier : options) {
      Copy copy = earlier.copy();
      if (round.disks.getExcessBytes(copy.node()) > 0 && round.isIdle(copy.group())) {
        // A decision of this loop may have filled the target.
        findOption(copy).ifPresent(this::takeOption);
      }
    }
  }

  private void takeOption(Option option) {
    Copy copy = option.copy();
    String reason = "free the disk of " + round.topology.getNode(copy.node()).name();
    if (round.reassignGroup(copy.group(), option.target(), Decision.Kind.REBALANCE, reason, 0)) {
      round.histories.getHistory(copy.group()).evictingNodes.add(copy.node());
    }
  }

  /**
   * Commits wait for the copy at the standby site, which no score shows before their clients do.
   */
  private boolean removesStandbyCopy(Option option) {
    Placement target = option.target().toPlacement(round.topology);
    SiteId site = round.topology.getSiteOf(option.copy().node());
    return !target.copies().contains(site)
        && site.equals(round.cluster.findStandbySite(target.leader()))
        && round.alignment.findAnchor(option.copy().group()).isEmpty();
  }

  /**
   * A leader stays in its site. A follower goes to its own site, or else to the nearest one with
   * unused quota. File systems with less than their share of all bytes go first.
   */
  private Optional<Option> findOption(Copy copy) {
    GroupState group = copy.group();
    Assignment assignment = group.assignment();
    Placement current = assignment.toPlacement(round.topology);
    PlacementSearch search = round.getSearch(group);
    boolean leads = copy.node().equals(assignment.leader());
    GroupDemand demand =
        new GroupDemand(
            round.loads.getWorkload(group).traffic(),
            group.sizeBytes(),
            round.cluster.copyGains().computeGains(group.bytesByKeySpace()));
    List<SiteId> sites =
        Stream.concat(
                Stream.of(round.topology.getSiteOf(copy.node())),
                search.listByDistance(current.leader()).stream()
                    .filter(site -> !leads && !current.copies().contains(site)))
            .toList();
    return findReceiver(copy, sites, round.disks::getUnusedShareBytes)
        .or(() -> findReceiver(copy, sites, round.disks::getUnusedQuotaBytes))
        .map(receiver -> assignment.replaceNode(copy.node(), receiver))
        .filter(target -> round.mayStartOptionalCopy(group, target))
        .map(
            target -> {
              Placement placement = target.toPlacement(round.topology);
              double score =
                  search.computeScore(placement, demand)
                      - search.computeScore(current, demand)
                      + search.computeAmortizedPrice(current, placement, group.sizeBytes());
              return new Option(copy, target, score / group.sizeBytes());
            });
  }

  private Optional<NodeId> findReceiver(
      Copy copy, List<SiteId> sites, ToDoubleFunction<NodeId> unusedBytesOf) {
    GroupState group = copy.group();
    boolean leads = copy.node().equals(group.assignment().leader());
    Set<NodeId> evictingNodes = round.histories.getHistory(group).evictingNodes;
    Predicate<NodeId> isSuitable =
        node ->
            unusedBytesOf.applyAsDouble(node) >= group.sizeBytes()
                && round.disks.hasFreeSpace(node, group.sizeBytes())
                && !group.assignment().voters().contains(node)
                && evictingNodes.stream()
                    .noneMatch(former -> round.disks.sharesFileSystem(former, node))
                && (!leads
                    || round.loads.countLeaderShares(node) + round.loads.countLeaderShares(group)
                        < NodeLoads.MAX_SHARES);
    return sites.stream()
        .flatMap(
            site ->
                nodesBySite.computeIfAbsent(site, round.cluster::listResponsiveNodes).stream()
                    .filter(isSuitable)
                    .max(Comparator.comparingDouble(unusedBytesOf))
                    .stream())
        .findFirst();
  }
}
