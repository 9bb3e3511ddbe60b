package dev.muro.table.delta;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.types.RowCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a delta does to the columns of a row. It begins every encoded operation, and is all that a
 * replica needs to apply a delta. That of an operation which is not a delta is empty.
 *
 * @param entries in column order
 */
record RowDelta(List<Entry> entries) {
  static final RowDelta NONE = new RowDelta(List.of());

  /** Added to the encoded column index of an assignment. It exceeds every column index. */
  private static final int ASSIGNMENT_FLAG = 1 << 13;

  /** Replaces a column with {@code value}, or adds that Long or BigDecimal to it. */
  record Entry(int columnIndex, boolean assigns, @Nullable Object value) {
    Object getAmount() {
      return requireNonNull(value);
    }

    private @Nullable Object applyTo(@Nullable Object oldValue) {
      return assigns
          ? value
          : switch (oldValue) {
            case null -> null;
            case Long number -> (Object) (number + (Long) getAmount());
            case Object number -> ((BigDecimal) number).add((BigDecimal) getAmount());
          };
    }
  }

  static RowDelta readFrom(BytesReader reader) {
    int entryCount = reader.readVarInt();
    List<Entry> entries = new ArrayList<>(entryCount);
    for (int index = 0; index < entryCount; index++) {
      int header = reader.readVarInt();
      entries.add(
          new Entry(
              header % ASSIGNMENT_FLAG, header >= ASSIGNMENT_FLAG, RowCodec.readValue(reader)));
    }
    return new RowDelta(entries);
  }

  BytesWriter writeTo(BytesWriter writer) {
    writer.writeVarInt(entries.size());
    for (Entry entry : entries) {
      writer.writeVarInt(entry.columnIndex() + (entry.assigns() ? ASSIGNMENT_FLAG : 0));
      RowCodec.writeValue(writer, entry.value());
    }
    return writer;
  }

  /** Returns the encoded {@code row} after this delta. Other columns are only copied. */
  Bytes applyToRow(Bytes row) {
    BytesReader reader = new BytesReader(row);
    int storedCount = reader.readVarInt();
    // A stored row may end before the columns that were added later, which are NULL.
    int columnCount = storedCount;
    for (Entry entry : entries) {
      columnCount = entry.assigns() ? Math.max(columnCount, entry.columnIndex() + 1) : columnCount;
    }
    BytesWriter writer = new BytesWriter(row.length() + Long.BYTES * entries.size());
    writer.writeVarInt(columnCount);
    int columnIndex = 0;
    int copiedLength = reader.position();
    for (Entry entry : entries) {
      if (entry.columnIndex() >= columnCount) {
        break;
      }
      for (; columnIndex < Math.min(entry.columnIndex(), storedCount); columnIndex++) {
        RowCodec.skipValue(reader);
      }
      writer.writeRaw(row.unwrap(), copiedLength, reader.position() - copiedLength);
      for (; columnIndex < entry.columnIndex(); columnIndex++) {
        RowCodec.writeValue(writer, null);
      }
      RowCodec.writeValue(
          writer, entry.applyTo(columnIndex < storedCount ? RowCodec.readValue(reader) : null));
      columnIndex++;
      copiedLength = reader.position();
    }
    return writer.writeRaw(row.unwrap(), copiedLength, row.length() - copiedLength).toBytes();
  }

  static BigDecimal toDecimal(Object number) {
    return number instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) number;
  }
}
