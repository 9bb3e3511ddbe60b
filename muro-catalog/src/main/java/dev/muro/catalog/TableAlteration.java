package dev.muro.catalog;

import java.util.List;

/**
 * What ALTER TABLE declares.
 *
 * @param result the table's new name, all its columns, and only the added constraints. A dropped
 *     column stays at its index, hidden
 * @param droppedConstraints the names of existing constraints
 * @param cascade whether foreign keys that need a dropped unique index are dropped too
 */
public record TableAlteration(
    String tableName, TableDefinition result, List<String> droppedConstraints, boolean cascade) {

  /**
   * Returns whether an added foreign key references the table, and so may need an added key's
   * complete index.
   */
  public boolean needsTwoSteps() {
    return (result.primaryKey() != null
            || !result.uniqueKeys().isEmpty()
            || !droppedConstraints.isEmpty())
        && result.foreignKeys().stream()
            .anyMatch(key -> key.referencedTable().equals(result.name()));
  }

  /** Returns whether it drops the primary key of {@code table}, or one of its columns. */
  public boolean dropsPrimaryKey(TableDescriptor table) {
    return dropsPrimaryKey(table, result.columns(), droppedConstraints);
  }

  /**
   * As above, for an alteration that leaves {@code columns} and drops the constraints {@code
   * names}.
   */
  public static boolean dropsPrimaryKey(
      TableDescriptor table, List<ColumnDescriptor> columns, List<String> names) {
    return !table.hasGeneratedKey()
        && (names.contains(table.findUniqueIndex(table.primaryKey()).orElseThrow().name())
            || table.primaryKey().stream().anyMatch(column -> columns.get(column).hidden()));
  }

  /** Returns this alteration without its added foreign keys. */
  public TableAlteration withoutForeignKeys() {
    return new TableAlteration(
        tableName,
        new TableDefinition(
            result.name(),
            result.columns(),
            result.primaryKey(),
            result.uniqueKeys(),
            List.of(),
            result.checks()),
        droppedConstraints,
        cascade);
  }

  /** Returns the alteration that adds the foreign keys after {@link #withoutForeignKeys}. */
  public TableAlteration selectForeignKeys(Catalog catalog) {
    return new TableAlteration(
        result.name(),
        new TableDefinition(
            result.name(),
            catalog.getTable(result.name()).columns(),
            null,
            List.of(),
            result.foreignKeys(),
            List.of()),
        List.of(),
        false);
  }
}
