package dev.muro.sql.binder;

import dev.muro.sql.ast.Expr;
import dev.muro.types.RowType;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a whole-row reference needs to know about the FROM items of one statement. */
public final class WholeRows {
  private final Map<List<Expression>, Supplier<Expression>> rows = new HashMap<>(0);
  private final IdentityHashMap<Expression, Expr> sources = new IdentityHashMap<>(0);
  private final Set<Expression> storedRows = new HashSet<>(0);
  private final Map<List<Expression>, Expression> presenceMarkers = new HashMap<>(0);
  private final Set<List<Expression>> nullableItems = new HashSet<>(0);

  /** Declares that {@code row} binds the whole row of the FROM item with {@code columns}. */
  public void recordRow(List<NamedValue> columns, Supplier<Expression> row) {
    rows.put(listValues(columns), row);
  }

  void recordSource(Expression value, Expr source) {
    sources.put(value, source);
  }

  /** Returns the literal or row constructor, in the text of a view, that {@code value} is. */
  public @Nullable Expr findSource(Expression value) {
    return sources.get(value);
  }

  /** Declares that {@code columns} are those of {@code tableName} in one of its checks. */
  public void recordStoredRow(List<NamedValue> columns, String tableName) {
    recordRow(
        columns,
        () -> {
          Expression row = constructRow(tableName, columns);
          storedRows.add(row);
          return row;
        });
  }

  /** Returns whether the catalog will store {@code row}, and adapt it to its table's changes. */
  public boolean isStored(Expression row) {
    return storedRows.contains(row);
  }

  /**
   * Returns the value of the row type {@code typeName}, which may be empty, with {@code fields}.
   */
  public static Expression constructRow(String typeName, List<NamedValue> fields) {
    return Composites.construct(
        new RowType(
            typeName,
            fields.stream()
                .map(field -> new RowType.Field(field.name(), field.value().type()))
                .toList()),
        listValues(fields));
  }

  /** Declares that {@code marker} is not NULL in any row of the FROM item with {@code columns}. */
  public void recordPresenceMarker(List<NamedValue> columns, Expression marker) {
    presenceMarkers.putIfAbsent(listValues(columns), marker);
  }

  public boolean hasPresenceMarker(List<NamedValue> columns) {
    return presenceMarkers.containsKey(listValues(columns));
  }

  /** Declares that an outer join may replace {@code columns} with NULLs. */
  public void recordNullable(List<NamedValue> columns) {
    nullableItems.add(listValues(columns));
  }

  /**
   * Returns the whole row of the FROM item with {@code columns}; for a scalar function, its value.
   */
  public Expression bindRow(List<NamedValue> columns) {
    Supplier<Expression> row = rows.get(listValues(columns));
    if (row != null) {
      return row.get();
    }
    columns.forEach(column -> column.useListener().run());
    return constructRow("", columns);
  }

  /** Returns a value that is NULL exactly where an outer join has no row, or null if none can. */
  public @Nullable Expression findPresenceMarker(List<NamedValue> columns) {
    List<Expression> values = listValues(columns);
    return !values.isEmpty() && nullableItems.contains(values) ? presenceMarkers.get(values) : null;
  }

  private static List<Expression> listValues(List<NamedValue> columns) {
    return columns.stream().map(NamedValue::value).toList();
  }
}
