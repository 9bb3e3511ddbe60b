package dev.muro.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Span;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteBehindBufferTest {
  private static final long NO_DELAY_EXPIRY = Long.MAX_VALUE;
  private static final Span ALL_KEYS = new Span(Bytes.EMPTY, Bytes.of(0xFF, 0xFF));
  private static final int[] KEY_BYTES = {0, 1, 4, 0x80, 0xFE};

  private record ViewPair(StoreView actual, StoreView expected) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void rocksStoreReadsEqualThoseOfMemoryStore(int seed, @TempDir Path directory) {
    SplittableRandom random = new SplittableRandom(seed);
    Store expected = createMemoryStore();
    ArrayDeque<ViewPair> views = new ArrayDeque<>();
    try (Store actual = RocksStore.open(directory)) {
      for (int step = 0; step < 1500; step++) {
        WriteBatch batch = generateBatch(expected, random, seed == 1 ? 10 : 1000);
        actual.write(batch);
        expected.write(batch);
        compareReads(actual, expected, random);
        if (step % 20 == 0) {
          views.addLast(new ViewPair(actual.openView(), expected.openView()));
        }
        if (views.size() > 5) {
          views.removeFirst().actual().close();
        }
        compareReads(views.getFirst().actual(), views.getFirst().expected(), random);
        compareReads(views.getLast().actual(), views.getLast().expected(), random);
      }
      views.forEach(pair -> pair.actual().close());
    }
    try (Store reopened = RocksStore.open(directory)) {
      assertThat(readAll(reopened)).isEqualTo(readAll(expected));
    }
  }

  @Test
  void baseAlwaysHoldsAPrefixOfTheBatches() {
    SplittableRandom random = new SplittableRandom(4);
    Store base = createMemoryStore();
    Store expected = createMemoryStore();
    List<Integer> baseHashes = new CopyOnWriteArrayList<>();
    List<Integer> expectedHashes = new ArrayList<>();
    try (WriteBehindBuffer buffer =
        new WriteBehindBuffer(
            base,
            writes -> {
              base.write(toBatch(writes, base));
              baseHashes.add(readAll(base).hashCode());
            },
            1_000_000)) {
      for (int step = 0; step < 2000; step++) {
        WriteBatch batch = generateBatch(expected, random, 50);
        buffer.write(batch);
        expected.write(batch);
        expectedHashes.add(readAll(expected).hashCode());
      }
    }
    assertThat(expectedHashes).containsSubsequence(baseHashes).endsWith(baseHashes.getLast());
  }

  @Test
  void concurrentViewsSeeWholeBatchesThatNeverGoBack(@TempDir Path directory) {
    int batchCount = 50_000;
    try (Store store = RocksStore.open(directory)) {
      writeCounters(store, 0);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                for (int counter = 1; counter <= batchCount; counter++) {
                  writeCounters(store, counter);
                }
              });
      int lastCounter = 0;
      while (lastCounter < batchCount && !writer.isCompletedExceptionally()) {
        int counter = readCounter(store);
        assertThat(counter).isGreaterThanOrEqualTo(lastCounter);
        try (StoreView view = store.openView()) {
          lastCounter = readCounter(view);
          assertThat(lastCounter).isGreaterThanOrEqualTo(counter);
          assertThat(readAll(view))
              .extracting(Map.Entry::getValue)
              .hasSize(3)
              .containsOnly(Bytes.ofUtf8(Integer.toString(lastCounter)));
        }
      }
      writer.join();
    }
  }

  @Test
  void baseGetsOnlyTheNetWrites() {
    Store base = createMemoryStore();
    List<WriteBatch> written = new ArrayList<>();
    try (WriteBehindBuffer buffer =
        new WriteBehindBuffer(
            base, writes -> written.add(toBatch(writes, base)), NO_DELAY_EXPIRY)) {
      WriteBatch first = base.createBatch();
      first.put(Bytes.of(3), Bytes.of(0));
      first.insert(Bytes.of(2), Bytes.of(0));
      first.put(Bytes.of(1), Bytes.of(0));
      buffer.write(first);
      WriteBatch second = base.createBatch();
      second.put(Bytes.of(3), Bytes.of(1));
      second.delete(Bytes.of(2));
      second.delete(Bytes.of(1));
      buffer.write(second);
    }
    assertThat(written).hasSize(1);
    assertThat(written.getFirst().getPointWrites().keySet())
        .containsExactly(Bytes.of(1), Bytes.of(3));
    assertThat(written.getFirst().get(Bytes.of(3))).isEqualTo(Bytes.of(1));
  }

  @Test
  void failureOfTheBaseFailsEveryLaterWriteAndKeepsReadsRight() {
    Store base = createMemoryStore();
    IOException cause = new IOException("injected");
    try (WriteBehindBuffer buffer =
        new WriteBehindBuffer(
            base,
            _ -> {
              throw new StoreException("write failed", cause);
            },
            NO_DELAY_EXPIRY)) {
      WriteBatch batch = base.createBatch();
      batch.put(Bytes.of(1), Bytes.of(2));
      buffer.write(batch);
      assertThatThrownBy(buffer::drain).hasRootCause(cause);
      assertThatThrownBy(() -> buffer.write(batch)).hasRootCause(cause);
      assertThatThrownBy(buffer::drain).hasRootCause(cause);
      assertThat(buffer.get(Bytes.of(1))).isEqualTo(Bytes.of(2));
    }
  }

  @Test
  void stalledBaseWithdrawsCapacityBeforeItBlocksAWriter() {
    Store base = createMemoryStore();
    CompletableFuture<Void> stall = new CompletableFuture<>();
    try (WriteBehindBuffer buffer =
        new WriteBehindBuffer(base, _ -> stall.join(), NO_DELAY_EXPIRY)) {
      assertThat(writeUntilFull(buffer, 1 << 20)).isBetween(1, 5);
      assertThat(writeUntilFull(buffer, 1 << 10)).isBetween(1000, 5000);

      stall.complete(null);
      buffer.drain();
      assertThat(buffer.hasCapacity(1 << 20)).isTrue();
    }
  }

  @Test
  void readsSeeAnOversizedBatchThatTheBaseLacks() {
    SplittableRandom random = new SplittableRandom(5);
    Store expected = createMemoryStore();
    WriteBatch batch = expected.createBatch();
    while (batch.getPointWrites().size() <= Segment.MAX_ENTRY_COUNT) {
      batch.put(generateKey(random), generateKey(random));
      batch.put(generateKey(random).concat(generateKey(random)), Bytes.EMPTY);
    }
    expected.write(batch);
    CompletableFuture<Void> stall = new CompletableFuture<>();
    try (WriteBehindBuffer buffer =
        new WriteBehindBuffer(createMemoryStore(), _ -> stall.join(), NO_DELAY_EXPIRY)) {
      try {
        buffer.write(batch);
        for (int step = 0; step < 200; step++) {
          compareReads(buffer, expected, random);
        }
      } finally {
        stall.complete(null);
      }
    }
  }

  private static int writeUntilFull(WriteBehindBuffer buffer, int batchBytes) {
    int batchCount = 0;
    for (; buffer.hasCapacity(batchBytes); batchCount++) {
      WriteBatch batch = new WriteBatch(buffer);
      batch.put(Bytes.of(1), Bytes.wrap(new byte[batchBytes]));
      buffer.write(batch);
    }
    return batchCount;
  }

  private static WriteBatch toBatch(NetWrites writes, Store base) {
    WriteBatch batch = base.createBatch();
    writes.getDeletedRanges().forEach(batch::deleteRange);
    writes.visitWrites(
        (data, keyOffset, valueOffset, endOffset, isDeletion) -> {
          Bytes key = Bytes.wrap(data).slice(keyOffset, valueOffset);
          if (isDeletion) {
            batch.delete(key);
          } else {
            batch.put(key, Bytes.wrap(data).slice(valueOffset, endOffset));
          }
        });
    return batch;
  }

  private static Store createMemoryStore() {
    return new MemoryStore(
        new Simulation(1, ClusterTopology.createUniform(1, 1)).getNodes().getFirst().getDisk());
  }

  /** Leaves two fixed keys and one that moves, all with the value {@code counter}. */
  private static void writeCounters(Store store, int counter) {
    WriteBatch batch = store.createBatch();
    Bytes value = Bytes.ofUtf8(Integer.toString(counter));
    batch.put(Bytes.of(1), value);
    batch.put(Bytes.of(3), value);
    batch.delete(Bytes.of(2).concat(Bytes.ofUtf8(Integer.toString(counter - 1))));
    batch.insert(Bytes.of(2).concat(value), value);
    store.write(batch);
  }

  private static int readCounter(StoreReader reader) {
    return Integer.parseInt(Objects.requireNonNull(reader.get(Bytes.of(1))).toUtf8());
  }

  /**
   * One change in {@code rangeDeletionPeriod} deletes a range. A few batches exceed a segment's
   * limits.
   */
  private static WriteBatch generateBatch(
      Store store, SplittableRandom random, int rangeDeletionPeriod) {
    WriteBatch batch = store.createBatch();
    for (int count = random.nextInt(12); count > 0; count--) {
      Bytes key = generateKey(random);
      Bytes value = Bytes.ofUtf8(Integer.toString(random.nextInt()));
      if (random.nextInt(rangeDeletionPeriod) == 0) {
        batch.deleteRange(generateRange(random));
      } else if (random.nextInt(3) == 0) {
        batch.delete(key);
      } else if (random.nextBoolean() && batch.get(key) == null) {
        batch.insert(key, value);
      } else {
        batch.put(key, value);
      }
    }
    if (random.nextInt(100) == 0) {
      // Outside the ranges that are compared, so that it only fills the segments.
      batch.put(
          Bytes.of(0xFF, 0xFF, 1), Bytes.wrap(new byte[random.nextInt(2 * Segment.MAX_BYTES)]));
    }
    if (random.nextInt(700) == 0) {
      for (int index = 0; index <= Segment.MAX_ENTRY_COUNT; index++) {
        batch.delete(Bytes.of(9, index >> 8, index));
      }
    }
    return batch;
  }

  /** Some keys differ only after the 8 bytes by which a segment filters a range. */
  private static Bytes generateKey(SplittableRandom random) {
    Bytes key = random.nextBoolean() ? Bytes.EMPTY : Bytes.of(4, 0, 0, 0, 0, 0, 0);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      key = key.concat(Bytes.of(KEY_BYTES[random.nextInt(KEY_BYTES.length)]));
    }
    return key;
  }

  private static Span generateRange(SplittableRandom random) {
    Bytes first = generateKey(random);
    Bytes second = generateKey(random);
    return random.nextBoolean()
        ? Span.ofPrefix(first)
        : new Span(Bytes.min(first, second), Bytes.max(first, second));
  }

  private static void compareReads(
      StoreReader actual, StoreReader expected, SplittableRandom random) {
    Bytes key = generateKey(random);
    assertThat(actual.get(key)).as("key %s", key).isEqualTo(expected.get(key));
    Span range = generateRange(random);
    Direction direction = Direction.values()[random.nextInt(2)];
    assertThat(readRange(actual, range, direction))
        .as("range %s", range)
        .isEqualTo(readRange(expected, range, direction));
  }

  private static List<Map.Entry<Bytes, Bytes>> readAll(StoreReader reader) {
    return readRange(reader, ALL_KEYS, Direction.FORWARD);
  }

  private static List<Map.Entry<Bytes, Bytes>> readRange(
      StoreReader reader, Span range, Direction direction) {
    List<Map.Entry<Bytes, Bytes>> entries = new ArrayList<>();
    try (StoreIterator iterator = reader.openIterator(range, direction)) {
      while (iterator.next()) {
        entries.add(Map.entry(iterator.getKey(), iterator.getValue()));
      }
    }
    return entries;
  }
}
