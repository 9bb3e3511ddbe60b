package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Span;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.Store;
import dev.muro.storage.StoreException;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that goes missing never leaves a store that silently lacks entries. */
final class MissingFileTest {
  /** Each range is exported as a file of its own. */
  private static final List<Span> RANGES =
      List.of(
          Span.ofPrefix(Bytes.ofUtf8("a")),
          Span.ofPrefix(Bytes.ofUtf8("b")),
          Span.ofPrefix(Bytes.ofUtf8("c")));

  @TempDir Path directory;

  @BeforeEach
  void writeSource() {
    try (Store source = openStore("source")) {
      WriteBatch batch = source.createBatch();
      RANGES.forEach(range -> batch.put(range.start(), range.start()));
      source.write(batch);
      source.flush();
    }
  }

  @Test
  void partThatIsLostDuringStagingFailsOnlyTheTransfer() throws IOException {
    try (Store target = openStore("target");
        RangeImport staging = stageChunks(target)) {
      deleteFirstPart();
      assertThatThrownBy(staging::finishStaging)
          .isInstanceOf(StoreException.class)
          .matches(failure -> !CorruptDataException.isCauseOf(failure));
    }
  }

  @Test
  void resumedPartThatIsLostFailsTheTransfer() throws IOException {
    try (Store target = openStore("target")) {
      stageChunks(target).close();
      try (RangeImport resumed = target.openImport(1)) {
        assertThat(resumed.listParts()).contains(1);
        deleteFirstPart();
        assertThatThrownBy(resumed::finishStaging).isInstanceOf(StoreException.class);
      }
    }
  }

  @Test
  void partThatIsLostBeforeTheCommitIsReported() throws IOException {
    try (Store target = openStore("target");
        RangeImport staging = stageChunks(target)) {
      staging.finishStaging();
      deleteFirstPart();
      assertThatThrownBy(() -> staging.commit(RANGES)).matches(CorruptDataException::isCauseOf);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"import-1/00000002.sst", "import-1/intent-deletion", "import-1"})
  void fileThatIsLostBeforeTheRepeatedIngestionIsReported(String name) throws IOException {
    try (Store target = openStore("target");
        RangeImport staging = stageChunks(target)) {
      staging.finishStaging();
      ((SstImport) staging).writeIntent(RANGES);
    }
    TransferFiles.deleteRecursively(directory.resolve("target/transfers").resolve(name));
    assertThatThrownBy(() -> openStore("target").close()).matches(CorruptDataException::isCauseOf);
  }

  @Test
  void missingCurrentFileIsReportedAndKeepsTheTables() throws IOException {
    Files.delete(directory.resolve("source/tables/CURRENT"));
    assertThatThrownBy(() -> openStore("source").close()).matches(CorruptDataException::isCauseOf);
    assertThat(directory.resolve("source/tables")).isDirectoryContaining("glob:**.sst");
  }

  @Test
  void unreadableStagingDirectoryIsNotEmpty() throws IOException {
    try (Store target = openStore("target");
        RangeImport staging = target.openImport(1)) {
      Path cyclicLink = directory.resolve("target/transfers/import-1");
      Files.createSymbolicLink(cyclicLink, cyclicLink);
      assertThatThrownBy(staging::listParts).isInstanceOf(StoreException.class);
    }
  }

  @Test
  void missingFormatFileIsRestored() throws IOException {
    Path formatFile = TransferFiles.listSorted(directory.resolve("source")).getFirst();
    assertThat(formatFile.getFileName().toString()).startsWith("format-");
    Files.delete(formatFile);
    try (Store source = openStore("source")) {
      assertThat(source.get(Bytes.ofUtf8("a"))).isEqualTo(Bytes.ofUtf8("a"));
    }
    assertThat(formatFile).exists();
  }

  private Store openStore(String name) {
    return RocksStore.open(directory.resolve(name), 1 << 20, 1 << 20, _ -> {});
  }

  private RangeImport stageChunks(Store target) {
    RangeImport staging = target.openImport(1);
    try (Store source = openStore("source");
        RangeExport export = source.openExport(RANGES)) {
      for (Bytes chunk; (chunk = export.readChunk(1 << 20)) != null; ) {
        staging.appendChunk(chunk);
      }
    }
    return staging;
  }

  private void deleteFirstPart() throws IOException {
    Files.delete(directory.resolve("target/transfers/import-1/00000001.sst"));
  }
}
