package dev.muro.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import dev.muro.common.Span;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A lossy map of byte strings outside the Java heap, so that its entries cost the garbage collector
 * nothing. Entries are appended to a ring, which overwrites the oldest.
 *
 * <p>One thread at a time may change it. Any thread may read it without a lock: a bucket is one
 * cache line that begins with a version, which is odd during a change. A reader copies an entry and
 * then checks that the version is the same and that the ring has not reached the entry.
 */
final class RingTable implements AutoCloseable {
  /** The largest sum of a key's and its value's length. */
  static final int MAX_ENTRY_BYTES = 8192;

  /** An entry's header is its kind, its key's length, its value's length, and the room for that. */
  private static final int KEY_LENGTH_OFFSET = Integer.BYTES;

  private static final int VALUE_LENGTH_OFFSET = KEY_LENGTH_OFFSET + Short.BYTES;
  private static final int VALUE_CAPACITY_OFFSET = VALUE_LENGTH_OFFSET + Short.BYTES;
  private static final int HEADER_BYTES = VALUE_CAPACITY_OFFSET + Short.BYTES;

  private static final long MIN_CAPACITY_BYTES = 16L * MAX_ENTRY_BYTES;
  private static final int PAGE_BYTES = 4096;
  private static final int MAX_CLEARED_RANGE_COUNT = 512;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final int BUCKET_BYTES = 64;
  private static final int RING_BYTES_PER_BUCKET = 512;
  private static final int POSITION_BITS = 54;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

  private final Arena arena = Arena.ofShared();
  private final long maxCapacityBytes;

  /** A read that overlaps a change of it finds its entry below the tail. */
  private volatile long capacityBytes;

  /** Has room for one more entry after its capacity, so that no entry wraps around. */
  private final MemorySegment ring;

  /** After the version, each slot has high bits of a hash above the position of its entry, or 0. */
  private final MemorySegment buckets;

  /** Positions count all bytes ever appended. Entries below the tail are gone. */
  private volatile long head = 1;

  private volatile long tail = 1;
  private volatile long bulkChangeCount;

  private volatile ClearedRanges clearedRanges = ClearedRanges.NONE;

  RingTable(long maxBytes) {
    maxCapacityBytes = Math.max(MIN_CAPACITY_BYTES, maxBytes);
    capacityBytes = maxCapacityBytes;
    ring = CacheMemory.allocateMemory(arena, capacityBytes + HEADER_BYTES + MAX_ENTRY_BYTES);
    buckets =
        CacheMemory.allocateMemory(
            arena, Long.highestOneBit(capacityBytes / RING_BYTES_PER_BUCKET) * BUCKET_BYTES);
  }

  /** Returns a number that changes with each {@link #put}, {@link #touch} or removal of the key. */
  long getVersion(CacheKey key) {
    long version = buckets.get(JAVA_LONG, getBucket(key));
    VarHandle.acquireFence();
    return version + 2 * bulkChangeCount;
  }

  /** Returns null if the key is absent, or has changed since it had {@code version}. */
  byte @Nullable [] get(CacheKey key, long version) {
    long slot = version % 2 == 0 ? findSlot(key) : -1;
    if (slot < 0) {
      return null;
    }
    long position = getPosition(slot);
    long offset = position % capacityBytes;
    byte[] value = new byte[Math.clamp(getValueLength(offset), 0, MAX_ENTRY_BYTES - key.length())];
    MemorySegment.copy(
        ring, JAVA_BYTE, offset + HEADER_BYTES + key.length(), value, 0, value.length);
    VarHandle.acquireFence();
    return position >= tail && getVersion(key) == version ? value : null;
  }

  /**
   * Copies the key's value to {@code buffer}, and returns its length or -1. For the writer only.
   */
  int copyValue(CacheKey key, byte[] buffer) {
    long slot = findSlot(key);
    if (slot < 0) {
      return -1;
    }
    long offset = getPosition(slot) % capacityBytes;
    int length = getValueLength(offset);
    MemorySegment.copy(ring, JAVA_BYTE, offset + HEADER_BYTES + key.length(), buffer, 0, length);
    return length;
  }

  /**
   * Returns whether the key is in the oldest quarter. Appending such hits again approximates LRU.
   */
  boolean isOld(CacheKey key) {
    long slot = head > capacityBytes / 4 * 3 ? findSlot(key) : -1;
    return slot >= 0 && isOldPosition(getPosition(slot));
  }

  boolean contains(CacheKey key) {
    return findSlot(key) >= 0;
  }

  /** Changes only the key's version. */
  void touch(CacheKey key) {
    addToVersion(key, 2);
  }

  /** Changes only the versions of all keys. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time changes the table.
  void touchAll() {
    bulkChangeCount = bulkChangeCount + 1;
  }

  /** Sets the key's value, or removes the key if the entry is too large. */
  void put(CacheKey key, byte[] value) {
    put(key, value, value.length);
  }

  /** As above, with the first {@code length} bytes of {@code value}. */
  void put(CacheKey key, byte[] value, int length) {
    long slot = findSlot(key);
    long position = slot < 0 ? 0 : getPosition(slot);
    addToVersion(key, 1);
    if (key.length() + length > MAX_ENTRY_BYTES) {
      if (slot >= 0) {
        buckets.set(JAVA_LONG, slot, 0);
      }
    } else if (slot >= 0
        && !isOldPosition(position)
        && length
            <= ring.get(JAVA_SHORT_UNALIGNED, position % capacityBytes + VALUE_CAPACITY_OFFSET)) {
      writeValue(position % capacityBytes, key, value, length);
    } else {
      // Without room to grow, each update of a hot entry would evict as many bytes of others.
      boolean hasGrown = slot >= 0 && length > getValueLength(position % capacityBytes);
      int capacity =
          Math.min(hasGrown ? length + length / 2 : length, MAX_ENTRY_BYTES - key.length());
      long appended = appendKey(key, capacity);
      writeValue(appended % capacityBytes, key, value, length);
      buckets.set(
          JAVA_LONG,
          slot < 0 ? findOldestSlot(key) : slot,
          (key.hash() & ~POSITION_MASK) | appended);
    }
    addToVersion(key, 1);
  }

  /** Removes all entries, in constant time. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time changes the table.
  void clear() {
    tail = head;
    clearedRanges = ClearedRanges.NONE;
    bulkChangeCount = bulkChangeCount + 1;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the size of all entries so far, including those that are gone. */
  long getAppendedBytes() {
    return head;
  }

  /**
   * Removes all entries, and uses only the initial capacity divided by {@code divisor} from now on.
   * Returns the whole pages that it then leaves unused.
   */
  MemorySegment resize(int divisor) {
    clear();
    capacityBytes = Math.max(MIN_CAPACITY_BYTES, maxCapacityBytes / divisor);
    long usedBytes =
        Math.ceilDiv(capacityBytes + HEADER_BYTES + MAX_ENTRY_BYTES, PAGE_BYTES) * PAGE_BYTES;
    long endOffset = ring.byteSize() / PAGE_BYTES * PAGE_BYTES;
    return ring.asSlice(Math.min(usedBytes, endOffset), Math.max(0, endOffset - usedBytes));
  }

  /** Removes the entries whose keys are in {@code range} or a prefix of a key in it. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time changes the table.
  void clearRange(Span range) {
    clearedRanges = clearedRanges.addRange(range, head, tail);
    bulkChangeCount = bulkChangeCount + 1;
    if (clearedRanges.getRangeCount() > MAX_CLEARED_RANGE_COUNT) {
      clear();
    }
  }

  /** Frees the memory. Later calls throw {@link IllegalStateException}. */
  @Override
  public void close() {
    arena.close();
  }

  private void addToVersion(CacheKey key, int increment) {
    long bucket = getBucket(key);
    VarHandle.releaseFence();
    buckets.set(JAVA_LONG, bucket, buckets.get(JAVA_LONG, bucket) + increment);
    VarHandle.storeStoreFence();
  }

  private long findSlot(CacheKey key) {
    long bucket = getBucket(key);
    for (long slot = bucket + Long.BYTES; slot < bucket + BUCKET_BYTES; slot += Long.BYTES) {
      long content = buckets.get(JAVA_LONG, slot);
      long position = content & POSITION_MASK;
      if ((content ^ key.hash()) >>> POSITION_BITS == 0
          && position >= tail
          && hasKey(position % capacityBytes, key)
          && !clearedRanges.isCleared(key, position)) {
        return slot;
      }
    }
    return -1;
  }

  private boolean hasKey(long offset, CacheKey key) {
    int length = key.length();
    if (ring.get(JAVA_INT_UNALIGNED, offset) != key.kind()
        || ring.get(JAVA_SHORT_UNALIGNED, offset + KEY_LENGTH_OFFSET) != length
        || length > MAX_ENTRY_BYTES) {
      return false;
    }
    byte[] bytes = key.bytes().unwrap();
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      if (ring.get(JAVA_LONG_UNALIGNED, offset + HEADER_BYTES + index)
          != (long) WORD.get(bytes, index)) {
        return false;
      }
    }
    for (; index < length; index++) {
      if (ring.get(JAVA_BYTE, offset + HEADER_BYTES + index) != bytes[index]) {
        return false;
      }
    }
    return true;
  }

  private long findOldestSlot(CacheKey key) {
    long bucket = getBucket(key);
    long oldest = bucket + Long.BYTES;
    for (long slot = oldest + Long.BYTES; slot < bucket + BUCKET_BYTES; slot += Long.BYTES) {
      oldest = getPosition(slot) < getPosition(oldest) ? slot : oldest;
    }
    return oldest;
  }

  /** Returns the position of the new entry. */
  private long appendKey(CacheKey key, int valueCapacity) {
    long position = head;
    long end = position + HEADER_BYTES + key.length() + valueCapacity;
    head = end;
    if (end - capacityBytes > tail) {
      tail = end - capacityBytes;
      VarHandle.storeStoreFence();
    }

    long offset = position % capacityBytes;
    ring.set(JAVA_INT_UNALIGNED, offset, key.kind());
    ring.set(JAVA_SHORT_UNALIGNED, offset + KEY_LENGTH_OFFSET, (short) key.length());
    ring.set(JAVA_SHORT_UNALIGNED, offset + VALUE_CAPACITY_OFFSET, (short) valueCapacity);
    MemorySegment.copy(
        key.bytes().unwrap(), 0, ring, JAVA_BYTE, offset + HEADER_BYTES, key.length());
    return position;
  }

  private void writeValue(long offset, CacheKey key, byte[] value, int length) {
    ring.set(JAVA_SHORT_UNALIGNED, offset + VALUE_LENGTH_OFFSET, (short) length);
    MemorySegment.copy(value, 0, ring, JAVA_BYTE, offset + HEADER_BYTES + key.length(), length);
  }

  private boolean isOldPosition(long position) {
    return head - position > capacityBytes / 4 * 3;
  }

  private int getValueLength(long offset) {
    return ring.get(JAVA_SHORT_UNALIGNED, offset + VALUE_LENGTH_OFFSET);
  }

  private long getPosition(long slot) {
    return buckets.get(JAVA_LONG, slot) & POSITION_MASK;
  }

  private long getBucket(CacheKey key) {
    return key.hash() & (buckets.byteSize() - BUCKET_BYTES);
  }
}
