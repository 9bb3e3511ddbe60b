package dev.muro.raft.core;

import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.LocalWitness;
import dev.muro.raft.core.Message.TokenOffer;
import dev.muro.raft.core.Message.TokenReceipt;
import dev.muro.raft.core.Message.TokenRevocation;
import dev.muro.raft.core.Message.TokenRevoked;
import dev.muro.raft.core.Message.WitnessReceipt;
import dev.muro.raft.core.RecoveryToken.Witness;
import dev.muro.raft.log.GroupLog;
import dev.muro.raft.log.LogPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Issues this replica's {@link RecoveryToken}: while only a bare majority is reachable, and at a
 * clean stop.
 *
 * <p>Recovery needs the token from all holders, and its registration from its witness. So this
 * replica is bound by it only until one of them has confirmed its revocation, or a holder has let
 * it expire.
 */
final class TokenIssuer {
  private static final long RENEWAL_INTERVAL_NANOS = 5 * Timing.RETRY_NANOS;

  /** Long enough for the group that a split has created to issue a token of its own. */
  private static final long REPLACEMENT_DELAY_NANOS = 20 * Timing.RETRY_NANOS;

  private record Renewal(TokenReceipt receipt, long receivedNanos) {}

  private final RaftReplica replica;
  private final ReplicaContext context;
  private final GroupLog log;
  private final TokenHolder peerTokens;
  private final List<NodeId> holders = new ArrayList<>();
  private final Map<NodeId, Renewal> renewals = new LinkedHashMap<>();

  private @Nullable RecoveryToken token;

  /** The latest receipt of the token's witness. */
  private @Nullable WitnessReceipt witnessReceipt;

  /** The registration on this machine that a token at the holders may name. */
  private @Nullable Witness localWitness;

  private boolean revoking;
  private boolean stopped;
  private long nextIssueNanos = Long.MIN_VALUE;
  private long nextSendNanos;

  /** When the token of a closed replica has expired at all holders. */
  private long releaseNanos = Long.MAX_VALUE;

  /** The {@code appliedIndex} of the oldest token that all holders may still have. */
  private long boundAppliedIndex;

  /** When a new token replaces one that covers a split, which releases the split's group. */
  private long replacementNanos = Long.MAX_VALUE;

  /** Whether the token of the parent group forbids handling a node's messages. */
  private Predicate<NodeId> isIgnoredByParent = _ -> false;

  TokenIssuer(RaftReplica replica, TokenHolder peerTokens) {
    this.replica = replica;
    this.context = replica.getContext();
    this.log = replica.getLog();
    this.peerTokens = peerTokens;
  }

  /** Returns whether the token allows handling a message about elections or entries. */
  boolean admitMessage(NodeId sender, Message message) {
    if (isIgnoredByParent.test(sender)) {
      return false;
    }
    if (stopped || token == null || holders.contains(sender)) {
      return !stopped;
    }
    // A learner's responses count in no quorum, but it may campaign under a newer configuration.
    if (!token.voters().contains(sender)
        && !(message instanceof Message.FromLeader || message instanceof Message.VoteRequest)) {
      // An incoming voter's responses could commit an entry that no holder has.
      return !log.getConfiguration().isVoter(sender);
    }
    // The transport may go on reporting the sender as unreachable.
    nextIssueNanos =
        replica.getNowNanos()
            + (token.witness() == null
                ? context.getTokenTiming().outageNanos()
                : RENEWAL_INTERVAL_NANOS);
    startRevocation();
    return false;
  }

  /**
   * Extends this replica's token to {@code child}, which the entry at {@code splitIndex} created.
   */
  void bindChild(TokenIssuer child, long splitIndex) {
    if (token != null || stopped) {
      replacementNanos = replica.getNowNanos() + REPLACEMENT_DELAY_NANOS;
      child.isIgnoredByParent =
          sender -> stopped || (coversSplit(splitIndex) && !holders.contains(sender));
    }
  }

  private boolean coversSplit(long splitIndex) {
    return token != null && splitIndex > boundAppliedIndex && replica.getNowNanos() < releaseNanos;
  }

  /** Records that no input follows which could discard the token. */
  void close() {
    releaseNanos = replica.getNowNanos() + context.getTokenTiming().getBindingNanos();
  }

  boolean hasToken() {
    return token != null;
  }

  void handleTick(long nowNanos) {
    if (!stopped && token != null) {
      reviewToken(token, nowNanos);
    } else if (!stopped && nowNanos >= nextIssueNanos) {
      nextIssueNanos = nowNanos + Timing.RETRY_NANOS;
      issueDuringOutage();
    }
    if (token != null && nowNanos >= nextSendNanos) {
      sendRequests(token);
    }
  }

  private void reviewToken(RecoveryToken current, long nowNanos) {
    Witness witness = current.witness();
    if (!isValid(current)
        || !holders.containsAll(listReachablePeers())
        || (witness != null && context.getOutageNanos(witness.node()) > 0)) {
      startRevocation();
    }
    if (isLocal(witness) && revoking && tryRevokeLocally()) {
      sendRequests(current);
      discardToken();
      return;
    }
    long bindingNanos = context.getTokenTiming().getBindingNanos();
    // A node holds the token only after the echo of its receipt.
    boolean lacksReceipt =
        renewals.size() < holders.size()
            || (witness != null && !isLocal(witness) && witnessReceipt == null);
    if ((revoking && lacksReceipt)
        || renewals.values().stream()
            .anyMatch(renewal -> nowNanos - renewal.receivedNanos() >= bindingNanos)) {
      discardToken();
    } else if (!revoking
        && isLocal(witness)
        && isLongOutage(current.voters(), context.getTokenTiming().getLocalWitnessNanos())) {
      token = Objects.requireNonNullElse(createToken(null), current);
      nextSendNanos = nowNanos;
    } else if (!revoking && nowNanos >= replacementNanos) {
      replacementNanos = Long.MAX_VALUE;
      token = Objects.requireNonNullElse(createToken(witness), current);
      nextSendNanos = nowNanos;
    }
  }

  private boolean isValid(RecoveryToken current) {
    Configuration configuration = log.getConfiguration();
    return current.isRedeemableBy(context.describeIssuer())
        && holders.stream()
            .allMatch(holder -> current.isValidUnder(configuration, replica.getSelf(), holder));
  }

  private void issueDuringOutage() {
    List<NodeId> voters = log.getConfiguration().voters();
    List<NodeId> reachable = listReachablePeers();
    if (reachable.size() != RecoveryToken.computeHolderCount(voters)
        || reachable.size() + 1 >= voters.size()
        || hasExtendedPromiseOutside(reachable)) {
      return;
    }
    // Without a witness, the loss of a holder would keep a returning voter out for the token's
    // lifetime.
    Witness witness = chooseWitness();
    if (witness == null) {
      witness = tryRegisterLocally();
    }
    token =
        witness != null || isLongOutage(voters, context.getTokenTiming().outageNanos())
            ? createToken(witness)
            : null;
    if (token != null) {
      holders.addAll(reachable);
      sendRequests(token);
    } else {
      tryRevokeLocally();
    }
  }

  /** The next process probes only the holders, so no other node may count an extended promise. */
  private boolean hasExtendedPromiseOutside(List<NodeId> nodes) {
    return replica.getExtendedPromises().listLeaders().stream()
        .anyMatch(leader -> !leader.equals(replica.getSelf()) && !nodes.contains(leader));
  }

  private boolean isLocal(@Nullable Witness witness) {
    return witness != null && witness.node().equals(replica.getSelf());
  }

  private @Nullable Witness tryRegisterLocally() {
    if (!context.getLocalWitness().equals(LocalWitness.NONE)) {
      Witness witness = new Witness(replica.getSelf(), context.nextRandomLong());
      localWitness =
          context.getLocalWitness().tryRegister(witness.registrationId()) ? witness : null;
    }
    return localWitness;
  }

  private boolean tryRevokeLocally() {
    Witness registered = localWitness;
    localWitness = null;
    return registered != null && context.getLocalWitness().tryRevoke(registered.registrationId());
  }

  /** A process that has just started learns from a peer's token that the outage is long. */
  private boolean isLongOutage(List<NodeId> voters, long minOutageNanos) {
    return listReachablePeers().stream()
            .map(peerTokens::findValidToken)
            .anyMatch(held -> held != null && !held.stopped() && held.witness() == null)
        || voters.stream()
            .mapToLong(context::getOutageNanos)
            .allMatch(nanos -> nanos == 0 || nanos >= minOutageNanos);
  }

  private @Nullable Witness chooseWitness() {
    NodeId node = context.chooseWitness(listReachablePeers());
    return node == null ? null : new Witness(node, context.nextRandomLong());
  }

  private List<NodeId> getVoters() {
    return token == null ? log.getConfiguration().voters() : token.voters();
  }

  private List<NodeId> listReachablePeers() {
    List<NodeId> peers = new ArrayList<>(getVoters());
    peers.removeIf(node -> node.equals(replica.getSelf()) || context.getOutageNanos(node) > 0);
    return peers;
  }

  private @Nullable RecoveryToken createToken(@Nullable Witness witness) {
    Configuration configuration = log.getConfiguration();
    LogPosition floor = replica.getRecoveryFloor();
    if (floor == null
        || (configuration.isJoint() && token == null)
        || !configuration.isVoter(replica.getSelf())) {
      return null;
    }
    LogPosition position = floor.isAtLeast(log.getLastPosition()) ? floor : log.getLastPosition();
    if (token == null) {
      boundAppliedIndex = replica.getAppliedIndex();
    }
    return new RecoveryToken(
        context.nextRandomLong(),
        getVoters(),
        log.getTerm(),
        position,
        stopped,
        replica.getAppliedIndex(),
        context.describeIssuer(),
        witness);
  }

  /**
   * Ignores all voters from now on, and issues the final token. Its holders are those of a token
   * that still binds this replica, or else the first voters to answer.
   */
  void stopReplica() {
    if (!stopped) {
      stopped = true;
      revoking = false;
      renewals.clear();
      witnessReceipt = null;
      Witness witness =
          token == null || token.witness() == null || isLocal(token.witness())
              ? chooseWitness()
              : token.witness();
      // Holders that were chosen among other voters need not form a bare majority with this
      // replica.
      token =
          (token == null || isValid(token)) && !hasExtendedPromiseOutside(holders)
              ? createToken(witness)
              : null;
      nextSendNanos = replica.getNowNanos();
    }
  }

  boolean isStopped() {
    return stopped;
  }

  /**
   * Returns whether enough peers are reachable to hold the token, and they or its reachable witness
   * have yet to confirm it.
   */
  boolean isAwaitingHolders() {
    if (token == null) {
      return false;
    }
    int holderCount = RecoveryToken.computeHolderCount(token.voters());
    Witness witness = token.witness();
    return listReachablePeers().size() >= holderCount
        && (renewals.values().stream().filter(renewal -> renewal.receipt().held()).count()
                < holderCount
            || (witness != null && context.getOutageNanos(witness.node()) == 0 && !isRegistered()));
  }

  private boolean isRegistered() {
    return witnessReceipt != null && witnessReceipt.held();
  }

  private void sendRequests(RecoveryToken current) {
    nextSendNanos =
        replica.getNowNanos()
            + (revoking || isAwaitingHolders() ? Timing.RETRY_NANOS : RENEWAL_INTERVAL_NANOS);
    for (NodeId peer : lacksHolders(current) ? listReachablePeers() : holders) {
      replica.send(peer, revoking ? new TokenRevocation(current.id()) : createOffer(current, peer));
    }
    sendWitnessRequest(current);
  }

  private TokenOffer createOffer(RecoveryToken current, NodeId peer) {
    Renewal renewal = renewals.get(peer);
    long uptimeNanos = context.getUptimeNanos();
    long nowNanos = replica.getNowNanos();
    return renewal == null
        ? new TokenOffer(current, nowNanos, null, 0)
        : new TokenOffer(
            current, nowNanos, renewal.receipt(), uptimeNanos + computeRemainingNanos(renewal));
  }

  private long computeRemainingNanos(Renewal renewal) {
    return renewal.receipt().expiryNanos()
        - context.getMonotonicUpperBoundNanos(renewal.receivedNanos());
  }

  /**
   * The witness's receipt is echoed only once all holders have answered, since they determine the
   * expiry.
   */
  private void sendWitnessRequest(RecoveryToken current) {
    Witness witness = current.witness();
    if (witness == null || isLocal(witness)) {
      return;
    }

    long remainingNanos =
        renewals.values().stream().mapToLong(this::computeRemainingNanos).min().orElse(0);
    replica.send(
        witness.node(),
        revoking
            ? new Message.WitnessRevocation(current.id())
            : new Message.WitnessOffer(
                witness.registrationId(),
                hasAllReceipts(current) ? witnessReceipt : null,
                remainingNanos));
  }

  private boolean hasAllReceipts(RecoveryToken current) {
    return renewals.size() == RecoveryToken.computeHolderCount(current.voters());
  }

  private boolean lacksHolders(RecoveryToken current) {
    return holders.size() < RecoveryToken.computeHolderCount(current.voters());
  }

  void handleAnswer(NodeId sender, Message.ToIssuer answer) {
    RecoveryToken current = token;
    if (current == null) {
      return;
    }
    switch (answer) {
      case TokenReceipt receipt -> handleReceipt(current, sender, receipt);
      case WitnessReceipt receipt -> handleWitnessReceipt(current, sender, receipt);
      case TokenRevoked(long tokenId) -> {
        if (tokenId == current.id()) {
          discardToken();
        }
      }
    }
  }

  private void handleReceipt(RecoveryToken current, NodeId sender, TokenReceipt receipt) {
    if (current.id() != receipt.tokenId() || revoking) {
      return;
    }
    if (lacksHolders(current) && !holders.contains(sender)) {
      holders.add(sender);
    }
    if (holders.contains(sender)) {
      renewals.put(sender, new Renewal(receipt, replica.getNowNanos()));
      if (receipt.held()) {
        // A replaced token now lacks a holder, so no process can redeem it.
        boundAppliedIndex = current.appliedIndex();
      } else {
        replica.send(sender, createOffer(current, sender));
        sendWitnessRequest(current);
      }
    }
  }

  private void handleWitnessReceipt(RecoveryToken current, NodeId sender, WitnessReceipt receipt) {
    if (!revoking && new Witness(sender, receipt.registrationId()).equals(current.witness())) {
      witnessReceipt = receipt;
      if (!receipt.held() && hasAllReceipts(current)) {
        sendWitnessRequest(current);
      }
    }
  }

  private void startRevocation() {
    if (!revoking) {
      revoking = true;
      nextSendNanos = replica.getNowNanos();
    }
  }

  private void discardToken() {
    token = null;
    witnessReceipt = null;
    revoking = false;
    holders.clear();
    renewals.clear();
  }
}
