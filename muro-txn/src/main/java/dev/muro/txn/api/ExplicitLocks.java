package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The locks that a read-write transaction takes and releases apart from its reads and writes. */
public interface ExplicitLocks extends LockingReader {
  /**
   * Locks the keys of all operations and deltas exclusively, and makes the commit fail with 40001
   * if an exclusive lock that is held now is lost. Transactions that have locked a common key thus
   * commit in the order in which this returns. Blocks.
   *
   * @throws ConditionFailedException if an operation is declined
   */
  void enforceLockOrder();

  /**
   * Like {@link WriteSet#requirePresent}, but makes a trip to check and lock {@code keys} now,
   * unless this transaction has done so or has written them.
   *
   * @return false, with no effect, if a key is absent or the transaction has too many such locks
   */
  CompletableFuture<Boolean> lockPresence(List<Bytes> keys);

  /** Makes each later lock wait fail with 55P03 after {@code timeout}, unless that is zero. */
  default void setLockTimeout(Duration timeout) {}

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

  /** Runs {@code reads}, which block, so that they can be revoked. */
  default RevocableReads runRevocableReads(Runnable reads) {
    throw new UnsupportedOperationException("the transaction " + this + " cannot revoke reads");
  }

  /**
   * Runs {@code work}. Even if that fails, {@code releaseConsumer} gets the action that releases
   * its locks alone. The commit still validates its reads.
   */
  default void runWithReleasableLocks(Runnable work, Consumer<Runnable> releaseConsumer) {
    work.run();
  }
}
