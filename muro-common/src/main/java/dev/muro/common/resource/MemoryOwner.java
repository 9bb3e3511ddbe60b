package dev.muro.common.resource;

import dev.muro.common.MuroException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * What all accounts of one client session hold in the {@link MemoryLedger}. An account belongs to
 * the owner of the thread that creates it. Thread-safe.
 */
public final class MemoryOwner {
  /** The owner of work that has no client at this node. It counts nothing. */
  private static final MemoryOwner NONE = new MemoryOwner();

  private static final ScopedValue<MemoryOwner> CURRENT = ScopedValue.newInstance();

  /**
   * The client of an owner.
   *
   * @param idleNanos for how long the session has waited for its client to send or read; 0 while it
   *     works
   * @param terminator ends the session with an error, without blocking
   */
  public record Client(LongSupplier idleNanos, Consumer<MuroException> terminator) {}

  private final AtomicLongArray reservedBytesByUse = new AtomicLongArray(MemoryUse.values().length);
  private volatile long retainedBytes;

  public static MemoryOwner getCurrent() {
    return CURRENT.orElse(NONE);
  }

  /** Runs {@code body}, and owns the accounts that it creates on this thread. */
  public void runAsOwner(Runnable body) {
    ScopedValue.where(CURRENT, this).run(body);
  }

  /** Counts a reservation, or a release if {@code bytes} is negative. */
  @SuppressWarnings("EnumOrdinal")
  public void addReservedBytes(MemoryUse use, long bytes) {
    if (!equals(NONE)) {
      reservedBytesByUse.addAndGet(use.ordinal(), bytes);
    }
  }

  /** Sets the part of {@link MemoryUse#SESSIONS} that further requests do not release. */
  public void setRetainedBytes(long bytes) {
    retainedBytes = bytes;
  }

  /** Returns the bytes of {@code use} that only the client can release. */
  @SuppressWarnings("EnumOrdinal")
  long getIdleBytes(MemoryUse use, boolean isIdle) {
    long reservedBytes = reservedBytesByUse.get(use.ordinal());
    if (isIdle) {
      return reservedBytes;
    }
    return use == MemoryUse.SESSIONS ? Math.min(retainedBytes, reservedBytes) : 0;
  }
}
