package dev.muro.cli;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.DumpedPlacement;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.types.Identifiers;
import dev.muro.types.NameString;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The definition of the copy {@code newName} of {@code table}, which a backup's catalog has. */
record RestoredTable(
    Catalog catalog,
    TableDescriptor table,
    NameString newName,
    Optional<DumpedPlacement> placement) {
  List<Integer> listColumnIndexes() {
    return IntStream.range(0, table.columns().size())
        .filter(index -> !table.columns().get(index).hidden())
        .boxed()
        .toList();
  }

  /**
   * Returns the warnings about the placement constraint. Fails if a composite type of the target
   * would change the backup's values.
   */
  @Nullable SQLWarning createTable(Statement statement) throws SQLException {
    statement.execute(formatCreation());
    SQLWarning warnings = statement.getWarnings();
    revokeDefaultGrants(statement);
    String columnGroups = formatColumnGroups();
    if (!columnGroups.isEmpty()) {
      statement.execute(
          "ALTER TABLE %s SET (column_groups = '%s')"
              .formatted(newName.toSql(), columnGroups.replace("'", "''")));
    }
    for (RowType type :
        listColumnIndexes().stream()
            .flatMap(index -> table.columns().get(index).type().streamNestedTypes())
            .filter(type -> type.rowType() != null)
            .map(SqlType::rowType)
            .distinct()
            .toList()) {
      checkFields(statement, type);
    }
    return warnings;
  }

  /** The original may have been hidden from the roles that default privileges name. */
  private void revokeDefaultGrants(Statement statement) throws SQLException {
    List<String> grantees = new ArrayList<>(List.of("PUBLIC"));
    try (ResultSet roles =
        statement.executeQuery(
            "SELECT quote_ident(rolname) FROM pg_roles WHERE rolname <> current_user")) {
      while (roles.next()) {
        grantees.add(roles.getString(1));
      }
    }
    statement.execute("REVOKE ALL ON " + newName.toSql() + " FROM " + String.join(", ", grantees));
  }

  private String formatCreation() {
    List<String> elements = new ArrayList<>();
    for (int index : listColumnIndexes()) {
      ColumnDescriptor column = table.columns().get(index);
      elements.add(
          Identifiers.quoteIfNeeded(column.name())
              + " "
              + formatType(column.type())
              + (column.notNull() ? " NOT NULL" : ""));
    }
    if (listColumnIndexes().containsAll(table.primaryKey())) {
      elements.add(
          table.primaryKey().stream()
              .map(index -> Identifiers.quoteIfNeeded(table.columns().get(index).name()))
              .collect(Collectors.joining(", ", "PRIMARY KEY (", ")")));
    }
    placement.ifPresent(
        constraint ->
            elements.add(
                "CONSTRAINT muro_placement CHECK ('%s'::text IS NOT NULL)"
                    .formatted(constraint.formatText().replace("'", "''"))));
    return "CREATE TABLE " + newName.toSql() + " (" + String.join(", ", elements) + ")";
  }

  /** Omits a domain, since the target's one of that name may round or refuse the values. */
  private String formatType(SqlType type) {
    SqlType base = type.toBaseType();
    return base.getUserTypeName().isEmpty()
        ? base.toString()
        : Schemas.splitName(catalog, base.getUserTypeName()).toSql()
            + (base.kind().isArray() ? "[]" : "");
  }

  /**
   * The limit of a row's size applies to each group. The parameter cannot name a column with a
   * separator or an outer space, which stays in the first group.
   */
  private String formatColumnGroups() {
    return table.layout().columnGroups().stream()
        .skip(1)
        .map(
            group ->
                group.stream()
                    .map(table.columns()::get)
                    .filter(column -> !column.hidden())
                    .map(ColumnDescriptor::name)
                    .filter(name -> name.equals(name.strip()) && name.matches("[^,;]+"))
                    .collect(Collectors.joining(",")))
        .filter(group -> !group.isEmpty())
        .collect(Collectors.joining(";"));
  }

  private void checkFields(Statement statement, RowType type) throws SQLException {
    String name = formatType(type.toSqlType());
    String expectedFields =
        type.fields().stream()
            .map(
                field ->
                    "NULL::%s AS %s"
                        .formatted(
                            formatType(field.type()), Identifiers.quoteIfNeeded(field.name())))
            .collect(Collectors.joining(", "));
    List<String> expected = describeColumns(statement, "SELECT " + expectedFields);
    List<String> actual = describeColumns(statement, "SELECT (NULL::" + name + ").*");
    if (!actual.equals(expected)) {
      throw new SQLException(
          "type %s has the fields %s, but in the backup it has %s"
              .formatted(name, actual, expected));
    }
  }

  private static List<String> describeColumns(Statement statement, String query)
      throws SQLException {
    try (ResultSet result = statement.executeQuery(query)) {
      ResultSetMetaData metadata = result.getMetaData();
      List<String> columns = new ArrayList<>();
      for (int number = 1; number <= metadata.getColumnCount(); number++) {
        columns.add(
            "%s %s(%d,%d)"
                .formatted(
                    metadata.getColumnLabel(number),
                    metadata.getColumnTypeName(number),
                    metadata.getPrecision(number),
                    metadata.getScale(number)));
      }
      return columns;
    }
  }
}
