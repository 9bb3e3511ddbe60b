package dev.muro.storage.memory;

import dev.muro.common.Bytes;
import dev.muro.common.Disk;
import dev.muro.common.Span;
import dev.muro.storage.FileManifest;
import dev.muro.storage.RangeImport;
import dev.muro.storage.StoreException;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Stages each chunk as one part, in the file {@code import-ID-PART}. */
final class MemoryImport implements RangeImport {
  private static final String PREFIX = "import-";

  private final MemoryStore store;
  private final Disk disk;
  private final String partPrefix;
  private final List<FileManifest.Digest> receivedFiles = new ArrayList<>();

  MemoryImport(MemoryStore store, Disk disk, long id) {
    this.store = store;
    this.disk = disk;
    partPrefix = PREFIX + id + "-";
  }

  static List<Long> listIds(Disk disk) {
    return listSuffixes(disk, PREFIX)
        .map(suffix -> Long.valueOf(suffix.substring(0, suffix.lastIndexOf('-'))))
        .distinct()
        .toList();
  }

  private static Stream<String> listSuffixes(Disk disk, String prefix) {
    try {
      return disk.list().stream()
          .filter(name -> name.startsWith(prefix))
          .map(name -> name.substring(prefix.length()));
    } catch (IOException e) {
      throw new StoreException("cannot list the files with prefix " + prefix, e);
    }
  }

  @Override
  public List<Integer> listParts() {
    return listSuffixes(disk, partPrefix).map(Integer::valueOf).sorted().toList();
  }

  @Override
  public void visitPart(int part, BiConsumer<Bytes, Bytes> visitor) {
    new TreeMap<>(store.readImage(partPrefix + part)).forEach(visitor);
  }

  @Override
  public void replacePart(int part, EntrySource source) {
    NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    source.visitEntries(entries::put);
    if (!entries.isEmpty()) {
      store.writeImage(partPrefix + part, entries);
      return;
    }
    try {
      disk.delete(partPrefix + part);
    } catch (IOException e) {
      throw new StoreException("cannot delete file " + partPrefix + part, e);
    }
  }

  @Override
  public void appendChunk(Bytes chunk) {
    List<Integer> parts = listParts();
    store.writeImage(
        partPrefix + (parts.isEmpty() ? 1 : parts.getLast() + 1), MemoryStore.decodeImage(chunk));
    receivedFiles.add(FileManifest.Digest.of(chunk));
  }

  @Override
  public void finishStaging() {}

  @Override
  public List<FileManifest.Digest> listReceivedFiles() {
    return List.copyOf(receivedFiles);
  }

  @Override
  public void commit(List<Span> clearedRanges) {
    WriteBatch batch = store.createBatch();
    clearedRanges.forEach(batch::deleteRange);
    listParts().forEach(part -> visitPart(part, batch::put));
    store.write(batch);
    store.flush();
    discard();
  }

  @Override
  public void discard() {
    listParts().forEach(part -> replacePart(part, EntrySource.EMPTY));
  }

  @Override
  public void close() {}
}
