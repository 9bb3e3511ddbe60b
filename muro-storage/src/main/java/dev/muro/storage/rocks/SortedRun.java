package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.buffer.NetWrites;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The puts of newest versions in one key space that are adjacent in {@code writes}.
 *
 * @param range from the first key to the last; {@code writes} has no other key in it
 * @param sizeBytes the size of the keys and values
 */
record SortedRun(NetWrites writes, Span range, int writeCount, int sizeBytes) {
  /** Returns the run of {@code writes} with the most bytes, or null if there is none. */
  static @Nullable SortedRun findLargest(NetWrites writes) {
    Finder finder = new Finder(writes);
    writes.visitWrites(finder);
    finder.endRun();
    return finder.largest;
  }

  /** Visits the run's writes in key order. */
  void visitWrites(NetWrites.Visitor visitor) {
    visitSelection(true, visitor);
  }

  /** Returns a deletion of {@code deletedKey}, a lower key, and the writes outside this run. */
  NetWrites createRemainder(Bytes deletedKey) {
    return new NetWrites() {
      @Override
      public List<Span> getDeletedRanges() {
        return writes.getDeletedRanges();
      }

      @Override
      public int getEntryCount() {
        return writes.getEntryCount() - writeCount + 1;
      }

      @Override
      public int getSizeBytes() {
        return writes.getSizeBytes() - sizeBytes + deletedKey.length();
      }

      @Override
      public int visitWrites(Visitor visitor) {
        visitor.visitWrite(deletedKey.unwrap(), 0, deletedKey.length(), deletedKey.length(), true);
        return 1 + visitSelection(false, visitor) - writeCount;
      }
    };
  }

  /** Visits the writes inside the run or those outside, and returns the count of both. */
  private int visitSelection(boolean isInside, NetWrites.Visitor visitor) {
    return writes.visitWrites(
        (data, keyOffset, valueOffset, endOffset, isDeletion) -> {
          if (containsKey(data, keyOffset, valueOffset) == isInside) {
            visitor.visitWrite(data, keyOffset, valueOffset, endOffset, isDeletion);
          }
        });
  }

  private boolean containsKey(byte[] data, int keyOffset, int endOffset) {
    byte[] start = range.start().unwrap();
    byte[] end = range.end().unwrap();
    return Arrays.compareUnsigned(data, keyOffset, endOffset, start, 0, start.length) >= 0
        && Arrays.compareUnsigned(data, keyOffset, endOffset, end, 0, end.length) < 0;
  }

  private static final class Finder implements NetWrites.Visitor {
    private static final int PREFIX_LENGTH = StoreKeys.PARTITION_PREFIX_LENGTH;

    private final NetWrites writes;
    private @Nullable SortedRun largest;
    private byte[] firstKey = new byte[PREFIX_LENGTH];
    private byte[] lastData = firstKey;
    private int lastKeyOffset;
    private int lastValueOffset;
    private int writeCount;
    private int sizeBytes;

    Finder(NetWrites writes) {
      this.writes = writes;
    }

    @Override
    public void visitWrite(
        byte[] data, int keyOffset, int valueOffset, int endOffset, boolean isDeletion) {
      if (isDeletion
          || valueOffset - keyOffset < PREFIX_LENGTH
          || data[keyOffset] != StoreKeys.NEWEST_VERSION_SECTION) {
        endRun();
        return;
      }
      if (writeCount == 0
          || !Arrays.equals(
              data, keyOffset, keyOffset + PREFIX_LENGTH, firstKey, 0, PREFIX_LENGTH)) {
        endRun();
        firstKey = Arrays.copyOfRange(data, keyOffset, valueOffset);
      }
      lastData = data;
      lastKeyOffset = keyOffset;
      lastValueOffset = valueOffset;
      writeCount++;
      sizeBytes += endOffset - keyOffset;
    }

    void endRun() {
      if (sizeBytes > (largest == null ? 0 : largest.sizeBytes())) {
        Bytes lastKey = Bytes.wrap(Arrays.copyOfRange(lastData, lastKeyOffset, lastValueOffset));
        largest =
            new SortedRun(
                writes, new Span(Bytes.wrap(firstKey), lastKey.successor()), writeCount, sizeBytes);
      }
      writeCount = 0;
      sizeBytes = 0;
    }
  }
}
