package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.CorruptDataException;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.resource.BackgroundBudget;
import dev.muro.storage.Direction;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Garbage;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.segment.RandomEntries;
import dev.muro.storage.segment.SealScheduler;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.storage.segment.SegmentSealer;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a store that seals random ranges with a plain map, also after crashes. */
final class SealedStoreTest {
  private static final Span NEWEST = VersionCodec.getNewestRange(Span.ALL);
  private static final Bytes BATCH_COUNT_KEY = StoreKeys.encodeAppliedPositionKey(new GroupId(2));
  private static final int KEY_SPACE_COUNT = 3;

  @TempDir Path directory;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("muro.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("muro.seedCount", 8));
  }

  /** One store, and the content that it must have after each of its batches. */
  private final class Scenario implements AutoCloseable {
    private final SplittableRandom random;
    private final RandomEntries generator;
    private final List<Bytes> keys = new ArrayList<>();
    private final List<NavigableMap<Bytes, Bytes>> history = new ArrayList<>();
    private final Map<StoreView, NavigableMap<Bytes, Bytes>> views = new LinkedHashMap<>();
    private int directoryCount;
    private Path storeDirectory = allocateDirectory();
    private RocksStore store = RocksStore.open(storeDirectory);
    private @Nullable RocksStore loadedStore;
    private int durableCount;
    private int sealCount;

    Scenario(long seed) {
      random = new SplittableRandom(seed);
      generator = new RandomEntries(random);
      for (int index = 0; index < 2000; index++) {
        keys.add(generator.createKey(300 + random.nextInt(KEY_SPACE_COUNT)));
      }
      keys.sort(null);
      history.add(new TreeMap<>());
      writeBatch(1500, 0);
    }

    private Path allocateDirectory() {
      return directory.resolve(Integer.toString(directoryCount++));
    }

    void runStep() throws Exception {
      if (!store.equals(loadedStore) || random.nextInt(3) == 0) {
        store.createSealer().setLoadedRanges(listKeySpaces());
        loadedStore = store;
      }
      switch (random.nextInt(20)) {
        case 0, 1, 2, 3 -> writeRandomBatch();
        case 4, 5, 6, 7, 8 -> sealRange();
        case 9 -> flushStore();
        case 10 -> views.put(store.openView(), history.getLast());
        case 11 -> closeViews();
        case 12 -> importRange();
        case 13 -> removeDeletedData();
        case 14 -> restartAfterCrash();
        case 15 -> clearKeySpace();
        case 16, 17, 18 -> loadRuns();
        default -> store.drainBuffer();
      }
      checkReads(store, history.getLast());
      views.forEach(this::checkReads);
    }

    private List<Span> listKeySpaces() {
      return keys.stream().map(StoreKeys::getKeySpaceRange).distinct().toList();
    }

    /** Mostly empties a range, and then fills it by runs in random order, among other writes. */
    private void loadRuns() {
      Span range = drawRange(900);
      if (random.nextInt(4) > 0) {
        writeBatch(range, 0, 0);
      }
      if (random.nextInt(3) == 0) {
        sealRange();
      }
      List<Bytes> loadedKeys = keys.stream().filter(range::contains).toList();
      List<List<Bytes>> runs = new ArrayList<>();
      for (int start = 0; start < loadedKeys.size(); start += runs.getLast().size()) {
        runs.add(
            loadedKeys.subList(
                start, Math.min(loadedKeys.size(), start + random.nextInt(20, 320))));
      }
      Collections.shuffle(runs, random);
      for (List<Bytes> run : runs) {
        writeBatch(null, run, random.nextInt(3), 2);
        if (random.nextInt(4) > 0) {
          store.drainBuffer();
        }
        if (random.nextInt(6) == 0) {
          sealRange();
        }
      }
    }

    private void writeRandomBatch() {
      writeBatch(
          random.nextInt(4) == 0 ? random.nextInt(300) : random.nextInt(4), random.nextInt(3));
    }

    private void writeBatch(int writeCount, int deletionOdds) {
      boolean deletesRange = deletionOdds > 0 && random.nextInt(4) == 0;
      writeBatch(
          deletesRange ? drawRange(random.nextBoolean() ? 30 : 600) : null,
          writeCount,
          deletionOdds);
    }

    private void writeBatch(@Nullable Span range, int writeCount, int deletionOdds) {
      writeBatch(range, List.of(), writeCount, deletionOdds);
    }

    private void writeBatch(
        @Nullable Span range, List<Bytes> run, int writeCount, int deletionOdds) {
      NavigableMap<Bytes, Bytes> expected = new TreeMap<>(history.getLast());
      WriteBatch batch = store.createBatch();
      if (range != null) {
        batch.deleteRange(range);
        expected.subMap(range.start(), range.end()).clear();
      }
      // A run of documents gets a file.
      Bytes padding = Bytes.wrap(new byte[!run.isEmpty() && random.nextInt(4) == 0 ? 1500 : 0]);
      for (Bytes key : run) {
        expected.put(key, generator.createVersion().concat(padding));
        batch.put(key, expected.get(key));
      }
      for (int index = 0; index < writeCount; index++) {
        Bytes key = keys.get(random.nextInt(keys.size()));
        if (random.nextInt(4) < deletionOdds) {
          batch.delete(key);
          expected.remove(key);
        } else {
          expected.put(key, generator.createVersion());
          batch.put(key, expected.get(key));
        }
      }
      batch.put(BATCH_COUNT_KEY, new BytesWriter().writeInt(history.size()).toBytes());
      store.write(batch);
      history.add(expected);
    }

    private Span drawRange(int maxKeyCount) {
      int start = random.nextInt(-20, keys.size());
      int end = start + random.nextInt(maxKeyCount);
      return new Span(
          start < 0 ? NEWEST.start() : keys.get(start),
          end >= keys.size() ? NEWEST.end() : keys.get(Math.max(0, end)).successor());
    }

    /** Writes, imports, reads and crashes between the steps of the seal. */
    private void sealRange() {
      boolean isDisturbed = random.nextBoolean();
      Runnable disturbance =
          () -> {
            switch (isDisturbed ? random.nextInt(12) : -1) {
              case 0, 1 -> writeRandomBatch();
              case 2, 3, 4 -> writeBatch(20, 0);
              case 5 -> checkCrashImage();
              case 6 -> importRange();
              case 7 ->
                  writeBatch(null, keys.stream().filter(drawRange(200)::contains).toList(), 0, 0);
              default -> {}
            }
            store.drainBuffer();
          };
      SegmentSealer.Worker worker =
          new SegmentSealer.Worker() {
            @Override
            public void runWork(Runnable work) {
              disturbance.run();
              work.run();
              disturbance.run();
            }

            @Override
            public boolean finishStep() {
              if (random.nextInt(8) == 0) {
                disturbance.run();
              }
              return true;
            }
          };
      SegmentLimits limits = new SegmentLimits(random.nextInt(1, 1200), 1 << 20);
      sealCount +=
          store.createSealer().trySealPrefix(drawRange(1500), limits, worker) == null ? 0 : 1;
    }

    /** Later writes and imports fill it again, and open views still have its entries. */
    private void clearKeySpace() {
      Span keySpace = StoreKeys.getKeySpaceRange(keys.get(random.nextInt(keys.size())));
      writeBatch(keySpace, 0, 0);
      store.drainBuffer();
      keys.stream()
          .map(key -> StoreKeys.getKeySpaceRange(key).start())
          .distinct()
          .forEach(store.createSealer()::markIfEmpty);
    }

    private void flushStore() {
      store.flush();
      durableCount = history.size() - 1;
    }

    /** Replaces a range with that of an open view, as the snapshot of a moved group does. */
    private void importRange() {
      Span range = drawRange(600);
      NavigableMap<Bytes, Bytes> exported = history.getLast();
      try (RangeExport export = store.openExport(List.of(range));
          RangeImport staged = store.openImport(1)) {
        writeBatch(50, 1);
        stageChunks(export, staged);
        staged.finishStaging();
        for (int part : staged.listParts()) {
          if (random.nextInt(4) == 0) {
            staged.replacePart(part, visitor -> staged.visitPart(part, visitor));
          }
        }
        staged.finishStaging();
        NavigableMap<Bytes, Bytes> expected = new TreeMap<>(history.removeLast());
        expected.subMap(range.start(), range.end()).clear();
        expected.putAll(exported.subMap(range.start(), range.end()));
        history.add(expected);
        durableCount = history.size() - 1;
        if (random.nextBoolean()) {
          checkCrashesDuringCommit((SstImport) staged, range);
        }
        staged.commit(List.of(range));
      }
    }

    private void checkCrashesDuringCommit(SstImport staged, Span range) {
      ImportIntent intent = staged.writeIntent(List.of(range));
      checkCrashImage();
      Map<Path, Span> extents = new LinkedHashMap<>();
      Path staging = storeDirectory.resolve("transfers/import-1");
      intent.extents().forEach((name, extent) -> extents.put(staging.resolve(name), extent));
      if (!extents.isEmpty()) {
        store.runNative("attachment", () -> store.getOverlayWriter().attachSegments(extents));
        checkCrashImage();
        store.flush();
        checkCrashImage();
      }
    }

    private void removeDeletedData() {
      store
          .getCompactor()
          .compactIfDue(System.nanoTime() + TimeUnit.HOURS.toNanos(directoryCount++));
    }

    private Path copyCrashImage() {
      Path image = allocateDirectory();
      try {
        // Keeps the compactor's thread from deleting a segment during the copy.
        synchronized (store.getCompactor()) {
          StoreImages.copyCrashImage(store, storeDirectory, image);
        }
        store.getDatabase().enableFileDeletions();
      } catch (Exception e) {
        throw new AssertionError(e);
      }
      return image;
    }

    private void checkCrashImage() {
      try (RocksStore restarted = RocksStore.open(copyCrashImage())) {
        checkPrefix(restarted);
      }
    }

    private void restartAfterCrash() {
      Path image = copyCrashImage();
      close();
      storeDirectory = image;
      store = RocksStore.open(image);
      durableCount = checkPrefix(store);
      history.subList(durableCount + 1, history.size()).clear();
    }

    private int checkPrefix(RocksStore restarted) {
      Bytes stored = restarted.get(BATCH_COUNT_KEY);
      int batchCount = stored == null ? 0 : new BytesReader(stored).readInt();
      assertThat(batchCount).isGreaterThanOrEqualTo(durableCount);
      checkRange(restarted, history.get(batchCount), NEWEST, Direction.FORWARD);
      return batchCount;
    }

    private void checkReads(StoreReader reader, NavigableMap<Bytes, Bytes> expected) {
      List<Bytes> probes = random.ints(40, 0, keys.size()).mapToObj(keys::get).toList();
      List<Bytes> expectedValues = probes.stream().map(expected::get).toList();
      assertThat(probes.stream().map(reader::get).toList()).isEqualTo(expectedValues);
      assertThat(reader.getAll(probes)).isEqualTo(expectedValues);
      for (Direction direction : Direction.values()) {
        checkRange(reader, expected, drawRange(10), direction);
        checkRange(reader, expected, drawRange(1000), direction);
      }
    }

    private void closeViews() {
      views.keySet().forEach(StoreView::close);
      views.clear();
    }

    @Override
    public void close() {
      closeViews();
      store.close();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void holdsAPrefixOfItsBatches(long seed) throws Exception {
    try (Scenario scenario = new Scenario(seed)) {
      for (int step = 0; step < 70; step++) {
        scenario.runStep();
      }
      checkRange(scenario.store, scenario.history.getLast(), NEWEST, Direction.FORWARD);
      assertThat(scenario.sealCount).isPositive();
    }
  }

  /** Each round changes every row, and deletes the odd ones or restores them. */
  @Test
  void concurrentReadsSeeNoOlderValueDuringSeals() throws Exception {
    int rowCount = 40;
    AtomicInteger completedRound = new AtomicInteger();
    try (RocksStore store = RocksStore.open(directory)) {
      CompletableFuture<Void> rounds =
          CompletableFuture.runAsync(
              () -> {
                for (int round = 1; round <= 150; round++) {
                  WriteBatch batch = store.createBatch();
                  for (int row = 0; row < rowCount; row++) {
                    if (row % 2 == 1 && round % 2 == 1) {
                      batch.delete(encodeKey(row));
                    } else {
                      batch.put(encodeKey(row), new BytesWriter().writeInt(round).toBytes());
                    }
                  }
                  store.write(batch);
                  store.drainBuffer();
                  completedRound.set(round);
                  sealAll(store);
                }
              });
      try (StoreView base = store.getSegments().openView(RocksView.Mode.SAMPLING)) {
        while (!rounds.isDone()) {
          int round = completedRound.get();
          try (StoreView view = store.openView()) {
            for (StoreReader reader : List.of(base, view)) {
              List<Bytes> values = new ArrayList<>();
              readEntries(reader, NEWEST, Direction.FORWARD).forEach(e -> values.add(e.getValue()));
              assertThat(values.size()).isIn(round == 0 ? 0 : rowCount, rowCount / 2, rowCount);
              values.add(reader.get(encodeKey(1)));
              for (Bytes value : values) {
                if (value != null) {
                  assertThat(value.length()).isEqualTo(Integer.BYTES);
                  assertThat(new BytesReader(value).readInt()).isGreaterThanOrEqualTo(round);
                }
              }
              assertThat(round == 0 || reader.get(encodeKey(0)) != null).isTrue();
            }
          }
        }
      }
      rounds.get();
    }
  }

  @Test
  void schedulerSealsQuietSpansAndRemovesDeletedValues() throws IOException {
    AtomicLong clock = new AtomicLong();
    Span span = Span.ofPrefix(encodeKey(0).slice(1, StoreKeys.PARTITION_PREFIX_LENGTH));
    try (RocksStore store = RocksStore.open(directory);
        SealScheduler scheduler =
            new SealScheduler(
                store.createSealer(),
                new SegmentLimits(4000, 1 << 20),
                () -> List.of(span),
                new BackgroundBudget(clock::get),
                clock::get)) {
      LongConsumer runPassAfter =
          seconds -> {
            store.flush();
            clock.addAndGet(TimeUnit.SECONDS.toNanos(seconds));
            scheduler.runPass();
            store.getCompactor().compactIfDue(System.nanoTime() + 10 * clock.get());
          };
      insertRows(store, 10_000);
      runPassAfter.accept(6);
      assertThat(directory.resolve("format-4")).exists();
      runPassAfter.accept(6);
      assertThat(directory.resolve("format-5")).exists();
      assertThat(listFiles(".segment")).hasSize(3);
      assertThat(readFiles(".segment")).contains("secret 777;");
      assertThat(readFiles(".sst")).doesNotContain("secret");
      assertThat(store.estimateSizeBytes(NEWEST)).isEqualTo(readFiles(".segment").length());

      Bytes key = VersionCodec.decodeNewestKey(encodeKey(777));
      WriteBatch deletion = store.createBatch();
      Mvcc.delete(deletion, key, 2);
      store.write(deletion);
      assertThat(Mvcc.get(store, key, 1).value()).isNotNull();
      WriteBatch collection = store.createBatch();
      Garbage.find(store, span, 2, 100).addDeletions(collection);
      store.write(collection);
      runPassAfter.accept(6);
      assertThat(store.get(encodeKey(777))).isNull();
      runPassAfter.accept(60);
      assertThat(store.get(encodeKey(777))).isNull();
      assertThat(readFiles(".segment") + readFiles(".sst"))
          .contains("secret 778;")
          .doesNotContain("secret 777;");

      try (StoreView view = store.openView()) {
        WriteBatch clearing = store.createBatch();
        Mvcc.clearSpan(clearing, span);
        store.write(clearing);
        runPassAfter.accept(6);
        assertThat(readEntries(view, NEWEST, Direction.FORWARD)).hasSize(9999);
      }
      runPassAfter.accept(6);
      assertThat(listFiles(".segment")).isEmpty();
    }
  }

  @Test
  void schedulerSealsBehindALoadInKeyOrder() {
    AtomicLong clock = new AtomicLong();
    Span span = Span.ofPrefix(encodeKey(0).slice(1, StoreKeys.PARTITION_PREFIX_LENGTH));
    try (RocksStore store = RocksStore.open(directory);
        SealScheduler scheduler =
            new SealScheduler(
                store.createSealer(),
                new SegmentLimits(1 << 18, 32 << 20),
                () -> List.of(span),
                new BackgroundBudget(clock::get),
                clock::get)) {
      SplittableRandom random = new SplittableRandom(1);
      for (long start = 0; start < 80_000; start += 40_000) {
        assertThat(store.getSegmentBytes()).isZero();
        WriteBatch batch = store.createBatch();
        for (long row = start; row < start + 40_000; row++) {
          byte[] value = new byte[400];
          random.nextBytes(value);
          batch.put(encodeKey(row), Bytes.wrap(value));
        }
        store.write(batch);
        store.flush();
        clock.addAndGet(TimeUnit.SECONDS.toNanos(6));
        scheduler.runPass();
      }
      assertThat(store.getSegments().getManifest().listExtentRanges())
          .containsExactly(new Span(VersionCodec.getNewestRange(span).start(), encodeKey(40_000)));
    }
  }

  @Test
  void damagedSegmentIsReportedByReadsAndByTheVerifier() throws IOException {
    try (RocksStore store = RocksStore.open(directory)) {
      insertRows(store, 1000);
      sealAll(store);
      store.flush();
    }
    Path path = listFiles(".segment").getFirst();
    byte[] content = Files.readAllBytes(path);
    content[100] ^= 1;
    Files.write(path, content);
    List<StoreException> reports = new ArrayList<>();
    try (RocksStore store = RocksStore.open(directory, 8 << 20, 8 << 20, reports::add)) {
      TableFileVerifier verifier = store.createVerifier();
      assertThat(verifier.listFiles().stream().filter(verifier::isDamaged))
          .extracting(TableFileVerifier.TableFile::path)
          .containsExactly(path.toString());
      assertThat(store.get(encodeKey(999))).isNotNull();
      assertThat(reports).isEmpty();
      assertThatThrownBy(() -> store.get(encodeKey(0))).matches(CorruptDataException::isCauseOf);
      assertThatThrownBy(() -> verifier.reportDamage(verifier.listFiles().getFirst()))
          .matches(CorruptDataException::isCauseOf);
      assertThat(reports).hasSize(2);
    }
    Files.delete(path);
    assertThatThrownBy(() -> RocksStore.open(directory)).matches(CorruptDataException::isCauseOf);
  }

  /** The offsets are those of the trailer and of the index, from the end of the file. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void damagedIndexFailsOnlyTheReadsOfItsSegment(int offsetFromEnd) throws IOException {
    Span sealedRange = new Span(encodeKey(0), encodeKey(500));
    try (RocksStore store = RocksStore.open(directory)) {
      insertRows(store, 1000);
      var _ =
          store
              .createSealer()
              .trySealPrefix(sealedRange, SegmentLimits.DEFAULT, SegmentSealer.Worker.DIRECT);
      store.flush();
    }
    Path path = listFiles(".segment").getFirst();
    byte[] content = Files.readAllBytes(path);
    content[content.length - offsetFromEnd] ^= 1;
    Files.write(path, content);
    List<StoreException> reports = new ArrayList<>();
    try (RocksStore store = RocksStore.open(directory, 8 << 20, 8 << 20, reports::add)) {
      assertThat(reports).hasSize(1);
      assertThat(readEntries(store, new Span(encodeKey(500), NEWEST.end()), Direction.FORWARD))
          .hasSize(500);
      assertThatThrownBy(() -> store.get(encodeKey(7))).matches(CorruptDataException::isCauseOf);
      for (Direction direction : Direction.values()) {
        assertThatThrownBy(() -> readEntries(store, sealedRange, direction))
            .matches(CorruptDataException::isCauseOf);
      }
      try (RangeExport export = store.openExport(List.of(sealedRange))) {
        assertThatThrownBy(() -> export.readChunk(1024)).matches(CorruptDataException::isCauseOf);
      }
      TableFileVerifier verifier = store.createVerifier();
      assertThat(verifier.listFiles().stream().filter(verifier::isDamaged)).hasSize(1);
    }
    assertThat(path).hasBinaryContent(content);
  }

  @Test
  void unchangedSegmentsAreShippedAsTheyAre() throws IOException {
    try (RocksStore source = RocksStore.open(directory.resolve("source"));
        RocksStore target = RocksStore.open(directory.resolve("target"))) {
      insertRows(source, 3000);
      for (long row = 0; row < 3000; row += 1000) {
        Span range = new Span(encodeKey(row), encodeKey(row + 1000));
        var _ =
            source
                .createSealer()
                .trySealPrefix(range, SegmentLimits.DEFAULT, SegmentSealer.Worker.DIRECT);
      }
      WriteBatch batch = source.createBatch();
      batch.delete(encodeKey(1500));
      batch.put(encodeKey(5000), Bytes.of(1));
      source.write(batch);
      List<Span> ranges = List.of(new Span(encodeKey(0), NEWEST.end()));
      try (RangeExport export = source.openExport(ranges);
          RangeImport staged = target.openImport(1)) {
        stageChunks(export, staged);
        staged.finishStaging();
        assertThat(staged.listReceivedFiles()).isEqualTo(export.getManifest().listDigests());
        staged.commit(ranges);
      }
      checkRange(target, readMap(source), NEWEST, Direction.FORWARD);
      assertThat(directory.resolve("target/format-5")).exists();
      for (int id = 1; id <= 3; id++) {
        String name = "/segments/" + id + ".segment";
        assertThat(
                Files.mismatch(
                        directory.resolve("source" + name), directory.resolve("target" + name))
                    < 0)
            .isEqualTo(id != 2);
      }
    }
  }

  private static NavigableMap<Bytes, Bytes> readMap(StoreReader reader) {
    NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    readEntries(reader, NEWEST, Direction.FORWARD)
        .forEach(e -> entries.put(e.getKey(), e.getValue()));
    return entries;
  }

  private static void stageChunks(RangeExport export, RangeImport staged) {
    for (Bytes chunk = export.readChunk(1 << 14);
        chunk != null;
        chunk = export.readChunk(1 << 14)) {
      staged.appendChunk(chunk);
    }
  }

  @Test
  void lostRunDoesNotCutTheSegmentBetweenItsKeys() throws Exception {
    Path image = directory.resolve("image");
    try (RocksStore store = RocksStore.open(directory.resolve("store"))) {
      WriteBatch row = store.createBatch();
      row.put(encodeKey(201), Bytes.of(1));
      store.write(row);
      store.drainBuffer();
      var _ =
          store
              .createSealer()
              .trySealPrefix(
                  Span.ofKey(encodeKey(201)), SegmentLimits.DEFAULT, SegmentSealer.Worker.DIRECT);
      store.flush();
      WriteBatch run = store.createBatch();
      for (int index = 0; index < 400; index++) {
        run.put(encodeKey(2 * index), Bytes.wrap(new byte[5000]));
      }
      store.write(run);
      store.drainBuffer();
      StoreImages.copyCrashImage(store, directory.resolve("store"), image);
    }
    try (RocksStore store = RocksStore.open(image)) {
      assertThat(store.get(encodeKey(201))).isEqualTo(Bytes.of(1));
    }
  }

  private static Bytes encodeKey(long row) {
    return Bytes.of(StoreKeys.NEWEST_VERSION_SECTION, 0, 0, 1, 0).concat(KeyCodec.encode(row));
  }

  private static void insertRows(RocksStore store, int rowCount) {
    SplittableRandom random = new SplittableRandom(1);
    WriteBatch batch = store.createBatch();
    for (long row = 0; row < rowCount; row++) {
      Object[] values = {
        row, "secret " + row + ";", new UUID(random.nextLong(), random.nextLong())
      };
      Mvcc.insert(batch, VersionCodec.decodeNewestKey(encodeKey(row)), 1, RowCodec.encode(values));
    }
    store.write(batch);
    store.drainBuffer();
  }

  private static void sealAll(RocksStore store) {
    assertThat(
            store
                .createSealer()
                .trySealPrefix(NEWEST, SegmentLimits.DEFAULT, SegmentSealer.Worker.DIRECT))
        .isNotNull();
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.toString().endsWith(suffix)).toList();
    }
  }

  private String readFiles(String suffix) throws IOException {
    StringBuilder content = new StringBuilder();
    for (Path path : listFiles(suffix)) {
      content.append(Files.readString(path, StandardCharsets.ISO_8859_1));
    }
    return content.toString();
  }

  private static void checkRange(
      StoreReader reader, NavigableMap<Bytes, Bytes> expected, Span range, Direction direction) {
    List<Map.Entry<Bytes, Bytes>> entries =
        List.copyOf(expected.subMap(range.start(), range.end()).entrySet());
    assertThat(readEntries(reader, range, direction))
        .isEqualTo(direction == Direction.FORWARD ? entries : entries.reversed());
  }

  private static List<Map.Entry<Bytes, Bytes>> readEntries(
      StoreReader reader, Span range, Direction direction) {
    return RandomEntries.readAll(reader.openIterator(range, direction));
  }
}
