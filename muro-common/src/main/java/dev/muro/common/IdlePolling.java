package dev.muro.common;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the CPUs of a busy node from halting while the hypervisor is slow to resume them, which can
 * take milliseconds. Each CPU has a thread at idle priority that yields in a loop. See
 * journal/idle-polling.md.
 */
public final class IdlePolling {
  private static final String ENABLED_PROPERTY = "muro.idlePolling";

  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  private static final class NativeYield {
    /** A safepoint does not wait for a thread that is descheduled in a native call. */
    static final MethodHandle FUNCTION =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("sched_yield"),
                FunctionDescriptor.ofVoid());
  }

  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** By the kernel's identifier. */
  private static final Map<Long, Thread> POLLERS = new ConcurrentHashMap<>();

  private static volatile boolean isPolling;

  private static volatile long suspensionEndNanos = System.nanoTime();

  private IdlePolling() {}

  /**
   * Stops polling for {@code durationNanos}. Linux moves no waiting thread to a CPU that polls, so
   * polling starves the background threads of a busy process.
   */
  public static void suspendPolling(long durationNanos) {
    suspensionEndNanos = System.nanoTime() + durationNanos;
  }

  /** Returns the CPU time of this process's polling. */
  public static long readPollingNanos() {
    return POLLERS.values().stream()
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  /** Returns the rest of the process's CPU time. It may fall by a clock tick. */
  public static long readWorkNanos() {
    return SYSTEM.getProcessCpuTime() - readPollingNanos();
  }

  /** Returns whether a poller has that {@link Thread#threadId}. */
  public static boolean isPollerThread(long javaThreadId) {
    return POLLERS.values().stream().anyMatch(thread -> thread.threadId() == javaThreadId);
  }

  static boolean isPoller(long threadId) {
    return POLLERS.containsKey(threadId);
  }

  /**
   * Polls on {@code cpus} whenever that gains, unless a CPU quota would be charged for it. No gain
   * was measured on a single CPU, where all background threads would compete with the poller.
   */
  static void startThreads(List<Integer> cpus) {
    if (!Boolean.parseBoolean(System.getProperty(ENABLED_PROPERTY, "true"))
        || cpus.size() == 1
        || CpuQuota.isBelow(cpus.size())) {
      return;
    }
    Semaphore started = new Semaphore(0);
    for (int cpu : cpus) {
      Thread.ofPlatform().name("idle-poller").daemon().start(() -> runPoller(cpu, started));
    }
    started.acquireUninterruptibly(cpus.size());
    Thread.ofPlatform().name("polling-policy").daemon().start(() -> applyPolicy(cpus));
  }

  private static void applyPolicy(List<Integer> cpus) {
    IdlePollingPolicy policy = new IdlePollingPolicy();
    double lastStealSeconds = StealClock.readStealSeconds(cpus::contains);
    long lastWorkNanos = readWorkNanos();
    while (true) {
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      double stealSeconds = StealClock.readStealSeconds(cpus::contains);
      long workNanos = readWorkNanos();
      isPolling =
          policy.recordSecond(stealSeconds - lastStealSeconds, (workNanos - lastWorkNanos) / 1e9)
              && System.nanoTime() - suspensionEndNanos >= 0;
      if (isPolling) {
        POLLERS.values().forEach(LockSupport::unpark);
      }
      lastStealSeconds = stealSeconds;
      lastWorkNanos = workNanos;
    }
  }

  private static void runPoller(int cpu, Semaphore started) {
    long threadId = LinuxScheduler.getThreadId();
    LinuxScheduler.setAllowedCpus(threadId, List.of(cpu));
    boolean hasIdlePriority =
        ThreadClass.ORDINARY.applyPolicy(threadId, LinuxScheduler.IDLE_POLICY);
    if (hasIdlePriority) {
      POLLERS.put(threadId, Thread.currentThread());
    }
    started.release();
    while (hasIdlePriority) {
      if (isPolling) {
        yieldCpu();
      } else {
        LockSupport.park();
      }
    }
  }

  private static void yieldCpu() {
    try {
      NativeYield.FUNCTION.invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_yield", e);
    }
  }
}
