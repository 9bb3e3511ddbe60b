package dev.muro.table.hint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.KeyCodec;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HintTableTest {
  private static final long KEY_COUNT = 100_000;

  @Test
  void copiedSegmentFindsNearlyEveryKey() {
    List<KeyValue> entries =
        LongStream.range(0, KEY_COUNT)
            .mapToObj(key -> new KeyValue(KeyCodec.encode(key), KeyCodec.encode(1L, key)))
            .toList();
    HintSegment segment = HintSegment.build(Span.USER, 1, entries).encode().decode();

    assertThat(
            entries.stream()
                .filter(entry -> !entry.value().equals(findSuffix(segment, entry.key())))
                .count())
        .isLessThan(KEY_COUNT / 5_000);
    assertThat(
            LongStream.range(KEY_COUNT, 2 * KEY_COUNT)
                .filter(key -> findSuffix(segment, KeyCodec.encode(key)) != null)
                .count())
        .isLessThan(KEY_COUNT / 2_500);
  }

  @Test
  void returnsTheNewestSuffixOfEachKey() {
    HintTable table = new HintTable(16 << 20);
    for (long round = 0; round < 2; round++) {
      for (long key = 0; key < KEY_COUNT; key++) {
        table.putSuffix(KeyCodec.encode(key), KeyCodec.encode(round, key));
      }
    }

    assertThat(LongStream.range(0, KEY_COUNT))
        .allMatch(key -> KeyCodec.encode(1L, key).equals(table.findSuffix(KeyCodec.encode(key))));
    assertThat(table.findSuffix(KeyCodec.encode(KEY_COUNT))).isNull();
  }

  @Test
  void staysWithinItsMemory() {
    HintTable table = new HintTable(512 << 10);
    for (long key = 0; key < KEY_COUNT; key++) {
      table.putSuffix(KeyCodec.encode(key), KeyCodec.encode(key));
    }

    long storedCount =
        LongStream.range(0, KEY_COUNT)
            .filter(key -> table.findSuffix(KeyCodec.encode(key)) != null)
            .count();
    assertThat(storedCount).isBetween(1L, (512L << 10) / 20);
  }

  @Test
  void segmentsOfThirtyMillionRowsTakeUnderTenBytesPerEntry() {
    assertThat(measureEntryBytes(KeyCodec::encode)).isLessThan(7);
    assertThat(measureEntryBytes(id -> KeyCodec.encode("DE" + id))).isLessThan(10);
  }

  private static double measureEntryBytes(Function<Long, Bytes> toIndexKey) {
    Random random = new Random(1);
    List<KeyValue> entries =
        random
            .longs(0, 30_000_000)
            .distinct()
            .limit(4096)
            .mapToObj(
                id ->
                    new KeyValue(
                        StorageKeys.createKey(100, toIndexKey.apply(id)),
                        KeyCodec.encode(random.nextLong(41), random.nextLong(12_000_000), id)))
            .toList();
    HintSegment segment = HintSegment.build(StorageKeys.createSpan(100), 1, entries);
    // Two keys of a bucket can have the same 16 bits of their hashes.
    assertThat(entries)
        .filteredOn(entry -> !entry.value().equals(findSuffix(segment, entry.key())))
        .hasSizeLessThan(3);
    return (double) segment.getSizeBytes() / entries.size();
  }

  private static @Nullable Bytes findSuffix(HintSegment segment, Bytes key) {
    return segment.findValue(key, HintTable.hashKey(key));
  }
}
