package dev.muro.bench.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
  @Test
  void eachConnectionTakesItsOwnRange() {
    BatchQueue batches = new BatchQueue(8, 3);

    assertThat(IntStream.range(0, 3).mapToObj(connection -> takeAll(batches, connection)))
        .containsExactly(List.of(0, 1), List.of(2, 3, 4), List.of(5, 6, 7));
  }

  @Test
  void finishedConnectionTakesHalfOfTheLongestRemainder() {
    BatchQueue batches = new BatchQueue(16, 2);

    assertThat(takeAll(batches, 1)).containsExactly(8, 9, 10, 11, 12, 13, 14, 15, 4, 5, 6, 7);
    assertThat(takeAll(batches, 0)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void connectionsShareASingleRangeUntilItIsCancelled() {
    BatchQueue batches = new BatchQueue(8, 1);

    assertThat(IntStream.range(0, 3).map(batches::takeBatch)).containsExactly(0, 1, 2);
    batches.cancel();
    assertThat(takeAll(batches, 0)).isEmpty();
  }

  private static List<Integer> takeAll(BatchQueue batches, int connectionIndex) {
    return IntStream.generate(() -> batches.takeBatch(connectionIndex))
        .takeWhile(batch -> batch >= 0)
        .boxed()
        .toList();
  }
}
