package dev.muro.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowsTest {
  @ParameterizedTest
  @CsvSource({"10, 1024", "100000, 11", "4000000, 1"})
  void takenBatchesAreBoundedInBytes(int valueLength, int expectedRowCount) {
    String value = "x".repeat(valueLength);
    List<Object[]> rows =
        LongStream.range(0, 1200).mapToObj(id -> new Object[] {id, value}).toList();
    Iterator<Object[]> iterator = rows.iterator();

    List<Object[]> taken = new ArrayList<>(Rows.takeBatch(iterator).getRows());
    assertThat(taken.size()).isEqualTo(expectedRowCount);
    for (RowBatch batch = Rows.takeBatch(iterator);
        batch != null;
        batch = Rows.takeBatch(iterator)) {
      taken.addAll(batch.getRows());
    }
    assertThat(taken.stream().map(row -> row[0]).toList())
        .isEqualTo(LongStream.range(0, 1200).boxed().toList());
  }
}
