package dev.muro.exec;

import com.sun.management.ThreadMXBean;
import dev.muro.common.IdlePolling;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * The CPU time of the process's Java threads in nanoseconds. It leaves out the compilers, the
 * collector and RocksDB's threads, which can fill a node that serves few requests. Thread-safe.
 */
public final class JavaThreadCpuClock implements LongSupplier {
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private Map<Long, Long> nanosByThreadId = Map.of();
  private long totalNanos;
  private long maxThreadNanos;
  private final LongPredicate countsThread;

  /** Creates a clock of all Java threads. */
  public JavaThreadCpuClock() {
    this(_ -> true);
  }

  /** Creates a clock of the threads whose identifiers {@code countsThread} accepts. */
  public JavaThreadCpuClock(LongPredicate countsThread) {
    this.countsThread = countsThread;
  }

  @Override
  public synchronized long getAsLong() {
    long[] threadIds = threads.getAllThreadIds();
    long[] nanos = threads.getThreadCpuTime(threadIds);
    Map<Long, Long> current = new HashMap<>();
    maxThreadNanos = 0;
    for (int index = 0; index < threadIds.length; index++) {
      // A thread that has just ended has -1.
      if (countsThread.test(threadIds[index])) {
        long addedNanos =
            Math.max(0, nanos[index] - nanosByThreadId.getOrDefault(threadIds[index], 0L));
        totalNanos += addedNanos;
        if (addedNanos > maxThreadNanos && !IdlePolling.isPollerThread(threadIds[index])) {
          maxThreadNanos = addedNanos;
        }
      }
      current.put(threadIds[index], nanos[index]);
    }
    nanosByThreadId = current;
    return totalNanos - IdlePolling.readPollingNanos();
  }

  /** Returns the most CPU time of one counted thread between the last two readings. */
  public synchronized long getMaxThreadNanos() {
    return maxThreadNanos;
  }
}
