package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Renames and validates constraints and indexes. */
public final class Constraints {
  private Constraints() {}

  /** Returns {@code table} with only the constraints that its stored rows must satisfy. */
  public static TableDescriptor removeUnvalidated(TableDescriptor table) {
    return table.withConstraints(
        table.foreignKeys().stream().filter(key -> !key.getRules().isNotValid()).toList(),
        table.checks().stream().filter(check -> !check.isNotValid()).toList());
  }

  /**
   * Returns {@code form} without the NOT NULL constraints that {@code table} already has, outside
   * the primary key. Recovered rows can violate them, which must not fail the rebuild of an index.
   */
  public static TableDescriptor removeNotNullOf(TableDescriptor form, TableDescriptor table) {
    List<ColumnDescriptor> columns = new ArrayList<>(form.columns());
    for (int index = 0; index < Math.min(columns.size(), table.columns().size()); index++) {
      if (table.columns().get(index).notNull() && !form.primaryKey().contains(index)) {
        columns.set(index, columns.get(index).withNotNull(false));
      }
    }
    return form.withColumns(form.name(), columns);
  }

  /** Returns {@code table} without the foreign keys that do not derive its path. */
  public static TableDescriptor removeOtherForeignKeys(TableDescriptor table) {
    return table.withConstraints(
        table.foreignKeys().stream().filter(key -> key.equals(table.parentKey())).toList(),
        table.checks());
  }

  /**
   * Gives the foreign keys that the table {@code tableName} lacks in {@code before} the next
   * creation numbers.
   */
  public static Catalog numberNewForeignKeys(Catalog before, Catalog after, String tableName) {
    TableDescriptor table = after.getTable(tableName);
    List<ForeignKey> newKeys = new ArrayList<>(table.foreignKeys());
    newKeys.removeAll(
        before.findTable(tableName).map(TableDescriptor::foreignKeys).orElse(List.of()));
    newKeys.removeIf(key -> key.getRules().creationNumber() != 0);
    if (newKeys.isEmpty()) {
      return after;
    }
    long lastNumber =
        before.tables().values().stream()
            .flatMap(each -> each.foreignKeys().stream())
            .mapToLong(key -> key.getRules().creationNumber())
            .max()
            .orElse(0);
    return after.putTable(
        table.mapForeignKeys(
            key ->
                newKeys.contains(key)
                    ? key.withRules(
                        key.getRules().withCreationNumber(lastNumber + 1 + newKeys.indexOf(key)))
                    : key));
  }

  /** Returns the catalog that the rewrite for VALIDATE CONSTRAINT leads to. */
  public static Catalog validateConstraint(Catalog catalog, String tableName, String name) {
    TableDescriptor table = getTableWithConstraint(catalog, tableName, name);
    if (table.indexes().stream().anyMatch(index -> index.name().equals(name))) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          "constraint \"" + name + "\" is not a foreign key or check constraint");
    }
    return catalog.putTable(
        table.withConstraints(
            table.foreignKeys().stream()
                .map(
                    key ->
                        key.name().equals(name) ? key.withRules(key.getRules().toValidated()) : key)
                .toList(),
            table.checks().stream()
                .map(
                    check ->
                        check.name().equals(name)
                            ? new CheckConstraint(name, check.condition())
                            : check)
                .toList()));
  }

  /** Renames a constraint, with its index if it has one. */
  public static Catalog renameConstraint(
      Catalog catalog, String tableName, String name, String newName) {
    TableDescriptor table = getTableWithConstraint(catalog, tableName, name);
    Optional<IndexDescriptor> index =
        table.indexes().stream()
            .filter(each -> each.constraint() && each.name().equals(name))
            .findFirst();
    if (index.isPresent()) {
      return renameIndex(catalog, index.get(), newName);
    }
    checkNameIsFree(table, newName);
    UnaryOperator<ForeignKey> renamer =
        key ->
            key.name().equals(name)
                ? new ForeignKey(
                    newName,
                    key.columns(),
                    key.referencedTableId(),
                    key.referencedColumns(),
                    key.getRules())
                : key;
    TableDescriptor renamed = table.mapForeignKeys(renamer);
    List<CheckConstraint> checks =
        table.checks().stream()
            .map(
                check ->
                    check.name().equals(name)
                        ? new CheckConstraint(newName, check.condition(), check.isNotValid())
                        : check)
            .toList();
    return moveComment(
        catalog.putTable(renamed.withConstraints(renamed.foreignKeys(), checks)),
        new ObjectComment(ObjectComment.Kind.CONSTRAINT, tableName, name, ""),
        tableName,
        newName);
  }

  public static Catalog renameIndex(Catalog catalog, IndexDescriptor index, String newName) {
    TableDescriptor table = catalog.getIdleTable(catalog.getOwner(index).name());
    catalog.checkNameIsFree(newName);
    Catalog result =
        catalog.putTable(
            table.withIndexes(
                table.indexes().stream()
                    .map(
                        each ->
                            each.equals(index)
                                ? index.withDefinition(newName, UnaryOperator.identity())
                                : each)
                    .toList()));
    if (index.constraint()) {
      checkNameIsFree(table, newName);
      result =
          moveComment(
              result,
              new ObjectComment(ObjectComment.Kind.CONSTRAINT, table.name(), index.name(), ""),
              table.name(),
              newName);
    }
    return moveComment(
        RelationLiterals.renameRelation(result, index.name(), newName),
        new ObjectComment(ObjectComment.Kind.RELATION, index.name(), "", ""),
        newName,
        "");
  }

  private static Catalog moveComment(
      Catalog catalog, ObjectComment target, String objectName, String member) {
    return SchemaObjects.mapObjects(
        catalog,
        object ->
            object instanceof ObjectComment comment && comment.hasSameTarget(target)
                ? new ObjectComment(comment.kind(), objectName, member, comment.text())
                : object);
  }

  private static void checkNameIsFree(TableDescriptor table, String name) {
    if (table.listConstraintNames().contains(name)) {
      throw new MuroException(
          SqlState.DUPLICATE_OBJECT, "constraint \"" + name + "\" already exists");
    }
  }

  private static TableDescriptor getTableWithConstraint(
      Catalog catalog, String tableName, String name) {
    TableDescriptor table = catalog.getIdleTable(tableName);
    if (!table.listConstraintNames().contains(name)) {
      throw new MuroException(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" of relation \"%s\" does not exist".formatted(name, tableName));
    }
    return table;
  }
}
