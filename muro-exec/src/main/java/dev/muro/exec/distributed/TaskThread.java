package dev.muro.exec.distributed;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.exchange.Waiter;
import java.util.function.BooleanSupplier;

/** The thread of one task: its CPU permit, and how it waits. Not thread-safe. */
record TaskThread(CpuPermit permit, WorkClock clock, Runnable cancellationCheck) implements Waiter {
  private static final long CANCELLATION_POLL_MILLIS = 20;

  /** Returns the state of a thread that needs no permit and whose time is not reported. */
  static TaskThread createUnlimited(Runnable cancellationCheck) {
    return new TaskThread(CpuPermit.createUnlimited(), new WorkClock(), cancellationCheck);
  }

  @Override
  public void waitUntil(Object monitor, BooleanSupplier condition) {
    cancellationCheck.run();
    permit.yieldIfExpired();
    if (checkCondition(monitor, condition, 0)) {
      return;
    }
    runBlocking(
        () -> {
          while (!checkCondition(monitor, condition, CANCELLATION_POLL_MILLIS)) {
            cancellationCheck.run();
          }
        });
  }

  /** Runs {@code wait} without the permit, and does not count its time as work. */
  void runBlocking(Runnable wait) {
    clock.stopWork();
    try {
      permit.runReleased(wait);
    } finally {
      clock.startWork();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops, and checks for cancellation in between.
  private static boolean checkCondition(Object monitor, BooleanSupplier condition, long millis) {
    synchronized (monitor) {
      if (millis > 0 && !condition.getAsBoolean()) {
        try {
          monitor.wait(millis);
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw new MuroException(SqlState.QUERY_CANCELED, "query task was interrupted");
        }
      }
      return condition.getAsBoolean();
    }
  }
}
