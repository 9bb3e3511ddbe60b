package dev.muro.exec.operator.memory;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.MemoryUse;
import dev.muro.exec.operator.spill.SpillExecutor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The budgets of heap and of spill files that all queries of a node share. Thread-safe. */
public final class MemoryPool {
  /** Spill files may take this many times the heap budget. */
  private static final long SPILL_FACTOR = 64;

  /** The next query may use the headroom after this time, since the last may be idle or blocked. */
  private static final long HEADROOM_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private record HeadroomGrant(MemoryAccount query, long grantedAtNanos) {}

  private final AtomicReference<@Nullable HeadroomGrant> lastGrant = new AtomicReference<>();
  private final long capacityBytes;
  private final MemoryLedger ledger;

  private final Path spillDirectory;
  private final SpillExecutor spillExecutor;
  private final AtomicLong spillBytes = new AtomicLong();
  private final AtomicLong totalSpilledBytes = new AtomicLong();
  private volatile boolean forcesSpills;

  /** Creates a pool in {@code ledger} that spills to {@code spillDirectory}. */
  public MemoryPool(MemoryLedger ledger, Path spillDirectory) {
    this(ledger, spillDirectory, SpillExecutor.INLINE);
  }

  public MemoryPool(MemoryLedger ledger, Path spillDirectory, SpillExecutor spillExecutor) {
    this.spillExecutor = spillExecutor;
    this.ledger = ledger;
    this.capacityBytes = ledger.getUseLimitBytes();
    this.spillDirectory = spillDirectory;
  }

  /** Reserves {@code bytes}, or fails with 53200 and reserves nothing. */
  public void reserve(long bytes) {
    ledger.reserve(MemoryUse.QUERIES, bytes);
  }

  /**
   * Reserves {@code bytes}, or returns false. The last eighth of the pool is headroom. Queries get
   * it one at a time, so that one can finish while the others hold memory and wait for more.
   */
  boolean tryReserve(long bytes, boolean mayUseHeadroom) {
    return ledger.tryReserve(
        MemoryUse.QUERIES, bytes, mayUseHeadroom ? capacityBytes : capacityBytes / 8 * 7);
  }

  boolean tryGrantHeadroom(MemoryAccount query) {
    HeadroomGrant last = lastGrant.get();
    long nowNanos = System.nanoTime();
    return (last == null || nowNanos - last.grantedAtNanos() > HEADROOM_INTERVAL_NANOS)
        && lastGrant.compareAndSet(last, new HeadroomGrant(query, nowNanos));
  }

  void releaseHeadroom(MemoryAccount query) {
    lastGrant.updateAndGet(last -> last != null && last.query().equals(query) ? null : last);
  }

  /** See {@link MemoryLedger#awaitOverdraft}. */
  void awaitOverdraft(long bytes, BooleanSupplier attempt) {
    ledger.awaitOverdraft(MemoryUse.QUERIES, bytes, attempt);
  }

  /** Returns {@code bytes} of an earlier reservation. */
  public void release(long bytes) {
    ledger.release(MemoryUse.QUERIES, bytes);
  }

  public long getReservedBytes() {
    return ledger.getReservedBytes(MemoryUse.QUERIES);
  }

  /** Opens an account for memory that belongs to no single task. */
  public LedgerAccount openAccount() {
    return new LedgerAccount(ledger, MemoryUse.QUERIES);
  }

  /** Returns the bytes that were ever written to spill files. */
  public long getTotalSpilledBytes() {
    return totalSpilledBytes.get();
  }

  /** Returns the size of the open spill files. */
  public long getSpillBytes() {
    return spillBytes.get();
  }

  /**
   * Returns whether a task that uses {@code usedBytes} may grow by {@code bytes} without spilling.
   * The rest of the pool is left to other tasks, to memory that can't spill, and to the copies of
   * growing arrays.
   */
  boolean hasRoomFor(long usedBytes, long bytes) {
    return usedBytes + bytes <= getTaskShareBytes() && hasSpareBytes(bytes);
  }

  boolean hasSpareBytes(long bytes) {
    return getReservedBytes() + bytes <= capacityBytes / 3 * 2;
  }

  public long getTaskShareBytes() {
    return ledger.getTaskShareBytes();
  }

  /** Makes every operator spill that can, however few its rows. For tests. */
  public void forceSpills() {
    forcesSpills = true;
  }

  public boolean forcesSpills() {
    return forcesSpills;
  }

  public SpillExecutor getSpillExecutor() {
    return spillExecutor;
  }

  public Path getSpillDirectory() {
    return spillDirectory;
  }

  /** Reserves {@code bytes} of disk, or fails with 53400 and reserves nothing. */
  public void reserveSpillSpace(long bytes) {
    if (spillBytes.addAndGet(bytes) / SPILL_FACTOR > capacityBytes) {
      spillBytes.addAndGet(-bytes);
      throw new MuroException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "spill files on this node exceed their limit of "
              + SPILL_FACTOR * capacityBytes
              + " bytes");
    }
    totalSpilledBytes.addAndGet(bytes);
  }

  public void releaseSpillSpace(long bytes) {
    spillBytes.addAndGet(-bytes);
  }
}
