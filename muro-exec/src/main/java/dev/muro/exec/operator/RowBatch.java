package dev.muro.exec.operator;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list of rows. The consumer of a batch owns it, but must not modify the rows. */
public final class RowBatch implements Iterable<@Nullable Object[]> {
  /** The row count at which a producer hands a batch over. It is not an upper limit. */
  public static final int TARGET_ROW_COUNT = 1024;

  /** The heap bytes at which a producer of computed strings hands a batch over. */
  public static final long TARGET_BYTES = 1 << 20;

  private final List<@Nullable Object[]> rows;

  /** Creates an empty batch. */
  public RowBatch() {
    this(new ArrayList<>());
  }

  /** Wraps {@code rows} without copying. */
  public RowBatch(List<@Nullable Object[]> rows) {
    this.rows = rows;
  }

  static RowBatch ofRow(@Nullable Object[] row) {
    RowBatch batch = new RowBatch(new ArrayList<>(1));
    batch.add(row);
    return batch;
  }

  /** Appends {@code row}. */
  public void add(@Nullable Object[] row) {
    rows.add(row);
  }

  /** Returns the row at {@code index}. */
  public @Nullable Object[] get(int index) {
    return rows.get(index);
  }

  /** Returns the number of rows. */
  public int size() {
    return rows.size();
  }

  public boolean isEmpty() {
    return rows.isEmpty();
  }

  public boolean isFull() {
    return rows.size() >= TARGET_ROW_COUNT;
  }

  public List<@Nullable Object[]> getRows() {
    return rows;
  }

  @Override
  public Iterator<@Nullable Object[]> iterator() {
    return rows.iterator();
  }
}
