package dev.muro.exec;

import com.sun.management.OperatingSystemMXBean;
import dev.muro.common.resource.MemoryLedger;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * What the queries of one node may use together.
 *
 * @param memory limits hash tables, sorts, buffered writes and exchange buffers
 * @param cpuPermits how many tasks of distributed queries compute at once
 * @param maxTaskCount how many such tasks may exist; each has a thread
 * @param cpuClock the CPU time of the node in nanoseconds
 * @param javaCpuClock the part of it that Java threads use; tasks yield while it rises fast
 */
public record ExecutionLimits(
    MemoryLedger memory,
    int cpuPermits,
    int maxTaskCount,
    LongSupplier cpuClock,
    LongSupplier javaCpuClock) {
  /** Creates limits under which tasks never yield to other work. */
  public ExecutionLimits(long memoryBytes, int cpuPermits, int maxTaskCount) {
    this(new MemoryLedger(memoryBytes), cpuPermits, maxTaskCount, () -> 0, () -> 0);
  }

  /** Returns limits that leave half of the cores to other work. */
  public static ExecutionLimits createDefault(MemoryLedger memory) {
    Runtime runtime = Runtime.getRuntime();
    return new ExecutionLimits(
        memory,
        Math.max(1, runtime.availableProcessors() / 2),
        128,
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
        new JavaThreadCpuClock());
  }

  /** Returns the heap that all queries may use together. */
  public long memoryBytes() {
    return memory.getUseLimitBytes();
  }
}
