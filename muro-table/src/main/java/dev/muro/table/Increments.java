package dev.muro.table;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.types.RowCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * The amounts that a delta adds to the columns of a row. They begin every encoded operation, and
 * are all that a replica needs to apply a delta. An operation that is not a delta has none.
 *
 * @param entries in column order
 */
record Increments(List<Entry> entries) {
  static final Increments NONE = new Increments(List.of());

  /** The {@code amount} is a Long or a BigDecimal, like the column's values. */
  record Entry(int columnIndex, Object amount) {}

  static Increments readFrom(BytesReader reader) {
    int entryCount = reader.readVarInt();
    List<Entry> entries = new ArrayList<>(entryCount);
    for (int index = 0; index < entryCount; index++) {
      entries.add(new Entry(reader.readVarInt(), requireNonNull(RowCodec.readValue(reader))));
    }
    return new Increments(entries);
  }

  void writeTo(BytesWriter writer) {
    writer.writeVarInt(entries.size());
    entries.forEach(
        entry -> RowCodec.writeValue(writer.writeVarInt(entry.columnIndex()), entry.amount()));
  }

  /** Returns the encoded {@code row} with the amounts added. Other columns are only copied. */
  Bytes addToRow(Bytes row) {
    BytesReader reader = new BytesReader(row);
    BytesWriter writer = new BytesWriter(row.length() + Long.BYTES);
    int columnCount = reader.readVarInt();
    int columnIndex = 0;
    int copiedLength = 0;
    for (Entry entry : entries) {
      if (entry.columnIndex() >= columnCount) {
        break;
      }
      for (; columnIndex < entry.columnIndex(); columnIndex++) {
        RowCodec.skipValue(reader);
      }
      writer.writeRaw(row.unwrap(), copiedLength, reader.position() - copiedLength);
      RowCodec.writeValue(
          writer,
          switch (RowCodec.readValue(reader)) {
            case null -> null;
            case Long number -> number + (Long) entry.amount();
            case Object number -> ((BigDecimal) number).add((BigDecimal) entry.amount());
          });
      columnIndex++;
      copiedLength = reader.position();
    }
    return writer.writeRaw(row.unwrap(), copiedLength, row.length() - copiedLength).toBytes();
  }

  static BigDecimal toDecimal(Object number) {
    return number instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) number;
  }
}
