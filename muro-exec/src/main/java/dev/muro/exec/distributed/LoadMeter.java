package dev.muro.exec.distributed;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** Measures the share of a node's cores that work other than query tasks uses. Thread-safe. */
final class LoadMeter {
  private final LongSupplier cpuClock;
  private final int coreCount;
  private final LongAdder taskNanos = new LongAdder();
  private long sampledAtNanos;
  private long sampledCpuNanos;
  private volatile double load;

  LoadMeter(LongSupplier cpuClock, int coreCount, long nowNanos) {
    this.cpuClock = cpuClock;
    this.coreCount = coreCount;
    this.sampledAtNanos = nowNanos;
    this.sampledCpuNanos = cpuClock.getAsLong();
  }

  /** Records that a task has computed for {@code nanos}. */
  void recordTaskTime(long nanos) {
    taskNanos.add(nanos);
  }

  /** Measures the load since the last call. Half of the earlier estimate remains. */
  synchronized void updateLoad(long nowNanos) {
    long cpuNanos = cpuClock.getAsLong();
    double otherNanos = (double) (cpuNanos - sampledCpuNanos - taskNanos.sumThenReset());
    load = (load + Math.clamp(otherNanos / coreCount / (nowNanos - sampledAtNanos), 0, 1)) / 2;
    sampledAtNanos = nowNanos;
    sampledCpuNanos = cpuNanos;
  }

  double getLoad() {
    return load;
  }
}
