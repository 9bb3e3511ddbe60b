package dev.muro.net.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.muro.common.Invariants;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The time since the boot. Unlike {@link System#nanoTime}, it advances during a suspension. */
final class BootClock {
  /** CLOCK_BOOTTIME on Linux. On macOS, CLOCK_MONOTONIC has this meaning. */
  private static final int CLOCK_ID = "Linux".equals(System.getProperty("os.name")) ? 7 : 6;

  /** A critical call makes no thread state transition, and can write to a heap array. */
  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(/* allowHeapAccess= */ true));

  /** The compiler cannot eliminate an allocation that is passed to native code. */
  private static final ThreadLocal<MemorySegment> TIMESPEC =
      ThreadLocal.withInitial(() -> MemorySegment.ofArray(new long[2]));

  private BootClock() {}

  static long readNanos() {
    MemorySegment timespec = TIMESPEC.get();
    int status;
    try {
      status = (int) CLOCK_GETTIME.invokeExact(CLOCK_ID, timespec);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    Invariants.check(status == 0, "clock_gettime failed for the boot clock");
    return timespec.getAtIndex(JAVA_LONG, 0) * 1_000_000_000L + timespec.getAtIndex(JAVA_LONG, 1);
  }
}
