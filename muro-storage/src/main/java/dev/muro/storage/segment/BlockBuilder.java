package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits entries into cells, and encodes them as a {@link SegmentBlock}. A field becomes a number
 * only if that number reproduces its bytes, so any key and value can be stored. Not thread-safe.
 */
final class BlockBuilder {
  /** A seek reads and verifies a whole block. See journal/column-segments.md. */
  static final int MAX_ROW_COUNT = 256;

  /** Marks the numbers of a column as those of an earlier one, whose index follows. */
  static final byte REFERENCE_MARKER = 0x7F;

  /** Ends a block of many or long fields early. */
  private static final int MAX_HEAP_BYTES = 12 << 10;

  /** A scan decodes a column of a whole block at once. */
  private static final int MAX_DOCUMENT_BYTES = 1 << 20;

  private static final int MAX_CELL_COUNT = 32 * MAX_ROW_COUNT;
  private static final int MAX_VALUE_COUNT = 2048;
  private static final int MAX_SCALE = 1000;

  /** The cells of one field. Rows without that field have the tag {@link CellTag#ABSENT}. */
  private static final class Column {
    final long[] tags = new long[MAX_ROW_COUNT];
    final long[] numbers = new long[MAX_ROW_COUNT];

    /** For a key column, where its field ends in the previous key. */
    int end;
  }

  private final Documents.Writer documents;
  private final List<Column> keyColumns = new ArrayList<>();
  private final List<Column> valueColumns = new ArrayList<>();
  private final BytesWriter heap = new BytesWriter();
  private final Object2IntOpenHashMap<Bytes> heapOffsets = new Object2IntOpenHashMap<>();
  private final BytesWriter renderedCell = new BytesWriter();
  private final PackedLongsWriter packer = new PackedLongsWriter();
  private final int[] valueEnds = new int[MAX_VALUE_COUNT];
  private Bytes previousKey = Bytes.EMPTY;
  private int keyColumnCount;
  private int valueColumnCount;
  private int rowCount;
  private int documentBytes;

  BlockBuilder(Documents.Writer documents) {
    this.documents = documents;
    heapOffsets.defaultReturnValue(-1);
  }

  int getRowCount() {
    return rowCount;
  }

  boolean isFull() {
    return rowCount == MAX_ROW_COUNT
        || heap.size() >= MAX_HEAP_BYTES
        || documentBytes >= MAX_DOCUMENT_BYTES
        || rowCount * (keyColumnCount + valueColumnCount) >= MAX_CELL_COUNT;
  }

  /** Appends an entry, and extends {@code bounds} by the fields of its key. */
  void addEntry(Bytes key, Bytes value, KeyBounds bounds) throws IOException {
    int keyFieldCount = 0;
    int start = 0;
    // The last field of a key may be malformed, and then ends only because the key does.
    int sharedLength =
        rowCount == 0
            ? 0
            : Math.min(
                Arrays.mismatch(key.unwrap(), previousKey.unwrap()), previousKey.length() - 1);
    for (;
        start < sharedLength && keyColumns.get(keyFieldCount).end <= sharedLength;
        keyFieldCount++) {
      repeatCell(keyColumns.get(keyFieldCount));
      start = keyColumns.get(keyFieldCount).end;
    }
    for (; start < key.length(); keyFieldCount++) {
      Column column = getColumn(keyColumns, keyFieldCount);
      column.end = KeyBounds.findFieldEnd(key, start, keyFieldCount);
      addKeyField(column, key, start, column.end);
      bounds.addField(keyFieldCount, key, start, column.end);
      start = column.end;
    }
    previousKey = key;
    keyColumnCount = Math.max(keyColumnCount, keyFieldCount);
    valueColumnCount = Math.max(valueColumnCount, addValue(value));
    rowCount++;
  }

  /** Appends the block to {@code output}, and starts the next. */
  void finishBlock(BytesWriter output) {
    output.writeVarInt(rowCount).writeVarInt(keyColumnCount).writeVarInt(valueColumnCount);
    output.writeVarInt(heap.size()).writeRaw(heap.getBuffer(), 0, heap.size());
    List<Column> columns = new ArrayList<>(keyColumns.subList(0, keyColumnCount));
    columns.addAll(valueColumns.subList(0, valueColumnCount));
    for (Column column : columns) {
      fillUnusedNumbers(column);
      packer.writeLongs(output, column.tags, rowCount);
      int original = findEqualKeyColumn(column);
      if (original >= 0) {
        output.writeByte(REFERENCE_MARKER).writeVarInt(original);
      } else {
        packer.writeLongs(output, column.numbers, rowCount);
      }
      Arrays.fill(column.tags, CellTag.ABSENT);
    }
    heap.clear();
    heapOffsets.clear();
    keyColumnCount = 0;
    valueColumnCount = 0;
    documentBytes = 0;
    rowCount = 0;
  }

  /** Repeats a neighbor in each cell without a number, so that a NULL does not widen the column. */
  private void fillUnusedNumbers(Column column) {
    int firstRow = 0;
    while (firstRow < rowCount && !CellTag.hasNumber((int) column.tags[firstRow])) {
      firstRow++;
    }
    long previous = firstRow < rowCount ? column.numbers[firstRow] : 0;
    for (int row = 0; row < rowCount; row++) {
      previous = CellTag.hasNumber((int) column.tags[row]) ? column.numbers[row] : previous;
      column.numbers[row] = previous;
    }
  }

  /** A row repeats the columns of its key. Returns -1 if no earlier key column has its numbers. */
  private int findEqualKeyColumn(Column column) {
    for (int index = 0; index < keyColumnCount && !keyColumns.get(index).equals(column); index++) {
      if (Arrays.equals(keyColumns.get(index).numbers, 0, rowCount, column.numbers, 0, rowCount)) {
        return index;
      }
    }
    return -1;
  }

  private static Column getColumn(List<Column> columns, int index) {
    if (index == columns.size()) {
      columns.add(new Column());
    }
    return columns.get(index);
  }

  private void addKeyField(Column column, Bytes key, int start, int end) {
    boolean hasPrefix = !KeyCodec.isInteger(key, start, end);
    int numberStart = hasPrefix ? start + 1 : start;
    if (start > 0 && KeyCodec.isInteger(key, numberStart, end)) {
      int tag =
          CellTag.create(
              hasPrefix ? CellTag.KEY_PREFIXED_INTEGER : CellTag.KEY_INTEGER,
              hasPrefix ? key.get(start) : 0,
              KeyCodec.isDescending(key.get(numberStart)) ? 1 : 0);
      if (trySetNumber(column, tag, KeyCodec.readIntegerValue(key, numberStart), key, start, end)) {
        return;
      }
    }
    setInline(column, key, start, end);
  }

  /** Returns the number of columns that {@code value} takes. */
  private int addValue(Bytes value) throws IOException {
    Column header = getColumn(valueColumns, 0);
    int bodyStart = 0;
    if (value.length() >= VersionCodec.HEADER_LENGTH) {
      long timestamp = VersionCodec.decodeTimestamp(value);
      int rowColumnCount = tryAddRow(header, value, timestamp);
      if (rowColumnCount > 0) {
        return rowColumnCount;
      }
      setCell(header, CellTag.create(CellTag.VERSION, value.get(0), 0), timestamp);
      bodyStart = VersionCodec.HEADER_LENGTH;
    }
    setBytes(getColumn(valueColumns, 1), value, bodyStart, value.length());
    return 2;
  }

  /** Returns the number of columns, or 0 unless {@code value} is a version of exactly one row. */
  private int tryAddRow(Column header, Bytes value, long timestamp) throws IOException {
    if (value.get(0) != VersionCodec.VALUE_KIND || value.length() == VersionCodec.HEADER_LENGTH) {
      return 0;
    }
    BytesReader reader = new BytesReader(value);
    reader.skip(VersionCodec.HEADER_LENGTH);
    int valueCount;
    int start;
    try {
      valueCount = reader.readVarInt();
      start = reader.position();
      if (valueCount < 0 || valueCount > Math.min(MAX_VALUE_COUNT, reader.remaining())) {
        return 0;
      }
      for (int index = 0; index < valueCount; index++) {
        RowCodec.skipValue(reader);
        valueEnds[index] = reader.position();
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
      // The store accepts any bytes, such as the key that an index entry holds.
      return 0;
    }
    int tag = CellTag.create(CellTag.ROW_VERSION, VersionCodec.VALUE_KIND, valueCount);
    if (reader.hasRemaining() || !trySetNumber(header, tag, timestamp, value, 0, start)) {
      return 0;
    }
    for (int index = 0; index < valueCount; start = valueEnds[index++]) {
      Column column = getColumn(valueColumns, 1 + index);
      if (!tryAddRowNumber(column, value, start, valueEnds[index])) {
        setBytes(column, value, start, valueEnds[index]);
      }
    }
    return 1 + valueCount;
  }

  private boolean tryAddRowNumber(Column column, Bytes value, int start, int end) {
    BytesReader reader = new BytesReader(value);
    reader.skip(start);
    byte typeTag = reader.readByte();
    int kind =
        switch (typeTag) {
          case RowCodec.NULL, RowCodec.FALSE, RowCodec.TRUE -> CellTag.ROW_CONSTANT;
          case RowCodec.INTEGER, RowCodec.DATE -> CellTag.ROW_VARINT;
          case RowCodec.SMALL_NUMERIC -> CellTag.ROW_NUMERIC;
          case RowCodec.TIMESTAMP, RowCodec.TIMESTAMPTZ, RowCodec.TIME, RowCodec.FLOAT ->
              CellTag.ROW_LONG;
          default -> CellTag.INLINE;
        };
    long number =
        switch (kind) {
          case CellTag.ROW_VARINT, CellTag.ROW_NUMERIC -> reader.readSignedVarLong();
          case CellTag.ROW_LONG -> reader.readLong();
          default -> 0;
        };
    long scale = kind == CellTag.ROW_NUMERIC ? reader.readSignedVarLong() : 0;
    if (kind == CellTag.INLINE || scale < 0 || scale > MAX_SCALE) {
      return false;
    }
    int tag = CellTag.create(kind, typeTag, (int) scale);
    // A fixed width has one encoding, as has a varint that neither ends in 0 nor overflows.
    if (kind == CellTag.ROW_CONSTANT
        || kind == CellTag.ROW_LONG
        || (kind == CellTag.ROW_VARINT && end - start <= 10 && value.get(end - 1) != 0)) {
      setCell(column, tag, number);
      return true;
    }
    return trySetNumber(column, tag, number, value, start, end);
  }

  private boolean trySetNumber(
      Column column, int tag, long number, Bytes source, int start, int end) {
    renderedCell.clear();
    CellTag.writeCell(renderedCell, tag, number);
    boolean isExact =
        Arrays.equals(
            renderedCell.getBuffer(), 0, renderedCell.size(), source.unwrap(), start, end);
    if (isExact) {
      setCell(column, tag, number);
    }
    return isExact;
  }

  private void setBytes(Column column, Bytes source, int start, int end) throws IOException {
    if (end - start >= Documents.MIN_BYTES) {
      documentBytes += end - start;
      setCell(column, CellTag.DOCUMENT, documents.writeDocument(source.unwrap(), start, end));
    } else {
      setInline(column, source, start, end);
    }
  }

  private void setInline(Column column, Bytes source, int start, int end) {
    if (rowCount > 0
        && column.tags[rowCount - 1] == CellTag.INLINE
        && isInHeap((int) column.numbers[rowCount - 1], source, start, end)) {
      repeatCell(column);
      return;
    }
    Bytes field = source.slice(start, end);
    int offset = heapOffsets.getInt(field);
    if (offset < 0) {
      offset = heap.size();
      heapOffsets.put(field, offset);
      heap.writeVarInt(field.length()).writeRaw(field.unwrap(), 0, field.length());
    }
    setCell(column, CellTag.INLINE, offset);
  }

  /** Returns true only if the heap has that part of {@code source} at {@code offset}. */
  private boolean isInHeap(int offset, Bytes source, int start, int end) {
    byte[] content = heap.getBuffer();
    // The length of a field under 128 bytes is one byte.
    return content[offset] == end - start
        && Arrays.equals(
            content, offset + 1, offset + 1 + end - start, source.unwrap(), start, end);
  }

  private void repeatCell(Column column) {
    setCell(column, (int) column.tags[rowCount - 1], column.numbers[rowCount - 1]);
  }

  private void setCell(Column column, int tag, long number) {
    column.tags[rowCount] = tag;
    column.numbers[rowCount] = number;
  }
}
