package dev.muro.pgwire.io;

import dev.muro.common.resource.SessionPriority;
import java.util.concurrent.TimeUnit;

/**
 * Decides from a session's runs, each between two waits, whether it would delay the other sessions
 * of its loop. It also has the priority of those runs. A lost update affects only that choice. See
 * journal/tail-latency.md.
 */
final class TimeSliceAccount {
  /** CPU time beyond this adds to the debt; a shorter run pays it off. */
  private static final long ALLOWANCE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A short run pays off at least the debt divided by this. */
  private static final int PAYMENT_DIVISOR = 4;

  private volatile long debtNanos;
  private volatile SessionPriority priority = SessionPriority.NORMAL;

  SessionPriority getPriority() {
    return priority;
  }

  void setPriority(SessionPriority newPriority) {
    priority = newPriority;
  }

  boolean isAboveLimit() {
    return debtNanos > LIMIT_NANOS;
  }

  void raiseAboveLimit() {
    debtNanos = Math.max(debtNanos, LIMIT_NANOS + 1);
  }

  /** Returns whether the next run is worth the system calls that measure its CPU time. */
  boolean needsCpuTime() {
    return debtNanos > 0;
  }

  /** Elapsed time includes preemptions and pauses, so one short run clears what it adds. */
  void recordElapsedTime(long nanos) {
    if (nanos > ALLOWANCE_NANOS) {
      debtNanos = Math.min(nanos - ALLOWANCE_NANOS, LIMIT_NANOS + 1);
    }
  }

  void recordCpuTime(long nanos) {
    long previousNanos = debtNanos;
    long paymentNanos = nanos < ALLOWANCE_NANOS ? previousNanos / PAYMENT_DIVISOR : 0;
    debtNanos =
        Math.clamp(previousNanos - paymentNanos + nanos - ALLOWANCE_NANOS, 0, MAX_DEBT_NANOS);
  }
}
