package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A serializable read-write transaction. Reads take shared locks and see the transaction's own
 * writes, which stay buffered at the gateway until {@link #commit}. One thread at a time may call
 * it, except that any thread may call {@link #rollback}. Any future may fail with 40001.
 */
public interface KvTransaction extends WriteSet, LockingReader, ExplicitLocks {
  @Override
  default CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    return read(requests, false, ReadMode.DEFAULT);
  }

  @Override
  default CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests) {
    return read(requests, true, ReadMode.DEFAULT);
  }

  /**
   * Locks and checks now the conditions and operations that were left to the commit, and confirms
   * the reads. Blocks.
   *
   * @throws ConditionFailedException if one fails, or they were too many to track
   */
  default void verifyAssumptions() {}

  /**
   * Makes later requests carry {@code version}. It is for a transaction that has locked a newer
   * catalog than it began with, or that has to commit behind its own fence.
   */
  void setSchemaVersion(long version);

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
   * Like {@link #confirmReads}. If deltas that were reserved in bulk have needed many
   * confirmations, it first blocks until it has locked their keys, which ends that cost.
   */
  default CompletableFuture<Void> confirmReadsAtBoundedCost() {
    return confirmReads();
  }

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

  /** Returns the options of later reads, which are {@link ReadOptions#DEFAULT} at first. */
  default ReadOptions getReadOptions() {
    return ReadOptions.DEFAULT;
  }

  /** Replaces the options of later reads. */
  default void setReadOptions(ReadOptions options) {}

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
   * Opens a fresh snapshot of {@code spans} for {@link ReadMode.Unvalidated}. The caller closes it.
   */
  default CompletableFuture<KvSnapshot> openUnvalidatedSnapshot(List<Span> spans) {
    throw new UnsupportedOperationException(
        "the transaction " + this + " has no unvalidated reads");
  }

  /**
   * Declares that {@code span} has no committed row while the earlier reads are valid. A locking
   * read that finds one returns only after {@link #confirmReads} has succeeded.
   */
  default void setUncommittedSpan(Span span) {}

  /**
   * Fences {@code spans} for this transaction until the next call. A read of their keys fails with
   * 40001. After a write, so does the commit or that call.
   */
  default void setLocalFence(List<Span> spans) {
    throw new UnsupportedOperationException("the transaction " + this + " has no local fence");
  }

  /** Returns false only if the commit would send no key of {@code spans}. Blocks. */
  default boolean mayUseKeysIn(List<Span> spans) {
    return true;
  }

  /**
   * Makes {@code snapshot} that of {@link ReadPolicy#SNAPSHOT}. It must precede all other calls
   * that read or write. The caller closes it, and releases its guards before {@link #commit}.
   */
  default void adoptSnapshot(BlockSnapshot snapshot) {
    throw new UnsupportedOperationException("the transaction " + this + " has no snapshot");
  }

  /** Adds {@code reads} of the adopted snapshot to the read set. */
  default CompletableFuture<Void> recordSnapshotReads(SnapshotReads reads) {
    throw new UnsupportedOperationException("the transaction " + this + " has no snapshot");
  }
}
