package dev.muro.exec.exchange;

import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.Operator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Waits for a filter of key hashes, and drops the rows that it rejects. */
public final class KeyFilterOperator implements ColumnOperator {
  private final ColumnOperator input;
  private final KeyHasher hasher;
  private final Supplier<LongPredicate> filterSource;
  private final IntArrayList selectedRows = new IntArrayList();
  private @Nullable LongPredicate filter;
  private @Nullable ColumnBatch output;

  /** Creates the operator; {@code filterSource} blocks until the filter is complete. */
  public KeyFilterOperator(Operator input, KeyHasher hasher, Supplier<LongPredicate> filterSource) {
    this.input = ColumnOperator.from(input);
    this.hasher = hasher;
    this.filterSource = filterSource;
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    for (ColumnBatch batch = input.nextColumns(); batch != null; batch = input.nextColumns()) {
      if (filter == null) {
        filter = filterSource.get();
      }
      long[] hashes = hasher.computeHashes(batch);
      selectedRows.clear();
      for (int row = 0; row < batch.getRowCount(); row++) {
        if (filter.test(hashes[row])) {
          selectedRows.add(row);
        }
      }
      if (!selectedRows.isEmpty()) {
        output = output == null ? new ColumnBatch(batch.getWidth()) : output;
        output.gather(batch, selectedRows.elements(), selectedRows.size());
        return output;
      }
    }
    return null;
  }
}
