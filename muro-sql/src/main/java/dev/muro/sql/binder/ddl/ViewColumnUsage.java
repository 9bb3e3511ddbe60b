package dev.muro.sql.binder.ddl;

import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.NamedValue;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Observes which columns of tables the text of a view reads. */
public final class ViewColumnUsage {
  /** A column of a table. */
  record Column(String tableName, int index) {}

  /** Null to include the views that the text reads. */
  private final @Nullable ViewDescriptor observedView;

  private final Map<Expression, Set<Column>> sources = new HashMap<>();
  private final Set<Column> usedColumns = new HashSet<>();

  /** The tables whose primary key lets a query select columns that it does not group by. */
  private final Set<String> groupedTableNames = new HashSet<>();

  private ViewColumnUsage(@Nullable ViewDescriptor observedView) {
    this.observedView = observedView;
  }

  /** Returns the columns that the text of {@code view} itself reads. */
  static Set<Column> collectUsedColumns(NameResolver resolver, ViewDescriptor view) {
    ViewColumnUsage usage = new ViewColumnUsage(view);
    ViewBinder.bindDefinition(resolver, view, usage);
    return usage.usedColumns;
  }

  /**
   * Returns the names of the views and RETURN bodies that read the column {@code columnIndex} of
   * {@code table}.
   */
  static List<String> listReadingViews(
      NameResolver resolver, TableDescriptor table, int columnIndex) {
    Column column = new Column(table.name(), columnIndex);
    return listViews(resolver, table, usage -> usage.usedColumns.contains(column));
  }

  /** As {@link #listReadingViews}, for those whose GROUP BY needs the primary key. */
  static List<String> listGroupingViews(NameResolver resolver, TableDescriptor table) {
    return listViews(resolver, table, usage -> usage.groupedTableNames.contains(table.name()));
  }

  private static List<String> listViews(
      NameResolver resolver, TableDescriptor table, Predicate<ViewColumnUsage> isDependent) {
    List<String> names = new ArrayList<>();
    for (ViewDescriptor view : Views.listDefinitions(resolver.getCatalog())) {
      if (Views.hasColumnsOf(resolver.getCatalog(), view, table)) {
        ViewColumnUsage usage = new ViewColumnUsage(null);
        ViewBinder.bindDefinition(resolver, view, usage);
        if (isDependent.test(usage)) {
          names.add(view.name());
        }
      }
    }
    return names;
  }

  /** Declares that {@code reference}, in the text of {@code view}, is a column of {@code table}. */
  public void recordSource(
      @Nullable ViewDescriptor view, Expression reference, TableDescriptor table, int index) {
    if (observedView == null || observedView.equals(view)) {
      sources.computeIfAbsent(reference, _ -> new HashSet<>()).add(new Column(table.name(), index));
    }
  }

  /** Declares that only its table's primary key makes {@code value} constant in a group. */
  public void recordUngroupedUse(Expression value) {
    getSources(value).forEach(column -> groupedTableNames.add(column.tableName()));
  }

  /** Returns the {@link NamedValue#useListener} of {@code value}. */
  public static Runnable createUseListener(BindContext context, Expression value) {
    ViewColumnUsage usage = context.getColumnUsage();
    return usage == null
        ? NamedValue.NO_LISTENER
        : () -> usage.usedColumns.addAll(usage.getSources(value));
  }

  private Set<Column> getSources(Expression value) {
    return sources.getOrDefault(value, Set.of());
  }
}
