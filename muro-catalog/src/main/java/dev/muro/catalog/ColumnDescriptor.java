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
  public ColumnDescriptor withNotNull(boolean isNotNull) {
    return new ColumnDescriptor(name, type, isNotNull, defaultValue, hidden);
  }
}
