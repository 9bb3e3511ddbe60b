package dev.muro.exec.modify;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.spill.SpillFile;
import dev.muro.exec.operator.spill.TemporaryFile;
import dev.muro.table.write.PostponedChecks;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stores the rows of postponed checks in a temporary file, which ends with its task's memory. */
public final class PostponedRowSpiller implements PostponedChecks.RowSpiller {
  /** The first rows stay in the heap, since most statements postpone only a few. */
  private static final long MAX_HEAP_BYTES = 256 << 10;

  private final TaskContext context;
  private @Nullable SpillFile file;
  private long totalBytes;

  public PostponedRowSpiller(TaskContext context) {
    this.context = context;
  }

  @Override
  public @Nullable Supplier<List<@Nullable Object[]>> trySpillRows(List<@Nullable Object[]> rows) {
    totalBytes += rows.stream().mapToLong(MemoryAccount::estimateRowBytes).sum();
    if (rows.isEmpty() || totalBytes <= MAX_HEAP_BYTES) {
      return null;
    }

    SpillFile target = file == null ? new SpillFile(context) : file;
    file = target;
    ColumnBatch batch = new ColumnBatch(rows.getFirst().length);
    rows.forEach(batch::appendRow);
    TemporaryFile.Extent page = target.appendBatch(batch);
    return () -> target.readBatch(page, null).toRows();
  }
}
