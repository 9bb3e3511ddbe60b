package dev.muro.exec;

import dev.muro.catalog.TableDescriptor;
import dev.muro.exec.operator.MemoryAccount;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.RowSpool;
import dev.muro.exec.operator.TaskContext;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.TableWriter;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the rows of a plan to a table as an INSERT, UPDATE or DELETE. Thread-safe. */
public final class RowModifier {
  /** The rows that are written at once. Their checks share round trips. */
  private static final long GROUP_HEAP_BYTES = 2 << 20;

  private static final long STORAGE_KEY_HEAP_BYTES = 96;

  private enum Kind {
    INSERT,
    UPDATE,
    DELETE
  }

  private final Kind kind;
  private final TableDescriptor table;
  private final int[] assignedColumns;
  private final RowProjector assignedValues;
  private final RowProjector returning;
  private final boolean mayRepeatRows;
  private final @Nullable BitSet loadedColumns;

  private RowModifier(
      Kind kind,
      TableDescriptor table,
      List<BoundStatement.Assignment> assignments,
      List<Expression> returning,
      boolean mayRepeatRows,
      @Nullable BitSet loadedColumns) {
    this.loadedColumns = loadedColumns;
    this.kind = kind;
    this.table = table;
    this.assignedColumns =
        assignments.stream().mapToInt(BoundStatement.Assignment::columnIndex).toArray();
    this.assignedValues =
        new RowProjector(assignments.stream().map(BoundStatement.Assignment::value).toList());
    this.returning = new RowProjector(returning);
    this.mayRepeatRows = mayRepeatRows;
  }

  /** Compiles {@code insert}. */
  public static RowModifier of(BoundStatement.Insert insert) {
    return new RowModifier(Kind.INSERT, insert.table(), List.of(), insert.returning(), false, null);
  }

  /** Compiles {@code update}, whose source has only {@code loadedColumns} unless that is null. */
  public static RowModifier of(BoundStatement.Update update, @Nullable BitSet loadedColumns) {
    return new RowModifier(
        Kind.UPDATE,
        update.table(),
        update.assignments(),
        update.returning(),
        update.mayRepeatRows(),
        loadedColumns);
  }

  /** Compiles {@code delete}. */
  public static RowModifier of(BoundStatement.Delete delete) {
    return new RowModifier(
        Kind.DELETE, delete.table(), List.of(), delete.returning(), delete.mayRepeatRows(), null);
  }

  public boolean isInsert() {
    return kind == Kind.INSERT;
  }

  /** Returns the EXPLAIN line, such as {@code Update accounts}. */
  public String getDescription() {
    return kind.name().charAt(0)
        + kind.name().substring(1).toLowerCase(Locale.ROOT)
        + " "
        + table.name();
  }

  /** Writes all rows of {@code source} and returns the rows of RETURNING. */
  public ResultCursor modifyRows(Operator source, TaskContext context, TableWriter writer) {
    // The source is read to its end first, so that it never reads the statement's own writes.
    RowSpool spool = readSource(source, context);
    List<@Nullable Object[]> returnedRows = new ArrayList<>();
    long rowCount = 0;
    for (var rows = spool.takeGroup(); rows != null; rows = spool.takeGroup()) {
      context.host().checkCancellation();
      rowCount += rows.size();
      List<@Nullable Object[]> resultRows = writeRows(rows, context.evaluation(), writer);
      if (returning.getWidth() > 0) {
        resultRows.forEach(
            row ->
                returnedRows.add(
                    accountRow(returning.project(row, context.evaluation()), context)));
      }
    }
    return ResultCursor.ofRows(returnedRows, rowCount, context.memory()::close);
  }

  /** Returns the rows that RETURNING reads. */
  private List<@Nullable Object[]> writeRows(
      List<@Nullable Object[]> sourceRows, EvaluationContext evaluation, TableWriter writer) {
    List<@Nullable Object[]> resultRows = sourceRows;
    switch (kind) {
      case INSERT -> writer.insertRows(table, toTableRows(sourceRows));
      case UPDATE -> {
        resultRows = new ArrayList<>(sourceRows.size());
        for (@Nullable Object[] row : sourceRows) {
          resultRows.add(assignValues(row, evaluation));
        }
        writer.updateRows(table, toTableRows(sourceRows), toTableRows(resultRows), loadedColumns);
      }
      case DELETE -> writer.deleteRows(table, toTableRows(sourceRows));
    }
    return resultRows;
  }

  private RowSpool readSource(Operator source, TaskContext context) {
    // A row of a self-referencing table may depend on a later one, so all form one group.
    RowSpool rows =
        new RowSpool(context, table.isSelfReferencing() ? Long.MAX_VALUE : GROUP_HEAP_BYTES);
    Set<@Nullable Object> storageKeys = new HashSet<>();
    for (RowBatch batch = source.nextBatch(); batch != null; batch = source.nextBatch()) {
      for (@Nullable Object[] row : batch) {
        if (!mayRepeatRows || storageKeys.add(row[table.columns().size()])) {
          context.memory().allocate(mayRepeatRows ? STORAGE_KEY_HEAP_BYTES : 0);
          rows.addRow(row);
        }
      }
    }
    return rows;
  }

  private static @Nullable Object[] accountRow(@Nullable Object[] row, TaskContext context) {
    context.memory().allocate(MemoryAccount.estimateRowBytes(row));
    return row;
  }

  private @Nullable Object[] assignValues(@Nullable Object[] row, EvaluationContext evaluation) {
    @Nullable Object[] values = assignedValues.project(row, evaluation);
    @Nullable Object[] updated = row.clone();
    for (int index = 0; index < assignedColumns.length; index++) {
      updated[assignedColumns[index]] = values[index];
    }
    return updated;
  }

  private List<@Nullable Object[]> toTableRows(List<@Nullable Object[]> rows) {
    List<@Nullable Object[]> tableRows = new ArrayList<>(rows.size());
    rows.forEach(row -> tableRows.add(Arrays.copyOf(row, table.columns().size() + 1)));
    return tableRows;
  }
}
