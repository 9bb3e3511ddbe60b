package dev.muro.sql.ast;

import org.jspecify.annotations.Nullable;

/** A column of CREATE TABLE. */
public record ColumnSpecification(
    String name,
    TypeName type,
    boolean notNull,
    @Nullable Expr defaultValue,
    @Nullable Identity identity) {
  /** GENERATED ALWAYS or BY DEFAULT AS IDENTITY. */
  public record Identity(boolean always, SequenceOptions options) {}
}
