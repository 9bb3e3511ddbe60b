package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.types.ValueSink;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a few consecutive blocks by column, without building their entries. It serves
 * blocks in which every entry is one row, at or below the reader's timestamp. Not thread-safe.
 */
public final class SealedColumns implements AutoCloseable {
  private static final int MAX_BLOCK_COUNT = 8;

  /** Consecutive user keys in one array. */
  public static final class Keys {
    final BytesWriter content = new BytesWriter();
    int keySpaceId;
    private final int[] offsets = new int[MAX_BLOCK_COUNT * BlockBuilder.MAX_ROW_COUNT + 1];
    private int keyCount;
    int distinctValueCount;
    private int @Nullable [] selectedRows;
    private int selectedCount;
    private int selectedIndex;

    /** Call it once for each row. */
    boolean isNextRowSelected() {
      if (selectedRows == null) {
        return true;
      }
      boolean isSelected = selectedIndex < selectedCount && selectedRows[selectedIndex] == keyCount;
      selectedIndex += isSelected ? 1 : 0;
      return isSelected;
    }

    void finishKey() {
      offsets[++keyCount] = content.size();
    }

    public byte[] getBytes() {
      return content.getBuffer();
    }

    /** Returns the start of the key of {@code row}, which is the end of the preceding one. */
    public int getOffset(int row) {
      return offsets[row];
    }
  }

  /** The rows {@code start} to {@code end} of {@code block}. */
  private record Rows(SegmentBlock block, int start, int end) {}

  private final List<SegmentBlock> blocks = new ArrayList<>();
  private final List<Rows> loadedRows = new ArrayList<>();
  private final long[] numbers = new long[BlockBuilder.MAX_ROW_COUNT];
  private final int[] rowIndexes = new int[BlockBuilder.MAX_ROW_COUNT];

  private @Nullable Keys keys;

  /** The numbers of a block's keys. */
  private long[] keyCells = {};

  private int rowCount;

  /**
   * Returns the end of the block of {@code range}'s start, or of {@code range} if that is lower.
   */
  public static Bytes findBlockEnd(SegmentFile file, Span range) {
    return getBlockEnd(file.getIndex(), file.getIndex().findBlock(range.start()), range);
  }

  private static Bytes getBlockEnd(SegmentIndex index, int blockIndex, Span range) {
    return blockIndex + 1 < index.getBlockCount()
        ? Bytes.min(range.end(), index.getFirstKey(blockIndex + 1))
        : range.end();
  }

  /**
   * Loads the rows of the first store keys of {@code range}, and returns where those keys end. That
   * is the range's start if the first block cannot be served. Blocking.
   *
   * @param columns the columns that may be read, whose documents limit the number of rows
   */
  public Bytes loadRows(SegmentFile file, Span range, long timestamp, BitSet columns) {
    loadedRows.clear();
    rowCount = 0;
    SegmentIndex index = file.getIndex();
    int firstBlock = index.findBlock(range.start());
    Bytes position = range.start();
    boolean isFull = false;
    for (int count = 0; !isFull && !position.equals(range.end()); count++) {
      if (count == blocks.size()) {
        blocks.add(SegmentBlock.acquire());
      }
      SegmentBlock block = blocks.get(count);
      block.load(file, firstBlock + count, true);
      if (!block.hasOnlyRowsUpTo(timestamp, numbers)) {
        break;
      }
      position = getBlockEnd(index, firstBlock + count, range);
      Rows rows =
          new Rows(
              block,
              count == 0 ? block.findRow(range.start()) : 0,
              position.equals(range.end()) ? block.findRow(position) : block.getRowCount());
      if (rows.start() < rows.end()) {
        loadedRows.add(rows);
        rowCount += rows.end() - rows.start();
      }
      isFull = count + 1 == MAX_BLOCK_COUNT || block.hasDocumentsIn(columns);
    }
    return position;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Appends the values of {@code column} of the loaded rows. It is NULL in a row that lacks it. */
  public void readColumn(int column, ValueSink sink) {
    for (Rows rows : loadedRows) {
      rows.block().readColumn(column, rows.start(), rows.end(), sink, numbers);
    }
  }

  /**
   * Returns the keys of the loaded rows, which lie in one key space, as if that were {@code
   * keySpaceId}. They are valid until the next call.
   */
  public Keys readKeys(int keySpaceId) {
    return readKeys(keySpaceId, null, 0, Integer.MAX_VALUE);
  }

  /**
   * As above, but only the first {@code selectedCount} of the ascending {@code selectedRows} have a
   * key that is not empty. It may also leave out a key that shares its first {@code
   * distinctValueCount} values, at least one, with the preceding one.
   */
  public Keys readKeys(
      int keySpaceId, int @Nullable [] selectedRows, int selectedCount, int distinctValueCount) {
    keys = keys == null ? new Keys() : keys;
    keys.content.clear();
    keys.keyCount = 0;
    keys.selectedRows = selectedRows;
    keys.selectedCount = selectedCount;
    keys.selectedIndex = 0;
    keys.distinctValueCount = distinctValueCount;
    keys.keySpaceId = keySpaceId;
    for (Rows rows : loadedRows) {
      int capacity = rows.block().getKeyCellCount();
      keyCells = keyCells.length < capacity ? new long[capacity] : keyCells;
      rows.block().readUserKeys(rows.start(), rows.end(), keys, keyCells, rowIndexes);
    }
    return keys;
  }

  public long estimateHeapBytes() {
    return blocks.stream().mapToLong(SegmentBlock::estimateHeapBytes).sum()
        + (long) Long.BYTES * keyCells.length
        + (keys == null ? 0 : keys.getBytes().length + (long) Integer.BYTES * keys.offsets.length);
  }

  @Override
  public void close() {
    blocks.forEach(SegmentBlock::close);
    blocks.clear();
    loadedRows.clear();
  }
}
