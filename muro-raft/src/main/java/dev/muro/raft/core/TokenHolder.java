package dev.muro.raft.core;

import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.core.Message.TokenOffer;
import dev.muro.raft.core.Message.TokenReceipt;
import dev.muro.raft.core.Message.TokenRevocation;
import dev.muro.raft.core.Message.TokenRevoked;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RecoveryToken}s that this replica holds for its peers. Forgetting one is always safe.
 */
final class TokenHolder {
  private static final class PeerState {
    /** An offer must echo it. Each new state has its own, so a delayed offer revives no token. */
    final long nonce;

    @Nullable RecoveryToken heldToken;

    /** The issuer is bound for the token's lifetime from this time on. */
    long renewedNanos;

    /** The process that probed last, and the token that it gets. */
    long recoveryId;

    @Nullable RecoveryToken grantedToken;

    PeerState(long nonce) {
      this.nonce = nonce;
    }
  }

  private final RaftReplica replica;
  private final Map<NodeId, PeerState> peers = new LinkedHashMap<>();

  /** Any token that was offered under the voters for which {@link #peers} is valid. */
  private @Nullable RecoveryToken lastOffered;

  TokenHolder(RaftReplica replica) {
    this.replica = replica;
  }

  /**
   * Forgets the tokens that a change of voters voids, since an issuer could then recover without
   * probing this replica. It must run before this replica helps to commit the change.
   */
  void checkConfiguration() {
    RecoveryToken token = lastOffered;
    Configuration configuration = replica.getLog().getConfiguration();
    if (token != null && !token.matchesConfiguration(configuration)) {
      peers
          .keySet()
          .removeIf(issuer -> !token.isValidUnder(configuration, issuer, replica.getSelf()));
      lastOffered = peers.isEmpty() ? null : token;
    }
  }

  /** Forgets all tokens, since a forced recovery may have bypassed their holders. */
  void discardTokens() {
    peers.clear();
  }

  void handleOffer(NodeId issuer, TokenOffer offer) {
    RecoveryToken token = offer.token();
    if (!replica.isIntact()
        || !token.isValidUnder(replica.getLog().getConfiguration(), issuer, replica.getSelf())) {
      return;
    }
    lastOffered = token;
    PeerState peer = peers.computeIfAbsent(issuer, _ -> createState());
    TokenReceipt echo = offer.receipt();
    if (echo != null && echo.nonce() == peer.nonce) {
      peer.heldToken = token;
      peer.renewedNanos = echo.sendNanos();
    }
    replica.send(
        issuer,
        new TokenReceipt(
            token.id(), peer.nonce, replica.getNowNanos(), token.equals(peer.heldToken)));
  }

  void handleRevocation(NodeId issuer, TokenRevocation revocation) {
    peers.remove(issuer);
    replica.send(issuer, new TokenRevoked(revocation.tokenId()));
  }

  /** Returns the token for the process {@code recoveryId} of {@code issuer}, or null. */
  @Nullable RecoveryToken grantToken(NodeId issuer, long recoveryId) {
    PeerState peer = peers.get(issuer);
    if (peer == null) {
      return null;
    }
    if (peer.recoveryId != recoveryId) {
      peer = createState();
      peer.recoveryId = recoveryId;
      peer.grantedToken = findValidToken(issuer);
      peers.put(issuer, peer);
    }
    return peer.grantedToken;
  }

  @Nullable RecoveryToken findValidToken(NodeId issuer) {
    PeerState peer = peers.get(issuer);
    if (peer == null || peer.heldToken == null) {
      return null;
    }
    ReplicaContext context = replica.getContext();
    long expiryNanos = peer.renewedNanos + context.getTokenTiming().lifetimeNanos();
    return peer.heldToken.stopped()
            || context.getMonotonicUpperBoundNanos(peer.renewedNanos) < expiryNanos
        ? peer.heldToken
        : null;
  }

  private PeerState createState() {
    return new PeerState(replica.getContext().nextRandomLong());
  }
}
