package dev.muro.replica.host.admin;

import dev.muro.common.NodeId;
import dev.muro.raft.Proposal;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.admin.AdminProtocol.Changed;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Logs a new set of read lease holders. */
final class SetReadLeaseHoldersOperation implements GroupOperation {
  private final HostedReplica replica;
  private final List<NodeId> holders;
  private final long expectedGeneration;
  private long proposedIndex;

  SetReadLeaseHoldersOperation(HostedReplica replica, AdminProtocol.SetReadLeaseHolders request) {
    this.replica = replica;
    holders = request.holders().stream().distinct().toList();
    expectedGeneration = request.expectedGeneration();
  }

  @Override
  public @Nullable Outcome advance() {
    if (hasPendingProposal()) {
      return null;
    }
    GroupDescriptor descriptor = replica.getDescriptor();
    List<NodeId> current = descriptor.readLeaseHolders();
    if (current.containsAll(holders) && holders.containsAll(current)) {
      return new Changed(descriptor, 0);
    }
    Failed mismatch = GroupOperation.checkGeneration(descriptor, expectedGeneration);
    if (mismatch != null) {
      return mismatch;
    }
    if (!descriptor.voters().containsAll(holders)) {
      return new Failed(
          Reason.INVALID_REQUEST, "holders " + holders + " are not among " + descriptor.voters());
    }
    if (replica.proposeCommand(new Command.SetReadLeaseHolders(descriptor.generation(), holders))
        instanceof Proposal.Accepted accepted) {
      proposedIndex = accepted.index();
    }
    return null;
  }

  @Override
  public boolean hasPendingProposal() {
    return replica.getAppliedIndex() < proposedIndex;
  }
}
