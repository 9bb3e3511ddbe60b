package dev.muro.storage.buffer;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.PointWrites;
import dev.muro.storage.WriteBatch;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive batches, as an append-only array of point writes with a hash index. Only the first
 * batch may delete ranges, so the ranges precede all entries.
 *
 * <p>One thread appends while any number read without a lock. A reader passes a {@code limit} that
 * {@link #getEntryCount} has returned, and sees the entries below it, which are whole batches.
 */
final class Segment implements NetWrites {
  /** Bounds the linear search of {@link #visitRange}. */
  static final int MAX_ENTRY_COUNT = 4096;

  /** Below the size at which G1 allocates an array outside the young generation. */
  static final int MAX_BYTES = 384 << 10;

  static final int NO_ENTRY = -1;

  private static final int HASH_MULTIPLIER = 0x9E3779B9;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** A sort compares whole keys once a run has this few of them, or they agree this far. */
  private static final int MAX_COMPARED_COUNT = 3;

  private static final int MAX_WORD_OFFSET = 6 * Long.BYTES;

  private final List<Span> deletedRanges;
  private final long createdNanos;
  private final int slotBits;
  private final int slotMask;

  /** Each entry's key and then its value. One array costs a collection less than thousands. */
  private final byte[] data;

  /** Where each entry starts in {@link #data}, which is where the preceding one ends. */
  private final int[] keyOffsets;

  private final int[] valueOffsets;
  private final boolean[] deletions;

  /** The first two words of each key, which spare most comparisons a read of {@link #data}. */
  private final long[] keyPrefixes;

  /** The index of the preceding entry with the same key, or {@link #NO_ENTRY}. */
  private final short[] previousIndexes;

  /** The index of the following entry with the same key, or 0. Read racily above a limit. */
  private final short[] nextIndexes;

  /** Open addressing. A slot is 0, or hash bits above 1 + the index of its key's newest entry. */
  private final AtomicIntegerArray slots;

  /** The entries whose key was absent before this segment. Read only after the last append. */
  private final BitSet insertedEntries = new BitSet();

  /** The entries in key order, if the first batch alone exceeds {@link #MAX_ENTRY_COUNT}. */
  private final int @Nullable [] sortedIndexes;

  private final boolean isOversized;

  private volatile int entryCount;

  /** The order of {@link #visitWrites}, which follows the last append. */
  private int @Nullable [] netIndexes;

  /** The room of a segment. Unused room is still allocated and zeroed. */
  record Capacity(int entryCount, int byteCount) {
    static final Capacity MAX = new Capacity(MAX_ENTRY_COUNT, MAX_BYTES);
  }

  /**
   * Starts with {@code first}. If that exceeds {@code planned}, the segment is as large as it
   * needs.
   */
  Segment(WriteBatch first, Capacity planned, long createdNanos) {
    this.deletedRanges = List.copyOf(first.getDeletedRanges());
    this.createdNanos = createdNanos;
    int capacity = Math.max(planned.entryCount(), first.getPointWrites().size());
    slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(2 * capacity - 1);
    slotMask = (1 << slotBits) - 1;
    slots = new AtomicIntegerArray(1 << slotBits);
    isOversized = capacity > MAX_ENTRY_COUNT || first.getSizeBytes() > MAX_BYTES;
    data =
        new byte
            [Math.toIntExact(
                Math.max(isOversized ? 0 : planned.byteCount(), first.getSizeBytes()))];
    keyOffsets = new int[capacity + 1];
    valueOffsets = new int[capacity];
    deletions = new boolean[capacity];
    keyPrefixes = new long[2 * capacity];
    previousIndexes = new short[capacity];
    nextIndexes = new short[capacity];
    appendWrites(first);
    sortedIndexes = capacity > MAX_ENTRY_COUNT ? sortNetEntries() : null;
  }

  @Override
  public List<Span> getDeletedRanges() {
    return deletedRanges;
  }

  long getCreatedNanos() {
    return createdNanos;
  }

  @Override
  public int getEntryCount() {
    return entryCount;
  }

  @Override
  public int getSizeBytes() {
    return keyOffsets[entryCount];
  }

  int getCapacityBytes() {
    return data.length;
  }

  /** Returns whether the first batch exceeded a limit, so that no other can follow. */
  boolean isOversized() {
    return isOversized;
  }

  boolean canAppend(WriteBatch batch) {
    return batch.getDeletedRanges().isEmpty()
        && entryCount + batch.getPointWrites().size() <= valueOffsets.length
        && getSizeBytes() + batch.getSizeBytes() <= data.length;
  }

  /** Returns room for somewhat more than this segment holds. */
  Capacity planNextCapacity() {

    return new Capacity(
        addHeadroom(entryCount, MAX_ENTRY_COUNT), addHeadroom(getSizeBytes(), MAX_BYTES));
  }

  private static int addHeadroom(int used, int limit) {
    return Math.min(limit, used + used / 8 + limit / 16);
  }

  /** Appends the point writes of {@code batch}, and then publishes them all at once. */
  void appendWrites(WriteBatch batch) {
    int index = entryCount;
    PointWrites writes = batch.getPointWrites();
    for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
      Bytes key = writes.getKey(writeIndex);
      Bytes value = writes.getValue(writeIndex);
      int hash = writes.getKeyHashCode(writeIndex) * HASH_MULTIPLIER;
      int slot = findSlot(key.unwrap(), hash);
      int previousIndex = (slots.getPlain(slot) & slotMask) - 1;
      valueOffsets[index] = copyToData(key, keyOffsets[index]);
      keyOffsets[index + 1] = copyToData(value == null ? Bytes.EMPTY : value, valueOffsets[index]);
      deletions[index] = value == null;
      keyPrefixes[2 * index] = computePrefix(key, 0);
      keyPrefixes[2 * index + 1] = computePrefix(key, Long.BYTES);
      previousIndexes[index] = (short) previousIndex;
      if (previousIndex == NO_ENTRY
          ? writes.isInserted(writeIndex)
          : insertedEntries.get(previousIndex)) {
        insertedEntries.set(index);
      }
      if (previousIndex != NO_ENTRY) {
        nextIndexes[previousIndex] = (short) index;
      }
      index++;
      slots.setRelease(slot, hash << slotBits | index);
    }
    entryCount = index;
  }

  /** Returns the index of the newest entry of {@code key} below {@code limit}, or NO_ENTRY. */
  int findEntry(Bytes key, int keyHashCode, int limit) {
    int hash = keyHashCode * HASH_MULTIPLIER;
    int index = (slots.getAcquire(findSlot(key.unwrap(), hash)) & slotMask) - 1;
    // If another key has just taken the empty slot, all its entries are at or above the limit.
    while (index >= limit) {
      index = previousIndexes[index];
    }
    return index;
  }

  Bytes getKey(int index) {
    return Bytes.wrap(Arrays.copyOfRange(data, keyOffsets[index], valueOffsets[index]));
  }

  /** Returns the size of the key and the value, or 0 for a deletion. */
  int getStoredBytes(int index) {
    return deletions[index] ? 0 : keyOffsets[index + 1] - keyOffsets[index];
  }

  /** Returns null for a deletion. */
  @Nullable Bytes getValue(int index) {
    return deletions[index]
        ? null
        : Bytes.wrap(Arrays.copyOfRange(data, valueOffsets[index], keyOffsets[index + 1]));
  }

  /** Visits the newest entry below {@code limit} of each key in {@code range}, in no order. */
  void visitRange(Span range, int limit, IntConsumer visitor) {
    if (sortedIndexes != null) {
      visitSortedRange(sortedIndexes, range, visitor);
      return;
    }
    long firstPrefix = computePrefix(range.start(), 0);
    long lastPrefix = computePrefix(range.end(), 0);
    boolean isNarrow = firstPrefix == lastPrefix;
    long firstWord = isNarrow ? computePrefix(range.start(), Long.BYTES) : Long.MIN_VALUE;
    long lastWord = isNarrow ? computePrefix(range.end(), Long.BYTES) : Long.MAX_VALUE;
    for (int index = 0; index < limit; index++) {
      if (isBetween(keyPrefixes[2 * index + 1], firstWord, lastWord)
          && isBetween(keyPrefixes[2 * index], firstPrefix, lastPrefix)
          && isNewest(index, limit)
          && compareKey(index, range.start().unwrap()) >= 0
          && compareKey(index, range.end().unwrap()) < 0) {
        visitor.accept(index);
      }
    }
  }

  /** One comparison instead of two, so that its branch is predictable in a narrow range. */
  private static boolean isBetween(long word, long first, long last) {
    return Long.compareUnsigned(word - first, last - first) <= 0;
  }

  private void visitSortedRange(int[] sorted, Span range, IntConsumer visitor) {
    int low = 0;
    for (int high = sorted.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareKey(sorted[middle], range.start().unwrap()) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (; low < sorted.length && compareKey(sorted[low], range.end().unwrap()) < 0; low++) {
      visitor.accept(sorted[low]);
    }
  }

  @Override
  public int visitWrites(Visitor visitor) {
    int[] indexes = getNetIndexes();
    for (int index : indexes) {
      visitEntry(index, visitor);
    }
    return indexes.length;
  }

  private void visitEntry(int index, Visitor visitor) {
    visitor.visitWrite(
        data, keyOffsets[index], valueOffsets[index], keyOffsets[index + 1], deletions[index]);
  }

  private int[] getNetIndexes() {
    if (netIndexes == null) {
      netIndexes = sortedIndexes == null ? sortNetEntries() : sortedIndexes;
    }
    return netIndexes;
  }

  private int[] sortNetEntries() {
    int limit = entryCount;
    int[] indexes =
        IntStream.range(0, limit)
            .filter(
                index ->
                    isNewest(index, limit) && !(deletions[index] && insertedEntries.get(index)))
            .toArray();
    sortByKey(indexes, new long[limit], 0, indexes.length, 0);
    return indexes;
  }

  /**
   * Sorts {@code indexes} in [{@code start}, {@code end}), whose keys agree before {@code offset}.
   * Each level compares the keys' next 8 bytes in {@code words}, which spares it {@link #data}.
   */
  private void sortByKey(int[] indexes, long[] words, int start, int end, int offset) {
    if (end - start <= MAX_COMPARED_COUNT || offset == MAX_WORD_OFFSET) {
      IntArrays.quickSort(
          indexes,
          start,
          end,
          (first, second) ->
              Arrays.compareUnsigned(
                  data,
                  keyOffsets[first],
                  valueOffsets[first],
                  data,
                  keyOffsets[second],
                  valueOffsets[second]));
      return;
    }
    boolean isSorted = true;
    for (int position = start; position < end; position++) {
      int index = indexes[position];
      words[index] = computePrefix(data, keyOffsets[index] + offset, valueOffsets[index]);
      isSorted &= position == start || words[indexes[position - 1]] <= words[index];
    }
    if (!isSorted) {
      LongArrays.quickSortIndirect(indexes, words, start, end);
    }
    for (int runStart = start, position = start + 1; position <= end; position++) {
      if (position == end || words[indexes[position]] != words[indexes[runStart]]) {
        if (position - runStart > 1) {
          sortByKey(indexes, words, runStart, position, offset + Long.BYTES);
        }
        runStart = position;
      }
    }
  }

  /** Returns the offset after the copy. */
  private int copyToData(Bytes bytes, int offset) {
    System.arraycopy(bytes.unwrap(), 0, data, offset, bytes.length());
    return offset + bytes.length();
  }

  private int compareKey(int index, byte[] other) {
    return Arrays.compareUnsigned(
        data, keyOffsets[index], valueOffsets[index], other, 0, other.length);
  }

  private boolean isNewest(int index, int limit) {
    int nextIndex = nextIndexes[index];
    return nextIndex == 0 || nextIndex >= limit;
  }

  /** Returns the slot of {@code key}, or else an empty one. At most half of the slots are used. */
  private int findSlot(byte[] key, int hash) {
    for (int slot = hash >>> (Integer.SIZE - slotBits); ; slot = (slot + 1) & slotMask) {
      int content = slots.getAcquire(slot);
      if (content == 0
          || ((content & ~slotMask) == hash << slotBits
              && compareKey((content & slotMask) - 1, key) == 0)) {
        return slot;
      }
    }
  }

  /** Returns the 8 bytes of {@code key} at {@code offset}, as a number in their order. */
  private static long computePrefix(Bytes key, int offset) {
    return computePrefix(key.unwrap(), offset, key.length());
  }

  private static long computePrefix(byte[] bytes, int start, int end) {
    if (end - start >= Long.BYTES) {
      return (long) WORD.get(bytes, start) ^ Long.MIN_VALUE;
    }
    long prefix = 0;
    for (int offset = start; offset < start + Long.BYTES; offset++) {
      prefix = prefix << Byte.SIZE | (offset < end ? bytes[offset] & 0xFF : 0);
    }
    return prefix ^ Long.MIN_VALUE;
  }
}
