package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.KeyRange;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.StampedLock;

/**
 * An ordered multiset of keys with timestamps, for one writer and any number of readers, none of
 * which blocks.
 *
 * <p>Short keys are stored inline in one array, since a skip list follows four pointers per
 * comparison. A slot holds the key, zero padding, and the key's length in its last byte, so slots
 * have the order of their keys. The timestamp follows. Slots never move, so they stay in the
 * readers' caches; only their small indexes are kept sorted.
 */
final class KeyMultiset {
  private static final int KEY_WORD_COUNT = 8;
  private static final int KEY_BYTES = KEY_WORD_COUNT * Long.BYTES;
  private static final int SLOT_WORD_COUNT = KEY_WORD_COUNT + 1;

  /** Bounds the bytes that an insertion or a removal moves. */
  private static final int MAX_SLOT_COUNT = 4096;

  private static final int MAX_READ_ATTEMPT_COUNT = 1024;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /**
   * Guards {@link #slots}, {@link #order} and {@link #slotCount}. Readers only validate its stamp.
   */
  private final StampedLock lock = new StampedLock();

  private long[] slots = new long[SLOT_WORD_COUNT];

  /** The indexes of the used slots in the order of their keys, and then those of the free ones. */
  private short[] order = new short[1];

  private int slotCount;

  /**
   * The keys that are too long for a slot, or that were added while all slots were in use. They
   * count at every timestamp.
   */
  private final ConcurrentSkipListMap<Bytes, Integer> overflowCounts =
      new ConcurrentSkipListMap<>();

  void addKey(Bytes key, long timestamp) {
    if (key.length() >= KEY_BYTES || slotCount == MAX_SLOT_COUNT) {
      overflowCounts.merge(key, 1, Integer::sum);
      return;
    }
    long[] keyWords = encodeKey(key);
    int index = findCeilingIndex(slots, order, slotCount, keyWords);
    long stamp = lock.writeLock();
    if (slotCount == order.length) {
      slots = Arrays.copyOf(slots, 2 * slots.length);
      order = Arrays.copyOf(order, 2 * slotCount);
      for (int free = slotCount; free < order.length; free++) {
        order[free] = (short) free;
      }
    }
    short slot = order[slotCount];
    System.arraycopy(order, index, order, index + 1, slotCount++ - index);
    order[index] = slot;
    System.arraycopy(keyWords, 0, slots, slot * SLOT_WORD_COUNT, KEY_WORD_COUNT);
    slots[slot * SLOT_WORD_COUNT + KEY_WORD_COUNT] = timestamp;
    lock.unlockWrite(stamp);
  }

  /**
   * Removes one occurrence of {@code key} with {@code timestamp}. Slots are emptied first and also
   * read first, so a reader cannot miss a key that has occurrences in both the slots and the
   * overflow.
   */
  void removeKey(Bytes key, long timestamp) {
    long[] keyWords = encodeKey(key);
    for (int index = findCeilingIndex(slots, order, slotCount, keyWords);
        index < slotCount;
        index++) {
      int offset = getOffset(slots, order, index);
      if (compareSlot(slots, offset, keyWords) != 0) {
        break;
      }
      if (slots[offset + KEY_WORD_COUNT] == timestamp) {
        long stamp = lock.writeLock();
        short slot = order[index];
        System.arraycopy(order, index + 1, order, index, --slotCount - index);
        order[slotCount] = slot;
        lock.unlockWrite(stamp);
        return;
      }
    }
    overflowCounts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
  }

  /**
   * Returns whether {@code range} contains a key up to {@code maxTimestamp}. Also returns true if
   * every attempt to read overlaps a change, as when the writer is preempted during one.
   * Thread-safe.
   */
  boolean mayOverlapRange(KeyRange range, long maxTimestamp) {
    for (int attempt = 0; attempt < MAX_READ_ATTEMPT_COUNT; attempt++) {
      long stamp = lock.tryOptimisticRead();
      boolean overlaps = stamp != 0 && overlapsSlots(range, maxTimestamp);
      if (lock.validate(stamp)) {
        return overlaps || overlapsOverflow(range);
      }
    }
    return true;
  }

  private boolean overlapsSlots(KeyRange range, long maxTimestamp) {
    long[] words = slots;
    short[] indexes = order;
    // Before validation, the count may belong to a newer and longer array.
    int count = Math.min(slotCount, indexes.length);
    long[] start = encodeKey(range.start());
    long[] end = range.end() == null ? null : encodeKey(range.end());
    for (int index = findCeilingIndex(words, indexes, count, start); index < count; index++) {
      int offset = getOffset(words, indexes, index);
      if (end == null
          ? compareSlot(words, offset, start) != 0
          : compareSlot(words, offset, end) >= 0) {
        return false;
      }
      if (words[offset + KEY_WORD_COUNT] <= maxTimestamp) {
        return true;
      }
    }
    return false;
  }

  /** Before validation, {@code indexes} may belong to newer and longer {@code words}. */
  private static int getOffset(long[] words, short[] indexes, int index) {
    return Math.min(indexes[index] * SLOT_WORD_COUNT, words.length - SLOT_WORD_COUNT);
  }

  private boolean overlapsOverflow(KeyRange range) {
    Bytes key = overflowCounts.ceilingKey(range.start());
    return key != null && range.containsKey(key);
  }

  private static int findCeilingIndex(long[] words, short[] indexes, int count, long[] key) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareSlot(words, getOffset(words, indexes, middle), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int compareSlot(long[] words, int offset, long[] key) {
    for (int wordIndex = 0; wordIndex < KEY_WORD_COUNT; wordIndex++) {
      long slotWord = words[offset + wordIndex];
      long keyWord = key[wordIndex];
      if (slotWord != keyWord) {
        return Long.compareUnsigned(slotWord, keyWord);
      }
    }
    return 0;
  }

  /** A key that is too long for a slot is truncated, and gets a length above that of any slot. */
  private static long[] encodeKey(Bytes key) {
    byte[] bytes =
        key.length() < Long.BYTES ? Arrays.copyOf(key.unwrap(), Long.BYTES) : key.unwrap();
    int length = Math.min(bytes.length, KEY_BYTES);
    long[] words = new long[KEY_WORD_COUNT];
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      // The last word overlaps the previous one, and the shift drops the overlap.
      int start = Math.min(offset, length - Long.BYTES);
      words[offset / Long.BYTES] = (long) WORD.get(bytes, start) << ((offset - start) * Byte.SIZE);
    }
    words[KEY_WORD_COUNT - 1] =
        (words[KEY_WORD_COUNT - 1] & ~0xFFL) | Math.min(key.length(), KEY_BYTES);
    return words;
  }
}
