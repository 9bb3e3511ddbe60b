package dev.muro.raft.core;

import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.log.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A voter's state, which its peers keep in memory so that its next process can recover from a bare
 * majority. The issuer and its <em>holders</em> are exactly a majority of {@code voters}.
 *
 * <p>The issuer ignores all other voters from the moment that it issues the token. So whatever it
 * helps to elect or commit is covered by {@code term} and {@code position}, or is on every holder.
 *
 * <p>A holder passes the token only to the first process that probes it, and every way to recover
 * probes a holder. So a process that gets it from all holders directly follows the issuer. A
 * removed holder is not probed, so its tokens expire before its removal counts; see {@link
 * IsolationTimer}.
 *
 * <p>The token also binds the issuer in the groups that later splits create, which have no token of
 * their own at first.
 *
 * @param stopped whether the issuer has stopped for good, so that the token needs no renewal
 * @param appliedIndex the token covers the splits above it
 */
public record RecoveryToken(
    long id,
    List<NodeId> voters,
    long term,
    LogPosition position,
    boolean stopped,
    long appliedIndex,
    Issuer issuer,
    @Nullable Witness witness) {

  /**
   * A {@link TokenWitness} in a third site, or the issuer's own {@link dev.muro.raft.LocalWitness}.
   * A token that replaces another keeps its witness.
   *
   * <p>The token of a running issuer is redeemable only while {@code node} holds {@code
   * registrationId}.
   */
  public record Witness(NodeId node, long registrationId) {}

  /**
   * See {@link dev.muro.raft.host.MultiRaft#setHostId} and {@link dev.muro.common.Clock#getBootId}.
   */
  public record Issuer(long hostId, long bootId) {}

  /**
   * Returns whether {@code process} may succeed the issuer. Unless the issuer has stopped, it may
   * still run on another host.
   */
  boolean isRedeemableBy(Issuer process) {
    return stopped || issuer.hostId() == process.hostId();
  }

  static int computeHolderCount(List<NodeId> voters) {
    return voters.size() / 2;
  }

  /**
   * Returns whether the token that {@code holder} has of {@code issuer} is valid under {@code
   * configuration}. It outlasts the joint phase in which the third of three voters is replaced: the
   * two are then a majority of both sets, and neither can recover without probing the other.
   */
  boolean isValidUnder(Configuration configuration, NodeId issuer, NodeId holder) {
    return matchesConfiguration(configuration)
        || (voters.size() == 3
            && configuration.outgoingVoters().equals(voters)
            && configuration.voters().size() == 3
            && configuration.voters().containsAll(List.of(issuer, holder)));
  }

  boolean matchesConfiguration(Configuration configuration) {
    return !configuration.isJoint() && configuration.voters().equals(voters);
  }
}
