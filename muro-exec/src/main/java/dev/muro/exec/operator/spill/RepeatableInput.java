package dev.muro.exec.operator.spill;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.TaskContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the batches of an input and keeps them in a spill file, so that they can be read again.
 */
public final class RepeatableInput implements ColumnOperator {
  private final ColumnOperator input;
  private final SpillFile file;
  private final List<TemporaryFile.Extent> pages = new ArrayList<>();
  private @Nullable ColumnBatch storedBatch;
  private boolean hasInputEnded;
  private int nextPageIndex;

  public RepeatableInput(TaskContext context, ColumnOperator input) {
    this.input = input;
    this.file = new SpillFile(context);
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    if (nextPageIndex < pages.size()) {
      storedBatch = file.readBatch(pages.get(nextPageIndex++), storedBatch);
      return storedBatch;
    }
    ColumnBatch batch = hasInputEnded ? null : input.nextColumns();
    hasInputEnded = batch == null;
    if (batch != null) {
      pages.add(file.appendBatch(batch));
      nextPageIndex++;
    }
    return batch;
  }

  /** Stores the rest of the input, and starts again at its first batch. */
  public void rewindRows() {
    while (!hasInputEnded) {
      nextColumns();
    }
    nextPageIndex = 0;
  }

  public boolean hasStoredRows() {
    return nextPageIndex < pages.size();
  }

  public void deleteFile() {
    file.close();
  }
}
