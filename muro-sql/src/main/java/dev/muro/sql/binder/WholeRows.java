package dev.muro.sql.binder;

import dev.muro.types.expr.Expression;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a whole-row reference needs to know about the FROM items of one statement. */
public final class WholeRows {
  private final Map<List<Expression>, String> typeNames = new HashMap<>(0);
  private final Map<List<Expression>, Expression> presenceMarkers = new HashMap<>(0);
  private final Set<List<Expression>> nullableItems = new HashSet<>(0);

  /** Declares that {@code columns} are the fields of the row type {@code typeName}. */
  public void recordType(List<NamedValue> columns, String typeName) {
    typeNames.put(listValues(columns), typeName);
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

  /** Returns the row type of the FROM item with {@code columns}; empty if it is anonymous. */
  public String getTypeName(List<NamedValue> columns) {
    return typeNames.getOrDefault(listValues(columns), "");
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
