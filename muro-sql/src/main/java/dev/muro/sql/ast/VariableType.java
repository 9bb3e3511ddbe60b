package dev.muro.sql.ast;

import dev.muro.types.SqlType;

/** The type of a routine's parameter, result or variable. */
public sealed interface VariableType {
  /** A type, {@code record}, or the row type of a table or view. */
  record Named(TypeName name) implements VariableType {}

  /** {@code table.column%TYPE}. */
  record OfColumn(QualifiedName table, String column) implements VariableType {}

  /** A type that needs no lookup. */
  record Resolved(SqlType type) implements VariableType {}
}
