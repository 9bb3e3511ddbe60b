package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.Store;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.WriteBatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class AbsenceFiltersTest {
  private static final int BATCH_KEY_COUNT = 500;

  private final RocksStore store;
  private long lastAbsentNumber;

  AbsenceFiltersTest(@TempDir Path directory) {
    store = RocksStore.open(directory);
  }

  @AfterEach
  void closeStore() throws InterruptedException, TimeoutException {
    store.awaitUnused(Duration.ofSeconds(30));
    store.close();
  }

  @Test
  void findsEveryKeyThatIsWrittenWhileFiltersAreBuiltAndOutgrown() {
    int keyCount = 300_000;
    for (int first = 0; first < keyCount; first += BATCH_KEY_COUNT) {
      writeKeys(store, first);
      countExcludedKeys(BATCH_KEY_COUNT);
    }
    store.flush();
    awaitSelectiveFilter();

    assertThat(LongStream.range(0, keyCount).filter(number -> store.get(encodeKey(number)) == null))
        .isEmpty();
  }

  @Test
  void findsKeysThatAreWrittenOrImportedAfterTheBuild(@TempDir Path sourceDirectory) {
    awaitSelectiveFilter();
    writeKeys(store, 0);
    store.flush();
    assertThat(store.get(encodeKey(1))).isEqualTo(Bytes.of(1));

    List<Span> ranges = List.of(new Span(encodeKey(1000), encodeKey(2000)));
    try (RocksStore source = RocksStore.open(sourceDirectory)) {
      writeKeys(source, 1000);
      try (RangeExport export = source.openExport(ranges);
          RangeImport staged = store.openImport(1)) {
        for (Bytes chunk; (chunk = export.readChunk(1 << 20)) != null; ) {
          staged.appendChunk(chunk);
        }
        staged.finishStaging();
        staged.commit(ranges);
      }
    }
    assertThat(store.get(encodeKey(1001))).isEqualTo(Bytes.of(1));
  }

  @Test
  void batchedLookupsBuildAFilterAndFindFlushedAndBufferedKeys() {
    writeKeys(store, 0);
    store.flush();
    while (!store.getAbsenceFilters().excludesKey(encodeKey(--lastAbsentNumber))) {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
      assertThat(store.getAll(List.of(encodeKey(lastAbsentNumber)))).containsOnlyNulls();
    }
    writeKeys(store, 1000);

    assertThat(store.getAll(List.of(encodeKey(700), encodeKey(1), encodeKey(701), encodeKey(1001))))
        .containsExactly(null, Bytes.of(1), null, Bytes.of(1));
  }

  @ParameterizedTest
  @CsvSource({"100, false", "1000, true"})
  void longBuildStopsWithTheMisses(int keysPerCheck, boolean isBuilt) {
    writeKeys(store, 0);
    AbsenceFilters filters = new AbsenceFilters(store, 1 << 20, keysPerCheck);
    for (long count = 1; count <= AbsenceFilters.MIN_MISS_COUNT; count++) {
      filters.recordMiss(encodeKey(-count));
    }
    filters.whenBuildsEnd().join();
    filters.stopBuilds();

    assertThat(filters.excludesKey(encodeKey(-1))).isEqualTo(isBuilt);
  }

  private void awaitSelectiveFilter() {
    while (countExcludedKeys(1000) < 900) {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }

  /** Looks up {@code keyCount} new absent keys, and returns how many of them a filter excludes. */
  private int countExcludedKeys(int keyCount) {
    int excludedCount = 0;
    for (int index = 0; index < keyCount; index++) {
      Bytes key = encodeKey(--lastAbsentNumber);
      assertThat(store.get(key)).isNull();
      excludedCount += store.getAbsenceFilters().excludesKey(key) ? 1 : 0;
    }
    return excludedCount;
  }

  private static void writeKeys(Store target, long firstNumber) {
    WriteBatch batch = target.createBatch();
    for (int index = 0; index < BATCH_KEY_COUNT; index++) {
      batch.put(encodeKey(firstNumber + index), Bytes.of(1));
    }
    target.write(batch);
  }

  private static Bytes encodeKey(long number) {
    return new BytesWriter()
        .writeByte(StoreKeys.NEWEST_VERSION_SECTION)
        .writeInt(7)
        .writeLong(number)
        .toBytes();
  }
}
