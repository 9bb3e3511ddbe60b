package dev.muro.sql.binder.ddl;

import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Identifiers;
import dev.muro.types.KeyCodec;
import dev.muro.types.format.TextFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Binds {@code ALTER TABLE ... SET (name = 'value', ...)}, whose parameters describe a layout. */
record LayoutBinder(TableDescriptor table, Map<String, String> parameters) {
  private static final String COLUMN_GROUPS = "column_groups";
  private static final String SLICE_COLUMN = "slice_column";
  private static final String SLICE_BOUNDS = "slice_bounds";
  private static final String CLUSTERING_PATH = "clustering_path";

  /** PostgreSQL's storage hints, which have no meaning here. */
  private static final Pattern HINT_NAME =
      Pattern.compile("fillfactor|parallel_workers|(autovacuum|toast|vacuum)_.*");

  private static final Pattern REFERENCE =
      Pattern.compile("(.+) REFERENCES (.+)", Pattern.CASE_INSENSITIVE);

  BoundStatement.SetLayout bindStatement() {
    return new BoundStatement.SetLayout(
        bindChange(),
        parameters.containsKey(CLUSTERING_PATH)
            || parameters.keySet().containsAll(List.of(COLUMN_GROUPS, SLICE_COLUMN, SLICE_BOUNDS)));
  }

  private LayoutChange bindChange() {
    for (String name : parameters.keySet()) {
      if (!List.of(COLUMN_GROUPS, SLICE_COLUMN, SLICE_BOUNDS, CLUSTERING_PATH).contains(name)
          && !HINT_NAME.matcher(name).matches()) {
        throw createError("unrecognized parameter \"" + name + "\"");
      }
    }
    String path = parameters.get(CLUSTERING_PATH);
    if (path == null) {
      return bindFragmentation();
    }
    if (parameters.size() > 1) {
      throw createError("parameter \"" + CLUSTERING_PATH + "\" cannot be combined with others");
    }
    Matcher reference = REFERENCE.matcher(path);
    if (reference.matches()) {
      return new LayoutChange.Recluster(
          table.name(), null, resolveColumns(reference.group(1)), reference.group(2).strip());
    }
    return table.foreignKeys().stream().anyMatch(key -> key.name().equals(path))
        ? new LayoutChange.Recluster(table.name(), path, List.of())
        : new LayoutChange.Recluster(table.name(), null, resolveColumns(path));
  }

  private LayoutChange bindFragmentation() {
    LayoutChange.Fragment change = LayoutChange.Fragment.of(table);
    String groups = parameters.get(COLUMN_GROUPS);
    if (groups != null) {
      change =
          change.withColumnGroups(
              splitList(groups, ";").stream().map(this::resolveColumns).toList());
    }
    String columnName = parameters.get(SLICE_COLUMN);
    if (columnName != null) {
      int column = columnName.isBlank() ? TableLayout.UNSLICED : resolveColumn(columnName.strip());
      change =
          change.withSlices(
              column, column == change.sliceColumn() ? change.sliceBounds() : List.of());
    }
    List<String> bounds = splitList(parameters.getOrDefault(SLICE_BOUNDS, ""), ",");
    if (change.sliceColumn() == TableLayout.UNSLICED && !bounds.isEmpty()) {
      throw createError("parameter \"" + SLICE_BOUNDS + "\" needs a \"" + SLICE_COLUMN + "\"");
    }
    int column = change.sliceColumn();
    return parameters.containsKey(SLICE_BOUNDS)
        ? change.withSlices(
            column,
            bounds.stream()
                .map(
                    text ->
                        KeyCodec.encode(
                            TextFormat.parse(
                                text, table.columns().get(column).type(), EvaluationContext.EMPTY)))
                .toList())
        : change;
  }

  private List<Integer> resolveColumns(String names) {
    return splitList(names, ",").stream().map(this::resolveColumn).toList();
  }

  private int resolveColumn(String name) {
    return table.getColumnIndex(
        table.listColumnNames().contains(name) ? name : Identifiers.truncateName(name));
  }

  private static List<String> splitList(String text, String separator) {
    return Arrays.stream(text.split(separator, -1))
        .map(String::strip)
        .filter(item -> !item.isEmpty())
        .toList();
  }

  private static MuroException createError(String message) {
    return new MuroException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
