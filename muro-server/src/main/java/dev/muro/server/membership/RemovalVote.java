package dev.muro.server.membership;

import dev.muro.common.Codec;
import dev.muro.common.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member's durable part in {@link RemovalAgreement}: the state of a Paxos acceptor.
 *
 * @param promisedBallot it accepts no lower one
 * @param nodes the members whose removal it has accepted with {@code acceptedBallot}
 */
record RemovalVote(long clusterId, long promisedBallot, long acceptedBallot, List<NodeId> nodes) {
  static final Codec<RemovalVote> CODEC = Codec.ofStored(RemovalVote.class);

  /** Asks for a promise if {@code nodes} is null, and otherwise for their acceptance. */
  record Proposal(long clusterId, long ballot, @Nullable List<NodeId> nodes) {
    /** Returns a proposal that no member grants, and that only reads its vote. */
    static Proposal createProbe(long clusterId) {
      return new Proposal(clusterId, 0, null);
    }
  }

  /** {@code vote} is the member's state after a proposal. */
  record Answer(boolean isGranted, RemovalVote vote) {}

  static RemovalVote createInitial(long clusterId) {
    return new RemovalVote(clusterId, 0, 0, List.of());
  }

  /** Grants only one promise for each ballot, so two commands can draw the same one. */
  Answer answerProposal(Proposal proposal) {
    long ballot = proposal.ballot();
    List<NodeId> proposedNodes = proposal.nodes();
    if (proposedNodes == null && ballot > promisedBallot) {
      return new Answer(true, new RemovalVote(clusterId, ballot, acceptedBallot, nodes));
    }
    if (proposedNodes != null && ballot >= promisedBallot) {
      return new Answer(true, new RemovalVote(clusterId, ballot, ballot, proposedNodes));
    }
    return new Answer(false, this);
  }
}
