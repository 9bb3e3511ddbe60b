package dev.muro.server.membership;

import static dev.muro.server.membership.MembershipProtocol.READ_TIMEOUT;
import static dev.muro.server.membership.MembershipProtocol.WRITE_TIMEOUT;
import static java.util.Objects.requireNonNull;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.net.netty.NettyTransport;
import dev.muro.net.operator.OperatorSession;
import dev.muro.net.operator.OperatorSession.Replies;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.host.lifecycle.InitialLayout;
import dev.muro.server.membership.MembershipProtocol.AbsentNodes;
import dev.muro.server.membership.MembershipProtocol.Adoption;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import dev.muro.server.membership.MembershipProtocol.Origin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's side of {@code cluster init} and {@code cluster upgrade}, which draw a cluster
 * identifier.
 */
public final class ClusterCreation {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterCreation.class);

  private final OperatorSession session;
  private final int activeVersion;

  public ClusterCreation(OperatorSession session) {
    this(session, NettyTransport.VERSIONS.max());
  }

  /** The cluster will use the protocol {@code activeVersion}, as before a finalized upgrade. */
  public ClusterCreation(OperatorSession session, int activeVersion) {
    this.session = session;
    this.activeVersion = activeVersion;
  }

  /**
   * Creates a cluster on empty nodes, and returns its member record. Most nodes must answer, among
   * them the voters of the initial groups. The others find the cluster when they start.
   */
  public Membership initializeCluster() throws IOException {
    Replies<NodeDescription> nodes =
        session.callAllWithRetry(
            session.listNodeNames(), MembershipProtocol.DESCRIBE, new NoContent(), READ_TIMEOUT);
    for (NodeDescription node : nodes.responses().values()) {
      if (node.state() != DirectoryState.EMPTY) {
        throw new IOException(
            "the cluster is already initialized: node " + node.name() + " holds data");
      }
    }
    Membership membership = createMembership(nodes);
    Set<String> voters = new LinkedHashSet<>();
    for (GroupRoute route : InitialLayout.createRoutes(new ClusterTopology(membership))) {
      route.descriptor().voters().forEach(voter -> voters.add(membership.getMember(voter).name()));
    }
    if (!nodes.responses().keySet().containsAll(voters)) {
      throw new IOException(
          "the first replicas are created on "
              + voters
              + ", so all of these must run"
              + nodes.formatFailures());
    }
    // Of two concurrent commands, only one gets past the first voter.
    Adoption adoption = new Adoption(membership, /* createsGroups= */ true);
    session.call(voters.iterator().next(), MembershipProtocol.ADOPT, adoption, WRITE_TIMEOUT);
    // A node that misses its call finds the cluster by itself.
    var _ = session.callAll(voters, MembershipProtocol.ADOPT, adoption, WRITE_TIMEOUT);
    // Each node that creates the groups polls all voters until these have elected their leaders.
    var _ =
        session.callAll(
            nodes.responses().keySet().stream().filter(name -> !voters.contains(name)).toList(),
            MembershipProtocol.ADOPT,
            new Adoption(membership, /* createsGroups= */ false),
            WRITE_TIMEOUT);
    return membership;
  }

  /** As the other overload, without accepting a loss. */
  public Membership upgradeCluster(List<String> absentTargets) throws IOException {
    return upgradeCluster(absentTargets, /* acceptsDataLoss= */ false);
  }

  /**
   * Stamps the directories of an earlier release with a new member record, and returns it.
   * Repeating the call completes an interrupted one.
   *
   * @param absentTargets the nodes and sites that need not answer or have data. Their data is
   *     quarantined when they start
   * @param acceptsDataLoss whether those may have half of a group's copies
   */
  public Membership upgradeCluster(List<String> absentTargets, boolean acceptsDataLoss)
      throws IOException {
    Replies<NodeDescription> nodes = MembershipProtocol.describeNodes(session);
    Collection<NodeDescription> descriptions = nodes.responses().values();
    List<Membership> existing =
        descriptions.stream().map(NodeDescription::membership).filter(Objects::nonNull).toList();
    if (descriptions.stream().anyMatch(node -> node.state() == DirectoryState.OUTDATED)) {
      return upgradeProtocol(nodes, existing, absentTargets);
    }
    if (!existing.isEmpty()) {
      if (existing.getFirst().activeVersion() < activeVersion
          && descriptions.stream().noneMatch(node -> node.state() == DirectoryState.UNSTAMPED)) {
        throw new IOException(
            "nothing was upgraded: the cluster uses protocol version %d and needs a rolling upgrade, which takes --dir on each host, without --absent, and then --finalize"
                .formatted(existing.getFirst().activeVersion()));
      }
      Set<String> absentNames = resolveNames(existing.getFirst(), absentTargets);
      return completeUpgrade(
          descriptions.stream().filter(node -> !absentNames.contains(node.name())).toList(),
          existing);
    }
    if (descriptions.stream().noneMatch(node -> node.state() == DirectoryState.UNSTAMPED)) {
      throw new IOException(
          "no running node has the data of an earlier release" + nodes.formatFailures());
    }
    Membership membership = createMembership(nodes);
    Set<String> missing = new TreeSet<>(membership.members().stream().map(Member::name).toList());
    // An empty node may only lack its volume, whose data would be unusable after the upgrade.
    Set<String> dataNames =
        descriptions.stream()
            .filter(node -> node.state() == DirectoryState.UNSTAMPED)
            .map(NodeDescription::name)
            .collect(Collectors.toCollection(TreeSet::new));
    Set<String> absentNames = resolveNames(membership, absentTargets);
    missing.removeAll(dataNames);
    missing.removeAll(absentNames);
    if (!missing.isEmpty()) {
      throw new IOException(
          "start the nodes %s on their data, or name them with --absent, which gives up their copies%s"
              .formatted(missing, nodes.formatFailures()));
    }
    List<String> stampedNames = new ArrayList<>(nodes.responses().keySet());
    stampedNames.removeIf(name -> dataNames.contains(name) && absentNames.contains(name));
    dataNames.removeAll(absentNames);
    requireOneIdentity(dataNames);
    Set<String> unrelatedNames = findUnrelatedNodes(dataNames, membership);
    stampedNames.removeAll(unrelatedNames);
    if (2 * stampedNames.size() <= membership.members().size()) {
      throw new IOException(
          "most nodes must have current data of one cluster, but %s are absent and %s are outdated or belong to different clusters"
              .formatted(absentNames, unrelatedNames));
    }
    if (!absentNames.isEmpty() && !acceptsDataLoss) {
      dataNames.removeAll(unrelatedNames);
      requireGroupMajorities(dataNames, membership);
    }
    if (!unrelatedNames.isEmpty()) {
      LOG.warn(
          "the data of the nodes {} is outdated or of another cluster; they quarantine it and catch up",
          unrelatedNames);
    }
    AbsentNodes absentNodes =
        new AbsentNodes(
            membership.clusterId(),
            membership.members().stream()
                .filter(member -> !stampedNames.contains(member.name()))
                .map(Member::id)
                .toList());
    session
        .callAll(stampedNames, MembershipProtocol.SET_ABSENT_NODES, absentNodes, READ_TIMEOUT)
        .requireAll("the upgrade has not begun");
    session
        .callAll(stampedNames, MembershipProtocol.PREPARE_UPGRADE, new NoContent(), WRITE_TIMEOUT)
        .requireAll("the upgrade has not begun");
    stampDirectories(stampedNames, membership);
    return membership;
  }

  /**
   * Raises a protocol version that this release no longer has. An absent node keeps its data, and
   * learns the version from its peers when it starts on this release.
   */
  private Membership upgradeProtocol(
      Replies<NodeDescription> nodes, List<Membership> existing, List<String> absentTargets)
      throws IOException {
    if (existing.stream().map(Membership::clusterId).distinct().count() > 1) {
      throw new IOException("the data directories belong to different clusters");
    }
    Membership membership = existing.stream().reduce(Membership::merge).orElseThrow();
    Set<String> absentNames = resolveNames(membership, absentTargets);
    for (Member member : membership.members()) {
      NodeDescription node = nodes.responses().get(member.name());
      if (!member.state().isRevoked()
          && (node == null
              ? !absentNames.contains(member.name())
              : !node.versions().contains(activeVersion))) {
        throw new IOException(
            "start node %s on this release, or stop it and name it with --absent%s"
                .formatted(member.name(), nodes.formatFailures()));
      }
    }
    List<Member> members = membership.listCurrentMembers();
    if (2 * members.stream().filter(member -> nodes.responses().containsKey(member.name())).count()
        <= members.size()) {
      throw new IOException(
          "most nodes must run this release, but %s are absent".formatted(absentNames));
    }
    Membership upgraded = membership.forceActiveVersion(activeVersion);
    stampDirectories(
        nodes.responses().values().stream()
            .filter(node -> node.state() == DirectoryState.OUTDATED)
            .map(NodeDescription::name)
            .toList(),
        upgraded);
    return upgraded;
  }

  private static Set<String> resolveNames(Membership membership, List<String> targets) {
    return targets.stream()
        .flatMap(target -> membership.resolveTarget(target).stream())
        .map(Member::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Asks each node for the ends of its logs, and then for its entries where the others' logs end.
   */
  private Set<String> findUnrelatedNodes(Set<String> nodeNames, Membership membership)
      throws IOException {
    List<HistoryEvidence.EntryId> entryIds =
        fetchEvidence(nodeNames, List.of()).values().stream()
            .flatMap(evidence -> evidence.entries().stream())
            .map(HistoryEvidence.EntryDigest::id)
            .distinct()
            .toList();
    return HistoryComparison.findUnrelatedNodes(
        fetchEvidence(nodeNames, entryIds),
        name -> requireNonNull(membership.findMember(name)).id());
  }

  private void requireGroupMajorities(Set<String> nodeNames, Membership membership)
      throws IOException {
    Map<NodeId, VoterEvidence> nodes = new TreeMap<>();
    session
        .callAll(nodeNames, MembershipProtocol.GET_VOTERS, new NoContent(), WRITE_TIMEOUT)
        .requireAll("the upgrade has not begun")
        .forEach((name, evidence) -> nodes.put(membership.getAdmittedMember(name).id(), evidence));
    VoterEvidence.requireGroupMajorities(nodes);
  }

  private SortedMap<String, HistoryEvidence> fetchEvidence(
      Set<String> nodeNames, List<HistoryEvidence.EntryId> entryIds) throws IOException {
    return new TreeMap<>(
        session
            .callAll(
                nodeNames,
                MembershipProtocol.GET_HISTORY,
                new HistoryEvidence.Query(entryIds),
                WRITE_TIMEOUT)
            .requireAll("the upgrade has not begun"));
  }

  private Map<String, Origin> fetchOrigins(Set<String> nodeNames) throws IOException {
    return session
        .callAllWithRetry(nodeNames, MembershipProtocol.GET_ORIGIN, new NoContent(), READ_TIMEOUT)
        .requireAll("some nodes have stopped answering");
  }

  private Membership completeUpgrade(Collection<NodeDescription> nodes, List<Membership> existing)
      throws IOException {
    List<NodeDescription> unstamped =
        nodes.stream().filter(node -> node.state() == DirectoryState.UNSTAMPED).toList();
    if (existing.stream().map(Membership::clusterId).distinct().count() > 1
        || !unstamped.stream().allMatch(NodeDescription::frozen)) {
      throw new IOException(
          "the data directories belong to different clusters, or some have missed the upgrade: "
              + nodes.stream()
                  .map(
                      node ->
                          node.name()
                              + " has "
                              + (node.membership() == null
                                  ? "none"
                                  : node.membership().formatClusterId()))
                  .toList());
    }
    if (!unstamped.isEmpty()) {
      stampDirectories(unstamped.stream().map(NodeDescription::name).toList(), existing.getFirst());
    }
    return existing.getFirst();
  }

  /** The first node goes first, so that only one of two concurrent commands stamps any. */
  private void stampDirectories(List<String> nodeNames, Membership membership) throws IOException {
    for (List<String> names : List.of(nodeNames.subList(0, 1), nodeNames)) {
      session
          .callAll(
              names,
              MembershipProtocol.ADOPT,
              new Adoption(membership, /* createsGroups= */ false),
              WRITE_TIMEOUT)
          .requireAll("the upgrade is incomplete; repeat the command");
    }
  }

  /** Returns a new record of the founders that the answering nodes agree on. */
  private Membership createMembership(Replies<NodeDescription> nodes) throws IOException {
    Map<String, Origin> origins = fetchOrigins(nodes.responses().keySet());
    List<NodeInfo> founders =
        origins.values().stream().findFirst().map(Origin::founders).orElse(List.of());
    if (2 * origins.size() <= founders.size()) {
      throw new IOException(
          "most nodes must run, but only " + origins.size() + " answer" + nodes.formatFailures());
    }
    requireOneConfiguration(origins, founders);
    Membership initial =
        Membership.createInitial(Membership.drawClusterId(), activeVersion, founders);
    List<Member> members = new ArrayList<>();
    for (Member member : initial.members()) {
      NodeDescription node = nodes.responses().get(member.name());
      members.add(
          node == null ? member : member.withAddress(node.address()).withVersions(node.versions()));
    }
    return new Membership(
        initial.clusterId(), List.of(), 0, initial.activeVersion(), members.size(), members);
  }

  private static void requireOneConfiguration(Map<String, Origin> origins, List<NodeInfo> founders)
      throws IOException {
    for (Map.Entry<String, Origin> entry : origins.entrySet()) {
      StoredIdentity identity = entry.getValue().identity();
      if (!identity.nodeName().equals(entry.getKey())
          || !entry.getValue().founders().equals(founders)) {
        throw new IOException(
            "node " + entry.getKey() + " is configured with another name or list of nodes");
      }
    }
  }

  private void requireOneIdentity(Set<String> nodeNames) throws IOException {
    Collection<Origin> origins = fetchOrigins(nodeNames).values();
    for (Origin origin : origins) {
      StoredIdentity identity = origin.identity();
      for (Origin other : origins) {
        if (identity.excludesDirectory(other.identity())) {
          throw new IOException(
              "the data directories of %s and %s belong to different clusters; empty the wrong one"
                  .formatted(identity.nodeName(), other.identity().nodeName()));
        }
      }
    }
  }
}
