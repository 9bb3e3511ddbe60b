package dev.muro.types.function;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The names of PostgreSQL's system tables and views, including those that Muro lacks. */
public final class SystemRelations {
  private static final Set<String> TABLES = UnsupportedBuiltIns.readTokens("system-tables.txt");
  private static final Set<String> VIEWS = UnsupportedBuiltIns.readTokens("system-views.txt");

  /** The columns of the relations that Muro has, as {@code relation.column}. */
  private static final Set<String> COLUMNS = UnsupportedBuiltIns.readTokens("system-columns.txt");

  private SystemRelations() {}

  public static boolean containsColumn(String relationName, String columnName) {
    return COLUMNS.contains(relationName + "." + columnName);
  }

  public static boolean containsName(String schema, String name) {
    return TABLES.contains(schema + "." + name) || isView(schema, name);
  }

  /** Returns the names with their schemas, in ascending order. */
  public static List<String> listQualifiedNames() {
    return Stream.concat(TABLES.stream(), VIEWS.stream()).sorted().toList();
  }

  public static boolean isView(String schema, String name) {
    return VIEWS.contains(schema + "." + name);
  }
}
