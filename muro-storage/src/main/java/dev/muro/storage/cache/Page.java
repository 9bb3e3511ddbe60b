package dev.muro.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PageImage} in {@link PageMemory}. One thread at a time changes or moves it, and keeps
 * its version odd meanwhile. Any thread may read it without a lock. Such a read may return garbage
 * or throw {@link IndexOutOfBoundsException}, unless {@link #isUnchanged} holds afterwards.
 */
final class Page {
  private static final ValueLayout.OfChar OFFSET =
      ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final Bytes start;
  final Bytes end;
  private final MemorySegment memory;
  private final int prefixLength;

  /** Stays odd once the page is freed. */
  private volatile int version;

  // Set by PageMemory.
  long address;
  int capacityBytes;

  Page(MemorySegment memory, Span range) {
    this.memory = memory;
    start = range.start();
    end = range.end();
    prefixLength = FenceIndex.countCommonBytes(start, end);
  }

  int getVersion() {
    return version;
  }

  boolean isUnchanged(int versionBeforeRead) {
    VarHandle.acquireFence();
    return version == versionBeforeRead && (versionBeforeRead & 1) == 0;
  }

  /** Begins or ends a change. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time changes a page.
  void advanceVersion() {
    version = version + 1;
    VarHandle.storeStoreFence();
  }

  int getEntryCount() {
    return getOffset(0) / (2 * Character.BYTES);
  }

  int getSizeBytes() {
    return getOffset(2 * getEntryCount());
  }

  private int getOffset(int cellIndex) {
    return memory.get(OFFSET, address + (long) cellIndex * Character.BYTES);
  }

  /** Returns the index of {@code key}, or the complement of the index at which it would be. */
  int findIndex(Bytes key) {
    byte[] bytes = key.unwrap();
    int low = 0;
    int high = getEntryCount() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compareKey(middle, bytes);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  private int compareKey(int index, byte[] key) {
    int offset = getOffset(index);
    int length = getOffset(index + 1) - offset;
    int commonLength = Math.min(length, key.length - prefixLength);
    for (int position = 0; position < commonLength; position++) {
      int order =
          Byte.compareUnsigned(
              memory.get(JAVA_BYTE, address + offset + position), key[prefixLength + position]);
      if (order != 0) {
        return order;
      }
    }
    return length - (key.length - prefixLength);
  }

  Bytes copyKey(int index) {
    byte[] key = copyCell(index, prefixLength);
    System.arraycopy(start.unwrap(), 0, key, 0, prefixLength);
    return Bytes.wrap(key);
  }

  /** Returns an empty value if the page lacks it. */
  Bytes copyValue(int index) {
    return Bytes.wrap(copyCell(getEntryCount() + index, 0));
  }

  /** Returns the whole page, or null if it keeps changing or was freed. Thread-safe. */
  @Nullable PageImage tryCopyImage() {
    for (int attempt = 0; attempt < RowCache.MAX_READ_ATTEMPTS; attempt++) {
      int versionBeforeRead = version;
      try {
        byte[] content = new byte[getSizeBytes()];
        MemorySegment.copy(memory, JAVA_BYTE, address, content, 0, content.length);
        if (isUnchanged(versionBeforeRead)) {
          return new PageImage(new Span(start, end), Bytes.wrap(content));
        }
      } catch (IndexOutOfBoundsException _) {
        Thread.onSpinWait();
      }
    }
    return null;
  }

  private byte[] copyCell(int cellIndex, int targetOffset) {
    int offset = getOffset(cellIndex);
    int length = Math.max(0, getOffset(cellIndex + 1) - offset);
    byte[] cell = new byte[targetOffset + length];
    MemorySegment.copy(memory, JAVA_BYTE, address + offset, cell, targetOffset, length);
    return cell;
  }

  /**
   * Replaces the value at {@code index} in place, unless the page would outgrow its capacity or use
   * less than half of it. For the writer only.
   */
  boolean tryReplaceValue(int index, Bytes value) {
    int count = getEntryCount();
    int valueStart = getOffset(count + index);
    int valueEnd = getOffset(count + index + 1);
    int sizeBytes = getOffset(2 * count);
    int growth = value.length() - (valueEnd - valueStart);
    if (value.length() > PageImage.MAX_VALUE_BYTES
        || sizeBytes + growth > capacityBytes
        || (growth < 0 && 2 * (sizeBytes + growth) < capacityBytes)) {
      return false;
    }
    advanceVersion();
    if (growth != 0) {
      MemorySegment.copy(
          memory, address + valueEnd, memory, address + valueEnd + growth, sizeBytes - valueEnd);
      for (int cell = count + index + 1; cell <= 2 * count; cell++) {
        memory.set(
            OFFSET, address + (long) cell * Character.BYTES, (char) (getOffset(cell) + growth));
      }
    }
    MemorySegment.copy(value.unwrap(), 0, memory, JAVA_BYTE, address + valueStart, value.length());
    advanceVersion();
    return true;
  }

  /**
   * Puts the content that the page has after a write into {@code target}, a little-endian buffer. A
   * null {@code value} deletes {@code key}, whose {@link #findIndex} is {@code found}. For the
   * writer only.
   */
  void encodeWithWrite(int found, Bytes key, @Nullable Bytes value, ByteBuffer target) {
    int count = getEntryCount();
    int index = found < 0 ? ~found : found;
    int nextIndex = found < 0 ? index : index + 1;
    int newCount = count - (nextIndex - index) + (value == null ? 0 : 1);
    target.clear().position((2 * newCount + 1) * Character.BYTES);
    int cellCount = copyCells(0, index, target, 0);
    if (value != null) {
      target.putChar(Character.BYTES * cellCount++, (char) target.position());
      target.put(key.unwrap(), prefixLength, key.length() - prefixLength);
    }
    cellCount = copyCells(nextIndex, count + index, target, cellCount);
    if (value != null) {
      target.putChar(Character.BYTES * cellCount++, (char) target.position());
      target.put(PageImage.Entry.of(key, value).value().unwrap());
    }
    cellCount = copyCells(count + nextIndex, 2 * count, target, cellCount);
    target.putChar(Character.BYTES * cellCount, (char) target.position());
  }

  /** Appends the cells [{@code firstIndex}, {@code endIndex}), and returns the new cell count. */
  private int copyCells(int firstIndex, int endIndex, ByteBuffer target, int cellCount) {
    int offset = getOffset(firstIndex);
    int position = target.position();
    for (int index = firstIndex; index < endIndex; index++) {
      target.putChar(
          Character.BYTES * (cellCount + index - firstIndex),
          (char) (getOffset(index) - offset + position));
    }
    int length = getOffset(endIndex) - offset;
    MemorySegment.copy(
        memory,
        JAVA_BYTE,
        address + offset,
        target.array(),
        target.arrayOffset() + position,
        length);
    target.position(position + length);
    return cellCount + endIndex - firstIndex;
  }

  /** For the writer only. */
  List<PageImage.Entry> copyEntries() {
    return IntStream.range(0, getEntryCount())
        .mapToObj(index -> new PageImage.Entry(copyKey(index), copyValue(index)))
        .toList();
  }

  /** Returns two images of about equal size. For the writer only, with at least two entries. */
  List<PageImage> encodeHalves() {
    int count = getEntryCount();
    List<PageImage.Entry> entries = copyEntries();
    int middle = 1;
    while (middle < count - 1
        && measureEntries(middle) + measureEntries(middle + 1) < getSizeBytes()) {
      middle++;
    }
    Bytes fence = entries.get(middle).key();
    return List.of(
        PageImage.encode(new Span(start, fence), entries.subList(0, middle)),
        PageImage.encode(new Span(fence, end), entries.subList(middle, count)));
  }

  /** Returns the size of the entries below {@code endIndex}, with their offsets. */
  private int measureEntries(int endIndex) {
    int count = getEntryCount();
    return 2 * Character.BYTES * endIndex
        + getOffset(endIndex)
        - getOffset(0)
        + getOffset(count + endIndex)
        - getOffset(count);
  }
}
