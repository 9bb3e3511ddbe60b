package dev.muro.raft.core;

import dev.muro.common.DiskSpace;
import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.NodeHealth;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two replicas of one group. Any may be lost, duplicated or reordered. */
public sealed interface Message {

  /** A message that only the leader of {@link #term()} sends. */
  sealed interface FromLeader extends Message {
    long term();
  }

  /**
   * Entries that follow {@code previous}; without entries, a probe of the follower's log.
   *
   * @param epoch echoed by a rejection, so that the leader rewinds once per lost message
   */
  record Append(
      long term,
      long sendNanos,
      int epoch,
      LogPosition previous,
      List<Entry> entries,
      long commitIndex)
      implements FromLeader {}

  /**
   * Renews the lease.
   *
   * @param retainIndex the index above which some member still needs the log
   * @param successor the voter that campaigns first if this leader fails
   * @param timing applies until the next heartbeat
   */
  record Heartbeat(
      long term,
      long sendNanos,
      long commitIndex,
      long retainIndex,
      @Nullable NodeId successor,
      LinkTiming timing)
      implements FromLeader {}

  /** A new commit index that no append carried. It is not acknowledged. */
  record Commit(long term, long commitIndex) implements FromLeader {}

  /** The leader has stepped down, and asks the receiver to campaign at once. */
  record TimeoutNow(long term) implements FromLeader {}

  /**
   * A follower's state. Of two acknowledgements, the one with the greater {@code (echoNanos,
   * matchIndex)} is the newer, so a restarted follower's lower match index replaces its old one.
   *
   * @param echoNanos the latest {@code sendNanos} received from this leader
   * @param timing determines the lease that the sender has promised for {@code echoNanos}
   * @param matchIndex the highest durable index known to match the leader's log
   * @param appliedIndex the last applied index, or 0 while the sender is suspended
   * @param recovering whether the sender must not be counted in any quorum
   * @param diskSpace the space on the sender's disk
   * @param solicited whether it answers a heartbeat or a probe, rather than only new entries
   */
  record Acknowledgement(
      long term,
      long echoNanos,
      LinkTiming timing,
      long matchIndex,
      long appliedIndex,
      boolean recovering,
      DiskSpace diskSpace,
      LoadCapacity loadCapacity,
      NodeHealth health,
      boolean solicited)
      implements Message {}

  /**
   * The follower's log lacks an append's {@code previous} position.
   *
   * @param hint the last position that might match; {@link LogPosition#NONE} without a replica
   */
  record AppendRejected(long term, int epoch, LogPosition hint) implements Message {}

  /** The answer to a message from an earlier term. */
  record StaleTerm(long term) implements Message {}

  /**
   * Asks for a vote, or with {@code preVote} whether the receiver would grant one.
   *
   * @param releasedTerm a term whose leader is known to have given up its lease; promises to that
   *     leader and to earlier ones are void
   */
  record VoteRequest(
      long term,
      boolean preVote,
      long campaignId,
      LogPosition lastPosition,
      long releasedTerm,
      long sendNanos,
      LinkTiming timing)
      implements Message {}

  /** A granted vote or pre-vote. Refusals are not sent. */
  record VoteGranted(long campaignId, long echoNanos) implements Message {}

  /** Asks for the receiver's term and log position; see {@link Recovery}. */
  record RecoveryProbe(long recoveryId) implements Message {}

  /**
   * The answer to a probe, from any node, whether or not it holds a replica.
   *
   * @param intact whether the sender's log is known to hold all that it ever helped to commit
   * @param diskLost whether the sender started with an empty disk, and is not intact yet
   * @param leaseholder whether the sender leads with a valid lease, so that no later leader exists
   * @param grant what the receiver's previous process left with the sender
   * @param commitBound if the sender has led {@code term}, the highest index that may be committed
   *     in it or before; otherwise {@code Long.MAX_VALUE}
   * @param origin if not null, a split has created the sender's replica in its present process, and
   *     no other replica on the receiver's node has probed it since
   */
  record RecoveryReply(
      long recoveryId,
      long term,
      LogPosition lastPosition,
      Configuration configuration,
      boolean intact,
      boolean diskLost,
      boolean leaseholder,
      @Nullable TokenGrant grant,
      long commitBound,
      @Nullable SplitOrigin origin)
      implements Message {
    /** The reply of a node that has not led {@code term}. */
    public RecoveryReply(
        long recoveryId,
        long term,
        LogPosition lastPosition,
        Configuration configuration,
        boolean intact,
        boolean diskLost,
        boolean leaseholder,
        @Nullable TokenGrant grant) {
      this(
          recoveryId,
          term,
          lastPosition,
          configuration,
          intact,
          diskLost,
          leaseholder,
          grant,
          Long.MAX_VALUE,
          null);
    }
  }

  /**
   * A token that its holder passes on.
   *
   * @param mayHaveExpired whether the holder's clocks allow that. A step of its wall clock suffices
   * @param expiryUptimeNanos from the last offer
   */
  record TokenGrant(RecoveryToken token, boolean mayHaveExpired, long expiryUptimeNanos) {}

  /**
   * Asks for a receipt. If it echoes one, the receiver holds {@code token} or renews it.
   *
   * @param expiryUptimeNanos the renewal is valid at least until the sender's machine has this
   *     uptime
   */
  record TokenOffer(
      RecoveryToken token, long sendNanos, @Nullable TokenReceipt receipt, long expiryUptimeNanos)
      implements Message {}

  /** An answer for the {@link TokenIssuer}. */
  sealed interface ToIssuer extends Message {}

  /**
   * The answer to an offer.
   *
   * @param sendNanos the start of the token's lifetime, if the issuer echoes this receipt
   * @param expiryNanos on the issuer's clock. The token does not expire earlier, and no removal of
   *     the sender counts earlier
   * @param held whether the sender holds the token already
   */
  record TokenReceipt(long tokenId, long nonce, long sendNanos, long expiryNanos, boolean held)
      implements ToIssuer {}

  /** Asks a holder to forget the sender's token. */
  record TokenRevocation(long tokenId) implements Message {}

  /** The sender will never pass the token on. */
  record TokenRevoked(long tokenId) implements ToIssuer {}

  /** A request for a node's {@link TokenWitness}, which needs no replica of the group. */
  sealed interface ToWitness extends Message {}

  /**
   * Asks for a receipt. If it echoes one, the receiver holds {@code registrationId} or renews it.
   *
   * @param remainingNanos how long the token stays valid at all its holders
   */
  record WitnessOffer(long registrationId, @Nullable WitnessReceipt receipt, long remainingNanos)
      implements ToWitness {}

  /** The answer to a {@link WitnessOffer}; see {@link TokenReceipt}. */
  record WitnessReceipt(long registrationId, long nonce, long sendNanos, boolean held)
      implements ToIssuer {}

  /** Asks a witness to forget the sender's registration, and to answer {@link TokenRevoked}. */
  record WitnessRevocation(long tokenId) implements ToWitness {}

  /** Asks for the registration of the sender's previous process. */
  record WitnessProbe(long recoveryId) implements ToWitness {}

  /** The answer to a {@link WitnessProbe}, if the witness holds a registration. */
  record WitnessReply(long recoveryId, long registrationId, boolean mayHaveExpired)
      implements Message {}
}
