package dev.muro.txn.gateway;

import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.KeyOwnership;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node loop's side of a read-write transaction. It runs the reads and the commit in order. */
final class LockingSession {
  private final GatewayContext gateway;
  private final LockOwner owner;
  private final ReadSet readSet;
  private @Nullable SampleRecorder recorder;
  private @Nullable CommitCoordinator coordinator;

  /** Set by any thread, so that it overtakes the work that is queued for the node loop. */
  private volatile boolean cancelled;

  /** The last read. Reads run one at a time, as a lock table queues one request per holder. */
  private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(null);

  LockingSession(GatewayContext gateway, LockOwner owner) {
    this.gateway = gateway;
    this.owner = owner;
    readSet = new ReadSet(gateway);
  }

  static MuroException createCancellation() {
    return new MuroException(SqlState.QUERY_CANCELED, "the transaction has already ended");
  }

  /** Thread-safe. */
  boolean hasUnconfirmedReads() {
    return !readSet.isConfirmed();
  }

  CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests, boolean exclusive) {
    return enqueueRead(() -> startRead(requests, exclusive));
  }

  /** Locks {@code part} and reserves its deltas. Returns false if a condition or delta fails. */
  CompletableFuture<Boolean> reservePart(CommitPart part) {
    return enqueueRead(
        () -> {
          if (getRecorder().isSampled()) {
            getRecorder()
                .recordRound(
                    part.listRanges().stream()
                        .<ReadRequest>map(range -> new ReadRequest.Get(range.start()))
                        .toList(),
                    List.of());
          }
          return owner.tryLockPart(part, readSet.getNewestTimestamp(), () -> cancelled);
        });
  }

  CompletableFuture<Void> confirmReads() {
    return enqueueRead(
        () ->
            readSet
                .awaitDependencies()
                .thenCompose(_ -> readSet.validateReads(owner, () -> cancelled)));
  }

  CompletableFuture<Long> commit(
      List<Write> writes, List<Condition> conditions, @Nullable SpilledWrites spill) {
    return afterLastRead(
            () -> startCommit(new CommitPart(writes, conditions, readSet.listReads()), spill))
        .thenApply(
            timestamp -> {
              getRecorder().reportSample(writes, false);
              return timestamp;
            });
  }

  private CompletableFuture<Long> startCommit(CommitPart whole, @Nullable SpilledWrites spill) {
    if (spill == null
        && whole.writes().isEmpty()
        && whole.conditions().isEmpty()
        && !whole.reads().isEmpty()
        && readSet.isConfirmed()) {
      owner.releaseLocks();
      return CompletableFuture.completedFuture(readSet.getNewestTimestamp());
    }
    coordinator = new CommitCoordinator(gateway, owner, readSet, whole, spill, () -> cancelled);
    return coordinator.start();
  }

  /** Releases the locks and fails the pending read, or cancels the commit. Thread-safe. */
  void cancel() {
    cancelled = true;
    gateway.node().execute(this::handleCancellation);
  }

  private void handleCancellation() {
    if (coordinator == null) {
      owner.releaseLocks();
      lastRead.completeExceptionally(createCancellation());
    } else {
      coordinator.handleCancellation();
    }
  }

  private <T> CompletableFuture<T> enqueueRead(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    GatewayContext.forwardResult(afterLastRead(operation), result);
    lastRead = result;
    return result;
  }

  private <T> CompletableFuture<T> afterLastRead(Supplier<CompletableFuture<T>> operation) {
    return lastRead.isDone()
        ? operation.get()
        : lastRead.handle((results, failure) -> true).thenCompose(ignored -> operation.get());
  }

  private CompletableFuture<List<ReadResult>> startRead(
      List<ReadRequest> requests, boolean exclusive) {
    return ReadFanOut.readAll(
            gateway.node(), requests, (route, reads, _) -> readGroup(route, reads, exclusive))
        .thenApply(
            results -> {
              getRecorder().recordRound(requests, results);
              return results;
            });
  }

  private CompletableFuture<List<ReadResult>> readGroup(
      GroupRoute route, List<ReadRequest> reads, boolean exclusive) {
    if (cancelled) {
      return CompletableFuture.failedFuture(createCancellation());
    }
    GroupId group = route.getGroupId();
    List<Span> coveringSpans =
        readSet.listReads().size() < gateway.spillArea().getLimits().keyLockCount()
            ? List.of()
            : KeyOwnership.coverRanges(route.descriptor(), KeyRange.ofReads(reads));
    owner.getLockedGroups().add(group);
    Request.LockedRead request =
        new Request.LockedRead(
            group, owner.getSchemaVersion(), owner.getContender(), exclusive, reads, coveringSpans);
    return gateway
        .callGroup(request, CallOptions.DEFAULT.withCancellation(this::hasEnded))
        .thenApply(
            response -> {
              if (hasEnded()) {
                throw createCancellation();
              }
              return switch (response) {
                case Response.LockedRows rows -> {
                  readSet.recordLockedRead(request, rows);
                  yield rows.results();
                }
                case Response.WrongGroup _ -> List.of();
                default -> throw gateway.toException(group, response);
              };
            });
  }

  private boolean hasEnded() {
    return cancelled || coordinator != null;
  }

  private SampleRecorder getRecorder() {
    if (recorder == null) {
      recorder = new SampleRecorder(gateway.observer(), false);
    }
    return recorder;
  }
}
