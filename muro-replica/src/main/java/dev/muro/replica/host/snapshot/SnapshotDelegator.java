package dev.muro.replica.host.snapshot;

import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.raft.FollowerStatus;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Delegate;
import dev.muro.replica.host.snapshot.SnapshotProtocol.DelegationProgress;
import dev.muro.replica.host.snapshot.SnapshotProtocol.DelegationState;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Request;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Has a learner's snapshot sent by the voter that is nearest to it and has the fewest transfers.
 *
 * <p>Applied state is committed, so any replica may send it. The leader keeps its log from its own
 * applied index on, so the sender must have reached that index.
 */
public final class SnapshotDelegator {
  /** A follower that answers later is too busy to be worth waiting for. */
  private static final long ESTIMATE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The leader serves the group's clients, so a follower at this multiple of its cost is as good.
   */
  private static final double LEADER_COST_FACTOR = 1.25;

  private record Candidate(NodeId node, double costNanos) {}

  private record Attempt(
      NodeId follower,
      Delegate request,
      HostedReplica replica,
      long startNanos,
      CompletableFuture<Boolean> succeeded) {}

  private final NodeContext context;
  private final Rpc<Request, Response> rpc;
  private final SnapshotSender sender;
  private final SnapshotDelegate localDelegate;

  public SnapshotDelegator(
      NodeContext context,
      Rpc<Request, Response> rpc,
      SnapshotSender sender,
      SnapshotDelegate localDelegate) {
    this.context = context;
    this.rpc = rpc;
    this.sender = sender;
    this.localDelegate = localDelegate;
  }

  /**
   * Brings a snapshot of the leader {@code replica} to {@code destination}. If a follower fails to,
   * the leader resumes the transfer. The result is whether it succeeded.
   */
  public CompletableFuture<Boolean> deliverSnapshot(HostedReplica replica, NodeId destination) {
    Delegate request =
        new Delegate(
            context.environment().random().nextLong(),
            replica.getGroupId(),
            destination,
            replica.getAppliedIndex());
    return chooseSender(replica, destination)
        .thenCompose(
            node -> {
              if (node.equals(context.self())) {
                return CompletableFuture.completedFuture(false);
              }
              Attempt attempt =
                  new Attempt(
                      node, request, replica, context.getNowNanos(), new CompletableFuture<>());
              pollFollower(attempt, 0);
              return attempt.succeeded();
            })
        .thenCompose(
            succeeded ->
                succeeded || !isNeeded(replica, destination)
                    ? CompletableFuture.completedFuture(succeeded)
                    : sender.send(replica, destination, replica::isLeaderRole));
  }

  private CompletableFuture<NodeId> chooseSender(HostedReplica replica, NodeId destination) {
    List<CompletableFuture<Candidate>> candidates = new ArrayList<>();
    if (isNeeded(replica, destination)
        && !replica.getRaftGroup().getConfiguration().isVoter(destination)) {
      for (FollowerStatus follower : replica.getRaftGroup().getFollowers()) {
        if (follower.caughtUp()) {
          candidates.add(
              rpc.call(
                      follower.node(),
                      new SnapshotProtocol.EstimateSendCost(destination),
                      TrafficClass.FOREGROUND,
                      ESTIMATE_TIMEOUT_NANOS)
                  .handle(
                      (response, _) ->
                          new Candidate(
                              follower.node(),
                              response instanceof SnapshotProtocol.SendCost cost
                                  ? (double) cost.nanos()
                                  : Double.POSITIVE_INFINITY)));
        }
      }
    }
    return Futures.collectAll(candidates)
        .thenApply(
            followers -> {
              double ownCostNanos =
                  Math.min(
                      LEADER_COST_FACTOR * localDelegate.estimateCostNanos(destination),
                      (double) Long.MAX_VALUE);
              return followers.stream()
                  .filter(follower -> follower.costNanos() < ownCostNanos)
                  .min(Comparator.comparingDouble(Candidate::costNanos))
                  .map(Candidate::node)
                  .orElse(context.self());
            });
  }

  private void pollFollower(Attempt attempt, long countedBytes) {
    context
        .loop()
        .onComplete(
            rpc.call(
                attempt.follower(), attempt.request(), TrafficClass.FOREGROUND, POLL_TIMEOUT_NANOS),
            (response, _) -> {
              if (response instanceof DelegationProgress progress) {
                sender.addSentBytes(
                    attempt.request().groupId(), Math.max(0, progress.sentBytes() - countedBytes));
                handleProgress(attempt, progress);
              } else {
                attempt.succeeded().complete(false);
              }
            });
  }

  private void handleProgress(Attempt attempt, DelegationProgress progress) {
    boolean isRunning =
        progress.state() == DelegationState.SENDING
            || (progress.state() == DelegationState.WAITING
                && context.getNowNanos() - attempt.startNanos() < START_TIMEOUT_NANOS);
    if (isRunning && isNeeded(attempt.replica(), attempt.request().destination())) {
      context.schedule(POLL_INTERVAL_NANOS, () -> pollFollower(attempt, progress.sentBytes()));
    } else {
      attempt.succeeded().complete(progress.state() == DelegationState.SUCCEEDED);
    }
  }

  private static boolean isNeeded(HostedReplica replica, NodeId destination) {
    return replica.isActive()
        && replica.isLeaderRole()
        && replica.getRaftGroup().getConfiguration().isMember(destination);
  }
}
