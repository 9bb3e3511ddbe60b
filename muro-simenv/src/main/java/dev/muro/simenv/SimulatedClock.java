package dev.muro.simenv;

import dev.muro.common.Clock;
import dev.muro.common.Invariants;
import dev.muro.common.SuspensionDetector;
import java.time.Duration;

/** A node's clocks, with injected drift and jumps. */
public final class SimulatedClock implements Clock {
  /** The wall time at the start of every simulation: 2026-01-01. */
  private static final long START_WALL_NANOS = 1_767_225_600_000_000_000L;

  private final Scheduler scheduler;
  private double rate = 1;
  private long bootId;
  private long uptimeOffsetNanos;
  private long baseTrueNanos;
  private long baseMonotonicNanos = 1;
  private long wallOffsetNanos = START_WALL_NANOS;
  private SuspensionDetector suspensions;

  SimulatedClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    suspensions = new SuspensionDetector(this::getMonotonicNanos, this::getWallNanos);
  }

  @Override
  public long getMonotonicNanos() {
    return baseMonotonicNanos + (long) ((scheduler.getNowNanos() - baseTrueNanos) * rate);
  }

  @Override
  public long getBootId() {
    return bootId;
  }

  @Override
  public long getUptimeNanos() {
    return getMonotonicNanos() + uptimeOffsetNanos;
  }

  @Override
  public long getMonotonicUpperBoundNanos(long sinceNanos) {
    return suspensions.getMonotonicUpperBoundNanos(sinceNanos);
  }

  /** Computing takes no virtual time, and a real timer would resume the thread outside the seed. */
  @Override
  public void parkThread(long nanos) {}

  @Override
  public long getWallNanos() {
    return scheduler.getNowNanos() + wallOffsetNanos;
  }

  /** Moves the wall clock by {@code offset}, which can be negative. */
  public void jumpWallClock(Duration offset) {
    wallOffsetNanos += offset.toNanos();
  }

  /** Makes the monotonic clock run at {@code newRate} times true time, such as 1.02. */
  public void setMonotonicRate(double newRate) {
    Invariants.check(newRate > 0, "rate %s is not positive", newRate);
    resetMonotonicOrigin(getMonotonicNanos());
    rate = newRate;
  }

  /** Gives a new process its own monotonic origin. The uptime continues unless {@code rebooted}. */
  void startProcess(long monotonicNanos, boolean rebooted) {
    uptimeOffsetNanos = (rebooted ? 0 : getUptimeNanos()) - monotonicNanos;
    bootId += rebooted ? 1 : 0;
    resetMonotonicOrigin(monotonicNanos);
    suspensions = new SuspensionDetector(this::getMonotonicNanos, this::getWallNanos);
  }

  private void resetMonotonicOrigin(long monotonicNanos) {
    baseMonotonicNanos = monotonicNanos;
    baseTrueNanos = scheduler.getNowNanos();
  }

  long toTrueNanos(long monotonicDelayNanos) {
    return (long) Math.ceil(monotonicDelayNanos / rate);
  }
}
