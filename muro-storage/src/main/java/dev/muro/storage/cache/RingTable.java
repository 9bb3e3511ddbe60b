package dev.muro.storage.cache;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A lossy map of byte strings outside the Java heap, so that its entries cost the garbage collector
 * nothing. Entries are appended to a ring of segments, which overwrites the oldest. A hit in the
 * oldest quarter appends its entry again, which approximates LRU. Not thread-safe.
 */
final class RingTable implements AutoCloseable {
  /** The largest sum of a key's and its value's length. */
  static final int MAX_ENTRY_BYTES = 8192;

  /** Segments are allocated at first use; zeroing one takes about 0.1 ms. */
  private static final int SEGMENT_BYTES = 128 << 10;

  /** The kind, the key's length and the value's length. */
  private static final int HEADER_BYTES = 1 + 2 * Short.BYTES;

  private static final int SLOTS_PER_BUCKET = 8;
  private static final int RING_BYTES_PER_SLOT = 128;
  private static final int POSITION_BITS = 54;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

  private final Arena arena = Arena.ofShared();
  private final @Nullable ByteBuffer[] segments;
  private final long capacityBytes;

  /** Each slot has high bits of its key's hash above the position of its entry, or is 0. */
  private final long[] slots;

  private final byte[] keyBuffer = new byte[MAX_ENTRY_BYTES];

  /** Positions count all bytes ever appended. Entries below the tail are gone. */
  private long head = 1;

  private long tail = 1;

  RingTable(long maxBytes) {
    segments = new ByteBuffer[(int) Math.max(2, maxBytes / SEGMENT_BYTES)];
    capacityBytes = (long) segments.length * SEGMENT_BYTES;
    slots = new long[Integer.highestOneBit((int) (capacityBytes / RING_BYTES_PER_SLOT))];
  }

  byte @Nullable [] get(CacheKey key) {
    int slot = findSlot(key);
    if (slot < 0) {
      return null;
    }
    long position = slots[slot] & POSITION_MASK;
    ByteBuffer segment = getSegment(position);
    int offset = getOffset(position);
    byte[] value = new byte[segment.getShort(offset + 1 + Short.BYTES)];
    segment.get(offset + HEADER_BYTES + key.length(), value);
    if (head - position > capacityBytes / 4 * 3) {
      slots[slot] = (key.hash() & ~POSITION_MASK) | appendEntry(key, value);
    }
    return value;
  }

  boolean contains(CacheKey key) {
    return findSlot(key) >= 0;
  }

  /** Sets the key's value, or removes the key if the entry is too large. */
  void put(CacheKey key, byte[] value) {
    int slot = findSlot(key);
    if (key.length() + value.length > MAX_ENTRY_BYTES) {
      if (slot >= 0) {
        slots[slot] = 0;
      }
    } else if (slot < 0 || !overwriteValue(slots[slot] & POSITION_MASK, key, value)) {
      slots[slot < 0 ? findOldestSlot(key.hash()) : slot] =
          (key.hash() & ~POSITION_MASK) | appendEntry(key, value);
    }
  }

  /** Removes all entries, in constant time. */
  void clear() {
    tail = head;
  }

  @Override
  public void close() {
    clear();
    arena.close();
  }

  private boolean overwriteValue(long position, CacheKey key, byte[] value) {
    ByteBuffer segment = getSegment(position);
    int offset = getOffset(position);
    if (value.length != segment.getShort(offset + 1 + Short.BYTES)) {
      return false;
    }
    segment.put(offset + HEADER_BYTES + key.length(), value);
    return true;
  }

  private int findSlot(CacheKey key) {
    int firstSlot = getFirstSlot(key.hash());
    for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
      long position = slots[slot] & POSITION_MASK;
      if ((slots[slot] ^ key.hash()) >>> POSITION_BITS == 0
          && position >= tail
          && hasKey(position, key)) {
        return slot;
      }
    }
    return -1;
  }

  private boolean hasKey(long position, CacheKey key) {
    ByteBuffer segment = getSegment(position);
    int offset = getOffset(position);
    if (segment.get(offset) != key.kind() || segment.getShort(offset + 1) != key.length()) {
      return false;
    }
    segment.get(offset + HEADER_BYTES, keyBuffer, 0, key.length());
    return Arrays.equals(keyBuffer, 0, key.length(), key.bytes().unwrap(), 0, key.length());
  }

  private int findOldestSlot(long hash) {
    int firstSlot = getFirstSlot(hash);
    int oldest = firstSlot;
    for (int slot = firstSlot + 1; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
      if ((slots[slot] & POSITION_MASK) < (slots[oldest] & POSITION_MASK)) {
        oldest = slot;
      }
    }
    return oldest;
  }

  /** Returns the position of the new entry. */
  private long appendEntry(CacheKey key, byte[] value) {
    int length = HEADER_BYTES + key.length() + value.length;
    if (getOffset(head) + length > SEGMENT_BYTES) {
      head += SEGMENT_BYTES - getOffset(head);
    }
    long position = head;
    head += length;
    tail = Math.max(tail, head - capacityBytes);
    int index = getSegmentIndex(position);
    if (segments[index] == null) {
      segments[index] = arena.allocate(SEGMENT_BYTES).asByteBuffer().order(ByteOrder.nativeOrder());
    }
    int offset = getOffset(position);
    getSegment(position)
        .put(offset, key.kind())
        .putShort(offset + 1, (short) key.length())
        .putShort(offset + 1 + Short.BYTES, (short) value.length)
        .put(offset + HEADER_BYTES, key.bytes().unwrap(), 0, key.length())
        .put(offset + HEADER_BYTES + key.length(), value);
    return position;
  }

  private ByteBuffer getSegment(long position) {
    return Objects.requireNonNull(segments[getSegmentIndex(position)]);
  }

  private int getSegmentIndex(long position) {
    return (int) (position / SEGMENT_BYTES % segments.length);
  }

  private static int getOffset(long position) {
    return (int) (position % SEGMENT_BYTES);
  }

  private int getFirstSlot(long hash) {
    return (int) (hash >>> 20) & (slots.length - SLOTS_PER_BUCKET);
  }
}
