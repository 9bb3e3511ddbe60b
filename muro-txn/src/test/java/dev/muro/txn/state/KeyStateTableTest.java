package dev.muro.txn.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Span;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.MirrorBatch.PendingWrite;
import dev.muro.txn.protocol.ParentKeys;
import dev.muro.txn.state.KeyStateTable.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class KeyStateTableTest {
  private static final int[] KEY_BYTES = {0, 1, 0x7F, 0x80, 0xFF};
  private static final int MAX_TIMESTAMP = 10;

  private final SplittableRandom random = new SplittableRandom(1);
  private final KeyStateTable table = new KeyStateTable();

  /** Newest first. */
  private final List<Writer> pending = new ArrayList<>();

  /** Enough steps to pass a reset of the indexed lengths. */
  @Test
  void findsEveryWriterInOrderAndOnlyThoseForKeysAndPrefixes() {
    for (int step = 0; step < 80_000; step++) {
      changeTable(20, 4);
      Bytes first = generateKey(4);
      Bytes second = generateKey(4);
      checkCandidates(KeyRange.ofKey(first), true);
      checkCandidates(KeyRange.ofSpan(Span.ofPrefix(first.concat(Bytes.of(1)))), true);
      checkCandidates(coverKeys(first, second), false);
    }
  }

  @Test
  void probesMatchListForAllKeyLengthsAndTableSizes() {
    for (int maxSize : new int[] {20, 400, 5, 1500, 1}) {
      for (int step = 0; step < 2000; step++) {
        changeTable(maxSize, 72);
        Bytes key =
            pending.isEmpty() || pending.getFirst().getPendingWrite().keys().isEmpty()
                ? generateKey(72)
                : pending.getFirst().getPendingWrite().keys().getFirst();
        Bytes other = generateKey(72);
        for (KeyRange range :
            List.of(
                KeyRange.ofKey(key),
                KeyRange.ofKey(other),
                new KeyRange(key, key.successor()),
                new KeyRange(key.successor(), key.successor().concat(other)),
                KeyRange.ofSpan(Span.ofPrefix(key.slice(0, 3 + random.nextInt(key.length() - 2)))),
                coverKeys(key, other))) {
          checkProbe(range, random.nextInt(MAX_TIMESTAMP));
        }
      }
    }
  }

  @Test
  void probeOfAParentMatchesThoseOfItsRanges() {
    int foundCount = 0;
    for (int step = 0; step < 80_000; step++) {
      changeTable(step / 2000, step % 2 == 0 ? 3 : 72);
      Bytes key =
          pending.isEmpty() || pending.getLast().getPendingWrite().keys().isEmpty()
              ? generateKey(4)
              : pending.getLast().getPendingWrite().keys().getFirst();
      List<TailShape.Source> sources =
          Stream.generate(() -> new TailShape.Source(generateKeySpaceId(), generateKeySpaceId()))
              .limit(1 + random.nextInt(2))
              .toList();
      ParentKeys parent =
          new ParentKeys(
              new TailShape(sources, 1, List.of(), false, 1, 0),
              key.slice(0, 4 + random.nextInt(key.length() - 3)));
      long maxTimestamp = random.nextInt(MAX_TIMESTAMP);

      boolean isFound = table.hasWriteUpTo(parent, maxTimestamp);
      assertThat(isFound)
          .as("%s in step %s", parent, step)
          .isEqualTo(
              parent.listRanges().stream()
                  .flatMap(range -> listWriters(range).stream())
                  .map(Writer::getPendingWrite)
                  .anyMatch(
                      write -> write.timestamp() <= maxTimestamp || !write.spans().isEmpty()));
      foundCount += isFound ? 1 : 0;
    }
    assertThat(foundCount).isBetween(8000, 72_000);
  }

  private int generateKeySpaceId() {
    return new BytesReader(generateKey(1)).readInt();
  }

  @Test
  void keyIsUnchangedOnlyIfItHadNoWriterSinceTheRemovalCount() {
    int unchangedCount = 0;
    for (int round = 0; round < 5000; round++) {
      Bytes key = generateKey(4);
      long removalCount = table.getRemovalCount();
      boolean hadWriter = false;
      for (int step = random.nextInt(6); step > 0; step--) {
        hadWriter |= !listWriters(KeyRange.ofKey(key)).isEmpty();
        changeTable(round % 100, 4);
      }
      hadWriter |= !listWriters(KeyRange.ofKey(key)).isEmpty();

      boolean isUnchanged = table.isUnchangedSince(key, removalCount);
      assertThat(isUnchanged && hadWriter).as("key %s in round %s", key, round).isFalse();
      unchangedCount += isUnchanged ? 1 : 0;
    }
    assertThat(unchangedCount).isGreaterThan(1500);
  }

  @Test
  void otherThreadFindsKeyDuringRemovalsAndRebuilds() {
    Bytes prefix = Bytes.of(0, 0, 1, 0, 7);
    Bytes key = prefix.concat(Bytes.of(7));
    table.addWriter(new Writer(new PendingWrite(0, 1, List.of(key), List.of())));
    CompletableFuture<Void> changes =
        CompletableFuture.runAsync(
            () -> {
              for (int round = 0; round < 300; round++) {
                List<Writer> others =
                    Stream.generate(() -> List.of(random.nextInt(8) == 0 ? key : generateKey(8)))
                        .map(keys -> new Writer(new PendingWrite(0, 2, keys, List.of())))
                        .limit(700)
                        .toList();
                others.forEach(table::addWriter);
                (round % 2 == 0 ? others : others.reversed()).forEach(table::removeWriter);
              }
            });
    int missCount = 0;
    do {
      missCount += table.hasWriteUpTo(KeyRange.ofKey(key), 1) ? 0 : 1;
      missCount += table.hasWriteUpTo(KeyRange.ofSpan(Span.ofPrefix(prefix)), 1) ? 0 : 1;
    } while (!changes.isDone());
    changes.join();
    assertThat(missCount).isZero();
  }

  private void changeTable(int maxSize, int maxSuffixLength) {
    if (random.nextInt(maxSize + 1) < pending.size()) {
      table.removeWriter(pending.remove(random.nextInt(pending.size())));
      return;
    }
    Supplier<Bytes> keys = () -> generateKey(maxSuffixLength);
    long timestamp = random.nextInt(MAX_TIMESTAMP);
    pending.addFirst(
        new Writer(
            random.nextInt(Math.max(50, 2 * maxSize)) == 0
                ? new PendingWrite(
                    0, timestamp, List.of(), List.of(coverKeys(keys.get(), keys.get())))
                : new PendingWrite(
                    0,
                    timestamp,
                    Stream.generate(keys).limit(random.nextInt(4)).toList(),
                    List.of())));
    table.addWriter(pending.getFirst());
  }

  private void checkCandidates(KeyRange range, boolean isExact) {
    List<Writer> expected = listWriters(range);
    List<Writer> found = new ArrayList<>();
    table.findCandidates(range).forEach(found::add);
    if (!isExact) {
      found.retainAll(expected);
    }
    assertThat(found).as("%s", range).isEqualTo(expected);
  }

  private void checkProbe(KeyRange range, long maxTimestamp) {
    assertThat(table.hasWriteUpTo(range, maxTimestamp))
        .as("%s up to %s", range, maxTimestamp)
        .isEqualTo(
            listWriters(range).stream()
                .map(Writer::getPendingWrite)
                .anyMatch(write -> write.timestamp() <= maxTimestamp || !write.spans().isEmpty()));
  }

  private List<Writer> listWriters(KeyRange range) {
    return pending.stream()
        .filter(
            writer ->
                writer.getPendingWrite().keys().stream().anyMatch(range::containsKey)
                    || writer.getPendingWrite().spans().stream().anyMatch(range::overlaps))
        .toList();
  }

  private static KeyRange coverKeys(Bytes first, Bytes second) {
    return new KeyRange(Bytes.min(first, second), Bytes.max(first, second).successor());
  }

  private Bytes generateKey(int maxSuffixLength) {
    byte[] suffix = new byte[random.nextInt(maxSuffixLength)];
    for (int index = 0; index < suffix.length; index++) {
      suffix[index] = (byte) KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return Bytes.of(0, 0, 1 + random.nextInt(2), random.nextInt(2)).concat(Bytes.wrap(suffix));
  }
}
