package dev.muro.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.Manifest;
import dev.muro.common.Bytes;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Span;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.storage.segment.SealedRange;
import dev.muro.storage.segment.SegmentFile;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.storage.segment.SegmentSealer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentBackupTest {
  private static final int ROW_COUNT = 2000;
  private static final Span ROWS = createSpan(0, ROW_COUNT);

  @TempDir Path directory;
  private RocksStore store;
  private BackupRepository repository;

  @BeforeEach
  void sealRows() {
    store = RocksStore.open(directory.resolve("store"));
    repository =
        new BackupRepository(new BackupLocation(directory.resolve("backups").toString(), Map.of()));
    repository.createLocation();
    writeRows(0, ROW_COUNT, 5);
    sealAll();
  }

  @AfterEach
  void closeAll() {
    repository.close();
    store.close();
  }

  @Test
  void segmentIsCopiedOnlyWhileItHoldsExactlyTheSnapshot() {
    assertThat(canCopy(ROWS, 5)).isTrue();
    assertThat(canCopy(ROWS, 4)).as("an older snapshot").isFalse();
    assertThat(canCopy(createSpan(0, ROW_COUNT - 1), 5)).as("a shorter span").isFalse();
    assertThat(canCopy(createSpan(1, ROW_COUNT), 5)).as("a later start").isFalse();
    writeRows(699, 700, 6);
    assertThat(canCopy(ROWS, 9)).as("a buffered write").isFalse();
    store.flush();
    assertThat(canCopy(ROWS, 9)).as("a written row").isFalse();
    sealAll();
    assertThat(canCopy(ROWS, 9)).as("a sealed row with its replaced value").isFalse();
  }

  @Test
  void unsealedRowsLieOutsideTheCopiedRange() {
    Span laterRows = createSpan(ROW_COUNT, 2 * ROW_COUNT);
    writeRows(ROW_COUNT, 2 * ROW_COUNT, 5);
    store.flush();
    try (StoreView view = store.openView()) {
      assertThat(view.findSealedRange(VersionCodec.getNewestRange(laterRows)))
          .as("unsealed rows")
          .isNull();
    }

    Span sealedRows = createSpan(ROW_COUNT + 500, ROW_COUNT + 700);
    sealRows(sealedRows);

    SealedRange sealed = findSealedRange(laterRows);
    assertThat(sealed.range())
        .as("partly sealed rows")
        .isEqualTo(VersionCodec.getNewestRange(sealedRows));
    assertThat(sealed.file().getRowCount()).isEqualTo(200);
    assertThat(canCopy(laterRows, 5)).isTrue();
    assertThat(findSealedRange(createSpan(0, 2 * ROW_COUNT)).range())
        .as("sealed rows before unsealed ones")
        .isEqualTo(VersionCodec.getNewestRange(ROWS));
  }

  @Test
  void sealedTombstoneIsNotCopied() {
    WriteBatch batch = store.createBatch();
    Mvcc.delete(batch, createSpan(7, 8).start(), 6);
    store.write(batch);
    sealAll();
    assertThat(canCopy(ROWS, 9)).isFalse();
  }

  @Test
  void unchangedSegmentIsReadOnlyIfTheLocationLacksIt() throws IOException {
    DataFile file = repository.writeSegment(findSegment());
    Files.delete(directory.resolve("backups").resolve(file.name()));
    assertThat(repository.writeSegment(findSegment())).isEqualTo(file);
    List<KeyVersion> versions = new ArrayList<>();
    repository.readVersions(file, versions::add);
    assertThat(versions)
        .isEqualTo(
            IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> new KeyVersion(createSpan(row, row).start(), 0, Bytes.of(row, 5)))
                .toList());

    Path path = findSegment().getPath();
    store.flush();
    store.close();
    byte[] content = Files.readAllBytes(path);
    content[10] ^= 1;
    Files.write(path, content);
    store = RocksStore.open(directory.resolve("store"));
    assertThat(repository.writeSegment(findSegment())).isEqualTo(file);
    Files.delete(directory.resolve("backups").resolve(file.name()));
    assertThatThrownBy(() -> repository.writeSegment(findSegment()))
        .matches(CorruptDataException::isCauseOf);
  }

  @Test
  void rewrittenSegmentHasAnotherName() {
    DataFile file = repository.writeSegment(findSegment());
    sealAll();
    assertThat(repository.writeSegment(findSegment()).name()).isNotEqualTo(file.name());
  }

  @Test
  void groupsImportTheirSegmentsInTurnsAfterAllRows() {
    List<DataFile> files =
        List.of(
            new DataFile("y", createSpan(90, 91), 1),
            new DataFile("z", createSpan(0, 1), 1),
            new DataFile("c", createSpan(10, 11), 1, true),
            new DataFile("d", createSpan(60, 61), 1, true),
            new DataFile("a", createSpan(70, 71), 1, true),
            new DataFile("b", createSpan(20, 21), 1, true));
    List<Manifest.Group> groups =
        List.of(
            new Manifest.Group(List.of(createSpan(0, 50)), List.of()),
            new Manifest.Group(List.of(createSpan(50, 100)), List.of()));
    assertThat(ImportOrder.sortFiles(files.reversed(), groups)).isEqualTo(files);
  }

  private boolean canCopy(Span span, long timestamp) {
    return SpanExporter.canCopySegment(findSealedRange(span), timestamp);
  }

  private SegmentFile findSegment() {
    return findSealedRange(ROWS).file();
  }

  private SealedRange findSealedRange(Span span) {
    try (StoreView view = store.openView()) {
      return requireNonNull(view.findSealedRange(VersionCodec.getNewestRange(span)));
    }
  }

  private void writeRows(int start, int end, int timestamp) {
    WriteBatch batch = store.createBatch();
    for (int row = start; row < end; row++) {
      Mvcc.put(batch, createSpan(row, end).start(), timestamp, Bytes.of(row, timestamp));
    }
    store.write(batch);
  }

  private void sealAll() {
    sealRows(ROWS);
  }

  private void sealRows(Span rows) {
    store.flush();
    assertThat(
            store
                .createSealer()
                .trySealPrefix(
                    VersionCodec.getNewestRange(rows),
                    SegmentLimits.DEFAULT,
                    SegmentSealer.Worker.DIRECT))
        .isNotNull();
  }

  private static Span createSpan(int start, int end) {
    return new Span(Bytes.of(0, 0, 1, 0, start >> 8, start), Bytes.of(0, 0, 1, 0, end >> 8, end));
  }
}
