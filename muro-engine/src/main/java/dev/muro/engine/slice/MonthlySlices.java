package dev.muro.engine.slice;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Clock;
import dev.muro.common.Span;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the bounds of the slices that the engine gives a history: the starts of UTC months. */
public final class MonthlySlices {
  /** A month gets its bound this long before it begins, while its slice is still empty. */
  private static final Duration LEAD_TIME = Duration.ofDays(7);

  /** The rows that are older than this many months share the first slice. */
  static final int MAX_MONTH_COUNT = 120;

  /** Rows that are ordered by time can mix two months at their bound. */
  private static final int MIN_SAMPLED_MONTH_COUNT = 3;

  private MonthlySlices() {}

  /**
   * Returns the time column of {@code table} if that has the form of a history. An index must order
   * it by that column, as a whole or within each parent, and its slices must be removable.
   */
  public static Optional<Integer> findTimeColumn(Catalog catalog, TableDescriptor table) {
    if (Schemas.isTemporary(catalog, table.name())
        || !catalog.listForeignKeysTo(table).isEmpty()
        || !catalog.listChildren(table).isEmpty()) {
      return Optional.empty();
    }
    List<IndexDescriptor> indexes = table.indexes();
    return indexes.stream()
        .filter(
            index -> index.isPlain() && index.columns().size() > index.requiredEqualityColumns())
        .map(index -> index.columns().get(index.requiredEqualityColumns()))
        .filter(column -> isTimeColumn(table.columns().get(column)))
        // A seek of any other index would have to ask every slice.
        .filter(column -> indexes.stream().skip(1).allMatch(each -> isPruned(each, column)))
        .findFirst();
  }

  private static boolean isTimeColumn(ColumnDescriptor column) {
    return column.notNull() && Months.isTime(column.type().kind());
  }

  private static boolean isPruned(IndexDescriptor index, int column) {
    return index
        .columns()
        .subList(0, index.columns().size() - index.undeclaredColumnCount())
        .contains(column);
  }

  /**
   * Adds to {@code change} a slice for each month from the oldest of {@code rows} up to the
   * present, if {@code table} is a history. The rows begin its first load. The months between the
   * load's evident end and the present share one slice.
   */
  public static LayoutChange.Fragment addLoadSlices(
      Catalog catalog,
      TableDescriptor table,
      LayoutChange.Fragment change,
      List<@Nullable Object[]> rows,
      Clock clock) {
    LocalDateTime now = Months.getNow(clock);
    int column = findTimeColumn(catalog, table).orElse(TableLayout.UNSLICED);
    if (column == TableLayout.UNSLICED) {
      return change;
    }
    YearMonth present = YearMonth.from(now);
    List<YearMonth> rowMonths =
        rows.stream()
            .map(row -> Months.toDateTime(row[column]))
            .filter(Objects::nonNull)
            .map(YearMonth::from)
            .toList();
    YearMonth oldest =
        Stream.concat(rowMonths.stream(), Stream.of(present))
            .min(YearMonth::compareTo)
            .orElseThrow();
    // Rows that arrive late fill the month after the newest one, which therefore has an end.
    YearMonth gapStart =
        isFairSample(rowMonths) ? Collections.max(rowMonths).plusMonths(2) : present;
    Months months = new Months(table.columns().get(column).type().kind());
    List<YearMonth> boundMonths = new ArrayList<>();
    for (YearMonth month = YearMonth.from(now.plus(LEAD_TIME)).plusMonths(1);
        month.isAfter(oldest) && boundMonths.size() < MAX_MONTH_COUNT;
        month = month.minusMonths(1)) {
      if (!month.isAfter(gapStart) || !month.isBefore(present)) {
        boundMonths.addFirst(month);
      }
    }
    LayoutChange.Fragment result =
        change.withSlices(column, boundMonths.stream().map(months::encodeStart).toList());
    KeyPrediction keys = KeyPrediction.fitRows(table, column, rows).orElse(null);
    YearMonth start = null;
    for (YearMonth end : boundMonths) {
      boolean isPast = !end.isAfter(present);
      List<Span> ranges =
          keys == null || (start != null && start.isAfter(present))
              ? null
              : keys.predictRanges(toStart(start), isPast ? toStart(end) : null);
      // A load has no order index in the past slices. Closing builds it if a parent has many rows.
      result =
          result.withSliceState(
              start == null ? Bytes.EMPTY : months.encodeStart(start),
              new SliceState(false, isPast, ranges));
      start = end;
    }
    return result;
  }

  /**
   * Returns whether the order of a load seems unrelated to time, so that its first rows show all
   * its months: both halves of them have the same several months.
   */
  private static boolean isFairSample(List<YearMonth> rowMonths) {
    Set<YearMonth> firstHalf = Set.copyOf(rowMonths.subList(0, rowMonths.size() / 2));
    return firstHalf.size() >= MIN_SAMPLED_MONTH_COUNT
        && firstHalf.equals(Set.copyOf(rowMonths.subList(rowMonths.size() / 2, rowMonths.size())));
  }

  private static @Nullable LocalDateTime toStart(@Nullable YearMonth month) {
    return month == null ? null : month.atDay(1).atStartOfDay();
  }

  /**
   * Returns whether this class should go on setting the bounds of the sliced {@code table}: all of
   * them begin months, or the last two enclose one, as after {@link #addFirstBounds}.
   */
  static boolean hasMonthlyBounds(TableDescriptor table) {
    Months months = getMonths(table, table.layout().sliceColumn());
    List<Bytes> bounds = LayoutChange.Fragment.of(table).sliceBounds();
    if (!Months.isTime(months.kind())
        || table.layout().partitioning() != null
        || bounds.isEmpty()) {
      return false;
    }
    return bounds.stream().allMatch(months::isMonthStart)
        || (bounds.size() > 1
            && bounds.stream().skip(bounds.size() - 2L).allMatch(months::isMonthStart)
            && !SliceCut.spansMonths(table.layout(), bounds.size() - 1));
  }

  private static Months getMonths(TableDescriptor table, int column) {
    return new Months(table.columns().get(column).type().kind());
  }

  /**
   * Returns the change that gives the present month of {@code table} a slice, and makes all slices
   * whole. The older rows keep their key spaces, and get no new directory or index entries.
   */
  static LayoutChange.Fragment addFirstBounds(
      TableDescriptor table, int column, LocalDateTime now) {
    LayoutChange.Fragment change = addNextBound(table, column, now);
    Months months = getMonths(table, column);
    Bytes presentStart = months.encodeStart(YearMonth.from(now));
    NavigableSet<Bytes> bounds = new TreeSet<>(change.sliceBounds());
    bounds.add(presentStart);
    bounds.add(months.encodeStart(YearMonth.from(now).plusMonths(1)));
    change = change.withSlices(column, List.copyOf(bounds));
    if (!table.layout().isSliced()) {
      return change.withWholeSlices(table, /* hasHistory= */ true);
    }
    bounds.add(Bytes.EMPTY);
    for (Bytes bound : bounds.headSet(presentStart)) {
      change = change.withSliceState(bound, new SliceState(false, true, null));
    }
    return change;
  }

  /**
   * Returns the change that ends the slice of the present and of the next days with their month. If
   * the table has no room for another slice, its first two are merged.
   */
  static LayoutChange.Fragment addNextBound(TableDescriptor table, int column, LocalDateTime now) {
    LayoutChange.Fragment change = LayoutChange.Fragment.of(table);
    Months months = getMonths(table, column);
    List<Bytes> bounds = new ArrayList<>(change.sliceBounds());
    LocalDateTime horizon = now.plus(LEAD_TIME);
    if (!bounds.isEmpty() && bounds.getLast().compareTo(months.encodeTime(horizon)) > 0) {
      return change;
    }
    bounds.add(months.encodeStart(YearMonth.from(horizon).plusMonths(1)));
    if (table.layout().hasWholeSlices()
        && (bounds.size() + 1) * table.layout().columnGroups().size()
            > TableLayout.MAX_PART_COUNT) {
      SliceState second = requireNonNull(change.sliceStates().get(bounds.removeFirst()));
      SliceState first = requireNonNull(change.sliceStates().get(Bytes.EMPTY));
      change = change.withSliceState(Bytes.EMPTY, first.mergeWith(second));
    }
    return change.withSlices(column, bounds);
  }

  /** Removes each bound between two of the first {@code sliceCount} slices that are both empty. */
  static LayoutChange.Fragment mergeEmptySlices(
      LayoutChange.Fragment change, int sliceCount, IntPredicate isEmpty) {
    List<Bytes> bounds = new ArrayList<>();
    for (int slice = 1; slice <= change.sliceBounds().size(); slice++) {
      // Rows that arrive late fill the month after the newest one, which therefore keeps its end.
      boolean isInGap =
          slice >= 2
              && slice < sliceCount
              && IntStream.rangeClosed(slice - 2, slice).allMatch(isEmpty);
      if (!isInGap) {
        bounds.add(change.sliceBounds().get(slice - 1));
      }
    }
    return change.withSlices(change.sliceColumn(), bounds);
  }
}
