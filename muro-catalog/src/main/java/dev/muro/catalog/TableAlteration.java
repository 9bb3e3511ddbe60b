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
