package dev.muro.raft.core;

import dev.muro.common.NodeId;
import dev.muro.raft.Configuration;
import dev.muro.raft.log.LogPosition;
import java.util.List;

/**
 * A voter's state, which its peers keep in memory so that its next process can recover from a bare
 * majority. The issuer and its <em>holders</em> are exactly a majority of {@code voters}.
 *
 * <p>The issuer ignores all other voters from the moment that it issues the token. So whatever it
 * helps to elect or commit is covered by {@code term} and {@code position}, or is on every holder.
 *
 * <p>A holder passes the token only to the first process that probes it, and every way to recover
 * probes a holder. So a process that gets it from all holders directly follows the issuer.
 *
 * @param stopped whether the issuer has stopped for good, so that the token does not expire
 */
public record RecoveryToken(
    long id, List<NodeId> voters, long term, LogPosition position, boolean stopped) {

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
