package dev.muro.catalog;

import dev.muro.common.Span;
import dev.muro.types.expr.Expression;
import java.util.BitSet;
import java.util.List;

/**
 * A stored index. Its entries are ordered by {@code columns} for each value of the required ones.
 *
 * @param keySpaceId the first four bytes of its keys
 * @param columns the declared columns, followed by the primary key's others unless it is unique
 * @param descending the direction of each of {@code columns}
 * @param requiredEqualityColumns how many leading columns a seek must give values for. They are the
 *     foreign key to the parent table, and the key holds the parent's suffix in their stead
 * @param constraint whether CREATE TABLE made it, so that DROP INDEX can't remove it
 */
public record IndexDescriptor(
    int keySpaceId,
    String name,
    Kind kind,
    List<Integer> columns,
    List<Boolean> descending,
    int requiredEqualityColumns,
    boolean unique,
    boolean constraint) {
  /** Where an index is stored. */
  public enum Kind {
    /** Holds the rows. */
    CLUSTERED,
    /** Lies with the parent row, in the table's family. Its values are row suffixes. */
    LOCAL,
    /** A family of its own. Its values are row suffixes. */
    GLOBAL
  }

  /** Returns whether the keys of this secondary index give the exact values of {@code needed}. */
  public boolean coversColumns(TableDescriptor table, BitSet needed) {
    for (int column = needed.nextSetBit(0); column >= 0; column = needed.nextSetBit(column + 1)) {
      if (columns.indexOf(column) < requiredEqualityColumns
          || !table.columns().get(column).type().kind().hasOneFormPerValue()) {
        return false;
      }
    }
    return kind != Kind.CLUSTERED;
  }

  /** Returns the value of each key column, as an expression over a row of {@code table}. */
  public List<Expression> listKeys(TableDescriptor table) {
    return columns.stream()
        .<Expression>map(
            column -> new Expression.ColumnReference(column, table.columns().get(column).type()))
        .toList();
  }

  /** Returns all keys of this index. */
  public Span getSpan() {
    return StorageKeys.createSpan(keySpaceId);
  }

  IndexDescriptor withKeySpace(int newKeySpaceId) {
    return new IndexDescriptor(
        newKeySpaceId,
        name,
        kind,
        columns,
        descending,
        requiredEqualityColumns,
        unique,
        constraint);
  }
}
