package dev.muro.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeavyHashSetTest {
  @Test
  void containsExactlyTheAddedHashesAlsoIfTheyShareASlot() {
    List<Long> added = List.of(-1024L, 0L, 7L, 1023L, 2048L);
    HeavyHashSet set = new HeavyHashSet();
    added.forEach(set::add);
    assertThat(LongStream.range(-5000, 5000).filter(hash -> set.computeMask(hash) != 0).boxed())
        .containsExactlyElementsOf(added);
  }
}
