package dev.muro.raft.log;

import dev.muro.common.Invariants;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The term and location of each entry in a contiguous index range, in 24 bytes an entry, and the
 * entries themselves for a cached suffix of that range.
 */
final class EntryTable {

  private static final int MIN_CAPACITY = 16;

  private long[] terms = new long[MIN_CAPACITY];

  /** {@code segmentNumber << 32 | offset}, or the negated sequence number of a pending write. */
  private long[] addresses = new long[MIN_CAPACITY];

  private int[] sizes = new int[MIN_CAPACITY];
  private @Nullable Entry[] cache = new Entry[MIN_CAPACITY];

  /** The array slot of {@link #firstIndex}. */
  private int head;

  private int count;
  private long firstIndex = 1;
  private long firstCachedIndex = 1;
  private long cachedBytes;

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return firstIndex + count - 1;
  }

  int getCount() {
    return count;
  }

  long getCachedBytes() {
    return cachedBytes;
  }

  long getTerm(long index) {
    return terms[getSlot(index)];
  }

  int getSizeBytes(long index) {
    return sizes[getSlot(index)];
  }

  @Nullable Entry getCachedEntry(long index) {
    return cache[getSlot(index)];
  }

  /** Returns where a durable entry is stored. */
  RecordLocation getLocation(long index) {
    int slot = getSlot(index);
    Invariants.check(addresses[slot] >= 0, "entry %s is not durable", index);
    return new RecordLocation((int) (addresses[slot] >> 32), (int) addresses[slot], sizes[slot]);
  }

  /** Appends and caches an entry whose write is pending. */
  void append(Entry entry, long sequenceNumber) {
    if (head + count == terms.length) {
      resize();
    }
    count++;
    int slot = getSlot(entry.index());
    terms[slot] = entry.term();
    addresses[slot] = -sequenceNumber;
    sizes[slot] = entry.estimateSizeBytes();
    cache[slot] = entry;
    cachedBytes += entry.estimateSizeBytes();
  }

  /** Records a finished write, and returns false if its entry has been replaced since. */
  boolean completeWrite(long index, long sequenceNumber, RecordLocation location) {
    if (index < firstIndex || index > getLastIndex()) {
      return false;
    }
    int slot = getSlot(index);
    if (addresses[slot] != -sequenceNumber) {
      return false;
    }
    setLocation(index, location);
    return true;
  }

  void setLocation(long index, RecordLocation location) {
    int slot = getSlot(index);
    addresses[slot] = (long) location.segmentNumber() << 32 | location.offset();
    sizes[slot] = location.lengthBytes();
  }

  void evictThrough(long index) {
    for (long end = Math.min(index, getLastIndex()); firstCachedIndex <= end; firstCachedIndex++) {
      evictSlot(getSlot(firstCachedIndex));
    }
  }

  /** Evicts the oldest entries, none above {@code maxIndex}, down to {@code targetBytes}. */
  void evictToSize(long targetBytes, long maxIndex) {
    while (cachedBytes > targetBytes && firstCachedIndex <= maxIndex) {
      evictThrough(firstCachedIndex);
    }
  }

  private void evictSlot(int slot) {
    Entry entry = cache[slot];
    if (entry != null) {
      cachedBytes -= entry.estimateSizeBytes();
      cache[slot] = null;
    }
  }

  void removeFrom(long index) {
    while (count > 0 && getLastIndex() >= index) {
      evictSlot(head + --count);
    }
    firstCachedIndex = Math.min(firstCachedIndex, getLastIndex() + 1);
  }

  void removeThrough(long index) {
    if (index >= getLastIndex()) {
      clear(index + 1);
    } else if (index >= firstIndex) {
      evictThrough(index);
      int removedCount = (int) (index + 1 - firstIndex);
      head += removedCount;
      count -= removedCount;
      firstIndex = index + 1;
      if (count < terms.length / 8) {
        resize();
      }
    }
  }

  /** Removes all entries; the next one appended has {@code nextIndex}. */
  void clear(long nextIndex) {
    removeFrom(firstIndex);
    firstIndex = nextIndex;
    firstCachedIndex = nextIndex;
    resize();
  }

  private void resize() {
    int end = head + Math.max(MIN_CAPACITY, count + count / 2);
    terms = Arrays.copyOfRange(terms, head, end);
    addresses = Arrays.copyOfRange(addresses, head, end);
    sizes = Arrays.copyOfRange(sizes, head, end);
    cache = Arrays.copyOfRange(cache, head, end);
    head = 0;
  }

  private int getSlot(long index) {
    if (index < firstIndex || index >= firstIndex + count) {
      Invariants.check(false, "index %s is outside [%s, %s]", index, firstIndex, getLastIndex());
    }
    return head + (int) (index - firstIndex);
  }
}
