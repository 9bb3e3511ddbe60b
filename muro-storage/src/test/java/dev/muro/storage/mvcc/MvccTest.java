package dev.muro.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.rocks.RocksStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MvccTest {
  private static final Span ALL_KEYS =
      new Span(Bytes.EMPTY, Bytes.wrap(new byte[] {-1, -1, -1, -1}));

  /** The bytes that the escaping of history keys treats specially. */
  private static final byte[] KEY_BYTES = {0, 1, -1};

  private final Store store;
  private final SplittableRandom random = new SplittableRandom(1);

  /** Every version that was written; an empty value is a tombstone. */
  private final NavigableMap<Bytes, NavigableMap<Long, Optional<Bytes>>> model = new TreeMap<>();

  MvccTest(@TempDir Path directory) {
    store = RocksStore.open(directory);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void readsMatchModelUnderWritesAndGarbageCollection() {
    for (long now = 0; now < 6000; now += 3) {
      // The retained period varies, so that chains are both pruned and filled.
      long threshold = now - now % 1500 * 9 / 10;
      Garbage garbage = Garbage.find(store, drawSpan(), threshold, 1 + random.nextInt(50));
      Garbage patches = ExpiredPatches.find(store, ALL_KEYS, now % 21 == 0 ? threshold : 0);
      WriteBatch writes = store.createBatch();
      for (int count = random.nextInt(6); count > 0; count--) {
        writeVersion(
            writes,
            drawKey(),
            now + 3 - count / 2,
            random.nextInt(now % 3000 < 1500 ? 3 : 60) == 0,
            threshold);
      }
      store.write(writes);
      WriteBatch deletions = store.createBatch();
      garbage.addDeletions(deletions);
      patches.addDeletions(deletions);
      store.write(deletions);

      long timestamp = random.nextLong(threshold, now + 5);
      Bytes key = drawKey();
      assertThat(Optional.ofNullable(Mvcc.get(store, key, timestamp).value()))
          .isEqualTo(readModel(key, timestamp));
      checkScan(drawSpan(), timestamp, Direction.FORWARD);
      checkScan(drawSpan(), timestamp, Direction.REVERSE);
      checkCursor(timestamp);
      assertThat(KeyVersion.listVersions(store, key, timestamp))
          .isEqualTo(
              model
                  .getOrDefault(key, new TreeMap<>())
                  .tailMap(timestamp, false)
                  .reversed()
                  .entrySet()
                  .stream()
                  .map(
                      version ->
                          new KeyVersion(key, version.getKey(), version.getValue().orElse(null)))
                  .toList());
    }
  }

  @Test
  void smallChangesOfAWideValueNeedNoHistoryAndDoNotAccumulate() {
    Bytes key = encodeNumber(1);
    Bytes padding = Bytes.wrap(new byte[1000]);
    LongFunction<Bytes> encodeRow =
        number -> encodeNumber(number).concat(padding).concat(encodeNumber(-number));
    for (long timestamp = 1; timestamp <= 1000; timestamp++) {
      WriteBatch batch = store.createBatch();
      Mvcc.put(batch, key, timestamp, encodeRow.apply(timestamp), timestamp - 5);
      assertThat(batch.getSizeBytes()).isLessThan(1150);
      store.write(batch);
    }

    assertThat(countStoreEntries()).isEqualTo(1);
    for (long timestamp = 995; timestamp <= 1000; timestamp++) {
      assertThat(Mvcc.get(store, key, timestamp))
          .isEqualTo(new GetResult(encodeRow.apply(timestamp), 1000));
    }
  }

  @Test
  void chainHasItsStoredFormat() {
    WriteBatch batch = store.createBatch();
    Mvcc.put(batch, Bytes.of(7), 1, Bytes.of(0xA, 0xB, 0xC));
    Mvcc.put(batch, Bytes.of(7), 2, Bytes.of(0xA, 0xD, 0xE, 0xC));

    assertThat(batch.get(Bytes.of(4, 7)))
        .hasToString("0200000000000000020d00000000000000010000000000000002040102010b0a0d0e0c");
  }

  @Test
  void batchThatSupersedesWideValuesStaysSmallAndAtomic() {
    Bytes wideValue = Bytes.wrap(new byte[50_000]);
    List<Bytes> keys = IntStream.range(0, 200).mapToObj(MvccTest::encodeNumber).toList();
    WriteBatch insertions = store.createBatch();
    keys.forEach(key -> Mvcc.put(insertions, key, 10, wideValue));
    store.write(insertions);

    WriteBatch batch = store.createBatch();
    for (Bytes key : keys) {
      Mvcc.updateIfPresent(batch, key, 20, Bytes::successor, 0);
      Mvcc.put(batch, key, 30, key);
      Mvcc.delete(batch, key, 40);
    }

    assertThat(batch.getSizeBytes()).isLessThan(500_000);
    for (Bytes key : keys) {
      assertThat(readVersions(key))
          .containsExactly(null, wideValue, wideValue, wideValue, wideValue);
    }
    store.write(batch);
    for (Bytes key : keys) {
      assertThat(readVersions(key))
          .containsExactly(null, wideValue, wideValue.successor(), key, null);
    }
  }

  private List<Bytes> readVersions(Bytes key) {
    return IntStream.of(5, 15, 25, 35, 45)
        .mapToObj(timestamp -> Mvcc.get(store, key, timestamp).value())
        .toList();
  }

  @Test
  void readsReportNewerTombstone() {
    Bytes key = encodeNumber(1);
    WriteBatch batch = store.createBatch();
    Mvcc.put(batch, key, 10, key);
    Mvcc.delete(batch, key, 20);
    store.write(batch);

    assertThat(Mvcc.get(store, key, 15)).isEqualTo(new GetResult(key, 20));
    assertThat(Mvcc.get(store, key, 5)).isEqualTo(new GetResult(null, 20));
    assertThat(Mvcc.scan(store, ALL_KEYS, 5, Direction.FORWARD, 10, 1000))
        .isEqualTo(new ScanResult(List.of(), null, 20));
  }

  @Test
  void garbageCollectionLeavesOneEntryPerLiveKey() {
    WriteBatch writes = store.createBatch();
    for (long timestamp = 1; timestamp <= 500; timestamp++) {
      writeVersion(writes, drawKey(), timestamp, random.nextBoolean(), 0);
    }
    store.write(writes);

    for (Span span = ALL_KEYS; span != null; ) {
      Garbage garbage = Garbage.find(store, span, 500, 7);
      WriteBatch deletions = store.createBatch();
      garbage.addDeletions(deletions);
      store.write(deletions);
      span = garbage.getResumeSpan();
    }

    assertThat(countStoreEntries())
        .isEqualTo(model.keySet().stream().filter(key -> readModel(key, 500).isPresent()).count());
  }

  @Test
  void garbageOfAHotKeyIsDeletedInASmallBatch() {
    Bytes hotKey = encodeNumber(1);
    WriteBatch writes = store.createBatch();
    for (int timestamp = 1; timestamp <= 5000; timestamp++) {
      Mvcc.put(writes, hotKey, timestamp, encodeNumber(timestamp));
    }
    store.write(writes);

    WriteBatch deletions = store.createBatch();
    Garbage.find(store, ALL_KEYS, 4990, 128).addDeletions(deletions);
    store.write(deletions);

    assertThat(deletions.getPointWrites()).hasSizeLessThan(300);
    assertThat(countStoreEntries()).isLessThanOrEqualTo(2);
    assertThat(Mvcc.get(store, hotKey, 4990).value()).isEqualTo(encodeNumber(4990));
  }

  @Test
  void clearSpanDeletesHistory() {
    WriteBatch batch = store.createBatch();
    Mvcc.put(batch, encodeNumber(1), 10, Bytes.EMPTY);
    Mvcc.put(batch, encodeNumber(1), 20, Bytes.EMPTY);
    Mvcc.put(batch, encodeNumber(2), 10, Bytes.EMPTY);
    store.write(batch);

    batch = store.createBatch();
    Mvcc.clearSpan(batch, new Span(encodeNumber(1), encodeNumber(2)));
    store.write(batch);

    assertThat(countStoreEntries()).isEqualTo(1);
  }

  @Test
  void statisticsFollowSkewedKeyDistribution() {
    int keyCount = 100_000;
    WriteBatch batch = store.createBatch();
    for (long index = 0; index < keyCount; index++) {
      byte[] value = new byte[100];
      random.nextBytes(value);
      Mvcc.put(batch, encodeNumber(index * index), 1, Bytes.wrap(value));
    }
    store.write(batch);
    store.flush();

    assertThat(SpanStatistics.estimateSizeBytes(store, ALL_KEYS))
        .isBetween(10_000_000L, 14_000_000L);
    assertThat(SpanStatistics.estimateSizeBytes(store, new Span(encodeNumber(0), encodeNumber(9))))
        .isBetween(300L, 400L);
    List<Bytes> samples = SpanStatistics.sampleKeys(store, ALL_KEYS, 9);
    assertThat(samples).hasSize(9);
    for (int index = 0; index < samples.size(); index++) {
      double rank = Math.sqrt((double) ByteBuffer.wrap(samples.get(index).unwrap()).getLong());
      assertThat(rank / keyCount).isBetween((index + 0.8) / 10, (index + 1.2) / 10);
    }
    assertThat(SpanStatistics.sampleKeys(store, new Span(encodeNumber(0), encodeNumber(2)), 9))
        .containsExactly(encodeNumber(0), encodeNumber(1));
  }

  private void checkScan(Span span, long timestamp, Direction direction) {
    List<KeyValue> expected = new ArrayList<>();
    for (Bytes key : model.subMap(span.start(), span.end()).keySet()) {
      readModel(key, timestamp).ifPresent(value -> expected.add(new KeyValue(key, value)));
    }
    List<KeyValue> actual = new ArrayList<>();
    for (Span remainder = span; remainder != null; ) {
      int maxRows = 1 + random.nextInt(5);
      ScanResult result =
          Mvcc.scan(store, remainder, timestamp, direction, maxRows, 1 + random.nextInt(100));
      assertThat(result.rows()).hasSizeLessThanOrEqualTo(maxRows);
      actual.addAll(result.rows());
      remainder = result.resumeSpan();
    }
    assertThat(actual).isEqualTo(direction == Direction.FORWARD ? expected : expected.reversed());
  }

  private void checkCursor(long timestamp) {
    try (VersionCursor cursor = new VersionCursor(store, ALL_KEYS, timestamp)) {
      while (cursor.next()) {
        assertThat(
                Optional.ofNullable(cursor.openValue())
                    .map(value -> value.readRaw(value.remaining())))
            .isEqualTo(readModel(cursor.copyKey(), timestamp));
      }
    }
  }

  /** Returns {@code value} with a few bytes changed, inserted or removed, or rarely a new value. */
  private Bytes mutateValue(Bytes value) {
    if (value.length() < 3 || random.nextInt(40) == 0) {
      return drawBytes(random.nextInt(200));
    }
    int start = random.nextInt(value.length() - 2);
    Bytes mutated =
        value
            .slice(0, start)
            .concat(drawBytes(random.nextBoolean() ? 2 : random.nextInt(5)))
            .concat(value.slice(start + 2, value.length()));
    return random.nextInt(6) == 0 ? mutateValue(mutated) : mutated;
  }

  private void writeVersion(
      WriteBatch batch, Bytes key, long timestamp, boolean tombstone, long threshold) {
    Optional<Bytes> value =
        tombstone
            ? Optional.empty()
            : Optional.of(mutateValue(readModel(key, timestamp).orElse(Bytes.EMPTY)));
    value.ifPresentOrElse(
        bytes -> Mvcc.put(batch, key, timestamp, bytes, threshold),
        () -> Mvcc.delete(batch, key, timestamp));
    model.computeIfAbsent(key, _ -> new TreeMap<>()).put(timestamp, value);
  }

  private Optional<Bytes> readModel(Bytes key, long timestamp) {
    return Optional.ofNullable(model.getOrDefault(key, new TreeMap<>()).floorEntry(timestamp))
        .flatMap(Map.Entry::getValue);
  }

  private long countStoreEntries() {
    long entryCount = 0;
    try (StoreIterator iterator = store.openIterator(ALL_KEYS, Direction.FORWARD)) {
      while (iterator.next()) {
        entryCount++;
      }
    }
    return entryCount;
  }

  private Bytes drawKey() {
    return drawBytes(random.nextInt(4));
  }

  private Bytes drawBytes(int length) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return Bytes.wrap(bytes);
  }

  private Span drawSpan() {
    Bytes first = drawKey();
    Bytes second = drawKey();
    return first.compareTo(second) < 0 ? new Span(first, second) : ALL_KEYS;
  }

  private static Bytes encodeNumber(long number) {
    return Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }

  @Test
  void insertOverATombstoneKeepsTheHistory() {
    Bytes key = Bytes.of(1);
    WriteBatch batch = store.createBatch();
    Mvcc.insert(batch, key, 1, Bytes.of(10));
    Mvcc.delete(batch, key, 2);
    Mvcc.updateIfPresent(batch, key, 3, _ -> Bytes.of(30), 0);
    Mvcc.insert(batch, key, 4, Bytes.of(40));
    Mvcc.updateIfPresent(batch, key, 5, value -> value.concat(value), 0);
    store.write(batch);

    assertThat(
            IntStream.rangeClosed(1, 5)
                .mapToObj(timestamp -> Mvcc.get(store, key, timestamp).value()))
        .containsExactly(Bytes.of(10), null, null, Bytes.of(40), Bytes.of(40, 40));
  }
}
