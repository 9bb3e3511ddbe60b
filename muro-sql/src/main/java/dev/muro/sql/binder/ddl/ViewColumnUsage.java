package dev.muro.sql.binder.ddl;

import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.sql.binder.NameResolver;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Observes whether the text of a view reads one column of a table. */
public final class ViewColumnUsage {
  private final String tableName;
  private final int columnIndex;
  private final Set<Expression> references = new HashSet<>();
  private boolean isUsed;

  private ViewColumnUsage(String tableName, int columnIndex) {
    this.tableName = tableName;
    this.columnIndex = columnIndex;
  }

  /**
   * Returns the names of the views and RETURN bodies that read the column {@code columnIndex} of
   * {@code table}.
   */
  static List<String> listReadingViews(
      NameResolver resolver, TableDescriptor table, int columnIndex) {
    List<String> names = new ArrayList<>();
    for (ViewDescriptor view : Views.listDefinitions(resolver.getCatalog())) {
      if (Views.hasColumnsOf(resolver.getCatalog(), view, table)) {
        ViewColumnUsage usage = new ViewColumnUsage(table.name(), columnIndex);
        ViewBinder.bindDefinition(resolver, view, usage);
        if (usage.isUsed) {
          names.add(view.name());
        }
      }
    }
    return names;
  }

  public void recordSource(Expression reference, TableDescriptor table, int index) {
    if (index == columnIndex && table.name().equals(tableName)) {
      references.add(reference);
    }
  }

  public void recordUse(Expression value) {
    isUsed |= references.contains(value);
  }
}
