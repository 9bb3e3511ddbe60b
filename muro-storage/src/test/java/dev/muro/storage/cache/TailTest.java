package dev.muro.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rows have the key (parent, id), and lie in one of two slices by their rank. */
final class TailTest {
  private static final int LOW_SLICE = 0x101;
  private static final int HIGH_SLICE = 0x102;

  /** Only the high slice has an index. */
  private static final int HIGH_INDEX = 0x103;

  private static final long SLICE_BOUND = 10;
  private static final int PARENT_COUNT = 30;
  private static final TailShape.Source LOW = new TailShape.Source(LOW_SLICE, TailShape.NO_INDEX);
  private static final TailShape.Source HIGH =
      new TailShape.Source(HIGH_SLICE, HIGH_INDEX, KeyCodec.encode(SLICE_BOUND));
  private static final List<TailShape.SortColumn> BY_RANK =
      List.of(new TailShape.SortColumn(1, false));

  /** Both keep the id and the rank, and the second also the text. */
  private static final TailShape HIGHEST =
      new TailShape(List.of(HIGH, LOW), 1, BY_RANK, true, 4, 0b011);

  private static final TailShape LOWEST =
      new TailShape(List.of(LOW, HIGH), 1, BY_RANK, false, 3, 0b111);

  private record Row(long parent, long id, long rank, String text) {
    Bytes encodeKey() {
      return createKey(rank < SLICE_BOUND ? LOW_SLICE : HIGH_SLICE, parent, id);
    }

    Bytes encodeValue() {
      return RowCodec.encode(new Object[] {id, rank, text});
    }
  }

  private final Map<List<Long>, Row> rowsByKey = new HashMap<>();
  private final Set<Row> copiedRows = new HashSet<>();
  private final Map<Long, Long> changeTimestampsByParent = new HashMap<>();
  private final Map<Bytes, Bytes> unsentVersions = new LinkedHashMap<>();
  private RocksStore store;
  private long timestamp;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    store = RocksStore.open(directory, 1 << 20, 4 << 20, _ -> {});
  }

  @AfterEach
  void closeStore() throws InterruptedException, TimeoutException {
    // A running compaction would defer the close until after the directory is deleted.
    store.awaitUnused(Duration.ofSeconds(30));
    store.close();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("muro.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tailsEqualTheSortedRows(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RowCache local = store.getRowCache();
    RowCache remote = store.createRemoteCache();
    List<TailShape> shapes = List.of(HIGHEST, LOWEST, HIGHEST.withRowCount(2));
    Map<ResidentSpans, ResidentSpan> spansByOwner = new HashMap<>();
    int remoteHitCount = 0;
    for (int step = 0; step < 4000; step++) {
      TailShape shape = shapes.get(random.nextInt(shapes.size()));
      if (random.nextInt(12) == 0) {
        ResidentSpans spans = (random.nextBoolean() ? local : remote).findOrAddTailSpans(shape);
        ResidentSpan span = spansByOwner.get(spans);
        if (span == null || span.isRemoved()) {
          span = spans.addSpan(chooseRange(shape, random));
          spansByOwner.put(spans, span);
        }
        changeSpan(spans, span, remote, random);
      }
      if (step % 1000 == 999) {
        local.resizeResults(1 << random.nextInt(3));
      }
      writeRandomRow(random);
      copyRow(rowsByKey.get(List.of(random.nextLong(PARENT_COUNT), random.nextLong(20))));
      sendVersions(remote);
      long parent = random.nextLong(PARENT_COUNT);
      Bytes key = new Row(parent, random.nextLong(40), random.nextLong(20), "").encodeKey();
      try (StoreView view = store.openView()) {
        assertThat(Mvcc.get(store, key, timestamp)).isEqualTo(Mvcc.get(view, key, timestamp));
      }
      checkTail(store.readTail(shape, createKey(HIGH_INDEX, parent)), shape, parent);
      try {
        checkTail(remote.readTail(shape, createKey(HIGH_INDEX, parent)), shape, parent);
        remoteHitCount++;
      } catch (ColdReadException _) {
        new RecordingReader(store, remote::putEntry).readTail(shape, createKey(HIGH_INDEX, parent));
      }
    }
    assertThat(remoteHitCount).as("hits among 4000 reads").isGreaterThan(2000);
    local.removeAllSpans();
    remote.removeAllSpans();
    assertThat(local.getResidentSpans().getResidentBytes()).isZero();
  }

  /** The bounds lie among the rows of a parent, as those of a group can. */
  private static Span chooseRange(TailShape shape, SplittableRandom random) {
    int keySpaceId = shape.getHomeKeySpaceId();
    return Mvcc.getStoreRanges(
            new Span(
                createKey(keySpaceId, random.nextLong(4), 5L),
                createKey(keySpaceId, PARENT_COUNT - random.nextLong(4), 5L)))
        .getFirst();
  }

  private void changeSpan(
      ResidentSpans spans, ResidentSpan span, RowCache remote, SplittableRandom random) {
    if (random.nextInt(20) == 0) {
      spans.removeSpan(span);
    } else if (!span.getRemainder().isEmpty()) {
      spans.beginChunk(span);
      writeRandomRow(random);
      CacheChunk chunk =
          CacheChunk.readChunk(
              store, span.getRemainder(), spans.getTailShape(), 1 + random.nextInt(600));
      writeRandomRow(random);
      sendVersions(remote);
      spans.appendChunk(span, chunk);
    }
  }

  @Test
  void residentTailsNeedNoStoreWhateverTheHistory() {
    for (long parent = 0; parent < 3; parent++) {
      for (long id = 0; id < Math.pow(50, parent); id++) {
        writeRow(new Row(parent, id, id, "text"));
      }
    }
    loadTails(HIGHEST);
    writeRow(new Row(2, -1, 9000, "x".repeat(10_000)));

    StoreReader cached = store.getRowCache().createReader(RowCache.COLD_STORE);
    assertThat(Mvcc.get(cached, createKey(LOW_SLICE, 2L, 2500L), timestamp).value()).isNull();
    assertThat(Mvcc.get(store, createKey(HIGH_SLICE, 2L, 2499L), timestamp).value()).isNotNull();
    for (long parent = 0; parent < 4; parent++) {
      Tail tail = cached.readTail(HIGHEST, createKey(HIGH_INDEX, parent));
      assertThat(tail.isOversized()).isFalse();
      checkTail(tail, HIGHEST, parent);
    }
    assertThat(store.getRowCache().getResidentSpans().getResidentBytes()).isLessThan(300);
  }

  @Test
  void newRowsReplaceALongScanOfASliceWithoutAnIndex() {
    LongStream.range(0, 100).forEach(id -> writeRow(new Row(1, id, 1, "x".repeat(1000))));
    loadTails(HIGHEST);
    assertThat(store.readTail(HIGHEST, createKey(HIGH_INDEX, 1L)).isOversized()).isTrue();

    LongStream.range(100, 104).forEach(id -> writeRow(new Row(1, id, SLICE_BOUND, "")));
    checkTail(store.readTail(HIGHEST, createKey(HIGH_INDEX, 1L)), HIGHEST, 1);
  }

  @Test
  void onlyParentsWithoutRowsCountAsDeleted() {
    ResidentSpan span = loadTails(HIGHEST);
    writeRow(new Row(1, 1, 20, ""));
    writeRow(new Row(1, 2, 20, ""));
    replaceRow(rowsByKey.remove(List.of(1L, 1L)), null);
    assertThat(span.getDeletedBytes()).isZero();

    replaceRow(rowsByKey.remove(List.of(1L, 2L)), null);
    assertThat(span.getDeletedBytes()).isPositive();
    store.getRowCache().findOrAddTailSpans(HIGHEST).evictFromSpan(span, Long.MAX_VALUE);
    assertThat(span.getDeletedBytes()).isZero();
  }

  @Test
  void tailThatWasReadBetweenARowAndItsIndexEntryIsDropped() {
    Row row = new Row(1, 1, 20, "");
    timestamp++;
    changeTimestampsByParent.put(1L, timestamp);
    rowsByKey.put(List.of(1L, 1L), row);
    WriteBatch rowBatch = store.createBatch();
    putRow(rowBatch, row);
    store.write(rowBatch);
    assertThat(listRows(store.readTail(HIGHEST, createKey(HIGH_INDEX, 1L)), HIGHEST, 1)).isEmpty();
    WriteBatch indexBatch = store.createBatch();
    putIndexEntry(indexBatch, row);
    store.write(indexBatch);

    checkTail(store.readTail(HIGHEST, createKey(HIGH_INDEX, 1L)), HIGHEST, 1);
  }

  @Test
  void clearingAnySourceDropsItsTails() {
    writeRow(new Row(1, 1, 1, ""));
    writeRow(new Row(2, 1, 1, ""));
    store.readTail(LOWEST, createKey(HIGH_INDEX, 1L));
    loadTails(HIGHEST);
    WriteBatch batch = store.createBatch();
    Mvcc.clearSpan(batch, new Span(createKey(LOW_SLICE, 1L, 1L), createKey(LOW_SLICE, 2L)));
    store.write(batch);

    for (TailShape shape : List.of(HIGHEST, LOWEST)) {
      assertThat(listRows(store.readTail(shape, createKey(HIGH_INDEX, 1L)), shape, 1)).isEmpty();
      checkTail(store.readTail(shape, createKey(HIGH_INDEX, 2L)), shape, 2);
    }
  }

  /** An import brings back earlier rows, whose keys can exceed the highest one of a later tail. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void importsAndClearedRangesLeaveNoStaleTailOrAbsence(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 3; round++) {
      LongStream.range(0, 300).forEach(_ -> writeRandomRow(random));
      long first = random.nextLong(9, 15);
      long end = first + 1 + random.nextLong(10);
      List<Span> ranges =
          Stream.of(LOW_SLICE, HIGH_SLICE, HIGH_INDEX)
              .map(id -> new Span(createKey(id, first), createKey(id, end)))
              .flatMap(span -> Mvcc.getStoreRanges(span).stream())
              .sorted(Comparator.comparing(Span::start))
              .toList();
      Map<List<Long>, Row> exportedRows = Map.copyOf(rowsByKey);
      try (RangeExport export = store.openExport(ranges);
          RangeImport staged = store.openImport(round)) {
        for (Bytes chunk; (chunk = export.readChunk(1 << 16)) != null; ) {
          staged.appendChunk(chunk);
        }
        staged.finishStaging();
        reloadAndCheckAllParents();
        WriteBatch batch = store.createBatch();
        ranges.forEach(batch::deleteRange);
        store.write(batch);
        rowsByKey.values().removeIf(row -> row.parent() >= first && row.parent() < end);
        changeTimestampsByParent.clear();
        reloadAndCheckAllParents();
        staged.commit(ranges);
      }
      rowsByKey.putAll(exportedRows);
      reloadAndCheckAllParents();
    }
  }

  /** Checks what the caches have, and then makes the tails of {@link #HIGHEST} resident again. */
  private void reloadAndCheckAllParents() {
    try (StoreView view = store.openView()) {
      for (long parent = 0; parent < PARENT_COUNT; parent++) {
        for (long id = 0; id < 2 * PARENT_COUNT; id++) {
          Bytes key = createKey(id % 2 == 0 ? LOW_SLICE : HIGH_SLICE, parent, id / 2);
          assertThat(Mvcc.get(store, key, timestamp)).isEqualTo(Mvcc.get(view, key, timestamp));
        }
        checkTail(store.readTail(HIGHEST, createKey(HIGH_INDEX, parent)), HIGHEST, parent);
        checkTail(store.readTail(LOWEST, createKey(HIGH_INDEX, parent)), LOWEST, parent);
      }
    }
    store.getRowCache().removeAllSpans();
    loadTails(HIGHEST);
  }

  /** Deletions keep shortening the tails, so the reader keeps building and caching them. */
  @Test
  void concurrentReadsCacheNoStaleTail() {
    SplittableRandom random = new SplittableRandom(1);
    loadTails(HIGHEST);
    for (int round = 0; round < 60; round++) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> LongStream.range(0, 100).forEach(_ -> changeRow(random.nextLong(2), 6, random)),
              Thread.ofPlatform()::start);
      for (long step = 0; !writer.isDone(); step++) {
        store.readTail(step % 4 < 2 ? HIGHEST : LOWEST, createKey(HIGH_INDEX, step % 2));
      }
      writer.join();
      for (long parent = 0; parent < 2; parent++) {
        checkTail(store.readTail(HIGHEST, createKey(HIGH_INDEX, parent)), HIGHEST, parent);
        checkTail(store.readTail(LOWEST, createKey(HIGH_INDEX, parent)), LOWEST, parent);
      }
    }
  }

  private ResidentSpan loadTails(TailShape shape) {
    ResidentSpans spans = store.getRowCache().findOrAddTailSpans(shape);
    ResidentSpan span = spans.addSpan(TailShape.getKeySpaceRange(shape.getHomeKeySpaceId()));
    spans.beginChunk(span);
    spans.appendChunk(span, CacheChunk.readChunk(store, span.getRemainder(), shape, 1 << 20));
    assertThat(span.getRemainder().isEmpty()).isTrue();
    return span;
  }

  private void checkTail(Tail tail, TailShape shape, long parent) {
    if (tail.isOversized()) {
      assertThat(parent).as("the parent of an oversized tail").isIn(7L, 8L);
      return;
    }
    Comparator<Row> order = Comparator.comparingLong(Row::rank).thenComparingLong(Row::id);
    List<List<Object>> expected =
        rowsByKey.values().stream()
            .filter(row -> row.parent() == parent)
            .sorted(shape.reverse() ? order.reversed() : order)
            .limit(shape.rowCount())
            .map(
                row ->
                    List.<Object>of(row.encodeKey(), row.id(), row.rank(), row.text())
                        .subList(0, 1 + Long.bitCount(shape.columns())))
            .toList();
    assertThat(listRows(tail, shape, parent)).as("parent %d", parent).isEqualTo(expected);
    if (expected.size() < shape.rowCount()) {
      assertThat(tail.getTimestamp())
          .isGreaterThanOrEqualTo(changeTimestampsByParent.getOrDefault(parent, 0L));
    }
  }

  /** Returns the key and the values of each row. */
  private static List<List<Object>> listRows(Tail tail, TailShape shape, long parent) {
    List<List<Object>> rows = new ArrayList<>();
    tail.visitRows(
        shape,
        createKey(HIGH_INDEX, parent),
        (key, value) -> {
          rows.add(new ArrayList<>(List.of(key)));
          rows.getLast().addAll(Arrays.asList(RowCodec.decode(value)));
        });
    return rows;
  }

  /** Parent 7 has rows that no tail can hold, and parent 8 more bytes than one scan reads. */
  private void writeRandomRow(SplittableRandom random) {
    long parent = random.nextLong(PARENT_COUNT - 2);
    changeRow(parent, 1 + parent, random);
  }

  private void changeRow(long parent, long idCount, SplittableRandom random) {
    long id = random.nextLong(idCount + (parent == 8 ? 60 : 0));
    int textLength = random.nextInt(parent == 7 ? 6000 : parent == 8 ? 1300 : 20);
    if (random.nextInt(3) == 0) {
      replaceRow(rowsByKey.remove(List.of(parent, id)), null);
    } else {
      writeRow(new Row(parent, id, random.nextLong(2 * SLICE_BOUND), "x".repeat(textLength)));
    }
  }

  private void writeRow(Row row) {
    replaceRow(rowsByKey.put(List.of(row.parent(), row.id()), row), row);
  }

  private void replaceRow(Row previous, Row row) {
    timestamp++;
    WriteBatch batch = store.createBatch();
    if (previous != null && copiedRows.remove(previous)) {
      Mvcc.delete(batch, encodeCopyKey(previous), timestamp);
      Mvcc.delete(batch, encodeIndexKey(previous), timestamp);
    }
    if (previous != null) {
      changeTimestampsByParent.put(previous.parent(), timestamp);
      Mvcc.delete(batch, previous.encodeKey(), timestamp);
      if (previous.rank() >= SLICE_BOUND) {
        Mvcc.delete(batch, encodeIndexKey(previous), timestamp);
      }
    }
    if (row != null) {
      changeTimestampsByParent.put(row.parent(), timestamp);
      putIndexEntry(batch, row);
      putRow(batch, row);
    }
    store.write(batch);
    unsentVersions.putAll(batch.getPointWrites());
  }

  /** Copies a row into the other slice, as a rewrite of the bounds does. */
  private void copyRow(Row row) {
    if (row == null || !copiedRows.add(row)) {
      return;
    }
    timestamp++;
    WriteBatch batch = store.createBatch();
    Mvcc.put(batch, encodeCopyKey(row), timestamp, row.encodeValue());
    Mvcc.put(batch, encodeIndexKey(row), timestamp, KeyCodec.encode(row.parent(), row.id()));
    store.write(batch);
    unsentVersions.putAll(batch.getPointWrites());
  }

  private static Bytes encodeCopyKey(Row row) {
    return createKey(row.rank() < SLICE_BOUND ? HIGH_SLICE : LOW_SLICE, row.parent(), row.id());
  }

  private void sendVersions(RowCache remote) {
    remote.recordWrites(unsentVersions);
    unsentVersions.clear();
  }

  private void putRow(WriteBatch batch, Row row) {
    Mvcc.put(batch, row.encodeKey(), timestamp, row.encodeValue());
  }

  private void putIndexEntry(WriteBatch batch, Row row) {
    if (row.rank() >= SLICE_BOUND) {
      Mvcc.put(batch, encodeIndexKey(row), timestamp, KeyCodec.encode(row.parent(), row.id()));
    }
  }

  private static Bytes encodeIndexKey(Row row) {
    return createKey(HIGH_INDEX, row.parent(), row.rank(), row.id());
  }

  private static Bytes createKey(int keySpaceId, Object... values) {
    return new BytesWriter().writeInt(keySpaceId).writeRaw(KeyCodec.encode(values)).toBytes();
  }
}
