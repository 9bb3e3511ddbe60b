package dev.muro.raft.host;

import dev.muro.common.Cancellable;
import dev.muro.common.Environment;
import dev.muro.raft.core.Timing;

/**
 * Runs a tick every {@link Timing#TICK_NANOS}, or only for each heartbeat while all groups are
 * quiet. Wake-ups are most of an idle node's CPU time. Confined to the node loop.
 */
final class TickTimer {
  private final Environment environment;
  private final Runnable tick;
  private Cancellable timer;
  private long dueNanos;
  private boolean isDeferred;

  /** Schedules the first run of {@code tick}, which must call {@link #scheduleTick}. */
  TickTimer(Environment environment, Runnable tick) {
    this.environment = environment;
    this.tick = tick;
    dueNanos = environment.clock().getMonotonicNanos() + Timing.TICK_NANOS;
    timer = environment.loop().schedule(Timing.TICK_NANOS, tick);
  }

  long getDueNanos() {
    return dueNanos;
  }

  boolean isDeferred() {
    return isDeferred;
  }

  /** Schedules the tick after the one that began at {@code startNanos}. */
  void scheduleTick(long startNanos, boolean isQuiet) {
    isDeferred = isQuiet;
    dueNanos = startNanos + (isQuiet ? Timing.HEARTBEAT_NANOS : Timing.TICK_NANOS);
    timer =
        environment
            .loop()
            .schedule(Math.max(0, dueNanos - environment.clock().getMonotonicNanos()), tick);
  }

  /** Brings a deferred tick forward. */
  void resumeTicks() {
    long nowNanos = environment.clock().getMonotonicNanos();
    if (isDeferred && dueNanos > nowNanos + Timing.TICK_NANOS) {
      timer.cancel();
      scheduleTick(nowNanos, /* isQuiet= */ false);
    }
    isDeferred = false;
  }
}
