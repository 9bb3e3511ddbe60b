package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import org.jspecify.annotations.Nullable;

/** One row of a {@link Tail}. Not thread-safe. */
final class TailRow {
  final int sourceIndex;

  /** The part of the row's key that follows its parent. */
  final Bytes childKey;

  /** Has only the columns of the shape. */
  final Bytes value;

  private @Nullable Bytes sortKey;

  TailRow(int sourceIndex, Bytes childKey, Bytes value) {
    this.sourceIndex = sourceIndex;
    this.childKey = childKey;
    this.value = value;
  }

  /** Returns whether no tail can hold this row. An empty value is not a valid row. */
  boolean isOversized(TailShape shape) {
    return value.length() > Tail.MAX_BYTES
        || (value.isEmpty() && shape.columns() != TailShape.WHOLE_VALUES);
  }

  /** Returns whether this row is a copy of one that belongs to another source. */
  boolean isMisplaced(TailShape shape) {
    return shape.sources().size() > 1
        && !isOversized(shape)
        && !shape.containsSortKey(sourceIndex, getSortKey(shape));
  }

  boolean hasKey(int otherSourceIndex, Bytes otherChildKey) {
    return sourceIndex == otherSourceIndex && childKey.equals(otherChildKey);
  }

  /** Returns the sort values and then the child key. */
  Bytes getSortKey(TailShape shape) {
    if (sortKey == null) {
      sortKey = shape.encodeSortValues(value).writeRaw(childKey).toBytes();
    }
    return sortKey;
  }

  /** Returns a negative number if this row precedes {@code other} in a tail of {@code shape}. */
  int compareInTail(TailRow other, TailShape shape) {
    int order = getSortKey(shape).compareTo(other.getSortKey(shape));
    return shape.reverse() ? -order : order;
  }
}
