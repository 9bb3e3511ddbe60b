package dev.muro.common;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The system calls that set a thread's scheduling policy and CPUs. They need {@link #isSupported}.
 */
final class LinuxScheduler {
  static final int NORMAL_POLICY = 0;

  /** Like the normal policy, but a waking thread never preempts the running one. */
  static final int BATCH_POLICY = 3;

  static final int IDLE_POLICY = 5;

  /** Real-time: a thread preempts those of the other policies. */
  private static final int ROUND_ROBIN_POLICY = 2;

  /**
   * The same for all threads. The JVM has spin locks, so a higher one could spin for ever on the
   * CPU to which the holder is pinned.
   */
  private static final int REAL_TIME_PRIORITY = 1;

  /** glibc does not wrap sched_setattr before 2.41. */
  private record CallNumbers(
      long getThreadId, long getPriority, long setAttributes, long setAffinity, long getAffinity) {}

  private static final @Nullable CallNumbers CALL_NUMBERS =
      Map.of(
              "Linux amd64", new CallNumbers(186, 140, 314, 203, 204),
              "Linux aarch64", new CallNumbers(178, 141, 274, 122, 123))
          .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

  // The first version of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;

  private static final int PRIORITY_OFFSET = 20;
  private static final int SLICE_OFFSET = 24;
  private static final long RESET_ON_FORK = 1;

  private static final int MASK_BYTES = 512;

  /** The system call getpriority returns this minus the niceness. */
  private static final int PRIORITY_BIAS = 20;

  private LinuxScheduler() {}

  static boolean isSupported() {
    return CALL_NUMBERS != null;
  }

  static long getThreadId() {
    return CLibrary.callFunction("syscall", Objects.requireNonNull(CALL_NUMBERS).getThreadId());
  }

  /**
   * Returns false if the kernel refuses, or the thread has ended.
   *
   * @param addedNiceness is added to the niceness of the process's first thread
   * @param sliceNanos 0 for the default
   */
  static boolean setPolicy(long threadId, int policy, int addedNiceness, long sliceNanos) {
    return setAttributes(threadId, policy, addedNiceness, 0, sliceNanos);
  }

  /** Returns false without CAP_SYS_NICE or an RLIMIT_RTPRIO of 1. */
  static boolean setRealTimePolicy(long threadId) {
    return setAttributes(threadId, ROUND_ROBIN_POLICY, 0, REAL_TIME_PRIORITY, 0);
  }

  private static boolean setAttributes(
      long threadId, int policy, int addedNiceness, int realTimePriority, long sliceNanos) {

    CallNumbers numbers = Objects.requireNonNull(CALL_NUMBERS);
    long priority =
        CLibrary.callFunction("syscall", numbers.getPriority(), 0, ProcessHandle.current().pid());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, POLICY_OFFSET, policy);
      attributes.set(JAVA_LONG, FLAGS_OFFSET, RESET_ON_FORK);
      attributes.set(JAVA_INT, NICE_OFFSET, PRIORITY_BIAS - (int) priority + addedNiceness);

      attributes.set(JAVA_INT, PRIORITY_OFFSET, realTimePriority);
      attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
      return CLibrary.callFunction(
              "syscall", numbers.setAttributes(), threadId, attributes.address(), 0)
          == 0;
    }
  }

  /** Returns the CPUs on which the calling thread may run, in ascending order. */
  static List<Integer> listAllowedCpus() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      CLibrary.callFunction(
          "syscall",
          Objects.requireNonNull(CALL_NUMBERS).getAffinity(),
          0,
          MASK_BYTES,
          mask.address());
      return BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().boxed().toList();
    }
  }

  static void setAllowedCpus(long threadId, List<Integer> cpus) {
    BitSet bits = new BitSet();
    cpus.forEach(bits::set);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, bits.toLongArray());
      CLibrary.callFunction(
          "syscall",
          Objects.requireNonNull(CALL_NUMBERS).setAffinity(),
          threadId,
          mask.byteSize(),
          mask.address());
    }
  }
}
