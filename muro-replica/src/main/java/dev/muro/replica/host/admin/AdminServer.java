package dev.muro.replica.host.admin;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Bootstrap;
import dev.muro.replica.host.admin.AdminProtocol.CancelReplicaChange;
import dev.muro.replica.host.admin.AdminProtocol.ChangeReplicas;
import dev.muro.replica.host.admin.AdminProtocol.Changed;
import dev.muro.replica.host.admin.AdminProtocol.CheckMembership;
import dev.muro.replica.host.admin.AdminProtocol.ConfirmFreeze;
import dev.muro.replica.host.admin.AdminProtocol.DecideMerge;
import dev.muro.replica.host.admin.AdminProtocol.EstimateSizes;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.Keys;
import dev.muro.replica.host.admin.AdminProtocol.ListReplicas;
import dev.muro.replica.host.admin.AdminProtocol.Membership;
import dev.muro.replica.host.admin.AdminProtocol.Merge;
import dev.muro.replica.host.admin.AdminProtocol.NotLeader;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.admin.AdminProtocol.Request;
import dev.muro.replica.host.admin.AdminProtocol.Response;
import dev.muro.replica.host.admin.AdminProtocol.SampleKeys;
import dev.muro.replica.host.admin.AdminProtocol.SetReadLeaseHolders;
import dev.muro.replica.host.admin.AdminProtocol.Sizes;
import dev.muro.replica.host.admin.AdminProtocol.Split;
import dev.muro.replica.host.admin.AdminProtocol.TransferLeader;
import dev.muro.replica.host.lifecycle.CatchUpTracker;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.replica.host.lifecycle.InitialLayout;
import dev.muro.replica.host.lifecycle.ReplicaSet;
import dev.muro.replica.host.snapshot.SnapshotSender;
import dev.muro.storage.Store;
import dev.muro.storage.mvcc.SpanStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers administrative requests for the groups that this node leads. */
public final class AdminServer {
  private final NodeContext context;
  private final PolledReads polledReads;
  private final ReplicaSet replicas;
  private final OperationRunner operations;
  private final SnapshotSender snapshotSender;
  private final MergeParticipant merges;
  private final CatchUpTracker catchUp;

  public AdminServer(
      NodeContext context,
      ReplicaSet replicas,
      OperationRunner operations,
      SnapshotSender snapshotSender,
      CatchUpTracker catchUp) {
    this.catchUp = catchUp;
    this.context = context;
    polledReads = new PolledReads(context.loop());
    this.replicas = replicas;
    this.operations = operations;
    this.snapshotSender = snapshotSender;
    merges = new MergeParticipant(context, replicas);
  }

  public CompletableFuture<Response> handleRequest(NodeId source, Request request) {
    return dispatch(source, request)
        .thenApply(outcome -> new Response(outcome, collectRoutes(request)));
  }

  private CompletableFuture<Outcome> dispatch(NodeId source, Request request) {
    Store store = context.store();
    GroupId groupId = request.groupId();
    return switch (request) {
      case Bootstrap _ -> bootstrapGroup(groupId);
      case AdminProtocol.WriteVoterRecords write ->
          runOnLeader(groupId, leader -> VoterRecordStore.proposeRecords(leader, write.records()));
      case AdminProtocol.ReadVoterRecords read ->
          runOnLeader(
              groupId,
              _ ->
                  CompletableFuture.completedFuture(
                      VoterRecordStore.readRecords(context, read.groupIds())));
      case AdminProtocol.WriteSystemRecord write ->
          VoterRecordStore.writeSystemRecord(context, write.record());
      case AdminProtocol.ReadSystemRecord _ ->
          CompletableFuture.completedFuture(VoterRecordStore.readSystemRecord(context));
      case Split split ->
          pollOperation(request, replica -> new SplitOperation(context, replica, split));
      case ChangeReplicas change ->
          pollOperation(
              request,
              replica ->
                  new ChangeReplicasOperation(
                      context, replica, change, () -> snapshotSender.getSentBytes(groupId)));
      case CancelReplicaChange _ -> pollOperation(request, CancelReplicaChangeOperation::new);
      case Merge merge ->
          pollOperation(request, replica -> new MergeOperation(context, replica, merge));
      case ConfirmFreeze confirm -> merges.confirmFreeze(confirm.source());
      case DecideMerge decision ->
          runOnLeader(groupId, replica -> MergeParticipant.decideMerge(replica, decision));
      case TransferLeader transfer ->
          pollOperation(
              request, replica -> new TransferLeaderOperation(context, replica, transfer.target()));
      case SetReadLeaseHolders change ->
          pollOperation(request, replica -> new SetReadLeaseHoldersOperation(replica, change));
      case EstimateSizes(_, List<Span> spans) ->
          readStatistics(
              request,
              () -> new Sizes(spans.stream().map(context.spanSizes()::estimateSizeBytes).toList()));
      case SampleKeys(_, Span span, int count) ->
          readStatistics(request, () -> new Keys(SpanStatistics.sampleKeys(store, span, count)));
      case CheckMembership _ ->
          runOnLeader(
              groupId,
              replica ->
                  CompletableFuture.completedFuture(
                      new Membership(
                          replica.getAppliedConfiguration().isMember(source)
                              || replica.getRaftGroup().getConfiguration().isMember(source),
                          replica.getDescriptor())));
      case ListReplicas _ ->
          CompletableFuture.completedFuture(
              new AdminProtocol.Replicas(replicas.describeReplicas()));
    };
  }

  private CompletableFuture<Outcome> runOnLeader(
      GroupId groupId, Function<HostedReplica, CompletableFuture<Outcome>> action) {
    HostedReplica replica = replicas.findActiveReplica(groupId);
    if (replica == null || !replica.hasRaftLease()) {
      return CompletableFuture.completedFuture(
          new NotLeader(replica == null ? null : replica.getLeaderHint()));
    }
    return action.apply(replica);
  }

  private CompletableFuture<Outcome> pollOperation(
      Request request, Function<HostedReplica, GroupOperation> createOperation) {
    return runOnLeader(
        request.groupId(),
        replica -> operations.poll(replica, request, () -> createOperation.apply(replica)));
  }

  private CompletableFuture<Outcome> readStatistics(Request request, Callable<Outcome> read) {
    return runOnLeader(
        request.groupId(),
        replica -> {
          if (getSpans(request).stream().allMatch(replica.getDescriptor()::containsSpan)) {
            // Sampling keys takes long enough to delay a flush or a snapshot.
            return polledReads.pollRead(
                request,
                () ->
                    context
                        .loop()
                        .offload(
                            request instanceof SampleKeys
                                ? WorkClass.BACKGROUND
                                : WorkClass.REBALANCE,
                            read));
          }
          return CompletableFuture.completedFuture(
              new Failed(Reason.GENERATION_MISMATCH, request.groupId() + " has been split"));
        });
  }

  private CompletableFuture<Outcome> bootstrapGroup(GroupId groupId) {

    GroupRoute route = context.directory().findNewestRoute(groupId);
    if (route == null || !route.descriptor().voters().contains(context.self())) {
      return CompletableFuture.completedFuture(
          new Failed(Reason.INVALID_REQUEST, context.self() + " is no voter of " + groupId));
    }
    Outcome done = new Changed(route.descriptor(), 0);
    if (InitialLayout.hasStarted(route)) {
      return CompletableFuture.completedFuture(done);
    }
    catchUp.clearDiskLost();
    return replicas
        .createInitialReplica(route.descriptor(), route.leader().equals(context.self()))
        .thenApply(_ -> done);
  }

  /** Returns the routes of the request's group and of the owners of its spans. */
  private List<GroupRoute> collectRoutes(Request request) {
    if (request instanceof ListReplicas) {
      return context.directory().listNewestRoutes();
    }
    Map<GroupId, GroupRoute> routes = new LinkedHashMap<>();
    Layout layout = context.directory().getLayout();
    for (Span span : getSpans(request)) {
      layout
          .partitionSpan(span)
          .forEach(part -> routes.put(part.route().getGroupId(), part.route()));
    }
    GroupRoute addressed = context.directory().findNewestOrSuccessor(request.groupId());
    if (addressed != null) {
      routes.put(addressed.getGroupId(), addressed);
    }
    return List.copyOf(routes.values());
  }

  private static List<Span> getSpans(Request request) {
    return switch (request) {
      case Split split -> split.spans();
      case EstimateSizes estimate -> estimate.spans();
      case SampleKeys sample -> List.of(sample.span());
      case AdminProtocol.VoterRecordRequest _ -> List.of();
      case Bootstrap _, ChangeReplicas _, CheckMembership _ -> List.of();
      case CancelReplicaChange _, SetReadLeaseHolders _, TransferLeader _ -> List.of();
      case ConfirmFreeze _, DecideMerge _, Merge _, ListReplicas _ -> List.of();
    };
  }
}
