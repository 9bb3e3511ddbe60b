package dev.muro.engine.feed;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ReplicaIdentity;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.types.NameString;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table or partition as a consumer knows it.
 *
 * @param columns the published ones
 */
public record Relation(
    long oid, String schema, String name, ReplicaIdentity.Kind identity, List<Column> columns) {
  /** A column, whose value is at {@code index} of a row. */
  public record Column(String name, SqlType type, int index, boolean isKey) {}

  /**
   * Describes the {@code publishedColumns} of {@code storedName}, whose rows {@code table} stores.
   */
  static Relation describe(
      Catalog catalog,
      TableDescriptor table,
      String storedName,
      long oid,
      List<Integer> publishedColumns) {
    ReplicaIdentity identity = ReplicaIdentity.find(catalog, storedName);
    List<Integer> keyColumns = identity.listColumns(table);
    List<Column> columns = new ArrayList<>();
    for (int index : publishedColumns) {
      ColumnDescriptor column = table.columns().get(index);
      columns.add(new Column(column.name(), column.type(), index, keyColumns.contains(index)));
    }
    NameString name = Schemas.splitName(catalog, storedName);
    return new Relation(
        oid, Schemas.getSchema(catalog, storedName), name.name(), identity.kind(), columns);
  }

  boolean hasKey() {
    return columns.stream().anyMatch(Column::isKey);
  }

  Relation withFullIdentity() {
    return new Relation(
        oid,
        schema,
        name,
        ReplicaIdentity.Kind.FULL,
        columns.stream()
            .map(column -> new Column(column.name(), column.type(), column.index(), true))
            .toList());
  }

  /**
   * Returns whether the rows differ in a column, or with {@code comparesOnlyKey} in a key column.
   */
  boolean areRowsDifferent(
      @Nullable Object[] left, @Nullable Object[] right, boolean comparesOnlyKey) {
    for (Column column : columns) {
      Object leftValue = left[column.index()];
      Object rightValue = right[column.index()];
      // Equal values can have different forms, as the intervals '1 day' and '24 hours' do.
      if ((column.isKey() || !comparesOnlyKey)
          && !RowCodec.encodeValue(leftValue).equals(RowCodec.encodeValue(rightValue))) {
        return true;
      }
    }
    return false;
  }
}
