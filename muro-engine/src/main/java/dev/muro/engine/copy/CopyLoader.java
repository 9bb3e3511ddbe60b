package dev.muro.engine.copy;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.write.TableWriter;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Inserts the rows of COPY FROM in batches, so that a batch's checks share their round trips. */
public final class CopyLoader implements CopySink {
  private static final long BATCH_HEAP_BYTES = 4 << 20;

  /** The size of a batch while memory is short. */
  private static final long MIN_BATCH_HEAP_BYTES = 128 << 10;

  private final BoundStatement.CopyFrom copy;
  private final TableDescriptor table;
  private final TableWriter writer;
  private final UnaryOperator<MuroException> errorTranslator;
  private final CopyDefaults defaults;

  /** Reports the first violated foreign key, after all other constraints of all rows. */
  private final Runnable finalCheck;

  private final List<@Nullable Object[]> batch = new ArrayList<>();
  private final LedgerAccount memory;
  private long batchHeapBytes;

  /** The lines of the last rows of {@link #batch}, which still lack defaults or checks. */
  private final Deque<Long> pendingLineNumbers = new ArrayDeque<>();

  /** Asked once, before the first batch is written. */
  private @Nullable LoadPlanner planner;

  private Consumer<List<@Nullable Object[]>> batchWriter;

  /** Chooses how a COPY stores its rows. */
  @FunctionalInterface
  public interface LoadPlanner {
    /**
     * Returns the writer of all batches, or null to keep that of the statement. Unless {@code
     * firstBatch} {@code isFull}, it has all rows.
     */
    @Nullable Consumer<List<@Nullable Object[]>> planLoad(
        List<@Nullable Object[]> firstBatch, boolean isFull);
  }

  public CopyLoader(
      BoundStatement.CopyFrom copy,
      TableWriter writer,
      EvaluationContext evaluation,
      LedgerAccount memory,
      LoadPlanner planner,
      Runnable finalCheck,
      UnaryOperator<MuroException> errorTranslator) {
    this.planner = planner;
    this.batchWriter = rows -> writer.insertCheckedRows(copy.table(), rows);
    this.copy = copy;
    this.memory = memory;
    this.table = copy.table();
    this.writer = writer;
    this.errorTranslator = errorTranslator;
    this.defaults = new CopyDefaults(copy.defaults(), evaluation);
    this.finalCheck = finalCheck;
  }

  @Override
  public List<ResultColumn> getColumns() {
    return listColumns(copy);
  }

  static List<ResultColumn> listColumns(BoundStatement.CopyFrom copy) {
    return copy.columnIndexes().stream()
        .map(copy.table().columns()::get)
        .map((ColumnDescriptor column) -> new ResultColumn(column.name(), column.type()))
        .toList();
  }

  @Override
  public void addRow(@Nullable Object[] values, long lineNumber) {
    @Nullable Object[] row = new Object[table.columns().size() + 1];
    for (int index = 0; index < values.length; index++) {
      row[copy.columnIndexes().get(index)] = values[index];
    }
    batch.add(row);
    pendingLineNumbers.addLast(lineNumber);
    defaults.fillColumns(row, false);
    if (!defaults.usesSequences()) {
      completeRows();
    }
    for (Object value : row) {
      batchHeapBytes += Long.BYTES + Values.estimateHeapBytes(value);
    }
    // The writer holds as much again, in encoded entries.
    boolean isFull =
        batchHeapBytes >= BATCH_HEAP_BYTES
            || (batchHeapBytes >= MIN_BATCH_HEAP_BYTES && !memory.tryGrowTo(2 * batchHeapBytes));
    if (isFull) {
      planLoad(/* isFull= */ true);
      writeBatch();
    } else {
      memory.growTo(2 * batchHeapBytes);
    }
  }

  private void planLoad(boolean isFull) {
    if (planner != null) {
      batchWriter = Objects.requireNonNullElse(planner.planLoad(batch, isFull), batchWriter);
      planner = null;
    }
  }

  @Override
  public void checkPendingRows() {
    if (!pendingLineNumbers.isEmpty()) {
      Runnable returnAction =
          defaults.prefetchValues(
              batch.subList(batch.size() - pendingLineNumbers.size(), batch.size()));
      try {
        completeRows();
      } finally {
        returnAction.run();
      }
    }
  }

  @Override
  public OptionalLong findFailedLineNumber() {
    return pendingLineNumbers.stream().mapToLong(Long::longValue).findFirst();
  }

  private void completeRows() {
    for (; !pendingLineNumbers.isEmpty(); pendingLineNumbers.removeFirst()) {
      @Nullable Object[] row = batch.get(batch.size() - pendingLineNumbers.size());
      try {
        defaults.fillColumns(row, true);
        writer.checkRow(table, row);
      } catch (MuroException e) {
        throw errorTranslator.apply(e);
      }
    }
  }

  @Override
  public void finish() {
    planLoad(/* isFull= */ false);
    writeBatch();
    try {
      finalCheck.run();
    } catch (MuroException e) {
      throw errorTranslator.apply(e);
    }
  }

  private void writeBatch() {
    checkPendingRows();
    try {
      // A postponed check can keep the list.
      batchWriter.accept(new ArrayList<>(batch));
    } catch (MuroException e) {
      throw errorTranslator.apply(e);
    }
    batch.clear();
    batchHeapBytes = 0;
  }
}
