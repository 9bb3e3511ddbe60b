package dev.muro.exec;

import dev.muro.common.resource.BackgroundBudget;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.ResourceControls;
import dev.muro.exec.distributed.QueryCpuClock;
import java.util.function.LongSupplier;

/**
 * What the queries of one node may use together.
 *
 * @param memory limits hash tables, sorts, buffered writes and exchange buffers
 * @param cpuPermits how many tasks of distributed queries compute at once on an idle node
 * @param maxTaskCount how many such tasks may exist; each has a thread
 * @param javaCpuClock the CPU time of the node's Java threads in nanoseconds
 * @param queryCpuClock the part of it that distributed queries use
 */
public record ExecutionLimits(
    MemoryLedger memory,
    int cpuPermits,
    int maxTaskCount,
    LongSupplier javaCpuClock,
    QueryCpuClock queryCpuClock,
    BackgroundBudget background) {
  /** Creates limits under which tasks never yield to other work. */
  public ExecutionLimits(long memoryBytes, int cpuPermits, int maxTaskCount) {
    this(
        new MemoryLedger(memoryBytes),
        cpuPermits,
        maxTaskCount,
        () -> 0,
        new QueryCpuClock(),
        new BackgroundBudget(() -> 0));
  }

  /** Returns the limits for this process's cores. */
  public static ExecutionLimits createDefault(ResourceControls controls) {
    Runtime runtime = Runtime.getRuntime();
    return new ExecutionLimits(
        controls.memory(),
        runtime.availableProcessors(),
        128,
        new JavaThreadCpuClock(),
        new QueryCpuClock(),
        controls.background());
  }

  /** Returns the heap that all queries may use together. */
  public long memoryBytes() {
    return memory.getUseLimitBytes();
  }

  /**
   * Returns the CPU time of the work other than distributed queries. It is an estimate, and may
   * fall.
   */
  public long readOtherCpuNanos() {
    return Math.max(0, javaCpuClock.getAsLong() - queryCpuClock.readCpuNanos());
  }
}
