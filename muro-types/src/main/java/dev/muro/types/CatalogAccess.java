package dev.muro.types;

import org.jspecify.annotations.Nullable;

/** A statement's catalog in the terms of PostgreSQL's system catalog. */
public interface CatalogAccess {
  /** Returns the rows of the base table {@code tableName}, each as a {@link SqlArray}. */
  SqlArray readRows(String tableName);

  /**
   * Returns the object of {@code kind}, such as regclass, that a name or a number denotes. Returns
   * null for an unknown name.
   */
  @Nullable NamedOid findObject(TypeKind kind, String text);

  /** Returns the result of {@code format_type}. */
  String formatType(long typeOid, int typeModifier);
}
