package dev.muro.allocator.search;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Resolves sites to nodes, and moves copies between the nodes of a site to even out their load. */
final class NodeChooser {
  /**
   * A copy changes its node only if the busier of the two is then relieved by this fraction of the
   * moved load. The margin exceeds the sampling noise, so that the opposite move never qualifies.
   */
  private static final double MIN_RELIEF_PER_MOVED_LOAD = 0.5;

  /** The smallest relief worth a copy of a follower on an overloaded node, in caps of a node. */
  private static final double MIN_URGENT_RELIEF = 0.02;

  /** A failover leaves no time to copy, so the load that it would bring outweighs any other. */
  private static final double STANDBY_WEIGHT = 4;

  /** A node above {@code maxLoad} gives up a copy that relieves it by {@code minRelief}. */
  private record Limit(ToDoubleFunction<NodeId> loadOf, double maxLoad, double minRelief) {}

  /** The loads of both nodes after a move to {@code target}. */
  private record Trial(Assignment target, double senderLoad, double receiverLoad) {}

  /** The {@code target} that takes load off {@code busyNode}. */
  record Rebalancing(NodeId busyNode, Assignment target) {}

  private final ClusterState cluster;
  private final ClusterTopology topology;
  private final NodeLoads loads;
  private final FittedCosts fittedCosts;
  private final DiskUsage disks;
  private final FamilyAlignment alignment;
  private final LoadMoves loadMoves;

  NodeChooser(
      ClusterState cluster,
      NodeLoads loads,
      FittedCosts fittedCosts,
      DiskUsage disks,
      FamilyAlignment alignment,
      LoadMoves loadMoves) {
    this.loadMoves = loadMoves;
    this.fittedCosts = fittedCosts;
    this.disks = disks;
    this.alignment = alignment;
    this.cluster = cluster;
    this.topology = cluster.topology();
    this.loads = loads;
  }

  /**
   * Returns nodes for {@code target}: the existing copy at each site, or else the least loaded.
   * Empty if a site has no node with enough disk space.
   */
  Optional<Assignment> assignNodes(GroupState group, Placement target) {
    Assignment current = group.assignment();
    List<NodeId> reusable = new ArrayList<>(listReusableVoters(current, target));
    reusable.sort(Comparator.comparing(node -> !node.equals(current.leader())));
    List<NodeId> voters = new ArrayList<>();
    for (SiteId site : target.copies()) {
      Optional<NodeId> node =
          findAtSite(reusable, site).or(() -> findLeastLoaded(site, group, voters));
      if (node.isEmpty()) {
        return Optional.empty();
      }
      reusable.remove(node.get());
      voters.add(node.get());
    }
    List<NodeId> leaseHolders =
        target.readLeaseSites().stream()
            .map(site -> findAtSite(voters, site).orElseThrow())
            .toList();
    return Optional.of(
        new Assignment(findAtSite(voters, target.leader()).orElseThrow(), voters, leaseHolders));
  }

  /** Returns the voters whose copies {@code target} can keep: a silent node cannot lead. */
  List<NodeId> listReusableVoters(Assignment current, Placement target) {
    return current.voters().stream()
        .filter(
            node ->
                !cluster.suspectNodes().contains(node)
                    || !topology.getSiteOf(node).equals(target.leader()))
        .toList();
  }

  /** Returns the best responsive node of {@code site}, outside {@code excluded}, for a new copy. */
  Optional<NodeId> findLeastLoaded(SiteId site, GroupState group, List<NodeId> excluded) {
    Stream<NodeId> nodes =
        cluster.listResponsiveNodes(site).stream()
            .filter(
                node -> !excluded.contains(node) && disks.hasFreeSpace(node, group.sizeBytes()));
    if (cluster.holdsOnlyArchivedColumns(group)
        && !loads.getWorkload(group).traffic().isSignificant()) {
      // Many receivers finish sooner than the emptiest one.
      return nodes.min(
          Comparator.comparingDouble(
                  (NodeId node) -> Math.max(0, group.sizeBytes() - disks.getUnusedQuotaBytes(node)))
              .thenComparingLong(disks::getIncomingBytes)
              .thenComparingDouble(node -> disks.getUsedFraction(node, 0)));
    }
    // On the nodes of its anchor, a group can be merged with it.
    List<NodeId> anchorNodes =
        alignment.findAnchor(group).map(anchor -> anchor.assignment().voters()).orElse(List.of());
    return nodes.min(
        Comparator.comparing((NodeId node) -> !anchorNodes.contains(node))
            .thenComparing(node -> !cluster.siteNodes().isServing(node))
            .thenComparingDouble(
                node -> Math.max(0, group.sizeBytes() - disks.getUnusedQuotaBytes(node)))
            .thenComparingDouble(
                node ->
                    fittedCosts.getSlowdown(node)
                        * (loads.getPlannedLoad(node)
                            + STANDBY_WEIGHT
                                * loads.getStandbyLoad(node, loads.getHomeSite(group)))));
  }

  /**
   * Returns a move of one copy of {@code group} from a node with too much load to another node of
   * the same site. The leader goes first, because its copy does not cross the wide area.
   *
   * @param settling whether the group has only just been placed
   */
  Optional<Rebalancing> findRebalancing(GroupState group, boolean settling) {
    Assignment current = group.assignment();
    return Stream.concat(Stream.of(current.leader()), current.voters().stream())
        .distinct()
        .flatMap(node -> findRelief(group, node, settling).stream())
        .findFirst();
  }

  private Optional<Rebalancing> findRelief(GroupState group, NodeId busyNode, boolean settling) {
    NodeId leader = group.assignment().leader();
    SiteId site = topology.getSiteOf(busyNode);
    if (!cluster.siteNodes().isServing(busyNode)
        && !cluster.suspectNodes().contains(busyNode)
        && (busyNode.equals(leader) || loads.exceedsCap(topology.getSiteOf(leader), busyNode))) {
      return findLeastLoaded(site, group, group.assignment().voters())
          .filter(cluster.siteNodes()::isServing)
          .map(node -> new Rebalancing(busyNode, group.assignment().replaceNode(busyNode, node)));
    }
    if (busyNode.equals(leader)) {
      return findRelief(
              group,
              busyNode,
              new Limit(
                  loads::countLeaderShares,
                  loads.getMaxLeaderShares(leader),
                  NodeLoads.computeMinRelief(loads.getMaxLeaderShares(leader))))
          .or(
              () ->
                  loads.isSaturatedLeader(leader) && cluster.isOneLeaderEnough(leader)
                      ? findRelief(
                          group,
                          busyNode,
                          new Limit(
                              loads::predictUtilization,
                              NodeResources.SATURATED_UTILIZATION,
                              NodeLoads.computeMinRelief(NodeLoads.MAX_SHARES)))
                      : Optional.empty());
    }
    SiteId leaderSite = topology.getSiteOf(leader);
    // A follower's copy crosses the wide area, so later it moves only if clients are delayed.
    Limit limit =
        settling
            ? new Limit(
                node -> loads.getStandbyLoad(node, leaderSite),
                1,
                NodeLoads.computeMinRelief(NodeLoads.MAX_SHARES))
            : new Limit(loads::getObservedLoad, 1, MIN_URGENT_RELIEF);
    Optional<Rebalancing> relief = findRelief(group, busyNode, limit);
    // A region's many parts inherit the same followers, and each is too light for those limits.
    return relief.isEmpty()
            && loads.isSpreadWidely(leaderSite)
            && group.sizeBytes() <= BulkLoadPlanner.MAX_MOVED_BYTES
        ? findRelief(
            group,
            busyNode,
            new Limit(
                node -> loads.countStandbyShares(node, leaderSite),
                loads.isSettled(leader) && !settling
                    ? NodeLoads.OVERLOAD_SHARES
                    : NodeLoads.MAX_SETTLED_SHARES,
                0))
        : relief;
  }

  private Optional<Rebalancing> findRelief(GroupState group, NodeId busyNode, Limit limit) {
    Assignment current = group.assignment();
    boolean leads = busyNode.equals(current.leader());
    ToDoubleFunction<NodeId> loadOf = limit.loadOf();
    double loadBefore = loadOf.applyAsDouble(busyNode);
    if (loadBefore <= limit.maxLoad()) {
      return Optional.empty();
    }
    List<NodeId> siblings =
        cluster.listServingNodes(topology.getSiteOf(busyNode)).stream()
            .filter(
                node ->
                    !current.voters().contains(node)
                        && !cluster.getResources(node).isSaturated()
                        && !loadMoves.hasStalledRecently(node))
            .filter(
                node ->
                    disks.hasCapacity(node, group.sizeBytes())
                        && (leads || disks.getUnusedQuotaBytes(node) >= group.sizeBytes()))
            .toList();
    Comparator<NodeId> byLoad = Comparator.comparingDouble(loadOf);
    // A receiver that must pass the copy on is worse than waiting for a compaction to end.
    Optional<Trial> trial =
        siblings.stream()
            .filter(node -> disks.hasFreeSpace(node, group.sizeBytes()))
            .min(byLoad)
            .map(node -> tryMove(group, busyNode, node, loadOf))
            .filter(move -> move.receiverLoad() <= limit.maxLoad())
            .or(
                () ->
                    siblings.stream()
                        .min(byLoad)
                        .map(node -> tryMove(group, busyNode, node, loadOf)));
    return trial
        .filter(
            move -> {
              double movedLoad = loadBefore - move.senderLoad();
              double relief = Math.min(movedLoad, loadBefore - move.receiverLoad());
              return relief > Math.max(MIN_RELIEF_PER_MOVED_LOAD * movedLoad, limit.minRelief());
            })
        .map(move -> new Rebalancing(busyNode, move.target()));
  }

  private Trial tryMove(
      GroupState group, NodeId sender, NodeId receiver, ToDoubleFunction<NodeId> loadOf) {
    Assignment target = group.assignment().replaceNode(sender, receiver);
    loads.moveLoad(group, group.assignment(), target);
    Trial trial = new Trial(target, loadOf.applyAsDouble(sender), loadOf.applyAsDouble(receiver));
    loads.moveLoad(group, target, group.assignment());
    return trial;
  }

  private Optional<NodeId> findAtSite(List<NodeId> nodes, SiteId site) {
    return nodes.stream().filter(node -> topology.getSiteOf(node).equals(site)).findFirst();
  }
}
