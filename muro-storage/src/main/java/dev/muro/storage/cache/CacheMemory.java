package dev.muro.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.muro.common.ThreadClass;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/**
 * Zeroed native memory that becomes resident as it is used. On Linux it has huge pages, since a
 * lookup would otherwise spend most of its time on misses of the translation buffer.
 */
final class CacheMemory {
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int ADVISE_HUGE_PAGES = 14;
  private static final int ADVISE_POPULATE_WRITE = 23;
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  private CacheMemory() {}

  /** Returns {@code sizeBytes} that are freed with {@code arena}. */
  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  static MemorySegment allocateMemory(Arena arena, long sizeBytes) {
    long address = callLibrary("calloc", 1, sizeBytes + HUGE_PAGE_BYTES, 0);
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate " + sizeBytes + " bytes for the row cache");
    }
    long aligned = Math.ceilDiv(address, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    if (IS_LINUX) {
      callLibrary("madvise", aligned, sizeBytes, ADVISE_HUGE_PAGES);
    }
    return MemorySegment.ofAddress(aligned)
        .reinterpret(sizeBytes, arena, _ -> callLibrary("free", address, 0, 0));
  }

  /**
   * Makes {@code pages} resident in the background, since a huge page's fault takes milliseconds.
   */
  static void populatePages(MemorySegment pages) {
    if (IS_LINUX) {
      ThreadClass.BACKGROUND
          .createFactory("cache-pages-")
          .newThread(
              () ->
                  callLibrary("madvise", pages.address(), pages.byteSize(), ADVISE_POPULATE_WRITE))
          .start();
    }
  }

  /** Calls a C function of up to three word-sized parameters, which ignores the other registers. */
  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  private static long callLibrary(String name, long first, long second, long third) {
    Linker linker = Linker.nativeLinker();
    try {
      return (long)
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow(name),
                  FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG))
              .invokeExact(first, second, third);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + name, e);
    }
  }
}
