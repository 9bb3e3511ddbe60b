package dev.muro.cli.recovery;

import static dev.muro.types.Identifiers.quoteIfNeeded;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.InvalidIndexes;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.SuspendedCounter;
import dev.muro.catalog.TableDescriptor;
import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.jobs.JobAbortMarkers;
import dev.muro.schema.store.RecoveredSchema;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Repairs and checks, as a SQL client, what a loss can have left inconsistent. All steps are
 * idempotent.
 */
public final class ConsistencyChecks {
  /** The nodes look for invalid indexes every 5 s, so no rebuild follows so many idle polls. */
  private static final int MAX_IDLE_POLL_COUNT = 15;

  private final RecoveryClient client;
  private final PrintWriter out;
  private int findingCount;

  public ConsistencyChecks(
      ClusterDescription cluster, ClusterDescription.Node node, PrintWriter out) {
    client = new RecoveryClient(cluster, node);
    this.out = out;
  }

  /** Returns the number of printed findings that the operator must repair. */
  public int runChecks(RecoveredSchema schema) throws SQLException, InterruptedException {
    Catalog catalog = schema.decodeCatalog();
    Set<String> affectedNames = schema.listCheckedNames();
    for (SequenceDescriptor sequence : catalog.listObjects(SequenceDescriptor.class)) {
      SequenceDescriptor.Owner owner = sequence.owner();
      if (SuspendedCounter.isSuspended(catalog, sequence) && owner != null) {
        runCheck("sequence " + sequence.name(), () -> raiseSequence(catalog, sequence, owner));
      } else if (owner == null && affectedNames.contains(sequence.name())) {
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
      if (affectedNames.contains(table.name())) {
        checkConstraints(
            new ConstraintChecks(client, table, formatTable(catalog, table), this::reportFinding));
      }
      for (ForeignKey key : table.foreignKeys()) {
        TableDescriptor target = catalog.getTable(key.referencedTableId());
        if (affectedNames.contains(table.name()) || affectedNames.contains(target.name())) {
          runCheck(
              "foreign key " + key.name(), () -> validateForeignKey(catalog, table, key, target));
        }
      }
    }
    schema
        .listRemovalsInLossWindow()
        .forEach(removal -> reportFinding(PlanReport.describeRemoval(removal)));
    if (schema.lacksRestoredBatches()) {
      reportFinding(PlanReport.LOST_BATCHES);
    }
    reportAbortedJobs();
    return findingCount;
  }

  /** Leaves out the jobs that the operator has started again. */
  private void reportAbortedJobs() throws SQLException, InterruptedException {
    client
        .runQuery(
            """
            SELECT kind || ' job ' || job_id || ' (' || name || ')' FROM muro.jobs aborted
            WHERE pg_catalog.strpos(error, ?) > 0 AND NOT EXISTS (
              SELECT 1 FROM muro.jobs later
              WHERE later.kind = aborted.kind AND later.name = aborted.name AND later.job_id > aborted.job_id)
            ORDER BY job_id
            """,
            JobAbortMarkers.ERROR.message())
        .forEach(
            job ->
                reportFinding(
                    job
                        + " is aborted, and may have ended in the loss window; check its tables before you start it again"));
  }

  private void checkConstraints(ConstraintChecks checks) throws SQLException, InterruptedException {
    String suffix = " of table " + quoteIfNeeded(checks.table().name());
    runCheck("NOT NULL" + suffix, checks::checkNotNullColumns);
    runCheck(
        "a check" + suffix,
        () -> {
          for (String name : checks.listValidCheckNames()) {
            runCheck("check " + quoteIfNeeded(name) + suffix, () -> checks.checkCondition(name));
          }
        });
    for (ColumnDescriptor column : checks.table().columns()) {
      if (!column.hidden() && column.type().containsDomain()) {
        runCheck(
            "column " + quoteIfNeeded(column.name()) + suffix, () -> checks.checkDomains(column));
      }
    }
  }

  private void reportFinding(String message) {
    out.println(message);
    findingCount++;
  }

  private interface Check {
    void runStatements() throws SQLException, InterruptedException;
  }

  /**
   * Goes on if a table is lost, or has been changed since the recovery, a sequence belongs to a
   * column that is no number, or a condition raises an error.
   */
  private void runCheck(String subject, Check check) throws SQLException, InterruptedException {
    try {
      check.runStatements();
    } catch (SQLException e) {
      if (RecoveryClient.isUnavailable(e)) {
        throw e;
      }
      reportFinding(subject + " is not checked: " + e.getMessage());
    }
  }

  /** Raises {@code sequence} beyond its owner's column, and all others whose default it is. */
  private void raiseSequence(
      Catalog catalog, SequenceDescriptor sequence, SequenceDescriptor.Owner owner)
      throws SQLException, InterruptedException {
    LongSummaryStatistics usedValues = new LongSummaryStatistics();
    usedValues.accept(sequence.increment() > 0 ? sequence.minValue() : sequence.maxValue());
    for (TableDescriptor table : catalog.tables().values()) {
      for (int index = 0; index < table.columns().size(); index++) {
        ColumnDescriptor column = table.columns().get(index);
        boolean isOwner = table.name().equals(owner.tableName()) && index == owner.columnIndex();
        SequenceUse use = SequenceUse.classifyDefault(catalog, column.defaultValue(), sequence);
        if (!isOwner
            && (column.hidden()
                || Schemas.isTemporary(catalog, table.name())
                || use == SequenceUse.NONE)) {
          continue;
        }
        if (use == SequenceUse.COMPUTED) {
          reportFinding(
              "sequence %s may repeat values that column %s of table %s may have computed from it; call muro.raise_sequence"
                  .formatted(
                      quoteIfNeeded(sequence.name()),
                      quoteIfNeeded(column.name()),
                      quoteIfNeeded(table.name())));
          return;
        }
        String columnText = formatColumn("t", table, index);
        client
            .runQuery(
                "SELECT pg_catalog.%s(%s)::int8 FROM %s t WHERE %s BETWEEN ?::int8 AND ?::int8"
                    .formatted(
                        sequence.increment() > 0 ? "max" : "min",
                        columnText,
                        formatTable(catalog, table),
                        columnText),
                String.valueOf(sequence.minValue()),
                String.valueOf(sequence.maxValue()))
            .forEach(value -> usedValues.accept(Long.parseLong(value)));
      }
    }
    long value = sequence.increment() > 0 ? usedValues.getMax() : usedValues.getMin();
    client.runQuery("CALL muro.raise_sequence(?, ?::int8)", sequence.name(), String.valueOf(value));
    out.printf("sequence %s continues beyond %s%n", quoteIfNeeded(sequence.name()), value);
  }

  private void waitForIndexes() throws SQLException, InterruptedException {
    out.println("rebuilding indexes");
    String query =
        "SELECT c.relname FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid WHERE NOT i.indisvalid";
    for (int idleCount = 0; idleCount < MAX_IDLE_POLL_COUNT; ) {
      Thread.sleep(RecoveryClient.RETRY_INTERVAL);
      boolean allValid = client.runQuery(query).isEmpty();
      boolean isIdle =
          client
              .runQuery(
                  "SELECT 1 FROM muro.rewrites WHERE phase <> 'finished' AND reason LIKE 'rebuild of index %'")
              .isEmpty();
      if (allValid && isIdle) {
        return;
      }
      idleCount = isIdle ? idleCount + 1 : 0;
    }
    client
        .runQuery(query)
        .forEach(
            name ->
                reportFinding(
                    "index " + quoteIfNeeded(name) + " stays invalid; see muro.rewrites"));
  }

  private void validateForeignKey(
      Catalog catalog, TableDescriptor table, ForeignKey key, TableDescriptor target)
      throws SQLException, InterruptedException {
    StringJoiner notNull = new StringJoiner(" AND ");
    StringJoiner matches = new StringJoiner(" AND ");
    for (int index = 0; index < key.columns().size(); index++) {
      String column = formatColumn("c", table, key.columns().get(index));
      notNull.add(column + " IS NOT NULL");
      matches.add(column + " = " + formatColumn("p", target, key.referencedColumns().get(index)));
    }
    String count =
        client
            .runQuery(
                "SELECT count(*) FROM %s c WHERE %s AND NOT EXISTS (SELECT 1 FROM %s p WHERE %s)"
                    .formatted(
                        formatTable(catalog, table),
                        notNull,
                        formatTable(catalog, target),
                        matches))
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

  private static String formatTable(Catalog catalog, TableDescriptor table) {
    return Schemas.splitName(catalog, table.name()).toSql();
  }

  private static String formatColumn(String alias, TableDescriptor table, int columnIndex) {
    return alias + "." + quoteIfNeeded(table.columns().get(columnIndex).name());
  }
}
