package dev.muro.server.membership;

import dev.muro.common.NodeId;
import dev.muro.server.membership.RemovalVote.Answer;
import dev.muro.server.membership.RemovalVote.Proposal;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Orders the removals of members without a replica group. Most members store the set of nodes that
 * may be revoked, as a register that changes by Paxos. A revocation spreads from any one member and
 * is final, so it must follow this agreement.
 *
 * @param quorum a majority of the members
 */
record RemovalAgreement(long clusterId, Channel channel, int quorum) {
  /** Sends a proposal to the members, and returns the answers of a quorum. */
  @FunctionalInterface
  interface Channel {
    Collection<Answer> sendProposal(Proposal proposal) throws IOException;
  }

  /** Throws to refuse a removal that would follow those of {@code earlierNodes}. */
  @FunctionalInterface
  interface Check {
    void checkRemoval(List<NodeId> earlierNodes) throws IOException, InterruptedException;
  }

  /**
   * Adds {@code targets} to the set, if {@code check} passes and the set does not change meanwhile.
   *
   * @return false if another command has interfered, so that the call should be repeated
   */
  boolean tryAddNodes(List<NodeId> targets, Check check) throws IOException, InterruptedException {

    long ballot =
        1
            + channel.sendProposal(Proposal.createProbe(clusterId)).stream()
                .mapToLong(answer -> answer.vote().promisedBallot())
                .max()
                .orElse(0);
    List<RemovalVote> promises = collectGrants(new Proposal(clusterId, ballot, null));
    if (promises.size() < quorum) {
      return false;
    }
    List<NodeId> earlierNodes =
        promises.stream()
            .max(Comparator.comparingLong(RemovalVote::acceptedBallot))
            .map(RemovalVote::nodes)
            .orElse(List.of());
    check.checkRemoval(earlierNodes);
    List<NodeId> nodes = Stream.concat(earlierNodes.stream(), targets.stream()).distinct().toList();
    return collectGrants(new Proposal(clusterId, ballot, nodes)).size() >= quorum;
  }

  private List<RemovalVote> collectGrants(Proposal proposal) throws IOException {
    return channel.sendProposal(proposal).stream()
        .filter(Answer::isGranted)
        .map(Answer::vote)
        .toList();
  }
}
