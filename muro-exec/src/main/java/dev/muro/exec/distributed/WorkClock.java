package dev.muro.exec.distributed;

/** The time during which at least one task of a stage was not waiting. Thread-safe. */
final class WorkClock {
  private int workingCount;
  private long startedAtNanos;
  private long earlierNanos;
  private boolean isInSetup;
  private long nanosBeforeSetup;
  private long lastSetupNanos;
  private long allSetupNanos;

  synchronized void startWork() {
    if (workingCount++ == 0) {
      startedAtNanos = System.nanoTime();
    }
  }

  synchronized void stopWork() {
    if (--workingCount == 0) {
      earlierNanos += System.nanoTime() - startedAtNanos;
    }
  }

  /** Counts the following time as setup instead of work, until any task takes its first chunk. */
  synchronized void beginSetup() {
    if (!isInSetup) {
      nanosBeforeSetup = getTotalNanos();
      isInSetup = true;
    }
  }

  synchronized void endSetup() {
    if (isInSetup) {
      lastSetupNanos = getSetupNanos();
      allSetupNanos += lastSetupNanos;
      isInSetup = false;
    }
  }

  /** Returns the duration of the present setup so far, or else of the last one. */
  synchronized long getSetupNanos() {
    return isInSetup ? getTotalNanos() - nanosBeforeSetup : lastSetupNanos;
  }

  synchronized long getWorkNanos() {
    return (isInSetup ? nanosBeforeSetup : getTotalNanos()) - allSetupNanos;
  }

  /** Returns the time of work and setup. */
  synchronized long getTotalNanos() {
    return earlierNanos + (workingCount == 0 ? 0 : System.nanoTime() - startedAtNanos);
  }
}
