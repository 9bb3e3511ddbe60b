package dev.muro.cli.recovery;

import static dev.muro.types.Identifiers.quoteIfNeeded;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDescriptor;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the rows of one table that violate its constraints, since the commits that corrected them
 * before a constraint was added can be lost.
 *
 * @param tableSql the table's qualified and quoted name
 */
record ConstraintChecks(
    RecoveryClient client, TableDescriptor table, String tableSql, Consumer<String> findings) {

  /** Plans rely on NOT NULL, so a violated one becomes a check that is not valid. */
  void checkNotNullColumns() throws SQLException, InterruptedException {
    List<String> names =
        IntStream.range(0, table.columns().size())
            .filter(index -> !table.primaryKey().contains(index))
            .mapToObj(table.columns()::get)
            .filter(column -> column.notNull() && !column.hidden())
            .map(ColumnDescriptor::name)
            .toList();
    if (names.isEmpty()) {
      return;
    }
    List<String> nullCounts =
        client.runStatement(
            "SELECT n FROM (SELECT ARRAY[%s] counts FROM %s t) s, pg_catalog.unnest(counts) WITH ORDINALITY u (n, i) ORDER BY i"
                .formatted(
                    names.stream()
                        .map(name -> "count(*) - count(t." + quoteIfNeeded(name) + ")")
                        .collect(Collectors.joining(", ")),
                    tableSql));
    for (int index = 0; index < names.size(); index++) {
      if (!nullCounts.get(index).equals("0")) {
        replaceNotNull(names.get(index), nullCounts.get(index));
      }
    }
  }

  private void replaceNotNull(String columnName, String nullCount)
      throws SQLException, InterruptedException {
    String violation =
        "NOT NULL of %s is violated by %s rows".formatted(describeColumn(columnName), nullCount);
    String alteration =
        "ALTER TABLE %s ALTER COLUMN %s".formatted(tableSql, quoteIfNeeded(columnName));
    try {
      if (queryAttribute("(attidentity <> '')::text", columnName).equals(List.of("true"))) {
        client.runStatement(alteration + " DROP IDENTITY");
        violation += ", so it is no longer an identity column";
      }
      if (queryAttribute("attnotnull::text", columnName).equals(List.of("true"))) {
        client.runStatement(
            "%s DROP NOT NULL, ADD CHECK (%s IS DISTINCT FROM NULL) NOT VALID"
                .formatted(alteration, quoteIfNeeded(columnName)));
      }
      findings.accept(violation + ", and becomes a check that is not valid");
    } catch (SQLException e) {
      if (RecoveryClient.isUnavailable(e)) {
        throw e;
      }
      findings.accept(violation + ", and cannot be dropped: " + e.getMessage());
    }
  }

  List<String> listValidCheckNames() throws SQLException, InterruptedException {
    return client.runQuery(
        "SELECT conname FROM pg_catalog.pg_constraint WHERE conrelid = ?::regclass AND contype = 'c' AND convalidated ORDER BY 1",
        tableSql);
  }

  void checkCondition(String checkName) throws SQLException, InterruptedException {
    for (String condition :
        client.runQuery(
            "SELECT pg_catalog.substr(pg_catalog.pg_get_constraintdef(oid), pg_catalog.length('CHECK ') + 1) FROM pg_catalog.pg_constraint WHERE conrelid = ?::regclass AND conname = ?",
            tableSql,
            checkName)) {
      String count =
          client
              .runQueryAs(
                  queryOwner(),
                  "SELECT count(*) FROM %s WHERE (%s) IS FALSE".formatted(tableSql, condition))
              .getFirst();
      if (!count.equals("0")) {
        findings.accept(
            "check %s of table %s is violated by %s rows"
                .formatted(quoteIfNeeded(checkName), quoteIfNeeded(table.name()), count));
      }
    }
  }

  /** A cast from text checks the domains of the value, of its elements and of its fields. */
  void checkDomains(ColumnDescriptor column) throws SQLException, InterruptedException {
    for (String type :
        queryAttribute("pg_catalog.format_type(atttypid, atttypmod)", column.name())) {
      try {
        client.runQueryAs(
            queryOwner(),
            "SELECT count(t.%s::text::%s) FROM %s t"
                .formatted(quoteIfNeeded(column.name()), type, tableSql));
      } catch (SQLException e) {
        if (!String.valueOf(e.getSQLState()).startsWith("23")) {
          throw e;
        }
        findings.accept(describeColumn(column.name()) + " violates a domain: " + e.getMessage());
      }
    }
  }

  private List<String> queryAttribute(String expression, String columnName)
      throws SQLException, InterruptedException {
    return client.runQuery(
        "SELECT %s FROM pg_catalog.pg_attribute WHERE attrelid = ?::regclass AND attname = ?"
            .formatted(expression),
        tableSql,
        columnName);
  }

  private String queryOwner() throws SQLException, InterruptedException {
    return client
        .runQuery(
            "SELECT pg_catalog.pg_get_userbyid(relowner) FROM pg_catalog.pg_class WHERE oid = ?::regclass",
            tableSql)
        .getFirst();
  }

  private String describeColumn(String name) {
    return "column %s of table %s".formatted(quoteIfNeeded(name), quoteIfNeeded(table.name()));
  }
}
