package dev.muro.txn.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class WrittenKeysTest {
  private static final int[] KEY_BYTES = {0, 1, 0x7F, 0x80, 0xFF};
  private static final int BULK_WRITE_COUNT = 65;

  private record Pending(
      int id, List<Write> writes, WrittenKeys.Registration<Integer> registration) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final WrittenKeys<Integer> index = new WrittenKeys<>();

  /** Newest first. */
  private final List<Pending> pending = new ArrayList<>();

  /** Enough steps to pass a reset of the indexed lengths. */
  @Test
  void findsEveryWriterInOrderAndOnlyThoseForKeysAndPrefixes() {
    for (int step = 0; step < 70_000; step++) {
      if (random.nextInt(20) < pending.size()) {
        index.removeWrites(pending.remove(random.nextInt(pending.size())).registration());
      } else {
        List<Write> writes =
            Stream.generate(() -> new Write(generateKey(), null))
                .limit(random.nextInt(50) == 0 ? BULK_WRITE_COUNT : random.nextInt(4))
                .toList();
        pending.addFirst(new Pending(step, writes, index.addWrites(step, writes, false)));
      }
      Bytes first = generateKey();
      Bytes second = generateKey();
      checkCandidates(KeyRange.ofKey(first), true);
      checkCandidates(KeyRange.ofSpan(Span.ofPrefix(first.concat(Bytes.of(1)))), true);
      checkCandidates(new KeyRange(Bytes.min(first, second), Bytes.max(first, second)), false);
    }
  }

  private void checkCandidates(KeyRange range, boolean exact) {
    List<Integer> expected =
        pending.stream()
            .filter(
                added ->
                    added.writes().size() == BULK_WRITE_COUNT
                        || added.writes().stream()
                            .anyMatch(write -> range.containsKey(write.key())))
            .map(Pending::id)
            .toList();
    List<Integer> found = new ArrayList<>();
    index.findCandidates(range).forEach(found::add);
    if (!exact) {
      found.retainAll(expected);
    }
    assertThat(found).as("%s", range).isEqualTo(expected);
  }

  private Bytes generateKey() {
    Bytes key = Bytes.of(0, 0, 1 + random.nextInt(2), random.nextInt(2));
    for (int count = random.nextInt(4); count > 0; count--) {
      key = key.concat(Bytes.of(KEY_BYTES[random.nextInt(KEY_BYTES.length)]));
    }
    return key;
  }
}
