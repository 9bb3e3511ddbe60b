package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.FilteredSpan;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.PrivateScope;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadOptions;
import dev.muro.txn.api.ReadPolicy;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.CallOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node loop's side of a read-write transaction. It runs the reads and the commit in order. */
final class LockingSession {
  /** Bounds the keys that one prepare adds to chains. */
  private static final int MAX_CHAINED_READ_COUNT = 64;

  private final GatewayContext gateway;
  private final EarlyReads earlyReads;
  private final AheadReads aheadReads = new AheadReads();
  private final LockOwner owner;
  private final ExplicitLockSet explicitLocks;
  private final DeadlockDetector deadlocks;
  private final ReadSet readSet;
  private final ReservedDeltas reservations = new ReservedDeltas();
  private final ReservedConditions conditions = new ReservedConditions();
  final TransactionSnapshot snapshot;
  final UncommittedKeys uncommittedKeys = new UncommittedKeys();
  private volatile ReadOptions options = ReadOptions.DEFAULT;
  private boolean holdsContendedLock;

  /** Whether the running read asks for the transaction's first lock and no other. */
  private boolean isOnlyLock;

  /** The reads up to the last one that turned an operation into a write, which no undo reverts. */
  private int operationReadCount;

  private @Nullable SampleRecorder recorder;
  private @Nullable CommitCoordinator coordinator;

  /** Set by any thread, so that it overtakes the work that is queued for the node loop. */
  private volatile boolean cancelled;

  /** The last read. Reads run one at a time, as a lock table queues one request per holder. */
  private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(null);

  /** The caller's result of the running read, whose requests are not repeated once it is done. */
  private CompletableFuture<?> runningRead = lastRead;

  /** The callers' results of the running and the queued reads. */
  private final List<CompletableFuture<?>> pendingReads = new ArrayList<>(1);

  LockingSession(
      GatewayContext gateway, LockOwner owner, @Nullable LockingSession previousAttempt) {
    earlyReads = new EarlyReads(previousAttempt == null ? null : previousAttempt.earlyReads);
    this.gateway = gateway;
    this.owner = owner;
    explicitLocks = owner.getExplicitLocks();
    deadlocks = owner.getDeadlocks();
    readSet = new ReadSet(gateway);
    snapshot = new TransactionSnapshot(gateway, owner, readSet);
  }

  static MuroException createCancellation() {
    return new MuroException(SqlState.QUERY_CANCELED, "the transaction has already ended");
  }

  /** Thread-safe. */
  boolean hasUnconfirmedReads() {
    return !readSet.isConfirmed()
        || !reservations.isConfirmed()
        || !conditions.isConfirmed()
        || !explicitLocks.isConfirmed();
  }

  CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests, boolean exclusive) {
    return read(new ReadRound(requests, exclusive, ReadMode.DEFAULT));
  }

  /** As {@link #read(ReadRound)}, but an earlier statement may have read it ahead. */
  CompletableFuture<List<ReadResult>> readForStatement(ReadRound round) {
    return aheadReads.read(this, round);
  }

  CompletableFuture<List<ReadResult>> read(ReadRound round) {
    if (round.mode() instanceof ReadMode.Exclusion) {
      List<Span> spans = LateGroups.toSpans(KeyRange.ofReads(round.requests()));
      return enqueueRead(
              () -> new LockExclusion(gateway, owner, watchRunningRead()).excludeLocks(spans))
          .thenApply(_ -> List.of());
    }
    if (!options.checksOnly()) {
      reservations.recordRead();
    }
    return uncommittedKeys.guardRead(this, enqueueRound(round));
  }

  private CompletableFuture<List<ReadResult>> enqueueRound(ReadRound round) {
    return enqueueRead(
        () ->
            readRound(round)
                .thenApply(
                    results -> {
                      readSet.recordScanSizes(round.requests(), results);
                      conditions.recordRead(readSet.getNewestTimestamp());
                      getRecorder().recordRound(round.requests(), results);
                      return results;
                    }));
  }

  /** Thread-safe. */
  ReadOptions getReadOptions() {
    return options;
  }

  /** Thread-safe. */
  void setReadOptions(ReadOptions newOptions) {
    Invariants.check(
        newOptions.speculates() || !options.speculates(), "speculative reads cannot be turned off");
    options = newOptions;
  }

  /** Thread-safe. */
  PrivateScope getPrivateScope() {
    return readSet.getPrivateScope();
  }

  /** Records that the last read has turned the operation on {@code key} into a write. */
  void removeReservation(Bytes key) {
    reservations.removeDelta(key);
    operationReadCount = readSet.getReadCount();
  }

  CompletableFuture<KvSnapshot> shareSnapshot(List<Span> spans, List<FilteredSpan> filteredSpans) {
    return enqueueRead(() -> snapshot.share(spans, filteredSpans));
  }

  CompletableFuture<KvSnapshot> openUnvalidatedSnapshot(List<Span> spans) {
    return snapshot.openFresh(spans).thenApply(KvSnapshot.class::cast);
  }

  CompletableFuture<ReadResult> peekValue(Bytes key) {
    GroupId group = gateway.node().getLayout().locateKey(key).getGroupId();
    return gateway
        .callGroup(
            new Request.Peek(group, owner.getSchemaVersion(), key),
            CallOptions.DEFAULT.withCancellation(this::hasEnded))
        .thenApply(
            response ->
                switch (response) {
                  case Response.SnapshotRows rows -> rows.results().getFirst();
                  case Response.WrongGroup _ -> ReadResult.EMPTY;
                  default -> throw gateway.toException(group, response);
                });
  }

  /** Locks {@code part} and reserves its deltas. Returns false if a key is absent. */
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
          if (getPrivateScope().isOpen()) {
            part.listRanges().forEach(range -> getPrivateScope().recordLock(range.start()));
          }
          reservations.recordRequest(part, readSet.getReadCount() > 0);
          conditions.recordRequest(part);
          return createPartLocker()
              .lockUnleasedParts(part)
              .thenApply(
                  isReserved -> {
                    if (isReserved) {
                      reservations.recordAdmission(part);
                      conditions.recordAdmission(part);
                    }
                    return isReserved;
                  });
        });
  }

  private PartLocker createPartLocker() {
    return new PartLocker(
        gateway,
        owner,
        readSet,
        reservations,
        conditions,
        options.allowsLeases(),
        watchRunningRead());
  }

  CompletableFuture<Void> confirmReads() {
    return enqueueRead(
        () ->
            readSet.findSpeculativeRead() != null
                ? rejectSpeculativeRead()
                : readSet
                    .awaitDependencies()
                    .thenCompose(
                        _ ->
                            readSet.validateReads(
                                owner, readSet.getNewestTimestamp(), watchRunningRead()))
                    .thenCompose(_ -> createPartLocker().confirmReservations())
                    .thenCompose(_ -> explicitLocks.confirmLocks(watchRunningRead())));
  }

  CompletableFuture<Long> commit(
      List<Write> writes, List<Condition> conditions, @Nullable SpilledWrites spill) {
    getRecorder().recordReferences(writes, conditions);
    getRecorder().reportIfLarge(writes);
    return afterLastRead(() -> confirmLocksAndCommit(writes, conditions, spill))
        .thenApply(
            timestamp -> {
              getRecorder().reportSample(writes, false);
              return timestamp;
            });
  }

  /** Finds the outcome of the direct commit {@code id}, and repeats it after a refusal. */
  CompletableFuture<Long> resumeCommit(CommitPart whole, GroupId group, CommitId id) {
    coordinator = new CommitCoordinator(gateway, owner, readSet, whole, null, this::isCancelled);
    return coordinator.resume(group, id);
  }

  /** Thread-safe. */
  boolean isCancelled() {
    return cancelled;
  }

  private CompletableFuture<Long> confirmLocksAndCommit(
      List<Write> writes, List<Condition> conditions, @Nullable SpilledWrites spill) {
    options = options.withPolicy(ReadPolicy.LOCK);
    snapshot.close();
    explicitLocks.streamReadIndexes().forEach(readSet::requireOriginalHolder);
    CommitPart whole = new CommitPart(writes, conditions, readSet.listCommitReads());
    boolean hasWrites = !writes.isEmpty() || (spill != null && spill.getKeyBytes() > 0);
    if (!hasWrites) {
      // Such a commit may send no request of its own.
      explicitLocks.discardPromises();
    }
    return explicitLocks.isConfirmed()
        ? startCommit(whole, spill, hasWrites)
        : enqueueRead(() -> explicitLocks.confirmLocks(watchRunningRead()))
            .whenComplete((_, failure) -> Optional.ofNullable(failure).ifPresent(_ -> cancel()))
            .thenCompose(_ -> startCommit(whole, spill, hasWrites));
  }

  private CompletableFuture<Long> startCommit(
      CommitPart whole, @Nullable SpilledWrites spill, boolean hasWrites) {
    if (!hasWrites && readSet.findSpeculativeRead() != null) {
      return rejectSpeculativeRead();
    }
    if (!hasWrites
        && whole.conditions().isEmpty()
        && !whole.reads().isEmpty()
        && readSet.isConfirmed()) {
      owner.releaseLocks();
      return CompletableFuture.completedFuture(readSet.getNewestTimestamp());
    }
    coordinator = new CommitCoordinator(gateway, owner, readSet, whole, spill, this::isCancelled);
    CompletableFuture<Long> result = coordinator.start(options.allowsLeases());
    deadlocks.startOperation(result);
    return result;
  }

  /** Releases the locks and fails the pending read, or cancels the commit. Thread-safe. */
  void cancel() {
    cancelled = true;
    gateway.node().execute(this::handleCancellation);
  }

  private void handleCancellation() {
    if (coordinator == null) {
      snapshot.close();
      owner.releaseLocks();
      interruptReads();
      lastRead.completeExceptionally(createCancellation());
    } else {
      coordinator.handleCancellation();
    }
  }

  /** Fails the pending reads and keeps the locks. Later reads wait for the requests in flight. */
  void interruptReads() {
    List.copyOf(pendingReads).forEach(read -> read.completeExceptionally(createCancellation()));
  }

  /** Releases the locks unless some are explicit. Returns whether another waits for those. */
  CompletableFuture<Boolean> yieldLocks() {
    aheadReads.clear();
    if (explicitLocks.isEmpty()) {
      owner.releaseLocks();
    }
    return CompletableFuture.completedFuture(!explicitLocks.isEmpty() && deadlocks.hasWaiter());
  }

  private void handleDeadlock(GroupId group, TransactionId self) {
    if (coordinator != null) {
      gateway.caller().notifyLeader(new Request.Release(group, self));
    } else {
      abortForDeadlock();
    }
  }

  MuroException abortForDeadlock() {
    MuroException error =
        explicitLocks.recordLoss("it waited while another transaction needed its locks");
    owner.releaseLocks();
    List.copyOf(pendingReads).forEach(read -> read.completeExceptionally(error));
    return error;
  }

  /** Returns the read set, for its thread-safe methods. */
  ReadSet getReadSet() {
    return readSet;
  }

  /** Implements {@link Transaction#runRevocableReads}, on the transaction's thread. */
  RevocableLocks runRevocableReads(Transaction transaction, Runnable reads) {
    return new RevocableLocks(transaction, gateway, owner, readSet, reads);
  }

  CompletableFuture<Boolean> hasReadIn(List<Span> spans) {
    return enqueueRead(() -> CompletableFuture.completedFuture(readSet.overlapsAny(spans)));
  }

  void discardReads(int retainedCount) {
    aheadReads.clear();
    interruptReads();
    // A later statement can reuse the results of early reads.
    if (!options.speculates() && !hasEnded()) {
      readSet.discardReads(Math.max(retainedCount, operationReadCount));
      explicitLocks.discardReads(readSet.getReadCount());
    }
  }

  /** Returns a test of whether the requests of the read that is running now are unnecessary. */
  private BooleanSupplier watchRunningRead() {
    CompletableFuture<?> read = runningRead;
    return () -> hasEnded() || read.isDone();
  }

  private <T> CompletableFuture<T> enqueueRead(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture<T> outcome = new CompletableFuture<>();
    pendingReads.removeIf(CompletableFuture::isDone);
    pendingReads.add(result);
    gateway
        .node()
        .getLoop()
        .onComplete(
            outcome,
            (_, failure) -> {
              if (failure != null) {
                owner.recordFailedRead();
              }
            });
    GatewayContext.forwardResult(
        afterLastRead(
            () -> {
              runningRead = result;
              deadlocks.startOperation(outcome);
              return result.isDone() ? result : operation.get();
            }),
        outcome);
    lastRead = outcome;
    GatewayContext.forwardResult(outcome, result);
    return result;
  }

  private <T> CompletableFuture<T> afterLastRead(Supplier<CompletableFuture<T>> operation) {
    Invariants.check(
        gateway.node().getLoop().isInLoop(), "a locking session was used outside the node loop");
    CompletableFuture<Void> validation = readSet.getLastValidation();
    return lastRead.isDone() && validation.isDone()
        ? operation.get()
        : CompletableFuture.allOf(lastRead, validation)
            .handle((_, _) -> true)
            .thenCompose(_ -> operation.get());
  }

  private <T> CompletableFuture<T> rejectSpeculativeRead() {
    owner.releaseLocks();
    return CompletableFuture.failedFuture(
        new ConditionFailedException(
            requireNonNull(readSet.findSpeculativeRead()).range().start()));
  }

  private CompletableFuture<List<ReadResult>> readRound(ReadRound round) {
    List<ReadRequest> requests = round.requests();
    ReadMode mode = round.mode();
    PrivateScope scope = getPrivateScope();
    if (scope.isOpen()
        && KeyRange.ofReads(requests).stream()
            .anyMatch(each -> scope.isSnapshotKey(each.start()))) {
      if (!round.exclusive() && mode instanceof ReadMode.Default) {
        return snapshot.read(round);
      }
      scope.close();
    }
    if (mode instanceof ReadMode.NoWait) {
      return ReadFanOut.readAll(
          gateway.node(),
          requests,
          (route, reads, _) -> readGroup(route, round.withRequests(reads)));
    }
    return options.speculates()
        ? readSpeculatively(round.withMode(ReadMode.DEFAULT))
        : startRead(round);
  }

  private CompletableFuture<List<ReadResult>> readSpeculatively(ReadRound round) {
    return earlyReads
        .readRounds(this::startRead)
        .thenCompose(
            _ -> {
              List<ReadResult> results = earlyReads.findResults(round);
              if (results != null) {
                return CompletableFuture.completedFuture(results);
              }
              LeasedReads leased = new LeasedReads(gateway, owner.getSchemaVersion());
              if (holdsContendedLock
                  && leased.needsOtherSite(round, options.allowsLeases())
                  && earlyReads.addRound(round)) {
                throw new MuroException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: a remote read must precede the lock of a contended row");
              }
              return startRead(round);
            });
  }

  /** Thread-safe. */
  boolean takesExplicitLocks(ReadMode mode) {
    return (mode instanceof ReadMode.Explicit || mode instanceof ReadMode.NoWait)
        && !options.speculates();
  }

  private Request.LockedRead.Mode chooseMode(
      List<ReadRequest> reads, boolean exclusive, ReadMode mode) {
    boolean isDefault = mode instanceof ReadMode.Default;
    if (takesExplicitLocks(mode)) {
      return exclusive
          ? Request.LockedRead.Mode.EXPLICIT_EXCLUSIVE
          : Request.LockedRead.Mode.EXPLICIT_SHARED;
    }
    if (!exclusive) {
      return Request.LockedRead.Mode.SHARED;
    }
    if (!options.speculates()
        || !isDefault
        || readSet.getReadCount() + reads.size() > MAX_CHAINED_READ_COUNT
        || readSet.hasManyReads()
        || !reads.stream().allMatch(ReadRequest.Get.class::isInstance)) {
      return Request.LockedRead.Mode.EXCLUSIVE;
    }
    return isOnlyLock ? Request.LockedRead.Mode.FIRST_CHAINED : Request.LockedRead.Mode.CHAINED;
  }

  private CompletableFuture<List<ReadResult>> startRead(ReadRound round) {
    List<ReadRequest> requests = round.requests();
    if (options.policy() == ReadPolicy.SNAPSHOT) {
      return snapshot.read(round);
    }
    isOnlyLock = requests.size() == 1 && owner.getLockedGroups().isEmpty();
    return ReadFanOut.readAll(
        gateway.node(),
        requests,
        (route, reads, _) ->
            options.allowsLeases() && !round.exclusive()
                ? readUnderLease(route, round.withRequests(reads).withMode(ReadMode.DEFAULT))
                : readGroup(route, round.withRequests(reads)));
  }

  /** Reads at a lease holder in this site if that can serve {@code round}, and else with locks. */
  private CompletableFuture<List<ReadResult>> readUnderLease(GroupRoute route, ReadRound round) {
    List<ReadRequest> reads = round.requests();
    LeasedReads leased = new LeasedReads(gateway, owner.getSchemaVersion());
    NodeId holder = leased.findHolder(route);
    if (holder == null || readSet.hasManyReads()) {
      return readGroup(route, round);
    }
    return leased
        .readRows(holder, route.getGroupId(), reads)
        .thenCompose(
            rows -> {
              if (rows.isEmpty()) {
                return readGroup(route, round);
              }
              readSet.recordRows(
                  ReadSet.listReadRanges(reads, rows.get().results()), rows.get(), false);
              return CompletableFuture.completedFuture(rows.get().results());
            });
  }

  private CompletableFuture<List<ReadResult>> readGroup(GroupRoute route, ReadRound round) {
    BooleanSupplier isUnnecessary = watchRunningRead();
    if (isUnnecessary.getAsBoolean()) {
      return CompletableFuture.failedFuture(createCancellation());
    }
    GroupId group = route.getGroupId();
    boolean mayWait = !(round.mode() instanceof ReadMode.NoWait);
    boolean isStaged = readSet.mayStageReads(round.requests(), takesExplicitLocks(round.mode()));
    List<Span> coveringSpans =
        isStaged ? List.of() : readSet.chooseCoveringSpans(route.descriptor(), round.requests());
    FieldLock fields =
        readSet.isNearlyFull() || (round.fields().locksKey() && !takesExplicitLocks(round.mode()))
            ? FieldLock.WHOLE
            : round.fields();
    owner.getLockedGroups().add(group);
    Request.LockedRead request =
        new Request.LockedRead(
            group,
            owner.getSchemaVersion(),
            mayWait ? owner.getContender() : owner.getContender().withoutWaiting(),
            chooseMode(round.requests(), round.exclusive(), round.mode()),
            round.requests(),
            coveringSpans);
    long sentNanos = gateway.node().getMonotonicNanos();
    // A sample's duration begins with its recorder.
    var _ = getRecorder();
    if (request.mode().isExplicit()) {
      deadlocks.setDeadlockListener(this::handleDeadlock);
    }
    return gateway
        .callGroup(
            fields.equals(FieldLock.WHOLE) ? request : new Request.FieldRead(request, fields),
            CallOptions.DEFAULT.withCancellation(isUnnecessary))
        .thenApply(
            response -> {
              if (isUnnecessary.getAsBoolean()) {
                throw createCancellation();
              }
              return switch (response) {
                case Response.LockedRows rows -> {
                  int firstIndex = readSet.getReadCount();
                  readSet.recordLockedRead(request, fields, rows, isStaged);
                  if (request.mode().isExplicit()) {
                    explicitLocks.recordGrant(
                        request, rows, sentNanos, firstIndex, readSet.getReadCount());
                  }
                  holdsContendedLock |= rows.contended() && request.mode().isChained();
                  yield rows.results();
                }
                case Response.WrongGroup _ -> List.of();
                case Response.OutOfMemory _ when isStaged -> {
                  // The caller repeats an unanswered batch, which then locks spans.
                  readSet.recordMemoryShortage();
                  yield List.of();
                }
                default -> throw gateway.toException(group, response);
              };
            });
  }

  private boolean hasEnded() {
    return cancelled || coordinator != null;
  }

  /** Before the first read, the transaction's thread may call it too. */
  SampleRecorder getRecorder() {
    if (recorder == null) {
      recorder = new SampleRecorder(gateway.observer(), false);
    }
    return recorder;
  }
}
