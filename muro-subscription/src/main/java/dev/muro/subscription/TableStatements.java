package dev.muro.subscription;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.postgres.Definitions;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.SearchPath;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes the rows of one target table, with a statement for many rows. A change whose row is
 * absent fails with P0002, since the tables have then diverged.
 */
final class TableStatements {
  private final TargetSession session;
  private final TargetTable target;
  private final SourceChange.Relation relation;
  private final boolean toleratesAbsentRows;

  /** By source column. A cast to it neither truncates nor rounds, so the assignment decides. */
  private final List<String> typeNames;

  private final List<Integer> allColumns;

  /** The source columns that identify a row. Empty if only all of them do, but not uniquely. */
  private final List<Integer> keyColumns;

  /** With {@code followsActions}, a foreign key's action may already have made a change. */
  TableStatements(
      TargetSession session,
      TargetTable target,
      SourceChange.Relation relation,
      boolean followsActions) {
    this.session = session;
    this.target = target;
    this.relation = relation;
    toleratesAbsentRows = followsActions && target.hasReferentialActions();
    TableDescriptor table = target.table();
    Definitions definitions = new Definitions(target.catalog(), new SearchPath(List.of()));
    typeNames =
        relation.columnNames().stream()
            .map(name -> table.columns().get(target.resolveColumn(name)).type().withoutModifiers())
            .map(definitions::formatType)
            .toList();
    allColumns = IntStream.range(0, typeNames.size()).boxed().toList();
    List<Integer> primaryKey =
        table.primaryKey().stream()
            .map(column -> relation.columnNames().indexOf(table.listColumnNames().get(column)))
            .toList();
    if (relation.hasFullIdentity()) {
      keyColumns = primaryKey.contains(-1) ? List.of() : primaryKey;
    } else {
      keyColumns = relation.identityColumns();
    }
  }

  TargetTable getTarget() {
    return target;
  }

  List<Integer> getKeyColumns() {
    return keyColumns;
  }

  void insertRows(List<SourceChange.Row> rows) {
    if (!rows.isEmpty()) {
      session.executeStatement(
          "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s"
              .formatted(
                  target.name().toSql(),
                  joinColumns(allColumns, ", ", this::formatName),
                  joinColumns(allColumns, ", ", column -> formatValue("new", column)),
                  formatInput(List.of(), allColumns)),
          transposeRows(rows, allColumns));
    }
  }

  /** Updates the rows that have the keys of {@code rows}. */
  void updateRows(List<SourceChange.Row> rows) {
    Map<BitSet, List<SourceChange.Row>> rowsByOmission = new LinkedHashMap<>();
    rows.forEach(
        row ->
            rowsByOmission.computeIfAbsent(row.omittedColumns(), _ -> new ArrayList<>()).add(row));
    rowsByOmission.values().forEach(similar -> replaceRows(similar, similar, keyColumns));
  }

  /** Updates one row, whose key changes or which has none. */
  void replaceRow(SourceChange.Row before, SourceChange.Row after) {
    if (keyColumns.isEmpty() && countMatches(before) > 1) {
      deleteRows(List.of(before));
      insertRows(List.of(after));
      return;
    }
    replaceRows(
        List.of(before),
        List.of(after),
        allColumns.stream()
            .filter(relation.identityColumns()::contains)
            .filter(
                column -> Objects.equals(before.values().get(column), after.values().get(column)))
            .toList());
  }

  private void replaceRows(
      List<SourceChange.Row> before, List<SourceChange.Row> after, List<Integer> unchangedColumns) {
    List<Integer> sentColumns =
        allColumns.stream()
            .filter(
                column ->
                    !after.getFirst().omittedColumns().get(column)
                        && !unchangedColumns.contains(column))
            .toList();
    // No UPDATE can assign such a column, so a changed value must fail.
    Map<Boolean, List<Integer>> byAssignability =
        sentColumns.stream()
            .collect(Collectors.partitioningBy(column -> !isAlwaysGenerated(column)));
    List<Integer> assignedColumns = requireNonNull(byAssignability.get(true));
    String condition =
        formatMatch()
            + joinColumns(
                requireNonNull(byAssignability.get(false)),
                "",
                column -> " AND t." + formatName(column) + " = " + formatValue("new", column));
    String input = formatInput(listMatchedColumns(), sentColumns);
    List<List<@Nullable String>> parameters = transposeRows(before, listMatchedColumns());
    parameters.addAll(transposeRows(after, sentColumns));
    checkRowCount(
        assignedColumns.size() < sentColumns.size()
            ? "update without changing a GENERATED ALWAYS column"
            : "update",
        before,
        session.executeStatement(
            assignedColumns.isEmpty()
                ? "SELECT FROM %s t, %s WHERE %s".formatted(target.name().toSql(), input, condition)
                : "UPDATE %s t SET %s FROM %s WHERE %s"
                    .formatted(
                        target.name().toSql(),
                        joinColumns(
                            assignedColumns,
                            ", ",
                            column -> formatName(column) + " = " + formatValue("new", column)),
                        input,
                        condition),
            parameters));
  }

  /**
   * Deletes {@code rows}. Without key columns it takes one row, and keeps that one's duplicates.
   */
  void deleteRows(List<SourceChange.Row> rows) {
    if (rows.isEmpty()) {
      return;
    }
    String deletion =
        "DELETE FROM %s t USING %s WHERE %s"
            .formatted(
                target.name().toSql(), formatInput(listMatchedColumns(), List.of()), formatMatch());
    List<List<@Nullable String>> parameters = transposeRows(rows, listMatchedColumns());
    if (keyColumns.isEmpty() && countMatches(rows.getFirst()) > 1) {
      session.executeStatement(
          "WITH deleted AS (%s RETURNING t.*) INSERT INTO %s OVERRIDING SYSTEM VALUE SELECT * FROM deleted OFFSET 1"
              .formatted(deletion, target.name().toSql()),
          parameters);
    } else {
      checkRowCount("delete", rows, session.executeStatement(deletion, parameters));
    }
  }

  private long countMatches(SourceChange.Row row) {
    return session.executeStatement(
        "SELECT FROM %s t, %s WHERE %s LIMIT 2"
            .formatted(target.name().toSql(), formatInput(allColumns, List.of()), formatMatch()),
        transposeRows(List.of(row), allColumns));
  }

  private void checkRowCount(String verb, List<SourceChange.Row> rows, long rowCount) {
    if (rowCount != rows.size() && !(toleratesAbsentRows && rowCount == 0)) {
      throw new MuroException(
          SqlState.NO_DATA_FOUND,
          "table %s has %d rows with (%s) = %s to %s"
              .formatted(
                  target.name(),
                  rowCount,
                  joinColumns(listMatchedColumns(), ", ", relation.columnNames()::get),
                  rows.getFirst().selectValues(listMatchedColumns()).stream()
                      .map(String::valueOf)
                      .collect(Collectors.joining(", ", "(", ")")),
                  verb));
    }
  }

  private boolean isAlwaysGenerated(int column) {
    return target
            .catalog()
            .getIdentity(
                target.table().name(), target.resolveColumn(relation.columnNames().get(column)))
        == SequenceDescriptor.Identity.ALWAYS;
  }

  private List<Integer> listMatchedColumns() {
    return keyColumns.isEmpty() ? allColumns : keyColumns;
  }

  /** Without a key it compares text, since some types have no equality. */
  private String formatMatch() {
    String comparison =
        keyColumns.isEmpty() ? "t.%s::text IS NOT DISTINCT FROM %s::text" : "t.%s = %s";
    return joinColumns(
        listMatchedColumns(),
        " AND ",
        column -> comparison.formatted(formatName(column), formatValue("old", column)));
  }

  /**
   * Returns the FROM item for parameters that have {@code oldColumns} and then {@code newColumns}.
   */
  private static String formatInput(List<Integer> oldColumns, List<Integer> newColumns) {
    return "unnest(%s) input (%s)"
        .formatted(
            IntStream.rangeClosed(1, oldColumns.size() + newColumns.size())
                .mapToObj(number -> "$" + number)
                .collect(Collectors.joining(", ")),
            Stream.concat(
                    oldColumns.stream().map(column -> "old" + column),
                    newColumns.stream().map(column -> "new" + column))
                .collect(Collectors.joining(", ")));
  }

  private String formatName(int column) {
    return SourceConnection.quoteIdentifier(relation.columnNames().get(column));
  }

  private String formatValue(String prefix, int column) {
    return "input." + prefix + column + "::" + typeNames.get(column);
  }

  private static String joinColumns(
      List<Integer> columns, String separator, Function<Integer, String> formatter) {
    return columns.stream().map(formatter).collect(Collectors.joining(separator));
  }

  private static List<List<@Nullable String>> transposeRows(
      List<SourceChange.Row> rows, List<Integer> columns) {
    List<List<@Nullable String>> result = new ArrayList<>();
    for (int column : columns) {
      List<@Nullable String> values = new ArrayList<>(rows.size());
      rows.forEach(row -> values.add(row.values().get(column)));
      result.add(values);
    }
    return result;
  }
}
