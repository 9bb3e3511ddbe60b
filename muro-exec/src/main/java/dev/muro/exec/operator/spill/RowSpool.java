package dev.muro.exec.operator.spill;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds rows until all are known, in memory up to one group of them and then in a spill file. */
public final class RowSpool {
  private final TaskContext context;
  private final long groupBytes;
  private @Nullable SpillFile file;
  private @Nullable ColumnOperator spilledRows;
  private int spilledGroupCount;
  private List<@Nullable Object[]> rows = new ArrayList<>();
  private long rowBytes;

  /** Creates a spool whose groups take about {@code groupBytes} of heap. */
  public RowSpool(TaskContext context, long groupBytes) {
    this.context = context;
    this.groupBytes = groupBytes;
  }

  public void addRow(@Nullable Object[] row) {
    if (rowBytes >= groupBytes) {
      spillGroup();
    }
    long byteCount = MemoryAccount.estimateRowBytes(row);
    // The consumer of a group holds about twice as much again, in new rows and encoded entries.
    context.memory().allocate(3 * byteCount);
    rowBytes += byteCount;
    rows.add(row);
  }

  /** Returns the next group of rows in the order of their addition, or null after the last. */
  public @Nullable List<@Nullable Object[]> takeGroup() {
    if (file != null && spilledGroupCount > 0) {
      spilledGroupCount--;
      context.memory().allocate(spilledRows == null ? 3 * groupBytes : 0);
      spilledRows = spilledRows == null ? file.readStream(0) : spilledRows;
      return requireNonNull(spilledRows.nextColumns()).toRows();
    }
    List<@Nullable Object[]> last = rows;
    rows = List.of();
    return last.isEmpty() ? null : last;
  }

  /** Reserves the memory for {@link #appendRemainingGroups}, or fails without an effect. */
  public void reserveRemainingGroups() {
    long spilledBytes = spilledGroupCount * groupBytes;
    try {
      context.memory().allocate(3 * spilledBytes);
    } catch (MuroException shortage) {
      context.memory().free(3 * spilledBytes);
      throw shortage;
    }
    rowBytes += spilledBytes;
  }

  /** Takes all remaining groups, and returns their rows after those of {@code group}. */
  public List<@Nullable Object[]> appendRemainingGroups(List<@Nullable Object[]> group) {
    List<@Nullable Object[]> merged = new ArrayList<>(group);
    for (var next = takeGroup(); next != null; next = takeGroup()) {
      merged.addAll(next);
    }
    return merged;
  }

  /** Passes each group to {@code visitor}, and then moves its rows to {@code target}. */
  public void moveGroups(RowSpool target, Consumer<List<@Nullable Object[]>> visitor) {
    for (var group = takeGroup(); group != null; group = takeGroup()) {
      visitor.accept(group);
      if (rows.isEmpty()) {
        reset();
      }
      group.forEach(target::addRow);
    }
    reset();
  }

  /** Returns the remaining rows. The iterator takes one group at a time. */
  public Iterator<@Nullable Object[]> drainRows() {
    return Stream.generate(() -> Optional.ofNullable(takeGroup()))
        .takeWhile(Optional::isPresent)
        .flatMap(group -> group.orElseThrow().stream())
        .iterator();
  }

  /** Returns an empty spool with the same group size. */
  public RowSpool createEmptyCopy() {
    return new RowSpool(context, groupBytes);
  }

  public boolean isEmpty() {
    return rows.isEmpty();
  }

  /** Releases the memory of the groups, which must all have been taken, and accepts new rows. */
  public void reset() {
    context.memory().free(3 * rowBytes + (spilledRows == null ? 0 : 3 * groupBytes));
    file = null;
    spilledRows = null;
    rows = new ArrayList<>();
    rowBytes = 0;
  }

  private void spillGroup() {
    ColumnBatch batch = new ColumnBatch(rows.getFirst().length);
    rows.forEach(batch::appendRow);
    file = file == null ? new SpillFile(context) : file;
    file.writeBatch(0, batch);
    spilledGroupCount++;
    rows.clear();
    context.memory().free(3 * rowBytes);
    rowBytes = 0;
  }
}
