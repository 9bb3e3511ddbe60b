package dev.muro.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeavyKeySketchTest {
  private final HeavyKeySketch sketch = new HeavyKeySketch(0.01);
  private final Set<Long> heavyHashes = new HashSet<>();
  private final Random random = new Random(1);

  @Test
  void findsAKeyThatBecomesHeavyLateAndNoOther() {
    addRows(5_000_000, _ -> random.nextLong(100_000));
    assertThat(heavyHashes).isEmpty();
    addRows(50_000, _ -> random.nextInt(10) < 3 ? -1 : random.nextLong(100_000));
    assertThat(heavyHashes).containsExactly(-1L);
  }

  @Test
  void findsAKeyThatRecursWithAFixedPeriod() {
    addRows(20_000, row -> row % 8 == 3 ? -1 : row);
    assertThat(heavyHashes).containsExactly(-1L);
  }

  private void addRows(int rowCount, LongUnaryOperator hashOfRow) {
    for (int start = 0; start < rowCount; start += 1000) {
      long[] hashes = LongStream.range(start, start + 1000).map(hashOfRow).toArray();
      sketch.addHashes(hashes, hashes.length, heavyHashes::add);
    }
  }
}
