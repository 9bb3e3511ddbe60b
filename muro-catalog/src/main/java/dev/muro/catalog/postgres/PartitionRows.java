package dev.muro.catalog.postgres;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Partitioning;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.types.Identifiers;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.TypeModifiers;
import dev.muro.types.format.TextFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds to {@code rows} the partitions of a table. Each has the columns, checks and keys of its
 * parent, which pg_dump needs in order to attach it.
 */
record PartitionRows(Catalog catalog, CatalogRows rows) {
  /** Returns the text of {@code pg_get_partkeydef}, or null if {@code table} is not partitioned. */
  static @Nullable String formatKey(TableDescriptor table) {
    if (table.layout().partitioning() == null) {
      return null;
    }
    String name = table.columns().get(table.layout().sliceColumn()).name();
    return "RANGE (" + Identifiers.quoteIfNeeded(name) + ")";
  }

  void addRows(TableDescriptor parent) {
    for (TablePartition partition : TablePartition.listAll(parent)) {
      TableDescriptor table = partition.describeAsTable(catalog);
      List<IndexDescriptor> keys = new ArrayList<>();
      for (int position = 0; position < table.indexes().size(); position++) {
        IndexDescriptor index = table.indexes().get(position);
        if (index.constraint() && Definitions.isVisible(table, index)) {
          keys.add(index);
          String parentKey = parent.indexes().get(position).name();
          addInheritance(index.name(), parentKey);
          // pg_dump then writes the parent's key first.
          Long classOid = CatalogRows.SYSTEM_RELATION_OIDS.get("pg_constraint");
          rows.addRow(
              BaseTable.DEPENDENCIES,
              classOid,
              rows.getConstraintOid(table, index.name()),
              classOid,
              rows.getConstraintOid(parent, parentKey));
        }
      }
      rows.addRelation(table, formatBound(partition), keys, false);
      addInheritance(table.name(), parent.name());
    }
  }

  private void addInheritance(String name, String parentName) {
    rows.addRow(BaseTable.PARTITIONS, rows.getRelationOid(name), rows.getRelationOid(parentName));
  }

  private static String formatBound(TablePartition partition) {
    Span values = partition.partition().values();
    TableDescriptor parent = partition.parent();
    SqlType type = parent.columns().get(parent.layout().sliceColumn()).type();
    return values == null
        ? "DEFAULT"
        : "FOR VALUES FROM (%s) TO (%s)"
            .formatted(formatValue(values.start(), type), formatValue(values.end(), type));
  }

  private static String formatValue(Bytes bound, SqlType type) {
    if (bound.equals(Partitioning.MIN_VALUE) || bound.equals(Partitioning.MAX_VALUE)) {
      return bound.isEmpty() ? "MINVALUE" : "MAXVALUE";
    }
    Object value = requireNonNull(KeyCodec.decode(bound).getFirst());
    String text = TextFormat.format(TypeModifiers.apply(value, type, false), ZoneOffset.UTC);
    boolean isBare =
        (type.kind() == TypeKind.INT4 && text.matches("[0-9]+"))
            || (type.kind() == TypeKind.NUMERIC && text.matches("[0-9]+\\.[0-9]+"));
    return isBare ? text : "'" + text.replace("'", "''") + "'";
  }
}
