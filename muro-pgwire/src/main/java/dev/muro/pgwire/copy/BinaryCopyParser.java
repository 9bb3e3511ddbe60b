package dev.muro.pgwire.copy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.TypeModifiers;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.format.BinaryFormat;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Parses the binary format, whose parts can be split over chunks at any byte. */
final class BinaryCopyParser implements CopyInputParser {
  /** A reader must know the flags in the upper half. None of them is in use. */
  private static final int CRITICAL_FLAGS = 0xffff0000;

  /** What the next {@link #expectedByteCount} bytes are. */
  private enum Part {
    HEADER,
    HEADER_EXTENSION,
    FIELD_COUNT,
    FIELD_LENGTH,
    FIELD,
    END
  }

  private final String tableName;
  private final CopySink sink;
  private final List<ResultColumn> columns;
  private final EvaluationContext context;
  private final List<DomainChecker> domainCheckers;

  /** Grows with the input, so a wrong length allocates nothing. */
  private final ByteArrayOutputStream partBytes = new ByteArrayOutputStream();

  private Part part = Part.HEADER;
  private int expectedByteCount = BinaryCopyFormatter.SIGNATURE.length + 2 * Integer.BYTES;
  private @Nullable Object[] row = {};
  private int columnIndex;
  private long recordBytes;
  private long rowCount;
  private boolean isInSink;

  BinaryCopyParser(String tableName, CopySink sink, EvaluationContext context) {
    this.tableName = tableName;
    this.sink = sink;
    this.columns = sink.getColumns();
    this.context = context;
    this.domainCheckers = columns.stream().map(column -> new DomainChecker(column.type())).toList();
  }

  @Override
  public void acceptChunk(ByteBuffer chunk) {
    ByteBuffer input = chunk.slice();
    while (input.hasRemaining() || expectedByteCount == 0) {
      int length = Math.min(input.remaining(), expectedByteCount - partBytes.size());
      partBytes.write(input.array(), input.arrayOffset() + input.position(), length);
      input.position(input.position() + length);
      if (partBytes.size() == expectedByteCount) {
        byte[] bytes = partBytes.toByteArray();
        partBytes.reset();
        acceptPart(bytes);
      }
    }
  }

  @Override
  public long finish() {
    // As in PostgreSQL, the trailer is optional.
    if (part != Part.END && (part != Part.FIELD_COUNT || partBytes.size() > 0)) {
      throw createFormatError(
          part == Part.HEADER
              ? "COPY file signature not recognized"
              : "unexpected EOF in COPY data");
    }
    isInSink = true;
    sink.finish();
    return rowCount - sink.getSkippedRowCount();
  }

  @Override
  public String describeErrorLocation(MuroException error) {
    String table = "COPY " + tableName;
    if (isInSink) {
      OptionalLong line = sink.findFailedLineNumber();
      return line.isPresent() ? table + ", line " + line.getAsLong() : table;
    }
    return table
        + ", line "
        + (rowCount + 1)
        + (part == Part.FIELD ? ", column " + columns.get(columnIndex).name() : "");
  }

  private void acceptPart(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    switch (part) {
      case HEADER -> acceptHeader(buffer);
      case HEADER_EXTENSION -> expectPart(Part.FIELD_COUNT, Short.BYTES);
      case FIELD_COUNT -> startRow(buffer.getShort());
      case FIELD_LENGTH -> startField(buffer.getInt());
      case FIELD -> {
        SqlType type = columns.get(columnIndex).type();
        finishField(TypeModifiers.apply(BinaryFormat.decodeValue(bytes, type), type, false));
      }
      case END -> throw createFormatError("received copy data after EOF marker");
    }
  }

  private void acceptHeader(ByteBuffer header) {
    byte[] signature = new byte[BinaryCopyFormatter.SIGNATURE.length];
    header.get(signature);
    if (!Arrays.equals(signature, BinaryCopyFormatter.SIGNATURE)) {
      throw createFormatError("COPY file signature not recognized");
    }
    if ((header.getInt() & CRITICAL_FLAGS) != 0) {
      throw createFormatError("unrecognized critical flags in COPY file header");
    }
    expectPart(Part.HEADER_EXTENSION, header.getInt());
  }

  private void startRow(int fieldCount) {
    if (fieldCount == BinaryCopyFormatter.ABSENT) {
      expectPart(Part.END, 1);
      return;
    }
    if (fieldCount != columns.size()) {
      throw createFormatError("row field count is " + fieldCount + ", expected " + columns.size());
    }
    row = new Object[fieldCount];
    columnIndex = 0;
    recordBytes = 0;
    continueRow();
  }

  private void startField(int length) {
    if (length == BinaryCopyFormatter.ABSENT) {
      finishField(null);
    } else {
      expectPart(Part.FIELD, length);
    }
  }

  private void finishField(@Nullable Object value) {
    domainCheckers.get(columnIndex).checkValue(value, context);
    row[columnIndex++] = value;
    continueRow();
  }

  private void continueRow() {
    if (columnIndex < row.length) {
      expectPart(Part.FIELD_LENGTH, Integer.BYTES);
      return;
    }
    isInSink = true;
    sink.addRow(row, rowCount + 1);
    isInSink = false;
    rowCount++;
    expectPart(Part.FIELD_COUNT, Short.BYTES);
  }

  private void expectPart(Part nextPart, int byteCount) {
    if (byteCount < 0) {
      throw createFormatError("invalid field size " + byteCount);
    }
    recordBytes += byteCount;
    if (recordBytes > RecordSplitter.MAX_RECORD_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row of COPY exceeds " + RecordSplitter.MAX_RECORD_BYTES + " bytes");
    }
    part = nextPart;
    expectedByteCount = byteCount;
  }

  private static MuroException createFormatError(String message) {
    return new MuroException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }
}
