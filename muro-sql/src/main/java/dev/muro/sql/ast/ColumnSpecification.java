package dev.muro.sql.ast;

import org.jspecify.annotations.Nullable;

/** A column of CREATE TABLE. {@code generation} is the expression of a generated column. */
public record ColumnSpecification(
    String name,
    TypeName type,
    boolean notNull,
    @Nullable Expr defaultValue,
    @Nullable Identity identity,
    @Nullable Expr generation) {
  /** GENERATED ALWAYS or BY DEFAULT AS IDENTITY. */
  public record Identity(boolean always, SequenceOptions options) {}
}
