package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A serializable read-write transaction. Reads take shared locks and see the transaction's own
 * writes, which stay buffered at the gateway until {@link #commit}. One thread at a time may call
 * it, except that any thread may call {@link #rollback}. Any future may fail with 40001.
 */
public interface KvTransaction extends LockingReader {
  /**
   * The limit on one write plus all deferred checks, beyond which a write throws 54000. See also
   * {@link StagingLimits}.
   */
  int MAX_WRITE_BYTES = 32 << 20;

  @Override
  default CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    return read(requests, false, ReadMode.DEFAULT);
  }

  @Override
  default CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests) {
    return read(requests, true, ReadMode.DEFAULT);
  }

  /**
   * Opens a snapshot of this transaction's present writes within {@code spans}. Its reads fail with
   * 53200 once the hidden writes have exceeded the node's memory.
   */
  default StatementSnapshot openStatementSnapshot(List<Span> spans) {
    throw new UnsupportedOperationException(
        "the transaction " + this + " has no statement snapshots");
  }

  /**
   * Locks and checks now the conditions and operations that were left to the commit, and confirms
   * the reads. Blocks.
   *
   * @throws ConditionFailedException if one fails, or they were too many to track
   */
  default void verifyAssumptions() {}

  /**
   * Locks the keys of all operations and deltas exclusively, and makes the commit fail with 40001
   * if an exclusive lock that is held now is lost. Transactions that have locked a common key thus
   * commit in the order in which this returns. Blocks.
   *
   * @throws ConditionFailedException if an operation is declined
   */
  void enforceLockOrder();

  /**
   * Creates a savepoint. Its undo does not cover what was left to the commit: conditions,
   * operations and deltas.
   */
  KvSavepoint createSavepoint();

  /** Buffers a write of {@code key}. */
  void put(Bytes key, Bytes value);

  /** Returns whether {@code key} has an operation or a delta that no read has applied yet. */
  default boolean hasOperation(Bytes key) {
    return false;
  }

  /**
   * Returns the first keys of {@code span} that this transaction has written, at least one if any.
   */
  default List<Bytes> listWrittenKeys(Span span) {
    throw new UnsupportedOperationException("the transaction " + this + " cannot list its writes");
  }

  /** Buffers a deletion of {@code key}. */
  void delete(Bytes key);

  /**
   * Buffers a write, and makes the commit fail with {@link ConditionFailedException} if {@code key}
   * exists. Makes no trip.
   *
   * @throws ConditionFailedException if this transaction has already put {@code key}
   */
  void putIfAbsent(Bytes key, Bytes value);

  /**
   * Like {@link #put}, for a key that is absent before this transaction whenever it commits, such
   * as an index entry of a new row. Nothing checks that, and the replicas need not read the key.
   */
  default void putAbsent(Bytes key, Bytes value) {
    put(key, value);
  }

  /**
   * Makes the commit fail with {@link ConditionFailedException} if {@code key} is absent. Its lock
   * conflicts only with a deletion of the key. Makes no trip.
   *
   * @throws ConditionFailedException if this transaction has already deleted {@code key}
   */
  void requirePresent(Bytes key);

  /**
   * Makes later requests carry {@code version}. It is for a transaction that has locked a newer
   * catalog than it began with, or that has to commit behind its own fence.
   */
  void setSchemaVersion(long version);

  /**
   * Makes the commit lock {@code key} and replace its value with what the leader's {@link
   * ValueTransformer} makes of it and {@code operation}. The commit fails with {@link
   * ConditionFailedException} if the key is absent or the transformer declines. Makes no trip.
   *
   * <p>A later read of {@code key} locks it exclusively and applies the operation at the gateway.
   * That read fails with the same exception if the transformer declines. So does a write that such
   * a read does not precede.
   *
   * @return false, with no effect, if this transaction has written {@code key}, has a savepoint or
   *     has too many such operations
   */
  boolean transformAtCommit(Bytes key, Bytes operation);

  /**
   * Like {@link #transformAtCommit}, but {@code delta} does not wait for other transactions' deltas
   * on {@code key} if the key's {@link Escrow} admits it. The commit may decline it because of an
   * unreplicated write; {@link #reserveDelta} does not.
   */
  boolean addDeltaAtCommit(Bytes key, Bytes delta);

  /**
   * Like {@link #addDeltaAtCommit}, but makes a trip to have {@code delta} admitted now. The commit
   * or a later read can then decline it only if the reservation was lost or that read had to wait.
   *
   * @return false, with no effect, also if {@code key} is absent. Fails with {@link
   *     DeltaDeclinedException} if the delta is declined; with an open savepoint, the result is
   *     false instead
   */
  CompletableFuture<Boolean> reserveDelta(Bytes key, Bytes delta);

  /**
   * Like {@link #requirePresent}, but makes a trip to check and lock {@code keys} now, unless this
   * transaction has done so or has written them.
   *
   * @return false, with no effect, if a key is absent or the transaction has too many such locks
   */
  CompletableFuture<Boolean> lockPresence(List<Bytes> keys);

  /**
   * Completes once this transaction's reads are known to be one snapshot of replicated writes, or
   * fails with 40001.
   *
   * <p>Locks pass on when a commit is appended, so a read can return a write that is not yet
   * replicated. And locks can be lost, so it can return a commit that changed an earlier read.
   * Await this before sending the client a row, row count or error that depends on a read or a
   * reserved delta, and before {@link #rollback}. It is already complete unless a read met such a
   * write, or a version newer than an earlier read under another leader. After a reserved delta and
   * any other request, it checks that both still hold. {@link #commit} implies it.
   */
  CompletableFuture<Void> confirmReads();

  /**
   * Commits and ends the transaction. Fails with 40003 if the outcome is unknown; after any other
   * failure nothing was applied and the locks are released.
   *
   * @return the commit timestamp
   */
  CompletableFuture<Long> commit();

  /**
   * Discards the writes, releases the locks and fails pending reads with 57014. Idempotent, and
   * without effect once {@link #commit} was called.
   */
  void rollback();

  /**
   * Like {@link #rollback}, but also ends a commit that has not reached a log of each of its
   * groups, which then fails with 57014. Any other commit completes as usual. Thread-safe.
   */
  default void cancel() {
    rollback();
  }

  /** Returns whether {@link #confirmReads} succeeds within {@code timeout}. */
  default CompletableFuture<Boolean> tryConfirmReads(Duration timeout) {
    return confirmReads().handle((_, failure) -> failure == null);
  }

  /** Fails the pending reads with 57014. The transaction keeps its locks and can continue. */
  default CompletableFuture<Void> interruptReads() {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns the argument of {@link #discardReads} that retains the reads so far. */
  default int getReadCount() {
    return 0;
  }

  /**
   * Exempts the reads after the first {@code retainedCount} from validation. Nothing that depends
   * on them may have been reported, and the writes since then must be undone.
   */
  default void discardReads(int retainedCount) {}

  default PrivateScope getPrivateScope() {
    return new PrivateScope();
  }

  /** Makes each later lock wait fail with 55P03 after {@code timeout}, unless that is zero. */
  default void setLockTimeout(Duration timeout) {}

  /**
   * Sets the policy of later reads, which is {@link ReadPolicy#LOCK} at first. {@link
   * ReadPolicy#SNAPSHOT} may be set only before the first lock, and permits no writes.
   */
  default void setReadPolicy(ReadPolicy policy) {}

  /**
   * Sets whether a read lease in this site may serve later shared reads and presence checks, and
   * validate them at the commit. They then lock nothing, so a change fails the commit with 40001.
   */
  default void setLeasedReads(boolean isAllowed) {}

  /**
   * Declares whether later reads only check constraints. Those concern the latest state, so {@link
   * #confirmReads} need not reconcile them with the reserved deltas.
   */
  default void setChecksOnly(boolean checksOnly) {}

  /**
   * Lets {@link #readForUpdate} return the values of undecided prepares; the commit then succeeds
   * only if they do. The caller must show nothing before that, and replay after 40001. After such a
   * read, {@link #confirmReads} and a commit without writes fail with {@link
   * ConditionFailedException}.
   */
  default void allowSpeculativeReads() {}

  /**
   * Returns the snapshot of {@link ReadPolicy#SNAPSHOT}, and counts all of {@code spans} as read.
   * The transaction closes the snapshot when it ends.
   */
  default CompletableFuture<KvSnapshot> shareSnapshot(List<Span> spans) {
    return shareSnapshot(spans, List.of());
  }

  /** As above, and also counts {@code filteredSpans} as read. */
  default CompletableFuture<KvSnapshot> shareSnapshot(
      List<Span> spans, List<FilteredSpan> filteredSpans) {
    throw new UnsupportedOperationException("the transaction " + this + " has no snapshot");
  }

  /**
   * Reads {@code key} at its leader without a lock or this transaction's writes. It proves nothing.
   */
  default CompletableFuture<ReadResult> peekValue(Bytes key) {
    return CompletableFuture.completedFuture(ReadResult.EMPTY);
  }

  /**
   * Like {@link #addDeltaAtCommit} for a delta that changes nothing, so a further operation on
   * {@code key} can join it.
   */
  default boolean addGuardAtCommit(Bytes key, Bytes guard) {
    return false;
  }

  /**
   * Starts to collect deferred writes, or returns null if the transaction is too large or has a
   * savepoint. Until they end, {@link #transformAtCommit} returns false, and a write that would
   * spill throws {@link ConditionFailedException}.
   */
  default @Nullable DeferredWrites beginDeferredWrites() {
    return null;
  }

  /**
   * Opens a fresh snapshot of {@code spans} for {@link ReadMode.Unvalidated}. The caller closes it.
   */
  default CompletableFuture<KvSnapshot> openUnvalidatedSnapshot(List<Span> spans) {
    throw new UnsupportedOperationException(
        "the transaction " + this + " has no unvalidated reads");
  }

  /** Runs {@code scans} for their locks. Unlike a read, it ignores this transaction's writes. */
  default CompletableFuture<List<ReadResult>> lockSpans(
      List<ReadRequest> scans, boolean isExclusive, ReadMode mode) {
    return read(scans, isExclusive, mode);
  }

  /**
   * Gives up all locks, as after a wound. The commit validates the reads that they protected. If
   * some are {@linkplain ReadMode.Explicit explicit}, it keeps all. It then fails with 40001 if
   * another transaction waits for them and {@code isDeadlocked}, which may block.
   */
  default void releaseLocks(BooleanSupplier isDeadlocked) {}

  /**
   * Gives up all locks, as after a wound, if the transaction has used a key of {@code spans}, and
   * neither a read nor the commit is running. If some are explicit, the transaction fails with
   * 40001 and {@code reason}. Thread-safe.
   */
  default void abandonLocks(List<Span> spans, String reason) {}

  /**
   * Declares that {@code span} has no committed row while the earlier reads are valid. A locking
   * read that finds one returns only after {@link #confirmReads} has succeeded.
   */
  default void setUncommittedSpan(Span span) {}

  /** Returns whether a savepoint is open. */
  default boolean hasSavepoint() {
    return false;
  }

  /** Runs {@code reads}, which block, so that they can be revoked. */
  default RevocableReads runRevocableReads(Runnable reads) {
    throw new UnsupportedOperationException("the transaction " + this + " cannot revoke reads");
  }

  /**
   * Fences {@code spans} for this transaction until the next call. A read of their keys fails with
   * 40001. After a write, so does the commit or that call.
   */
  default void setLocalFence(List<Span> spans) {
    throw new UnsupportedOperationException("the transaction " + this + " has no local fence");
  }

  /**
   * Runs {@code work}. Even if that fails, {@code releaseConsumer} gets the action that releases
   * its locks alone. The commit still validates its reads.
   */
  default void runWithReleasableLocks(Runnable work, Consumer<Runnable> releaseConsumer) {
    work.run();
  }

  /** Returns false only if the commit would send no key of {@code spans}. Blocks. */
  default boolean mayUseKeysIn(List<Span> spans) {
    return true;
  }
}
