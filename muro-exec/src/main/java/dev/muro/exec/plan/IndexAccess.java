package dev.muro.exec.plan;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.common.AddedField;
import dev.muro.table.read.KeyPath;
import dev.muro.types.expr.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of an index: its leading columns equal one of {@code keys}, and the next column lies
 * within the bounds. A key or bound that evaluates to NULL selects nothing, except for IS NULL.
 *
 * @param keys alternatives of one length; a single empty key selects the whole index
 * @param arrayKeyIndex the position in a key whose value is an array of alternatives, or -1
 * @param path present if the keys lack a part of the parent key, and the ranges or their order
 *     cannot be encoded without it
 * @param nullKeyIndexes the positions in a key that stand for IS NULL
 * @param sortsKeys whether the ranges of several keys are read in index order
 */
public record IndexAccess(
    IndexDescriptor index,
    List<List<Expression>> keys,
    int arrayKeyIndex,
    @Nullable Bound lowerBound,
    @Nullable Bound upperBound,
    boolean reverse,
    @AddedField @Nullable KeyPath path,
    @AddedField List<Integer> nullKeyIndexes,
    @AddedField boolean sortsKeys) {
  /**
   * One end of a range: a value of the next column, and of any further ones that have its
   * direction. A NULL among those ends them. A bound without values excludes only NULL.
   */
  public record Bound(List<Expression> values, boolean inclusive) {}

  /** Returns whether each range is one span with values in its keys and bounds, in any order. */
  public boolean hasPlainRanges() {
    return path == null
        && nullKeyIndexes.isEmpty()
        && !sortsKeys
        && (lowerBound == null || !lowerBound.values().isEmpty());
  }
}
