package dev.muro.storage.rocks;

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
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

final class LoadRecoveryTest {
  private static final int ROW_BYTES = 3000;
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
            new Command(Kind.LOAD, listRows(0, 300)));
    try (RocksStore store = RocksStore.open(directory.resolve("0"))) {
      applyCommand(store, 1, log.get(0));
      store.flush();
      applyCommand(store, 2, log.get(1));
      applyCommand(store, 3, log.get(2));
      store.drainBuffer();
      store.getDatabase().disableFileDeletions();
      copyDirectory(directory.resolve("0"), directory.resolve("1"));
    }
    try (RocksStore store = RocksStore.open(directory.resolve("1"))) {
      for (int index = readAppliedIndex(store); index < log.size(); index++) {
        applyCommand(store, index + 1, log.get(index));
      }

      assertThat(readRows(store, 2)).isEmpty();
      assertThat(readRows(store, 3)).hasSize(300);
    }
  }

  @Test
  void snapshotBeforeReplayHasAllRowsOfACommitOrNone() throws IOException {
    try (RocksStore store = RocksStore.open(directory.resolve("0"))) {
      // A long run of 300 rows in one key space, and a short run of 10 in the next.
      applyCommand(store, 1, new Command(Kind.LOAD, listRows(1700, 310)));
      store.drainBuffer();
      copyDirectory(directory.resolve("0"), directory.resolve("1"));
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
          .isIn(0, 310);
    }
  }

  @Test
  void viewDoesNotSeeALaterRun() {
    try (RocksStore store = RocksStore.open(directory);
        StoreView view = store.openView()) {
      applyCommand(store, 1, new Command(Kind.LOAD, listRows(0, 300)));
      store.drainBuffer();

      assertThat(readRows(view, Mvcc.MAX_TIMESTAMP)).isEmpty();
      assertThat(readRows(store, Mvcc.MAX_TIMESTAMP)).hasSize(300);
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
      backlog.measureIfDue(System.nanoTime());
      assertThat(backlog.isExcessive()).isTrue();

      database.compactRange();
      backlog.measureIfDue(System.nanoTime() + SECONDS.toNanos(1));
      assertThat(backlog.isExcessive()).isFalse();
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("muro.seedCount", 3));
  }

  /** A crash loses the memtables. The log is then applied again. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void replayAfterCrashesGivesTheRowsOfTheMemoryStore(int seed)
      throws IOException, RocksDBException {
    SplittableRandom random = new SplittableRandom(seed);
    Store expected =
        new MemoryStore(
            new Simulation(1, ClusterTopology.createUniform(1, 1)).getNodes().getFirst().getDisk());
    List<Command> log = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      Path path = directory.resolve(Integer.toString(round));
      try (RocksStore store = RocksStore.open(path)) {
        int index = readAppliedIndex(store);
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
        store.getDatabase().pauseBackgroundWork();
        store.getDatabase().disableFileDeletions();
        copyDirectory(path, directory.resolve(Integer.toString(round + 1)));
        store.getDatabase().continueBackgroundWork();
      }
    }
  }

  private static Command drawCommand(SplittableRandom random, Store store, boolean clears) {
    List<Integer> rows = listRows(150 * random.nextInt(40), 1 + random.nextInt(300));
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

  private static Bytes encodeKey(int row) {
    return new BytesWriter().writeInt(1 + row / 2000).writeInt(row).toBytes();
  }

  /** Returns the index and the row number of each value. */
  private static List<Bytes> readRows(StoreReader reader, long timestamp) {
    return Mvcc.scan(reader, Span.ALL, timestamp, Direction.FORWARD, Long.MAX_VALUE, Long.MAX_VALUE)
        .rows()
        .stream()
        .map(row -> row.value().slice(0, Long.BYTES))
        .toList();
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
