package dev.muro.common.resource;

import static java.util.Objects.requireNonNull;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The heap that the work of a node has reserved. One {@link MemoryUse} may take two thirds of the
 * total, so it cannot starve the others. Thread-safe and lock-free, so the node loop may use it.
 */
public final class MemoryLedger {
  /**
   * A wait fails when no waiter of its use has been served for this long, or after twice this time.
   */
  private static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(10);

  /** The first waiter polls, which spares every release a test for waiters. */
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  private static final long CANCELLATION_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private static final class Balance {
    final AtomicLong reservedBytes = new AtomicLong();

    /** Holds at most one thread per session. */
    final Queue<Thread> waiters = new ConcurrentLinkedQueue<>();

    volatile long lastGrantNanos = System.nanoTime();

    /** When a waiter last ended idle sessions, whose memory is free soon afterwards. */
    volatile long lastTerminationNanos = System.nanoTime();
  }

  private final long useLimitBytes;
  private final Duration stallTimeout;
  private final IdleSessionLimit idleSessions;
  private final AtomicLong totalBytes = new AtomicLong();
  private final AtomicLong overdraftBytes = new AtomicLong();
  private final Map<MemoryUse, Balance> balances = new EnumMap<>(MemoryUse.class);

  /** Creates a ledger in which each use may reserve {@code useLimitBytes}. */
  public MemoryLedger(long useLimitBytes) {
    this(useLimitBytes, DEFAULT_STALL_TIMEOUT);
  }

  MemoryLedger(long useLimitBytes, Duration stallTimeout) {
    this.useLimitBytes = useLimitBytes;
    this.stallTimeout = stallTimeout;
    // The largest reservation of LedgerAccount.awaitGrowth fits beside this limit.
    idleSessions = new IdleSessionLimit(useLimitBytes / 3, stallTimeout.toNanos() / 5 * 2);
    for (MemoryUse use : MemoryUse.values()) {
      balances.put(use, new Balance());
    }
  }

  /** Returns a ledger that leaves half of the heap to fixed-size caches and to the collector. */
  public static MemoryLedger createForHeap() {
    return new MemoryLedger(Runtime.getRuntime().maxMemory() / 3);
  }

  /** Lets a stalled waiter end the session of {@code owner}, until {@link #removeOwner}. */
  public void addOwner(MemoryOwner owner, MemoryOwner.Client client) {
    idleSessions.addOwner(owner, client);
  }

  public void removeOwner(MemoryOwner owner) {
    idleSessions.removeOwner(owner);
  }

  public long getUseLimitBytes() {
    return useLimitBytes;
  }

  /** Returns the limit for work that can spill or wait, and so leaves room for work that can't. */
  public long getSoftLimitBytes() {
    return useLimitBytes / 4 * 3;
  }

  /** Returns the size from which one task spills, or fails instead of waiting for memory. */
  public long getTaskShareBytes() {
    return useLimitBytes / 3;
  }

  public long getReservedBytes(MemoryUse use) {
    return getBalance(use).reservedBytes.get();
  }

  /** Reserves {@code bytes}, or fails with 53200 and reserves nothing. */
  public void reserve(MemoryUse use, long bytes) {
    if (!tryReserve(use, bytes, useLimitBytes)) {
      throw createRefusal(use);
    }
  }

  public void release(MemoryUse use, long bytes) {
    getBalance(use).reservedBytes.addAndGet(-bytes);
    totalBytes.addAndGet(-bytes);
    if (use != MemoryUse.LEADERS) {
      HeapGuard.PROCESS.removeReservation(bytes);
    }
  }

  public MuroException createRefusal(MemoryUse use) {
    return new MuroException(
        SqlState.OUT_OF_MEMORY,
        "%s on this node exceed their memory limit: they hold %d of %d bytes, all work %d of %d"
            .formatted(
                use.name().toLowerCase(Locale.ROOT),
                getReservedBytes(use),
                useLimitBytes,
                totalBytes.get(),
                computeTotalLimit(useLimitBytes)));
  }

  /** Reserves {@code bytes} if {@code use} then stays within {@code limitBytes}. */
  public boolean tryReserve(MemoryUse use, long bytes, long limitBytes) {
    AtomicLong reservedBytes = getBalance(use).reservedBytes;
    if (!tryAdd(reservedBytes, bytes, limitBytes)) {
      return false;
    }
    // A use that holds little may pass the soft total, or idle transactions would stop all scans.
    boolean isSmallUse = reservedBytes.get() <= useLimitBytes / 4;
    if (tryAdd(totalBytes, bytes, computeTotalLimit(isSmallUse ? useLimitBytes : limitBytes))) {
      if (use == MemoryUse.LEADERS || HeapGuard.PROCESS.tryAddReservation(bytes)) {
        return true;
      }
      totalBytes.addAndGet(-bytes);
    }
    reservedBytes.addAndGet(-bytes);
    return false;
  }

  /**
   * Repeats {@code attempt}, which reserves {@code bytes} that running work may already occupy.
   * Fails with 53200 at once if such waiters together occupy too much.
   */
  public void awaitOverdraft(MemoryUse use, long bytes, BooleanSupplier attempt) {
    if (!tryAdd(overdraftBytes, bytes, useLimitBytes / 2)) {
      throw createRefusal(use);
    }
    try {
      HeapGuard.PROCESS.checkRoomFor(bytes);
      awaitReservation(use, true, attempt, CancellationScope::checkCancellation);
    } finally {
      overdraftBytes.addAndGet(-bytes);
    }
  }

  /**
   * Repeats {@code attempt} after all earlier waiters of {@code use}, or fails with 53200.
   *
   * @param mayOvertake whether the caller may hold memory that the others wait for. It then need
   *     not be first, and fails before they do
   */
  void awaitReservation(
      MemoryUse use, boolean mayOvertake, BooleanSupplier attempt, Runnable cancellationCheck) {
    Balance balance = getBalance(use);
    if (balance.waiters.isEmpty() && attempt.getAsBoolean()) {
      return;
    }
    Thread self = Thread.currentThread();
    long startNanos = System.nanoTime();
    long nextCheckNanos = startNanos;
    balance.waiters.add(self);
    try {
      while (true) {
        boolean isFirst = self.equals(balance.waiters.peek());
        if ((isFirst || mayOvertake) && attempt.getAsBoolean()) {
          balance.lastGrantNanos = System.nanoTime();
          return;
        }
        cancellationCheck.run();
        long nowNanos = System.nanoTime();
        long stallNanos =
            Math.min(measureStallNanos(use, startNanos), nowNanos - balance.lastTerminationNanos);
        // Smaller reservations can go on being served while this one starves.
        boolean isDue = nowNanos - startNanos > stallTimeout.toNanos();
        if ((stallNanos > stallTimeout.toNanos() / 2 || isDue)
            && (isFirst || mayOvertake)
            && nowNanos >= nextCheckNanos) {
          nextCheckNanos = nowNanos + stallTimeout.toNanos() / 10;
          terminateIdleSessions(use);
        } else if (stallNanos > stallTimeout.toNanos() / (mayOvertake ? 2 : 1)
            || nowNanos - startNanos > 2 * stallTimeout.toNanos()) {
          throw createRefusal(use);
        }
        LockSupport.parkNanos(isFirst ? POLL_INTERVAL_NANOS : CANCELLATION_INTERVAL_NANOS);
      }
    } finally {
      balance.waiters.remove(self);
      LockSupport.unpark(balance.waiters.peek());
    }
  }

  private void terminateIdleSessions(MemoryUse awaitedUse) {
    boolean isTotalShort = totalBytes.get() - getReservedBytes(awaitedUse) > useLimitBytes / 2;
    for (MemoryUse use : MemoryUse.values()) {
      if ((use == awaitedUse || isTotalShort) && idleSessions.terminateExcess(use)) {
        getBalance(awaitedUse).lastTerminationNanos = System.nanoTime();
      }
    }
  }

  /** Returns for how long no waiter of {@code use} has been served since {@code startNanos}. */
  long measureStallNanos(MemoryUse use, long startNanos) {
    return System.nanoTime() - Math.max(startNanos, getBalance(use).lastGrantNanos);
  }

  /** Never exceeds the limit, even briefly: a large failing request must not fail a small one. */
  private static boolean tryAdd(AtomicLong counter, long bytes, long limitBytes) {
    return counter.getAndUpdate(value -> value + bytes <= limitBytes ? value + bytes : value)
            + bytes
        <= limitBytes;
  }

  private static long computeTotalLimit(long limitBytes) {
    return limitBytes / 2 * 3;
  }

  private Balance getBalance(MemoryUse use) {
    return requireNonNull(balances.get(use));
  }
}
