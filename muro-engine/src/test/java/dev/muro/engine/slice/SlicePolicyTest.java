package dev.muro.engine.slice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The bounds and states that the engine chooses for the slices of a table {@code (id, day)}. */
class SlicePolicyTest {
  private static final LocalDate START = LocalDate.of(2020, 1, 1);

  @Test
  void nextBoundIsAddedAWeekAhead() {
    TableDescriptor table = createTable(2);

    assertThat(MonthlySlices.addNextBound(table, 1, LocalDateTime.of(2020, 2, 20, 0, 0)))
        .isEqualTo(LayoutChange.Fragment.of(table));
    assertThat(
            MonthlySlices.addNextBound(table, 1, LocalDateTime.of(2020, 2, 25, 0, 0)).sliceBounds())
        .containsExactly(encodeMonth(1), encodeMonth(2), encodeMonth(3));
  }

  @Test
  void onlyAChangeOfBoundsMixesSlices() {
    TableLayout layout = createTable(2).layout();

    assertThat(layout.mixesSlicesWith(createTable(2).layout())).isFalse();
    assertThat(layout.mixesSlicesWith(createTable(3).layout())).isTrue();
  }

  @Test
  void fullTableMergesItsOldestSlices() {
    int boundCount = TableLayout.MAX_PART_COUNT - 1;
    LocalDateTime now = START.plusMonths(boundCount).atStartOfDay();

    assertThat(MonthlySlices.addNextBound(createTable(boundCount), 1, now).sliceBounds())
        .hasSize(boundCount)
        .startsWith(encodeMonth(2))
        .endsWith(encodeMonth(boundCount + 1));
  }

  @Test
  void gapBetweenTheHistoryAndThePresentBecomesOneSlice() {
    LayoutChange.Fragment change = LayoutChange.Fragment.of(createTable(9));

    assertThat(MonthlySlices.mergeEmptySlices(change, 8, slice -> slice > 1).sliceBounds())
        .containsExactly(
            encodeMonth(1), encodeMonth(2), encodeMonth(3), encodeMonth(8), encodeMonth(9));
  }

  @Test
  void ascendingKeysGetRangesAndRandomOnesKeepTheirEntries() {
    SliceProfile first = createProfile(0, 10, 5, "2020-01-31");
    SliceProfile crowded = createProfile(11, 20, 100_000, "2020-02-29");
    Map<Integer, SliceProfile> ascending =
        Map.of(0, first, 1, crowded, 2, createProfile(21, 30, 5, "2020-03-04"));
    Map<Integer, SliceProfile> random =
        Map.of(0, first, 1, crowded, 2, createProfile(0, 19, 5, "2020-03-04"));

    assertThat(
            new SliceClosing(createTable(3), ascending, 3, true)
                .chooseStates()
                .sliceStates()
                .values())
        .containsExactly(
            new SliceState(true, true, first.keyRanges()),
            new SliceState(true, false, crowded.keyRanges()),
            SliceState.PROBED,
            SliceState.LISTED);
    assertThat(
            new SliceClosing(createTable(3), random, 3, true).chooseStates().sliceStates().values())
        .containsExactly(
            new SliceState(true, true, null),
            new SliceState(true, false, null),
            SliceState.LISTED,
            SliceState.LISTED);
  }

  private static SliceProfile createProfile(
      long minId, long maxId, long maxRowsPerParent, String lastDay) {
    return new SliceProfile(
        maxId - minId + 1,
        maxRowsPerParent,
        List.of(new Span(KeyCodec.encode(minId), KeyCodec.encode(maxId).successor())),
        LocalDate.parse(lastDay));
  }

  private static Bytes encodeMonth(int monthIndex) {
    return KeyCodec.encode(START.plusMonths(monthIndex));
  }

  private static TableDescriptor createTable(int boundCount) {
    TableDefinition definition =
        new TableDefinition(
            "events",
            List.of(
                new ColumnDescriptor("id", SqlType.INT8, true, null, false),
                new ColumnDescriptor("day", SqlType.DATE, true, null, false)),
            new TableDefinition.KeyDefinition("events_pkey", List.of(0)),
            List.of(),
            List.of(),
            List.of());
    List<Bytes> bounds =
        IntStream.rangeClosed(1, boundCount).mapToObj(SlicePolicyTest::encodeMonth).toList();
    return Catalog.EMPTY
        .createTable(definition, _ -> 0)
        .applyLayoutChange(
            new LayoutChange.Fragment("events", List.of(), 1, bounds)
                .withSliceState(Bytes.EMPTY, SliceState.LISTED))
        .getTable("events");
  }
}
