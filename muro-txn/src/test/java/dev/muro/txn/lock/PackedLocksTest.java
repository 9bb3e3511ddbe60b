package dev.muro.txn.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the conflicts with few and with many large commits to a search of all their keys. */
final class PackedLocksTest {
  private static final int KEY_COUNT = 3000;

  @Test
  void findsExactlyTheHoldersOfTheRequestedKeys() {
    SplittableRandom random = new SplittableRandom(1);
    LockIndex index = new LockIndex();
    Map<LockHolder, List<Bytes>> heldKeys = new LinkedHashMap<>();
    for (int step = 0; step < 2000; step++) {
      // The number of holders rises above the filter's threshold and falls to zero in turn.
      if (heldKeys.isEmpty() || random.nextInt(10) < (step / 100 % 2 == 0 ? 7 : 1)) {
        List<Bytes> keys =
            random
                .ints(30, 0, KEY_COUNT)
                .sorted()
                .distinct()
                .mapToObj(PackedLocksTest::createKey)
                .toList();
        LockHolder holder = createHolder(step);
        index.addWriteLocks(
            holder,
            PackedWrites.pack(
                keys.stream().map(key -> new Write(key, key, Write.Kind.INSERT)).toList()));
        heldKeys.put(holder, keys);
      } else {
        LockHolder holder = List.copyOf(heldKeys.keySet()).get(random.nextInt(heldKeys.size()));
        index.removeLocks(holder);
        heldKeys.remove(holder);
      }
      List<Lock> locks = new ArrayList<>();
      random
          .ints(20, 0, KEY_COUNT)
          .forEach(key -> locks.add(Lock.ofKey(createKey(key), LockMode.WRITE)));
      int start = random.nextInt(KEY_COUNT);
      Span span = new Span(createKey(start), createKey(start + 5));
      locks.add(new Lock(KeyRange.ofSpan(span), LockMode.SHARED, FieldLock.ALL_FIELDS));
      assertThat(index.findConflicts(createHolder(-1), locks))
          .containsExactlyElementsOf(
              heldKeys.keySet().stream()
                  .filter(holder -> overlapsAny(heldKeys.get(holder), locks))
                  .toList());
    }
  }

  private static boolean overlapsAny(List<Bytes> keys, List<Lock> locks) {
    return locks.stream().anyMatch(lock -> keys.stream().anyMatch(lock.range().toSpan()::contains));
  }

  private static Bytes createKey(int number) {
    return Bytes.of(0, 0, 1, 0, number >> 8, number);
  }

  private static LockHolder createHolder(int number) {
    return LockTable.createTransientHolder(
        new Contender(new TransactionId(new NodeId(1), 0, number), number));
  }
}
