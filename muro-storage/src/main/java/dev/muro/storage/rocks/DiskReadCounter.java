package dev.muro.storage.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Counts what a thread has read from the disk, not from the page cache. */
final class DiskReadCounter {
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int RUSAGE_THREAD = 1;

  /** The size of {@code struct rusage}, and the index of its {@code ru_inblock}, in words. */
  private static final int USAGE_WORD_COUNT = 18;

  private static final int INPUT_BLOCKS_INDEX = 11;

  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  private static final MethodHandle GET_USAGE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getrusage"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(/* allowHeapAccess= */ true));

  private DiskReadCounter() {}

  /** Returns the blocks of the calling operating system thread, or 0 without Linux. */
  static long countReadBlocks() {
    long[] usage = new long[USAGE_WORD_COUNT];
    try {
      return IS_LINUX
              && (int) GET_USAGE.invokeExact(RUSAGE_THREAD, MemorySegment.ofArray(usage)) == 0
          ? usage[INPUT_BLOCKS_INDEX]
          : 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call getrusage", e);
    }
  }
}
