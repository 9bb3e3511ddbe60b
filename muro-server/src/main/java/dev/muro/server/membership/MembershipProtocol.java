package dev.muro.server.membership;

import dev.muro.common.Codec;
import dev.muro.common.Membership;
import dev.muro.common.NodeInfo;
import dev.muro.net.operator.Operation;
import dev.muro.net.operator.OperatorSession;
import java.time.Duration;
import java.util.List;

/** The operations with which an operator's commands inspect nodes and create a cluster. */
public final class MembershipProtocol {
  /** For a request that writes nothing. */
  public static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  /** For a request that flushes the store or commits a transaction. */
  public static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

  public static final Operation<NoContent, NodeDescription> DESCRIBE =
      new Operation<>("describe", Codec.of(NoContent.class), Codec.of(NodeDescription.class));

  static final Operation<NoContent, Origin> GET_ORIGIN =
      new Operation<>("get-origin", Codec.of(NoContent.class), Codec.of(Origin.class));

  /** Freezes an unstamped node, so that it keeps its data when other nodes start before it. */
  static final Operation<NoContent, NoContent> PREPARE_UPGRADE =
      new Operation<>("prepare-upgrade", Codec.of(NoContent.class), Codec.of(NoContent.class));

  static final Operation<Adoption, NoContent> ADOPT =
      new Operation<>("adopt", Codec.of(Adoption.class), Codec.of(NoContent.class));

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

  private MembershipProtocol() {}

  /** Asks all nodes of {@code session} for their descriptions. */
  public static OperatorSession.Replies<NodeDescription> describeNodes(OperatorSession session) {
    return session.callAll(session.listNodeNames(), DESCRIBE, new NoContent(), READ_TIMEOUT);
  }
}
