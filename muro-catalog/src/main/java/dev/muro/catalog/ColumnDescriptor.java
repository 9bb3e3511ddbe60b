package dev.muro.catalog;

import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param hidden whether statements can't name it: it is dropped, still being added, or the
 *     generated key of a table without a primary key
 */
public record ColumnDescriptor(
    String name, SqlType type, boolean notNull, @Nullable Expression defaultValue, boolean hidden) {
  static final ColumnDescriptor GENERATED_KEY =
      new ColumnDescriptor("$row_id", SqlType.UUID, true, null, true);

  /** Returns the form of a column while it is being added, which it keeps if that fails. */
  static ColumnDescriptor createPlaceholder(SqlType type, @Nullable Expression fillValue) {
    return new ColumnDescriptor("", type, false, fillValue, true);
  }

  /** Returns whether it counts for PostgreSQL's column numbers, as a dropped column does. */
  boolean hasColumnNumber() {
    return !hidden || !(name.isEmpty() || equals(GENERATED_KEY));
  }

  public ColumnDescriptor withNotNull(boolean isNotNull) {
    return new ColumnDescriptor(name, type, isNotNull, defaultValue, hidden);
  }
}
