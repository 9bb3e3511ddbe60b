package dev.muro.sql.binder;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Adapts the text of a view to the present names and columns of its tables. */
public final class ViewDefinition {
  private record Replacement(int end, String text) {}

  private final ViewDescriptor view;

  /** By start offset. */
  private final NavigableMap<Integer, Replacement> replacements = new TreeMap<>();

  private ViewDefinition(ViewDescriptor view) {
    this.view = view;
  }

  /** Returns a query that has the meaning of {@code view} in {@code catalog}. */
  public static String formatQuery(
      Catalog catalog, List<SystemView> systemViews, ViewDescriptor view) {
    if (view.alteredTables().isEmpty()) {
      return view.sql();
    }
    ViewDefinition definition = new ViewDefinition(view);
    BindContext context =
        new BindContext(new RelationResolver(catalog, systemViews), List.of(), null);
    context.setViewDefinition(definition);
    new ViewBinder(context).bindReference(view);
    StringBuilder text = new StringBuilder(view.sql());
    definition
        .replacements
        .descendingMap()
        .forEach(
            (start, replacement) ->
                text.replace(
                    start,
                    replacement.end(),
                    (start < text.length() && text.charAt(start) == '"' ? " " : "")
                        + replacement.text()));
    return text.toString();
  }

  /**
   * Gives {@code item} of the text of {@code owner}, which has the rows of {@code table}, its
   * original columns.
   */
  void recordItem(
      ViewDescriptor owner, FromItem item, FromItem.Alias alias, TableDescriptor table) {
    if (!owner.equals(view)
        || view.alteredTables().stream()
            .noneMatch(altered -> altered.name().equals(table.name()))) {
      return;
    }
    List<String> presentNames = table.listColumnNames();
    List<String> originalNames = view.listOriginalColumnNames(table);
    List<String> names = new ArrayList<>();
    List<String> values = new ArrayList<>();
    boolean needsSubquery = false;
    for (int index = 0; index < presentNames.size(); index++) {
      boolean isKnown = index < originalNames.size() && !originalNames.get(index).isEmpty();
      boolean isPresent = !presentNames.get(index).isEmpty();
      needsSubquery |= isKnown != isPresent;
      if (isKnown) {
        names.add(originalNames.get(index));
        values.add(isPresent ? Identifiers.quoteIfNeeded(presentNames.get(index)) : "NULL");
      }
    }
    FromItem.Position position;
    String head = "";
    if (item instanceof FromItem.Function function) {
      position = function.position();
      if (function.withOrdinality()) {
        names.add("ordinality");
        values.add("ordinality");
      }
      if (needsSubquery) {
        head = "LATERAL " + formatSubqueryStart(values);
      }
      replacements.put(position.start(), new Replacement(position.start(), head));
    } else {
      position = requireNonNull(((FromItem.Table) item).position());
      head =
          (position.isTableCommand() ? "SELECT * FROM " : "")
              + (needsSubquery ? formatSubqueryStart(values) : "");
      replacements.put(
          position.start(),
          new Replacement(
              position.aliasStart(), head + "public." + Identifiers.quoteIfNeeded(table.name())));
    }
    String columnList =
        FromBinder.applyColumnAliases(alias.name(), names, alias.columns()).stream()
            .map(Identifiers::quoteIfNeeded)
            .collect(Collectors.joining(", ", "(", ")"));
    replacements.put(
        position.aliasStart(),
        new Replacement(
            position.end(),
            (needsSubquery ? ") " : " ")
                + Identifiers.quoteIfNeeded(alias.name())
                + (names.isEmpty() ? "" : columnList)));
  }

  private static String formatSubqueryStart(List<String> values) {
    return "(SELECT " + String.join(", ", values) + " FROM ";
  }
}
