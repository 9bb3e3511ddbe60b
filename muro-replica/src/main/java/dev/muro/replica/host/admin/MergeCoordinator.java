package dev.muro.replica.host.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Changed;
import dev.muro.replica.host.admin.AdminProtocol.Request;
import dev.muro.replica.host.admin.AdminProtocol.Response;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the freeze of a merge's source, on its leader and without a client.
 *
 * <p>The target's log alone decides. The merge happens exactly if it is the target's next change
 * after the generation that the freeze names, so any later descriptor of the target proves the
 * outcome. It is proposed only once <em>all</em> voters hold the frozen source durably: each
 * replica of the target takes the rows over from its own node, and one that cannot is unable to
 * lead. Only the placement of new key spaces exempts an unreachable minority.
 */
public final class MergeCoordinator {
  private static final long CONFIRM_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private final NodeContext context;
  private final Rpc<Request, Response> rpc;

  public MergeCoordinator(NodeContext context, Rpc<Request, Response> rpc) {
    this.context = context;
    this.rpc = rpc;
  }

  /** An {@code inherited} freeze is aborted at once, since its leader has probably failed. */
  public void finishMerge(HostedReplica leader, boolean inherited) {
    Attempt attempt = new Attempt(leader);
    if (inherited) {
      context.schedule(0, () -> attempt.requestDecision(false));
    } else {
      attempt.collectConfirmations();
    }
  }

  private final class Attempt {
    private final HostedReplica leader;
    private final long term;
    private final GroupDescriptor source;
    private final GroupDescriptor.Freeze freeze;

    Attempt(HostedReplica leader) {
      this.leader = leader;
      term = leader.getTerm();
      source = leader.getDescriptor();
      freeze = Objects.requireNonNull(source.freeze());
    }

    void collectConfirmations() {
      Request request = new AdminProtocol.ConfirmFreeze(source.groupId(), source);
      CompletableFuture<Boolean> confirmed = CompletableFuture.completedFuture(true);
      for (NodeId voter : leader.listFreezeConfirmers()) {
        confirmed =
            confirmed.thenCombine(
                rpc.call(voter, request, TrafficClass.FOREGROUND, CONFIRM_TIMEOUT_NANOS)
                    .handle(
                        (response, failure) ->
                            failure == null && response.outcome() instanceof Changed),
                Boolean::logicalAnd);
      }
      context.loop().detach(confirmed.thenAccept(this::requestDecision));
    }

    void requestDecision(boolean confirmed) {
      if (isObsolete()) {
        return;
      }
      Runnable retry = () -> context.schedule(RETRY_DELAY_NANOS, () -> requestDecision(confirmed));
      if (hasFailed()) {
        leader.proposeCommand(new Command.Unfreeze(source.generation()));
        retry.run();
        return;
      }
      Request request = new AdminProtocol.DecideMerge(freeze.targetId(), source, confirmed);
      context
          .loop()
          .onComplete(
              new LeaderCall(context, rpc, request, () -> isObsolete() || hasFailed()).start(),
              (_, _) -> {
                if (hasFailed()) {
                  requestDecision(confirmed);
                } else {
                  retry.run();
                }
              });
    }

    private boolean isObsolete() {
      return !leader.isActive()
          || !leader.isLeaderRole()
          || leader.getTerm() != term
          || leader.getDescriptor().generation() != source.generation()
          || context.directory().isMerged(source.groupId());
    }

    private boolean hasFailed() {
      GroupRoute target = context.directory().findNewestOrSuccessor(freeze.targetId());
      return target != null
          && !context.directory().isMerged(source.groupId())
          && (!target.getGroupId().equals(freeze.targetId())
              || target.descriptor().generation() > freeze.targetGeneration());
    }
  }
}
