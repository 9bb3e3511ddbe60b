package dev.muro.storage.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Direction;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.Store;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.storage.mvcc.Mvcc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;

final class LoadRecoveryTest {
  private static final int ROW_BYTES = 4200;
  private static final int RUN_ROW_COUNT = 400;
  private static final Bytes APPLIED_INDEX_KEY = StoreKeys.encodeAppliedPositionKey(new GroupId(2));

  private enum Kind {
    LOAD,
    UPDATE,
    DELTA,
    DELETE,
    CLEAR
  }

  /** A log entry on consecutive rows. Its timestamp is its index. */
  private record Command(Kind kind, List<Integer> rows) {}

  @TempDir Path directory;

  @Test
  void deltaOfAClearedRowIsNotReplayedOverALaterRun() throws Exception {
    List<Command> log =
        List.of(
            new Command(Kind.CLEAR, listRows(0, 1)),
            new Command(Kind.DELTA, listRows(0, 1)),
            new Command(Kind.LOAD, listRows(0, RUN_ROW_COUNT)));
    try (RocksStore store = RocksStore.open(directory.resolve("0"))) {
      applyCommand(store, 1, log.get(0));
      store.flush();
      applyCommand(store, 2, log.get(1));
      applyCommand(store, 3, log.get(2));
      store.drainBuffer();
      store.getDatabase().disableFileDeletions();
      StoreImages.copyDirectory(directory.resolve("0"), directory.resolve("1"));
    }
    try (RocksStore store = RocksStore.open(directory.resolve("1"))) {
      for (int index = readAppliedIndex(store); index < log.size(); index++) {
        applyCommand(store, index + 1, log.get(index));
      }

      assertThat(readRows(store, 2)).isEmpty();
      assertThat(readRows(store, 3)).hasSize(RUN_ROW_COUNT);
    }
  }

  @Test
  void snapshotBeforeReplayHasAllRowsOfACommitOrNone() throws IOException {
    try (RocksStore store = RocksStore.open(directory.resolve("0"))) {
      // A long run of 400 rows in one key space, and a short run of 10 in the next.
      applyCommand(store, 1, new Command(Kind.LOAD, listRows(1600, 410)));
      store.drainBuffer();
      StoreImages.copyDirectory(directory.resolve("0"), directory.resolve("1"));
    }
    List<Span> ranges = Mvcc.getStoreRanges(Span.ALL);
    try (RocksStore source = RocksStore.open(directory.resolve("1"));
        RocksStore target = RocksStore.open(directory.resolve("2"));
        RangeExport export = source.openExport(ranges);
        RangeImport staged = target.openImport(1)) {
      for (Bytes chunk = export.readChunk(1 << 20);
          chunk != null;
          chunk = export.readChunk(1 << 20)) {
        staged.appendChunk(chunk);
      }
      staged.finishStaging();
      staged.commit(ranges);

      assertThat(readRows(target, Mvcc.MAX_TIMESTAMP).size())
          .as("rows of the unapplied commit")
          .isIn(0, 410);
    }
  }

  @Test
  void restartRemovesOnlyTheRunsOfLostBatches() throws Exception {
    try (RocksStore store = RocksStore.open(directory.resolve("0"))) {
      applyCommand(store, 1, new Command(Kind.LOAD, listRows(0, RUN_ROW_COUNT)));
      store.flush();
      applyCommand(store, 2, new Command(Kind.LOAD, listRows(1000, RUN_ROW_COUNT)));
      applyCommand(store, 3, new Command(Kind.LOAD, listRows(500, RUN_ROW_COUNT)));
      store.drainBuffer();
      assertThat(countLastLevelFiles(store)).isEqualTo(3);
      copyCrashImage(store, "0", "1");
    }
    // The second image is taken before any flush by the caller.
    for (int image = 1; image <= 2; image++) {
      try (RocksStore store = RocksStore.open(directory.resolve(Integer.toString(image)))) {
        assertThat(readAppliedIndex(store)).isEqualTo(1);
        assertThat(readRows(store, Mvcc.MAX_TIMESTAMP)).hasSize(RUN_ROW_COUNT);
        applyCommand(store, 2, new Command(Kind.LOAD, listRows(1000, RUN_ROW_COUNT)));
        store.drainBuffer();
        copyCrashImage(store, Integer.toString(image), Integer.toString(image + 1));
      }
    }
    try (RocksStore store = RocksStore.open(directory.resolve("2"))) {
      assertThat(readRows(store, Mvcc.MAX_TIMESTAMP)).hasSize(2 * RUN_ROW_COUNT);
    }
  }

  @Test
  void deletionIsDurableBeforeTheUndoRecordOfItsRange() throws Exception {
    try (RocksStore store = RocksStore.open(directory.resolve("0"))) {
      applyCommand(store, 1, new Command(Kind.LOAD, listRows(5, 1)));
      store.flush();
      applyCommand(store, 2, new Command(Kind.CLEAR, listRows(5, 1)));
      store.drainBuffer();
      applyCommand(store, 3, new Command(Kind.LOAD, listRows(0, RUN_ROW_COUNT)));
      store.drainBuffer();
      copyCrashImage(store, "0", "1");
    }
    // A flush by the ingestion itself would follow the record, and make it obsolete in the log.
    try (Stream<Path> files = Files.list(directory.resolve("1/tables"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".log")))
          .anySatisfy(log -> assertThat(log).content(ISO_8859_1).contains("\0run/"));
    }
    try (RocksStore store = RocksStore.open(directory.resolve("1"))) {
      assertThat(readAppliedIndex(store)).isEqualTo(2);
      assertThat(readRows(store, Mvcc.MAX_TIMESTAMP)).isEmpty();
    }
  }

  @Test
  void importBetweenTheKeysOfARunSurvivesARestart() throws Exception {
    List<Span> ranges = Mvcc.getStoreRanges(Span.ofKey(encodeKey(300)));
    List<Integer> rows = new ArrayList<>(listRows(0, 1 + RUN_ROW_COUNT));
    rows.remove(300);
    try (RocksStore source = RocksStore.open(directory.resolve("source"));
        RocksStore store = RocksStore.open(directory.resolve("0"))) {
      applyCommand(source, 1, new Command(Kind.LOAD, listRows(300, 1)));
      try (RangeExport export = source.openExport(ranges);
          RangeImport staged = store.openImport(1)) {
        staged.appendChunk(requireNonNull(export.readChunk(1 << 20)));
        staged.finishStaging();
        applyCommand(store, 1, new Command(Kind.LOAD, rows));
        store.ingestFiles(
            List.of(directory.resolve("0/transfers/import-1/00000001.sst")), Map.of(), ranges);
      }
      copyCrashImage(store, "0", "1");
    }
    try (RocksStore store = RocksStore.open(directory.resolve("1"))) {
      assertThat(readRows(store, 1)).hasSize(1 + RUN_ROW_COUNT);
    }
  }

  @Test
  void runGoesToTheMemtableIfItsRangeHasAKeyOrItsFileCannotBeWritten() throws IOException {
    try (RocksStore store = RocksStore.open(directory)) {
      applyCommand(store, 1, new Command(Kind.LOAD, listRows(5, 1)));
      applyCommand(store, 2, new Command(Kind.UPDATE, listRows(0, RUN_ROW_COUNT)));
      store.drainBuffer();
      Files.createDirectories(directory.resolve("transfers/run/child"));
      applyCommand(store, 3, new Command(Kind.LOAD, listRows(1000, RUN_ROW_COUNT)));
      store.drainBuffer();

      assertThat(store.getDatabase().getLiveFilesMetaData()).isEmpty();
      assertThat(readRows(store, 3)).hasSize(2 * RUN_ROW_COUNT);
    }
  }

  @Test
  void flushedRowBetweenTheKeysOfALostRunSurvivesARestart() throws Exception {
    List<Integer> rows = new ArrayList<>(listRows(0, 1 + RUN_ROW_COUNT));
    rows.remove(300);
    try (RocksStore store = RocksStore.open(directory.resolve("0"))) {
      applyCommand(store, 1, new Command(Kind.LOAD, listRows(300, 1)));
      store.flush();
      applyCommand(store, 2, new Command(Kind.LOAD, rows));
      store.drainBuffer();
      copyCrashImage(store, "0", "1");
    }
    try (RocksStore store = RocksStore.open(directory.resolve("1"))) {
      assertThat(readRows(store, 1)).hasSize(1);
    }
  }

  @Test
  void runsGoToTheMemtableWhileTheirFilesMissTheLastLevel() throws Exception {
    try (RocksStore store = RocksStore.open(directory)) {
      applyCommand(store, 1, new Command(Kind.LOAD, List.of(0, 1999)));
      store.flush();
      store.getDatabase().compactRange();
      int fileCount = store.getDatabase().getLiveFilesMetaData().size();
      for (int run = 0; run < 4; run++) {
        applyCommand(
            store,
            2 + run,
            new Command(Kind.LOAD, listRows(1 + run * RUN_ROW_COUNT, RUN_ROW_COUNT)));
      }
      store.drainBuffer();

      // One run is skipped after the first miss, and two after the second.
      assertThat(store.getDatabase().getLiveFilesMetaData()).hasSize(fileCount + 2);
      assertThat(readRows(store, 5)).hasSize(2 + 4 * RUN_ROW_COUNT);
    }
  }

  @Test
  void viewDoesNotSeeALaterRun() {
    try (RocksStore store = RocksStore.open(directory);
        StoreView view = store.openView()) {
      applyCommand(store, 1, new Command(Kind.LOAD, listRows(0, RUN_ROW_COUNT)));
      store.drainBuffer();

      assertThat(readRows(view, Mvcc.MAX_TIMESTAMP)).isEmpty();
      assertThat(readRows(store, Mvcc.MAX_TIMESTAMP)).hasSize(RUN_ROW_COUNT);
    }
  }

  @Test
  void filesInLevel0SlowLoadsDownUntilTheyAreCompacted() throws Exception {
    try (RocksStore store = RocksStore.open(directory)) {
      RocksDB database = store.getDatabase();
      CompactionBacklog backlog = new CompactionBacklog(database);
      database.setOptions(
          MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
      for (int index = 1; index <= CompactionBacklog.MAX_LEVEL_0_FILE_COUNT + 1; index++) {
        applyCommand(store, index, new Command(Kind.UPDATE, listRows(0, 1)));
        store.flush();
      }
      backlog.measureIfDue(System.nanoTime(), CompactionBacklog.MAX_LEVEL_0_FILE_COUNT);
      assertThat(backlog.isExcessive()).isTrue();

      database.compactRange();
      backlog.measureIfDue(
          System.nanoTime() + SECONDS.toNanos(1), CompactionBacklog.MAX_LEVEL_0_FILE_COUNT);
      assertThat(backlog.isExcessive()).isFalse();
    }
  }

  @Test
  void ingestingLoadKeepsWaitingWhileLevel0IsFull() throws Exception {
    try (RocksStore store = RocksStore.open(directory);
        RocksOptions tuning = new RocksOptions(1 << 20)) {
      RocksDB database = store.getDatabase();
      database.setOptions(
          MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
      WriteBatch load = store.createBatch();
      listRows(0, 2000).forEach(row -> load.put(encodeKey(row), Bytes.wrap(new byte[ROW_BYTES])));
      LoadMode mode = new LoadMode(database, tuning);
      mode.recordWrite(load);
      mode.recordIngestion(2000 * ROW_BYTES);
      mode.updateOptions(System.nanoTime());
      for (int index = 1; index <= LoadMode.LEVEL_0_FILE_COUNT; index++) {
        applyCommand(store, index, new Command(Kind.UPDATE, listRows(0, 1)));
        store.flush();
      }

      mode.recordWrite(load);
      mode.updateOptions(System.nanoTime());
      assertThat(mode.getMaxLevel0FileCount()).isLessThan(LoadMode.LEVEL_0_FILE_COUNT);

      database.compactRange();
      mode.recordWrite(load);
      mode.updateOptions(System.nanoTime());
      assertThat(mode.getMaxLevel0FileCount()).isEqualTo(CompactionBacklog.MAX_LEVEL_0_FILE_COUNT);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("muro.seedCount", 3));
  }

  /** A crash loses the memtables. The log is then applied again. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void replayAfterCrashesGivesTheRowsOfTheMemoryStore(int seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    Store expected =
        new MemoryStore(
            new Simulation(1, ClusterTopology.createUniform(1, 1)).getNodes().getFirst().getDisk());
    List<Command> log = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      Path path = directory.resolve(Integer.toString(round));
      try (RocksStore store = RocksStore.open(path)) {
        int index = readAppliedIndex(store);
        assertThat(readRows(store, Mvcc.MAX_TIMESTAMP)).isEqualTo(readRows(expected, index));
        assertThat(readRows(store, index)).isEqualTo(readRows(expected, index));
        for (; index < log.size(); index++) {
          applyCommand(store, index + 1, log.get(index));
        }
        for (int count = 0; count < 25; count++) {
          // A clear also removes the versions that the check above reads.
          log.add(drawCommand(random, expected, count == 0));
          applyCommand(expected, log.size(), log.getLast());
          applyCommand(store, log.size(), log.getLast());
          if (count == 0 || random.nextInt(30) == 0) {
            store.flush();
          }
        }
        store.drainBuffer();
        for (int timestamp : List.of(log.size() - 10, log.size())) {
          assertThat(readRows(store, timestamp)).isEqualTo(readRows(expected, timestamp));
        }
        copyCrashImage(store, Integer.toString(round), Integer.toString(round + 1));
      }
    }
  }

  private static Command drawCommand(SplittableRandom random, Store store, boolean clears) {
    List<Integer> rows = listRows(350 * random.nextInt(40), 1 + random.nextInt(700));
    Kind kind =
        clears
            ? Kind.CLEAR
            : List.of(Kind.LOAD, Kind.LOAD, Kind.UPDATE, Kind.DELETE).get(random.nextInt(4));
    return new Command(
        kind,
        rows.stream()
            .filter(
                row ->
                    clears
                        || (kind == Kind.LOAD)
                            == (Mvcc.get(store, encodeKey(row), Mvcc.MAX_TIMESTAMP).value()
                                == null))
            .toList());
  }

  private static void applyCommand(Store store, int index, Command command) {
    WriteBatch batch = store.createBatch();
    for (int row : command.rows()) {
      Bytes value =
          new BytesWriter()
              .writeInt(index)
              .writeInt(row)
              .toBytes()
              .concat(Bytes.wrap(new byte[ROW_BYTES]));
      switch (command.kind()) {
        case LOAD -> Mvcc.insert(batch, encodeKey(row), index, value);
        case UPDATE -> Mvcc.put(batch, encodeKey(row), index, value);
        case DELTA -> Mvcc.updateIfPresent(batch, encodeKey(row), index, _ -> value, 0);
        case DELETE -> Mvcc.delete(batch, encodeKey(row), index);
        case CLEAR -> Mvcc.clearSpan(batch, Span.ofKey(encodeKey(row)));
      }
    }
    batch.put(APPLIED_INDEX_KEY, new BytesWriter().writeInt(index).toBytes());
    store.write(batch);
  }

  private static int readAppliedIndex(Store store) {
    Bytes applied = store.get(APPLIED_INDEX_KEY);
    return applied == null ? 0 : new BytesReader(applied).readInt();
  }

  private static List<Integer> listRows(int firstRow, int rowCount) {
    return IntStream.range(firstRow, firstRow + rowCount).boxed().toList();
  }

  /** The keys are long enough for the prefix filters. */
  private static Bytes encodeKey(int row) {
    return new BytesWriter().writeInt(1 + row / 2000).writeInt(row).writeLong(0).toBytes();
  }

  /** Returns the index and the row number of each value. */
  private static List<Bytes> readRows(StoreReader reader, long timestamp) {
    return Mvcc.scan(reader, Span.ALL, timestamp, Direction.FORWARD, Long.MAX_VALUE, Long.MAX_VALUE)
        .rows()
        .stream()
        .map(row -> row.value().slice(0, Long.BYTES))
        .toList();
  }

  private static int countLastLevelFiles(RocksStore store) {
    return store.getDatabase().getColumnFamilyMetaData().levels().getLast().files().size();
  }

  private void copyCrashImage(RocksStore store, String source, String target) throws Exception {
    StoreImages.copyCrashImage(store, directory.resolve(source), directory.resolve(target));
  }
}
