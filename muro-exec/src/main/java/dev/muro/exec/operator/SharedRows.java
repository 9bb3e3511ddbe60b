package dev.muro.exec.operator;

import static java.util.Objects.requireNonNull;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryReservation;
import dev.muro.exec.operator.spill.SpillFile;
import dev.muro.exec.operator.spill.TemporaryFile;
import dev.muro.exec.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link PlanNode.With}. The scan that is furthest ahead computes them; they spill if
 * memory runs out.
 */
public final class SharedRows {
  /** A slow client can hold rows that were read ahead for long, so they spill early. */
  private static final long MAX_READ_AHEAD_HEAP_BYTES = 8 << 20;

  private final TaskContext context;
  private final List<Supplier<List<@Nullable Object[]>>> batches = new ArrayList<>();
  private final MemoryReservation memory;
  private final OperatorFactory definition;
  private @Nullable Operator source;
  private boolean isComplete;
  private @Nullable SpillFile file;
  private long heapBytes;
  private long maxHeapBytes = Long.MAX_VALUE;

  private SharedRows(TaskContext context, OperatorFactory definition) {
    this.context = context;
    this.definition = definition;
    this.memory = new MemoryReservation(context.memory());
  }

  static OperatorFactory compileWith(
      PlanNode.With node, OperatorFactory definition, OperatorFactory body) {
    return context -> body.createOperator(bindRows(context, node.parameterIndex(), definition));
  }

  /**
   * Returns a context in which the scans of {@code parameterIndex} read the rows of {@code
   * definition}.
   */
  public static TaskContext bindRows(
      TaskContext context, int parameterIndex, OperatorFactory definition) {
    return context.withEvaluation(
        context.evaluation().bindParameter(parameterIndex, new SharedRows(context, definition)));
  }

  static OperatorFactory compileScan(PlanNode.SharedScan node) {
    int[] columns = Rows.toIntArray(node.columns());
    return context ->
        ((SharedRows) requireNonNull(context.evaluation().getParameter(node.parameterIndex())))
            .openScan(columns);
  }

  /** Returns an operator that reads {@code source} to its end before it outputs a row. */
  static OperatorFactory compileReadAhead(OperatorFactory source) {
    return context -> {
      SharedRows rows = new SharedRows(context, source);
      rows.maxHeapBytes = MAX_READ_AHEAD_HEAP_BYTES;
      Operator scan = rows.openScan(null);
      return () -> {
        while (!rows.isComplete) {
          rows.storeNextBatch();
        }
        return scan.nextBatch();
      };
    };
  }

  /** Opens a scan of {@code columns}, or of all if that is null. */
  private Operator openScan(int @Nullable [] columns) {
    return new Operator() {
      private int batchIndex;

      @Override
      public @Nullable RowBatch nextBatch() {
        context.checkpoint();
        while (batchIndex == batches.size()) {
          if (isComplete) {
            return null;
          }
          storeNextBatch();
        }
        RowBatch output = new RowBatch();
        batches
            .get(batchIndex++)
            .get()
            .forEach(row -> output.add(columns == null ? row : Rows.selectColumns(row, columns)));
        return output;
      }
    };
  }

  private void storeNextBatch() {
    source = source == null ? definition.createOperator(context) : source;
    RowBatch batch = source.nextBatch();
    isComplete = batch == null;
    if (batch == null || batch.isEmpty()) {
      return;
    }
    long batchBytes = batch.getRows().stream().mapToLong(MemoryAccount::estimateRowBytes).sum();
    if (file == null
        && heapBytes + batchBytes <= maxHeapBytes
        && memory.tryResize(heapBytes + batchBytes)) {
      heapBytes += batchBytes;
      batches.add(batch::getRows);
      return;
    }
    SpillFile spillFile = file == null ? new SpillFile(context) : file;
    file = spillFile;
    ColumnBatch columns = new ColumnBatch(batch.get(0).length);
    batch.forEach(columns::appendRow);
    TemporaryFile.Extent page = spillFile.appendBatch(columns);
    batches.add(() -> spillFile.readBatch(page, null).toRows());
  }
}
