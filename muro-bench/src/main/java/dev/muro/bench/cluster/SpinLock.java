package dev.muro.bench.cluster;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Guards a few instructions that a {@link ClientLoop} shares with its virtual threads. An ordinary
 * lock would deadlock when it is passed to a virtual thread whose carrier waits behind it.
 */
public final class SpinLock implements AutoCloseable {
  private final AtomicBoolean locked = new AtomicBoolean();

  /** Returns this lock, for a try-with-resources statement. The holder must not block. */
  public SpinLock acquire() {
    while (!locked.compareAndSet(false, true)) {
      Thread.onSpinWait();
    }
    return this;
  }

  @Override
  public void close() {
    locked.set(false);
  }
}
