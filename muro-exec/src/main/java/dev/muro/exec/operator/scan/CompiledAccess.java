package dev.muro.exec.operator.scan;

import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.table.read.IndexRange;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The compiled form of an {@link IndexAccess}. Thread-safe. */
public final class CompiledAccess {
  /** The most ranges in one round. It bounds the size of a response. */
  public static final int MAX_RANGES_PER_SEEK = 512;

  private record CompiledBound(RowProjector values, boolean inclusive) {}

  private final List<RowProjector> keys;
  private final int arrayKeyIndex;
  private final @Nullable CompiledBound lowerBound;
  private final @Nullable CompiledBound upperBound;

  public CompiledAccess(IndexAccess access) {
    keys = access.keys().stream().map(RowProjector::new).toList();
    arrayKeyIndex = access.arrayKeyIndex();
    lowerBound = compileBound(access.lowerBound());
    upperBound = compileBound(access.upperBound());
  }

  /** Returns the distinct ranges for {@code row}. */
  public List<IndexRange> evaluateRanges(@Nullable Object[] row, EvaluationContext context) {
    IndexRange.Bound lower = evaluateBound(lowerBound, row, context);
    IndexRange.Bound upper = evaluateBound(upperBound, row, context);
    if ((lowerBound != null && lower == null) || (upperBound != null && upper == null)) {
      return List.of();
    }
    List<IndexRange> ranges = new ArrayList<>(keys.size());
    Set<Object> seenKeys = keys.size() == 1 && arrayKeyIndex < 0 ? Set.of() : new HashSet<>();
    for (RowProjector key : keys) {
      @Nullable Object[] values = key.project(row, context);
      if (Rows.containsNull(values)) {
        continue;
      }
      if (arrayKeyIndex >= 0 && values[arrayKeyIndex] instanceof SqlArray array) {
        for (Object element : array.getElements()) {
          if (element != null && seenKeys.add(Rows.toKeyElement(element))) {
            values[arrayKeyIndex] = element;
            ranges.add(new IndexRange(Arrays.asList(values.clone()), lower, upper));
          }
        }
      } else if (keys.size() == 1 || seenKeys.add(Rows.toGroupKey(values))) {
        ranges.add(new IndexRange(Arrays.asList(values), lower, upper));
      }
    }
    return ranges;
  }

  private static @Nullable CompiledBound compileBound(IndexAccess.@Nullable Bound bound) {
    return bound == null
        ? null
        : new CompiledBound(new RowProjector(bound.values()), bound.inclusive());
  }

  private static IndexRange.@Nullable Bound evaluateBound(
      @Nullable CompiledBound bound, @Nullable Object[] row, EvaluationContext context) {
    if (bound == null) {
      return null;
    }
    List<Object> values = new ArrayList<>(1);
    for (Object value : bound.values().project(row, context)) {
      if (value == null) {
        return values.isEmpty() ? null : new IndexRange.Bound(values, true);
      }
      values.add(value);
    }
    return new IndexRange.Bound(values, bound.inclusive());
  }
}
