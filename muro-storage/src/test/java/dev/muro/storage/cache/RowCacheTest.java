package dev.muro.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.rocks.RocksStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RowCacheTest {
  private static final int[] KEY_BYTES = {0, 1, 2, 3, 4, 5, 0xFF};

  @TempDir Path directory;
  private int storeReadCount;

  /** A view bypasses the cache. The small cache wraps around many times. */
  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 16 << 20})
  void readsEqualUncachedReads(int cacheBytes) {
    SplittableRandom random = new SplittableRandom(cacheBytes);
    try (Store store = RocksStore.open(directory, 1 << 20, cacheBytes, _ -> {})) {
      for (int step = 0; step < 10_000; step++) {
        if (random.nextInt(3) == 0) {
          writeRandomBatch(store, random);
        }
        Bytes key = generateKey(random);
        Direction direction = Direction.values()[random.nextInt(2)];
        int limit = 1 + random.nextInt(40);
        try (StoreView view = store.openView()) {
          assertThat(store.get(key)).as("key %s", key).isEqualTo(view.get(key));
          assertThat(scanPrefix(store, key, direction, limit))
              .as("prefix %s", key)
              .isEqualTo(scanPrefix(view, key, direction, limit));
        }
      }
    }
  }

  @Test
  void writtenRowsStayCached() {
    try (Store store = RocksStore.open(directory);
        RowCache cache = new RowCache(countReads(store), 1 << 20)) {
      Bytes prefix = createKey(7);
      Bytes key = createKey(7, 1);
      assertThat(cache.get(key)).isNull();
      assertThat(scanPrefix(cache, prefix, Direction.REVERSE, 10)).isEmpty();
      WriteBatch batch = store.createBatch();
      batch.put(key, Bytes.of(9));
      store.write(batch);
      cache.recordWrite(batch);

      assertThat(cache.get(key)).isEqualTo(Bytes.of(9));
      assertThat(scanPrefix(cache, prefix, Direction.REVERSE, 10))
          .containsExactly(key, Bytes.of(9));
      assertThat(storeReadCount).isEqualTo(2);
    }
  }

  @Test
  void rowsOutliveOtherRangesDeletionsAndUpdatesOfAHotScan() {
    try (Store store = RocksStore.open(directory);
        RowCache cache = new RowCache(countReads(store), 0)) {
      cache.get(createKey(7));
      cache.get(createKey(9));
      scanPrefix(cache, createKey(5), Direction.REVERSE, 10);

      for (int step = 0; step < 2000; step++) {
        WriteBatch batch = store.createBatch();
        batch.deleteRange(Span.ofPrefix(createKey(8)));
        batch.put(createKey(5, step >> 8, step & 0xFF), Bytes.wrap(new byte[20 + step % 7]));
        cache.recordWrite(batch);
      }

      cache.get(createKey(7));
      cache.get(createKey(9));
      assertThat(scanPrefix(cache, createKey(5), Direction.REVERSE, 10)).hasSize(20);
      assertThat(storeReadCount).isEqualTo(3);
    }
  }

  @Test
  void scanThatOverlapsAWriteIsNotCached() {
    try (Store store = RocksStore.open(directory)) {
      try (StoreIterator iterator =
          store.openIterator(Span.ofPrefix(createKey(7)), Direction.FORWARD)) {
        assertThat(iterator.next()).isFalse();
        WriteBatch batch = store.createBatch();
        batch.put(createKey(7, 1), Bytes.of(9));
        store.write(batch);
      }
      assertThat(scanPrefix(store, createKey(7), Direction.FORWARD, 10)).hasSize(2);
    }
  }

  @Test
  void concurrentFillsNeverHideAWrite() {
    try (Store store = RocksStore.open(directory)) {
      AtomicInteger step = new AtomicInteger();
      int stepCount = 20_000;
      CompletableFuture<Void> reader =
          CompletableFuture.runAsync(
              () -> {
                for (int seen = 0; seen < stepCount; seen = step.get()) {
                  store.get(createKey(seen >> 8, seen & 0xFF, 1));
                  scanPrefix(store, createKey(seen >> 8, seen & 0xFF), Direction.FORWARD, 10);
                }
              },
              Thread.ofPlatform()::start);
      for (int written = 0; written < stepCount; written = step.incrementAndGet()) {
        WriteBatch batch = store.createBatch();
        batch.put(createKey(written >> 8, written & 0xFF, 1), Bytes.of(9));
        store.write(batch);
      }
      reader.join();
      for (int written = 0; written < stepCount; written++) {
        assertThat(store.get(createKey(written >> 8, written & 0xFF, 1))).isNotNull();
        assertThat(
                scanPrefix(store, createKey(written >> 8, written & 0xFF), Direction.FORWARD, 10))
            .hasSize(2);
      }
    }
  }

  /** Every byte of a value repeats its first, which begins with that of the key. */
  @Test
  void readerSeesOnlyWholeValuesWhileTheRingIsOverwritten() {
    try (RingTable table = new RingTable(0)) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                SplittableRandom random = new SplittableRandom(1);
                for (int step = 0; step < 500_000; step++) {
                  int key = random.nextInt(16);
                  byte[] value = new byte[4000 << random.nextInt(2)];
                  Arrays.fill(value, (byte) (key << 4 | random.nextInt(16)));
                  table.put(CacheKey.of((byte) 0, Bytes.of(key), 1), value);
                }
              },
              Thread.ofPlatform()::start);
      for (int key = 0; !writer.isDone(); key = (key + 1) % 16) {
        CacheKey cacheKey = CacheKey.of((byte) 0, Bytes.of(key), 1);
        byte[] value = table.get(cacheKey, table.getVersion(cacheKey));
        if (value != null) {
          assertThat((value[0] & 0xFF) >> 4).isEqualTo(key);
          assertThat(Arrays.mismatch(value, 0, value.length - 1, value, 1, value.length))
              .isNegative();
        }
      }
      writer.join();
    }
  }

  private StoreReader countReads(StoreReader store) {
    return new StoreReader() {
      @Override
      public @Nullable Bytes get(Bytes key) {
        storeReadCount++;
        return store.get(key);
      }

      @Override
      public StoreIterator openIterator(Span range, Direction direction) {
        storeReadCount++;
        return store.openIterator(range, direction);
      }
    };
  }

  private static void writeRandomBatch(Store store, SplittableRandom random) {
    WriteBatch batch = store.createBatch();
    if (random.nextInt(50) == 0) {
      batch.deleteRange(Span.ofPrefix(generateKey(random)));
    }
    for (int count = random.nextInt(4); count >= 0; count--) {
      byte[] value = new byte[1 + random.nextInt(random.nextInt(100) == 0 ? 10_000 : 60)];
      random.nextBytes(value);
      if (random.nextInt(3) == 0) {
        batch.delete(generateKey(random));
      } else {
        batch.put(generateKey(random), Bytes.wrap(value));
      }
    }
    store.write(batch);
  }

  private static Bytes generateKey(SplittableRandom random) {
    return createKey(
        random.ints(1 + random.nextInt(3), 0, KEY_BYTES.length).map(i -> KEY_BYTES[i]).toArray());
  }

  static Bytes createKey(int... suffix) {
    return Bytes.of(StoreKeys.NEWEST_VERSION_SECTION, 0, 0, 0, 1).concat(Bytes.of(suffix));
  }

  private static List<Bytes> scanPrefix(
      StoreReader reader, Bytes prefix, Direction direction, int limit) {
    return scanRange(reader, Span.ofPrefix(prefix), direction, limit);
  }

  /** Returns keys and values in turn. */
  static List<Bytes> scanRange(StoreReader reader, Span range, Direction direction, int limit) {
    List<Bytes> entries = new ArrayList<>();
    try (StoreIterator iterator = reader.openIterator(range, direction)) {
      while (entries.size() < 2 * limit && iterator.next()) {
        entries.add(iterator.getKey());
        entries.add(iterator.getValue());
      }
    }
    return entries;
  }
}
