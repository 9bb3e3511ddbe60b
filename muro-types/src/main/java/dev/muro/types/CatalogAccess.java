package dev.muro.types;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement's catalog in the terms of PostgreSQL's system catalog. */
public interface CatalogAccess {
  /** The OID of the only row of {@code pg_database}. */
  long DATABASE_OID = 13_002;

  /** Returns the rows of the base table {@code tableName}, each as a {@link SqlArray}. */
  SqlArray readRows(String tableName);

  /**
   * Returns the object of {@code kind}, such as regclass, that a name or a number denotes. Returns
   * null for an unknown name.
   *
   * @param inputPath resolves an unqualified name in {@code text}
   * @param outputPath the result's name is qualified unless this path finds the object
   */
  @Nullable NamedOid findObject(
      TypeKind kind, String text, SearchPath inputPath, SearchPath outputPath);

  /** Fails with 42725 if {@code text} denotes several routines under {@code path}. */
  void checkSingleRoutine(String text, SearchPath path);

  /** Returns the stored name of the user's relation {@code name} in {@code schema}, or null. */
  @Nullable String findUserRelation(String schema, String name);

  boolean containsSchema(String name);

  /** Returns {@code path} without the schemas on which its role lacks USAGE. */
  SearchPath removeHiddenSchemas(SearchPath path);

  /**
   * Evaluates a function such as {@code has_table_privilege}, whose first argument is the role.
   * Null for an unknown OID.
   */
  @Nullable Boolean hasPrivilege(
      String functionName, List<Object> arguments, EvaluationContext context);

  /** Returns the result of {@code format_type} under {@code path}. */
  String formatType(long typeOid, int typeModifier, SearchPath path);
}
