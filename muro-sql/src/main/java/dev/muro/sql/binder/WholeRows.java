package dev.muro.sql.binder;

import dev.muro.types.expr.Expression;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a whole-row reference needs to know about the FROM items of one statement. */
public final class WholeRows {
  private final Map<List<Expression>, String> typeNames = new HashMap<>(0);
  private final Set<Expression> nullableColumns = new HashSet<>(0);

  /** Declares that {@code columns} are the fields of the row type {@code typeName}. */
  public void recordType(List<NamedValue> columns, String typeName) {
    typeNames.put(listValues(columns), typeName);
  }

  /** Declares that an outer join may replace the tables of {@code scope} with NULLs. */
  public void recordNullableSide(Scope scope) {
    scope.tables().values().forEach(columns -> nullableColumns.addAll(listValues(columns)));
  }

  /** Returns the row type of the FROM item with {@code columns}; empty if it is anonymous. */
  public String getTypeName(List<NamedValue> columns) {
    return typeNames.getOrDefault(listValues(columns), "");
  }

  public boolean isNullable(List<NamedValue> columns) {
    return !columns.isEmpty() && nullableColumns.containsAll(listValues(columns));
  }

  private static List<Expression> listValues(List<NamedValue> columns) {
    return columns.stream().map(NamedValue::value).toList();
  }
}
