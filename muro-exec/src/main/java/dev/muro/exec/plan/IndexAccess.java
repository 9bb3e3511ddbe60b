package dev.muro.exec.plan;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.types.expr.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of an index: its leading columns equal one of {@code keys}, and the next column lies
 * within the bounds. A key or bound that evaluates to NULL selects nothing.
 *
 * @param keys alternatives of one length; a single empty key selects the whole index
 * @param arrayKeyIndex the position in a key whose value is an array of alternatives, or -1
 */
public record IndexAccess(
    IndexDescriptor index,
    List<List<Expression>> keys,
    int arrayKeyIndex,
    @Nullable Bound lowerBound,
    @Nullable Bound upperBound,
    boolean reverse) {
  /**
   * One end of a range: a value of the next column, and of any further ones that have its
   * direction. A NULL among those ends them.
   */
  public record Bound(List<Expression> values, boolean inclusive) {}
}
