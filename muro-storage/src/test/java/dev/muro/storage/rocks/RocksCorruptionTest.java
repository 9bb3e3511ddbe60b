package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.Store;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
  void writeTables() {
    try (Store store = openStore()) {
      for (String prefix : List.of("old", "new")) {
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
    assertThat(failureCount).isGreaterThan(60);
  }

  private static void checkPointReads(Store store) {
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(store.get(encodeKey(index))).isEqualTo(Bytes.ofUtf8("new" + index));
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
