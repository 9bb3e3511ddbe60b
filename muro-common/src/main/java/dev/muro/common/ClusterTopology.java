package dev.muro.common;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's current view of its {@link Membership}. Thread-safe.
 *
 * <p>Lists are immutable, ordered by identifier, and omit removed members. Lookups by identifier
 * also know those, so they never fail for an element of an earlier list. Code that needs several
 * lists to agree takes a {@linkplain #getSnapshot snapshot}.
 */
public final class ClusterTopology {
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Set<NodeId> absentNodes = ConcurrentHashMap.newKeySet();
  private volatile Index index;

  /** The lookup tables of one {@link Membership}. Immutable. */
  private static final class Index {
    final Membership membership;
    final Map<NodeId, Member> membersById = new HashMap<>();
    final Map<NodeId, NodeInfo> nodesById = new HashMap<>();
    final Map<SiteId, String> siteNames = new HashMap<>();
    final Map<SiteId, List<NodeId>> nodesBySite = new HashMap<>();
    final List<NodeInfo> nodes;
    final List<NodeId> nodeIds;
    final List<SiteId> sites;
    final List<SiteId> allSites;
    final ClusterTopology snapshot;

    Index(Membership membership) {
      this.membership = membership;
      for (Member member : membership.members()) {
        membersById.put(member.id(), member);
        nodesById.put(member.id(), member.toNodeInfo());
        siteNames.put(member.site(), member.siteName());
        List<NodeId> siteNodes = nodesBySite.computeIfAbsent(member.site(), _ -> new ArrayList<>());
        if (member.state() != MemberState.REMOVED) {
          siteNodes.add(member.id());
        }
      }
      nodesBySite.replaceAll((_, siteNodes) -> List.copyOf(siteNodes));
      nodes = membership.listCurrentMembers().stream().map(Member::toNodeInfo).toList();
      nodeIds = nodes.stream().map(NodeInfo::id).toList();
      sites = nodes.stream().map(NodeInfo::site).distinct().sorted().toList();
      allSites = siteNames.keySet().stream().sorted().toList();
      snapshot = new ClusterTopology(this);
    }
  }

  /** Creates the topology of a cluster without an identity, as in a simulation. */
  public ClusterTopology(Collection<NodeInfo> nodes) {
    this(Membership.createInitial(0, Membership.NEWEST_VERSION, nodes));
  }

  public ClusterTopology(Membership membership) {
    this(new Index(membership));
  }

  private ClusterTopology(Index index) {
    this.index = index;
  }

  /** Numbers sites from 0 (hq, r01, ...) and nodes from 1 (hq-1, hq-2, ...), site by site. */
  public static ClusterTopology createUniform(int siteCount, int nodesPerSite) {
    List<NodeInfo> members = new ArrayList<>();
    for (int site = 0; site < siteCount; site++) {
      String siteName = site == 0 ? "hq" : String.format(Locale.ROOT, "r%02d", site);
      for (int index = 1; index <= nodesPerSite; index++) {
        members.add(
            new NodeInfo(
                new NodeId(members.size() + 1),
                siteName + "-" + index,
                new SiteId(site),
                siteName));
      }
    }
    return new ClusterTopology(members);
  }

  public Membership getMembership() {
    return index.membership;
  }

  /** Returns whether all members can read the messages and formats of {@code feature}. */
  public boolean isActive(ClusterFeature feature) {
    return getMembership().activeVersion() >= feature.getProtocolVersion();
  }

  /** Fails with 55000 unless {@code feature} is active. */
  public void requireActive(ClusterFeature feature) {
    if (!isActive(feature)) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s needs protocol version %d, but the cluster uses %d; run muro cluster upgrade --finalize"
              .formatted(
                  feature.getDescription(),
                  feature.getProtocolVersion(),
                  getMembership().activeVersion()));
    }
  }

  /** Returns a topology that never changes. It is the same object until this one changes. */
  public ClusterTopology getSnapshot() {
    return index.snapshot;
  }

  /** Returns the topology with which the cluster was created. */
  public ClusterTopology createFoundingTopology() {
    Membership membership = getMembership();
    return new ClusterTopology(
        membership.members().stream()
            .limit(membership.founderCount())
            .map(Member::toNodeInfo)
            .toList());
  }

  /** Merges {@code received}, and runs the listeners after a change. Call it on the node loop. */
  public void update(Membership received) {
    Invariants.check(!equals(getSnapshot()), "a snapshot of the topology cannot be updated");
    Membership merged = getMembership().merge(received);
    if (!merged.equals(getMembership())) {
      index = new Index(merged);
      listeners.forEach(Runnable::run);
    }
  }

  /** Has {@code listener} run on the node loop after each change. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public List<NodeInfo> getNodes() {
    return index.nodes;
  }

  public List<NodeId> getNodeIds() {
    return index.nodeIds;
  }

  /** Returns the sites that have a node. */
  public List<SiteId> getSites() {
    return index.sites;
  }

  /**
   * Returns every site that has ever had a node. It only grows at its end, so indexes are stable.
   */
  public List<SiteId> getAllSites() {
    return index.allSites;
  }

  public @Nullable Member findMember(NodeId node) {
    return index.membersById.get(node);
  }

  /** Returns whether {@code node} counts as a lost disk. Once true, it stays true. */
  public boolean isRemoved(NodeId node) {
    return hasState(node, MemberState.REMOVED);
  }

  /**
   * Declares that the data of {@code nodes} was given up when this cluster got its identifier,
   * during this process. They can return only with an empty disk.
   */
  public void markAbsent(Collection<NodeId> nodes) {
    absentNodes.addAll(nodes);
  }

  /** Ends {@link #markAbsent} for {@code node}, which may store data from now on. */
  public void markPresent(NodeId node) {
    absentNodes.remove(node);
  }

  /** Returns whether {@code node} is removed or absent, so that no recovery needs its answer. */
  public boolean isRemovedOrAbsent(NodeId node) {
    return isRemoved(node) || absentNodes.contains(node);
  }

  /** Returns whether {@code node} may get replicas and leaders. */
  public boolean isActive(NodeId node) {
    return hasState(node, MemberState.ACTIVE);
  }

  /** Returns whether {@code node} is a member whose messages are accepted. */
  public boolean isAdmitted(NodeId node) {
    Member member = findMember(node);
    return member != null && !member.state().isRevoked();
  }

  public boolean hasState(NodeId node, MemberState state) {
    Member member = findMember(node);
    return member != null && member.state() == state;
  }

  /** Returns whether {@code included} holds for at least half of {@link #getNodeIds}. */
  public boolean includesHalfOfMembers(Predicate<NodeId> included) {
    List<NodeId> nodeIds = getNodeIds();
    return 2 * nodeIds.stream().filter(included).count() >= nodeIds.size();
  }

  public NodeInfo getNode(NodeId node) {
    return Objects.requireNonNull(index.nodesById.get(node), () -> "unknown node " + node);
  }

  public SiteId getSiteOf(NodeId node) {
    return getNode(node).site();
  }

  /** Returns the nodes of {@code site}, which are none if all were removed. */
  public List<NodeId> getNodesOf(SiteId site) {
    return Objects.requireNonNull(index.nodesBySite.get(site), () -> "unknown site " + site);
  }

  public String getSiteName(SiteId site) {
    return Objects.requireNonNull(index.siteNames.get(site), () -> "unknown site " + site);
  }
}
