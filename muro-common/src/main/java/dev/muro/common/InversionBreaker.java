package dev.muro.common;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends a priority inversion in which real-time threads spin on every CPU, so that neither the
 * thread that they wait for nor the {@link PriorityGovernor} runs. Its own thread has their
 * priority, so round robin gives it a CPU within 100 ms. The kernel's reserve for ordinary threads
 * would take up to 1 s. See journal/real-time-loops.md.
 */
final class InversionBreaker {
  private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A wake-up is this late only if real-time threads have occupied every CPU meanwhile. */
  private static final long MAX_WAKE_UP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Long enough for the governor to find the threads that still spin. */
  private static final long DEMOTION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private volatile long demotionEndNanos = System.nanoTime();

  /** By the kernel's identifier, the threads that may have real-time priority. */
  private volatile Map<Long, ThreadClass> realTimeClasses = Map.of();

  /** Starts the thread, which the governor treats like the loops. */
  void start() {
    ThreadClass.FOREGROUND.createFactory("inversions-").newThread(this::watchWakeUps).start();
  }

  void setRealTimeThreads(Map<Long, ThreadClass> classesByThreadId) {
    realTimeClasses = Map.copyOf(classesByThreadId);
  }

  /**
   * Returns the time, by {@link System#nanoTime}, until which no thread may regain the priority.
   */
  long getDemotionEndNanos() {
    return demotionEndNanos;
  }

  private void watchWakeUps() {
    long ownId = LinuxScheduler.getThreadId();
    while (true) {
      long dueNanos = System.nanoTime() + SLEEP_NANOS;
      LockSupport.parkNanos(SLEEP_NANOS);
      long nowNanos = System.nanoTime();
      if (nowNanos - dueNanos > MAX_WAKE_UP_DELAY_NANOS) {
        demotionEndNanos = nowNanos + DEMOTION_NANOS;
        // Linking a lambda could wait for a lock of a starved thread.
        for (Map.Entry<Long, ThreadClass> thread : realTimeClasses.entrySet()) {
          if (thread.getKey() != ownId && thread.getValue().allowsRealTime()) {
            thread.getValue().applyPolicy(thread.getKey(), LinuxScheduler.NORMAL_POLICY);
          }
        }
      }
    }
  }
}
