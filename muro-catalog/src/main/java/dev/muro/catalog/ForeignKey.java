package dev.muro.catalog;

import java.util.List;

/**
 * A reference to a unique index of another table, or of the same one.
 *
 * @param columns the referencing columns, in the order of {@code referencedColumns}
 * @param referencedColumns the columns of the referenced unique index, in its order
 */
public record ForeignKey(
    String name, List<Integer> columns, int referencedTableId, List<Integer> referencedColumns) {
  ForeignKey withTarget(int tableId) {
    return new ForeignKey(name, columns, tableId, referencedColumns);
  }
}
