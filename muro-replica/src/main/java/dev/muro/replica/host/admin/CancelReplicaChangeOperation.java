package dev.muro.replica.host.admin;

import dev.muro.raft.Configuration;
import dev.muro.raft.Proposal;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.admin.AdminProtocol.Changed;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.lifecycle.HostedReplica;
import org.jspecify.annotations.Nullable;

/** Removes the learners, after a new generation has made the repetitions of their change fail. */
final class CancelReplicaChangeOperation implements GroupOperation {
  private final HostedReplica replica;
  private final long initialGeneration;
  private long proposedIndex;

  CancelReplicaChangeOperation(HostedReplica replica) {
    this.replica = replica;
    initialGeneration = replica.getDescriptor().generation();
  }

  @Override
  public @Nullable Outcome advance() {
    Configuration configuration = replica.getRaftGroup().getConfiguration();
    if (hasPendingProposal()
        || configuration.isJoint()
        || !configuration.equals(replica.getAppliedConfiguration())) {
      return null;
    }
    if (configuration.learners().isEmpty()) {
      return new Changed(replica.getDescriptor(), 0);
    }
    Proposal proposal =
        replica.getDescriptor().generation() == initialGeneration
            ? replica.proposeCommand(new Command.AdvanceGeneration(initialGeneration))
            : replica.getRaftGroup().removeLearner(configuration.learners().getFirst());
    if (proposal instanceof Proposal.Accepted accepted) {
      proposedIndex = accepted.index();
    }
    return null;
  }

  @Override
  public boolean hasPendingProposal() {
    return replica.getAppliedIndex() < proposedIndex;
  }
}
