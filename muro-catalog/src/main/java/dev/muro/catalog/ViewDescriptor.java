package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view. Each statement that reads it binds {@code sql} again.
 *
 * @param dependencies the names of the tables, views, sequences and types, and the signatures of
 *     the functions, that {@code sql} names
 * @param alteredTables the tables whose names or columns have changed since {@code sql} was written
 * @param truncatesByBytes false if a release up to 0.3.0 has stored {@code sql}; see {@link
 *     LongNames}
 * @param searchPath the path that resolves the names in {@code sql}; null if a release up to 0.4.0
 *     has stored it, for which relations and types in {@code public} precede the built-in ones
 * @param expandsValuesStars whether {@code sql} has a star in a VALUES list that stands for the
 *     fields of a row. Up to protocol version 8, it was the whole row
 */
public record ViewDescriptor(
    String name,
    String sql,
    List<String> columnNames,
    List<SqlType> columnTypes,
    List<String> dependencies,
    @AddedField List<AlteredTable> alteredTables,
    @AddedField boolean truncatesByBytes,
    @AddedField @Nullable String searchPath,
    @AddedField boolean expandsValuesStars) {
  public ViewDescriptor(
      String name,
      String sql,
      List<String> columnNames,
      List<SqlType> columnTypes,
      List<String> dependencies,
      SearchPath searchPath) {
    this(
        name,
        sql,
        columnNames,
        columnTypes,
        dependencies,
        List.of(),
        true,
        searchPath.toString(),
        false);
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

  /** Returns whether {@code sql} names a user's relation {@code originalName}. */
  public boolean namesRelation(String originalName) {
    return alteredTables.stream().anyMatch(table -> table.originalName().equals(originalName))
        || (dependencies.contains(originalName)
            && alteredTables.stream().noneMatch(table -> table.name().equals(originalName)));
  }

  /** Returns {@link TableDescriptor#listColumnNames} of {@code table} as of the view's creation. */
  public List<String> listOriginalColumnNames(TableDescriptor table) {
    return describeTable(table).originalColumnNames();
  }

  /** Returns this view with {@code names} among its dependencies. */
  public ViewDescriptor addDependencies(List<String> names) {
    return new ViewDescriptor(
        name,
        sql,
        columnNames,
        columnTypes,
        Stream.concat(dependencies.stream(), names.stream()).distinct().toList(),
        alteredTables,
        truncatesByBytes,
        searchPath,
        expandsValuesStars);
  }

  /** Returns this view with {@code newSql}, which names the same objects. */
  public ViewDescriptor withText(String newSql, boolean expandsStars) {
    return new ViewDescriptor(
        name,
        newSql,
        columnNames,
        columnTypes,
        dependencies,
        alteredTables,
        truncatesByBytes,
        searchPath,
        expandsStars);
  }

  AlteredTable describeTable(TableDescriptor table) {
    return alteredTables.stream()
        .filter(altered -> altered.name().equals(table.name()))
        .findFirst()
        .orElseGet(() -> new AlteredTable(table.name(), table.name(), table.listColumnNames()));
  }
}
