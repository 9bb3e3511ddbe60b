package dev.muro.server.membership;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.Operation;
import dev.muro.net.operator.OperatorService;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Replaces a member's key in the member record, after which peers refuse its former one. */
public final class KeyReplacement {
  /** A node of an earlier version takes a founder with a recorded key for one that has joined. */
  private static final Operation<Request, Membership> REPLACE =
      new Operation<>("replace-key", Codec.of(Request.class), Codec.of(Membership.class));

  private static final Operation<Membership, NoContent> STORE =
      new Operation<>("store-keys", Codec.of(Membership.class), Codec.of(NoContent.class));

  private static final Operation<NoContent, Bytes> READ =
      new Operation<>("read-key", Codec.of(NoContent.class), Codec.of(Bytes.class));

  record Request(long clusterId, String nodeName, Bytes publicKey) {}

  private KeyReplacement() {}

  static void registerOperations(
      OperatorService operators, RunningNode node, NodeIdentity identity, TlsFiles files) {
    operators.register(READ, _ -> Bytes.wrap(files.readPublicKey().getEncoded()));
    operators.register(
        REPLACE,
        request -> {
          node.requireCluster(request.clusterId());

          return new MembershipStore(node)
              .updateMembership(
                  (membership, _) -> membership.withKey(request.nodeName(), request.publicKey()));
        });
    operators.register(
        STORE,
        membership -> {
          node.requireCluster(membership.clusterId());
          node.publishMembership(membership);
          identity.flush();
          return new NoContent();
        });
  }

  /** Returns whether the member record has the key in {@code certificate} for {@code nodeName}. */
  public static boolean isKeyRecorded(OperatorSession session, String nodeName, Path certificate)
      throws IOException {
    Member member = MembershipProtocol.fetchMembership(session).getAdmittedMember(nodeName);
    return member.publicKey().equals(TlsFiles.readMemberKey(certificate, member.id()));
  }

  /**
   * Returns whether the record or the node {@code nodeName}, if it answers, has the key in {@code
   * certificate}. The record lacks a founder's first key.
   */
  public static boolean isKeyInUse(OperatorSession session, String nodeName, Path certificate)
      throws IOException {
    Member member = MembershipProtocol.fetchMembership(session).getAdmittedMember(nodeName);
    Bytes key = TlsFiles.readMemberKey(certificate, member.id());
    return member.publicKey().equals(key)
        || session
            .callAll(List.of(nodeName), READ, new NoContent(), MembershipProtocol.READ_TIMEOUT)
            .responses()
            .containsValue(key);
  }

  /**
   * Makes the key in the PEM file {@code certificate} the only one of {@code nodeName}. It can be
   * repeated.
   *
   * @return the members that have not confirmed this, and accept the former key until they learn it
   */
  public static List<String> replaceKey(OperatorSession session, String nodeName, Path certificate)
      throws IOException {
    Membership current = MembershipProtocol.fetchMembership(session);
    Request request =
        new Request(
            current.clusterId(),
            nodeName,
            TlsFiles.readMemberKey(certificate, current.getAdmittedMember(nodeName).id()));
    List<String> names =
        current.members().stream()
            .filter(member -> !member.state().isRevoked())
            .map(Member::name)
            .toList();
    // After an interrupted command, the system group may need the node, which is refused.
    Membership changed =
        current.withKey(nodeName, request.publicKey()).equals(current)
            ? current
            : MembershipProtocol.callAnyMember(session, names, REPLACE, request);
    return session
        .callAll(names, STORE, changed, MembershipProtocol.READ_TIMEOUT)
        .failures()
        .keySet()
        .stream()
        .filter(name -> !name.equals(nodeName))
        .toList();
  }
}
