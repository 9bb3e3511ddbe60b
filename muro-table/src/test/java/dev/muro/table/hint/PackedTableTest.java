package dev.muro.table.hint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PackedTableTest {
  private static final int KEY_SPACE_ID = 100;
  private static final long FIRST_ID = 20_000_000;

  private final Random random = new Random(1);

  @Test
  void findsEveryValueOfRandomKeysAndColumns() {
    for (int round = 0; round < 300; round++) {
      long firstKey = random.nextLong() >> random.nextInt(2, Long.SIZE);
      long maxGap = 1L << random.nextInt(round % 2 == 0 ? 2 : 50);
      boolean hasTextKeys = random.nextInt(4) == 0;
      boolean endsWithKey = random.nextBoolean();
      long[] bases = random.longs(1 + random.nextInt(3)).map(base -> base >> 1).toArray();
      long range = 1L << random.nextInt(PackedTable.MAX_FIELD_BITS);
      List<KeyValue> entries = new ArrayList<>();
      for (long id = firstKey, count = 1 + random.nextInt(300); count > 0; count--) {
        Bytes key = KeyCodec.encode(hasTextKeys ? "key" + id : id);
        Bytes path =
            KeyCodec.encode(
                LongStream.of(bases).mapToObj(base -> base + random.nextLong(range)).toArray());
        entries.add(
            new KeyValue(
                StorageKeys.createKey(KEY_SPACE_ID, key), endsWithKey ? path.concat(key) : path));
        id += 1 + random.nextLong(maxGap);
      }
      assertPackedAndExact(entries);
    }
  }

  @Test
  void extremeKeysAndValuesDoNotOverflow() {
    assertPackedAndExact(
        List.of(createEntry(Long.MIN_VALUE, Long.MIN_VALUE), createEntry(0L, Long.MIN_VALUE + 1)));
    assertPackedAndExact(List.of(createEntry(Long.MIN_VALUE, 1L), createEntry(Long.MAX_VALUE, 2L)));
    HintSegment dense = assertPackedAndExact(List.of(createEntry(Long.MAX_VALUE, Long.MAX_VALUE)));
    assertThat(findValue(dense, createKey(Long.MIN_VALUE))).isNull();
  }

  @Test
  void consecutiveKeysTakeOnlyTheBitsOfTheirValuesAndMatchNoAbsentKey() {
    List<KeyValue> entries =
        createEntries(id -> createEntry(id, random.nextLong(41), random.nextLong(12_000_000), id));
    KeyValue removed = entries.remove(1_000);
    HintSegment segment = assertPackedAndExact(entries);

    assertThat(measureBitsPerEntry(segment)).isLessThan(30.1);
    assertThat(List.of(removed.key(), createKey(FIRST_ID - 1), createKey(2 * FIRST_ID)))
        .allMatch(key -> findValue(segment, key) == null);
  }

  @Test
  void hashedKeysAddThirteenBitsAndMatchFewAbsentKeys() {
    HintSegment segment = assertPackedAndExact(createEntries(id -> createEntry("DE" + id, id)));

    assertThat(measureBitsPerEntry(segment)).isLessThan(16 + 13);
    assertThat(LongStream.range(0, 100_000))
        .filteredOn(id -> findValue(segment, createKey("FR" + id)) != null)
        .hasSizeLessThan(100_000 / 200);
  }

  @Test
  void irregularValuesAreStoredInBuckets() {
    BytesWriter descending = new BytesWriter();
    KeyCodec.writeValue(descending, 5L, true);
    for (Bytes value :
        List.of(
            KeyCodec.encode("text"),
            KeyCodec.encode((Object) null),
            KeyCodec.encode(5L, 6L),
            KeyCodec.encode(Long.MIN_VALUE),
            descending.toBytes())) {
      HintSegment segment =
          buildSegment(List.of(createEntry(1L, 7L), new KeyValue(createKey(2L), value)));
      assertThat(segment.table()).isInstanceOf(BucketTable.class);
      assertThat(findValue(segment, createKey(2L))).isEqualTo(value);
    }
  }

  private static List<KeyValue> createEntries(LongFunction<KeyValue> toEntry) {
    return new ArrayList<>(
        LongStream.range(FIRST_ID, FIRST_ID + SegmentFetcher.SEGMENT_ENTRY_COUNT)
            .mapToObj(toEntry)
            .toList());
  }

  private static KeyValue createEntry(Object key, Object... values) {
    return new KeyValue(createKey(key), KeyCodec.encode(values));
  }

  private static Bytes createKey(Object key) {
    return StorageKeys.createKey(KEY_SPACE_ID, KeyCodec.encode(key));
  }

  private static HintSegment buildSegment(List<KeyValue> entries) {
    return HintSegment.buildCompact(StorageKeys.createSpan(KEY_SPACE_ID), 1, entries, false);
  }

  private static HintSegment assertPackedAndExact(List<KeyValue> entries) {
    HintSegment segment = buildSegment(entries);
    assertThat(segment.table()).isInstanceOf(PackedTable.class);
    assertThat(entries).allMatch(entry -> entry.value().equals(findValue(segment, entry.key())));
    return segment;
  }

  private static double measureBitsPerEntry(HintSegment segment) {
    return (double) segment.getSizeBytes() * Byte.SIZE / segment.entryCount();
  }

  private static @Nullable Bytes findValue(HintSegment segment, Bytes key) {
    return segment.findValue(key, HintTable.hashKey(key));
  }
}
