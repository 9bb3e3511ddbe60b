package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.DeltaDeclinedException;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.SnapshotTooOldException;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.txn.api.UnprovenAgeException;
import dev.muro.txn.api.WorkloadObserver;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.CommitResolver;
import dev.muro.txn.routing.GroupCaller;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.routing.StatementDeadline;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the transactions and snapshots of one client share. */
record GatewayContext(
    NodeServices node,
    GroupCaller caller,
    CommitResolver resolver,
    ActivityRegistry registry,
    DirectCommits directCommits,
    ClusterSnapshots clusterSnapshots,
    GuardClient guards,
    WorkloadObserver observer,
    SpillArea spillArea,
    StatementDeadline deadline) {

  static GatewayContext create(
      NodeServices node,
      GroupCaller caller,
      CommitResolver resolver,
      WorkloadObserver observer,
      SpillArea spillArea) {
    ActivityRegistry registry = new ActivityRegistry(node);
    AtomicReference<GatewayContext> created = new AtomicReference<>();
    created.set(
        new GatewayContext(
            node,
            caller,
            resolver,
            registry,
            new DirectCommits(node, caller, registry),
            new ClusterSnapshots(node, () -> requireNonNull(created.get())),
            new GuardClient(node),
            observer,
            spillArea,
            new StatementDeadline()));
    return requireNonNull(created.get());
  }

  /** Returns this context for one transaction or snapshot, which has a deadline of its own. */
  GatewayContext withDeadline(StatementDeadline ownDeadline) {
    return new GatewayContext(
        node,
        caller,
        resolver,
        registry,
        directCommits,
        clusterSnapshots,
        guards,
        observer,
        spillArea,
        ownDeadline);
  }

  /** Returns this context for work that the observer must not see. */
  GatewayContext withoutSampling() {
    return new GatewayContext(
        node,
        caller,
        resolver,
        registry,
        directCommits,
        clusterSnapshots,
        guards,
        WorkloadObserver.NONE,
        spillArea,
        deadline);
  }

  /** Runs {@code operation} on the node loop. Thread-safe. */
  <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    node.execute(() -> forwardResult(operation.get(), result));
    return result;
  }

  /** Completes {@code target} like {@code source}, with the unwrapped cause of a failure. */
  static <T> void forwardResult(CompletableFuture<T> source, CompletableFuture<T> target) {
    var _ =
        source.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                target.complete(value);
              } else {
                target.completeExceptionally(Futures.unwrap(failure));
              }
            });
  }

  CompletableFuture<Response> callGroup(Request.ToGroup request, CallOptions options) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    caller.callGroup(request, options, deadline, response::complete);
    return response;
  }

  /**
   * Sends a request to every group that overlaps {@code spans}, following splits, and passes each
   * group's spans and answer to {@code handler}.
   */
  CompletableFuture<Void> callSpans(
      List<Span> spans,
      BiFunction<GroupId, List<Span>, Request.ToGroup> requestFactory,
      Function<GroupId, CallOptions> optionsFactory,
      BiConsumer<Request.ToGroup, Response> handler) {
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    KeyOwnership.partitionSpans(node.getLayout(), spans)
        .forEach(
            (group, owned) -> {
              Request.ToGroup request = requestFactory.apply(group, owned);
              calls.add(
                  callGroup(request, optionsFactory.apply(group))
                      .thenCompose(
                          response -> {
                            if (response instanceof Response.WrongGroup) {
                              return callSpans(owned, requestFactory, optionsFactory, handler);
                            }
                            handler.accept(request, response);
                            return CompletableFuture.completedFuture(null);
                          }));
            });
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the client's error for {@code response}, which says that nothing was applied. */
  MuroException toException(GroupId group, Response response) {
    return switch (response) {
      case Response.Conflict conflict ->
          new MuroException(
              SqlState.SERIALIZATION_FAILURE, "could not serialize access: " + conflict.reason());
      case Response.Refused _, Response.Blocked _, Response.WrongGroup _ ->
          new MuroException(
              SqlState.SERIALIZATION_FAILURE,
              "could not serialize access: group " + group.value() + " kept refusing the commit");
      case Response.Uncertain _ -> new UnprovenAgeException(group);
      case Response.SnapshotTooOld _ -> new SnapshotTooOldException(group);
      case Response.TooLarge(String message) ->
          new MuroException(SqlState.PROGRAM_LIMIT_EXCEEDED, message);
      case Response.OutOfMemory _ ->
          new MuroException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: the leader of group %d (%s) holds too many locks"
                  .formatted(group.value(), describeGroup(group)));
      case Response.Overloaded _ ->
          new MuroException(
              SqlState.INSUFFICIENT_RESOURCES,
              "the leader of group " + group.value() + " is overloaded; retry after a delay");
      case Response.DiskFull _ ->
          new MuroException(
              SqlState.DISK_FULL,
              "disk full: no majority of group %d (%s) has space"
                  .formatted(group.value(), describeGroup(group)));
      case Response.LockTimeout _ ->
          new MuroException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
      case Response.Declined(Bytes key, Bytes value) -> new DeltaDeclinedException(key, value);
      case Response.ConditionFailed failed -> new ConditionFailedException(failed.key());
      case Response.StaleSchema stale -> new StaleSchemaException(stale.minimumVersion());
      case Response.Unavailable unavailable -> {
        GroupId cause = Objects.requireNonNullElse(unavailable.blockingGroup(), group);
        GroupRoute successor = node.getLayout().findGroupOrSuccessor(cause);
        GroupId current = successor == null ? cause : successor.getGroupId();
        yield new GroupUnavailableException(current, describeGroup(current));
      }
      default ->
          new MuroException(
              SqlState.INTERNAL_ERROR, "unexpected answer from group " + group + ": " + response);
    };
  }

  private String describeGroup(GroupId group) {
    GroupRoute route = node.getLayout().findGroup(group);
    return route == null
        ? "unknown nodes"
        : String.join(", ", route.descriptor().voters().stream().map(node::getNodeName).toList());
  }

  /** Runs {@code action} on the node loop each millisecond until {@code result} is done. */
  void repeatUntilDone(CompletableFuture<?> result, Runnable action) {
    node.execute(
        () -> {
          if (!result.isDone()) {
            action.run();
            node.schedule(Timeouts.MILLISECOND, () -> repeatUntilDone(result, action));
          }
        });
  }

  /** Returns {@code result}, which gets {@code value} unless it is done in time. Thread-safe. */
  <T> CompletableFuture<T> completeOnTimeout(
      CompletableFuture<T> result, T value, long timeoutNanos) {
    if (!result.isDone()) {
      node.execute(() -> node.schedule(timeoutNanos, () -> result.complete(value)));
    }
    return result;
  }
}
