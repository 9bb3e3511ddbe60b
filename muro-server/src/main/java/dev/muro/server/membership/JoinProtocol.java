package dev.muro.server.membership;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.NodeAddress;
import dev.muro.common.VersionRange;
import dev.muro.net.operator.Operation;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import java.util.List;

/** The operations with which a node joins a running cluster. Both are repeatable. */
final class JoinProtocol {
  static final Operation<Offer, NoContent> INVITE =
      new Operation<>("invite", Codec.of(Offer.class), Codec.of(NoContent.class));

  static final Operation<Application, Admission> JOIN =
      new Operation<>("join", Codec.of(Application.class), Codec.of(Admission.class));

  /** Lets the holder of {@code secret} add one node to {@code siteName}. */
  record Invitation(Bytes secret, String siteName) {}

  /** Makes {@code invitation} valid for {@code lifetimeSeconds} on the members' wall clocks. */
  record Offer(Invitation invitation, long lifetimeSeconds) {}

  /** The content of a token. {@code seeds} are some members that the new node can ask. */
  record Token(Invitation invitation, List<NodeConfig.Member> seeds) {}

  record Application(
      Invitation invitation,
      String name,
      NodeAddress address,
      Bytes publicKey,
      VersionRange versions) {}

  /** {@code authorityCertificate} is in PEM format, and certifies the founders. */
  record Admission(String authorityCertificate) {}

  private JoinProtocol() {}
}
