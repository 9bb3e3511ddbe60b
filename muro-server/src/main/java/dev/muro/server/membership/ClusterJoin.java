package dev.muro.server.membership;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.FileChecks;
import dev.muro.common.Member;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.NettyTransport;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.DataDirectory;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.JoinProtocol.Admission;
import dev.muro.server.membership.JoinProtocol.Application;
import dev.muro.server.membership.JoinProtocol.Invitation;
import dev.muro.server.membership.JoinProtocol.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** The caller's side of {@code cluster token} and {@code node --join}. All methods block. */
public final class ClusterJoin {
  private static final int SECRET_BYTES = 16;
  private static final int MAX_SEED_COUNT = 5;

  /** Keeps a token from starting with a hyphen, like an option. */
  private static final String TOKEN_PREFIX = "muro.";

  private ClusterJoin() {}

  /** Returns a token with which one node can join the site {@code siteName} within 24 hours. */
  public static String createToken(OperatorSession session, String siteName) throws IOException {
    return createToken(session, siteName, Duration.ofDays(1));
  }

  /** Returns a token that expires after {@code lifetime}. */
  public static String createToken(OperatorSession session, String siteName, Duration lifetime)
      throws IOException {
    Membership membership = MembershipProtocol.fetchMembership(session);
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    Invitation invitation = new Invitation(Bytes.wrap(secret), siteName);
    Set<String> answeringNames = MembershipProtocol.describeNodes(session).responses().keySet();
    MembershipProtocol.callAnyMember(
        session,
        answeringNames,
        JoinProtocol.INVITE,
        new JoinProtocol.Offer(invitation, lifetime.toSeconds()));
    List<NodeConfig.Member> seeds = new ArrayList<>();
    for (Member member :
        membership.members().stream().sorted(Comparator.comparingInt(Member::slot)).toList()) {
      NodeAddress address = member.address();
      if (member.state() == MemberState.ACTIVE
          && address != null
          && answeringNames.contains(member.name())
          && seeds.size() < MAX_SEED_COUNT) {
        seeds.add(
            new NodeConfig.Member(
                member.name(), member.siteName(), address.host(), address.port()));
      }
    }
    return TOKEN_PREFIX
        + Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(Codec.of(Token.class).encode(new Token(invitation, seeds)).unwrap());
  }

  /**
   * Makes the node of {@code config} a member, unless its directory already belongs to a cluster.
   * It creates those of the node's TLS files that are missing.
   *
   * @return {@code config}, with the token's seeds if it lists no other node, and with a verifier
   *     instead of the password
   */
  public static NodeConfig joinCluster(NodeConfig config, String encodedToken) throws IOException {
    Token token = decodeToken(encodedToken);
    if (FileChecks.exists(new DataDirectory(Path.of(config.dataDirectory())).getAnchorFile())) {
      return config;
    }
    String siteName = token.invitation().siteName();
    if (config.nodes().stream()
        .noneMatch(node -> node.name().equals(config.name()) && node.site().equals(siteName))) {
      throw new IOException(
          "the token is for site "
              + siteName
              + ", but nodes has "
              + config.name()
              + " in another site");
    }
    TlsFiles files = config.tls().toFiles();
    if (!FileChecks.exists(files.certificate()) && !FileChecks.exists(files.privateKey())) {
      ClusterCertificates.generateSelfSigned(files);
    } else if (files.isFounderCertificate()) {
      throw new IOException(
          files.certificate() + " is a founder's; a new member needs a key of its own");
    }
    NodeConfig seeded = config.nodes().size() > 1 ? config : config.withAddedNodes(token.seeds());
    OperatorSession session = new OperatorSession(seeded.mapAddresses(), config.password());
    Application application =
        new Application(
            token.invitation(),
            config.name(),
            config.resolveOwnAddress(),
            Bytes.wrap(files.readPublicKey().getEncoded()),
            NettyTransport.VERSIONS);
    List<String> peerNames =
        session.listNodeNames().stream().filter(name -> !name.equals(config.name())).toList();
    Membership membership = MembershipProtocol.fetchMembership(session);
    // After an interrupted join, this node is one of the members that the others do not reach.
    boolean isRepeated = membership.findMember(config.name()) != null;
    Admission admission =
        MembershipProtocol.callAnyMember(
            session,
            peerNames,
            node -> isRepeated ? node.running() : node.reachesMajority(),
            JoinProtocol.JOIN,
            application);
    if (!FileChecks.exists(files.caCertificate())) {
      Files.writeString(files.caCertificate(), admission.authorityCertificate());
    }
    return seeded.withVerifier(membership);
  }

  private static Token decodeToken(String encodedToken) {
    try {
      return Codec.of(Token.class)
          .decode(
              Bytes.wrap(
                  Base64.getUrlDecoder()
                      .decode(encodedToken.strip().substring(TOKEN_PREFIX.length()))));
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "the value of --join is not a token of 'muro cluster token'", e);
    }
  }
}
