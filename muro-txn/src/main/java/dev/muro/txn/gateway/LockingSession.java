package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.ReadStamp;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.KeyOwnership;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node loop's side of a read-write transaction: its locks, its read set and its commit. */
final class LockingSession {
  /** A commit is repeated this often after a refusal or a split before the client sees 40001. */
  private static final int MAX_COMMIT_ATTEMPTS = 8;

  /** The read set is logged with a prepare, and must fit into one entry beside the writes. */
  private static final long MAX_READ_SET_BYTES = 7 << 20;

  private static final int READ_OVERHEAD_BYTES = 8;

  private final GatewayContext gateway;
  private volatile long schemaVersion;
  private final List<ObservedRead> observedReads = new ArrayList<>();
  private final Set<GroupId> lockedGroups = new LinkedHashSet<>();

  /** The stamps of the reads that saw unapplied writes and are not confirmed yet. */
  private final Set<ReadStamp> dependencies = new LinkedHashSet<>();

  private final ReadValidity validity = new ReadValidity();
  private volatile boolean hasUnconfirmedReads;
  private volatile long priority;
  private long readSetBytes;
  private @Nullable TransactionId id;
  private @Nullable SampleRecorder recorder;

  private boolean ended;

  /** The writes that the commit must stage, if any. */
  private @Nullable SpilledWrites spill;

  /** The last read. Reads run one at a time, as a lock table queues one request per holder. */
  private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(null);

  /** Creates a session; a {@code priority} of 0 is replaced by the time of the first request. */
  LockingSession(GatewayContext gateway, long schemaVersion, long priority) {
    this.gateway = gateway;
    this.schemaVersion = schemaVersion;
    this.priority = priority;
  }

  static MuroException createCancellation() {
    return new MuroException(SqlState.QUERY_CANCELED, "the transaction has already ended");
  }

  /** Thread-safe. */
  long getPriority() {
    return priority;
  }

  /** Thread-safe. */
  boolean hasUnconfirmedReads() {
    return hasUnconfirmedReads;
  }

  CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests, boolean exclusive) {
    return enqueueRead(() -> startRead(requests, exclusive));
  }

  /** Locks {@code part} and reserves its deltas. Returns false if a condition or delta fails. */
  CompletableFuture<Boolean> reservePart(CommitPart part) {
    return enqueueRead(
        () ->
            tryLockPart(part, () -> ended)
                .thenApply(
                    reserved -> {
                      if (getRecorder().isSampled()) {
                        getRecorder()
                            .recordRound(
                                part.listRanges().stream()
                                    .<ReadRequest>map(range -> new ReadRequest.Get(range.start()))
                                    .toList(),
                                List.of());
                      }
                      return reserved;
                    }));
  }

  private CompletableFuture<Boolean> tryLockPart(CommitPart part, BooleanSupplier cancelled) {
    return lockPart(part, cancelled)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof ConditionFailedException
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  CompletableFuture<Void> confirmReads() {
    return enqueueRead(() -> awaitDependencies().thenCompose(_ -> validateReads()));
  }

  private <T> CompletableFuture<T> enqueueRead(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    GatewayContext.forwardResult(afterLastRead(operation), result);
    lastRead = result;
    return result;
  }

  /** Validates the reads that may be older than a version which another read returned. */
  private CompletableFuture<Void> validateReads() {
    if (validity.isOneSnapshot()) {
      return CompletableFuture.completedFuture(null);
    }
    List<ObservedRead> reads =
        observedReads.stream().filter(read -> !validity.isValid(read.stamp())).toList();
    return lockPart(new CommitPart(List.of(), List.of(), reads), () -> ended)
        .thenRun(
            () -> {
              validity.recordValidation();
              updateUnconfirmedReads();
            });
  }

  /** Locks {@code whole} and validates its reads in one parallel round, following splits. */
  private CompletableFuture<Void> lockPart(CommitPart whole, BooleanSupplier cancelled) {
    if (cancelled.getAsBoolean()) {
      return CompletableFuture.failedFuture(createCancellation());
    }
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    List<GroupId> staleGroups = new ArrayList<>(0);
    CompletableFuture<Void> result = new CompletableFuture<>();
    KeyOwnership.partitionCommit(gateway.node().getLayout(), whole)
        .forEach(
            (group, part) -> {
              lockedGroups.add(group);
              Request.LockPart request =
                  new Request.LockPart(
                      group, schemaVersion, getContender(), validity.getNewestTimestamp(), part);
              CallOptions options =
                  CallOptions.DEFAULT.withCancellation(
                      () -> result.isDone() || cancelled.getAsBoolean());
              calls.add(
                  gateway
                      .callGroup(request, options)
                      .thenAccept(
                          response -> {
                            switch (response) {
                              case Response.Done _ -> {}
                              case Response.WrongGroup _ -> staleGroups.add(group);
                              default ->
                                  result.completeExceptionally(
                                      gateway.toException(group, response));
                            }
                          }));
            });
    GatewayContext.forwardResult(
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
            .thenCompose(
                _ ->
                    staleGroups.isEmpty() || result.isDone()
                        ? CompletableFuture.completedFuture(null)
                        : lockPart(whole, cancelled)),
        result);
    return result;
  }

  private CompletableFuture<Void> awaitDependencies() {
    List<CompletableFuture<Void>> confirmations = new ArrayList<>();
    for (ReadStamp stamp : List.copyOf(dependencies)) {
      Request.AwaitApplied request =
          new Request.AwaitApplied(stamp.group(), stamp.term(), stamp.dependencyIndex());
      confirmations.add(
          gateway
              .callGroup(request, CallOptions.DEFAULT)
              .thenAccept(
                  response -> {
                    if (!(response instanceof Response.Done)) {
                      throw gateway.toException(stamp.group(), response);
                    }
                    markConfirmed(stamp);
                  }));
    }
    return CompletableFuture.allOf(confirmations.toArray(CompletableFuture<?>[]::new));
  }

  CompletableFuture<Long> commit(
      List<Write> writes, List<Condition> conditions, @Nullable SpilledWrites spilledWrites) {
    return afterLastRead(
        () -> {
          ended = true;
          spill = spilledWrites;
          if (spill == null
              && writes.isEmpty()
              && conditions.isEmpty()
              && !observedReads.isEmpty()
              && !hasUnconfirmedReads) {
            releaseLocks();
            getRecorder().reportSample(writes, false);
            return CompletableFuture.completedFuture(validity.getNewestTimestamp());
          }
          CompletableFuture<Long> result = new CompletableFuture<>();
          startCommit(new CommitPart(writes, conditions, observedReads), 1, result);
          return result;
        });
  }

  void rollback() {
    ended = true;
    releaseLocks();
    lastRead.completeExceptionally(createCancellation());
  }

  private void updateUnconfirmedReads() {
    hasUnconfirmedReads = !dependencies.isEmpty() || !validity.isOneSnapshot();
  }

  private <T> CompletableFuture<T> afterLastRead(Supplier<CompletableFuture<T>> operation) {
    return lastRead.isDone()
        ? operation.get()
        : lastRead.handle((results, failure) -> true).thenCompose(ignored -> operation.get());
  }

  private CompletableFuture<List<ReadResult>> startRead(
      List<ReadRequest> requests, boolean exclusive) {
    return ReadFanOut.readAll(
            gateway.node(),
            requests,
            (route, reads, onlyGroup) -> readGroup(route, reads, exclusive))
        .thenApply(
            results -> {
              getRecorder().recordRound(requests, results);
              return results;
            });
  }

  private CompletableFuture<List<ReadResult>> readGroup(
      GroupRoute route, List<ReadRequest> reads, boolean exclusive) {
    if (ended) {
      return CompletableFuture.failedFuture(createCancellation());
    }
    GroupId group = route.getGroupId();
    List<Span> coveringSpans =
        observedReads.size() < gateway.spillArea().getLimits().keyLockCount()
            ? List.of()
            : KeyOwnership.coverRanges(route.descriptor(), KeyRange.ofReads(reads));
    lockedGroups.add(group);
    return gateway
        .callGroup(
            new Request.LockedRead(
                group, schemaVersion, getContender(), exclusive, reads, coveringSpans),
            CallOptions.DEFAULT.withCancellation(() -> ended))
        .thenApply(
            response ->
                switch (response) {
                  case Response.LockedRows rows -> {
                    recordReads(reads, coveringSpans, rows);
                    yield rows.results();
                  }
                  case Response.WrongGroup _ -> List.of();
                  default -> throw gateway.toException(group, response);
                });
  }

  private void recordReads(
      List<ReadRequest> reads, List<Span> coveringSpans, Response.LockedRows rows) {
    if (ended) {
      throw createCancellation();
    }
    coveringSpans.forEach(span -> recordRead(KeyRange.ofSpan(span), rows.stamp()));
    for (int i = 0; i < reads.size() && coveringSpans.isEmpty(); i++) {
      KeyRange range = findReadRange(reads.get(i), rows.results().get(i).resumeSpan());
      if (range != null) {
        recordRead(range, rows.stamp());
      }
    }
    if (rows.stamp().dependencyIndex() != 0) {
      dependencies.add(rows.stamp());
    }
    validity.recordRead(rows);
    updateUnconfirmedReads();
    if (readSetBytes > MAX_READ_SET_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the transaction's read locks exceed the limit of " + MAX_READ_SET_BYTES + " bytes");
    }
  }

  private void recordRead(KeyRange range, ReadStamp stamp) {
    observedReads.add(new ObservedRead(range, stamp));
    readSetBytes += range.start().length() + READ_OVERHEAD_BYTES;
    readSetBytes += range.end() == null ? 0 : range.end().length();
  }

  /** Returns the part of {@code read} that lies outside {@code resumeSpan}, or null if none. */
  private static @Nullable KeyRange findReadRange(ReadRequest read, @Nullable Span resumeSpan) {
    if (resumeSpan == null || !(read instanceof ReadRequest.Scan scan)) {
      return KeyRange.ofRead(read);
    }
    Bytes start = scan.reverse() ? resumeSpan.end() : scan.span().start();
    Bytes end = scan.reverse() ? scan.span().end() : resumeSpan.start();
    return start.compareTo(end) < 0 ? new KeyRange(start, end) : null;
  }

  /** Makes the reads with {@code stamp} valid under any later leader. */
  private void markConfirmed(ReadStamp stamp) {
    dependencies.remove(stamp);
    updateUnconfirmedReads();
    ReadStamp confirmed =
        new ReadStamp(stamp.group(), stamp.term(), stamp.grantId(), stamp.timestamp(), 0);
    observedReads.replaceAll(
        read -> read.stamp().equals(stamp) ? new ObservedRead(read.range(), confirmed) : read);
  }

  private void startCommit(CommitPart whole, int attemptCount, CompletableFuture<Long> result) {
    if (spill == null) {
      attemptCommit(whole, Map.of(), attemptCount, result);
    } else {
      // A commit that is blocked after its staging would have to repeat that.
      commitAfterLocking(whole, attemptCount, result);
    }
  }

  private void stageAndCommit(
      CommitPart whole,
      SpilledWrites spilledWrites,
      int attemptCount,
      CompletableFuture<Long> result) {
    StagingAttempt staging =
        new StagingAttempt(gateway, schemaVersion, getContender(), spilledWrites);
    staging.start(
        (group, outcome) -> {
          lockedGroups.addAll(staging.getGroups());
          if (outcome instanceof Response.Done) {
            attemptCommit(whole, staging.getAnswers(), attemptCount, result);
          } else {
            retryOrFail(whole, group, outcome, attemptCount, result);
          }
        });
  }

  private void attemptCommit(
      CommitPart whole,
      Map<GroupId, Response.Staged> staged,
      int attemptCount,
      CompletableFuture<Long> result) {
    CommitAttempt attempt =
        new CommitAttempt(
            gateway, schemaVersion, getContender(), validity.getNewestTimestamp(), whole, staged);
    attempt.start(
        (group, outcome) -> {
          if (!(outcome instanceof Response.Committed(long timestamp))) {
            lockedGroups.addAll(attempt.getGroups());
            retryOrFail(whole, group, outcome, attemptCount, result);
            return;
          }
          lockedGroups.removeAll(attempt.getGroups());
          releaseLocks();
          getRecorder().reportSample(whole.writes(), false);
          if (staged.isEmpty()) {
            result.complete(timestamp);
          } else {
            // Otherwise the client's next statement would wait for the chunks instead.
            GatewayContext.forwardResult(attempt.getResolution().thenApply(_ -> timestamp), result);
          }
        });
  }

  private void retryOrFail(
      CommitPart whole,
      GroupId group,
      Response outcome,
      int attemptCount,
      CompletableFuture<Long> result) {
    releaseLocks();
    boolean mayRetry = attemptCount < MAX_COMMIT_ATTEMPTS;
    switch (outcome) {
      case Response.Refused _, Response.WrongGroup _ when mayRetry ->
          startCommit(whole, attemptCount + 1, result);
      case Response.Blocked _ when mayRetry -> commitAfterLocking(whole, attemptCount + 1, result);
      default -> failCommit(group, outcome, result);
    }
  }

  /** Waits for the locks of {@code whole} without a prepare, which would block snapshot reads. */
  private void commitAfterLocking(
      CommitPart whole, int attemptCount, CompletableFuture<Long> result) {
    List<Write> keys =
        whole.writes().stream()
            .map(
                write ->
                    write.isDelta() || write.value() == null
                        ? write
                        : new Write(write.key(), Bytes.EMPTY))
            .toList();
    // A failed condition is left to the commit, which reports it once it is durable.
    var _ =
        tryLockPart(new CommitPart(keys, whole.conditions(), whole.reads()), () -> false)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null && spill != null) {
                    stageAndCommit(whole, spill, attemptCount, result);
                  } else if (failure == null) {
                    attemptCommit(whole, Map.of(), attemptCount, result);
                  } else {
                    releaseLocks();
                    result.completeExceptionally(Futures.unwrap(failure));
                  }
                });
  }

  private void failCommit(GroupId group, Response outcome, CompletableFuture<Long> result) {
    if (outcome instanceof Response.Unknown) {
      result.completeExceptionally(
          new MuroException(
              SqlState.STATEMENT_COMPLETION_UNKNOWN,
              "lost contact with group "
                  + group.value()
                  + " during the commit; the transaction is applied whole or not at all"));
      return;
    }
    CompletableFuture<Void> confirmed =
        outcome instanceof Response.ConditionFailed
            ? awaitDependencies()
            : CompletableFuture.completedFuture(null);
    GatewayContext.forwardResult(
        confirmed.thenCompose(
            ignored -> CompletableFuture.<Long>failedFuture(gateway.toException(group, outcome))),
        result);
  }

  /** Ends the current lock holder. A repeated commit starts a new one with the same priority. */
  private void releaseLocks() {
    TransactionId released = id;
    if (released != null) {
      id = null;
      gateway.registry().endTransaction(released);
      lockedGroups.forEach(
          group -> gateway.caller().notifyLeader(new Request.Release(group, released)));
      lockedGroups.clear();
    }
  }

  private Contender getContender() {
    if (id == null) {
      id = gateway.registry().startTransaction();
    }
    if (priority == 0) {
      priority = gateway.node().getClock().nextTimestamp();
    }
    return new Contender(id, priority);
  }

  private SampleRecorder getRecorder() {
    if (recorder == null) {
      recorder = new SampleRecorder(gateway.observer(), false);
    }
    return recorder;
  }

  /** Thread-safe. */
  void setSchemaVersion(long version) {
    schemaVersion = version;
  }
}
