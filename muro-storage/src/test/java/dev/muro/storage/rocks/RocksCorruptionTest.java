package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.CLibrary;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.Store;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class RocksCorruptionTest {
  private static final int KEY_COUNT = 2000;
  private static final Span RANGE = new Span(Bytes.ofUtf8("k"), Bytes.ofUtf8("l"));

  private final List<StoreException> reports = new ArrayList<>();
  @TempDir Path directory;

  /** Writes two tables, so that a skipped block of the newer one would expose old values. */
  @BeforeEach
  void writeTwoTables() {
    writeTables("old", "new");
  }

  /** Switches to a store with one table, which no compaction replaces while a test reads it. */
  private void useSingleTable() {
    directory = directory.resolve("single");
    writeTables("new");
  }

  private void writeTables(String... valuePrefixes) {
    try (Store store = openStore()) {
      for (String prefix : valuePrefixes) {
        WriteBatch batch = store.createBatch();
        for (int index = 0; index < KEY_COUNT; index++) {
          batch.put(encodeKey(index), Bytes.ofUtf8(prefix + index));
        }
        store.write(batch);
        store.flush();
      }
    }
  }

  private Store openStore() {
    return RocksStore.open(directory, 1 << 20, 1 << 20, reports::add);
  }

  private static Bytes encodeKey(int index) {
    return Bytes.ofUtf8("k" + (100_000 + index));
  }

  private Path findNewestTable() throws IOException {
    return TransferFiles.listSorted(directory.resolve("tables")).stream()
        .filter(path -> path.toString().endsWith(".sst"))
        .toList()
        .getLast();
  }

  @Test
  void damagedTableIsReportedAndNeverAnswersWrongly() throws IOException {
    Path table = findNewestTable();
    byte[] content = Files.readAllBytes(table);
    List<Consumer<Store>> readers =
        List.of(
            RocksCorruptionTest::checkPointReads,
            RocksCorruptionTest::checkBatchedReads,
            store -> checkScan(store, Direction.FORWARD),
            store -> checkScan(store, Direction.REVERSE));
    int failureCount = 0;
    for (int offset = 0; offset < content.length; offset += content.length / 25) {
      byte[] damaged = content.clone();
      damaged[offset] ^= 0x10;
      Files.write(table, damaged);
      for (Consumer<Store> reader : readers) {
        reports.clear();
        try (Store store = openStore()) {
          reader.accept(store);
        } catch (StoreException e) {
          assertThat(CorruptDataException.isCauseOf(e)).as(e.toString()).isTrue();
          assertThat(reports).containsExactly(e);
          failureCount++;
        }
      }
    }
    assertThat(failureCount).isGreaterThan(80);
  }

  @Test
  void verifierFindsDamagedFilterPartition() throws IOException {
    useSingleTable();
    try (RocksStore store = RocksStore.open(directory)) {
      TableFileVerifier verifier = store.createVerifier();
      TableFileVerifier.TableFile file = verifier.listFiles().getFirst();
      assertThat(verifier.isDamaged(file)).isFalse();

      // The metaindex has the offset of the filter's index, which follows the last partition.
      byte[] content = Files.readAllBytes(Path.of(file.path()));
      String name = "partitionedfilter.rocksdb.BuiltinBloomFilter";
      int handleOffset =
          new String(content, StandardCharsets.ISO_8859_1).lastIndexOf(name) + name.length();
      int indexOffset =
          new BytesReader(Bytes.wrap(Arrays.copyOfRange(content, handleOffset, content.length)))
              .readVarInt();
      content[indexOffset - 32] ^= 0x10;
      Files.write(Path.of(file.path()), content);

      assertThat(verifier.isDamaged(file)).isTrue();
    }
  }

  private static void checkPointReads(Store store) {
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(store.get(encodeKey(index))).isEqualTo(Bytes.ofUtf8("new" + index));
    }
  }

  private static void checkBatchedReads(Store store) {
    try (StoreView view = store.openView()) {
      for (int index = 0; index < KEY_COUNT; index += 2) {
        assertThat(view.getAll(List.of(encodeKey(index), encodeKey(index + 1))))
            .containsExactly(Bytes.ofUtf8("new" + index), Bytes.ofUtf8("new" + (index + 1)));
      }
    }
  }

  private static void checkScan(Store store, Direction direction) {
    int rowCount = 0;
    try (StoreIterator iterator = store.openIterator(RANGE, direction)) {
      for (; iterator.next(); rowCount++) {
        int index = direction == Direction.FORWARD ? rowCount : KEY_COUNT - 1 - rowCount;
        assertThat(iterator.getValue()).isEqualTo(Bytes.ofUtf8("new" + index));
      }
    }
    assertThat(rowCount).isEqualTo(KEY_COUNT);
  }

  @Test
  void eioIsReportedAsCorruptionByEveryRead() throws IOException {
    useSingleTable();
    List<Consumer<Store>> readers =
        List.of(
            RocksCorruptionTest::checkPointReads,
            RocksCorruptionTest::checkBatchedReads,
            store -> store.getNonBlockingReader().get(encodeKey(KEY_COUNT / 2)),
            store -> checkScan(store, Direction.FORWARD),
            store -> checkScan(store, Direction.REVERSE));
    for (Consumer<Store> reader : readers) {
      reports.clear();
      try (Store store = openStore()) {
        injectEio(findNewestTable());
        assertThatThrownBy(() -> reader.accept(store)).matches(CorruptDataException::isCauseOf);
        assertThat(reports).hasSize(1);
      }
    }
  }

  @Test
  void failedIteratorNeverReportsTheEndOfItsRange() throws IOException {
    useSingleTable();
    try (Store store = openStore();
        StoreIterator iterator = store.openIterator(RANGE, Direction.REVERSE)) {
      injectEio(findNewestTable());
      assertThatThrownBy(iterator::next).isInstanceOf(StoreException.class);
      assertThatThrownBy(iterator::next).isInstanceOf(StoreException.class);
    }
  }

  @Test
  void failedExportNeverReportsItsEnd() throws IOException {
    useSingleTable();
    try (Store store = openStore();
        RangeExport export = store.openExport(List.of(RANGE))) {
      injectEio(findNewestTable());
      assertThatThrownBy(() -> export.readChunk(1 << 20)).isInstanceOf(StoreException.class);
      assertThatThrownBy(() -> export.readChunk(1 << 20)).isInstanceOf(StoreException.class);
    }
  }

  /**
   * Points the open descriptor of {@code file} at /proc/self/mem. The kernel fails its reads with
   * EIO, because the addresses that equal the file's offsets are unmapped.
   */
  private static void injectEio(Path file) throws IOException {
    Path memory = Path.of("/proc/self/mem");
    try (FileChannel _ = FileChannel.open(memory)) {
      int descriptor = findDescriptor(file);
      assertThat((int) CLibrary.callFunction("dup2", findDescriptor(memory), descriptor))
          .isEqualTo(descriptor);
    }
  }

  private static int findDescriptor(Path file) throws IOException {
    for (Path link : TransferFiles.listSorted(Path.of("/proc/self/fd"))) {
      try {
        if (Files.readSymbolicLink(link).equals(file.toRealPath())) {
          return Integer.parseInt(link.getFileName().toString());
        }
      } catch (NoSuchFileException _) {
        // The descriptor was closed after the listing.
      }
    }
    throw new AssertionError("file " + file + " is not open");
  }

  @Test
  void missingTableIsReported() throws IOException {
    Files.delete(findNewestTable());
    assertThatThrownBy(this::openStore).matches(CorruptDataException::isCauseOf);
    assertThat(reports).hasSize(1);
  }

  @Test
  void missingManifestIsReported() throws IOException {
    Files.writeString(directory.resolve("tables/CURRENT"), "MANIFEST-900005\n");

    assertThatThrownBy(this::openStore).matches(CorruptDataException::isCauseOf);
    assertThat(reports).hasSize(1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void nativeLibraryLeavesNoTemporaryFile() throws IOException {
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(mapping -> mapping.contains("librocksdbjni"))
        .isNotEmpty()
        .allMatch(mapping -> mapping.endsWith("(deleted)"));
  }

  @Test
  void damagedTransferIsRefusedAndNotReported() {
    try (Store store = openStore();
        RangeExport export = store.openExport(List.of(RANGE));
        RangeImport staging = store.openImport(1)) {
      byte[] chunk = export.readChunk(1 << 20).toByteArray();
      chunk[100] ^= 0x10;
      staging.appendChunk(Bytes.wrap(chunk));
      assertThatThrownBy(staging::finishStaging).isInstanceOf(StoreException.class);
    }
    assertThat(reports).isEmpty();
  }

  @Test
  void refusesUnknownFormatVersion() throws IOException {
    Files.move(directory.resolve("format-4"), directory.resolve("format-99"));
    assertThatThrownBy(this::openStore).rootCause().hasMessageContaining("unknown format version");
    assertThat(reports).isEmpty();
  }

  @Test
  void refusesAStoreWithoutAFormatFile() throws IOException {
    Files.delete(directory.resolve("format-4"));
    Files.delete(directory.resolve("tables/format-4"));

    assertThatThrownBy(this::openStore).rootCause().hasMessageContaining("release 0.1.0");
    assertThat(directory.resolve("format-4")).doesNotExist();
    assertThat(reports).isEmpty();
  }
}
