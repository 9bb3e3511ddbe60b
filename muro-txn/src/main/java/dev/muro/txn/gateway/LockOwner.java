package dev.muro.txn.gateway;

import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.DeltaDeclinedException;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.KeyOwnership;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** A transaction's identity in the leaders' lock tables. Confined to the node loop. */
final class LockOwner {
  /** Each piece of a large request takes a round trip. */
  private static final int MIN_PIECE_SIZE = 16;

  private final GatewayContext gateway;
  private final Set<GroupId> lockedGroups = new LinkedHashSet<>();

  /** The key spaces of the writes that {@link #tryLockPart} has locked without a read. */
  private final Set<Span> reservedKeySpaces = new LinkedHashSet<>(0);

  private volatile long schemaVersion;
  private volatile long priority;
  private volatile long lockTimeoutNanos = Contender.NO_TIMEOUT;

  private final ExplicitLockSet explicitLocks;
  private final DeadlockDetector deadlocks;
  private int failedReadCount;

  /** Only the transaction's thread changes it. */
  private final AtomicLong savepointNumber = new AtomicLong();

  private volatile boolean hasReleasedSavepoint;

  /** Null before the first request, and after the locks were released. */
  private @Nullable TransactionId id;

  /** Creates an owner; a {@code priority} of 0 is replaced by the time of the first request. */
  LockOwner(GatewayContext gateway, long schemaVersion, long priority) {
    this.gateway = gateway;
    this.schemaVersion = schemaVersion;
    this.priority = priority;
    explicitLocks = new ExplicitLockSet(gateway, this);
    deadlocks = new DeadlockDetector(gateway.node());
  }

  DeadlockDetector getDeadlocks() {
    return deadlocks;
  }

  ExplicitLockSet getExplicitLocks() {
    return explicitLocks;
  }

  /** Thread-safe. */
  long getPriority() {
    return priority;
  }

  long getSchemaVersion() {
    return schemaVersion;
  }

  /** Thread-safe. */
  void setSchemaVersion(long version) {
    schemaVersion = version;
  }

  /** Thread-safe. */
  void setLockTimeout(long nanos) {
    lockTimeoutNanos = nanos;
  }

  /** Deducts {@code waitedNanos} from the timeout of a lock wait that a new holder continues. */
  void shortenLockTimeout(long waitedNanos) {
    setLockTimeout(Math.max(1, lockTimeoutNanos - waitedNanos));
  }

  /**
   * Makes leaders time the next lock wait from its own start. They continue a wait for as long as
   * the requests carry the same timeout, which this changes by a nanosecond.
   */
  void recordFailedRead() {
    failedReadCount++;
  }

  /** Returns the current lock holder, and starts one if there is none. */
  Contender getContender() {
    if (id == null) {
      id = gateway.registry().startTransaction(gateway.deadline(), deadlocks, this::reclaimLocks);
    }
    assignPriority();
    return new Contender(
        id, priority, Math.max(1, lockTimeoutNanos - failedReadCount), savepointNumber.get());
  }

  /** Starts the transaction's age, unless it has one. */
  void assignPriority() {
    if (priority == 0) {
      priority = gateway.node().getClock().nextTimestamp();
    }
  }

  /** Returns the groups that {@link #releaseLocks} notifies, as a modifiable set. */
  Set<GroupId> getLockedGroups() {
    return lockedGroups;
  }

  /** Ends the current lock holder. A later request starts a new one with the same priority. */
  void releaseLocks() {
    TransactionId released = id;
    if (released != null) {
      id = null;
      gateway.registry().endTransaction(released);
      lockedGroups.forEach(
          group -> gateway.caller().notifyLeader(new Request.Release(group, released)));
      lockedGroups.clear();
    }
  }

  private void reclaimLocks() {
    releaseIdleLocks(
        Timeouts.IDLE_HOLDER_NANOS, "it was idle while a leader needed the memory of its locks");
  }

  /** Implements {@link Transaction#abandonLocks} for the transaction of {@code session}. */
  void abandonLocks(List<Span> spans, LockingSession session, boolean hasEnded, String reason) {
    if (!hasEnded
        && deadlocks.isIdleFor(0)
        && (spans.stream().anyMatch(span -> reservedKeySpaces.stream().anyMatch(span::overlaps))
            || session.hasReadIn(spans).getNow(false))) {
      releaseIdleLocks(0, reason);
    }
  }

  private void recordKeySpaces(List<Write> writes) {
    Span keySpace = null;
    for (Write write : writes) {
      if (keySpace == null || !keySpace.contains(write.key())) {
        keySpace = PackedWrites.getKeySpace(write.key());
        reservedKeySpaces.add(keySpace);
      }
    }
  }

  /**
   * Gives up all locks if the transaction has been idle for {@code idleNanos}. Its next check of
   * explicit ones then fails with {@code reason}.
   */
  private void releaseIdleLocks(long idleNanos, String reason) {
    if (deadlocks.isIdleFor(idleNanos)) {
      if (!explicitLocks.isEmpty()) {
        var _ = explicitLocks.recordLoss(reason);
      }
      releaseLocks();
    }
  }

  /** Returns the number of a new savepoint, which later locks carry. Thread-safe. */
  long startSavepoint() {
    return savepointNumber.incrementAndGet();
  }

  /** Returns whether a buffered condition may have lost its lock. Thread-safe. */
  boolean hasReleasedSavepoint() {
    return hasReleasedSavepoint;
  }

  /** Releases the locks since the savepoint {@code firstNumber}. Thread-safe. */
  void releaseSavepoint(long firstNumber) {
    hasReleasedSavepoint = true;
    releaseNumbers(firstNumber, savepointNumber.getAndIncrement());
  }

  /** Implements {@link Transaction#runWithReleasableLocks}, on the transaction's thread. */
  void runWithReleasableLocks(Runnable work, Consumer<Runnable> releaseConsumer) {
    long firstNumber = startSavepoint();
    try {
      work.run();
    } finally {
      long lastNumber = savepointNumber.getAndIncrement();
      releaseConsumer.accept(
          () -> {
            hasReleasedSavepoint = true;
            releaseNumbers(firstNumber, lastNumber);
          });
    }
  }

  /** Releases the locks from savepoint {@code firstNumber} to {@code lastNumber}. Thread-safe. */
  void releaseNumbers(long firstNumber, long lastNumber) {
    gateway
        .node()
        .execute(
            () -> {
              explicitLocks.removeSavepointLocks(firstNumber, lastNumber);
              deadlocks.recordRelease();
              TransactionId holder = id;
              if (holder != null) {
                lockedGroups.forEach(
                    group ->
                        gateway
                            .caller()
                            .notifyLeader(
                                new Request.ReleaseSavepoint(
                                    group, holder, firstNumber, lastNumber)));
              }
            });
  }

  /** Like {@link #lockPart}, but returns false if a key is absent. */
  CompletableFuture<Boolean> tryLockPart(
      CommitPart whole,
      long readTimestamp,
      BooleanSupplier cancelled,
      Consumer<Response.Admitted> admissionListener) {
    recordKeySpaces(whole.writes());
    return lockPart(whole, readTimestamp, cancelled, admissionListener)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof ConditionFailedException failed
                        && !(failed instanceof DeltaDeclinedException)
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Cuts a large {@code part} into short steps of its leader. Deltas that one log entry may have to
   * hold stay together, so that the leader limits the total size of their rows.
   */
  private List<CommitPart> splitPart(CommitPart part) {
    int pieceSize = Math.max(MIN_PIECE_SIZE, 2 * gateway.spillArea().getLimits().chunkWriteCount());
    int wholeSize = 4 * pieceSize;
    if (part.writes().size() + part.conditions().size() + part.reads().size() <= wholeSize) {
      return List.of(part);
    }
    List<CommitPart> pieces = new ArrayList<>();
    splitList(part.writes(), part.writes().size() <= wholeSize ? wholeSize : pieceSize)
        .forEach(writes -> pieces.add(new CommitPart(writes, List.of(), List.of())));
    splitList(part.conditions(), pieceSize)
        .forEach(conditions -> pieces.add(new CommitPart(List.of(), conditions, List.of())));
    splitList(part.reads(), pieceSize)
        .forEach(reads -> pieces.add(new CommitPart(List.of(), List.of(), reads)));
    return pieces;
  }

  private static <T> List<List<T>> splitList(List<T> elements, int pieceSize) {
    return elements.stream().gather(Gatherers.windowFixed(pieceSize)).toList();
  }

  /** Returns the first answer that is no success, or else the last. */
  private CompletableFuture<Response> callInTurn(
      Iterator<Request.LockPart> requests, CallOptions options) {
    CompletableFuture<Response> answer = gateway.callGroup(requests.next(), options);
    return requests.hasNext()
        ? answer.thenCompose(
            response ->
                response instanceof Response.Done || response instanceof Response.Admitted
                    ? callInTurn(requests, options)
                    : answer)
        : answer;
  }

  /** Sends {@link Request.LockPart} for {@code whole} in one parallel round, following splits. */
  CompletableFuture<Void> lockPart(
      CommitPart whole,
      long readTimestamp,
      BooleanSupplier cancelled,
      Consumer<Response.Admitted> admissionListener) {
    if (cancelled.getAsBoolean()) {
      return CompletableFuture.failedFuture(LockingSession.createCancellation());
    }
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    List<GroupId> staleGroups = new ArrayList<>(0);
    CompletableFuture<Void> result = new CompletableFuture<>();
    CallOptions options =
        CallOptions.DEFAULT.withCancellation(() -> result.isDone() || cancelled.getAsBoolean());
    KeyOwnership.partitionCommit(gateway.node().getLayout(), whole)
        .forEach(
            (group, part) -> {
              lockedGroups.add(group);
              Contender contender = getContender();
              Iterator<Request.LockPart> requests =
                  splitPart(part).stream()
                      .map(
                          piece ->
                              new Request.LockPart(
                                  group, schemaVersion, contender, readTimestamp, piece))
                      .iterator();
              calls.add(
                  callInTurn(requests, options)
                      .thenAccept(
                          response -> {
                            switch (response) {
                              case Response.Done _ -> {}
                              case Response.Admitted admitted -> admissionListener.accept(admitted);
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
                        : lockPart(whole, readTimestamp, cancelled, admissionListener)),
        result);
    return result;
  }
}
