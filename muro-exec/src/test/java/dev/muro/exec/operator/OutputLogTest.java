package dev.muro.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.types.EvaluationContext;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputLogTest {
  private final MuroException failure = new MuroException(SqlState.SERIALIZATION_FAILURE, "lost");

  @TempDir Path directory;

  @Test
  void skipsEachRowAsOftenAsItWasRecorded() {
    assertThat(resumeRows(List.of(2L, 1L, 2L), List.of(3L, 2L, 2L, 2L, 1L, 1L), false))
        .containsExactly(3L, 2L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsRowsWhoseDigestsWereSpilled(boolean isOrdered) {
    List<Long> rows = LongStream.rangeClosed(0, 10_000).boxed().toList();

    assertThat(resumeRows(rows.subList(0, 10_000), rows, isOrdered)).containsExactly(10_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, Long.MAX_VALUE})
  void skipsMoreRowsThanMemoryHasDigestsFor(long distinctCount) {
    List<Long> rows = LongStream.range(0, 200_003).map(row -> row % distinctCount).boxed().toList();
    List<Long> recorded = rows.subList(3, rows.size()).reversed();

    assertThat(resumeRows(recorded, rows, false))
        .containsExactlyInAnyOrderElementsOf(rows.subList(0, 3));
    assertThatThrownBy(() -> resumeRows(recorded, rows.subList(4, rows.size()), false))
        .isSameAs(failure);
  }

  @Test
  void failsIfARecordedRowIsMissing() {
    assertThatThrownBy(() -> resumeRows(List.of(1L, 1L), List.of(1L, 2L), false)).isSameAs(failure);
  }

  @Test
  void failsIfANewRowPrecedesARecordedOneInAnOrderedResult() {
    assertThatThrownBy(() -> resumeRows(List.of(2L), List.of(1L, 2L), true)).isSameAs(failure);
  }

  private List<Object> resumeRows(List<Long> recorded, List<Long> repeated, boolean isOrdered) {
    MemoryPool pool = new MemoryPool(new MemoryLedger(12 << 20), directory);
    try (OutputLog log = new OutputLog(pool, Set.of());
        MemoryAccount memory = new MemoryAccount(pool)) {
      createBatches(recorded).forEachRemaining(log::recordRows);
      Iterator<RowBatch> input = createBatches(repeated);
      TaskContext context =
          new TaskContext(
              EvaluationContext.EMPTY, null, (_, _) -> List.of(), memory, () -> {}, null);
      Operator rest =
          log.skipRecordedRows(
              () -> input.hasNext() ? input.next() : null, context, isOrdered, failure);
      return Stream.generate(rest::nextBatch)
          .takeWhile(Objects::nonNull)
          .flatMap(batch -> batch.getRows().stream())
          .map(row -> row[0])
          .toList();
    }
  }

  private static Iterator<RowBatch> createBatches(List<Long> values) {
    return values.stream().map(value -> RowBatch.ofRow(new Object[] {value})).iterator();
  }
}
