package dev.muro.storage.cache;

import static dev.muro.storage.cache.RowCacheTest.createKey;
import static dev.muro.storage.cache.RowCacheTest.scanRange;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.rocks.RocksStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ResidentSpanTest {
  private static final int[] KEY_BYTES = {0, 1, 2, 3, 4, 5, 6, 7, 8, 0x7F, 0x80, 0xFF};
  private static final Span KEY_SPACE = Span.ofPrefix(createKey());

  @TempDir Path directory;

  /** A view bypasses the cache. The small cache compacts its slabs and runs out of memory. */
  @ParameterizedTest
  @CsvSource({"1, 0, 100", "2, 400000, 300", "3, 16000000, 300", "4, 16000000, 3000"})
  void readsEqualUncachedReads(long seed, int cacheBytes, int maxValueBytes) {
    SplittableRandom random = new SplittableRandom(seed);
    try (Store store = RocksStore.open(directory, 1 << 20, cacheBytes, _ -> {})) {
      RowCache cache = store.getRowCache();
      ResidentSpan[] spans = {
        cache.getResidentSpans().addSpan(new Span(KEY_SPACE.start(), createKey(2, 3))),
        cache.getResidentSpans().addSpan(new Span(createKey(2, 7), KEY_SPACE.end()))
      };
      int residentReadCount = 0;
      for (int step = 0; step < 5000; step++) {
        int index = random.nextInt(spans.length);
        spans[index] =
            spans[index].isRemoved()
                ? cache.getResidentSpans().addSpan(spans[index].getRange())
                : spans[index];
        ResidentSpan span = spans[index];
        if (random.nextInt(100) == 0) {
          cache
              .getResidentSpans()
              .resizeResidentMemory(random.nextLong(-cacheBytes, cacheBytes + 1));
        } else if (random.nextInt(200) == 0) {
          cache.getResidentSpans().evictFromSpan(span, 1);
        } else if (random.nextInt(4) == 0 && !span.getRemainder().isEmpty()) {
          cache.getResidentSpans().beginChunk(span);
          writeRandomBatch(store, random, maxValueBytes);
          CacheChunk chunk =
              CacheChunk.readChunk(
                  store, span.getRemainder(), null, 1 + random.nextInt(200 * maxValueBytes));
          writeRandomBatch(store, random, maxValueBytes);
          cache.getResidentSpans().appendChunk(span, chunk);
        }
        writeRandomBatch(store, random, maxValueBytes);
        Bytes key = generateKey(random);
        Bytes other = generateKey(random);
        Span range =
            random.nextBoolean()
                ? Span.ofPrefix(key.slice(0, Math.min(key.length(), 6 + random.nextInt(2))))
                : new Span(Bytes.min(key, other), Bytes.max(key, other));
        Direction direction = Direction.values()[random.nextInt(2)];
        int limit = 1 + random.nextInt(40);
        residentReadCount += cache.getResidentSpans().isResident(range) ? 1 : 0;
        try (StoreView view = store.openView()) {
          assertThat(store.get(key)).as("key %s", key).isEqualTo(view.get(key));
          assertThat(scanRange(store, range, direction, limit))
              .as("range %s", range)
              .isEqualTo(scanRange(view, range, direction, limit));
        }
      }
      assertThat(residentReadCount).isGreaterThan(1000);
      cache.getResidentSpans().removeAllSpans();
      assertThat(cache.getResidentSpans().getResidentBytes()).isZero();
    }
  }

  @Test
  void remoteSpanProvesAbsenceAndFollowsWritesDuringItsLoad() {
    try (Store store = RocksStore.open(directory)) {
      RowCache remote = store.createRemoteCache();
      ResidentSpan span = remote.getResidentSpans().addSpan(KEY_SPACE);
      remote.getResidentSpans().beginChunk(span);
      CacheChunk chunk = CacheChunk.readChunk(store, KEY_SPACE, null, 1000);
      remote.recordWrites(Map.of(createKey(7, 1), Bytes.of(9)));

      remote.getResidentSpans().appendChunk(span, chunk);

      assertThat(remote.get(createKey(8))).isNull();
      assertThat(scanRange(remote, Span.ofPrefix(createKey(7)), Direction.REVERSE, 10))
          .containsExactly(createKey(7, 1), Bytes.of(9));
    }
  }

  /** The source is resident in part, and the ranges begin and end inside its pages. */
  @Test
  void remoteSpanFromResidentPagesEqualsTheStore() {
    SplittableRandom random = new SplittableRandom(5);
    try (Store store = RocksStore.open(directory, 1 << 20, 16_000_000, _ -> {})) {
      for (int step = 0; step < 40; step++) {
        store.getRowCache().getResidentSpans().removeAllSpans();
        loadSpan(store, store.getRowCache(), new Span(createKey(1, 3), createKey(0x7F, 4)), 9_000);
        IntStream.range(0, 60).forEach(_ -> writeRandomBatch(store, random, 600));
        Span range = new Span(createKey(random.nextInt(4), 5), createKey(4 + random.nextInt(200)));
        deleteLargeValues(store);
        RowCache remote = store.createRemoteCache();

        loadSpan(store, remote, range, 1 + random.nextInt(30_000));

        try (StoreView view = store.openView()) {
          assertThat(scanRange(remote, range, Direction.FORWARD, 10_000))
              .as("range %s", range)
              .isEqualTo(scanRange(view, range, Direction.FORWARD, 10_000));
        }
        remote.getResidentSpans().removeAllSpans();
      }
    }
  }

  /** A remote cache cannot return a value that its page lacks. */
  private static void deleteLargeValues(Store store) {
    WriteBatch batch = store.createBatch();
    List<Bytes> entries = scanRange(store, KEY_SPACE, Direction.FORWARD, 10_000);
    for (int index = 0; index < entries.size(); index += 2) {
      if (entries.get(index + 1).length() > PageImage.MAX_VALUE_BYTES) {
        batch.delete(entries.get(index));
      }
    }
    store.write(batch);
  }

  private static void loadSpan(Store store, RowCache cache, Span range, int chunkBytes) {
    ResidentSpan span = cache.getResidentSpans().addSpan(range);
    while (!span.getRemainder().isEmpty()) {
      cache.getResidentSpans().beginChunk(span);
      CacheChunk chunk = CacheChunk.readChunk(store, span.getRemainder(), null, chunkBytes);
      assertThat(chunk.pages()).isNotEmpty();
      cache.getResidentSpans().appendChunk(span, chunk);
    }
  }

  @Test
  void reductionLowersTheLimitToAtLeastAThird() {
    try (Store store = RocksStore.open(directory)) {
      RowCache cache = store.getRowCache();
      long limitBytes = cache.getResidentSpans().getResidentLimitBytes();

      cache.getResidentSpans().resizeResidentMemory(-2 * limitBytes);
      assertThat(cache.getResidentSpans().getResidentLimitBytes())
          .isBetween(limitBytes * 33 / 100, limitBytes / 3);
      cache.getResidentSpans().resizeResidentMemory(2 * limitBytes);
      assertThat(cache.getResidentSpans().getResidentLimitBytes()).isEqualTo(limitBytes);
    }
  }

  /** Even keys always exist, and each byte of a value is the last byte of its key. */
  @Test
  void readerSeesEveryStableKeyWhilePagesSplitMoveAndAreEvicted() {
    try (Store store = RocksStore.open(directory, 1 << 20, 0, _ -> {})) {
      SplittableRandom random = new SplittableRandom(1);
      IntStream.range(0, 128).forEach(index -> writeValue(store, 2 * index, 10));
      RowCache cache = store.getRowCache();
      ResidentSpan span = cache.getResidentSpans().addSpan(KEY_SPACE);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                for (int step = 0; step < 200_000; step++) {
                  if (step % 2000 == 0) {
                    cache.getResidentSpans().evictFromSpan(span, 1);
                  } else if (!span.getRemainder().isEmpty()) {
                    cache.getResidentSpans().beginChunk(span);
                    cache
                        .getResidentSpans()
                        .appendChunk(
                            span, CacheChunk.readChunk(store, span.getRemainder(), null, 20_000));
                  }
                  int suffix = random.nextInt(256);
                  writeValue(
                      store,
                      suffix,
                      suffix % 2 == 1 && random.nextBoolean()
                          ? 0
                          : 1 + random.nextInt(step % 4000 < 1900 ? 50 : 600));
                }
              },
              Thread.ofPlatform()::start);
      for (int step = 0; !writer.isDone(); step++) {
        List<Bytes> entries =
            scanRange(store, Span.ofPrefix(createKey(1)), Direction.values()[step % 2], 256);
        entries.add(createKey(1, 2 * step & 0xFF));
        entries.add(store.get(entries.getLast()));
        int evenCount = 0;
        for (int index = 0; index < entries.size(); index += 2) {
          byte[] expected = new byte[entries.get(index + 1).length()];
          Arrays.fill(expected, entries.get(index).get(6));
          assertThat(entries.get(index + 1)).isEqualTo(Bytes.wrap(expected));
          evenCount += expected[0] % 2 == 0 ? 1 : 0;
        }
        assertThat(evenCount).isEqualTo(129);
      }
      writer.join();
      assertThat(span.isRemoved()).isFalse();
    }
  }

  /** A {@code length} of 0 deletes the key. */
  private static void writeValue(Store store, int suffix, int length) {
    WriteBatch batch = store.createBatch();
    byte[] value = new byte[length];
    Arrays.fill(value, (byte) suffix);
    if (length == 0) {
      batch.delete(createKey(1, suffix));
    } else {
      batch.put(createKey(1, suffix), Bytes.wrap(value));
    }
    store.write(batch);
  }

  private static void writeRandomBatch(Store store, SplittableRandom random, int maxValueBytes) {
    WriteBatch batch = store.createBatch();
    if (random.nextInt(500) == 0) {
      batch.deleteRange(Span.ofPrefix(generateKey(random)));
    }
    Bytes longKey = createKey(0xFF, 8).concat(Bytes.wrap(new byte[PageImage.MAX_KEY_BYTES]));
    if (random.nextInt(500) == 0) {
      batch.put(longKey, Bytes.of(1));
    } else if (random.nextInt(50) == 0) {
      batch.delete(longKey);
    }
    for (int count = random.nextInt(4); count >= 0; count--) {
      byte[] value =
          new byte[1 + random.nextInt(random.nextInt(200) == 0 ? 10_000 : maxValueBytes)];
      random.nextBytes(value);
      if (random.nextInt(4) == 0) {
        batch.delete(generateKey(random));
      } else {
        batch.put(generateKey(random), Bytes.wrap(value));
      }
    }
    store.write(batch);
  }

  private static Bytes generateKey(SplittableRandom random) {
    return createKey(
        random
            .ints(Math.min(3, 1 + random.nextInt(8)), 0, KEY_BYTES.length)
            .map(index -> KEY_BYTES[index])
            .toArray());
  }
}
