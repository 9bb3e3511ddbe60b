package dev.muro.replica.host.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.raft.Proposal;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.ReplicaStateMachine;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Drains spans on a leader and then proposes the entry that takes them away, within one term. */
public final class SpanDrain {
  /** Writes to the spans wait meanwhile, so a drain that is stuck must end soon. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final NodeContext context;
  private final HostedReplica replica;
  private final long term;
  private @Nullable ReplicaStateMachine drainingMachine;
  private @Nullable Failed refusal;
  private long startNanos;
  private boolean proposed;
  private boolean closed;

  public SpanDrain(NodeContext context, HostedReplica replica) {
    this.context = context;
    this.replica = replica;
    term = replica.getTerm();
  }

  /** Drains {@code spans}, calls {@code propose}, and ends the drain with that entry's outcome. */
  public void start(List<Span> spans, Supplier<Proposal> propose) {
    drainingMachine = replica.getStateMachine();
    startNanos = context.getNowNanos();
    context
        .loop()
        .onComplete(
            drainingMachine.drainForSplit(spans),
            (_, failure) -> {
              if (failure == null) {
                proposeEntry(propose);
              } else {
                // The group is committing a large transaction, or has lost its leader.
                refusal =
                    new Failed(
                        Reason.UNAVAILABLE, String.valueOf(Futures.unwrap(failure).getMessage()));
              }
            });
  }

  private void proposeEntry(Supplier<Proposal> propose) {
    if (!closed
        && replica.isLeader()
        && replica.getTerm() == term
        && propose.get() instanceof Proposal.Accepted accepted) {
      proposed = true;
      context
          .loop()
          .detach(
              accepted
                  .outcome()
                  .thenRun(
                      () -> {
                        proposed = false;
                        endDrain();
                      }));
    }
  }

  public boolean isRunning() {
    return drainingMachine != null;
  }

  public boolean hasPendingProposal() {
    return proposed;
  }

  /** Returns a failure if the running drain was refused or has taken too long. */
  public @Nullable Failed checkTimeout() {
    return !proposed && context.getNowNanos() - startNanos > TIMEOUT_NANOS
        ? new Failed(Reason.UNAVAILABLE, "the drain of " + replica.getGroupId() + " timed out")
        : refusal;
  }

  public void close() {
    closed = true;
    // While the entry is in the log, no write to the spans may be appended behind it.
    if (!proposed) {
      endDrain();
    }
  }

  private void endDrain() {
    ReplicaStateMachine machine = drainingMachine;
    drainingMachine = null;
    if (machine != null && replica.isActive() && machine.equals(replica.getStateMachine())) {
      machine.endSplitDrain();
    }
  }
}
