package dev.muro.replica.host.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.NodeId;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Changed;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.lifecycle.HostedReplica;
import org.jspecify.annotations.Nullable;

/**
 * Hands over leadership. On success this node answers "not leader", and the client repeats the
 * request at the target, which confirms it.
 */
final class TransferLeaderOperation implements GroupOperation {
  private static final long CATCH_UP_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final NodeContext context;
  private final HostedReplica replica;
  private final NodeId target;
  private final long startNanos;
  private final long initialLastIndex;
  private boolean started;

  TransferLeaderOperation(NodeContext context, HostedReplica replica, NodeId target) {
    this.context = context;
    this.replica = replica;
    this.target = target;
    startNanos = context.getNowNanos();
    initialLastIndex = replica.getLastIndex();
  }

  @Override
  public @Nullable Outcome advance() {
    if (!replica.getDescriptor().voters().contains(target)) {
      return new Failed(
          Reason.INVALID_REQUEST, "target " + target + " is no voter of " + replica.getGroupId());
    }
    if (target.equals(context.self())) {
      return new Changed(replica.getDescriptor(), 0);
    }
    if (!replica.isLeader()) {
      return null;
    }
    // One attempt only, because each one blocks the group's writes.
    if (started || context.getNowNanos() - startNanos > CATCH_UP_TIMEOUT_NANOS) {
      return new Failed(Reason.UNAVAILABLE, "target " + target + " did not catch up");
    }
    // A backlog of large entries would outlast the transfer's timeout.
    started =
        replica.getAppliedIndex() >= initialLastIndex
            && replica.tryTransferLeadership(target, initialLastIndex);
    return null;
  }
}
