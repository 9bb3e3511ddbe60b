package dev.muro.exec.operator.join;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Invariants;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.Operator;
import dev.muro.types.KeyCodec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A position in one input of a path join, with the storage keys of the current batch. */
public final class PathInput {
  private static final ColumnBatch NO_ROWS = new ColumnBatch(0);

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final ColumnOperator input;
  private final int keyColumn;
  private final boolean checksOrder;

  public ColumnBatch batch = NO_ROWS;
  public int row;
  public boolean isFinished;
  public byte[] keyBytes = {};
  public long[] keySlices = {};
  private boolean @Nullable [] keyNulls;

  /** The last key of the earlier batches. Before the first, its empty suffix matches any key. */
  private byte[] lastKey = new byte[StorageKeys.KEY_SPACE_BYTES];

  public PathInput(Operator input, int keyColumn) {
    this(input, keyColumn, /* checksOrder= */ true);
  }

  /** Without {@code checksOrder}, the caller must pass each row on, so that none is lost. */
  public PathInput(Operator input, int keyColumn, boolean checksOrder) {
    this.checksOrder = checksOrder;
    this.input = ColumnOperator.from(input);
    this.keyColumn = keyColumn;
  }

  /**
   * Compares the suffixes of two storage keys up to the length of the shorter one. Key values are
   * self-delimiting, so the result is 0 exactly when one row is an ancestor of the other.
   */
  static int compareSuffixes(byte[] left, long leftSlice, byte[] right, long rightSlice) {
    int length =
        Math.min(Vector.getSliceLength(leftSlice), Vector.getSliceLength(rightSlice))
            - StorageKeys.KEY_SPACE_BYTES;
    int leftStart = Vector.getSliceOffset(leftSlice) + StorageKeys.KEY_SPACE_BYTES;
    int rightStart = Vector.getSliceOffset(rightSlice) + StorageKeys.KEY_SPACE_BYTES;
    // Keys are a few words long, for which the library's comparison mispredicts more than it saves.
    int offset = 0;
    int wordLimit = Math.min(left.length - leftStart, right.length - rightStart) - Long.BYTES;
    for (; offset < length && offset <= wordLimit; offset += Long.BYTES) {
      int unusedBits = Byte.SIZE * Math.max(0, offset + Long.BYTES - length);
      long leftWord = (long) LONG_VIEW.get(left, leftStart + offset) >>> unusedBits;
      long rightWord = (long) LONG_VIEW.get(right, rightStart + offset) >>> unusedBits;
      if (leftWord != rightWord) {
        return Long.compareUnsigned(leftWord, rightWord);
      }
    }
    return offset >= length
        ? 0
        : Arrays.compareUnsigned(
            left,
            leftStart + offset,
            leftStart + length,
            right,
            rightStart + offset,
            rightStart + length);
  }

  /** Returns whether the batch is used up and the input may have another. */
  public boolean needsBatch() {
    return row == batch.getRowCount() && !isFinished;
  }

  boolean hasNullKey(int keyRow) {
    return keyNulls != null && keyNulls[keyRow];
  }

  /** Compares the key at {@code keyRow}, which is not NULL, with another. */
  public int compareKey(int keyRow, byte[] otherBytes, long otherSlice) {
    return compareSuffixes(keyBytes, keySlices[keyRow], otherBytes, otherSlice);
  }

  /**
   * Returns an end of the rows from {@code row} on whose comparison with a key has the sign {@code
   * order}.
   */
  int findRunEnd(byte[] key, long keySlice, int order) {
    int last = row;
    int end = batch.getRowCount();
    if (keyNulls != null) {
      // NULL keys are not ordered.
      return row + 1;
    }
    for (int step = 1; last + step < end; step *= 2) {
      if (Integer.signum(compareKey(last + step, key, keySlice)) == order) {
        last += step;
      } else {
        end = last + step;
      }
    }
    while (last + 1 < end) {
      int middle = (last + end) >>> 1;
      if (Integer.signum(compareKey(middle, key, keySlice)) == order) {
        last = middle;
      } else {
        end = middle;
      }
    }
    return end;
  }

  /**
   * Passes rows that precede the children of the current row of {@code parents}, as the current row
   * must.
   */
  void skipToChildrenOf(PathInput parents) {
    if (parents.isFinished) {
      row = batch.getRowCount();
      input.allowSkipTo(StorageKeys.ALL_SUFFIXES.end());
      return;
    }
    long slice = parents.keySlices[parents.row];
    row = findRunEnd(parents.keyBytes, slice, -1);
    if (needsBatch()) {
      int start = Vector.getSliceOffset(slice);
      input.allowSkipTo(
          Bytes.wrap(
              Arrays.copyOfRange(
                  parents.keyBytes,
                  start + StorageKeys.KEY_SPACE_BYTES,
                  start + Vector.getSliceLength(slice))));
    }
  }

  /** Lets the input omit all but one of the children of each row like that of {@code parentKey}. */
  void allowOneChildPerParent(Bytes parentKey) {
    int valueCount = 0;
    for (int offset = StorageKeys.KEY_SPACE_BYTES; offset != parentKey.length(); valueCount++) {
      offset = KeyCodec.skipValue(parentKey, offset);
      if (offset < 0) {
        return;
      }
    }
    if (valueCount > 0) {
      input.allowOneRowPerPrefix(valueCount);
    }
  }

  /** Moves to the start of the next batch, which invalidates the current one. */
  public void readBatch() {
    ColumnBatch next = input.nextColumns();
    isFinished = next == null;
    batch = next == null ? NO_ROWS : next;
    row = 0;
    if (next != null) {
      Vector keys = next.getColumn(keyColumn);
      keyNulls = keys.getNulls();
      keyBytes = keys.getBytes();
      keySlices = keys.getLongs();
      if (keys.getKind() == VectorKind.OBJECT) {
        flattenKeys(keys);
      }
      if (checksOrder) {
        checkOrder();
      }
    }
  }

  /** Fails unless the keys ascend, since a merge would silently lose the rows out of order. */
  private void checkOrder() {
    byte[] previousBytes = lastKey;
    long previousSlice = Vector.createSlice(0, lastKey.length);
    boolean isOrdered = true;
    for (int index = 0; index < batch.getRowCount(); index++) {
      if (!hasNullKey(index)) {
        isOrdered &= compareKey(index, previousBytes, previousSlice) >= 0;
        previousBytes = keyBytes;
        previousSlice = keySlices[index];
      }
    }
    Invariants.check(isOrdered, "an input of a path join is not in storage key order");
    int offset = Vector.getSliceOffset(previousSlice);
    lastKey =
        Arrays.copyOfRange(previousBytes, offset, offset + Vector.getSliceLength(previousSlice));
  }

  /** Very long keys arrive as objects. */
  private void flattenKeys(Vector keys) {
    BytesWriter writer = new BytesWriter();
    keySlices = new long[batch.getRowCount()];
    for (int index = 0; index < keySlices.length; index++) {
      if (keys.getValue(index) instanceof Bytes key) {
        keySlices[index] = Vector.createSlice(writer.size(), key.length());
        writer.writeRaw(key);
      }
    }
    keyBytes = writer.toBytes().unwrap();
  }
}
