package dev.muro.pgwire.protocol;

import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.types.DateTimes;
import dev.muro.types.RowSink;
import dev.muro.types.TypeKind;
import dev.muro.types.format.BinaryFormat;
import dev.muro.types.format.TextFormat;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes DataRow messages. The frequent types are written without an intermediate object. */
public final class DataRowWriter implements RowSink {
  private final MessageBuffer buffer;
  private final List<ResultColumn> columns;
  private final FormatCodes formats;
  private final ZoneId timeZone;
  private final int maxBufferedBytes;
  private int columnIndex;
  private int rowCount;

  DataRowWriter(
      MessageBuffer buffer,
      List<ResultColumn> columns,
      FormatCodes formats,
      ZoneId timeZone,
      int maxBufferedBytes) {
    this.buffer = buffer;
    this.columns = columns;
    this.formats = formats;
    this.timeZone = timeZone;
    this.maxBufferedBytes = maxBufferedBytes;
  }

  /** Begins a row. Values beyond the result's columns, such as sort keys, are ignored. */
  @Override
  public void beginRow() {
    buffer.beginMessage('D').putShort(columns.size());
    columnIndex = 0;
  }

  @Override
  public boolean endRow() {
    buffer.endMessage();
    rowCount++;
    return buffer.getLength() <= maxBufferedBytes;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  /** Writes a whole row of decoded values. */
  public void writeRow(@Nullable Object[] row) {
    beginRow();
    for (Object value : row) {
      appendValue(value);
    }
    var _ = endRow();
  }

  /** Returns the kind of the next column if its format is binary, or else null. */
  private @Nullable TypeKind findBinaryKind() {
    return columnIndex < columns.size() && formats.isBinary(columnIndex)
        ? columns.get(columnIndex).type().kind()
        : null;
  }

  @Override
  public void appendInteger(long value) {
    TypeKind kind = findBinaryKind();
    if (kind != null && kind.isInteger()) {
      appendFixedWidth(value, kind.getLengthBytes());
    } else if (kind != null || !tryAppendDecimal(value, 0)) {
      appendEncoded(value);
    }
  }

  private boolean tryAppendDecimal(long unscaledValue, int scale) {
    TypeKind kind = findBinaryKind();
    if (columnIndex == columns.size()
        || (kind != null && kind != TypeKind.NUMERIC)
        || !DecimalWriter.acceptsNumber(unscaledValue, scale)) {
      return false;
    }
    if (kind == null) {
      DecimalWriter.writeText(buffer, unscaledValue, scale);
    } else {
      DecimalWriter.writeBinary(buffer, unscaledValue, scale);
    }
    columnIndex++;
    return true;
  }

  private void appendFixedWidth(long value, int byteCount) {
    buffer.putInt(byteCount).putInteger(value, byteCount);
    columnIndex++;
  }

  @Override
  public void appendNumeric(long unscaledValue, int scale) {
    if (!tryAppendDecimal(unscaledValue, scale)) {
      appendEncoded(BigDecimal.valueOf(unscaledValue, scale));
    }
  }

  @Override
  public void appendDate(long epochDay) {
    appendEncoded(LocalDate.ofEpochDay(epochDay));
  }

  @Override
  public void appendTimestamp(long epochMicros, boolean hasTimeZone) {
    if (findBinaryKind() == (hasTimeZone ? TypeKind.TIMESTAMPTZ : TypeKind.TIMESTAMP)) {
      appendFixedWidth(BinaryFormat.toPostgresMicros(epochMicros), Long.BYTES);
    } else {
      appendEncoded(
          hasTimeZone ? DateTimes.toInstant(epochMicros) : DateTimes.toLocalDateTime(epochMicros));
    }
  }

  @Override
  public void appendText(byte[] utf8, int offset, int length) {
    TypeKind kind = findBinaryKind();
    if (columnIndex < columns.size()
        && (kind == null || kind == TypeKind.TEXT || kind == TypeKind.VARCHAR)) {
      buffer.putInt(length).putBytes(utf8, offset, length);
      columnIndex++;
    } else {
      appendEncoded(new String(utf8, offset, length, StandardCharsets.UTF_8));
    }
  }

  @Override
  public void appendValue(@Nullable Object value) {
    if (value instanceof Long integer) {
      appendInteger(integer);
    } else {
      appendEncoded(value);
    }
  }

  private void appendEncoded(@Nullable Object value) {
    if (columnIndex == columns.size()) {
      return;
    }
    if (value == null) {
      buffer.putInt(-1);
    } else {
      byte[] bytes =
          formats.isBinary(columnIndex)
              ? BinaryFormat.encodeValue(value, columns.get(columnIndex).type())
              : TextFormat.format(value, timeZone).getBytes(StandardCharsets.UTF_8);
      buffer.putInt(bytes.length).putBytes(bytes);
    }
    columnIndex++;
  }
}
