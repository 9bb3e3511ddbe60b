package dev.muro.engine.slice;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the newest months off a closed slice that has several, such as the history of a table that
 * was sliced late. A rewrite stores the rows that it moves twice, so each cut takes only a few
 * months. See journal/whole-slices.md.
 *
 * @param profiler measures the rows within some values of the slice column; null if there are none
 */
record SliceCut(
    TableDescriptor table,
    int slice,
    YearMonth oldestMonth,
    Function<Span, @Nullable SliceProfile> profiler) {

  /** Returns whether a slice of {@code layout} has the values of more than one month. */
  static boolean spansMonths(TableLayout layout, int slice) {
    Span values = layout.getSliceValues(slice);
    LocalDateTime start = Months.decodeBound(values.start());
    LocalDateTime end = Months.decodeBound(values.end());
    return start == null
        || end == null
        || YearMonth.from(start).plusMonths(1).atDay(1).atStartOfDay().isBefore(end);
  }

  /**
   * Returns the change that moves at least one month, and further ones up to {@code maxShare} of
   * the slice's rows. It changes nothing if all rows are of one month.
   */
  LayoutChange.Fragment chooseCut(double maxShare) {
    TableLayout layout = table.layout();
    Months months = new Months(table.columns().get(layout.sliceColumn()).type().kind());
    Span values = layout.getSliceValues(slice);
    LayoutChange.Fragment change = LayoutChange.Fragment.of(table);
    TreeSet<Bytes> bounds = new TreeSet<>(change.sliceBounds());
    TreeMap<Bytes, SliceProfile> profiles = new TreeMap<>();
    SliceProfile whole = profiler.apply(values);
    SliceProfile rest = whole;
    Bytes end = values.end();
    while (whole != null && rest != null) {
      LocalDateTime newest = Months.toDateTime(rest.maxValue());
      if (newest == null
          || YearMonth.from(newest).isBefore(oldestMonth)
          || (bounds.size() + 3) * layout.columnGroups().size() > TableLayout.MAX_PART_COUNT) {
        break;
      }
      Bytes start = months.encodeStart(YearMonth.from(newest));
      SliceProfile older =
          start.compareTo(values.start()) > 0
              ? profiler.apply(new Span(values.start(), start))
              : null;
      if (older == null
          || (!profiles.isEmpty() && older.rowCount() < (1 - maxShare) * whole.rowCount())) {
        break;
      }
      SliceProfile month = profiler.apply(new Span(start, end));
      if (month == null) {
        break;
      }
      bounds.add(start);
      bounds.add(Bytes.min(end, months.encodeStart(YearMonth.from(newest).plusMonths(1))));
      profiles.put(start, month);
      rest = older;
      end = start;
    }
    if (profiles.isEmpty()) {
      return change;
    }
    profiles.put(values.start(), requireNonNull(rest));
    return setStates(change.withSlices(layout.sliceColumn(), List.copyOf(bounds)), profiles);
  }

  /** Keys that do not ascend get directory entries, so that no insertion probes the new slices. */
  private LayoutChange.Fragment setStates(
      LayoutChange.Fragment change, TreeMap<Bytes, SliceProfile> profiles) {
    TableLayout.Slice old = table.layout().slices().get(slice);
    List<Span> oldRanges = requireNonNull(old.state()).keyRanges();
    List<List<Span>> rangesBySlice = new ArrayList<>();
    profiles.values().forEach(profile -> rangesBySlice.add(profile.keyRanges()));
    boolean usesRanges = oldRanges != null && SliceProfile.areKeysAscending(rangesBySlice);
    LayoutChange.Fragment result = change;
    for (Bytes start : profiles.keySet()) {
      SliceProfile profile = requireNonNull(profiles.get(start));
      SliceState state =
          profile.createClosedState(
              usesRanges ? profile.keyRanges() : start.equals(old.lowerBound()) ? oldRanges : null);
      result = result.withSliceState(start, state);
    }
    return result;
  }
}
