package dev.muro.allocator.search;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.CostModel;
import dev.muro.cost.Link;
import dev.muro.cost.NetworkModel;
import dev.muro.cost.Placement;
import dev.muro.cost.PlacementCosts;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Everything but the workload that one round of the search decides on. Immutable.
 *
 * @param groups the groups that have a leader, with disjoint spans
 * @param pendingMoves the action that is running on a group; such a group gets no new decision
 * @param suspectNodes nodes that have been silent for a few seconds; they get no new copies
 * @param deadNodes the suspect nodes that have been silent for so long that their copies are
 *     replaced
 * @param heldGroups groups that an operator has recently placed; they are only repaired
 */
public record ClusterState(
    ClusterTopology topology,
    CostModel costModel,
    Families families,
    List<GroupState> groups,
    Map<GroupId, Action> pendingMoves,
    Set<NodeId> suspectNodes,
    Set<NodeId> deadNodes,
    Map<NodeId, NodeResources> resources,
    AllocatorPolicy policy,
    Set<GroupId> heldGroups,
    CopyGains copyGains,
    long wallNanos,
    SiteNodes siteNodes) {

  /** Creates a state whose {@code siteNodes} follow from the other components. */
  public ClusterState(
      ClusterTopology topology,
      CostModel costModel,
      Families families,
      List<GroupState> groups,
      Map<GroupId, Action> pendingMoves,
      Set<NodeId> suspectNodes,
      Set<NodeId> deadNodes,
      Map<NodeId, NodeResources> resources,
      AllocatorPolicy policy,
      Set<GroupId> heldGroups,
      CopyGains copyGains,
      long wallNanos) {
    this(
        topology,
        costModel,
        families,
        groups,
        pendingMoves,
        suspectNodes,
        deadNodes,
        resources,
        policy,
        heldGroups,
        copyGains,
        wallNanos,
        new SiteNodes(topology, suspectNodes, resources));
  }

  /** Returns this state with {@code newPolicy}. */
  public ClusterState withPolicy(AllocatorPolicy newPolicy) {
    return new ClusterState(
        topology,
        costModel,
        families,
        groups,
        pendingMoves,
        suspectNodes,
        deadNodes,
        resources,
        newPolicy,
        heldGroups,
        copyGains,
        wallNanos,
        siteNodes);
  }

  /** Returns the assignment that {@code group} will have after its pending move. */
  Assignment getPlannedAssignment(GroupState group) {
    return pendingMoves.get(group.id()) instanceof Action.Reassign(Assignment target)
        ? target
        : group.assignment();
  }

  /** Returns whether a node of {@code assignment} is suspect. */
  boolean hasSuspectVoter(Assignment assignment) {
    return assignment.voters().stream().anyMatch(suspectNodes::contains);
  }

  /** Returns whether {@code target} replaces the unavailable copies of {@code current}. */
  boolean isEarlyRepair(Placement current, Placement target) {
    return target.copies().size() == current.copies().size()
        && hasUnavailableCopy(current)
        && !hasUnavailableCopy(target);
  }

  boolean hasUnavailableCopy(Placement placement) {
    return !placement.copies().stream().allMatch(this::isAvailable);
  }

  /**
   * Returns whether {@code leader} has a core for its loop, and its mirrors can serve all reads of
   * its site.
   */
  boolean isOneLeaderEnough(NodeId leader) {
    return getResources(leader).coreCount() > 1 && !isLargeSite(topology.getSiteOf(leader));
  }

  boolean isLargeSite(SiteId site) {
    return countServingNodes(site) > PlacementCosts.READING_NODE_COUNT;
  }

  /**
   * Returns how many nodes of {@code site} are {@linkplain SiteNodes serving}, also silent ones.
   */
  int countServingNodes(SiteId site) {
    return siteNodes.getSite(site).servingNodes().size();
  }

  /** Returns the responsive nodes of {@code site} that may get rows which requests use. */
  List<NodeId> listServingNodes(SiteId site) {
    return siteNodes.getSite(site).responsiveServingNodes();
  }

  int countCores(SiteId site) {
    return siteNodes.getSite(site).coreCount();
  }

  /** Returns whether {@code group} has only separated columns that new rows do not write. */
  boolean holdsOnlyArchivedColumns(GroupState group) {
    return group.sizeBytes() >= GroupState.MIN_SPLIT_BYTES
        && !group.bytesByKeySpace().isEmpty()
        && group.bytesByKeySpace().keySet().stream().allMatch(families::isArchivedColumnGroup);
  }

  NodeResources getResources(NodeId node) {
    return resources.getOrDefault(node, NodeResources.DEFAULT);
  }

  /**
   * Returns the nodes of {@code site} that may get copies: the active ones that are not suspect.
   */
  List<NodeId> listResponsiveNodes(SiteId site) {
    return siteNodes.getSite(site).responsiveNodes();
  }

  /** Returns whether any node of {@code site} is responsive. */
  boolean isAvailable(SiteId site) {
    return !suspectNodes.containsAll(topology.getNodesOf(site));
  }

  /** Returns the available site that would take over the clients of {@code site}. */
  @Nullable SiteId findStandbySite(SiteId site) {
    return costModel
        .network()
        .findStandbySite(site, other -> topology.getSites().contains(other) && isAvailable(other));
  }

  /**
   * Returns the cost model in which an unavailable site is as far from every other as the two most
   * distant sites are, so that no commit is expected to be acknowledged there.
   */
  CostModel createOutageCostModel() {
    NetworkModel network = costModel.network();
    List<SiteId> sites = network.getSites();
    if (sites.stream().allMatch(this::isAvailable)) {
      return costModel;
    }
    Link longest =
        sites.stream()
            .flatMap(from -> sites.stream().map(to -> network.getLink(from, to)))
            .max(Comparator.comparingDouble(Link::roundTripSeconds))
            .orElseThrow();
    NetworkModel.Builder builder =
        NetworkModel.builder(sites)
            .setSiteInboundBytesPerSecond(network.getSiteInboundBytesPerSecond());
    for (SiteId from : sites) {
      for (SiteId to : sites) {
        boolean usable = from.equals(to) || (isAvailable(from) && isAvailable(to));
        builder.setDirectedLink(from, to, usable ? network.getLink(from, to) : longest);
      }
    }
    return new CostModel(builder.build(), costModel.units());
  }
}
