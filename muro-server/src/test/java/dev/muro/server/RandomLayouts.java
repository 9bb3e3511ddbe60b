package dev.muro.server;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDescriptor;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Gives tables random column groups and slices, with bounds from their own rows. */
record RandomLayouts(MuroNode node, Connection connection, Random random) {
  void fragmentTable(TableDescriptor table) throws SQLException {
    List<String> names =
        table.columns().stream()
            .filter(column -> !column.hidden())
            .map(ColumnDescriptor::name)
            .toList();
    if (names.isEmpty() || !String.join("", names).concat(table.name()).matches("[a-z0-9_]+")) {
      return;
    }
    String groups =
        names.stream()
            .filter(_ -> random.nextInt(4) > 0)
            .map(name -> name + (random.nextBoolean() ? "," : ";"))
            .collect(Collectors.joining());
    String sliceColumn = random.nextInt(3) == 0 ? "" : names.get(random.nextInt(names.size()));
    String bounds =
        sliceColumn.isEmpty()
            ? ""
            : TestCluster.executeSql(
                    connection,
                    "SELECT DISTINCT \"%s\" FROM \"%s\" WHERE \"%1$s\" IS NOT NULL ORDER BY 1 LIMIT 8"
                        .formatted(sliceColumn, table.name()))
                .stream()
                .filter(value -> random.nextBoolean() && value.matches("[\\w.:+-]+( [\\d.:+-]+)?"))
                .collect(Collectors.joining(","));
    String sql =
        "ALTER TABLE \"%s\" SET (column_groups = '%s', slice_column = '%s', slice_bounds = '%s')"
            .formatted(table.name(), groups, sliceColumn, bounds);
    // In a transaction, the same passes run without a job.
    TestCluster.executeSql(
        connection,
        random.nextBoolean() ? new String[] {sql} : new String[] {"BEGIN", sql, "COMMIT"});
  }

  void fragmentRandomTable() throws SQLException {
    List<TableDescriptor> tables = List.copyOf(node.getCatalog().tables().values());
    if (!tables.isEmpty()) {
      fragmentTable(tables.get(random.nextInt(tables.size())));
    }
  }
}
