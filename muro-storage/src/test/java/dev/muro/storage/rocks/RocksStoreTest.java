package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Direction;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.Store;
import dev.muro.storage.StoreContract;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.KeyValue;
import dev.muro.storage.mvcc.Mvcc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RocksStoreTest extends StoreContract {
  private static final List<Span> RANGES = List.of(createSpan("b", "c"));

  private final Path directory;

  RocksStoreTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @Override
  protected Store openStore(String name) {
    return RocksStore.open(directory.resolve(name));
  }

  /** Opens a copy of the files, which lacks the memtables just as a crash does. */
  @Override
  protected Store openAfterCrash(String name) {
    Path source = directory.resolve(name);
    Path copy = directory.resolve(name + "-crashed");
    try {
      while (!copyIfUnchanged(source, copy)) {
        TransferFiles.deleteRecursively(copy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return RocksStore.open(copy);
  }

  /** Returns false if a background compaction changed the files during the copy. */
  private static boolean copyIfUnchanged(Path source, Path copy) throws IOException {
    try {
      Map<Path, Long> sizes = readFileSizes(source);
      for (Path path : sizes.keySet()) {
        Files.copy(path, copy.resolve(source.relativize(path)));
      }
      return sizes.equals(readFileSizes(source));
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static Map<Path, Long> readFileSizes(Path path) throws IOException {
    Map<Path, Long> sizes = new TreeMap<>(Map.of(path, Files.size(path)));
    if (Files.isDirectory(path)) {
      for (Path entry : TransferFiles.listSorted(path)) {
        sizes.putAll(readFileSizes(entry));
      }
    }
    return sizes;
  }

  @Test
  void nonBlockingScanDoesNotStepOverManyDeletionMarkers(@TempDir Path storeDirectory) {
    try (RocksStore store = RocksStore.open(storeDirectory)) {
      WriteBatch batch = store.createBatch();
      for (int row = 0; row < 50_000; row++) {
        batch.delete(Bytes.of(StoreKeys.NEWEST_VERSION_SECTION, 1, row >> 8, row));
      }
      Mvcc.put(batch, Bytes.of(2), 1, Bytes.of(7));
      store.write(batch);
      store.drainBuffer();
      Function<StoreReader, List<KeyValue>> scan =
          reader -> Mvcc.scan(reader, Span.ALL, 1, Direction.FORWARD, 1, 1000).rows();
      assertThatThrownBy(() -> scan.apply(store.getNonBlockingReader()))
          .isInstanceOf(ColdReadException.class);
      for (int round = 0; round < 3; round++) {
        assertThat(scan.apply(store)).containsExactly(new KeyValue(Bytes.of(2), Bytes.of(7)));
      }
    }
  }

  @Test
  void restartCompletesImportThatCrashedAfterClearing() {
    Store target = closeAfterTest(openStore("target"));
    putKeys(target, "a", "b-old");
    try (RangeImport staged = stageKeys(target, "b-new")) {
      ((SstImport) staged).writeIntent(RANGES);
    }

    assertThat(readAllKeys(closeAfterTest(openAfterCrash("target")))).containsExactly("a", "b-new");
    assertThat(directory.resolve("target-crashed/transfers")).isEmptyDirectory();
  }

  @Test
  void restartKeepsButDoesNotIngestAnImportThatWasOnlyStaged() {
    Store target = closeAfterTest(openStore("target"));
    putKeys(target, "a", "b-old");
    target.flush();
    try (RangeImport staged = stageKeys(target, "b-new")) {
      Store restarted = closeAfterTest(openAfterCrash("target"));
      assertThat(readAllKeys(restarted)).containsExactly("a", "b-old");
      assertThat(restarted.listImports()).containsExactly(1L);
      restarted.openImport(1).discard();
      staged.discard();
    }

    assertThat(directory.resolve("target-crashed/transfers")).isEmptyDirectory();
    assertThat(directory.resolve("target/transfers")).isEmptyDirectory();
  }

  @Test
  void stagingRejectsCorruptChunk() {
    Store source = closeAfterTest(openStore("source"));
    putKeys(source, "b1");
    try (RangeExport export = source.openExport(RANGES);
        RangeImport staged = closeAfterTest(openStore("target")).openImport(1)) {
      byte[] chunk = Objects.requireNonNull(export.readChunk(1 << 20)).unwrap();
      chunk[5] ^= 1;
      staged.appendChunk(Bytes.wrap(chunk));

      assertThatThrownBy(staged::finishStaging).isInstanceOf(StoreException.class);
    }
  }

  @Test
  void batchedLookupSeesFlushedAndBufferedKeysOfItsView() {
    Store store = closeAfterTest(openStore("store"));
    putKeys(store, "a", "c");
    store.flush();
    putKeys(store, "d");
    try (StoreView view = store.openView()) {
      putKeys(store, "b");
      List<Bytes> keys = List.of(encode("d"), encode("b"), encode("a"));

      assertThat(view.getAll(keys))
          .containsExactly(store.get(encode("d")), null, store.get(encode("a")))
          .containsOnlyOnce((Bytes) null);
      assertThat(view.getAll(List.of())).isEmpty();
    }
  }

  @Test
  void openViewKeepsClosedStoreReadable() {
    Store store = openStore("store");
    putKeys(store, "a");
    StoreView view = store.openView();
    store.close();

    assertThat(readAllKeys(view)).containsExactly("a");
    view.close();
    assertThatThrownBy(() -> view.get(encode("a"))).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> store.get(encode("a"))).isInstanceOf(IllegalStateException.class);
    assertThat(readAllKeys(closeAfterTest(openStore("store")))).containsExactly("a");
  }

  private RangeImport stageKeys(Store target, String... keys) {
    Store source = closeAfterTest(openStore("source"));
    putKeys(source, keys);
    RangeImport staged = target.openImport(1);
    try (RangeExport export = source.openExport(RANGES)) {
      copyChunks(export, staged, 100);
    }
    return staged;
  }
}
