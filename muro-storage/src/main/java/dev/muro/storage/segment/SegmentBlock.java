package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import java.util.Arrays;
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

  /** Passes the address of each document to {@code visitor}. */
  void visitDocuments(LongConsumer visitor) {
    for (int column = keyColumnCount; column < columnCount; column++) {
      boolean hasNone = tags[column].isConstant() && tags[column].get(0) != CellTag.DOCUMENT;
      for (int row = 0; !hasNone && row < rowCount; row++) {
        if (tags[column].get(row) == CellTag.DOCUMENT) {
          visitor.accept(numbers[column].get(row));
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
      case CellTag.DOCUMENT -> writer.writeRaw(requireNonNull(file).readDocument(number, mayBlock));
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
