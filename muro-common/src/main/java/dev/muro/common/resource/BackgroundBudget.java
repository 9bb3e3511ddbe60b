package dev.muro.common.resource;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * The CPU time that a node's background work may use. All classes share a budget that shrinks while
 * transactions queue for the node's loops, and each class has a minimum besides. See
 * journal/background-budget.md.
 *
 * <p>Thread-safe and lock-free, since a preempted background thread would hold a lock for long.
 */
public final class BackgroundBudget {
  /** A loop that keeps up exceeds this delay only when other threads take its core. */
  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  /** One pause delays many requests, so a window needs a backlog in this share of its ticks. */
  private static final double MAX_DELAYED_TICK_SHARE = 0.25;

  private static final long WINDOW_NANOS = Duration.ofMillis(250).toNanos();

  /** At this budget, work does not pause at all, whatever the node's number of cores. */
  private static final double MAX_SHARED_CORES = 2;

  private static final double MIN_SHARED_CORES = 0.01;

  /** The budget halves in a window with a backlog, and recovers fully within 5 s without one. */
  private static final double INCREASE_CORES = 0.1;

  /** Bounds the pause after a step whose time includes a stall of the process or the disk. */
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int SHARED_INDEX = BackgroundClass.values().length;

  private final LongSupplier monotonicNanos;
  private final long originNanos;

  /**
   * For each class's minimum and then for the shared budget, the time after {@link #originNanos} by
   * which it has paid for the work charged to it.
   */
  private final AtomicLongArray paidAtNanos = new AtomicLongArray(SHARED_INDEX + 1);

  /** Since the last tick, the delayed requests minus the others. */
  private final AtomicInteger delayedRequestBalance = new AtomicInteger();

  private volatile double sharedCores = MAX_SHARED_CORES;

  /** Confined to {@link #runTick}, as are the following fields. */
  private long windowStartNanos;

  private int tickCount;
  private int delayedTickCount;

  /** Creates a budget that is unlimited until {@link #runTick} reports delays. */
  public BackgroundBudget(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
    originNanos = monotonicNanos.getAsLong();
    windowStartNanos = originNanos;
  }

  /** Charges a step that took {@code workNanos}, and returns the pause before the next one. */
  @SuppressWarnings("EnumOrdinal") // Indexes an array that is never stored.
  public long chargeWork(BackgroundClass workClass, long workNanos) {
    double cores = sharedCores;
    if (cores >= MAX_SHARED_CORES) {
      return 0;
    }
    long nowNanos = monotonicNanos.getAsLong() - originNanos;
    int classIndex = workClass.ordinal();
    boolean usesMinimum =
        addWork(paidAtNanos.get(classIndex), workNanos, workClass.getMinCores(), nowNanos)
            <= addWork(paidAtNanos.get(SHARED_INDEX), workNanos, cores, nowNanos);
    double chargedCores = usesMinimum ? workClass.getMinCores() : cores;
    long resumeNanos =
        paidAtNanos.updateAndGet(
            usesMinimum ? classIndex : SHARED_INDEX,
            previous -> addWork(previous, workNanos, chargedCores, nowNanos));
    return Math.max(0, resumeNanos - nowNanos);
  }

  /** Returns whether transactions have queued lately, so that optional work should not start. */
  public boolean isConstrained() {
    return sharedCores < MAX_SHARED_CORES / 2;
  }

  /** Returns the shared budget as a fraction of its maximum. */
  public double getAvailableFraction() {
    return sharedCores / MAX_SHARED_CORES;
  }

  /** Records how long a sampled request has waited for a session loop. */
  public void recordRequestDelay(long delayNanos) {
    delayedRequestBalance.addAndGet(delayNanos > TARGET_DELAY_NANOS ? 1 : -1);
  }

  /** Adapts to the node loop's present queueing delay. For one thread, many times a second. */
  public void runTick(long delayNanos) {
    boolean hasSessionBacklog = delayedRequestBalance.getAndSet(0) > 0;
    tickCount++;
    delayedTickCount += hasSessionBacklog || delayNanos > TARGET_DELAY_NANOS ? 1 : 0;
    long nowNanos = monotonicNanos.getAsLong();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      double cores = sharedCores;
      sharedCores =
          delayedTickCount > MAX_DELAYED_TICK_SHARE * tickCount
              ? Math.max(MIN_SHARED_CORES, cores / 2)
              : Math.min(MAX_SHARED_CORES, cores + INCREASE_CORES);
      windowStartNanos = nowNanos;
      tickCount = 0;
      delayedTickCount = 0;
    }
  }

  /** Returns when {@code cores} have paid for work that ended at {@code nowNanos}. */
  private static long addWork(long paidAtNanos, long workNanos, double cores, long nowNanos) {
    return Math.min(
        Math.max(paidAtNanos, nowNanos - workNanos) + (long) (workNanos / cores),
        nowNanos + MAX_PAUSE_NANOS);
  }
}
