package dev.muro.common;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells the {@link PriorityGovernor} when one task keeps a thread busy. The task may be spinning on
 * a thread that it has preempted, as the JVM does while a compiler thread replaces a method, so it
 * must not keep real-time priority.
 */
public final class TaskProgress {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** By the kernel's identifier of each running thread. */
  private static final Map<Long, Observation> OBSERVATIONS = new ConcurrentHashMap<>();

  private final AtomicLong taskCount = new AtomicLong();

  private final class Observation {
    private final long javaThreadId = Thread.currentThread().threadId();
    private long observedTaskCount = -1;
    private long startCpuNanos;

    /** Returns the thread's CPU time since the first call that saw its present task. */
    long measureTaskNanos() {
      long cpuNanos = THREADS.getThreadCpuTime(javaThreadId);
      long count = taskCount.getOpaque();
      if (count != observedTaskCount) {
        observedTaskCount = count;
        startCpuNanos = cpuNanos;
      }
      return cpuNanos - startCpuNanos;
    }
  }

  /** Returns a factory of observed threads, of which only one may run at a time. */
  public ThreadFactory wrapFactory(ThreadFactory factory) {
    return LinuxScheduler.isSupported() ? body -> factory.newThread(() -> runBody(body)) : factory;
  }

  /** Records that the observed thread, which must be the caller, begins a task. */
  public void recordTask() {
    taskCount.setOpaque(taskCount.getPlain() + 1);
  }

  /**
   * Returns the kernel's identifiers of the threads that have used {@code minCpuNanos} since an
   * earlier call, without beginning a task. For one thread.
   */
  static Set<Long> findStalledThreads(long minCpuNanos) {
    Set<Long> threadIds = new HashSet<>();
    OBSERVATIONS.forEach(
        (threadId, observation) -> {
          if (observation.measureTaskNanos() >= minCpuNanos) {
            threadIds.add(threadId);
          }
        });
    return threadIds;
  }

  private void runBody(Runnable body) {
    long threadId = LinuxScheduler.getThreadId();
    OBSERVATIONS.put(threadId, new Observation());
    try {
      body.run();
    } finally {
      OBSERVATIONS.remove(threadId);
    }
  }
}
