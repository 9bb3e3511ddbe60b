package dev.muro.server.membership;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.Member;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorService;
import dev.muro.schema.store.SystemKeys;
import dev.muro.server.membership.JoinProtocol.Admission;
import dev.muro.server.membership.JoinProtocol.Application;
import dev.muro.server.membership.JoinProtocol.Invitation;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A running node's side of the {@link JoinProtocol}. The system group stores the hashes of the
 * secrets.
 */
final class JoinHandler {
  /** Names become directory names, and elements of comma-separated lists. */
  private static final Pattern NAME_PATTERN = Pattern.compile("[a-z0-9][a-z0-9_-]{0,62}");

  private static final ReadRequest TOKEN_SCAN =
      new ReadRequest.Scan(
          SystemKeys.JOIN_TOKENS, /* reverse= */ false, Membership.MAX_MEMBER_COUNT, 1 << 20);

  /** An unspent token. It is valid before the Unix time {@code expirySeconds}. */
  record StoredToken(String siteName, long expirySeconds) {
    static final Codec<StoredToken> CODEC = Codec.ofStored(StoredToken.class);
  }

  private final RunningNode node;
  private final MembershipStore store;
  private final TlsFiles tlsFiles;

  JoinHandler(RunningNode node, TlsFiles tlsFiles) {
    this.node = node;
    this.store = new MembershipStore(node);
    this.tlsFiles = tlsFiles;
  }

  void registerOperations(OperatorService operators) {
    operators.register(JoinProtocol.INVITE, this::storeInvitation);
    operators.registerForNodes(JoinProtocol.JOIN, this::admitNode);
  }

  private NoContent storeInvitation(JoinProtocol.Offer offer) {
    Invitation invitation = offer.invitation();
    store.updateMembership(
        (membership, transaction) -> {
          requireValidSiteName(membership, invitation.siteName());
          deleteExpiredTokens(transaction);
          transaction.put(
              createKey(invitation),
              StoredToken.CODEC.encode(
                  new StoredToken(
                      invitation.siteName(), getWallSeconds() + offer.lifetimeSeconds())));
          return membership;
        });
    return new NoContent();
  }

  private void deleteExpiredTokens(KvTransaction transaction) {
    for (KeyValue row :
        Futures.await(transaction.readForUpdate(List.of(TOKEN_SCAN))).getFirst().rows()) {
      if (isExpired(StoredToken.CODEC.decode(row.value()))) {
        transaction.delete(row.key());
      }
    }
  }

  private boolean isExpired(StoredToken token) {
    return getWallSeconds() >= token.expirySeconds();
  }

  private static long getWallSeconds() {
    return Instant.now().getEpochSecond();
  }

  private Admission admitNode(Application application) throws IOException {
    // A minority must not outnumber the members that it is cut off from, and then remove them.
    if (!isMember(node.topology().getMembership(), application) && !node.reachesMostMembers()) {
      throw new IOException("a node can join only while most members are reachable");
    }
    Admission admission = new Admission(Files.readString(tlsFiles.caCertificate()));
    store.updateMembership(
        (membership, transaction) -> spendToken(membership, transaction, application));
    return admission;
  }

  /** Returns whether {@code application} repeats the join of a member. */
  private static boolean isMember(Membership membership, Application application) {
    Member existing = membership.findMember(application.name());
    return existing != null
        && !existing.state().isRevoked()
        && existing.publicKey().equals(application.publicKey())
        && existing.allowsAddress(application.address());
  }

  private Membership spendToken(
      Membership membership, KvTransaction transaction, Application application) {
    if (isMember(membership, application)) {
      return membership;
    }
    String siteName = application.invitation().siteName();
    Bytes key = createKey(application.invitation());
    Bytes stored =
        Futures.await(transaction.readForUpdate(List.of(new ReadRequest.Get(key))))
            .getFirst()
            .getValue();
    StoredToken token = stored == null ? null : StoredToken.CODEC.decode(stored);
    require(
        token != null && token.siteName().equals(siteName) && !isExpired(token),
        "the token is spent, has expired, or is of another cluster");
    requireValidApplication(membership, application);
    transaction.delete(key);
    return membership.withNewMember(
        application.name(),
        siteName,
        application.address(),
        application.publicKey(),
        application.versions());
  }

  private static void requireValidApplication(Membership membership, Application application) {
    String name = application.name();
    requireValidSiteName(membership, application.invitation().siteName());
    requireValidName(name);
    require(
        application.versions().contains(membership.activeVersion()),
        "the cluster uses protocol version %d, but the node has the versions %s"
            .formatted(membership.activeVersion(), application.versions()));
    for (Member member : membership.members()) {
      require(
          !List.of(member.name(), member.siteName(), application.invitation().siteName())
              .contains(name),
          "the name " + name + " is or was in use; a new member needs a new name");
      require(
          !member.publicKey().equals(application.publicKey()),
          "the key is that of node " + member.name());
      require(
          member.state() == MemberState.REMOVED || !application.address().equals(member.address()),
          "the address " + application.address() + " is that of node " + member.name());
    }
  }

  private static void requireValidSiteName(Membership membership, String siteName) {
    requireValidName(siteName);
    require(
        membership.findMember(siteName) == null,
        "the site " + siteName + " has the name of a node");
  }

  private static void requireValidName(String name) {
    require(
        NAME_PATTERN.matcher(name).matches(),
        "the name \"" + name + "\" does not match " + NAME_PATTERN);
  }

  private static void require(boolean condition, String refusal) {
    if (!condition) {
      throw new IllegalArgumentException(refusal);
    }
  }

  private static Bytes createKey(Invitation invitation) {
    try {
      return SystemKeys.createJoinTokenKey(
          Bytes.wrap(MessageDigest.getInstance("SHA-256").digest(invitation.secret().unwrap())));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }
}
