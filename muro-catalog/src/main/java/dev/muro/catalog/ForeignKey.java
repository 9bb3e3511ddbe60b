package dev.muro.catalog;

import dev.muro.common.AddedField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reference to a unique index of another table, or of the same one.
 *
 * @param columns the referencing columns, in the order of {@code referencedColumns}
 * @param referencedColumns the columns of the referenced unique index, in its order
 * @param isInferred whether it is no constraint and only derives a clustering path. Its values may
 *     be NULL or reference no row
 * @param restrictsUpdate whether it has ON UPDATE RESTRICT, under which no other row can take over
 *     a changed key
 * @param restrictsDelete the same for a deleted key
 * @param storedRules null if a release up to 0.4.0 has stored the key; see {@link #getRules}
 */
public record ForeignKey(
    String name,
    List<Integer> columns,
    int referencedTableId,
    List<Integer> referencedColumns,
    @AddedField boolean isInferred,
    @AddedField boolean restrictsUpdate,
    @AddedField boolean restrictsDelete,
    @AddedField @Nullable ForeignKeyRules storedRules) {
  /** Creates a constraint. */
  ForeignKey(
      String name,
      List<Integer> columns,
      int referencedTableId,
      List<Integer> referencedColumns,
      ForeignKeyRules rules) {
    this(
        name,
        columns,
        referencedTableId,
        referencedColumns,
        false,
        rules.onUpdate() == ReferentialAction.RESTRICT,
        rules.onDelete() == ReferentialAction.RESTRICT,
        rules);
  }

  /** Returns the key that only derives a clustering path from {@code parent}. */
  public static ForeignKey createInferred(
      String name, List<Integer> columns, TableDescriptor parent) {
    return new ForeignKey(
        name, List.copyOf(columns), parent.id(), parent.primaryKey(), true, false, false, null);
  }

  public ForeignKeyRules getRules() {
    return storedRules != null
        ? storedRules
        : new ForeignKeyRules(
            restrictsUpdate ? ReferentialAction.RESTRICT : ReferentialAction.NO_ACTION,
            restrictsDelete ? ReferentialAction.RESTRICT : ReferentialAction.NO_ACTION,
            List.of(),
            false);
  }

  /** Returns {@link #columns} in the order of their declaration. */
  public List<Integer> listDeclaredColumns() {
    return getRules().declaredColumns().isEmpty() ? columns : getRules().declaredColumns();
  }

  /** Returns the referenced column of each of {@link #listDeclaredColumns}. */
  public List<Integer> listDeclaredTargets() {
    return listDeclaredColumns().stream()
        .map(column -> referencedColumns.get(columns.indexOf(column)))
        .toList();
  }

  /** Returns whether {@code other} pairs the same columns with the same table. */
  public boolean hasSameReference(@Nullable ForeignKey other) {
    return other != null
        && columns.equals(other.columns)
        && referencedTableId == other.referencedTableId
        && referencedColumns.equals(other.referencedColumns);
  }

  /** Returns this constraint with {@code rules}. An equal key keeps its stored form. */
  ForeignKey withRules(ForeignKeyRules rules) {
    return rules.equals(getRules())
        ? this
        : new ForeignKey(name, columns, referencedTableId, referencedColumns, rules);
  }

  ForeignKey withTarget(int tableId) {
    return new ForeignKey(
        name,
        columns,
        tableId,
        referencedColumns,
        isInferred,
        restrictsUpdate,
        restrictsDelete,
        storedRules);
  }
}
