package dev.muro.exec.distributed;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/**
 * A node's permits to compute. A task queues as if it had arrived later by a multiple of the work
 * that it has done, so short tasks overtake long ones. Thread-safe.
 */
final class PermitQueue {
  /** Exceeds the factor by which the throttle can stretch work. */
  private static final int DELAY_PER_WORK = 8;

  /** Bounds how long newer tasks can overtake a waiting one. */
  private static final long MAX_DELAY_NANOS = 200_000_000;

  private record Waiter(long dueNanos, CompletableFuture<Boolean> grant) {}

  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::dueNanos));
  private int permitCount;

  /** Negative while more permits are held than exist. */
  private int freeCount;

  PermitQueue(int permitCount) {
    this.permitCount = permitCount;
    freeCount = permitCount;
  }

  synchronized int getWaiterCount() {
    return waiters.size();
  }

  synchronized int getPermitCount() {
    return permitCount;
  }

  /** Surplus permits are taken back as their holders release them. */
  synchronized void setPermitCount(int newCount) {
    freeCount += newCount - permitCount;
    permitCount = newCount;
    grantPermits();
  }

  /** Completes when a task that has computed for {@code workNanos} has a permit. */
  synchronized CompletableFuture<Boolean> requestPermit(long nowNanos, long workNanos) {
    if (freeCount > 0) {
      freeCount--;
      return CompletableFuture.completedFuture(true);
    }
    Waiter waiter =
        new Waiter(
            nowNanos + Math.min(MAX_DELAY_NANOS, DELAY_PER_WORK * workNanos),
            new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.grant();
  }

  /** Undoes the call of {@link #requestPermit} that returned {@code grant}. */
  @SuppressWarnings("ReferenceEquality") // Each request has its own future.
  synchronized void withdrawRequest(CompletableFuture<Boolean> grant) {
    if (!waiters.removeIf(waiter -> waiter.grant() == grant)) {
      releasePermit();
    }
  }

  synchronized void releasePermit() {
    freeCount++;
    grantPermits();
  }

  /** Returns whether a holder should release its permit at the end of its time slice. */
  synchronized boolean isContended() {
    return freeCount < 0 || !waiters.isEmpty();
  }

  private void grantPermits() {
    for (; freeCount > 0 && !waiters.isEmpty(); freeCount--) {
      waiters.remove().grant().complete(true);
    }
  }
}
