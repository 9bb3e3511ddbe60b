package dev.muro.storage.cache;

import dev.muro.common.CLibrary;
import dev.muro.common.MemoryPages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Zeroed native memory that becomes resident as it is used, unless the node preallocates. On Linux
 * it has huge pages, since a lookup would otherwise spend most of its time on misses of the
 * translation buffer.
 */
final class CacheMemory {
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  /** The smallest caches, as of simulated nodes, are on the heap and need not be closed. */
  private static final long MAX_HEAP_BYTES = 256 << 10;

  private CacheMemory() {}

  /** Returns {@code sizeBytes} that are freed with {@code arena}. */
  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  static MemorySegment allocateMemory(Arena arena, long sizeBytes) {
    if (sizeBytes <= MAX_HEAP_BYTES) {
      return MemorySegment.ofArray(new long[Math.toIntExact(Math.ceilDiv(sizeBytes, Long.BYTES))]);
    }
    long address = CLibrary.callFunction("calloc", 1, sizeBytes + HUGE_PAGE_BYTES);
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate " + sizeBytes + " bytes for the row cache");
    }
    long aligned = Math.ceilDiv(address, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    MemoryPages.prepareCacheRange(aligned, sizeBytes);
    return MemorySegment.ofAddress(aligned)
        .reinterpret(sizeBytes, arena, _ -> CLibrary.callFunction("free", address));
  }
}
