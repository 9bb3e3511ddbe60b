package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.types.SqlType;
import java.util.List;

/**
 * A view. Each statement that reads it binds {@code sql} again.
 *
 * @param dependencies the names of the tables, views and sequences, and the signatures of the
 *     functions, that {@code sql} names
 * @param alteredTables the tables whose names or columns have changed since {@code sql} was written
 * @param truncatesByBytes false if a release up to 0.3.0 has stored {@code sql}; see {@link
 *     LongNames}
 */
public record ViewDescriptor(
    String name,
    String sql,
    List<String> columnNames,
    List<SqlType> columnTypes,
    List<String> dependencies,
    @AddedField List<AlteredTable> alteredTables,
    @AddedField boolean truncatesByBytes) {
  public ViewDescriptor(
      String name,
      String sql,
      List<String> columnNames,
      List<SqlType> columnTypes,
      List<String> dependencies,
      List<AlteredTable> alteredTables) {
    this(name, sql, columnNames, columnTypes, dependencies, alteredTables, true);
  }

  /**
   * The table {@code name} as the text of a view knows it, with {@link
   * TableDescriptor#listColumnNames}.
   */
  public record AlteredTable(String name, String originalName, List<String> originalColumnNames) {}

  /** Returns the present name of the relation that {@code sql} calls {@code originalName}. */
  public String resolveName(String originalName) {
    return alteredTables.stream()
        .filter(table -> table.originalName().equals(originalName))
        .map(AlteredTable::name)
        .findFirst()
        .orElse(originalName);
  }

  /** Returns {@link TableDescriptor#listColumnNames} of {@code table} as of the view's creation. */
  public List<String> listOriginalColumnNames(TableDescriptor table) {
    return describeTable(table).originalColumnNames();
  }

  AlteredTable describeTable(TableDescriptor table) {
    return alteredTables.stream()
        .filter(altered -> altered.name().equals(table.name()))
        .findFirst()
        .orElseGet(() -> new AlteredTable(table.name(), table.name(), table.listColumnNames()));
  }
}
