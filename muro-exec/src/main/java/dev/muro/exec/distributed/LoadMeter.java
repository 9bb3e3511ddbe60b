package dev.muro.exec.distributed;

import java.util.function.LongSupplier;

/** Measures the share of a node's cores that work other than queries uses. Thread-safe. */
final class LoadMeter {
  private final LongSupplier otherCpuClock;
  private final int coreCount;
  private long sampledAtNanos;
  private long sampledCpuNanos;
  private volatile double load;

  LoadMeter(LongSupplier otherCpuClock, int coreCount, long nowNanos) {
    this.otherCpuClock = otherCpuClock;
    this.coreCount = coreCount;
    this.sampledAtNanos = nowNanos;
    this.sampledCpuNanos = otherCpuClock.getAsLong();
  }

  /** Measures the load since the last call. Half of the earlier estimate remains. */
  synchronized void updateLoad(long nowNanos) {
    long cpuNanos = otherCpuClock.getAsLong();
    double otherNanos = (double) (cpuNanos - sampledCpuNanos);
    load = (load + Math.clamp(otherNanos / coreCount / (nowNanos - sampledAtNanos), 0, 1)) / 2;
    sampledAtNanos = nowNanos;
    sampledCpuNanos = cpuNanos;
  }

  double getLoad() {
    return load;
  }
}
