package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.resource.BackgroundBudget;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.segment.RandomEntries;
import dev.muro.storage.segment.SealScheduler;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads rows into closed spans, with the scheduler's passes between the commits. */
final class InlineSegmentTest {
  private static final Span NEWEST = VersionCodec.getNewestRange(Span.ALL);
  private static final int KEY_SPACE_COUNT = 2;
  private static final int RUN_ROW_COUNT = 200;

  /** Leaves 1 MiB for inline segments. */
  private static final long ROW_CACHE_BYTES = 12 << 20;

  private final AtomicLong clock = new AtomicLong();
  private final NavigableMap<Bytes, Bytes> expected = new TreeMap<>();
  private final List<Span> closedSpans = new ArrayList<>();
  @TempDir Path directory;
  private RocksStore store;
  private SealScheduler scheduler;
  private int documentBytes;

  @BeforeEach
  void openStore() {
    for (int keySpace = 0; keySpace < KEY_SPACE_COUNT; keySpace++) {
      closedSpans.add(Span.ofPrefix(Bytes.of(0, 0, 1, keySpace)));
    }
    store = RocksStore.open(directory.resolve("store"), 8 << 20, ROW_CACHE_BYTES, _ -> {});
    scheduler =
        new SealScheduler(
            store.createSealer(),
            SegmentLimits.DEFAULT,
            () -> closedSpans,
            new BackgroundBudget(System::nanoTime),
            clock::get);
    // The scheduler notices the load by these commits, which thus reach the memtable.
    for (int commitIndex = 0; commitIndex < 20; commitIndex++) {
      loadCommit(commitIndex);
    }
    scheduler.runPass();
  }

  @AfterEach
  void closeStore() {
    scheduler.close();
    store.close();
  }

  @Test
  void parallelLoadsReachFilesWithoutRowsInRocksDb() throws Exception {
    for (int commitIndex = 20; commitIndex < 200; commitIndex++) {
      loadCommit(commitIndex ^ 3);
      loadCommit(1000 + (commitIndex ^ 1));
      scheduler.runPass();
      assertThat(countDatabaseRows()).isLessThanOrEqualTo(20 * KEY_SPACE_COUNT * RUN_ROW_COUNT);
    }
    assertThat(store.getSegmentBytes()).isPositive();
    checkContentAfterCrash();
    runQuietPasses();
    assertThat(countDatabaseRows()).isZero();
    checkFilesHoldAllRows();
  }

  @Test
  void documentsReachFilesWithoutRowsInRocksDb() throws Exception {
    loadCommit(20);
    runQuietPasses();
    documentBytes = 2000;
    store
        .createSealer()
        .setLoadedRanges(closedSpans.stream().map(VersionCodec::getNewestRange).toList());
    for (int commitIndex = 22; commitIndex < 80; commitIndex++) {
      loadCommit(commitIndex ^ 1);
      scheduler.runPass();
    }
    assertThat(countDatabaseRows()).isZero();
    assertThat(store.getSegments().getManifest().mapFiles().values())
        .anyMatch(file -> file.getSizeBytes() >= SegmentLimits.DEFAULT.maxBytes());
    checkContentAfterCrash();
    runQuietPasses();
    checkFilesHoldAllRows();
    assertThat(store.getSegments().getManifest().mapFiles()).hasSizeLessThan(10);
  }

  private void checkContentAfterCrash() throws Exception {
    store.flush();
    Path image = directory.resolve("image");
    synchronized (store.getCompactor()) {
      StoreImages.copyCrashImage(store, directory.resolve("store"), image);
    }
    try (RocksStore restarted = RocksStore.open(image)) {
      checkContent(restarted);
    }
  }

  @Test
  void loadResumesInsideTheExtentThatItsPauseLeft() {
    loadCommit(20);
    runQuietPasses();
    store
        .createSealer()
        .setLoadedRanges(closedSpans.stream().map(VersionCodec::getNewestRange).toList());
    loadCommit(22);
    loadCommit(21);
    assertThat(countDatabaseRows()).isZero();
    checkContent(store);
    runQuietPasses();
    checkFilesHoldAllRows();
  }

  @Test
  void runReplacesARowThatWasWrittenAheadOfTheLoad() {
    loadCommit(20);
    WriteBatch batch = store.createBatch();
    Bytes key = Bytes.of(0, 0, 1, 0).concat(KeyCodec.encode(21L * RUN_ROW_COUNT + 5));
    Mvcc.insert(batch, key, 1, Bytes.of(7));
    store.write(batch);
    store.drainBuffer();
    loadCommit(21);
    checkContent(store);
    runQuietPasses();
    checkFilesHoldAllRows();
  }

  @Test
  void runsAvoidTheMemtableBeforeManyDeletedRows() {
    List<Bytes> keys =
        LongStream.range(1_000_000, 1_010_000)
            .mapToObj(id -> Bytes.of(4, 0, 0, 1, 0).concat(KeyCodec.encode(id)))
            .toList();
    WriteBatch deletions = store.createBatch();
    keys.forEach(deletions::delete);
    store.write(deletions);
    store.drainBuffer();
    scheduler.runPass();
    int databaseRowCount = countDatabaseRows();
    loadCommit(20);
    assertThat(countDatabaseRows()).isEqualTo(databaseRowCount);
    loadCommit(1_000_000 / RUN_ROW_COUNT);
    checkContent(store);
  }

  @Test
  void segmentsOfAReopenedSpanLeaveTheHeap() {
    loadCommit(20);
    closedSpans.clear();
    runQuietPasses();
    checkFilesHoldAllRows();
  }

  @Test
  void runsTakeTheMemtableOnceTheirMemoryIsFull() {
    for (int commitIndex = 20; commitIndex < 220; commitIndex++) {
      loadCommit(commitIndex);
    }
    assertThat(countDatabaseRows()).isBetween(expected.size() / 5, expected.size() * 4 / 5);
    checkContent(store);
    runQuietPasses();
    checkFilesHoldAllRows();
  }

  private void loadCommit(int commitIndex) {
    WriteBatch batch = store.createBatch();
    for (int keySpace = 0; keySpace < KEY_SPACE_COUNT; keySpace++) {
      for (long row = 0; row < RUN_ROW_COUNT; row++) {
        long id = (long) commitIndex * RUN_ROW_COUNT + row;
        Bytes key = Bytes.of(0, 0, 1, keySpace).concat(KeyCodec.encode(id));
        byte[] document = new byte[id % 9 == 0 ? 0 : documentBytes];
        new SplittableRandom(id).nextBytes(document);
        Object[] values = {
          id, id * 0x9E3779B97F4A7C15L, id * id, "memo " + id % 3, Bytes.wrap(document)
        };
        Mvcc.insert(batch, key, 1 + commitIndex, RowCodec.encode(values));
      }
    }
    expected.putAll(batch.getPointWrites());
    store.write(batch);
    store.drainBuffer();
  }

  private void runQuietPasses() {
    store.flush();
    for (int passIndex = 0; passIndex < 3; passIndex++) {
      clock.addAndGet(TimeUnit.SECONDS.toNanos(6));
      scheduler.runPass();
    }
  }

  private int countDatabaseRows() {
    try (StoreView database = store.openDatabaseView(RocksView.Mode.SCANNING)) {
      return RandomEntries.readAll(database.openIterator(NEWEST, Direction.FORWARD)).size();
    }
  }

  private void checkFilesHoldAllRows() {
    checkContent(store);
    assertThat(
            store.getSegments().getManifest().mapFiles().values().stream()
                .mapToInt(file -> file.getRowCount())
                .sum())
        .isEqualTo(expected.size());
  }

  /** Point reads also pass the filters and key bounds, which a seal derives from its parts. */
  private void checkContent(StoreReader reader) {
    assertThat(RandomEntries.readAll(reader.openIterator(NEWEST, Direction.FORWARD)))
        .isEqualTo(List.<Map.Entry<Bytes, Bytes>>copyOf(expected.entrySet()));
    assertThat(reader.getAll(List.copyOf(expected.keySet())))
        .isEqualTo(List.copyOf(expected.values()));
  }
}
