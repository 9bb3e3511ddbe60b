package dev.muro.planner.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.muro.common.Bytes;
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
