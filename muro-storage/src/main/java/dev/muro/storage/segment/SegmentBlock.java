package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.types.RowCodec;
import dev.muro.types.ValueSink;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One block of a {@link SegmentFile} in memory, whose rows are decoded on demand. It is reused for
 * other blocks, and not thread-safe.
 *
 * <pre>
 * row count, key column count, value column count, heap, (tags, numbers) of each column
 * </pre>
 *
 * <p>A key or a value is the concatenation of its {@link CellTag cells}. The first value column is
 * the version's header.
 */
final class SegmentBlock implements AutoCloseable {
  private static final SmallPool<SegmentBlock> POOL = new SmallPool<>(SegmentBlock::new);

  /** A block that has met a larger page or value is not kept for reuse. */
  private static final int MAX_POOLED_BYTES = 64 << 10;

  private final BytesWriter output = new BytesWriter();
  private byte[] page = {};
  private PackedLongs[] tags = {};
  private PackedLongs[] ownNumbers = {};

  /** For each column, an element of {@link #ownNumbers}. */
  private PackedLongs[] numbers = {};

  private @Nullable SegmentFile file;
  private boolean mayBlock;
  private int rowCount;
  private int keyColumnCount;
  private int columnCount;
  private int heapOffset;
  private long documentBaseAddress;

  private SegmentBlock() {}

  /** Returns an instance that has no block yet, and must be closed once. */
  static SegmentBlock acquire() {
    return POOL.acquire();
  }

  void load(SegmentFile source, int blockIndex, boolean allowsBlocking) {
    file = source;
    mayBlock = allowsBlocking;
    rowCount = 0;
    long address = source.getIndex().getBlockAddress(blockIndex);
    documentBaseAddress = PageWriter.createAddress(source.getIndex().getStartOffset(blockIndex), 0);
    int capacity = PageWriter.getContentLength(address) + PackedLongs.PADDING_BYTES;
    page = page.length < capacity ? new byte[capacity + capacity / 4] : page;
    source.readPage(address, page, mayBlock);
    BytesReader reader = new BytesReader(Bytes.wrap(page));
    rowCount = reader.readVarInt();
    keyColumnCount = reader.readVarInt();
    columnCount = keyColumnCount + reader.readVarInt();
    int heapLength = reader.readVarInt();
    heapOffset = reader.position();
    reader.skip(heapLength);
    reserveColumns();
    for (int column = 0; column < columnCount; column++) {
      tags[column].parse(reader, rowCount);
      if (reader.peekByte() == BlockBuilder.REFERENCE_MARKER) {
        reader.skip(1);
        numbers[column] = numbers[reader.readVarInt()];
      } else {
        ownNumbers[column].parse(reader, rowCount);
        numbers[column] = ownNumbers[column];
      }
    }
  }

  private void reserveColumns() {
    if (tags.length < columnCount) {
      tags = new PackedLongs[2 * columnCount];
      ownNumbers = new PackedLongs[tags.length];
      numbers = new PackedLongs[tags.length];
      Arrays.setAll(tags, _ -> new PackedLongs());
      Arrays.setAll(ownNumbers, _ -> new PackedLongs());
    }
  }

  int getKeyCellCount() {
    return keyColumnCount * rowCount;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the first row whose key is not below {@code key}, or the row count. */
  int findRow(Bytes key) {
    int low = 0;
    for (int high = rowCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareKey(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int compareKey(int row, Bytes key) {
    renderCells(row, 0, keyColumnCount);
    return Arrays.compareUnsigned(
        output.getBuffer(), 0, output.size(), key.unwrap(), 0, key.length());
  }

  Bytes readKey(int row) {
    renderCells(row, 0, keyColumnCount);
    return output.toBytes();
  }

  Bytes readValue(int row) {
    renderCells(row, keyColumnCount, columnCount);
    return output.toBytes();
  }

  /**
   * Returns whether each entry is a row at or below {@code timestamp}. It overwrites {@code
   * buffer}.
   */
  boolean hasOnlyRowsUpTo(long timestamp, long[] buffer) {
    PackedLongs headerTags = tags[keyColumnCount];
    for (int row = headerTags.isConstant() ? 0 : rowCount - 1; row >= 0; row--) {
      if (CellTag.getKind((int) headerTags.get(row)) != CellTag.ROW_VERSION) {
        return false;
      }
    }
    numbers[keyColumnCount].copyRows(0, rowCount, buffer, 0);
    long maxTimestamp = 0;
    for (int row = 0; row < rowCount; row++) {
      maxTimestamp = Math.max(maxTimestamp, buffer[row]);
    }
    return maxTimestamp <= timestamp;
  }

  /** Returns whether one of the rows' {@code rowColumns} holds a document. */
  boolean hasDocumentsIn(BitSet rowColumns) {
    for (int column = keyColumnCount + 1; column < columnCount; column++) {
      if (rowColumns.get(column - keyColumnCount - 1) && hasDocuments(column)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasDocuments(int column) {
    for (int row = tags[column].isConstant() ? 0 : rowCount - 1; row >= 0; row--) {
      if (tags[column].get(row) == CellTag.DOCUMENT) {
        return true;
      }
    }
    return false;
  }

  /** Appends {@code rowColumn} of the rows {@code start} to {@code end}, of which there is one. */
  void readColumn(int rowColumn, int start, int end, ValueSink sink, long[] buffer) {
    int column = keyColumnCount + 1 + rowColumn;
    if (column >= columnCount) {
      for (int row = start; row < end; row++) {
        sink.appendValue(null);
      }
      return;
    }
    if (transferCell(column, start, sink) && tags[column].isConstant()) {
      numbers[column].copyRows(start + 1, end, buffer, 0);
      if (sink.tryAppendLongs(buffer, end - start - 1)) {
        return;
      }
    }
    for (int row = start + 1; row < end; row++) {
      transferCell(column, row, sink);
    }
  }

  /** Appends a row's value, and returns whether {@code sink} got the cell's number as it is. */
  private boolean transferCell(int column, int row, ValueSink sink) {
    int tag = (int) tags[column].get(row);
    long number = numbers[column].get(row);
    // The tags that are not a row's value have the type tag of NULL.
    int typeTag = CellTag.getFirstParameter(tag);
    switch (typeTag) {
      case RowCodec.INTEGER -> sink.appendInteger(number);
      case RowCodec.SMALL_NUMERIC -> sink.appendNumeric(number, CellTag.getSecondParameter(tag));
      case RowCodec.DATE -> sink.appendDate(number);
      case RowCodec.TIMESTAMP, RowCodec.TIMESTAMPTZ ->
          sink.appendTimestamp(number, typeTag == RowCodec.TIMESTAMPTZ);
      default -> {
        transferEncodedCell(tag, number, sink);
        return false;
      }
    }
    return true;
  }

  private void transferEncodedCell(int tag, long number, ValueSink sink) {
    if (tag == CellTag.INLINE) {
      BytesReader field = openHeap(number);
      var _ = field.readVarInt();
      RowCodec.transferValue(field, sink);
    } else if (tag == CellTag.ABSENT) {
      sink.appendValue(null);
    } else {
      output.clear();
      writeCell(output, tag, number);
      RowCodec.transferValue(new BytesReader(Bytes.wrap(output.getBuffer())), sink);
    }
  }

  /**
   * Appends the user keys of the rows {@code start} to {@code end} to {@code keys}. Each key
   * repeats the last up to the first cell in which it differs. The key of an omitted row is empty.
   * The two arrays are buffers.
   */
  void readUserKeys(
      int start, int end, SealedColumns.Keys keys, long[] cells, int[] firstChangedColumns) {
    int count = end - start;
    Arrays.fill(firstChangedColumns, 0, count, keyColumnCount);
    for (int column = keyColumnCount - 1; column > 0; column--) {
      if (!tags[column].isConstant()) {
        decodeChanges(tags[column], start, end, cells, column * count, column, firstChangedColumns);
      }
      decodeChanges(
          numbers[column], start, end, cells, column * count, column, firstChangedColumns);
    }
    // The first cell is the section and the key space, which the caller replaces.
    firstChangedColumns[0] = 1;
    BytesWriter writer = keys.content;
    int[] cellOffsets = new int[keyColumnCount + 1];
    cellOffsets[1] = Integer.BYTES;
    for (int index = 0, previousStart = 0, column = 1; index < count; index++) {
      column = Math.min(column, firstChangedColumns[index]);
      if (!keys.isNextRowSelected() || column > keys.distinctValueCount) {
        keys.finishKey();
        continue;
      }
      int keyStart = writer.size();
      if (column == 1) {
        writer.writeInt(keys.keySpaceId);
      } else {
        writer.writeRaw(writer.getBuffer(), previousStart, cellOffsets[column]);
      }
      for (; column < keyColumnCount; column++) {
        writeCell(writer, (int) tags[column].get(start + index), cells[column * count + index]);
        cellOffsets[column + 1] = writer.size() - keyStart;
      }
      keys.finishKey();
      previousStart = keyStart;
    }
  }

  /**
   * Copies rows of {@code values}, and notes {@code column} for each that differs from the last.
   */
  private static void decodeChanges(
      PackedLongs values, int start, int end, long[] cells, int offset, int column, int[] changes) {
    values.copyRows(start, end, cells, offset);
    for (int index = values.isConstant() ? end : 1; index < end - start; index++) {
      changes[index] = cells[offset + index] == cells[offset + index - 1] ? changes[index] : column;
    }
  }

  long estimateHeapBytes() {
    return page.length + output.getBuffer().length + 128L * tags.length;
  }

  /** Passes the address of each document to {@code visitor}. */
  void visitDocuments(LongConsumer visitor) {
    for (int column = keyColumnCount; column < columnCount; column++) {
      for (int row = hasDocuments(column) ? 0 : rowCount; row < rowCount; row++) {
        if (tags[column].get(row) == CellTag.DOCUMENT) {
          visitor.accept(documentBaseAddress + numbers[column].get(row));
        }
      }
    }
  }

  private void renderCells(int row, int startColumn, int endColumn) {
    output.clear();
    for (int column = startColumn; column < endColumn; column++) {
      writeCell(output, (int) tags[column].get(row), numbers[column].get(row));
    }
  }

  private void writeCell(BytesWriter writer, int tag, long number) {
    switch (tag) {
      case CellTag.INLINE -> {
        BytesReader field = openHeap(number);
        int length = field.readVarInt();
        writer.writeRaw(page, field.position(), length);
      }
      case CellTag.DOCUMENT ->
          writer.writeRaw(
              requireNonNull(file).readDocument(documentBaseAddress + number, mayBlock));
      default -> CellTag.writeCell(writer, tag, number);
    }
  }

  private BytesReader openHeap(long offset) {
    BytesReader reader = new BytesReader(Bytes.wrap(page));
    reader.skip(heapOffset + (int) offset);
    return reader;
  }

  @Override
  public void close() {
    file = null;
    output.clear();
    if (page.length + output.getBuffer().length <= MAX_POOLED_BYTES) {
      POOL.release(this);
    }
  }
}
