package dev.muro.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.DiskFile;
import dev.muro.common.Span;
import dev.muro.simenv.SimulatedDisk;
import dev.muro.simenv.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The behavior that every {@link Store} implementation shares. */
public abstract class StoreContract {
  private final List<Store> stores = new ArrayList<>();

  /** Opens the store called {@code name}, which is empty at first. */
  protected abstract Store openStore(String name);

  /** Returns the store that a restart finds if the node of {@code name} crashes now. */
  protected abstract Store openAfterCrash(String name);

  protected final Store closeAfterTest(Store store) {
    stores.add(store);
    return store;
  }

  @AfterEach
  final void closeStores() {
    stores.forEach(Store::close);
  }

  @Test
  void iteratesWithinBoundsInBothDirections() {
    Store store = closeAfterTest(openStore("store"));
    putKeys(store, "a", "b", "c", "d");

    assertThat(readKeys(store, "b", "d", Direction.FORWARD)).containsExactly("b", "c");
    assertThat(readKeys(store, "b", "d", Direction.REVERSE)).containsExactly("c", "b");
    assertThat(readKeys(store, "b", "b", Direction.REVERSE)).isEmpty();
    assertThat(readKeys(store, "x", "z", Direction.FORWARD)).isEmpty();
  }

  @Test
  void appliesBatchChangesInOrder() {
    Store store = closeAfterTest(openStore("store"));
    putKeys(store, "a", "b", "c", "e");
    WriteBatch batch = store.createBatch();
    batch.put(encode("bb"), encode("overridden"));
    batch.deleteRange(createSpan("b", "d"));
    batch.put(encode("c"), encode("new"));
    batch.delete(encode("e"));

    assertThat(batch.get(encode("a"))).isEqualTo(encode("a"));
    assertThat(batch.get(encode("b"))).isNull();
    assertThat(batch.get(encode("c"))).isEqualTo(encode("new"));
    assertThat(batch.get(encode("e"))).isNull();
    store.write(batch);
    assertThat(readAllKeys(store)).containsExactly("a", "c");
  }

  @Test
  void viewIgnoresLaterWrites() {
    Store store = closeAfterTest(openStore("store"));
    putKeys(store, "a");
    try (StoreView view = store.openView()) {
      WriteBatch batch = store.createBatch();
      batch.deleteRange(createSpan("a", "z"));
      batch.put(encode("b"), encode("b"));
      store.write(batch);
      store.flush();

      assertThat(readAllKeys(view)).containsExactly("a");
      assertThat(view.get(encode("b"))).isNull();
    }
  }

  @Test
  void crashLosesOnlyUnflushedBatches() {
    Store store = closeAfterTest(openStore("store"));
    putKeys(store, "a");
    store.flush();
    putKeys(store, "b");

    assertThat(readAllKeys(closeAfterTest(openAfterCrash("store")))).containsExactly("a");
  }

  @Test
  void importReplacesClearedRangesDurably() {
    Store source = closeAfterTest(openStore("source"));
    Store target = closeAfterTest(openStore("target"));
    putKeys(source, "a", "b1", "b2", "c", "d1");
    putKeys(target, "b0", "b1", "c0", "e0");
    List<Span> exported = List.of(createSpan("b", "c"), createSpan("d", "e"), createSpan("x", "y"));

    try (StoreView before = target.openView();
        RangeExport export = source.openExport(exported);
        RangeImport staged = target.openImport(1)) {
      putKeys(source, "b3");
      copyChunks(export, staged, 100);
      assertThat(readAllKeys(target)).containsExactly("b0", "b1", "c0", "e0");
      staged.commit(List.of(createSpan("b", "c"), createSpan("d", "z")));
      assertThat(readAllKeys(before)).containsExactly("b0", "b1", "c0", "e0");
    }

    assertThat(readAllKeys(target)).containsExactly("b1", "b2", "c0", "d1");
    assertThat(readAllKeys(closeAfterTest(openAfterCrash("target"))))
        .containsExactly("b1", "b2", "c0", "d1");
  }

  @Test
  void completePartsOutlastACrashAndAreNotExportedAgain() {
    Store source = closeAfterTest(openStore("source"));
    putKeys(source, "b1", "b2", "d1", "f1");
    List<Span> exported = List.of(createSpan("b", "c"), createSpan("d", "e"), createSpan("f", "g"));
    try (RangeExport export = source.openExport(exported);
        RangeImport staged = closeAfterTest(openStore("target")).openImport(7)) {
      copyChunks(export, staged, 100);
    }
    putKeys(source, "b0", "b3");

    Store target = closeAfterTest(openAfterCrash("target"));
    assertThat(target.listImports()).containsExactly(7L);
    try (RangeExport export = source.openExport(exported);
        RangeImport staged = target.openImport(7)) {
      List<Integer> parts = staged.listParts();
      NavigableMap<Bytes, Bytes> first = new TreeMap<>();
      staged.visitPart(parts.get(0), first::put);
      assertThat(first).containsOnlyKeys(encode("b1"), encode("b2"));
      first.remove(encode("b2"));
      staged.replacePart(parts.get(0), first::forEach);
      staged.replacePart(parts.get(1), RangeImport.EntrySource.EMPTY);
      export.excludeRange(createSpan("b1", "b3"));
      export.excludeRange(createSpan("f", "g"));
      copyChunks(export, staged, 100);
      staged.commit(exported);
    }

    assertThat(readAllKeys(target)).containsExactly("b0", "b1", "b3", "d1", "f1");
    assertThat(target.listImports()).isEmpty();
  }

  @Test
  void archiveResumesAfterAFailedWriteAndDetectsDamage() throws IOException {
    Store source = closeAfterTest(openStore("source"));
    putKeys(source, "a1", "a2", "b1", "c1", "d1");
    List<Span> ranges =
        Stream.of("a", "b", "c").map(prefix -> Span.ofPrefix(encode(prefix))).toList();
    SimulatedDisk disk =
        new Simulation(1, ClusterTopology.createUniform(1, 1)).getNodes().getFirst().getDisk();
    FileArchive archive = new FileArchive(disk, "backup");

    // The fourth sync is that of the second file.
    disk.failSyncAfter(3);
    try (RangeExport export = source.openExport(ranges)) {
      assertThatThrownBy(() -> archive.writeFiles(export)).isInstanceOf(IOException.class);
    }
    assertThat(archive.findManifest()).isNull();
    FileManifest manifest;
    try (RangeExport export = source.openExport(ranges)) {
      manifest = archive.writeFiles(export);
      assertThat(export.getManifest().files()).hasSize(2);
    }
    assertThat(archive.findManifest()).isEqualTo(manifest);

    Store target = closeAfterTest(openStore("target"));
    try (RangeImport staged = target.openImport(1)) {
      for (int index = 0; index < manifest.files().size(); index++) {
        staged.appendChunk(archive.readFile(manifest, index));
      }
      staged.finishStaging();
      staged.commit(ranges);
    }
    assertThat(readAllKeys(target)).containsExactly("a1", "a2", "b1", "c1");

    for (String name : List.of("backup.1", "backup.manifest")) {
      try (DiskFile file = disk.open(name)) {
        file.write(5, ByteBuffer.wrap(new byte[] {-1, -2}));
      }
    }
    assertThatThrownBy(() -> archive.readFile(manifest, 1)).hasMessageContaining("damaged");
    assertThatThrownBy(archive::findManifest).hasMessageContaining("damaged");
  }

  protected static void copyChunks(RangeExport export, RangeImport staged, int chunkBytes) {
    for (Bytes chunk = export.readChunk(chunkBytes);
        chunk != null;
        chunk = export.readChunk(chunkBytes)) {
      staged.appendChunk(chunk);
    }
    staged.finishStaging();
    assertThat(staged.listReceivedFiles()).isEqualTo(export.getManifest().listDigests());
  }

  protected static void putKeys(Store store, String... keys) {
    WriteBatch batch = store.createBatch();
    for (String key : keys) {
      batch.put(encode(key), encode(key));
    }
    store.write(batch);
  }

  protected static List<String> readAllKeys(StoreReader reader) {
    return readKeys(reader, "", "~", Direction.FORWARD);
  }

  private static List<String> readKeys(
      StoreReader reader, String start, String end, Direction direction) {
    List<String> keys = new ArrayList<>();
    try (StoreIterator iterator = reader.openIterator(createSpan(start, end), direction)) {
      while (iterator.next()) {
        keys.add(new String(iterator.getKey().unwrap(), UTF_8));
      }
    }
    return keys;
  }

  protected static Span createSpan(String start, String end) {
    return new Span(encode(start), encode(end));
  }

  protected static Bytes encode(String text) {
    return Bytes.wrap(text.getBytes(UTF_8));
  }
}
