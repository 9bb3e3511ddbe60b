package dev.muro.table.delta;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.txn.api.Escrow;
import dev.muro.types.RowCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pending deltas of one row. Whichever of them commit, each column lies between its committed
 * value plus all decrements and that value plus all increments. These intervals form a box, and a
 * condition that is convex in each of its columns holds in the whole box if it does at the corners.
 *
 * <p>Constraints are tested for the new delta only: the states without it were tested when the last
 * of their deltas was admitted. A pending delta's filter is tested again, because the new delta may
 * commit before it.
 *
 * <p>Deltas may also assign columns. The last in the serial order wins, so no overlapping delta may
 * depend on the old value of such a column. A constraint on an assigned value counts as part of its
 * delta's filter, since other deltas test it with their own values.
 */
final class RowEscrow implements Escrow {
  /** A box has two to the power of this many corners. */
  private static final int MAX_COLUMN_COUNT = 4;

  /** The sums of the pending negative and positive amounts of one column. */
  private record Interval(BigDecimal low, BigDecimal high, int deltaCount) {
    static final Interval ZERO = new Interval(BigDecimal.ZERO, BigDecimal.ZERO, 0);

    /** Adds {@code amount} if {@code countChange} is 1, and takes it back if that is -1. */
    Interval changeBy(BigDecimal amount, int countChange) {
      BigDecimal change = countChange > 0 ? amount : amount.negate();
      return amount.signum() < 0
          ? new Interval(low.add(change), high, deltaCount + countChange)
          : new Interval(low, high.add(change), deltaCount + countChange);
    }
  }

  private record FilteredDelta(RowOperation operation, int count) {}

  private final Function<Bytes, RowOperation> decoder;
  private final Map<Integer, Interval> intervals = new TreeMap<>();

  /** The pending deltas whose filters read the row. */
  private final Map<Bytes, FilteredDelta> filteredDeltas = new LinkedHashMap<>();

  /** By column index, the number of pending deltas that assign it. */
  private final Map<Integer, Integer> assignmentCounts = new TreeMap<>();

  /** By column index, the number of pending deltas that depend on its old value. */
  private final Map<Integer, Integer> inputCounts = new TreeMap<>();

  /** By column index, the number of pending deltas that expect one value. */
  private final Map<Integer, Integer> guardCounts = new TreeMap<>();

  /** By column index, the serial position of the last committed assignment. */
  private final Map<Integer, Bytes> assignmentPositions = new TreeMap<>();

  private int pendingCount;

  RowEscrow(Function<Bytes, RowOperation> decoder) {
    this.decoder = decoder;
  }

  @Override
  public boolean admitsDelta(Bytes value, Bytes delta) {
    RowOperation added = decoder.apply(delta);
    if (pendingCount == 0 || value.isEmpty()) {
      return admitsOnlyDelta(value, added);
    }
    BitSet pendingColumns = listPendingColumns();
    if (!canOverlap(added) || !satisfiesGuard(value, added)) {
      return false;
    }
    BitSet projection = (BitSet) added.program().getReadColumns().clone();
    projection.or(pendingColumns);
    List<RowOperation> affected = listAffectedFilters(added);
    for (RowOperation pending : affected) {

      projection.or(pending.program().getPreconditionColumns());
    }
    return holdsAtAllCorners(
        value,
        projection,
        oldRow -> {
          @Nullable Object[] newRow = added.program().updateRow(oldRow, added.arguments());
          return newRow != null
              && affected.stream()
                  .allMatch(
                      pending -> pending.program().meetsPrecondition(newRow, pending.arguments()));
        });
  }

  /** Returns whether {@code added} is admitted on {@code value} while no delta is pending. */
  static boolean admitsOnlyDelta(Bytes value, RowOperation added) {
    return !value.isEmpty()
        && added.hasExpectedValues(value)
        && added
                .program()
                .updateRow(decodeRow(value, added.program().getReadColumns()), added.arguments())
            != null;
  }

  @Override
  public boolean holdsAfterAnySubset(Bytes storedValue, List<Bytes> unstoredDeltas, Bytes delta) {
    // The conditions of the other deltas don't matter here, so only their effects are copied.
    RowEscrow effects = new RowEscrow(decoder);
    effects.intervals.putAll(intervals);
    effects.assignmentCounts.putAll(assignmentCounts);
    effects.pendingCount = pendingCount + unstoredDeltas.size();
    for (Bytes unstored : unstoredDeltas) {
      effects.changeEffects(RowDelta.readFrom(new BytesReader(unstored)), 1);
    }
    return effects.admitsDelta(storedValue, delta);
  }

  @Override
  public boolean canOverlap(Bytes delta) {
    return canOverlap(decoder.apply(delta));
  }

  private boolean canOverlap(RowOperation added) {
    BitSet pendingColumns = listPendingColumns();
    return intervals.size() <= MAX_COLUMN_COUNT
        && !dependsOnAssignment(added)
        && added.delta().entries().stream()
            .noneMatch(
                entry ->
                    guardCounts.containsKey(entry.columnIndex())
                        || (entry.assigns() && inputCounts.containsKey(entry.columnIndex())))
        && !added.program().getNonConvexColumns().intersects(pendingColumns)
        && listAffectedFilters(added).stream()
            .noneMatch(
                pending -> pending.program().getNonConvexColumns().intersects(pendingColumns));
  }

  @Override
  public boolean declinesDelta(Bytes value, Bytes delta) {
    RowOperation added = decoder.apply(delta);
    // A guarded transaction is replayed with locks, which is quicker than a wait.
    if (value.isEmpty() || !satisfiesGuard(value, added)) {
      return true;
    }
    if (intervals.size() > MAX_COLUMN_COUNT || dependsOnAssignment(added)) {
      return false;
    }
    BitSet projection = listPendingColumns();
    projection.or(added.program().getReadColumns());
    return added.program().listConvexFailures(listPendingColumns(), added.arguments()).stream()
        .anyMatch(failure -> holdsAtAllCorners(value, projection, failure));
  }

  @Override
  public Bytes commitDelta(Bytes delta, Bytes serialPosition) {
    List<RowDelta.Entry> entries = RowDelta.readFrom(new BytesReader(delta)).entries();
    List<RowDelta.Entry> effective = new ArrayList<>(entries.size());
    for (RowDelta.Entry entry : entries) {
      if (!entry.assigns()
          || serialPosition.equals(
              assignmentPositions.merge(entry.columnIndex(), serialPosition, Bytes::max))) {
        effective.add(entry);
      }
    }
    return effective.size() == entries.size()
        ? delta
        : new RowDelta(effective).writeTo(new BytesWriter()).toBytes();
  }

  private BitSet listPendingColumns() {
    BitSet columns = new BitSet();
    intervals.keySet().forEach(columns::set);
    return columns;
  }

  private boolean satisfiesGuard(Bytes value, RowOperation operation) {
    for (RowDelta.Entry entry : operation.expected()) {
      if (intervals.containsKey(entry.columnIndex())
          || assignmentCounts.containsKey(entry.columnIndex())) {
        return false;
      }
    }
    return operation.hasExpectedValues(value);
  }

  private boolean dependsOnAssignment(RowOperation operation) {
    return assignmentCounts.keySet().stream().anyMatch(operation.program().getInputColumns()::get);
  }

  private boolean holdsAtAllCorners(
      Bytes value, BitSet projection, Predicate<@Nullable Object[]> condition) {
    @Nullable Object[] committedRow = decodeRow(value, projection);
    for (int corner = 0; corner < 1 << intervals.size(); corner++) {
      @Nullable Object[] row = createCornerRow(committedRow, corner);
      if (row == null || !condition.test(row)) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable Object[] decodeRow(Bytes value, BitSet projection) {
    @Nullable Object[] row = new Object[projection.length()];
    RowCodec.decodeInto(value, projection, row);
    return row;
  }

  @Override
  public void addDelta(Bytes delta) {
    changePending(delta, 1);
  }

  @Override
  public void removeDelta(Bytes delta) {
    changePending(delta, -1);
  }

  private void changePending(Bytes delta, int countChange) {
    pendingCount += countChange;
    RowOperation operation = decoder.apply(delta);
    operation
        .expected()
        .forEach(entry -> changeCount(guardCounts, entry.columnIndex(), countChange));
    operation.program().getInputColumns().stream()
        .forEach(column -> changeCount(inputCounts, column, countChange));
    changeEffects(operation.delta(), countChange);
    if (!operation.program().getPreconditionColumns().isEmpty()) {
      filteredDeltas.compute(
          delta,
          (_, previous) -> {
            int count = countChange + (previous == null ? 0 : previous.count());
            return count == 0 ? null : new FilteredDelta(operation, count);
          });
    }
  }

  private void changeEffects(RowDelta delta, int countChange) {
    for (RowDelta.Entry entry : delta.entries()) {
      if (entry.assigns()) {
        changeCount(assignmentCounts, entry.columnIndex(), countChange);
        continue;
      }
      intervals.compute(
          entry.columnIndex(),
          (_, previous) -> {
            Interval changed =
                (previous == null ? Interval.ZERO : previous)
                    .changeBy(RowDelta.toDecimal(entry.getAmount()), countChange);
            return changed.deltaCount() == 0 ? null : changed;
          });
    }
  }

  private static void changeCount(Map<Integer, Integer> counts, int column, int change) {
    counts.merge(column, change, (count, _) -> count + change == 0 ? null : count + change);
  }

  /** Returns the pending deltas whose filters read a column that {@code added} changes. */
  private List<RowOperation> listAffectedFilters(RowOperation added) {
    List<RowOperation> affected = new ArrayList<>(0);
    for (FilteredDelta pending : filteredDeltas.values()) {
      for (RowDelta.Entry entry : added.delta().entries()) {
        if (pending.operation().program().getPreconditionColumns().get(entry.columnIndex())) {
          affected.add(pending.operation());
          break;
        }
      }
    }
    return affected;
  }

  /** Each bit of {@code corner} selects one end of an interval. Returns null on an overflow. */
  private @Nullable Object @Nullable [] createCornerRow(
      @Nullable Object[] committedRow, int corner) {
    @Nullable Object[] row = committedRow.clone();
    int bit = 0;
    for (Map.Entry<Integer, Interval> entry : intervals.entrySet()) {
      Object committed = row[entry.getKey()];
      BigDecimal offset =
          (corner >> bit++ & 1) == 0 ? entry.getValue().low() : entry.getValue().high();
      if (committed != null) {
        BigDecimal sum = RowDelta.toDecimal(committed).add(offset);
        try {
          row[entry.getKey()] = committed instanceof Long ? (Object) sum.longValueExact() : sum;
        } catch (ArithmeticException _) {
          return null;
        }
      }
    }
    return row;
  }
}
