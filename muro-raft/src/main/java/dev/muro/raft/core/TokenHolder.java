package dev.muro.raft.core;

import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.core.Message.TokenGrant;
import dev.muro.raft.core.Message.TokenOffer;
import dev.muro.raft.core.Message.TokenReceipt;
import dev.muro.raft.core.Message.TokenRevocation;
import dev.muro.raft.core.Message.TokenRevoked;
import java.util.LinkedHashMap;
import java.util.List;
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

    long expiryUptimeNanos;

    /** {@link IsolationTimer#getExpiryCount} at the last renewal. */
    long expiryCount;

    /** The process that probed last, and the token that it gets. */
    long recoveryId;

    @Nullable TokenGrant grant;

    PeerState(long nonce) {
      this.nonce = nonce;
    }
  }

  private final RaftReplica replica;
  private final Map<NodeId, PeerState> peers = new LinkedHashMap<>();

  /** Any token that was offered under the voters for which {@link #peers} is valid. */
  private @Nullable RecoveryToken lastOffered;

  /** Null unless a token of the parent group may still cover this one. */
  private @Nullable SplitOrigin origin;

  private List<NodeId> initialVoters = List.of();
  private final Map<NodeId, Long> firstRecoveryIds = new LinkedHashMap<>();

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
    if (configuration.isJoint() || !configuration.voters().equals(initialVoters)) {
      origin = null;
    }
    if (token != null && !token.matchesConfiguration(configuration)) {
      peers
          .keySet()
          .removeIf(issuer -> !token.isValidUnder(configuration, issuer, replica.getSelf()));
      lastOffered = peers.isEmpty() ? null : token;
    }
  }

  void setOrigin(@Nullable SplitOrigin origin) {
    this.origin = origin;
    initialVoters = replica.getLog().getConfiguration().voters();
  }

  /** Returns the origin only to the first process of {@code issuer} that probes. */
  @Nullable SplitOrigin grantOrigin(NodeId issuer, long recoveryId) {
    return firstRecoveryIds.computeIfAbsent(issuer, _ -> recoveryId) == recoveryId ? origin : null;
  }

  void handleOffer(NodeId issuer, TokenOffer offer) {
    RecoveryToken token = offer.token();
    IsolationTimer isolation = replica.getContext().getIsolationTimer();
    long remainingNanos = isolation.getRemainingNanos();
    if (!replica.isIntact()
        || remainingNanos == 0
        || !token.isValidUnder(replica.getLog().getConfiguration(), issuer, replica.getSelf())) {
      return;
    }
    lastOffered = token;
    PeerState peer = peers.computeIfAbsent(issuer, _ -> createState());
    if (peer.heldToken != null && token.appliedIndex() < peer.heldToken.appliedIndex()) {
      // A delayed offer must not revive a replaced token, which covers further splits.
      peer = createState();
      peers.put(issuer, peer);
    }
    TokenReceipt echo = offer.receipt();
    if (echo != null && echo.nonce() == peer.nonce) {
      peer.heldToken = token;
      peer.renewedNanos = echo.sendNanos();
      peer.expiryUptimeNanos = offer.expiryUptimeNanos();
      peer.expiryCount = isolation.getExpiryCount();
    }
    replica.send(
        issuer,
        new TokenReceipt(
            token.id(),
            peer.nonce,
            replica.getNowNanos(),
            offer.sendNanos() + remainingNanos,
            token.equals(peer.heldToken)));
  }

  void handleRevocation(NodeId issuer, TokenRevocation revocation) {
    peers.remove(issuer);
    replica.send(issuer, new TokenRevoked(revocation.tokenId()));
  }

  /** Returns the token for the process {@code recoveryId} of {@code issuer}, or null. */
  @Nullable TokenGrant grantToken(NodeId issuer, long recoveryId) {
    PeerState peer = peers.get(issuer);
    if (peer == null) {
      return null;
    }
    if (peer.recoveryId != recoveryId) {
      TokenGrant grant =
          peer.heldToken == null
              ? null
              : new TokenGrant(
                  peer.heldToken, findValidToken(issuer) == null, peer.expiryUptimeNanos);
      peer = createState();
      peer.recoveryId = recoveryId;
      peer.grant = grant;
      peers.put(issuer, peer);
    }
    return peer.grant;
  }

  @Nullable RecoveryToken findValidToken(NodeId issuer) {
    PeerState peer = peers.get(issuer);
    if (peer == null || peer.heldToken == null) {
      return null;
    }
    ReplicaContext context = replica.getContext();
    long expiryNanos = peer.renewedNanos + context.getTokenTiming().lifetimeNanos();
    boolean bindsIssuer =
        peer.heldToken.stopped()
            || context.getMonotonicUpperBoundNanos(peer.renewedNanos) < expiryNanos;
    return bindsIssuer && !context.getIsolationTimer().mayHaveExpiredSince(peer.expiryCount)
        ? peer.heldToken
        : null;
  }

  private PeerState createState() {
    return new PeerState(replica.getContext().nextRandomLong());
  }
}
