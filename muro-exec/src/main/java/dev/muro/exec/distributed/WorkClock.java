package dev.muro.exec.distributed;

/** The time during which at least one task of a stage was not waiting. Thread-safe. */
final class WorkClock {
  private int workingCount;
  private long startedAtNanos;
  private long earlierNanos;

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

  synchronized long getWorkNanos() {
    return earlierNanos + (workingCount == 0 ? 0 : System.nanoTime() - startedAtNanos);
  }
}
