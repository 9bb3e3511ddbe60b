package dev.muro.table.read;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of an index whose leading columns equal {@code values} and whose next column lies
 * within the bounds, which are in value order whatever the column's direction. A NULL value selects
 * the entries with NULL, and is never part of a whole key.
 */
public record IndexRange(
    List<Object> values, @Nullable Bound lowerBound, @Nullable Bound upperBound) {
  /**
   * One end of a range: a value of the next column, and of any further ones that have its
   * direction.
   */
  public record Bound(List<Object> values, boolean inclusive) {}

  /** Returns the range whose leading columns equal {@code values}. */
  public static IndexRange of(List<Object> values) {
    return new IndexRange(values, null, null);
  }
}
