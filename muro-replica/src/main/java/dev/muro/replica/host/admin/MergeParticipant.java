package dev.muro.replica.host.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.muro.raft.Proposal;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Changed;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.replica.host.lifecycle.ReplicaSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Answers a {@link MergeCoordinator}, as a voter of both groups or as the target's leader. */
final class MergeParticipant {
  /** How long the source stays frozen for a voter that is behind. */
  static final long CATCH_UP_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

  private final NodeContext context;
  private final ReplicaSet replicas;

  MergeParticipant(NodeContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /** Succeeds once the store durably holds both groups at the generations of the merge. */
  CompletableFuture<Outcome> confirmFreeze(GroupDescriptor source) {
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    pollReplicas(source, context.getNowNanos() + CATCH_UP_TIMEOUT_NANOS, result);
    return result;
  }

  private void pollReplicas(
      GroupDescriptor source, long deadlineNanos, CompletableFuture<Outcome> result) {
    GroupDescriptor.Freeze freeze = Objects.requireNonNull(source.freeze());
    HostedReplica target = replicas.findActiveReplica(freeze.targetId());
    long targetGeneration = target == null ? -1 : target.getDescriptor().generation();
    if (targetGeneration == freeze.targetGeneration() && replicas.holdsReplica(source)) {
      context
          .loop()
          .detach(context.flusher().flush().thenRun(() -> result.complete(new Changed(source, 0))));
    } else if (targetGeneration > freeze.targetGeneration()
        || context.getNowNanos() > deadlineNanos) {
      result.complete(
          new Failed(Reason.UNAVAILABLE, context.self() + " is not ready for the merge"));
    } else {
      context.schedule(POLL_INTERVAL_NANOS, () -> pollReplicas(source, deadlineNanos, result));
    }
  }

  /** Bypasses the {@link OperationRunner}, since the source must not wait for a long change. */
  static CompletableFuture<Outcome> decideMerge(
      HostedReplica target, AdminProtocol.DecideMerge decision) {
    long generation = Objects.requireNonNull(decision.source().freeze()).targetGeneration();
    Command command =
        decision.confirmed()
            ? new Command.Merge(generation, decision.source())
            : new Command.AdvanceGeneration(generation);
    if (target.proposeCommand(command) instanceof Proposal.Accepted accepted) {
      return accepted.outcome().thenApply(_ -> new Changed(target.getDescriptor(), 0));
    }
    return CompletableFuture.completedFuture(new AdminProtocol.NotLeader(target.getLeaderHint()));
  }
}
