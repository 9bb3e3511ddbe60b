package dev.muro.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * How Linux schedules a platform thread when it shares a core. It affects only latency, so on other
 * systems, or if the kernel refuses, the thread keeps its defaults.
 */
public enum ThreadClass {
  /**
   * Serves tellers. Since Linux 6.12, a thread with a shorter time slice preempts the running one
   * when it wakes, instead of waiting up to 3 ms behind the compiler, a compaction or an audit.
   */
  FOREGROUND(0, 300_000),

  /** Gets about a quarter of a core that it shares with a busy foreground thread. */
  BACKGROUND(5, 0);

  /** The number of sched_setattr, which glibc does not wrap before 2.41. */
  private static final @Nullable Long SYSTEM_CALL_NUMBER =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
          .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

  // The first version of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;
  private static final int SLICE_OFFSET = 24;
  private static final long RESET_ON_FORK = 1;

  private final int niceness;
  private final long sliceNanos;

  ThreadClass(int niceness, long sliceNanos) {
    this.niceness = niceness;
    this.sliceNanos = sliceNanos;
  }

  /** Returns a factory whose threads are those of {@code factory}, in this class. */
  public ThreadFactory wrapFactory(ThreadFactory factory) {
    return body ->
        factory.newThread(
            () -> {
              applyToCurrentThread();
              body.run();
            });
  }

  /** Returns a factory of daemon threads whose names are {@code namePrefix} and a number. */
  public ThreadFactory createFactory(String namePrefix) {
    return wrapFactory(Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }

  private void applyToCurrentThread() {
    if (SYSTEM_CALL_NUMBER == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_LONG, FLAGS_OFFSET, RESET_ON_FORK);
      attributes.set(JAVA_INT, NICE_OFFSET, niceness);
      attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
      long _ = (long) findSystemCall().invokeExact((long) SYSTEM_CALL_NUMBER, 0L, attributes, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setattr", e);
    }
  }

  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  private static MethodHandle findSystemCall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
