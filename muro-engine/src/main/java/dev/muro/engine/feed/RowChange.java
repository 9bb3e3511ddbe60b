package dev.muro.engine.feed;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.types.RowCodec;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A change of a row of a {@link PublishedSchema.Target}.
 *
 * @param phase the changes of a transaction are sent in ascending phases
 * @param primaryKey in the key format
 * @param oldRow null for an insertion
 * @param newRow null for a deletion
 */
@SuppressWarnings("ArrayRecordComponent") // Changes are compared only by ORDER.
record RowChange(
    long timestamp,
    int phase,
    int targetOrdinal,
    Bytes primaryKey,
    @Nullable Object @Nullable [] oldRow,
    @Nullable Object @Nullable [] newRow) {
  private static final int OVERHEAD_BYTES = 96;

  static final Comparator<RowChange> ORDER =
      (left, right) -> {
        int order = Long.compare(left.timestamp, right.timestamp);
        order = order != 0 ? order : Integer.compare(left.phase, right.phase);
        order = order != 0 ? order : Integer.compare(left.targetOrdinal, right.targetOrdinal);
        return order != 0 ? order : left.primaryKey.compareTo(right.primaryKey);
      };

  RowChange withRows(
      int newPhase, @Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
    return new RowChange(timestamp, newPhase, targetOrdinal, primaryKey, before, after);
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + primaryKey.length()
        + (oldRow == null ? 0 : MemoryAccount.estimateRowBytes(oldRow))
        + (newRow == null ? 0 : MemoryAccount.estimateRowBytes(newRow));
  }

  void writeTo(BytesWriter writer) {
    writer
        .writeLong(timestamp)
        .writeVarInt(phase)
        .writeVarInt(targetOrdinal)
        .writeBytes(primaryKey);
    writeRow(writer, oldRow);
    writeRow(writer, newRow);
  }

  private static void writeRow(BytesWriter writer, @Nullable Object @Nullable [] row) {
    writer.writeBoolean(row != null);
    if (row != null) {
      RowCodec.writeRow(writer, row, row.length);
    }
  }

  static RowChange readFrom(BytesReader reader) {
    return new RowChange(
        reader.readLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readBytes(),
        reader.readBoolean() ? RowCodec.readRow(reader) : null,
        reader.readBoolean() ? RowCodec.readRow(reader) : null);
  }
}
