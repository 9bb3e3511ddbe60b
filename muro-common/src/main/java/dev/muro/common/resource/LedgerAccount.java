package dev.muro.common.resource;

import dev.muro.common.CancellationScope;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of one session, transaction or query in the {@link MemoryLedger}. One thread at a time
 * may resize it; any thread may close it.
 */
public final class LedgerAccount implements AutoCloseable {
  /**
   * An account up to this size never touches the ledger. The limit on sessions bounds their sum.
   */
  public static final long FREE_BYTES = 16 * 1024;

  private static final long MAX_OVERTAKING_BYTES = 128 * 1024;

  /** After a stall of this length, the memory probably belongs to idle sessions. */
  private static final long IDLE_HOLDER_NANOS = Duration.ofSeconds(2).toNanos();

  /** Above any size, so that a closed account reserves nothing more. */
  private static final long CLOSED = Long.MAX_VALUE;

  private final MemoryLedger ledger;
  private final MemoryUse use;
  private final MemoryOwner owner;
  private final AtomicLong reservedBytes = new AtomicLong();

  public LedgerAccount(MemoryLedger ledger, MemoryUse use) {
    this(ledger, use, MemoryOwner.getCurrent());
  }

  public LedgerAccount(MemoryLedger ledger, MemoryUse use, MemoryOwner owner) {
    this.owner = owner;
    this.ledger = ledger;
    this.use = use;
  }

  /**
   * Grows to at least {@code sizeBytes}, or fails with 53200. A statement's thread first waits for
   * other work to release memory.
   */
  public void growTo(long sizeBytes) {
    if (tryGrowToHardLimit(sizeBytes)) {
      return;
    }
    if (!CancellationScope.isActive() || sizeBytes > ledger.getTaskShareBytes()) {
      throw ledger.createRefusal(use);
    }
    ledger.awaitOverdraft(
        use, Math.max(0, sizeBytes - reservedBytes.get()), () -> tryGrowToHardLimit(sizeBytes));
  }

  /** As {@link #growTo}, but returns false instead of failing. */
  public boolean tryGrowToHardLimit(long sizeBytes) {
    return tryGrowWithin(sizeBytes, ledger.getUseLimitBytes());
  }

  /** Grows to at least {@code sizeBytes}, or returns false beyond the ledger's soft limit. */
  public boolean tryGrowTo(long sizeBytes) {
    return tryGrowWithin(sizeBytes, ledger.getSoftLimitBytes());
  }

  /**
   * Blocks until {@link #tryGrowTo} succeeds, or fails with 53200 if the waiters make no progress.
   * A huge estimate reserves most of the soft limit, so the largest work runs alone. After a stall,
   * one reservation may cross the soft limit.
   */
  public void awaitGrowth(long sizeBytes, Runnable cancellationCheck) {
    long targetBytes = Math.min(sizeBytes, ledger.getSoftLimitBytes() / 8 * 7);
    // The waiters may need the memory that this account already holds.
    boolean mayOvertake = targetBytes <= MAX_OVERTAKING_BYTES || !isEmpty();
    if (!mayOvertake) {
      long startNanos = System.nanoTime();
      long extendedLimitBytes =
          Math.min(ledger.getSoftLimitBytes() + targetBytes, ledger.getUseLimitBytes());
      ledger.awaitReservation(
          use,
          false,
          () ->
              ledger.measureStallNanos(use, startNanos) > IDLE_HOLDER_NANOS
                  ? tryGrowWithin(targetBytes, extendedLimitBytes)
                  : tryGrowTo(targetBytes),
          cancellationCheck);
    } else if (!tryGrowToHardLimit(targetBytes)) {
      ledger.awaitReservation(use, true, () -> tryGrowToHardLimit(targetBytes), cancellationCheck);
    }
  }

  /** Releases what exceeds {@code sizeBytes}. */
  public void shrinkTo(long sizeBytes) {
    long heldBytes = reservedBytes.get();
    long targetBytes = sizeBytes <= FREE_BYTES ? 0 : sizeBytes;
    if (heldBytes > targetBytes
        && heldBytes != CLOSED
        && reservedBytes.compareAndSet(heldBytes, targetBytes)) {
      release(heldBytes - targetBytes);
    }
  }

  /** Returns what the other accounts of its use hold. This one must be open. */
  public long getOtherReservedBytes() {
    return ledger.getReservedBytes(use) - reservedBytes.get();
  }

  /** Returns whether this account holds nothing in the ledger. */
  public boolean isEmpty() {
    return reservedBytes.get() == 0;
  }

  /** Idempotent. */
  @Override
  public void close() {
    long heldBytes = reservedBytes.getAndSet(CLOSED);
    if (heldBytes != 0 && heldBytes != CLOSED) {
      release(heldBytes);
    }
  }

  private boolean tryGrowWithin(long sizeBytes, long limitBytes) {
    long heldBytes = reservedBytes.get();
    if (sizeBytes - FREE_BYTES <= heldBytes) {
      return true;
    }
    if (!ledger.tryReserve(use, sizeBytes - heldBytes, limitBytes)) {
      return false;
    }
    owner.addReservedBytes(use, sizeBytes - heldBytes);
    if (!reservedBytes.compareAndSet(heldBytes, sizeBytes)) {
      release(sizeBytes - heldBytes);
    }
    return true;
  }

  private void release(long bytes) {
    ledger.release(use, bytes);
    owner.addReservedBytes(use, -bytes);
  }
}
