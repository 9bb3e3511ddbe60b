package dev.muro.sql.binder;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.binder.query.CommonTable;
import dev.muro.types.SearchPath;
import dev.muro.types.expr.Expression;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The names that are visible at one level of a statement.
 *
 * @param parent the enclosing level
 * @param columns the columns for unqualified names and {@code *}; USING merges its columns here
 * @param tables the columns of each table alias, and of each name from {@link #addQualifiedName}
 */
public record Scope(
    @Nullable Scope parent,
    List<NamedValue> columns,
    Map<String, List<NamedValue>> tables,
    Map<String, Supplier<CommonTable>> commonTables) {
  public static final Scope EMPTY = new Scope(null, List.of(), Map.of(), Map.of());

  /** No identifier contains it. */
  private static final char KEY_SEPARATOR = '\0';

  public Scope createChild(List<NamedValue> childColumns) {
    return new Scope(this, childColumns, Map.of(), Map.of());
  }

  /** Returns a child level with one table. */
  public Scope createChild(String alias, List<NamedValue> tableColumns) {
    return new Scope(this, tableColumns, Map.of(alias, tableColumns), Map.of());
  }

  /** Returns this level with its table {@code name} also visible as {@code schema.name}. */
  public Scope addQualifiedName(String schema, String name) {
    Map<String, List<NamedValue>> extended = new LinkedHashMap<>(tables);
    extended.put(formatQualifiedKey(schema, name), getTableColumns(name));
    return new Scope(parent, columns, extended, commonTables);
  }

  private static String formatQualifiedKey(String schema, String name) {
    return (SearchPath.isTemporarySchema(schema) ? SearchPath.TEMPORARY_SCHEMA : schema)
        + KEY_SEPARATOR
        + name;
  }

  private List<String> listQualifiedKeys(String name) {
    return tables.keySet().stream().filter(key -> key.endsWith(KEY_SEPARATOR + name)).toList();
  }

  public Scope addCommonTable(String name, CommonTable table) {
    return addCommonTables(Map.of(name, () -> table));
  }

  /** Adds common tables that are bound, or rejected, when a query refers to them. */
  public Scope addCommonTables(Map<String, Supplier<CommonTable>> suppliers) {
    return new Scope(this, List.of(), Map.of(), suppliers);
  }

  /** Returns this level's tables as a child of {@code newParent}. */
  public Scope withParent(Scope newParent) {
    return new Scope(newParent, columns, tables, commonTables);
  }

  /** Returns the level that has the tables of this level and of its sibling {@code right}. */
  public Scope merge(Scope right, List<NamedValue> mergedColumns) {
    Map<String, List<NamedValue>> mergedTables = new LinkedHashMap<>(tables);
    right.tables.forEach(
        (alias, tableColumns) -> {
          if (mergedTables.put(alias, tableColumns) != null) {
            List<String> leftKeys = listQualifiedKeys(alias);
            List<String> rightKeys = right.listQualifiedKeys(alias);
            if (!leftKeys.containsAll(rightKeys) && !rightKeys.containsAll(leftKeys)) {
              throw SqlErrors.createUnsupported(
                  "joining two tables named " + alias + " without an alias");
            }
            throw new MuroException(
                SqlState.DUPLICATE_ALIAS, "table name \"" + alias + "\" specified more than once");
          }
        });
    return new Scope(parent, mergedColumns, mergedTables, Map.of());
  }

  public @Nullable CommonTable findCommonTable(String name) {
    if (commonTables.containsKey(name)) {
      return commonTables.get(name).get();
    }
    return parent == null ? null : parent.findCommonTable(name);
  }

  public List<NamedValue> getTableColumns(String alias) {
    for (Scope level = this; level != null; level = level.parent) {
      List<NamedValue> tableColumns = level.tables.get(alias);
      if (tableColumns != null) {
        return tableColumns;
      }
    }
    throw createMissingTableError(alias);
  }

  private static MuroException createMissingTableError(String alias) {
    return new MuroException(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + alias + "\"");
  }

  public boolean hasColumn(@Nullable String table, String name) {
    return findColumn(table == null ? columns : tables.getOrDefault(table, List.of()), name) != null
        || (parent != null && parent.hasColumn(table, name));
  }

  public boolean hasTable(String alias) {
    return tables.containsKey(alias) || (parent != null && parent.hasTable(alias));
  }

  /** Returns whether the unqualified {@code name} denotes the row of a table. */
  public boolean isWholeRow(String name) {
    return hasTable(name) && !hasColumn(null, name);
  }

  /** Only the users' relations have qualified names. Any other table matches by its name alone. */
  private List<NamedValue> getQualifiedTableColumns(String schema, String table) {
    String key = formatQualifiedKey(schema, table);
    if (hasTable(key)) {
      return getTableColumns(key);
    }
    for (Scope level = this; level != null; level = level.parent) {
      if (!level.listQualifiedKeys(table).isEmpty()) {
        throw createMissingTableError(table);
      }
    }
    return getTableColumns(table);
  }

  /** Fails with 42P01 unless the user's relation {@code schema.table} is visible by that name. */
  public void checkQualifiedName(String schema, String table) {
    if (!SearchPath.isBuiltInSchema(schema) && !hasTable(formatQualifiedKey(schema, table))) {
      throw createMissingTableError(table);
    }
  }

  public Expression resolveColumn(Expr.Column reference) {
    String schema = reference.schema();
    String table = reference.table();
    String name = reference.name();
    if (table != null) {
      NamedValue column =
          findColumn(
              schema == null ? getTableColumns(table) : getQualifiedTableColumns(schema, table),
              name);
      if (column == null) {
        throw new MuroException(
            SqlState.UNDEFINED_COLUMN, "column " + table + "." + name + " does not exist");
      }
      return column.value();
    }
    for (Scope level = this; level != null; level = level.parent) {
      NamedValue column = findColumn(level.columns, name);
      if (column != null) {
        return column.value();
      }
    }

    throw new MuroException(SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist");
  }

  /** Returns the one column called {@code name}, or null; several are an error. */
  public static @Nullable NamedValue findColumn(List<NamedValue> candidates, String name) {
    NamedValue match = null;
    for (NamedValue candidate : candidates) {
      if (candidate.name().equals(name)) {
        if (match != null) {
          throw new MuroException(
              SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
        }
        match = candidate;
        match.useListener().run();
      }
    }
    return match;
  }
}
