package dev.muro.catalog;

import dev.muro.types.SqlType;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param defaultValue for a generated column, a marked expression over the row; see {@link
 *     GeneratedColumns}
 * @param hidden whether statements can't name it: it is dropped, still being added, or the
 *     generated key of a table without a primary key
 */
public record ColumnDescriptor(
    String name, SqlType type, boolean notNull, @Nullable Expression defaultValue, boolean hidden) {
  public static final ColumnDescriptor GENERATED_KEY =
      new ColumnDescriptor("$row_id", SqlType.UUID, true, null, true);

  /** Returns the form of a column while it is being added, which it keeps if that fails. */
  static ColumnDescriptor createPlaceholder(SqlType type, @Nullable Expression fillValue) {
    return new ColumnDescriptor("", type.toBaseType(), false, fillValue, true);
  }

  /** Returns whether it counts for PostgreSQL's column numbers, as a dropped column does. */
  public boolean hasColumnNumber() {
    return !hidden || !(name.isEmpty() || equals(GENERATED_KEY));
  }

  public boolean isGenerated() {
    return defaultValue != null && GeneratedColumns.findExpression(defaultValue) != null;
  }

  public ColumnDescriptor withNotNull(boolean isNotNull) {
    return new ColumnDescriptor(name, type, isNotNull, defaultValue, hidden);
  }

  /** Returns the value where a statement gives none: the default, that of the domain, or NULL. */
  public Expression buildOmittedValue() {
    if (defaultValue != null) {
      return isGenerated() ? Expression.Constant.of(null, type) : defaultValue;
    }
    Expression nullValue = Expression.Constant.of(null, type.toBaseType());
    return type.domain() == null || !type.isDomain() || hidden
        ? nullValue
        : DomainChecker.addChecks(
            Objects.requireNonNullElse(type.domain().defaultValue(), nullValue), type);
  }

  /**
   * Returns its form after DROP COLUMN. Transactions that still see it need its default in new
   * rows.
   */
  public ColumnDescriptor toDroppedForm() {
    if (isGenerated()) {
      return new ColumnDescriptor(name, type.toBaseType(), false, null, true);
    }
    if (!type.containsDomain()) {
      return new ColumnDescriptor(name, type, false, defaultValue, true);
    }
    Expression value =
        Expressions.rewrite(
            buildOmittedValue(),
            node -> node instanceof Expression.DomainCheck check ? check.operand() : node);
    return new ColumnDescriptor(
        name, type.toBaseType(), false, Expressions.mapTypes(value, SqlType::toBaseType), true);
  }
}
