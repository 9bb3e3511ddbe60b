package dev.muro.txn.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyMultisetTest {
  @Test
  void matchesListForAllKeyLengthsAndSizes() {
    Random random = new Random(1);
    KeyMultiset multiset = new KeyMultiset();
    List<Bytes> expected = new ArrayList<>();
    for (int targetSize : new int[] {20, 0, 200, 5, 1500, 300, 900, 0}) {
      while (expected.size() != targetSize) {
        Bytes key;
        if (expected.isEmpty() || (expected.size() < targetSize) == (random.nextInt(4) > 0)) {
          key = createKey(random);
          expected.add(key);
          multiset.addKey(key, 1);
        } else {
          key = expected.remove(random.nextInt(expected.size()));
          multiset.removeKey(key, 1);
        }
        Bytes other = createKey(random);
        for (KeyRange range :
            List.of(
                KeyRange.ofKey(key),
                KeyRange.ofKey(other),
                new KeyRange(other, other.successor()),
                new KeyRange(key.successor(), key.successor().concat(other)),
                new KeyRange(Bytes.min(key, other), Bytes.max(key, other)))) {
          assertThat(multiset.mayOverlapRange(range, 1))
              .as("%s", range)
              .isEqualTo(expected.stream().anyMatch(range::containsKey));
        }
      }
    }
  }

  @Test
  void findsKeysBeyondItsSlots() {
    KeyMultiset multiset = new KeyMultiset();
    List<Bytes> keys =
        IntStream.range(0, 5000).mapToObj(index -> Bytes.of(index & 0xFF, index >> 8)).toList();
    keys.forEach(key -> multiset.addKey(key, 1));

    for (Bytes key : keys) {
      assertThat(multiset.mayOverlapRange(KeyRange.ofKey(key), 1)).isTrue();
      multiset.removeKey(key, 1);
      assertThat(multiset.mayOverlapRange(KeyRange.ofKey(key), 1)).isFalse();
    }
  }

  @Test
  void ignoresOccurrencesAboveMaxTimestamp() {
    KeyMultiset multiset = new KeyMultiset();
    Bytes key = Bytes.of(2);
    multiset.addKey(Bytes.of(1), 40);
    List.of(10, 20, 30).forEach(timestamp -> multiset.addKey(key, timestamp));
    multiset.addKey(Bytes.of(3), 5);

    multiset.removeKey(key, 10);

    for (KeyRange range : List.of(KeyRange.ofKey(key), new KeyRange(Bytes.of(1), Bytes.of(3)))) {
      assertThat(multiset.mayOverlapRange(range, 19)).isFalse();
      assertThat(multiset.mayOverlapRange(range, 20)).isTrue();
    }
  }

  @Test
  void findsKeyWhileWriterMovesItsSlot() {
    Random random = new Random(2);
    KeyMultiset multiset = new KeyMultiset();
    Bytes key = Bytes.of(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 7);
    multiset.addKey(key, 1);
    List<Bytes> others = Stream.generate(() -> createKey(random)).limit(700).toList();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int round = 0; round < 300; round++) {
                others.forEach(other -> multiset.addKey(other, 2));
                others.forEach(other -> multiset.removeKey(other, 2));
              }
            });
    int missCount = 0;
    do {
      missCount += multiset.mayOverlapRange(KeyRange.ofKey(key), 1) ? 0 : 1;
    } while (!writer.isDone());
    writer.join();
    assertThat(missCount).isZero();
  }

  /** Keys are mostly zeros, so that many differ only in their length or in one late byte. */
  private static Bytes createKey(Random random) {
    byte[] key = new byte[random.nextInt(72)];
    if (key.length > 0 && random.nextInt(4) > 0) {
      int index = random.nextBoolean() ? key.length - 1 : random.nextInt(key.length);
      key[index] = (byte) (random.nextBoolean() ? 1 : 0xFF);
    }
    return Bytes.wrap(key);
  }
}
