package dev.muro.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What CREATE TABLE declares. Key columns are indexes into {@code columns}. */
public record TableDefinition(
    String name,
    List<ColumnDescriptor> columns,
    @Nullable KeyDefinition primaryKey,
    List<KeyDefinition> uniqueKeys,
    List<ForeignKeyDefinition> foreignKeys,
    List<CheckConstraint> checks) {
  /** A primary or unique key. */
  public record KeyDefinition(String name, List<Integer> columns) {}

  /** A foreign key. Empty {@code referencedColumns} mean the primary key. */
  public record ForeignKeyDefinition(
      String name,
      List<Integer> columns,
      String referencedTable,
      List<String> referencedColumns,
      ForeignKeyRules rules) {
    /** Creates a key with NO ACTION. */
    public ForeignKeyDefinition(
        String name,
        List<Integer> columns,
        String referencedTable,
        List<String> referencedColumns) {
      this(name, columns, referencedTable, referencedColumns, ForeignKeyRules.DEFAULT);
    }
  }
}
