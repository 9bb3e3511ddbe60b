package dev.muro.exec.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Span;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Direction;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.storage.mvcc.ExpiredPatches;
import dev.muro.storage.mvcc.Garbage;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.storage.segment.SegmentSealer;
import dev.muro.testing.ExpectedFailure;
import dev.muro.txn.api.LocalView;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares scans of blocks with scans of the store, at the same timestamp and while it changes. */
class BlockScanTest {
  private static final int KEY_SPACE = 300;
  private static final int KEY_COUNT = 1500;
  private static final int COLUMN_COUNT = 3;
  private static final Span ALL_KEYS = StorageKeys.createSpan(KEY_SPACE, StorageKeys.ALL_SUFFIXES);

  /** Stands for the node loop: it orders writes and the opening of views. */
  private final Object loop = new Object();

  private ColumnStore columns;
  private Store store;
  private long lastTimestamp = 100;

  @TempDir Path directory;
  @TempDir Path storeDirectory;
  private @Nullable RocksStore sealedStore;

  private static Bytes createSuffix(int number) {
    return Bytes.of(number / 256, number);
  }

  private static Span generateSuffixes(Random random) {
    int start = random.nextInt(KEY_COUNT);
    return random.nextBoolean()
        ? StorageKeys.ALL_SUFFIXES
        : new Span(createSuffix(start), createSuffix(start + 1 + random.nextInt(KEY_COUNT)));
  }

  private void openStore(BlockLimits limits) throws IOException {
    Simulation simulation = new Simulation(1, ClusterTopology.createUniform(1, 1));
    Store base =
        sealedStore == null
            ? new MemoryStore(simulation.getNodes().getFirst().getDisk())
            : sealedStore;
    columns = new ColumnStore(base, directory, limits);
    store = columns.getObservedStore();
    writeRows(new Random(0), KEY_COUNT);
  }

  @AfterEach
  void closeStore() {
    if (sealedStore != null) {
      sealedStore.close();
    }
  }

  /** Seals the first rows of {@code suffixes}, if the store has segments. */
  private void sealRows(Span suffixes, int maxRowCount) {
    if (sealedStore != null) {
      var _ =
          sealedStore
              .createSealer()
              .trySealPrefix(
                  VersionCodec.getNewestRange(StorageKeys.createSpan(KEY_SPACE, suffixes)),
                  new SegmentLimits(maxRowCount, 1 << 20),
                  SegmentSealer.Worker.DIRECT);
    }
  }

  @Test
  void sealedRowsNeedNoBlock() throws IOException {
    sealedStore = RocksStore.open(storeDirectory);
    openStore(new BlockLimits(8 << 20, 8 << 20, 128, 3));
    WriteBatch batch = store.createBatch();
    Garbage.find(store, ALL_KEYS, lastTimestamp, Integer.MAX_VALUE).addDeletions(batch);
    for (int number = 0; number < KEY_COUNT; number++) {
      Bytes key = StorageKeys.createKey(KEY_SPACE, createSuffix(number));
      Mvcc.insert(batch, key, lastTimestamp + 1, RowCodec.encode(new Object[] {(long) number}));
    }
    store.write(batch);
    store.flush();
    lastTimestamp++;
    scanBlocks(List.of(StorageKeys.ALL_SUFFIXES), 0, List.of(1), lastTimestamp, ALL_KEYS.end());
    assertThat(columns.getDiskBytes()).isPositive();
    long builtRowCount = columns.getBuiltRowCount();
    sealRows(StorageKeys.ALL_SUFFIXES, KEY_COUNT);
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      checkScan(random, lastTimestamp);
    }
    assertThat(columns.getBuiltRowCount()).isEqualTo(builtRowCount);
    checkScan(random, writeRows(random, 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysExactThroughEveryKindOfChange(boolean isSealed) throws IOException {
    sealedStore = isSealed ? RocksStore.open(storeDirectory) : null;
    openStore(new BlockLimits(8 << 20, 8 << 20, 128, 3));
    Random random = new Random(1);
    long threshold = 0;
    for (int round = 0; round < (isSealed ? 600 : 2000); round++) {
      writeRows(random, random.nextInt(50) == 0 ? 400 : random.nextInt(8));
      WriteBatch batch = store.createBatch();
      switch (random.nextInt(60)) {
        case 0 ->
            Mvcc.clearSpan(
                batch,
                StorageKeys.createSpan(
                    KEY_SPACE,
                    new Span(
                        createSuffix(round % KEY_COUNT), createSuffix(round % KEY_COUNT + 99))));
        case 1 -> importOlderState(random);
        case 2 -> {
          threshold = lastTimestamp - 5;
          Garbage.find(store, ALL_KEYS, threshold, Integer.MAX_VALUE).addDeletions(batch);
        }
        case 3 -> damageFiles(random);
        case 4 -> columns.index.forgetUncoveredChanges(columns.log.takeSequence());
        case 5, 6, 7, 8 -> columns.runMaintenance();
        // A write below the newest timestamp, as when a prepared transaction resolves.
        case 9, 10 -> {
          Bytes key = StorageKeys.createKey(KEY_SPACE, createSuffix(random.nextInt(KEY_COUNT)));
          long lowest =
              Math.max(threshold + 1, Mvcc.get(store, key, Mvcc.MAX_TIMESTAMP).newestTimestamp());
          Mvcc.put(
              batch, key, Math.max(lowest, lastTimestamp - 3), RowCodec.encode(new Object[] {1L}));
        }
        default -> {}
      }
      store.write(batch);
      if (isSealed && random.nextInt(6) == 0) {
        // Without tombstones and patches, blocks can be read by column.
        threshold = lastTimestamp - random.nextInt(2);
        collectGarbage(threshold);
        sealRows(generateSuffixes(random), 1 + random.nextInt(KEY_COUNT));
      }
      checkScan(
          random, Math.max(threshold, lastTimestamp - random.nextInt(2) * random.nextInt(10)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysExactUnderConcurrentWritesAndScans(boolean isSealed) throws Exception {
    sealedStore = isSealed ? RocksStore.open(storeDirectory) : null;
    openStore(new BlockLimits(8 << 20, 8 << 20, 128, 3));
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      List<Future<?>> results = new ArrayList<>();
      for (int seed = 0; seed < 4; seed++) {
        Random random = new Random(seed);
        results.add(
            threads.submit(
                () -> {
                  for (int round = 0; round < (isSealed ? 150 : 600); round++) {
                    long timestamp = writeRows(random, random.nextInt(10));
                    if (random.nextInt(10) == 0) {
                      columns.runMaintenance();
                      sealRows(generateSuffixes(random), 500);
                    }
                    checkScan(random, timestamp);
                  }
                }));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum())
          .isEqualTo(columns.getDiskBytes());
    }
  }

  @Test
  void verificationFindsAWriteThatBlocksHaveMissed() throws IOException {
    openStore(new BlockLimits(8 << 20, 8 << 20, 128, 1));
    Random random = new Random(1);
    Runnable scan =
        () ->
            scanBlocks(
                List.of(StorageKeys.ALL_SUFFIXES), 0, List.of(1), lastTimestamp, ALL_KEYS.end());
    scan.run();
    writeRows(random, 10);
    columns.log.takeChanges();

    assertThatThrownBy(scan::run).hasMessageContaining("differs from the store");
    checkScan(random, lastTimestamp);
  }

  @Test
  @ExpectedFailure(
      bug = "first-audit-builds-blocks",
      message = "rows that the first scan has built.*expected: 0L")
  void firstScanAfterALoadFindsItsBlocks() throws IOException {
    openStore(new BlockLimits(8 << 20, 8 << 20, 128, 3));
    for (int step = 0; step < 100; step++) {
      columns.runMaintenance();
    }
    long builtRowCount = columns.getBuiltRowCount();

    scanBlocks(List.of(StorageKeys.ALL_SUFFIXES), 0, List.of(1), lastTimestamp, ALL_KEYS.end());

    assertThat(columns.getBuiltRowCount() - builtRowCount)
        .as("rows that the first scan has built")
        .isZero();
  }

  @Test
  void scatteredWritesDoNotCauseRebuilds() throws IOException {
    openStore(new BlockLimits(8 << 20, 8 << 20, 128, 3));
    Random random = new Random(1);
    scanBlocks(
        List.of(StorageKeys.ALL_SUFFIXES),
        Long.MIN_VALUE,
        List.of(0, 1, 2),
        lastTimestamp,
        ALL_KEYS.end());
    long builtRowCount = columns.getBuiltRowCount();
    for (int round = 0; round < 50; round++) {
      scanBlocks(
          List.of(generateSuffixes(random)), 0, List.of(1), writeRows(random, 10), ALL_KEYS.end());
    }
    assertThat(columns.getBuiltRowCount()).isPositive().isEqualTo(builtRowCount);
  }

  @Test
  void scanBelowMergedWritesDoesNotCauseRebuilds() throws IOException {
    openStore(new BlockLimits(8 << 20, 8 << 20, 128, 1));
    Random random = new Random(1);
    List<Span> spans = List.of(StorageKeys.ALL_SUFFIXES);
    List<Integer> outputColumns = List.of(0, 1, COLUMN_COUNT);
    long builtRowCount = 0;
    for (int round = 0; round < 50; round++) {
      long timestamp = lastTimestamp;
      List<String> expected = scanBlocks(spans, 0, outputColumns, timestamp, ALL_KEYS.end());
      builtRowCount = round == 0 ? columns.getBuiltRowCount() : builtRowCount;
      for (int index = 0; index < 40; index++) {
        WriteBatch batch = store.createBatch();
        Bytes key = StorageKeys.createKey(KEY_SPACE, createSuffix(random.nextInt(KEY_COUNT)));
        lastTimestamp++;
        Mvcc.put(batch, key, lastTimestamp, RowCodec.encode(new Object[] {lastTimestamp}));
        store.write(batch);
      }
      scanBlocks(spans, 0, outputColumns, lastTimestamp, ALL_KEYS.end());

      assertThat(scanBlocks(spans, 0, outputColumns, timestamp, ALL_KEYS.end()))
          .isEqualTo(expected);
    }
    assertThat(columns.getBuiltRowCount()).isEqualTo(builtRowCount);
  }

  @Test
  void wideRowsAreRebuiltInBoundedBlocksAndNotPatched() throws IOException {
    openStore(new BlockLimits(8 << 20, 64 << 20, 128, 3));
    List<Span> spans = List.of(StorageKeys.ALL_SUFFIXES);
    scanBlocks(spans, 0, List.of(2), lastTimestamp, ALL_KEYS.end());
    long builtRowCount = columns.getBuiltRowCount();
    WriteBatch batch = store.createBatch();
    Bytes wideRow = RowCodec.encode(new Object[] {0L, null, "x".repeat(1 << 20)});
    for (int number = 0; number < 8; number++) {
      Mvcc.put(
          batch, StorageKeys.createKey(KEY_SPACE, createSuffix(number)), ++lastTimestamp, wideRow);
    }
    store.write(batch);
    scanBlocks(spans, 0, List.of(2), lastTimestamp, ALL_KEYS.end());
    assertThat(columns.getBuiltRowCount()).isGreaterThan(builtRowCount);
    checkScan(new Random(1), lastTimestamp);
  }

  @Test
  void writesAreIgnoredOnceScansHaveEnded() throws IOException {
    openStore(new BlockLimits(8 << 20, 8 << 20, 128, 1));
    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      scanBlocks(List.of(StorageKeys.ALL_SUFFIXES), 0, List.of(1), lastTimestamp, ALL_KEYS.end());
      writeRows(random, 50);
      columns.runMaintenance();
      assertThat(columns.log.isListening()).isTrue();
      writeRows(random, 200);
      columns.runMaintenance();
      assertThat(columns.log.isListening()).isFalse();
      assertThat(columns.getHeapBytes() + columns.getDiskBytes()).isZero();
      checkScan(random, writeRows(random, 100));
    }
  }

  @Test
  void staysExactAndBoundedWithinTinyLimits() throws IOException {
    openStore(new BlockLimits(20_000, 5_000, 128, 3));
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      checkScan(random, writeRows(random, random.nextInt(30)));
      assertThat(columns.getHeapBytes()).isLessThan(40_000);
      assertThat(columns.getDiskBytes()).isLessThan(20_000);
    }
  }

  /** Column 0 mostly rises with the key, so that filters skip blocks. Some rows lack column 2. */
  private long writeRows(Random random, int rowCount) {
    synchronized (loop) {
      WriteBatch batch = store.createBatch();
      lastTimestamp++;
      for (int index = 0; index < rowCount; index++) {
        int number = random.nextInt(KEY_COUNT);
        Bytes key = StorageKeys.createKey(KEY_SPACE, createSuffix(number));
        Object[] row = {
          (long) (random.nextInt(100) == 0 ? KEY_COUNT : number),
          random.nextInt(9) == 0 ? null : BigDecimal.valueOf(lastTimestamp, 2),
          "text" + random.nextInt(5)
        };
        if (random.nextInt(5) == 0) {
          Mvcc.delete(batch, key, lastTimestamp);
        } else {
          Mvcc.put(
              batch,
              key,
              lastTimestamp,
              RowCodec.encode(Arrays.copyOf(row, 2 + random.nextInt(2))));
        }
      }
      store.write(batch);
      return lastTimestamp;
    }
  }

  private void collectGarbage(long threshold) {
    for (Span rest = ALL_KEYS; rest != null; ) {
      WriteBatch batch = store.createBatch();
      Garbage patches = ExpiredPatches.find(store, rest, threshold);
      patches.addDeletions(batch);
      Garbage.find(store, rest, threshold, Integer.MAX_VALUE).addDeletions(batch);
      store.write(batch);
      rest = patches.getResumeSpan();
    }
    store.flush();
  }

  private void importOlderState(Random random) {
    List<Span> ranges = Mvcc.getStoreRanges(ALL_KEYS);
    try (RangeExport export = store.openExport(ranges);
        RangeImport staged = store.openImport(1)) {
      checkScan(random, writeRows(random, 20));
      for (Bytes chunk = export.readChunk(1 << 20);
          chunk != null;
          chunk = export.readChunk(1 << 20)) {
        staged.appendChunk(chunk);
      }
      staged.finishStaging();
      staged.commit(ranges);
    }
  }

  private void damageFiles(Random random) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        byte[] content = Files.readAllBytes(file);
        content[random.nextInt(content.length)] ^= 1;
        Files.write(file, content);
        if (random.nextBoolean()) {
          Files.delete(file);
        }
      }
    }
  }

  private void checkScan(Random random, long timestamp) {
    Span suffixes = generateSuffixes(random);
    Bytes cut =
        Bytes.max(
            suffixes.start(), Bytes.min(suffixes.end(), createSuffix(random.nextInt(KEY_COUNT))));
    long minimum = random.nextInt(2) * random.nextInt(KEY_COUNT);
    List<Integer> outputColumns = random.nextBoolean() ? List.of(1, COLUMN_COUNT) : List.of(2, 0);
    Bytes groupBoundary =
        random.nextInt(20) == 0
            ? StorageKeys.createKey(KEY_SPACE, createSuffix(random.nextInt(KEY_COUNT)))
            : ALL_KEYS.end();
    List<String> expected = new ArrayList<>();
    try (StoreView view = store.openView()) {
      for (var entry :
          Mvcc.scan(
                  view,
                  StorageKeys.createSpan(KEY_SPACE, suffixes),
                  timestamp,
                  Direction.FORWARD,
                  Long.MAX_VALUE,
                  Long.MAX_VALUE)
              .rows()) {
        Object[] row = Arrays.copyOf(RowCodec.decode(entry.value()), COLUMN_COUNT + 1);
        row[COLUMN_COUNT] = entry.key();
        if ((long) row[0] >= minimum) {
          expected.add(
              Arrays.toString(outputColumns.stream().map(column -> row[column]).toArray()));
        }
      }
    }
    List<Span> ranges = List.of(new Span(suffixes.start(), cut), new Span(cut, suffixes.end()));
    assertThat(scanBlocks(ranges, minimum, outputColumns, timestamp, groupBoundary))
        .isEqualTo(expected);
  }

  private List<String> scanBlocks(
      List<Span> ranges,
      long minimum,
      List<Integer> outputColumns,
      long timestamp,
      Bytes groupBoundary) {
    BlockSource source =
        new BlockSource(
            columns,
            timestamp,
            (span, key) -> {
              synchronized (loop) {
                return new LocalView.Open(
                    key.compareTo(groupBoundary) < 0
                        ? new Span(span.start(), groupBoundary)
                        : new Span(groupBoundary, span.end()),
                    store.openScanView());
              }
            });
    Expression filter =
        new Expression.Comparison(
            ComparisonOperator.GREATER_OR_EQUAL,
            new Expression.ColumnReference(0, SqlType.INT8),
            Expression.Constant.of(minimum, SqlType.INT8));
    List<String> rows = new ArrayList<>();
    try (BlockScan scan =
        new BlockScan(
            source,
            new BlockScan.Request(
                KEY_SPACE, KEY_SPACE, COLUMN_COUNT, filter, outputColumns, new BitSet()),
            EvaluationContext.EMPTY)) {
      for (Span range : ranges) {
        for (Bytes start = range.start(); !start.equals(range.end()); ) {
          Bytes end = scan.findLocalEnd(new Span(start, range.end()));
          for (scan.startRange(new Span(start, end)); !scan.isRangeFinished(); ) {
            scan.readBlock().toRows().forEach(row -> rows.add(Arrays.toString(row)));
          }
          start = end;
        }
      }
    }
    return rows;
  }
}
