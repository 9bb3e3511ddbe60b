package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.types.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Creates and drops the views of a catalog, and keeps them and each {@link
 * RoutineDescriptor#boundBody} valid when its tables change.
 */
public final class Views {
  private Views() {}

  /** Adds {@code view}. With {@code replace} it may supersede a view whose columns it extends. */
  public static Catalog createView(Catalog catalog, ViewDescriptor view, boolean replace) {
    ViewDescriptor previous = catalog.views().get(view.name());
    if (!replace) {
      catalog.checkRowTypeNameIsFree(view.name());
    } else if (previous == null
        ? catalog.containsSettledName(view.name())
        : TablePartition.find(catalog, view.name()).isPresent()) {
      throw new MuroException(SqlState.WRONG_OBJECT_TYPE, "\"" + view.name() + "\" is not a view");
    } else if (previous != null) {
      checkReplacement(catalog, previous, view);
    }
    checkStableNames(catalog, view);
    Map<String, ViewDescriptor> views = new LinkedHashMap<>(catalog.views());
    views.put(view.name(), view);
    return replaceViews(catalog, views);
  }

  /** Returns the views and the bound bodies of routines. */
  public static List<ViewDescriptor> listDefinitions(Catalog catalog) {
    return Stream.concat(
            catalog.views().values().stream(),
            catalog.listObjects(RoutineDescriptor.class).stream()
                .flatMap(routine -> Stream.ofNullable(routine.boundBody())))
        .toList();
  }

  /**
   * Removes the views and routines among {@code names}, which has signatures for the latter. With
   * {@code cascade} it also removes those that depend on any of them, and otherwise fails with
   * 2BP01.
   */
  public static Catalog dropDefinitions(Catalog catalog, List<String> names, boolean cascade) {
    List<ViewDescriptor> definitions = listDefinitions(catalog);
    Set<String> dropped = new LinkedHashSet<>(names);
    Deque<String> pending = new ArrayDeque<>(names);
    while (!pending.isEmpty()) {
      String name = pending.remove();
      for (ViewDescriptor definition : definitions) {
        if (definition.dependencies().contains(name) && dropped.add(definition.name())) {
          if (!cascade) {
            throw createDependencyError(name, definition.name());
          }
          pending.add(definition.name());
        }
      }
      for (RoutineDescriptor routine : listRoutinesReturning(catalog, name)) {
        if (dropped.add(routine.getSignature())) {
          if (!cascade) {
            throw createDependencyError(name, routine.getSignature());
          }
          pending.add(routine.getSignature());
        }
      }
    }
    Catalog result =
        SchemaObjects.replaceObjects(
            RelationLiterals.dropDependents(catalog, dropped, cascade),
            object ->
                object instanceof RoutineDescriptor routine
                    && dropped.contains(routine.getSignature()),
            List.of());
    result =
        RoutineDefaults.dropDefaults(
            Triggers.dropWithoutFunction(result, cascade), dropped, cascade);
    result = RoutineDefaults.dropChecks(result, dropped, cascade);
    Map<String, ViewDescriptor> views = new LinkedHashMap<>(catalog.views());
    return views.keySet().removeAll(dropped) ? replaceViews(result, views) : result;
  }

  private static List<RoutineDescriptor> listRoutinesReturning(Catalog catalog, String viewName) {
    return catalog.views().containsKey(viewName)
        ? RowTypes.listRoutinesUsing(catalog, viewName)
        : List.of();
  }

  /** Creates the error 2BP01. */
  public static MuroException createDependencyError(String droppedObject, String dependentName) {
    return new MuroException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot drop " + droppedObject + " because " + dependentName + " depends on it");
  }

  /**
   * Returns whether the text of {@code view} names {@code table}, or has its rows from a routine, a
   * parameter or another view.
   */
  public static boolean hasColumnsOf(Catalog catalog, ViewDescriptor view, TableDescriptor table) {
    return view.dependencies().contains(table.name())
        || RowTypes.listRoutines(catalog, table).stream()
            .anyMatch(routine -> view.dependencies().contains(routine.getSignature()))
        || RowTypes.listRoutinesUsing(catalog, table.name()).stream()
            .map(RoutineDescriptor::getSignature)
            .anyMatch(
                signature ->
                    signature.equals(view.name()) || view.dependencies().contains(signature))
        || view.dependencies().stream()
            .flatMap(name -> Stream.ofNullable(catalog.views().get(name)))
            .flatMap(inner -> inner.columnTypes().stream())
            .anyMatch(type -> RowTypes.containsRowType(type, table.name()));
  }

  /** Keeps the meaning of all views while {@code table} gets {@code newName} or other columns. */
  static Catalog preserveNames(Catalog catalog, TableDescriptor table, String newName) {
    return mapDefinitions(
        catalog,
        view -> hasColumnsOf(catalog, view, table) ? preserveNames(view, table, newName) : view);
  }

  /** Applies {@code mapper} to the views and the bound bodies of routines. */
  public static Catalog mapDefinitions(Catalog catalog, UnaryOperator<ViewDescriptor> mapper) {
    Map<String, ViewDescriptor> views = new LinkedHashMap<>(catalog.views());
    views.replaceAll((_, view) -> mapper.apply(view));
    return SchemaObjects.mapObjects(
        replaceViews(catalog, views),
        object ->
            object instanceof RoutineDescriptor routine && routine.boundBody() != null
                ? routine.withBoundBody(mapper.apply(routine.boundBody()))
                : object);
  }

  private static ViewDescriptor preserveNames(
      ViewDescriptor view, TableDescriptor table, String newName) {
    ViewDescriptor.AlteredTable previous = view.describeTable(table);
    List<ViewDescriptor.AlteredTable> alteredTables = new ArrayList<>(view.alteredTables());
    alteredTables.remove(previous);
    alteredTables.add(
        new ViewDescriptor.AlteredTable(
            newName, previous.originalName(), previous.originalColumnNames()));
    return new ViewDescriptor(
        view.name(),
        view.sql(),
        view.columnNames(),
        view.columnTypes(),
        view.dependencies().stream()
            .map(name -> name.equals(table.name()) ? newName : name)
            .toList(),
        List.copyOf(alteredTables),
        view.truncatesByBytes(),
        view.searchPath(),
        view.expandsValuesStars());
  }

  /** Returns the keys of all tables that {@code view} reads, through other views too. */
  public static List<Span> listSpans(Catalog catalog, ViewDescriptor view) {
    return listDependencies(catalog, view).stream()
        .flatMap(name -> catalog.findTable(name).stream())
        .flatMap(table -> table.listSpans().stream())
        .toList();
  }

  static Catalog mapColumnTypes(Catalog catalog, UnaryOperator<SqlType> mapper) {
    return replaceColumnTypes(catalog, view -> view.columnTypes().stream().map(mapper).toList());
  }

  /** Gives each view the column types that {@code typeSource} returns for it. */
  public static Catalog replaceColumnTypes(
      Catalog catalog, Function<ViewDescriptor, List<SqlType>> typeSource) {
    Map<String, ViewDescriptor> views = new LinkedHashMap<>(catalog.views());
    views.replaceAll(
        (name, view) ->
            new ViewDescriptor(
                name,
                view.sql(),
                view.columnNames(),
                typeSource.apply(view),
                view.dependencies(),
                view.alteredTables(),
                view.truncatesByBytes(),
                view.searchPath(),
                view.expandsValuesStars()));
    return replaceViews(catalog, views);
  }

  private static Set<String> listDependencies(Catalog catalog, ViewDescriptor view) {
    return expandNames(catalog, view.dependencies());
  }

  /** Returns {@code relationNames} and the names of everything that the views among them read. */
  private static Set<String> expandNames(Catalog catalog, List<String> relationNames) {
    Set<String> names = new LinkedHashSet<>();
    Deque<String> pending = new ArrayDeque<>(relationNames);
    while (!pending.isEmpty()) {
      String name = pending.remove();
      ViewDescriptor inner = catalog.views().get(name);
      if (names.add(name) && inner != null) {
        pending.addAll(inner.dependencies());
      }
    }
    return names;
  }

  /** Fails with 55006 if the end of a rewrite can change a name that {@code view} was bound to. */
  public static void checkStableNames(Catalog catalog, ViewDescriptor view) {
    for (TableDescriptor table : catalog.tables().values()) {
      Shadow shadow = table.shadow();
      if (shadow != null
          && !table.hasSameNames(shadow.table())
          && hasColumnsOf(catalog, view, table)) {
        throw new RewriteInProgressException(table.name(), shadow.rewriteId());
      }
    }
  }

  private static void checkReplacement(
      Catalog catalog, ViewDescriptor previous, ViewDescriptor view) {
    int columnCount = previous.columnNames().size();
    if (view.columnNames().size() < columnCount
        || !view.columnNames().subList(0, columnCount).equals(previous.columnNames())
        || !view.columnTypes().subList(0, columnCount).equals(previous.columnTypes())) {
      throw new MuroException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot drop, rename or change the type of a column of view " + view.name());
    }
    if (listDependencies(catalog, view).contains(view.name())) {
      throw new MuroException(
          SqlState.INVALID_OBJECT_DEFINITION, "view " + view.name() + " would read itself");
    }
    if (view.columnNames().size() > columnCount
        && (!listRoutinesReturning(catalog, view.name()).isEmpty()
            || listDefinitions(catalog).stream()
                .anyMatch(other -> other.dependencies().contains(view.name())))) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "adding a column to view "
              + view.name()
              + ", which another view or a function uses, is not supported");
    }
  }

  private static Catalog replaceViews(Catalog catalog, Map<String, ViewDescriptor> views) {
    return new Catalog(
        catalog.version() + 1,
        catalog.nextKeySpaceId(),
        catalog.tables(),
        Collections.unmodifiableMap(views),
        catalog.objects());
  }
}
