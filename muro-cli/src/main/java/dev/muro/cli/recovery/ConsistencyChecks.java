package dev.muro.cli.recovery;

import static dev.muro.types.Identifiers.quoteIfNeeded;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.InvalidIndexes;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.SuspendedCounter;
import dev.muro.catalog.TableDescriptor;
import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.SqlProbe;
import dev.muro.schema.store.RecoveredSchema;
import dev.muro.types.StoredNames;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Repairs and checks, as a SQL client, what a loss can have left inconsistent. All steps are
 * idempotent.
 */
public final class ConsistencyChecks {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 120;

  /** The nodes look for invalid indexes every 5 s, so no rebuild follows so many idle polls. */
  private static final int MAX_IDLE_POLL_COUNT = 15;

  private final ClusterDescription cluster;
  private final ClusterDescription.Node node;
  private final PrintWriter out;
  private int findingCount;

  public ConsistencyChecks(
      ClusterDescription cluster, ClusterDescription.Node node, PrintWriter out) {
    this.cluster = cluster;
    this.node = node;
    this.out = out;
  }

  /** Returns the number of printed findings that the operator must repair. */
  public int runChecks(RecoveredSchema schema) throws SQLException, InterruptedException {
    Catalog catalog = schema.decodeCatalog();
    Set<String> affectedNames = schema.listAffectedNames();
    for (SequenceDescriptor sequence : catalog.listObjects(SequenceDescriptor.class)) {
      SequenceDescriptor.Owner owner = sequence.owner();
      if (SuspendedCounter.isSuspended(catalog, sequence) && owner != null) {
        runCheck(
            "sequence " + sequence.name(),
            () ->
                raiseSequence(sequence, catalog.getTable(owner.tableName()), owner.columnIndex()));
      } else if (affectedNames.contains(sequence.name())) {
        reportFinding(
            "sequence %s belongs to no column and may repeat values; call muro.raise_sequence"
                .formatted(quoteIfNeeded(sequence.name())));
      }
    }
    if (catalog.tables().values().stream()
        .anyMatch(table -> !InvalidIndexes.listIndexes(table).isEmpty())) {
      waitForIndexes();
    }
    for (TableDescriptor table : catalog.tables().values()) {
      for (ForeignKey key : table.foreignKeys()) {
        TableDescriptor target = catalog.getTable(key.referencedTableId());
        if (affectedNames.contains(table.name()) || affectedNames.contains(target.name())) {
          runCheck("foreign key " + key.name(), () -> validateForeignKey(table, key, target));
        }
      }
    }
    return findingCount;
  }

  private void reportFinding(String message) {
    out.println(message);
    findingCount++;
  }

  private interface Check {
    void runStatements() throws SQLException, InterruptedException;
  }

  /**
   * Goes on if a table is lost, or has been changed since the recovery, or a sequence belongs to a
   * column that is no number.
   */
  private void runCheck(String subject, Check check) throws SQLException, InterruptedException {
    try {
      check.runStatements();
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).matches("XX001|42...")) {
        throw e;
      }
      reportFinding(subject + " is not checked: " + e.getMessage());
    }
  }

  private void raiseSequence(SequenceDescriptor sequence, TableDescriptor table, int columnIndex)
      throws SQLException, InterruptedException {
    String column = formatColumn("t", table, columnIndex);
    for (String value :
        runQuery(
            "SELECT coalesce(pg_catalog.%s(%s)::int8, ?::int8) FROM %s t WHERE %s BETWEEN ?::int8 AND ?::int8"
                .formatted(
                    sequence.increment() > 0 ? "max" : "min", column, formatTable(table), column),
            String.valueOf(sequence.increment() > 0 ? sequence.minValue() : sequence.maxValue()),
            String.valueOf(sequence.minValue()),
            String.valueOf(sequence.maxValue()))) {
      runQuery("CALL muro.raise_sequence(?, ?::int8)", sequence.name(), value);
      out.printf("sequence %s continues beyond %s%n", quoteIfNeeded(sequence.name()), value);
    }
  }

  private void waitForIndexes() throws SQLException, InterruptedException {
    out.println("rebuilding indexes");
    String query =
        "SELECT c.relname FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid WHERE NOT i.indisvalid";
    for (int idleCount = 0; idleCount < MAX_IDLE_POLL_COUNT; ) {
      Thread.sleep(RETRY_INTERVAL);
      boolean allValid = runQuery(query).isEmpty();
      boolean isIdle =
          runQuery(
                  "SELECT 1 FROM muro.rewrites WHERE phase <> 'finished' AND reason LIKE 'rebuild of index %'")
              .isEmpty();
      if (allValid && isIdle) {
        return;
      }
      idleCount = isIdle ? idleCount + 1 : 0;
    }
    runQuery(query)
        .forEach(
            name ->
                reportFinding(
                    "index " + quoteIfNeeded(name) + " stays invalid; see muro.rewrites"));
  }

  private void validateForeignKey(TableDescriptor table, ForeignKey key, TableDescriptor target)
      throws SQLException, InterruptedException {
    StringJoiner notNull = new StringJoiner(" AND ");
    StringJoiner matches = new StringJoiner(" AND ");
    for (int index = 0; index < key.columns().size(); index++) {
      String column = formatColumn("c", table, key.columns().get(index));
      notNull.add(column + " IS NOT NULL");
      matches.add(column + " = " + formatColumn("p", target, key.referencedColumns().get(index)));
    }
    String count =
        runQuery(
                "SELECT count(*) FROM %s c WHERE %s AND NOT EXISTS (SELECT 1 FROM %s p WHERE %s)"
                    .formatted(formatTable(table), notNull, formatTable(target), matches))
            .getFirst();
    String subject =
        "foreign key %s of table %s"
            .formatted(quoteIfNeeded(key.name()), quoteIfNeeded(table.name()));
    if (count.equals("0")) {
      out.println(subject + " holds");
    } else {
      reportFinding(subject + " is violated by " + count + " rows");
    }
  }

  private static String formatTable(TableDescriptor table) {
    return StoredNames.split(table.name(), _ -> true).toSql();
  }

  private static String formatColumn(String alias, TableDescriptor table, int columnIndex) {
    return alias + "." + quoteIfNeeded(table.columns().get(columnIndex).name());
  }

  /**
   * Returns the first column without its nulls. It retries while the node or a group is
   * unavailable.
   */
  private List<String> runQuery(String sql, String... parameters)
      throws SQLException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try (Connection connection = SqlProbe.openConnection(cluster, node, Duration.ZERO);
          PreparedStatement statement = connection.prepareStatement(sql)) {
        for (int index = 0; index < parameters.length; index++) {
          statement.setString(index + 1, parameters[index]);
        }
        List<String> values = new ArrayList<>();
        if (statement.execute()) {
          for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
            Optional.ofNullable(rows.getString(1)).ifPresent(values::add);
          }
        }
        return values;
      } catch (SQLException e) {
        if (attempt == MAX_ATTEMPT_COUNT
            || !String.valueOf(e.getSQLState()).matches("57P03|40...|08...")) {
          throw e;
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }
}
