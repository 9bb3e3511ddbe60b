package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.CorruptDataException;
import dev.muro.common.FileChecks;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.FileManifest;
import dev.muro.storage.FileSync;
import dev.muro.storage.RangeImport;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Stages the files of an {@link SstExport} in a directory and ingests them.
 *
 * <p>Clearing the ranges and ingesting are two durable steps. The clearing batch also writes an
 * intent key that names the directory, and one of the ingested files deletes that key. So after a
 * crash, an intent key means exactly that the ingestion must be repeated. Segments are attached,
 * and durable, before that ingestion.
 *
 * <p>The directory is listed only to find the parts of earlier transfers. From then on the parts
 * are tracked in memory and in the intent's value, so a file that goes missing fails the import.
 */
final class SstImport implements RangeImport {
  private static final String DIRECTORY_PREFIX = "import-";

  /** A file gets its part's name only once it is durable and verified. */
  private static final String UNFINISHED_FILE_NAME = "unfinished";

  private static final String INTENT_DELETION_FILE_NAME = "intent-deletion";

  private static final Bytes INTENT_PREFIX = Bytes.ofUtf8("\0import/");

  private final RocksStore store;
  private final StagedParts files;
  private final Path directory;
  private final List<FileManifest.Digest> receivedFiles = new ArrayList<>();
  private @Nullable OutputStream currentFile;
  private boolean isCurrentFileSegment;

  /** The file names of the parts that must be ingested; null until the first use. */
  private @Nullable NavigableMap<Integer, String> parts;

  private boolean staged;
  private boolean intentWritten;

  SstImport(RocksStore store, Path transferDirectory, long id) {
    this.store = store;
    files = new StagedParts(store);
    this.directory = transferDirectory.resolve(DIRECTORY_PREFIX + id);
  }

  static List<Long> listIds(Path transferDirectory) {
    return listFileNames(transferDirectory).stream()
        .filter(name -> name.startsWith(DIRECTORY_PREFIX))
        .map(name -> Long.valueOf(name.substring(DIRECTORY_PREFIX.length())))
        .toList();
  }

  private static List<String> listFileNames(Path directory) {
    try {
      return FileChecks.exists(directory)
          ? TransferFiles.listSorted(directory).stream()
              .map(path -> String.valueOf(path.getFileName()))
              .toList()
          : List.of();
    } catch (IOException e) {
      throw new StoreException("cannot list directory " + directory, e);
    }
  }

  /** Repeats each interrupted ingestion, and deletes the leftover files of exports. */
  static void recoverAll(RocksStore store, Path transferDirectory) {
    store.runNative(
        "recovery of imports",
        () -> {
          for (Map.Entry<Path, String> intent : readIntents(store, transferDirectory).entrySet()) {
            Path directory = intent.getKey();
            // The intents of formats 1 and 2 list no files.
            ImportIntent files =
                intent.getValue().isEmpty()
                    ? new ImportIntent(listFileNames(directory), Map.of())
                    : ImportIntent.parse(intent.getValue());
            // Nothing is cached yet.
            ingestFiles(store, directory, files, List.of());
            TransferFiles.deleteRecursively(directory);
          }
          for (Path path : TransferFiles.listSorted(transferDirectory)) {
            if (!String.valueOf(path.getFileName()).startsWith(DIRECTORY_PREFIX)) {
              TransferFiles.deleteRecursively(path);
            }
          }
          FileSync.syncPath(transferDirectory);
        });
  }

  /** Returns the value of each intent by its staging directory. */
  private static Map<Path, String> readIntents(RocksStore store, Path transferDirectory) {
    Map<Path, String> intents = new TreeMap<>();
    try (StoreIterator iterator =
        store.openIterator(Span.ofPrefix(INTENT_PREFIX), Direction.FORWARD)) {
      while (iterator.next()) {
        String key = new String(iterator.getKey().unwrap(), StandardCharsets.UTF_8);
        intents.put(
            transferDirectory.resolve(key.substring(INTENT_PREFIX.length())),
            new String(iterator.getValue().unwrap(), StandardCharsets.UTF_8));
      }
    }
    return intents;
  }

  /** The ranges are cleared by now, so a missing file is damage to the store. */
  private static void ingestFiles(
      RocksStore store, Path directory, ImportIntent intent, List<Span> clearedRanges)
      throws IOException {
    List<String> fileNames = intent.listFileNames();
    if (!fileNames.contains(INTENT_DELETION_FILE_NAME) || !hasAllFiles(directory, fileNames)) {
      throw new CorruptDataException("a file of the import in " + directory + " is missing");
    }
    Map<Path, Span> extents = new LinkedHashMap<>();
    intent.extents().forEach((name, range) -> extents.put(directory.resolve(name), range));
    store.ingestFiles(
        intent.tableFileNames().stream().map(directory::resolve).toList(), extents, clearedRanges);
  }

  private static boolean hasAllFiles(Path directory, List<String> fileNames) throws IOException {
    for (String name : fileNames) {
      if (!FileChecks.exists(directory.resolve(name))) {
        return false;
      }
    }
    return true;
  }

  private static Bytes encodeIntentKey(Path directory) {
    return INTENT_PREFIX.concat(Bytes.ofUtf8(String.valueOf(directory.getFileName())));
  }

  @Override
  public List<Integer> listParts() {
    return List.copyOf(getParts().keySet());
  }

  private NavigableMap<Integer, String> getParts() {
    if (parts == null) {
      parts = new TreeMap<>();
      for (String name : listFileNames(directory)) {
        if (name.endsWith(StagedParts.TABLE_SUFFIX) || StagedParts.isSegment(name)) {
          parts.put(Integer.valueOf(name.substring(0, name.indexOf('.'))), name);
        }
      }
    }
    return parts;
  }

  private String getPartName(int part) {
    String name = getParts().get(part);
    if (name == null) {
      throw new StoreException("directory " + directory + " has no part " + part, null);
    }
    return name;
  }

  private List<String> listStagedFileNames() {
    return Stream.concat(getParts().values().stream(), Stream.of(INTENT_DELETION_FILE_NAME))
        .toList();
  }

  @Override
  public void visitPart(int part, BiConsumer<Bytes, Bytes> visitor) {
    String name = getPartName(part);
    files.visitEntries(directory.resolve(name), StagedParts.isSegment(name), visitor);
  }

  @Override
  public void replacePart(int part, EntrySource entries) {
    String name = getPartName(part);
    boolean isSegment = StagedParts.isSegment(name);
    store.runNative(
        "staging in directory " + directory,
        () -> {
          if (files.writeFile(prepareFile(UNFINISHED_FILE_NAME), isSegment, entries)) {
            publishPart(part, isSegment);
          } else {
            Files.delete(directory.resolve(name));
            getParts().remove(part);
          }
          // A part that came back after a crash could overlap the ones that are staged next.
          FileSync.syncPath(directory);
        });
  }

  @Override
  public void appendChunk(Bytes chunk) {
    byte[] bytes = chunk.unwrap();
    try {
      if (bytes[0] != SstExport.LATER_CHUNK) {
        finishFile();
        isCurrentFileSegment = bytes[0] == SstExport.FIRST_CHUNK_OF_SEGMENT;
        currentFile = Files.newOutputStream(prepareFile(UNFINISHED_FILE_NAME));
      }
      if (currentFile == null) {
        throw new IOException("the first chunk does not start a file");
      }
      currentFile.write(bytes, 1, bytes.length - 1);
    } catch (IOException e) {
      throw new StoreException("staging in directory " + directory + " failed", e);
    }
  }

  private Path prepareFile(String name) throws IOException {
    Path file = Files.createDirectories(directory).resolve(name);
    Files.deleteIfExists(file);
    return file;
  }

  /** Syncs each file as it ends, so that no single fsync has a whole snapshot to write. */
  private void finishFile() throws IOException {
    if (currentFile == null) {
      return;
    }
    currentFile.close();
    currentFile = null;
    receivedFiles.add(TransferFiles.computeDigest(directory.resolve(UNFINISHED_FILE_NAME)));
    publishPart(getParts().isEmpty() ? 1 : getParts().lastKey() + 1, isCurrentFileSegment);
  }

  private void publishPart(int part, boolean isSegment) throws IOException {
    Path file = directory.resolve(UNFINISHED_FILE_NAME);
    FileSync.syncPath(file);
    files.verifyFile(file, isSegment);
    String name =
        String.format(Locale.ROOT, "%08d", part)
            + (isSegment ? StagedParts.SEGMENT_SUFFIX : StagedParts.TABLE_SUFFIX);
    Files.move(file, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    getParts().put(part, name);
  }

  @Override
  public void finishStaging() {
    store.runNative(
        "staging in directory " + directory,
        () -> {
          finishFile();
          Files.deleteIfExists(directory.resolve(UNFINISHED_FILE_NAME));
          writeIntentDeletion();
          if (!hasAllFiles(directory, listStagedFileNames())) {
            throw new IOException("a staged file is missing");
          }
          FileSync.syncPath(directory);
          FileSync.syncPath(directory.resolve(".."));
        });
    staged = true;
  }

  private void writeIntentDeletion() throws IOException, RocksDBException {
    try (EnvOptions environment = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environment, store.getOptions())) {
      writer.open(prepareFile(INTENT_DELETION_FILE_NAME).toString());
      writer.delete(encodeIntentKey(directory).unwrap());
      writer.finish();
    }
  }

  @Override
  public List<FileManifest.Digest> listReceivedFiles() {
    return List.copyOf(receivedFiles);
  }

  @Override
  public void commit(List<Span> clearedRanges) {
    store.getOverlayWriter().beginImport(clearedRanges);
    try {
      ImportIntent intent = writeIntent(clearedRanges);
      store.runNative("import", () -> ingestFiles(store, directory, intent, clearedRanges));
    } finally {
      store.getOverlayWriter().endImport(clearedRanges);
    }
    intentWritten = false;
    discard();
  }

  /** The first step of {@link #commit}, after which a restart completes the import. */
  ImportIntent writeIntent(List<Span> clearedRanges) {
    Invariants.check(staged, "commit requires finishStaging");
    ImportIntent intent = createIntent(clearedRanges);
    WriteBatch batch = store.createBatch();
    for (Span range : clearedRanges) {
      // A needless range tombstone would force the ingested files into level 0.
      try (StoreIterator iterator = store.openIterator(range, Direction.FORWARD)) {
        if (iterator.next() || store.getSegments().getManifest().overlapsExtent(range)) {
          batch.deleteRange(range);
        }
      }
    }
    batch.put(encodeIntentKey(directory), Bytes.ofUtf8(intent.format()));
    intentWritten = true;
    store.write(batch);
    store.flush();
    return intent;
  }

  private ImportIntent createIntent(List<Span> clearedRanges) {
    List<String> tableFileNames = new ArrayList<>();
    Map<String, Span> keyRanges = new HashMap<>();
    for (String name : listStagedFileNames()) {
      if (StagedParts.isSegment(name)) {
        store.getSegments().prepareForSegments();
        keyRanges.put(name, files.readKeyRange(directory.resolve(name)));
      } else {
        tableFileNames.add(name);
      }
    }
    return ImportIntent.create(tableFileNames, keyRanges, clearedRanges);
  }

  @Override
  public void discard() {
    close();
    if (!intentWritten) {
      store.runNative(
          "deletion of directory " + directory, () -> TransferFiles.deleteRecursively(directory));
    }
  }

  @Override
  public void close() {
    try {
      if (currentFile != null) {
        currentFile.close();
      }
    } catch (IOException e) {
      throw new StoreException("cannot close the file in staging directory " + directory, e);
    }
  }
}
