package dev.muro.allocator.design;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A row of a table's clustered index, with the rows that it references.
 *
 * @param parents by each key that could derive the table's path
 */
public record SampledRow(Bytes key, Bytes value, Map<ForeignKey, SampledRow> parents) {
  /** A request from {@code origin} for the rows with {@code keyPrefix}. */
  public record Request(Bytes keyPrefix, SiteId origin) {}

  /** Returns the columns of {@code table} that a sampled row has, and that a path may use. */
  static List<Integer> listVisibleColumns(TableDescriptor table) {
    return table.listStoredColumns(table.id()).stream()
        .filter(column -> !table.columns().get(column).hidden())
        .toList();
  }

  /** Returns the value of {@code column} in the key format. */
  Bytes encodeColumn(TableDescriptor table, int column) {
    @Nullable Object[] values = new Object[table.columns().size()];
    RowCodec.decodeInto(value, TableUse.toBitSet(List.of(column)), values);
    return KeyCodec.encode(new Object[] {values[column]});
  }
}
