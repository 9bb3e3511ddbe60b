package dev.muro.exec.operator.scan;

import dev.muro.common.Bytes;
import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.MatchCursor;
import dev.muro.table.read.OrderedCursor;
import dev.muro.table.read.PathCursor;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableScan;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The compiled form of an {@link IndexAccess}. Thread-safe. */
public final class CompiledAccess {
  /** The most ranges in one round. It bounds the size of a response. */
  public static final int MAX_RANGES_PER_SEEK = 512;

  private record CompiledBound(RowProjector values, boolean inclusive) {}

  private final List<RowProjector> keys;
  private final IndexAccess access;
  private final int arrayKeyIndex;
  private final @Nullable CompiledBound lowerBound;
  private final @Nullable CompiledBound upperBound;

  public CompiledAccess(IndexAccess access) {
    this.access = access;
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
      if (hasUnexpectedNull(values)) {
        continue;
      }
      if (arrayKeyIndex >= 0 && values[arrayKeyIndex] instanceof SqlArray array) {
        for (Object element : array.getElements()) {
          if (element != null && seenKeys.add(Rows.toKeyElement(element))) {
            values[arrayKeyIndex] = element;
            ranges.add(createRange(values.clone(), lower, upper));
          }
        }
      } else if (keys.size() == 1 || seenKeys.add(Rows.toGroupKey(values))) {
        ranges.add(createRange(values, lower, upper));
      }
    }
    if (access.sortsKeys()) {
      ranges.sort(this::compareKeys);
    }
    return ranges;
  }

  /** Opens a cursor over {@code ranges}. With {@code isOrdered}, their rows do not interleave. */
  public MatchCursor openCursor(
      TaskContext context, CompiledRead read, List<IndexRange> ranges, boolean isOrdered) {
    TableScan scan = read.getScan(context.evaluation());
    Supplier<@Nullable Bytes> filter = () -> read.encodeValidationFilter(context.evaluation());
    if (access.path() != null) {
      return new PathCursor(context.tableReader(), scan, access.path(), ranges, filter);
    }
    Function<List<IndexRange>, TableCursor> opener =
        window -> {
          TableCursor cursor = context.tableReader().seek(scan, window);
          cursor.setFilterSource(filter);
          return cursor;
        };
    return (isOrdered || access.sortsKeys()) && ranges.size() > 1
        ? new OrderedCursor<>(ranges, opener)
        : opener.apply(ranges);
  }

  private boolean hasUnexpectedNull(@Nullable Object[] values) {
    for (int index = 0; index < values.length; index++) {
      if (values[index] == null && !access.nullKeyIndexes().contains(index)) {
        return true;
      }
    }
    return false;
  }

  private IndexRange createRange(
      @Nullable Object[] values,
      IndexRange.@Nullable Bound lower,
      IndexRange.@Nullable Bound upper) {
    List<Object> key = Arrays.asList(values);
    if (access.nullKeyIndexes().isEmpty() || key.size() < access.index().columns().size()) {
      return new IndexRange(key, lower, upper);
    }
    // A whole key would be read as a point, but a unique index has many entries with a NULL.
    IndexRange.Bound last = new IndexRange.Bound(key.subList(key.size() - 1, key.size()), true);
    return new IndexRange(key.subList(0, key.size() - 1), last, last);
  }

  private int compareKeys(IndexRange left, IndexRange right) {
    for (int index = 0; index < left.values().size(); index++) {
      int order = Values.compare(left.values().get(index), right.values().get(index));
      if (order != 0) {
        return access.index().descending().get(index) == access.reverse()
            ? order
            : -Integer.signum(order);
      }
    }
    return 0;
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
