package dev.muro.planner.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.types.PaddedString;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlArray;
import dev.muro.types.json.Json;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableSketchTest {
  @Test
  void rangeEstimateSeparatesInfiniteDatesFromTheHistogram() {
    TableSketch sketch = new TableSketch(1, 1024, 1);
    for (int day = 0; day < 1000; day++) {
      LocalDate date =
          day < 400 ? LocalDate.ofEpochDay(day) : day < 500 ? LocalDate.MIN : LocalDate.MAX;
      sketch.addRow(new Object[] {date}, false);
    }
    ColumnStatistics column = sketch.summarize(1000, 8000, List.of()).columns().getFirst();
    double infinity = ColumnStatistics.toPosition(LocalDate.MAX);

    assertThat(column.estimateRangeFraction(300, 400)).isCloseTo(0.1, within(0.01));
    assertThat(column.estimateRangeFraction(300, infinity)).isCloseTo(0.6, within(0.01));
    assertThat(column.estimateRangeFraction(infinity, infinity)).isCloseTo(0.5, within(0.01));
    assertThat(column.estimateRangeFraction(-infinity, 100)).isCloseTo(0.2, within(0.01));
  }

  @Test
  void sketchGrowsFarMoreSlowlyThanTheColumnCount() {
    TableSketch.Encoded wide = sketchRows(1600);
    Codec<TableSketch.Encoded> codec = Codec.of(TableSketch.Encoded.class);

    assertThat(codec.encode(wide).length()).isLessThan(4 * codec.encode(sketchRows(100)).length());
    assertThat(wide.columns().stream().mapToInt(column -> column.positions().centroids().size()))
        .allMatch(centroidCount -> centroidCount <= 32);

    TableSketch merged = new TableSketch(1600, 1024, 0);
    merged.merge(wide);
    ColumnStatistics column = merged.summarize(1000, 8000, List.of()).columns().getLast();
    assertThat(column.estimateRangeFraction(0, 300)).isCloseTo(0.3, within(0.07));
    assertThat(column.estimateDistinctCount(1000)).isCloseTo(1000, within(150.0));
  }

  /** A node of an earlier release sends precise sketches for any number of columns. */
  @Test
  void coarseSketchMergesAPreciseOne() {
    ColumnSketch precise = new ColumnSketch(0);
    for (long row = 0; row < 10_000; row++) {
      precise.addValue(row % 2 == 0 ? 0 : row, 2, 0, false);
    }
    ColumnSketch coarse = new ColumnSketch(4);
    coarse.merge(precise.encode());
    ColumnSketch restored = new ColumnSketch(0);
    restored.merge(coarse.encode());

    ColumnStatistics column = restored.summarize(10_000, 0, 10_000);
    assertThat(column.estimateEqualFraction(0L)).isCloseTo(0.5, within(0.05));
    assertThat(column.estimateDistinctCount(10_000)).isCloseTo(5000, within(750.0));
  }

  private static TableSketch.Encoded sketchRows(int columnCount) {
    TableSketch sketch = new TableSketch(columnCount, 1024, 1);
    for (long row = 0; row < 1000; row++) {
      sketch.addRow(Collections.nCopies(columnCount, row).toArray(), false);
    }
    return sketch.encode();
  }

  @Test
  void boundsTheSampleOfLargeValuesInBytes() {
    String text = "x".repeat(4000);
    Json json = new Json(Json.quote(text), true);
    for (Object[] row :
        List.of(
            new Object[] {json},
            new Object[] {new PaddedString(text, 0)},
            new Object[] {SqlArray.of(List.of(json))},
            new Object[] {SqlArray.of(Collections.nCopies(2000, 1L))},
            new Object[] {new BigDecimal("9".repeat(4000))},
            Collections.nCopies(40, "x".repeat(90)).toArray())) {
      TableSketch sketch = new TableSketch(row.length, 1024, 1);
      for (int index = 0; index < 500; index++) {
        assertThat(sketch.addRow(row, false)).isGreaterThan(RowCodec.encode(row).length() / 2);
      }
      assertThat(sketch.encode().sample().values().stream().mapToInt(Bytes::length).sum())
          .isBetween(1, 256 * 1024);
    }
  }
}
