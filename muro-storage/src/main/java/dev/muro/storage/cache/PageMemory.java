package dev.muro.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.muro.common.Bytes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Log-structured native memory for {@link Page}s. A page that outgrows its capacity moves to the
 * open slab. If no slab is empty, the one with the fewest live bytes is compacted and becomes the
 * open one. So pages need almost no free space of their own. Not thread-safe.
 */
final class PageMemory implements AutoCloseable {
  /** Exceeds any page, which is split after the write that takes it beyond twice the target. */
  private static final int MIN_SLAB_BYTES = 32 << 10;

  /** Bounds the pause of one compaction to about 50 microseconds. */
  private static final int MAX_SLAB_BYTES = 256 << 10;

  private static final int MIN_SLAB_COUNT = 4;

  /** Room for the patch of one update. */
  private static final int INITIAL_SLACK_BYTES = 32;

  private final Arena arena = Arena.ofShared();
  private final MemorySegment memory;
  private final int slabBytes;
  private final int[] liveBytesBySlab;

  /** In the order of their addresses, including pages that have moved or were freed since. */
  private final List<List<Allocation>> allocationsBySlab = new ArrayList<>();

  private final ByteBuffer scratch =
      ByteBuffer.allocate(MIN_SLAB_BYTES).order(ByteOrder.LITTLE_ENDIAN);

  /** The slabs from this index on are empty and returned to the operating system. */
  private int usableSlabCount;

  /** At most {@link #usableSlabCount}, which follows it once the pages fit. */
  private volatile int targetSlabCount;

  private int openSlabIndex;
  private int openOffset;
  private long liveBytes;

  private record Allocation(Page page, long address) {
    boolean isLive() {
      return page.capacityBytes > 0 && page.address == address;
    }
  }

  PageMemory(long sizeBytes) {
    slabBytes = Math.clamp(Long.highestOneBit(sizeBytes / 1024), MIN_SLAB_BYTES, MAX_SLAB_BYTES);
    liveBytesBySlab = new int[Math.max(MIN_SLAB_COUNT, Math.toIntExact(sizeBytes / slabBytes))];
    usableSlabCount = liveBytesBySlab.length;
    targetSlabCount = usableSlabCount;
    memory = CacheMemory.allocateMemory(arena, (long) slabBytes * liveBytesBySlab.length);
    for (int index = 0; index < liveBytesBySlab.length; index++) {
      allocationsBySlab.add(new ArrayList<>());
    }
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the live bytes up to which compactions copy at most about five bytes per freed one. */
  long getLimitBytes() {
    return (long) targetSlabCount * slabBytes / 10 * 9;
  }

  long getUsableBytes() {
    return (long) usableSlabCount * slabBytes;
  }

  /** Returns whether the pages nearly fill a memory that is below its initial size. */
  boolean isShort() {
    return targetSlabCount < liveBytesBySlab.length && liveBytes > getLimitBytes() / 10 * 9;
  }

  /**
   * Aims at the usable size plus {@code deltaBytes}, between a third and all of the initial size.
   */
  void changeTargetSize(long deltaBytes) {
    targetSlabCount =
        Math.clamp(
            usableSlabCount + deltaBytes / slabBytes,
            Math.max(MIN_SLAB_COUNT, liveBytesBySlab.length / 3),
            liveBytesBySlab.length);
    usableSlabCount = Math.max(usableSlabCount, targetSlabCount);
  }

  /**
   * Empties and returns the last usable slab. Returns null at the target, or if the rest is too
   * full.
   */
  @Nullable MemorySegment tryVacateSlab() {
    if (usableSlabCount == targetSlabCount
        || liveBytes > (usableSlabCount - 1L) * slabBytes / 10 * 9) {
      return null;
    }
    int slabIndex = --usableSlabCount;
    openOffset = openSlabIndex == slabIndex ? slabBytes : openOffset;
    for (Allocation allocation : allocationsBySlab.get(slabIndex)) {
      if (allocation.isLive()) {
        if (!tryMakeRoom(allocation.page().capacityBytes)) {
          usableSlabCount++;
          return null;
        }
        movePage(allocation.page());
      }
    }
    allocationsBySlab.get(slabIndex).clear();
    return memory.asSlice((long) slabIndex * slabBytes, slabBytes);
  }

  /** Returns null if the memory is full. */
  @Nullable Page createPage(PageImage image) {
    Page page = new Page(memory, image.range());
    int length = image.content().length();
    if (!tryAllocate(page, length + INITIAL_SLACK_BYTES)) {
      return null;
    }
    MemorySegment.copy(image.content().unwrap(), 0, memory, JAVA_BYTE, page.address, length);
    return page;
  }

  /** Applies {@code write} to {@code key}. If the memory is full, it frees the page instead. */
  boolean tryWrite(Page page, Bytes key, PageWrite write) {
    int index = page.findIndex(key);
    Bytes value = write.computeValue(page, index);
    if (index >= 0 && value != null && page.tryReplaceValue(index, value)) {
      return true;
    }
    page.encodeWithWrite(index, key, value, scratch);
    int length = scratch.position();
    int capacityBytes = length + length / 16 + INITIAL_SLACK_BYTES;
    page.advanceVersion();
    if (length > page.capacityBytes || 2 * capacityBytes < page.capacityBytes) {
      releaseMemory(page);
      if (!tryAllocate(page, capacityBytes)) {
        return false;
      }
    }
    MemorySegment.copy(scratch.array(), 0, memory, JAVA_BYTE, page.address, length);
    page.advanceVersion();
    return true;
  }

  /** Does nothing if {@code page} is already freed. */
  void freePage(Page page) {
    if (page.capacityBytes > 0) {
      page.advanceVersion();
      releaseMemory(page);
    }
  }

  private void releaseMemory(Page page) {
    liveBytesBySlab[(int) (page.address / slabBytes)] -= page.capacityBytes;
    liveBytes -= page.capacityBytes;
    page.capacityBytes = 0;
  }

  private boolean tryAllocate(Page page, int capacityBytes) {
    if (!tryMakeRoom(capacityBytes)) {
      return false;
    }
    page.capacityBytes = capacityBytes;
    liveBytes += capacityBytes;
    appendPage(page);
    return true;
  }

  private boolean tryMakeRoom(int sizeBytes) {
    if (openOffset + sizeBytes <= slabBytes) {
      return true;
    }
    int emptiestIndex = 0;
    for (int index = 1; index < usableSlabCount; index++) {
      emptiestIndex =
          liveBytesBySlab[index] < liveBytesBySlab[emptiestIndex] ? index : emptiestIndex;
    }
    if (liveBytesBySlab[emptiestIndex] + sizeBytes > slabBytes) {
      return false;
    }
    openSlabIndex = emptiestIndex;
    openOffset = 0;
    for (Allocation allocation : allocationsBySlab.set(emptiestIndex, new ArrayList<>())) {
      if (allocation.isLive()) {
        movePage(allocation.page());
      }
    }
    return true;
  }

  private void movePage(Page page) {
    long address = page.address;
    liveBytesBySlab[(int) (address / slabBytes)] -= page.capacityBytes;
    page.advanceVersion();
    appendPage(page);
    MemorySegment.copy(memory, address, memory, page.address, page.capacityBytes);
    page.advanceVersion();
  }

  private void appendPage(Page page) {
    page.address = (long) openSlabIndex * slabBytes + openOffset;
    openOffset += page.capacityBytes;
    liveBytesBySlab[openSlabIndex] += page.capacityBytes;
    allocationsBySlab.get(openSlabIndex).add(new Allocation(page, page.address));
  }

  @Override
  public void close() {
    arena.close();
  }
}
