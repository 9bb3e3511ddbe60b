package dev.muro.replica.host.admin;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupAdmin.ReplicaChangeResult;
import dev.muro.replica.GroupAdmin.SplitResult;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.GroupStatus;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.ChangeReplicas;
import dev.muro.replica.host.admin.AdminProtocol.Changed;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.admin.AdminProtocol.Request;
import dev.muro.replica.host.admin.AdminProtocol.Response;
import dev.muro.replica.host.admin.AdminProtocol.SetReadLeaseHolders;
import dev.muro.replica.host.admin.AdminProtocol.Split;
import dev.muro.replica.host.admin.AdminProtocol.SplitDone;
import dev.muro.replica.host.admin.AdminProtocol.TransferLeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Implements {@link GroupAdmin} by calls to the groups' leaders. */
public final class AdminClient implements GroupAdmin {

  /** Calls the leader of a request's group, on the node loop. */
  interface LeaderCaller {
    CompletableFuture<Outcome> call(Request request);
  }

  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeContext context;
  private final Rpc<Request, Response> rpc;
  private final LeaderReport leaderReport;

  public AdminClient(NodeContext context, Rpc<Request, Response> rpc, LeaderReport leaderReport) {
    this.context = context;
    this.rpc = rpc;
    this.leaderReport = leaderReport;
  }

  @Override
  public CompletableFuture<SplitResult> split(
      GroupId groupId, long expectedGeneration, List<Span> spans, boolean provisional) {
    Request request = new Split(groupId, expectedGeneration, List.copyOf(spans), provisional);
    return runOnLoop(
        caller ->
            caller
                .call(request)
                .thenApply(SplitDone.class::cast)
                .thenApply(done -> new SplitResult(done.remainder(), done.newGroup())));
  }

  @Override
  public CompletableFuture<GroupDescriptor> merge(
      GroupId targetId, GroupId sourceId, List<NodeId> absentVoters) {
    Request request = new AdminProtocol.Merge(sourceId, targetId, List.copyOf(absentVoters));
    return runOnLoop(
        caller -> caller.call(request).thenApply(outcome -> ((Changed) outcome).descriptor()));
  }

  @Override
  public CompletableFuture<Void> cancelReplicaChange(GroupId groupId) {
    return runOnLoop(
        caller -> caller.call(new AdminProtocol.CancelReplicaChange(groupId)).thenRun(() -> {}));
  }

  @Override
  public CompletableFuture<ReplicaChangeResult> changeReplicas(
      GroupId groupId, long expectedGeneration, List<NodeId> voters, List<NodeId> absentVoters) {
    ChangeReplicas request =
        new ChangeReplicas(
            groupId, expectedGeneration, List.copyOf(voters), List.copyOf(absentVoters));
    return runOnLoop(
        caller -> {
          GroupRoute before = context.directory().findNewestRoute(groupId);
          boolean removesLeader = before != null && !request.voters().contains(before.leader());
          NodeId nextLeader =
              request.voters().stream()
                  .filter(voter -> !request.absentVoters().contains(voter))
                  .findFirst()
                  .orElse(context.self());
          return caller
              .call(request)
              .thenApply(Changed.class::cast)
              .thenApply(done -> new ReplicaChangeResult(done.descriptor(), done.copiedBytes()))
              .thenCompose(
                  result ->
                      removesLeader
                          // The voters have changed, so a failed transfer does not fail the call.
                          ? caller
                              .call(new TransferLeader(groupId, nextLeader))
                              .handle((_, _) -> result)
                          : CompletableFuture.completedFuture(result));
        });
  }

  @Override
  public CompletableFuture<Void> transferLeader(GroupId groupId, NodeId target) {
    return runOnLoop(caller -> caller.call(new TransferLeader(groupId, target)).thenRun(() -> {}));
  }

  @Override
  public CompletableFuture<GroupDescriptor> setReadLeaseHolders(
      GroupId groupId, long expectedGeneration, List<NodeId> holders) {
    Request request = new SetReadLeaseHolders(groupId, expectedGeneration, List.copyOf(holders));
    return runOnLoop(
        caller -> caller.call(request).thenApply(outcome -> ((Changed) outcome).descriptor()));
  }

  @Override
  public CompletableFuture<List<Long>> estimateSizes(List<Span> spans) {
    List<Span> copy = List.copyOf(spans);
    return runOnLoop(caller -> new StatisticsQuery(context, caller).estimateSizes(copy));
  }

  @Override
  public CompletableFuture<List<Bytes>> sampleKeys(Span span, int count) {
    return runOnLoop(caller -> new StatisticsQuery(context, caller).sampleKeys(span, count));
  }

  @Override
  public List<GroupStatus> getLedGroups() {
    return leaderReport.getLedGroups();
  }

  /** Asks the leader of {@code groupId} whether this node is a member. */
  public CompletableFuture<AdminProtocol.Membership> checkMembership(GroupId groupId) {
    return new LeaderCall(context, rpc, new AdminProtocol.CheckMembership(groupId), () -> false)
        .start()
        .thenApply(AdminProtocol.Membership.class::cast);
  }

  /** Merges the routes of {@code nodes}, and returns the replicas of those that answer. */
  public CompletableFuture<Map<NodeId, List<GroupDescriptor>>> fetchReplicas(
      GroupId groupId, List<NodeId> nodes) {
    Request request = new AdminProtocol.ListReplicas(groupId);
    Map<NodeId, List<GroupDescriptor>> replicasByNode = new TreeMap<>();
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (NodeId node : nodes) {
      calls.add(
          rpc.call(node, request, TrafficClass.FOREGROUND, FETCH_TIMEOUT_NANOS)
              .handle(
                  (response, failure) -> {
                    if (failure == null) {
                      context.directory().mergeRoutes(response.routes());
                      replicasByNode.put(
                          node, ((AdminProtocol.Replicas) response.outcome()).replicas());
                    }
                    return failure == null;
                  }));
    }
    return Futures.collectAll(calls).thenApply(_ -> replicasByNode);
  }

  /** Runs {@code action} on the node loop. Cancelling the result ends the action's calls. */
  private <T> CompletableFuture<T> runOnLoop(Function<LeaderCaller, CompletableFuture<T>> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    LeaderCaller caller = request -> new LeaderCall(context, rpc, request, result::isDone).start();
    context
        .environment()
        .loop()
        .execute(
            () -> {
              context
                  .loop()
                  .onComplete(
                      action.apply(caller),
                      (value, failure) -> {
                        if (failure == null) {
                          result.complete(value);
                        } else {
                          result.completeExceptionally(Futures.unwrap(failure));
                        }
                      });
            });
    return result;
  }
}
