package dev.muro.catalog;

import java.util.List;
import java.util.function.BiFunction;

/**
 * Suspends and resumes foreign keys, which PostgreSQL implements as triggers of both their tables.
 *
 * <p>A derived clustering path needs every row's parent. The suspension of its key makes it an
 * inferred path, which has the same storage keys and admits orphans, so no row is copied.
 */
public final class ForeignKeySuspension {
  private ForeignKeySuspension() {}

  /** Returns whether {@code table} has a foreign key, or is referenced by one. */
  public static boolean hasKeyTriggers(Catalog catalog, TableDescriptor table) {
    return !table.foreignKeys().isEmpty() || !catalog.listForeignKeysTo(table).isEmpty();
  }

  /** Applies DISABLE or ENABLE TRIGGER ALL to the side of each key that is in {@code tableName}. */
  public static Catalog setSuspended(Catalog catalog, String tableName, boolean isSuspended) {
    int tableId = catalog.getIdleTable(tableName).id();
    return mapRules(
        catalog,
        (source, key) ->
            key.getRules()
                .withSuspension(
                    source.id() == tableId ? isSuspended : key.getRules().skipsChecks(),
                    key.referencedTableId() == tableId
                        ? isSuspended
                        : key.getRules().skipsActions()));
  }

  /**
   * Resumes both sides of the keys that use one of {@code columns} of the table {@code tableId}.
   * PostgreSQL creates those anew when the type of such a column changes.
   */
  static Catalog resumeKeysOfColumns(Catalog catalog, int tableId, List<Integer> columns) {
    return mapRules(
        catalog,
        (source, key) ->
            (source.id() == tableId && key.columns().stream().anyMatch(columns::contains))
                    || (key.referencedTableId() == tableId
                        && key.referencedColumns().stream().anyMatch(columns::contains))
                ? key.getRules().withSuspension(false, false)
                : key.getRules());
  }

  private static Catalog mapRules(
      Catalog catalog, BiFunction<TableDescriptor, ForeignKey, ForeignKeyRules> mapper) {
    Catalog result = catalog;
    for (TableDescriptor source : catalog.tables().values()) {
      if (source.foreignKeys().stream()
          .anyMatch(key -> !mapper.apply(source, key).equals(key.getRules()))) {
        TableDescriptor changed =
            catalog
                .getIdleTable(source.name())
                .mapForeignKeys(
                    key -> key.isInferred() ? key : key.withRules(mapper.apply(source, key)));
        result = result.putTable(inferSuspendedPath(catalog, changed));
      }
    }
    return result;
  }

  private static TableDescriptor inferSuspendedPath(Catalog catalog, TableDescriptor table) {
    ForeignKey parentKey = table.parentKey();
    if (parentKey == null || !parentKey.getRules().isSuspended()) {
      return table;
    }
    // Only a rewrite, which changes the identifier, derives a path again. So the name is new.
    ForeignKey inferred =
        ForeignKey.createInferred(
            "$suspended_" + table.id(),
            parentKey.columns(),
            catalog.getTable(parentKey.referencedTableId()));
    return table
        .mapForeignKeys(key -> key.equals(parentKey) ? inferred : key)
        .withConstraints(table.foreignKeys(), table.checks());
  }
}
