package dev.muro.allocator.design;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.SiteId;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A row of a table's clustered index, with the rows that it references.
 *
 * @param value the stored row, in which the long values of a wide row are NULL
 * @param parents by each key that could derive the table's path
 */
public record SampledRow(Bytes key, Bytes value, Map<ForeignKey, SampledRow> parents) {
  private static final int MAX_ROW_BYTES = 4096;

  /** In characters. A path with such a value leaves most of the longest key to the primary key. */
  private static final int MAX_KEYABLE_LENGTH = 512;

  /** A value up to this size is always kept, so that a row of many columns keeps its keys. */
  private static final int SHORT_VALUE_BYTES = 64;

  /** A request from {@code origin} for the rows with {@code keyPrefix}. */
  public record Request(Bytes keyPrefix, SiteId origin) {}

  /** Returns {@code storedRow} without its long values, if it is wide. */
  static Bytes removeLongValues(Bytes storedRow) {
    if (storedRow.length() <= MAX_ROW_BYTES) {
      return storedRow;
    }
    BytesReader reader = new BytesReader(storedRow);
    int valueCount = RowCodec.readValueCount(reader);
    BytesWriter writer = new BytesWriter().writeVarInt(valueCount);
    for (int index = 0; index < valueCount; index++) {
      int start = reader.position();
      RowCodec.skipValue(reader);
      if (reader.position() - start > Math.max(SHORT_VALUE_BYTES, MAX_ROW_BYTES / valueCount)) {
        RowCodec.writeValue(writer, null);
      } else {
        writer.writeRaw(storedRow.slice(start, reader.position()));
      }
    }
    return writer.toBytes();
  }

  /** Returns the columns of {@code table} that a sampled row has. */
  static List<Integer> listVisibleColumns(TableDescriptor table) {
    return table.listStoredColumns(table.id()).stream()
        .filter(column -> !table.columns().get(column).hidden())
        .toList();
  }

  /**
   * Returns the visible columns whose every legal value fits into a key. A path by another one
   * would make statements fail that succeed without it.
   */
  static List<Integer> listKeyableColumns(TableDescriptor table) {
    return listVisibleColumns(table).stream()
        .filter(
            column ->
                hasShortValues(table.columns().get(column).type())
                    || table.indexes().stream()
                        .anyMatch(
                            index ->
                                index.isPlain()
                                    && !index.isInverted()
                                    && index.columns().contains(column))
                    || table.foreignKeys().stream().anyMatch(key -> key.columns().contains(column)))
        .toList();
  }

  private static boolean hasShortValues(SqlType type) {
    return switch (type.kind()) {
      case VARCHAR, CHAR, NUMERIC ->
          type.precision() != SqlType.UNCONSTRAINED && type.precision() <= MAX_KEYABLE_LENGTH;
      case NAME, BYTE_CHAR -> true;
      default -> !type.kind().isLarge();
    };
  }

  /** Returns the value of {@code column} in the key format. */
  Bytes encodeColumn(TableDescriptor table, int column) {
    @Nullable Object[] values = new Object[table.columns().size()];
    RowCodec.decodeInto(value, TableUse.toBitSet(List.of(column)), values);
    return KeyCodec.encode(new Object[] {values[column]});
  }
}
