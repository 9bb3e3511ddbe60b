package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.ExpiredPatches;
import dev.muro.storage.mvcc.Garbage;
import dev.muro.storage.mvcc.Mvcc;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

final class StoreCompactorTest {
  private static final int ROW_COUNT = 100;

  @TempDir Path directory;

  @Test
  void overwrittenAndDeletedValuesLeaveTheTableFiles() throws IOException {
    try (RocksStore store = RocksStore.open(directory)) {
      writeDurably(store, batch -> Mvcc.put(batch, Bytes.of(1), 1, Bytes.ofUtf8("078-05-1120")));
      writeDurably(store, batch -> Mvcc.put(batch, Bytes.of(2), 1, Bytes.ofUtf8("Zq7Xw3Kv9Jt5")));
      writeDurably(store, batch -> Mvcc.put(batch, Bytes.of(1), 2, Bytes.ofUtf8("retained")));
      writeDurably(store, batch -> Mvcc.delete(batch, Bytes.of(2), 2));
      writeDurably(store, Garbage.find(store, Span.ALL, 2, ROW_COUNT)::addDeletions);
      writeDurably(store, ExpiredPatches.find(store, Span.ALL, 2)::addDeletions);
      store.getCompactor().compactIfDue(System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
    }
    assertThat(readTableFiles()).contains("retained").doesNotContain("078-05-1120", "Zq7Xw3Kv9Jt5");
  }

  @Test
  void clearedSpanReturnsItsSpace() throws IOException {
    try (RocksStore store = RocksStore.open(directory)) {
      writeDurably(store, StoreCompactorTest::insertRows);
      writeDurably(store, batch -> Mvcc.clearSpan(batch, Span.ALL));
      store.getCompactor().compactIfDue(System.nanoTime());
    }
    assertThat(readTableFiles().length()).isLessThan(10_000);
  }

  @Test
  void openViewKeepsAClearedSpan() {
    try (RocksStore store = RocksStore.open(directory)) {
      writeDurably(store, StoreCompactorTest::insertRows);
      try (StoreView view = store.openView()) {
        writeDurably(store, batch -> Mvcc.clearSpan(batch, Span.ALL));
        store.getCompactor().compactIfDue(System.nanoTime());
        for (int index = 0; index < ROW_COUNT; index++) {
          assertThat(Mvcc.get(view, Bytes.of(index), 1).value()).isEqualTo(createValue(index));
          assertThat(Mvcc.get(store, Bytes.of(index), 1).value()).isNull();
        }
      }
    }
  }

  @Test
  void level0GrowsOnlyDuringALoad() throws RocksDBException {
    try (RocksStore store = RocksStore.open(directory)) {
      writeDurably(store, StoreCompactorTest::insertRows);
      assertThat(pollLevel0Trigger(store, 0)).isEqualTo(RocksOptions.LEVEL_0_FILE_COUNT);

      writeDurably(
          store,
          batch -> {
            insertRows(batch);
            for (int index = 0; index < LoadMode.MAX_SMALL_WRITE_COUNT; index++) {
              Mvcc.insert(batch, Bytes.ofUtf8("key " + index), 1, Bytes.of(1));
            }
          });

      assertThat(pollLevel0Trigger(store, 0)).isEqualTo(CompactionBacklog.MAX_LEVEL_0_FILE_COUNT);
      assertThat(pollLevel0Trigger(store, LoadMode.TIMEOUT_NANOS))
          .isEqualTo(RocksOptions.LEVEL_0_FILE_COUNT);
    }
  }

  private static int pollLevel0Trigger(RocksStore store, long delayNanos) throws RocksDBException {
    store.getCompactor().updateLoadMode(System.nanoTime() + delayNanos);
    return store.getDatabase().getOptions().level0FileNumCompactionTrigger();
  }

  private static void insertRows(WriteBatch batch) {
    for (int index = 0; index < ROW_COUNT; index++) {
      Mvcc.insert(batch, Bytes.of(index), 1, createValue(index));
    }
  }

  private static Bytes createValue(int seed) {
    byte[] value = new byte[100_000];
    new SplittableRandom(seed).nextBytes(value);
    return Bytes.wrap(value);
  }

  private static void writeDurably(RocksStore store, Consumer<WriteBatch> writer) {
    WriteBatch batch = store.createBatch();
    writer.accept(batch);
    store.write(batch);
    store.flush();
  }

  private String readTableFiles() throws IOException {
    StringBuilder content = new StringBuilder();
    for (Path file : TransferFiles.listSorted(directory.resolve("tables"))) {
      if (file.toString().endsWith(".sst")) {
        content.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    return content.toString();
  }
}
