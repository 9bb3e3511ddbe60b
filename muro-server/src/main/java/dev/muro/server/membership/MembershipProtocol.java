package dev.muro.server.membership;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Codec;
import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.VersionRange;
import dev.muro.net.netty.NettyTransport;
import dev.muro.net.operator.Operation;
import dev.muro.net.operator.OperatorSession;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The operations with which an operator's commands inspect nodes and create a cluster. */
public final class MembershipProtocol {
  /** For a request that writes nothing. */
  public static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  /** For a request that flushes the store or commits a transaction. */
  public static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

  private static final int MAX_ATTEMPT_COUNT = 3;

  public static final Operation<NoContent, NodeDescription> DESCRIBE =
      new Operation<>("describe", Codec.of(NoContent.class), Codec.of(NodeDescription.class));

  static final Operation<NoContent, Origin> GET_ORIGIN =
      new Operation<>("get-origin", Codec.of(NoContent.class), Codec.of(Origin.class));

  static final Operation<HistoryEvidence.Query, HistoryEvidence> GET_HISTORY =
      new Operation<>(
          "get-history", Codec.of(HistoryEvidence.Query.class), Codec.of(HistoryEvidence.class));

  static final Operation<NoContent, VoterEvidence> GET_VOTERS =
      new Operation<>("get-voters", Codec.of(NoContent.class), Codec.of(VoterEvidence.class));

  /** Freezes an unstamped node, so that it keeps its data when other nodes start before it. */
  static final Operation<NoContent, NoContent> PREPARE_UPGRADE =
      new Operation<>("prepare-upgrade", Codec.of(NoContent.class), Codec.of(NoContent.class));

  /** Precedes {@link #ADOPT} in an upgrade. Only the receiving process keeps it. */
  static final Operation<AbsentNodes, NoContent> SET_ABSENT_NODES =
      new Operation<>("set-absent-nodes", Codec.of(AbsentNodes.class), Codec.of(NoContent.class));

  static final Operation<Adoption, NoContent> ADOPT =
      new Operation<>("adopt", Codec.of(Adoption.class), Codec.of(NoContent.class));

  static final Operation<VersionRange, Membership> FINALIZE =
      new Operation<>("finalize", Codec.of(VersionRange.class), Codec.of(Membership.class));

  /** An empty request or response. */
  public record NoContent() {}

  /** The nodes in a node's configuration, and what its directory records. */
  record Origin(List<NodeInfo> founders, StoredIdentity identity) {}

  /**
   * Makes an empty node, or one that is prepared for the upgrade, a member.
   *
   * @param createsGroups whether the cluster is new, so that the node creates the initial groups
   */
  record Adoption(Membership membership, boolean createsGroups) {}

  /** The members whose data the upgrade to {@code clusterId} gives up. */
  record AbsentNodes(long clusterId, List<NodeId> nodes) {}

  private MembershipProtocol() {}

  /**
   * Returns all that the running nodes of {@code session} know of their cluster, and adds its
   * further members to the session. Nodes that still run a predecessor are ignored.
   */
  public static Membership fetchMembership(OperatorSession session) throws IOException {
    OperatorSession.Replies<NodeDescription> nodes = describeNodes(session);
    List<Membership> records =
        nodes.responses().values().stream()
            .filter(NodeDescription::running)
            .map(node -> requireNonNull(node.membership()))
            .toList();
    Set<Long> predecessorIds = new HashSet<>();
    records.forEach(record -> predecessorIds.addAll(record.predecessorIds()));
    Membership membership =
        records.stream()
            .filter(record -> !predecessorIds.contains(record.clusterId()))
            .reduce(Membership::merge)
            .orElseThrow(
                () ->
                    new IOException(
                        "no node runs as a member of a cluster" + nodes.formatFailures()));
    session.addMembers(membership);
    return membership;
  }

  /**
   * Sends {@code request} to one member after another until one accepts it. It must be repeatable.
   */
  static <Q, R> R callAnyMember(
      OperatorSession session, Collection<String> nodeNames, Operation<Q, R> operation, Q request)
      throws IOException {
    return callAnyMember(session, nodeNames, NodeDescription::reachesMajority, operation, request);
  }

  /** As above, but among the members for which {@code isEligible} holds. */
  static <Q, R> R callAnyMember(
      OperatorSession session,
      Collection<String> nodeNames,
      Predicate<NodeDescription> isEligible,
      Operation<Q, R> operation,
      Q request)
      throws IOException {
    OperatorSession.Replies<NodeDescription> nodes =
        session.callAll(nodeNames, DESCRIBE, new NoContent(), READ_TIMEOUT);
    IOException failure =
        new IOException("no node that answers reaches most members" + nodes.formatFailures());
    for (NodeDescription node :
        nodes.responses().values().stream().filter(isEligible).limit(MAX_ATTEMPT_COUNT).toList()) {
      try {
        return session.call(node.name(), operation, request, WRITE_TIMEOUT);
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }

  /** Makes the cluster use this release's newest protocol version, and returns its record. */
  public static Membership finalizeUpgrade(OperatorSession session) throws IOException {
    List<String> names =
        fetchMembership(session).members().stream()
            .filter(member -> !member.state().isRevoked())
            .map(Member::name)
            .toList();
    // A node that has just gone back to the previous release has not registered that yet.
    for (NodeDescription node :
        session
            .callAll(names, DESCRIBE, new NoContent(), READ_TIMEOUT)
            .requireAll("all members must run")
            .values()) {
      if (!node.versions().contains(NettyTransport.VERSIONS.max())) {
        throw new IOException(
            "node "
                + node.name()
                + " runs a release with the protocol versions "
                + node.versions());
      }
    }
    return callAnyMember(session, names, FINALIZE, NettyTransport.VERSIONS);
  }

  /** Asks all nodes of {@code session} for their descriptions. */
  public static OperatorSession.Replies<NodeDescription> describeNodes(OperatorSession session) {
    return session.callAll(session.listNodeNames(), DESCRIBE, new NoContent(), READ_TIMEOUT);
  }
}
