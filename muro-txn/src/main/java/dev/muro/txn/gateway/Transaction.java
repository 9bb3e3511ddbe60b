package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.ClusterFeature;
import dev.muro.common.Futures;
import dev.muro.common.InterruptibleFuture;
import dev.muro.common.Invariants;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.Layout;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.DeferredWrites;
import dev.muro.txn.api.DeltaDeclinedException;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.FilteredSpan;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.PrivateScope;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadOptions;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.SnapshotReads;
import dev.muro.txn.api.StatementSnapshot;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.StatementDeadline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The caller's side of a read-write transaction: its buffer, merged into the results of reads. */
final class Transaction implements KvTransaction {
  private final GatewayContext gateway;
  private final ValueTransformer transformer;
  private final LockOwner owner;
  private final LockingSession session;
  private final WriteBuffer buffer;
  private final BulkReservations bulk;
  private final AtomicBoolean ended = new AtomicBoolean();

  /** Whether the session was used, and so has state on the node loop. */
  private volatile boolean started;

  /** Its replay needs only to report the decline, and would otherwise wait for it a second time. */
  private final CommitSubmission.@Nullable Decline previousDecline;

  private volatile @Nullable CommitSubmission submission;
  private LocalFence localFence = LocalFence.NONE;

  Transaction(
      GatewayContext gateway,
      ValueTransformer transformer,
      long schemaVersion,
      @Nullable Transaction previousAttempt) {
    this.transformer = transformer;
    CommitSubmission previousCommit = previousAttempt == null ? null : previousAttempt.submission;
    previousDecline = previousCommit == null ? null : previousCommit.getDecline();
    buffer =
        new WriteBuffer(gateway.spillArea(), gateway.node().isActive(ClusterFeature.STAGED_PARTS));
    bulk = new BulkReservations(this, buffer);
    // The client does not see a replay, so its statement's deadline runs on.
    this.gateway = previousAttempt == null ? gateway : previousAttempt.gateway;
    long priority = previousAttempt == null ? 0 : previousAttempt.owner.getPriority();
    owner = new LockOwner(this.gateway, schemaVersion, priority);
    session =
        new LockingSession(
            this.gateway, owner, previousAttempt == null ? null : previousAttempt.session);
  }

  StatementDeadline getDeadline() {
    return gateway.deadline();
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(
      List<ReadRequest> requests, boolean isExclusive, ReadMode mode) {
    return read(requests, isExclusive, mode, FieldLock.WHOLE);
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(
      List<ReadRequest> requests, boolean isExclusive, ReadMode mode, FieldLock fields) {
    return startRead(new ReadRound(List.copyOf(requests), isExclusive, mode, fields), null);
  }

  @Override
  public CompletableFuture<List<ReadResult>> lockSpans(
      List<ReadRequest> scans, boolean isExclusive, ReadMode mode) {
    started = true;
    checkNotEnded();
    return submitRead(() -> session.read(new ReadRound(scans, isExclusive, mode)));
  }

  @Override
  public CompletableFuture<KvSnapshot> openUnvalidatedSnapshot(List<Span> spans) {
    return gateway.submit(() -> session.openUnvalidatedSnapshot(spans));
  }

  @Override
  public void releaseLocks(BooleanSupplier isDeadlocked) {
    if (Futures.await(submitRead(session::yieldLocks)) && isDeadlocked.getAsBoolean()) {
      Futures.await(submitRead(() -> CompletableFuture.failedFuture(session.abortForDeadlock())));
    }
  }

  @Override
  public void abandonLocks(List<Span> spans, String reason) {
    gateway.node().execute(() -> owner.abandonLocks(spans, session, ended.get(), reason));
  }

  CompletableFuture<List<ReadResult>> startRead(ReadRound read, @Nullable HiddenWrites hidden) {
    localFence.checkReads(read.requests());
    if (!buffer.reserveReads(read.requests().size())) {
      session.getReadSet().recordMemoryShortage();
    }
    return readThroughBuffer(read, hidden);
  }

  @Override
  public StatementSnapshot openStatementSnapshot(List<Span> spans) {
    return new BufferSnapshot(this, buffer, buffer.openSnapshot(spans));
  }

  @Override
  public void verifyAssumptions() {
    started = true;
    checkNotEnded();
    List<Condition> conditions = buffer.getAssumptions().takeConditions();
    List<Bytes> operationKeys = buffer.listOperationKeys();
    buffer.reserveReads(conditions.size());
    ConditionVerifier.verifyConditions(
        conditions,
        (reads, isExclusive) -> Futures.await(submitRead(() -> session.read(reads, isExclusive))));
    lockOperations(operationKeys);
    Futures.await(confirmReads());
  }

  @Override
  public List<Bytes> listWrittenKeys(Span span) {
    ReadRequest.Scan scan = new ReadRequest.Scan(span, false, Integer.MAX_VALUE, Integer.MAX_VALUE);
    return buffer.findOverlay(scan).writes().stream().map(Write::key).toList();
  }

  @Override
  public void enforceLockOrder() {
    lockOperations(buffer.listUpdatedOperationKeys());
    session.getReadSet().requireRowLocks();
  }

  /** Blocks until the operations on {@code keys} are ordinary writes. */
  void lockOperations(List<Bytes> keys) {
    if (!keys.isEmpty()) {
      started = true;
      checkNotEnded();
      buffer.reserveReads(keys.size());
      Futures.await(submitRead(() -> applyOperations(keys)));
    }
  }

  @Override
  public CompletableFuture<Void> confirmReadsAtBoundedCost() {
    if (session.hasUnconfirmedReads()) {
      bulk.recordConfirmation();
    }
    return confirmReads();
  }

  @Override
  public List<Span> partitionScan(Span span) {
    return gateway.node().getLayout().partitionSpan(span).stream()
        .map(Layout.Segment::span)
        .toList();
  }

  @Override
  public void put(Bytes key, Bytes value) {
    buffer.addWrite(key, value);
    finishWrite(key);
  }

  @Override
  public boolean hasOperation(Bytes key) {
    return buffer.hasOperation(key);
  }

  @Override
  public void delete(Bytes key) {
    buffer.addWrite(key, null);
    finishWrite(key);
  }

  @Override
  public void putIfAbsent(Bytes key, Bytes value) {
    buffer.addInsert(key, value);
    finishWrite(key);
  }

  /** Runs {@code read} on the node loop, which may use the buffer until the result is done. */
  private <T> CompletableFuture<T> submitRead(Supplier<CompletableFuture<T>> read) {
    adoptLockTimeout();
    // The interruption repeats, since a read that has applied operations queues its second step.
    CompletableFuture<T> result =
        new InterruptibleFuture<>(
            future -> gateway.repeatUntilDone(future, session::interruptReads));
    gateway.node().execute(() -> GatewayContext.forwardResult(read.get(), result));
    return result;
  }

  @Override
  public CompletableFuture<Boolean> tryConfirmReads(Duration timeout) {
    return gateway.completeOnTimeout(
        KvTransaction.super.tryConfirmReads(timeout), false, timeout.toNanos());
  }

  private void adoptLockTimeout() {
    if (CancellationScope.isActive()) {
      setLockTimeout(CancellationScope.getLockTimeout());
    }
  }

  @Override
  public CompletableFuture<Void> interruptReads() {
    return runOnLoop(session::interruptReads);
  }

  private CompletableFuture<Void> runOnLoop(Runnable action) {
    return submitRead(
        () -> {
          action.run();
          return CompletableFuture.completedFuture(null);
        });
  }

  private void checkNotEnded() {
    CancellationScope.checkCancellation();
    if (ended.get()) {
      throw LockingSession.createCancellation();
    }
  }

  private void finishWrite(Bytes key) {
    getPrivateScope().recordLock(key);
    // A rollback on another thread may have missed the new spill.
    if (buffer.spillIfFull() && ended.get()) {
      buffer.discardSpill();
    }
  }

  @Override
  public KvSavepoint createSavepoint() {
    KvSavepoint savepoint = buffer.createSavepoint();
    if (ended.get()) {
      buffer.discardSpill();
    }
    return new LockingSavepoint(savepoint, owner, owner.startSavepoint());
  }

  @Override
  public PrivateScope getPrivateScope() {
    return session.getPrivateScope();
  }

  @Override
  public boolean hasSavepoint() {
    return buffer.hasSavepoint();
  }

  @Override
  public RevocableLocks runRevocableReads(Runnable reads) {
    return session.runRevocableReads(this, reads);
  }

  @Override
  public void setLocalFence(List<Span> spans) {
    localFence.checkWrites(buffer);
    localFence = new LocalFence(spans);
  }

  @Override
  public void runWithReleasableLocks(Runnable work, Consumer<Runnable> releaseConsumer) {
    owner.runWithReleasableLocks(work, releaseConsumer);
  }

  @Override
  public boolean mayUseKeysIn(List<Span> spans) {
    return spans.stream().anyMatch(buffer::hasKeyIn)
        || Futures.await(submitRead(() -> session.hasReadIn(spans)));
  }

  @Override
  public int getReadCount() {
    return session.getReadSet().getReadCount();
  }

  @Override
  public void discardReads(int retainedCount) {
    if (started && buffer.hasSavepoint()) {
      runOnLoop(() -> session.discardReads(retainedCount)).join();
    }
  }

  @Override
  public @Nullable DeferredWrites beginDeferredWrites() {
    return buffer.beginDeferral() ? bulk : null;
  }

  boolean hasEnded() {
    return ended.get();
  }

  @Override
  public void putAbsent(Bytes key, Bytes value) {
    buffer.addAbsentWrite(key, value);
    finishWrite(key);
  }

  @Override
  public void requirePresent(Bytes key) {
    buffer.addCondition(key, true);
  }

  @Override
  public boolean hasRoomForConditions() {
    return buffer.hasRoomForCondition();
  }

  @Override
  public boolean requireAbsent(Bytes key) {
    boolean hasRoom = buffer.hasRoomForCondition();
    if (hasRoom) {
      buffer.addCondition(key, false);
    }
    return hasRoom;
  }

  @Override
  public boolean transformAtCommit(Bytes key, Bytes operation) {
    return joinGuard(key, operation, buffer::addTransform);
  }

  @Override
  public boolean addDeltaAtCommit(Bytes key, Bytes delta) {
    return joinGuard(key, delta, buffer::addDelta);
  }

  @Override
  public boolean addGuardAtCommit(Bytes key, Bytes guard) {
    return joinGuard(key, guard, buffer::addGuard);
  }

  @Override
  public CompletableFuture<ReadResult> peekValue(Bytes key) {
    return gateway.submit(() -> session.peekValue(key));
  }

  /** Passes {@code operation} to {@code adder}, combined with the guard of {@code key}, if any. */
  private boolean joinGuard(Bytes key, Bytes operation, BiPredicate<Bytes, Bytes> adder) {
    getPrivateScope().recordLock(key);
    Bytes guard = buffer.removeGuard(key);
    boolean isAdded =
        adder.test(key, guard == null ? operation : transformer.addGuard(operation, guard));
    Invariants.check(isAdded || guard == null, "the write buffer did not replace a guard");
    return isAdded;
  }

  @Override
  public CompletableFuture<Boolean> reserveDelta(Bytes key, Bytes delta) {
    if (!buffer.acceptsReservation(key)) {
      return CompletableFuture.completedFuture(false);
    }
    Write write = new Write(key, delta, Write.Kind.DELTA);
    // Whatever this attempt has read or reserved is newer than that decline, and may contradict it.
    CompletableFuture<Boolean> reserved =
        !started && previousDecline != null && previousDecline.delta().equals(write)
            ? CompletableFuture.failedFuture(previousDecline.failure())
            : reservePart(
                new CommitPart(List.of(write), List.of(), List.of()),
                () -> buffer.addDelta(key, delta));
    // With a savepoint the transaction can commit after the decline, so it must read under a lock.
    return buffer.hasSavepoint()
        ? reserved.exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof DeltaDeclinedException
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        : reserved;
  }

  @Override
  public boolean acceptsDelta(Bytes key) {
    return buffer.findWrite(key) == null;
  }

  @Override
  public int getMaxDeltaCount() {
    return buffer.countFreeDeltas();
  }

  @Override
  public boolean addDeltas(List<KeyValue> deltas, boolean areReserved) {
    return bulk.addDeltas(deltas, areReserved);
  }

  @Override
  public CompletableFuture<Boolean> lockPresence(List<Bytes> keys) {
    return bulk.lockPresence(keys, owner);
  }

  CompletableFuture<Boolean> reservePart(CommitPart part, Runnable onReserved) {
    started = true;
    if (ended.get()) {
      return CompletableFuture.failedFuture(LockingSession.createCancellation());
    }
    return submitRead(
        () ->
            session
                .reservePart(part)
                .thenApply(
                    reserved -> {
                      if (reserved) {
                        onReserved.run();
                      }
                      return reserved;
                    })
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null
                          && !(Futures.unwrap(failure) instanceof DeltaDeclinedException)) {
                        buffer.recordAbandonedReservation();
                      }
                    }));
  }

  @Override
  public void setSchemaVersion(long version) {
    owner.setSchemaVersion(version);
  }

  @Override
  public ReadOptions getReadOptions() {
    return session.getReadOptions();
  }

  @Override
  public void setReadOptions(ReadOptions options) {
    session.setReadOptions(options);
  }

  @Override
  public CompletableFuture<KvSnapshot> shareSnapshot(
      List<Span> spans, List<FilteredSpan> filteredSpans) {
    started = true;
    return ended.get()
        ? CompletableFuture.failedFuture(LockingSession.createCancellation())
        : submitRead(() -> session.shareSnapshot(spans, filteredSpans));
  }

  @Override
  public void adoptSnapshot(BlockSnapshot snapshot) {
    session.snapshot.adoptBlock(snapshot);
  }

  @Override
  public CompletableFuture<Void> recordSnapshotReads(SnapshotReads reads) {
    started = true;
    return runOnLoop(() -> session.snapshot.recordReads(reads));
  }

  @Override
  public void setLockTimeout(Duration timeout) {
    owner.setLockTimeout(timeout.isZero() ? Contender.NO_TIMEOUT : timeout.toNanos());
  }

  @Override
  public CompletableFuture<Void> confirmReads() {
    return session.hasUnconfirmedReads()
        ? submitRead(session::confirmReads)
        : CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Long> commit() {
    CommitSubmission commit;
    try {
      localFence.checkWrites(buffer);
      // The admission of a delta is a read of its key, which an undo does not take back.
      var keys = buffer.getUndoneDeltas();
      if (!keys.isEmpty()) {
        Futures.await(submitRead(() -> ReservedDeltas.validateDeltas(session, transformer, keys)));
      }
      commit =
          new CommitSubmission(
              gateway,
              session,
              buffer,
              buffer.finishSpilling(session.getReadSet().hasStagedReads(), this::checkNotEnded));
      if (!started) {
        commit.prefetchRows();
      }
      checkNotEnded();
    } catch (RuntimeException failure) {
      rollback();
      return CompletableFuture.failedFuture(
          failure instanceof MuroException
              ? failure
              : new MuroException(
                  SqlState.INTERNAL_ERROR, "the commit was not sent after " + failure, failure));
    }
    if (ended.getAndSet(true)) {
      return CompletableFuture.failedFuture(LockingSession.createCancellation());
    }
    submission = commit;
    adoptLockTimeout();
    return commit.submit(owner.getSchemaVersion());
  }

  @Override
  public void setUncommittedSpan(Span span) {
    session.uncommittedKeys.setSpan(span);
  }

  @Override
  public void rollback() {
    if (ended.getAndSet(true)) {
      return;
    }
    buffer.close();
    if (started) {
      session.cancel();
    }
  }

  @Override
  public void cancel() {
    rollback();
    session.cancel();
  }

  private CompletableFuture<List<ReadResult>> readThroughBuffer(
      ReadRound read, @Nullable HiddenWrites hidden) {
    if (!read.requests().isEmpty()) {
      started = true;
    }
    if (ended.get()) {
      return CompletableFuture.failedFuture(LockingSession.createCancellation());
    }
    List<Bytes> transformedKeys = buffer.listTransformedKeys(read.requests());
    if (!transformedKeys.isEmpty()) {
      return submitRead(
          () -> applyOperations(transformedKeys).thenCompose(_ -> readThroughBuffer(read, hidden)));
    }
    BufferedRound round = new BufferedRound(read.requests(), buffer, hidden);
    if (session.takesExplicitLocks(read.mode())) {
      round.lockOwnKeys();
    }
    List<ReadRequest> remote = round.getRemoteRequests();
    if (remote.isEmpty()) {
      return CompletableFuture.completedFuture(round.mergeResults(List.of()));
    }
    if (read.mode() instanceof ReadMode.Unvalidated(KvSnapshot snapshot)) {
      return snapshot.read(remote).thenApply(round::mergeResults);
    }
    return submitRead(
        () ->
            session
                .readForStatement(read.withRequests(remote))
                .thenApply(
                    results -> {
                      buffer.getValueSizes().recordResults(results);
                      return round.mergeResults(results);
                    }));
  }

  /** Makes ordinary writes of the operations on {@code keys}. Confined to the node loop. */
  private CompletableFuture<Void> applyOperations(List<Bytes> keys) {
    return session
        .read(keys.stream().<ReadRequest>map(ReadRequest.Get::new).toList(), true)
        .thenAccept(
            results -> {
              for (int i = 0; i < keys.size(); i++) {
                buffer.applyOperation(keys.get(i), results.get(i).getValue(), transformer);
                session.removeReservation(keys.get(i));
              }
            });
  }
}
