package dev.muro.types.window;

import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Values in a list of rows that may spill. A large value that repeats, such as a maximum or a
 * constant, is stored once, and later rows hold its index in a second column.
 */
final class ValueList {
  private static final long MIN_SHARED_BYTES = 256;
  private static final int MAX_RECENT_COUNT = 4;

  private record StoredValue(long index, @Nullable Object value) {}

  private final List<@Nullable Object[]> rows;

  /** The last large values that were added or read. */
  private final List<StoredValue> recentValues = new ArrayList<>();

  /** Creates a list in the empty {@code rows}. */
  ValueList(List<@Nullable Object[]> rows) {
    this.rows = rows;
  }

  @SuppressWarnings(
      "ReferenceEquality") // Equal values can differ in their text, and are slow to compare.
  void addValue(@Nullable Object value) {
    for (StoredValue recent : recentValues) {
      if (recent.value() == value) {
        rows.add(new @Nullable Object[] {null, recent.index()});
        return;
      }
    }
    if (Values.estimateHeapBytes(value) >= MIN_SHARED_BYTES) {
      recordValue(new StoredValue(rows.size(), value));
    }
    rows.add(new @Nullable Object[] {value});
  }

  @Nullable Object getValue(int index) {
    @Nullable Object[] row = rows.get(index);
    if (row.length == 1 || !(row[1] instanceof Long storedIndex)) {
      return row[0];
    }
    for (StoredValue recent : recentValues) {
      if (recent.index() == storedIndex) {
        return recent.value();
      }
    }
    recordValue(new StoredValue(storedIndex, rows.get(storedIndex.intValue())[0]));
    return recentValues.getLast().value();
  }

  void clearValues() {
    rows.clear();
    recentValues.clear();
  }

  private void recordValue(StoredValue stored) {
    if (recentValues.size() == MAX_RECENT_COUNT) {
      recentValues.removeFirst();
    }
    recentValues.add(stored);
  }
}
