package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the catalog after ALTER TABLE or a new clustering path. A rewrite then adapts the data.
 */
final class TableAlterer {
  private Catalog catalog;

  TableAlterer(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Drops first, then changes the columns, then adds constraints, as PostgreSQL does. */
  Catalog alterTable(TableAlteration alteration, ToDoubleFunction<TableDescriptor> tableSize) {
    TableDefinition result = alteration.result();
    TableDescriptor original = catalog.getIdleTable(alteration.tableName());
    if (!result.name().equals(original.name())) {
      catalog.checkRowTypeNameIsFree(result.name());
    }
    TableDescriptor newForm = original.withColumns(result.name(), result.columns());
    TableDescriptor table =
        dropConstraints(
            newForm.withConstraints(
                newForm.foreignKeys(),
                newForm.checks().stream()
                    .map(check -> StoredRows.adaptCheck(check, original, newForm))
                    .toList()),
            original,
            alteration.droppedConstraints());
    catalog = catalog.putTable(table);
    if (alteration.dropsPrimaryKey(original)) {
      dropPrimaryKey(table, alteration.cascade(), tableSize);
      table = catalog.getTable(result.name());
    }
    dropDependentKeys(table, original, alteration.cascade());
    if (!hasValidPath(table, original)) {
      setPath(catalog.getTable(table.id()), null, List.of());
    }
    table = catalog.getTable(result.name());
    if (table.layout().isSliced() && isDropped(table, original, table.layout().sliceColumn())) {
      catalog =
          catalog.applyFragmentation(
              table, LayoutChange.Fragment.of(table).withSlices(TableLayout.UNSLICED, List.of()));
      table = catalog.getTable(result.name());
    }
    if (result.primaryKey() != null) {
      catalog =
          catalog.replaceTable(
              table.id(),
              new TableFactory(catalog).addPrimaryKey(table, result.primaryKey(), tableSize));
    }
    return catalog.putTable(
        new TableFactory(catalog).addConstraints(catalog.getTable(result.name()), result));
  }

  /** Replaces the primary key of {@code table} by a generated one, which is its last column. */
  private void dropPrimaryKey(
      TableDescriptor table, boolean cascade, ToDoubleFunction<TableDescriptor> tableSize) {
    if (table.layout().partitioning() != null) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "dropping the primary key of the partitioned table \""
              + table.name()
              + "\" is not supported");
    }
    for (String name : catalog.listChildren(table).stream().map(TableDescriptor::name).toList()) {
      setPath(catalog.getTable(name), null, List.of());
    }
    dropForeignKeys(table, key -> key.referencedColumns().equals(table.primaryKey()), cascade);
    TableDefinition.KeyDefinition generatedKey =
        new TableFactory(catalog).defineGeneratedKey(table.name(), table.columns().size() - 1);
    catalog =
        catalog.replaceTable(
            table.id(),
            new TableFactory(catalog)
                .addPrimaryKey(catalog.getTable(table.id()), generatedKey, tableSize));
  }

  Catalog reclusterTables(List<LayoutChange.Recluster> changes) {
    changes.forEach(this::reclusterTable);
    return catalog;
  }

  private void reclusterTable(LayoutChange.Recluster change) {
    TableDescriptor table = catalog.getIdleTable(change.tableName());
    for (int column : change.leadingColumns()) {
      if (column < 0 || column >= table.columns().size() || table.columns().get(column).hidden()) {
        throw LayoutFactory.createInvalidLayoutError(table, "there is no column " + column);
      }
    }
    ForeignKey parentKey = null;
    if (change.parentKeyName() != null) {
      parentKey = findParentKey(table, change.parentKeyName());
      if (!change.leadingColumns().isEmpty()) {
        throw LayoutFactory.createInvalidLayoutError(
            table, "a derived path has no leading columns");
      }
    } else if (change.parentTableName() != null) {
      parentKey =
          inferParentKey(
              table, change.leadingColumns(), catalog.getIdleTable(change.parentTableName()));
    }
    List<Integer> keyColumns =
        TableFactory.concatDistinct(
            parentKey == null ? change.leadingColumns() : parentKey.columns(), table.primaryKey());
    if (!Objects.equals(parentKey, table.parentKey())
        || !keyColumns.equals(table.getClusteredIndex().columns())) {
      setPath(table, parentKey, change.leadingColumns());
    }
  }

  private ForeignKey inferParentKey(
      TableDescriptor table, List<Integer> columns, TableDescriptor parent) {
    if (!catalog.canInferPath(table, columns, parent)) {
      throw LayoutFactory.createInvalidLayoutError(
          table,
          "the columns must match the primary key of table \"%s\", which must not be the table or one of its descendants, and must be temporary exactly if the table is"
              .formatted(parent.name()));
    }
    // A rewrite compares paths by the names of their keys, so a name is never used again.
    ForeignKey key =
        ForeignKey.createInferred("$inferred_" + catalog.nextKeySpaceId(), columns, parent);
    ForeignKey present = table.parentKey();
    return present != null && present.isInferred() && key.hasSameReference(present) ? present : key;
  }

  private ForeignKey findParentKey(TableDescriptor table, String name) {
    ForeignKey key =
        table.foreignKeys().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    LayoutFactory.createInvalidLayoutError(
                        table, "there is no foreign key \"" + name + "\""));
    if (!new TableFactory(catalog).canDerivePath(table.columns(), key)) {
      throw LayoutFactory.createInvalidLayoutError(
          table,
          "foreign key \""
              + name
              + "\" must be NOT NULL, valid and enabled, and reference a primary key");
    }
    if (!catalog.canDerivePath(table, key)) {
      throw LayoutFactory.createInvalidLayoutError(
          table, "foreign key \"" + name + "\" references the table or one of its descendants");
    }

    return key;
  }

  /** Gives {@code table} and all its descendants new suffixes and key spaces. */
  private void setPath(
      TableDescriptor table, @Nullable ForeignKey parentKey, List<Integer> leadingColumns) {
    List<String> childNames =
        catalog.listChildren(table).stream().map(TableDescriptor::name).toList();
    catalog =
        catalog.replaceTable(
            table.id(), new TableFactory(catalog).reclusterTable(table, parentKey, leadingColumns));
    for (String name : childNames) {
      TableDescriptor child = catalog.getTable(name);
      setPath(child, child.parentKey(), List.of());
    }
  }

  private static boolean hasValidPath(TableDescriptor table, TableDescriptor original) {
    ForeignKey key = table.parentKey();
    boolean hasValidKey =
        key == null
            || key.isInferred()
            || (table.foreignKeys().contains(key)
                && key.columns().stream()
                    .allMatch(column -> table.columns().get(column).notNull()));
    return hasValidKey
        && table.getClusteredIndex().columns().stream()
            .noneMatch(column -> isDropped(table, original, column));
  }

  private static boolean isDropped(TableDescriptor table, TableDescriptor original, int column) {
    return column < original.columns().size()
        && table.columns().get(column).hidden()
        && !original.columns().get(column).hidden();
  }

  /** Removes the constraints in {@code names}, and all that use a dropped column. */
  private static TableDescriptor dropConstraints(
      TableDescriptor table, TableDescriptor original, List<String> names) {
    BiPredicate<String, List<Integer>> isKept =
        (name, columns) ->
            !names.contains(name)
                && columns.stream().noneMatch(column -> isDropped(table, original, column));
    // A primary key that is dropped keeps its index until the table has its generated key.
    IndexDescriptor keyIndex = table.findUniqueIndex(table.primaryKey()).orElseThrow();
    return table
        .withIndexes(
            table.indexes().stream()
                .filter(
                    index ->
                        index.kind() == IndexDescriptor.Kind.CLUSTERED
                            || index.equals(keyIndex)
                            || isKept.test(
                                index.constraint() ? index.name() : "", index.listUsedColumns()))
                .toList())
        .withConstraints(
            table.foreignKeys().stream()
                .filter(key -> isKept.test(key.name(), key.columns()))
                .toList(),
            table.checks().stream()
                .filter(check -> isKept.test(check.name(), check.listColumns()))
                .toList());
  }

  /**
   * Drops the foreign keys whose unique index {@code target} has lost. No parent key is among them.
   */
  private void dropDependentKeys(
      TableDescriptor target, TableDescriptor original, boolean cascade) {
    dropForeignKeys(target, key -> target.hasLostKey(original, key), cascade);
  }

  private void dropForeignKeys(
      TableDescriptor target, Predicate<ForeignKey> isDependent, boolean cascade) {
    for (TableDescriptor source : List.copyOf(catalog.tables().values())) {
      List<ForeignKey> kept =
          source.foreignKeys().stream()
              .filter(key -> key.referencedTableId() != target.id() || !isDependent.test(key))
              .toList();
      if (kept.size() < source.foreignKeys().size()) {
        if (!cascade) {
          throw new MuroException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop a unique key of table %s because a foreign key of table %s depends on it"
                  .formatted(target.name(), source.name()));
        }
        catalog = catalog.putTable(source.withConstraints(kept, source.checks()));
      }
    }
  }
}
