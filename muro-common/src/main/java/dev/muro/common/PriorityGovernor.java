package dev.muro.common;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Runs the process's background threads at idle priority, so that Linux treats their cores as free
 * when a teller's thread wakes. Whenever they get too little CPU time, it returns them to ordinary
 * scheduling for a second. See journal/tail-latency.md.
 */
public final class PriorityGovernor {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The unit of CPU times in /proc. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Runnable background threads starve if together they get less than this share of one core. */
  private static final double MIN_CORE_SHARE = 0.05;

  /** The same in a saturated process, which only compilation, compaction and moves can relieve. */
  private static final double MIN_SATURATED_CORE_SHARE = 0.3;

  private static final double SATURATED_UTILIZATION = 0.8;
  private static final int RAISED_INTERVAL_COUNT = 5;

  /** The threads of the compilers, the concurrent collector and RocksDB. */
  private static final Pattern NATIVE_BACKGROUND_NAME =
      Pattern.compile("C[12] Compiler|ZWorker|G1 Conc|rocksdb:");

  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

  /** The state of a thread. Only a background thread's CPU time is read. */
  record Sample(ThreadClass threadClass, long cpuNanos, boolean isRunnable) {}

  private boolean isIdle;

  private PriorityGovernor() {}

  /**
   * Governs this process until it ends. Returns false, and leaves the background threads at their
   * niceness, if the kernel would not let them leave idle priority again.
   */
  public static boolean start() {
    if (!LinuxScheduler.isSupported()
        || !CompletableFuture.supplyAsync(
                PriorityGovernor::canLeaveIdlePolicy, Thread.ofPlatform()::start)
            .join()) {
      return false;
    }
    ThreadClass.ORDINARY
        .createFactory("priorities-")
        .newThread(new PriorityGovernor()::governThreads)
        .start();
    return true;
  }

  /** Leaving takes CAP_SYS_NICE or an RLIMIT_NICE of 20. The calling thread may stay idle. */
  private static boolean canLeaveIdlePolicy() {
    long threadId = LinuxScheduler.getThreadId();
    return ThreadClass.ORDINARY.applyPolicy(threadId, LinuxScheduler.IDLE_POLICY)
        && ThreadClass.ORDINARY.applyPolicy(threadId, LinuxScheduler.NORMAL_POLICY);
  }

  /** Returns whether a background thread stayed runnable while all of them got too little time. */
  static boolean isStarved(
      Map<Long, Sample> previous, Map<Long, Sample> current, boolean isSaturated) {
    long usedNanos = 0;
    boolean isWaiting = false;
    for (Map.Entry<Long, Sample> entry : current.entrySet()) {
      Sample last = previous.get(entry.getKey());
      if (last != null) {
        usedNanos += Math.max(0, entry.getValue().cpuNanos() - last.cpuNanos());
        isWaiting |= last.isRunnable() && entry.getValue().isRunnable();
      }
    }
    return isWaiting
        && usedNanos < (isSaturated ? MIN_SATURATED_CORE_SHARE : MIN_CORE_SHARE) * INTERVAL_NANOS;
  }

  private void governThreads() {
    Map<Long, Sample> previous = Map.of();
    long previousCpuNanos = 0;
    int raisedCount = 0;
    double saturatedNanos =
        SATURATED_UTILIZATION * Runtime.getRuntime().availableProcessors() * INTERVAL_NANOS;
    while (true) {
      Map<Long, Sample> current = sampleThreads(previous);
      long cpuNanos = parseStatus(readFile(TASK_DIRECTORY.resolveSibling("stat"))).cpuNanos();
      boolean isSaturated = cpuNanos - previousCpuNanos > saturatedNanos;
      previousCpuNanos = cpuNanos;
      raisedCount =
          isStarved(previous, current, isSaturated)
              ? RAISED_INTERVAL_COUNT
              : Math.max(0, raisedCount - 1);
      if (isIdle != (raisedCount == 0)) {
        isIdle = !isIdle;
        current.forEach(
            (threadId, sample) -> {
              if (sample.threadClass() == ThreadClass.BACKGROUND) {
                applyBackgroundPolicy(threadId);
              }
            });
      }
      previous = current;
      LockSupport.parkNanos(INTERVAL_NANOS);
    }
  }

  private Map<Long, Sample> sampleThreads(Map<Long, Sample> previous) {
    Map<Long, Sample> samples = new HashMap<>();
    for (String name : Objects.requireNonNullElse(TASK_DIRECTORY.toFile().list(), new String[0])) {
      long threadId = Long.parseLong(name);
      Sample last = previous.get(threadId);
      ThreadClass declared = ThreadClass.findClass(threadId);
      ThreadClass threadClass =
          last != null && (declared == null || declared == last.threadClass())
              ? last.threadClass()
              : adoptThread(threadId);
      String status = threadClass == ThreadClass.BACKGROUND ? readTaskFile(threadId, "stat") : "";
      samples.put(
          threadId, status.isEmpty() ? new Sample(threadClass, 0, false) : parseStatus(status));
    }
    return samples;
  }

  /**
   * Parses the state, and the user and system time, of a background thread. See proc_pid_stat(5).
   */
  static Sample parseStatus(String status) {
    String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", 14);
    return new Sample(
        ThreadClass.BACKGROUND,
        (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * TICK_NANOS,
        fields[0].equals("R"));
  }

  /** A new thread has the policy of its creator, which may be of another class. */
  private ThreadClass adoptThread(long threadId) {
    ThreadClass threadClass = ThreadClass.findClass(threadId);
    if (threadClass == null) {
      threadClass =
          NATIVE_BACKGROUND_NAME.matcher(readTaskFile(threadId, "comm")).lookingAt()
              ? ThreadClass.BACKGROUND
              : ThreadClass.ORDINARY;
    }
    if (threadClass == ThreadClass.BACKGROUND) {
      applyBackgroundPolicy(threadId);
    } else {
      threadClass.applyPolicy(threadId, LinuxScheduler.NORMAL_POLICY);
    }
    return threadClass;
  }

  private void applyBackgroundPolicy(long threadId) {
    if (isIdle) {
      // Only the normal policy sets the time slice.
      ThreadClass.BACKGROUND.applyPolicy(threadId, LinuxScheduler.NORMAL_POLICY);
      ThreadClass.BACKGROUND.applyPolicy(threadId, LinuxScheduler.IDLE_POLICY);
    } else {
      ThreadClass.ORDINARY.applyPolicy(threadId, LinuxScheduler.NORMAL_POLICY);
    }
  }

  /** Returns an empty string if the thread has ended. */
  private static String readTaskFile(long threadId, String name) {
    return readFile(TASK_DIRECTORY.resolve(threadId + "/" + name));
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
