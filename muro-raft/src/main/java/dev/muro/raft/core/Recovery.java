package dev.muro.raft.core;

import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.core.Message.RecoveryProbe;
import dev.muro.raft.core.Message.RecoveryReply;
import dev.muro.raft.core.Message.WitnessReply;
import dev.muro.raft.log.GroupLog;
import dev.muro.raft.log.LogPosition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Learns from the other voters what this replica may have promised before its disk was rolled back
 * or wiped. An old disk looks like a good one, so this follows every restart.
 *
 * <ol>
 *   <li>Wait until every vote and acknowledgement of the previous process has expired. Whatever
 *       they elected or committed is then stored on the rest of that quorum. The other voters
 *       enforce the longer wait for {@link ExtendedPromises}.
 *   <li>Probe the voters until the replies intersect every such quorum in an intact log: enough
 *       intact voters, or else all voters, since fewer than half of the disks are bad. That holds
 *       only for the current voters, so in that case the nodes outside the group are asked whether
 *       it has moved, and any voters that they name must answer too. A removed node counts as
 *       having answered with a lost disk. A bare majority suffices if the previous process left a
 *       {@link RecoveryToken}, and a leaseholder makes up for voters that are not intact. If most
 *       of the disks are known to be lost, all voters do not suffice, and an operator must decide.
 *   <li>Adopt their highest term, and take their highest log position as the <em>floor</em>. The
 *       replica now counts in quorums, and votes only for logs at or above the floor.
 *   <li>Once its own log reaches the floor, the replica is intact and may campaign.
 * </ol>
 */
final class Recovery {

  private static final long NEVER = Long.MAX_VALUE;

  /** A voter that has answered no probe for this long is taken to be down. */
  private static final long SILENCE_TIMEOUT_NANOS = 10 * Timing.RETRY_NANOS;

  private final RaftReplica replica;
  private final GroupLog log;
  private final long recoveryId;
  private final Map<NodeId, RecoveryReply> replies = new LinkedHashMap<>();
  private final Map<NodeId, Long> replyNanos = new LinkedHashMap<>();
  private final Map<NodeId, WitnessReply> witnessReplies = new LinkedHashMap<>();

  private List<NodeId> newerVoters = List.of();
  private long nextProbeNanos;

  /** When the first probe was sent. */
  private long probingSinceNanos = NEVER;

  private boolean intact;

  /** At or above every position that was committed before the first probe; null until known. */
  private @Nullable LogPosition floor;

  /** No higher index was committed before the first probe. It can be below the floor. */
  private long commitBound = Long.MAX_VALUE;

  /** The token that ended this recovery, and the nodes that passed it on. */
  private @Nullable RecoveryToken redeemedToken;

  private List<NodeId> tokenHolders = List.of();

  Recovery(RaftReplica replica, long firstProbeNanos) {
    this.replica = replica;
    this.log = replica.getLog();
    this.recoveryId = replica.getContext().nextRandomLong();
    this.nextProbeNanos = firstProbeNanos;
  }

  long getRecoveryId() {
    return recoveryId;
  }

  /** Skips recovery, for a group that this node cannot have held before. */
  void skip() {
    floor = LogPosition.NONE;
  }

  /**
   * Returns the other voters that are silent or lack a replica, or none once this replica is
   * intact.
   */
  List<NodeId> getSilentVoters(long nowNanos) {
    if (isIntact() || probingSinceNanos == NEVER) {
      return List.of();
    }
    return listProbedVoters().stream()
        .filter(voter -> isSilent(voter, nowNanos) || lacksReplica(voter))
        .toList();
  }

  boolean isDiskLost() {
    return replica.getContext().isDiskLost() && !isIntact();
  }

  /** Returns the voters with lost disks, if they form a majority together with the silent ones. */
  List<NodeId> getLostVoters() {
    if (isIntact()) {
      return List.of();
    }
    Configuration configuration = findLatestConfiguration();
    long nowNanos = replica.getNowNanos();
    Predicate<NodeId> isLostOrSilent =
        voter ->
            hasLostDisk(voter)
                || (!voter.equals(replica.getSelf())
                    && (!replies.containsKey(voter) || isSilent(voter, nowNanos)));
    return isMajority(configuration.voters(), isLostOrSilent)
            || isMajority(configuration.outgoingVoters(), isLostOrSilent)
        ? configuration.getAllVoters().stream().filter(this::hasLostDisk).toList()
        : List.of();
  }

  private boolean hasLostDisk(NodeId voter) {
    RecoveryReply reply = replies.get(voter);
    return voter.equals(replica.getSelf())
        ? isDiskLost()
        : isRemoved(voter) || (reply != null && reply.diskLost());
  }

  private boolean isRemoved(NodeId node) {
    return replica.getContext().isRemoved(node);
  }

  private static boolean isMajority(List<NodeId> voters, Predicate<NodeId> condition) {
    return 2 * voters.stream().filter(condition).count() > voters.size();
  }

  private List<NodeId> listProbedVoters() {
    return Stream.concat(findLatestConfiguration().getAllVoters().stream(), newerVoters.stream())
        .distinct()
        .filter(voter -> !voter.equals(replica.getSelf()) && !isRemoved(voter))
        .toList();
  }

  private boolean isSilent(NodeId node, long nowNanos) {
    return nowNanos - replyNanos.getOrDefault(node, probingSinceNanos) > SILENCE_TIMEOUT_NANOS;
  }

  /** Returns whether the entry at {@code index} may have been committed before the first probe. */
  boolean mayHaveCommittedBefore(long index) {
    return floor == null || index <= Math.min(floor.index(), commitBound);
  }

  @Nullable LogPosition getFloor() {
    return floor;
  }

  boolean isIntact() {
    // Latched, because a later leader may truncate an uncommitted floor away.
    intact = intact || (floor != null && log.getLastPosition().isAtLeast(floor));
    return intact;
  }

  void handleTick(long nowNanos) {
    if (isIntact() || nowNanos < nextProbeNanos) {
      return;
    }
    nextProbeNanos = nowNanos + Timing.RETRY_NANOS;
    probingSinceNanos = Math.min(probingSinceNanos, nowNanos);

    listProbedVoters().forEach(voter -> replica.send(voter, new RecoveryProbe(recoveryId)));
    updateFloor();
  }

  void handleReply(NodeId sender, RecoveryReply reply) {
    if (reply.recoveryId() == recoveryId && !isIntact()) {
      replies.put(sender, reply);
      replyNanos.put(sender, replica.getNowNanos());
      RecoveryToken.Witness witness =
          reply.grant() == null ? null : reply.grant().token().witness();
      if (witness != null && !witness.node().equals(replica.getSelf())) {
        replica.send(witness.node(), new Message.WitnessProbe(recoveryId));
      } else if (witness != null
          && replica.getContext().getLocalWitness().isRegistered(witness.registrationId())) {
        witnessReplies.put(
            witness.node(),
            new WitnessReply(recoveryId, witness.registrationId(), /* mayHaveExpired= */ true));
      }
      updateFloor();
    }
  }

  /** The next probe of the holders uses it. */
  void handleWitnessReply(NodeId sender, WitnessReply reply) {
    if (reply.recoveryId() == recoveryId) {
      witnessReplies.put(sender, reply);
    }
  }

  private void updateFloor() {
    // No remaining log may ever reach the position of a removed node.
    replies.keySet().removeIf(this::isRemoved);
    Configuration configuration = findLatestConfiguration();
    boolean covered =
        isCovered(configuration.voters()) && isCovered(configuration.outgoingVoters());
    RecoveryToken token = covered ? null : findToken(configuration);
    if (!covered && token == null && !isCoveredByParentToken(configuration)) {
      return;
    }
    long term = log.getTerm();
    LogPosition highest = log.getLastPosition();
    for (Map.Entry<NodeId, RecoveryReply> entry : replies.entrySet()) {
      RecoveryReply reply = entry.getValue();
      term = Math.max(term, reply.term());
      if (configuration.isVoter(entry.getKey()) && reply.lastPosition().isAtLeast(highest)) {
        highest = reply.lastPosition();
      }
    }
    if (token != null) {
      term = Math.max(term, token.term());
      highest = highest.isAtLeast(token.position()) ? highest : token.position();
      redeemedToken = token;
      tokenHolders = listHolders(token);
      for (RecoveryReply reply : replies.values()) {
        // A later leader would have needed the vote of a holder, or one that the token covers.
        if (token.equals(findRedeemableToken(reply)) && reply.term() == term) {
          commitBound = Math.min(commitBound, reply.commitBound());
        }
      }
    }

    boolean adoptsTerm = floor == null;
    // Each computed floor is safe. Taking the lowest avoids waiting for uncommitted entries that
    // their only holder has lost since.
    if (floor == null || floor.isAtLeast(highest)) {
      floor = highest;
    }
    if (adoptsTerm) {
      replica.finishRecovery(term);
    }
  }

  /** Returns the token that all of its holders have passed to this process, or null. */
  private @Nullable RecoveryToken findToken(Configuration configuration) {
    for (Map.Entry<NodeId, RecoveryReply> entry : replies.entrySet()) {
      RecoveryToken token = findRedeemableToken(entry.getValue());
      if (token != null
          && token.isValidUnder(configuration, replica.getSelf(), entry.getKey())
          && listHolders(token).size() == RecoveryToken.computeHolderCount(token.voters())) {
        return token;
      }
    }
    return null;
  }

  private List<NodeId> listHolders(RecoveryToken token) {
    return replies.entrySet().stream()
        .filter(entry -> token.equals(findRedeemableToken(entry.getValue())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * The clocks of the holder, of the witness or of this machine must show that the token has not
   * expired.
   */
  private @Nullable RecoveryToken findRedeemableToken(RecoveryReply reply) {
    Message.TokenGrant grant = reply.grant();
    RecoveryToken.Issuer self = replica.getContext().describeIssuer();
    if (grant == null || !grant.token().isRedeemableBy(self)) {
      return null;
    }
    RecoveryToken.Witness witness = grant.token().witness();
    WitnessReply registration = witness == null ? null : findRegistration(witness);
    // A stopped issuer revokes nothing.
    if (witness != null && registration == null && !grant.token().stopped()) {
      return null;
    }
    boolean binding =
        !grant.mayHaveExpired()
            || (registration != null && !registration.mayHaveExpired())
            || (grant.token().issuer().bootId() == self.bootId()
                && replica.getContext().getUptimeNanos() < grant.expiryUptimeNanos());
    return binding ? grant.token() : null;
  }

  private @Nullable WitnessReply findRegistration(RecoveryToken.Witness witness) {
    WitnessReply reply = witnessReplies.get(witness.node());
    return reply != null && reply.registrationId() == witness.registrationId() ? reply : null;
  }

  /**
   * Returns whether this group is younger than the token that its parent has redeemed. The previous
   * process has then worked only with that token's holders, whose replies include all it has done.
   */
  private boolean isCoveredByParentToken(Configuration configuration) {
    SplitOrigin origin =
        replies.values().stream()
            .map(RecoveryReply::origin)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    RaftReplica parent =
        origin == null ? null : replica.getContext().findReplica(origin.parentId());
    if (origin == null || parent == null) {
      return false;
    }
    RecoveryToken token = parent.getRecovery().redeemedToken;
    return token != null
        && origin.splitIndex() > token.appliedIndex()
        && token.matchesConfiguration(configuration)
        && parent.getRecovery().tokenHolders.stream()
            .map(replies::get)
            .allMatch(
                reply ->
                    reply != null
                        && origin.equals(reply.origin())
                        && token.matchesConfiguration(reply.configuration()));
  }

  /** Returns the configuration of the most up-to-date log, since the local one may be obsolete. */
  private Configuration findLatestConfiguration() {
    LogPosition highest = log.getLastPosition();
    Configuration configuration = log.getConfiguration();
    for (RecoveryReply reply : replies.values()) {
      if (!highest.isAtLeast(reply.lastPosition())) {
        highest = reply.lastPosition();
        configuration = reply.configuration();
      }
    }
    return configuration;
  }

  /**
   * Returns whether {@code voter} has answered without a log, and must get a replica before it
   * counts. It may have left the group and lost its tombstone, which only the replica layer can
   * rule out. A voter that a running change adds is exempt, since only a leader would send it a
   * replica.
   */
  private boolean lacksReplica(NodeId voter) {
    RecoveryReply reply = replies.get(voter);
    if (reply == null || reply.lastPosition().index() > 0) {
      return false;
    }
    Configuration applied = log.getConfigurationAt(replica.getAppliedIndex());
    return (applied.isJoint() ? applied.outgoingVoters() : applied.voters()).contains(voter);
  }

  private boolean isCovered(List<NodeId> voters) {
    int intactCount = 0;
    int replyCount = 0;
    boolean hasLeaseholder = false;
    boolean allReplied = true;
    for (NodeId voter : voters) {
      RecoveryReply reply = replies.get(voter);
      if (isRemoved(voter)) {
        replyCount++;
      } else if (reply == null || lacksReplica(voter)) {
        allReplied &= voter.equals(replica.getSelf());
      } else {
        replyCount++;
        intactCount += reply.intact() ? 1 : 0;
        hasLeaseholder |= reply.leaseholder();
      }
    }
    int majority = voters.size() / 2 + 1;
    // A leaseholder has every commit. The other replies ensure that an earlier token is spent.
    return voters.isEmpty()
        || (hasLeaseholder ? replyCount : intactCount) + majority > voters.size()
        || (allReplied
            && !isMajority(voters, this::hasLostDisk)
            && haveNewerVotersReplied(voters)
            && (voters.stream().noneMatch(this::isRemoved) || hasKnownLeaderTerm()));
  }

  /**
   * Without the last leader's term, the remaining disks include an old one, and a removal has made
   * it one too many.
   */
  private boolean hasKnownLeaderTerm() {
    long leaderTerm = replica.getContext().getKnownLeaderTerm();
    return log.getTerm() >= leaderTerm
        || replies.values().stream().anyMatch(reply -> reply.term() >= leaderTerm);
  }

  /** Their replies replace an obsolete configuration; see {@link #findLatestConfiguration}. */
  private boolean haveNewerVotersReplied(List<NodeId> voters) {
    List<NodeId> found = replica.getContext().findNewerVoters(voters);
    if (found == null) {
      return false;
    }
    newerVoters = found;
    return found.stream()
        .allMatch(
            voter ->
                voter.equals(replica.getSelf()) || isRemoved(voter) || replies.containsKey(voter));
  }
}
