package dev.muro.net.netty;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Member;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which peers are reachable. For a neighbor, this node's own observation decides. For another peer
 * the reports of the neighbors in its site decide, unless this node has observed the peer since
 * they last changed. Confined to the node loop, except for {@link #getUnreachablePeers}.
 */
final class Reachability {
  private static final Logger LOG = LoggerFactory.getLogger(Reachability.class);

  private final PeerGrid grid;
  private final Consumer<NodeId> changeListener;
  private final Map<NodeId, Boolean> observations = new HashMap<>();

  /** By neighbor, the nodes of its site that it reaches. */
  private final Map<NodeId, List<NodeId>> siteReports = new HashMap<>();

  /** The peers, other than neighbors, that a reachable neighbor reports as reachable. */
  private final Set<NodeId> reportedPeers = new HashSet<>();

  private final Set<NodeId> knownPeers = new HashSet<>();
  private final Set<NodeId> unreachablePeers = new TreeSet<>();
  private volatile Set<NodeId> publishedPeers = Set.of();

  /** All peers start as unreachable. {@code changeListener} gets each peer whose state changes. */
  Reachability(PeerGrid grid, Consumer<NodeId> changeListener) {
    this.grid = grid;
    this.changeListener = changeListener;
    addNewMembers();
    publishPeers();
  }

  /** Marks new and revoked members as unreachable. */
  void handleMembershipChange() {
    addNewMembers();
    ClusterTopology topology = grid.getTopology();
    observations.keySet().removeIf(peer -> !topology.isAdmitted(peer));
    knownPeers.stream().filter(peer -> !topology.isAdmitted(peer)).forEach(unreachablePeers::add);
    reportedPeers.removeIf(peer -> !topology.isAdmitted(peer));
    topology.getSites().forEach(site -> updateSite(topology.getNodesOf(site).getFirst()));
  }

  private void addNewMembers() {
    for (Member member : grid.getTopology().getMembership().members()) {
      if (!member.id().equals(grid.getSelf()) && knownPeers.add(member.id())) {
        unreachablePeers.add(member.id());
      }
    }
  }

  Set<NodeId> getUnreachablePeers() {
    return publishedPeers;
  }

  /** Records that {@code peer} has answered a ping, or has failed to. */
  void recordObservation(NodeId peer, boolean reachable) {
    Boolean previous = observations.put(peer, reachable);
    if (previous == null || previous != reachable) {
      updateSite(peer);
    }
  }

  /** Records that an idle connection to {@code peer}, which is no neighbor, was closed. */
  void discardObservation(NodeId peer) {
    observations.remove(peer);
    updateSite(peer);
  }

  void recordSiteReport(NodeId neighbor, List<NodeId> reachableNodes) {
    if (!reachableNodes.equals(siteReports.put(neighbor, reachableNodes))) {
      updateSite(neighbor);
    }
  }

  boolean isReportedReachable(NodeId peer) {
    return reportedPeers.contains(peer);
  }

  /** Returns the peers that their site reaches and this node does not. Only a ping ends that. */
  List<NodeId> listDisputedPeers() {
    return unreachablePeers.stream().filter(reportedPeers::contains).toList();
  }

  private void updateSite(NodeId member) {
    List<NodeId> siteNodes = grid.getSiteNodes(member);
    Set<NodeId> reportedNodes = new HashSet<>();
    for (NodeId node : siteNodes) {
      if (observations.getOrDefault(node, false)) {
        reportedNodes.addAll(siteReports.getOrDefault(node, List.of()));
      }
    }
    List<NodeId> changedPeers = new ArrayList<>();
    for (NodeId node : siteNodes) {
      boolean isReported =
          reportedNodes.contains(node)
              && grid.getTopology().isAdmitted(node)
              && !grid.getNeighbors().contains(node);
      if (setMembership(reportedPeers, node, isReported)) {
        observations.remove(node);
      }
      boolean reachable =
          node.equals(grid.getSelf()) || observations.getOrDefault(node, isReported);
      if (setMembership(unreachablePeers, node, !reachable)) {
        LOG.info("Peer {} is {}", node, reachable ? "reachable" : "unreachable");
        changedPeers.add(node);
      }
    }
    publishPeers();
    changedPeers.forEach(changeListener);
  }

  /** Returns whether {@code nodes} has changed. */
  private static boolean setMembership(Set<NodeId> nodes, NodeId node, boolean isMember) {
    return isMember ? nodes.add(node) : nodes.remove(node);
  }

  private void publishPeers() {
    publishedPeers = Collections.unmodifiableSet(new LinkedHashSet<>(unreachablePeers));
  }
}
