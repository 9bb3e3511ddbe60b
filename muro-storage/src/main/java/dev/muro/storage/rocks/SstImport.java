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
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;

/**
 * Stages the files of an {@link SstExport} in a directory and ingests them.
 *
 * <p>Clearing the ranges and ingesting are two durable steps. The clearing batch also writes an
 * intent key that names the directory, and one of the ingested files deletes that key. So after a
 * crash, an intent key means exactly that the ingestion must be repeated.
 *
 * <p>The directory is listed only to find the parts of earlier transfers. From then on the parts
 * are tracked in memory and in the intent's value, so a file that goes missing fails the import.
 */
final class SstImport implements RangeImport {
  private static final String DIRECTORY_PREFIX = "import-";
  private static final String PART_SUFFIX = ".sst";

  /** A file gets its part's name only once it is durable and verified. */
  private static final String UNFINISHED_FILE_NAME = "unfinished";

  private static final String INTENT_DELETION_FILE_NAME = "intent-deletion";

  private static final Bytes INTENT_PREFIX = Bytes.ofUtf8("\0import/");

  private final RocksStore store;
  private final Path directory;
  private final List<FileManifest.Digest> receivedFiles = new ArrayList<>();
  private @Nullable OutputStream currentFile;

  /** The parts that must be ingested; null until the first use. */
  private @Nullable NavigableSet<Integer> parts;

  private boolean staged;
  private boolean intentWritten;

  SstImport(RocksStore store, Path transferDirectory, long id) {
    this.store = store;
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
            List<String> fileNames =
                intent.getValue().isEmpty()
                    ? listFileNames(directory)
                    : intent.getValue().lines().toList();
            // Nothing is cached yet.
            ingestFiles(store, directory, fileNames, List.of());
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
      RocksStore store, Path directory, List<String> fileNames, List<Span> clearedRanges)
      throws IOException {
    if (!fileNames.contains(INTENT_DELETION_FILE_NAME) || !hasAllFiles(directory, fileNames)) {
      throw new CorruptDataException("a file of the import in " + directory + " is missing");
    }
    store.ingestFiles(fileNames.stream().map(directory::resolve).toList(), clearedRanges);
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
    return List.copyOf(getParts());
  }

  private NavigableSet<Integer> getParts() {
    if (parts == null) {
      parts =
          listFileNames(directory).stream()
              .filter(name -> name.endsWith(PART_SUFFIX))
              .map(name -> Integer.valueOf(name.substring(0, name.length() - PART_SUFFIX.length())))
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return parts;
  }

  private List<String> listStagedFileNames() {
    return Stream.concat(
            getParts().stream().map(SstImport::formatPartName),
            Stream.of(INTENT_DELETION_FILE_NAME))
        .toList();
  }

  @Override
  public NavigableMap<Bytes, Bytes> readPart(int part) {
    NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    readFile(
        getFilePath(part),
        reader -> {
          try (ReadOptions options = new ReadOptions().setFillCache(false).setTotalOrderSeek(true);
              SstFileReaderIterator iterator = reader.newIterator(options)) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
              entries.put(Bytes.wrap(iterator.key()), Bytes.wrap(iterator.value()));
            }
            iterator.status();
          }
        });
    return entries;
  }

  @Override
  public void replacePart(int part, NavigableMap<Bytes, Bytes> entries) {
    store.runNative(
        "staging in directory " + directory,
        () -> {
          if (entries.isEmpty()) {
            Files.delete(getFilePath(part));
            getParts().remove(part);
          } else {
            try (EnvOptions environment = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(environment, store.getOptions())) {
              writer.open(prepareFile(UNFINISHED_FILE_NAME).toString());
              for (Map.Entry<Bytes, Bytes> entry : entries.entrySet()) {
                writer.put(entry.getKey().unwrap(), entry.getValue().unwrap());
              }
              writer.finish();
            }
            publishPart(part);
          }
          // A part that came back after a crash could overlap the ones that are staged next.
          FileSync.syncPath(directory);
        });
  }

  @Override
  public void appendChunk(Bytes chunk) {
    byte[] bytes = chunk.unwrap();
    try {
      if (bytes[0] == SstExport.FIRST_CHUNK_OF_FILE) {
        finishFile();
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

  private Path getFilePath(int index) {
    return directory.resolve(formatPartName(index));
  }

  private static String formatPartName(int index) {
    return String.format(Locale.ROOT, "%08d", index) + PART_SUFFIX;
  }

  /** Syncs each file as it ends, so that no single fsync has a whole snapshot to write. */
  private void finishFile() throws IOException {
    if (currentFile == null) {
      return;
    }
    currentFile.close();
    currentFile = null;
    receivedFiles.add(TransferFiles.computeDigest(directory.resolve(UNFINISHED_FILE_NAME)));
    publishPart(getParts().isEmpty() ? 1 : getParts().getLast() + 1);
  }

  private void publishPart(int part) throws IOException {
    Path file = directory.resolve(UNFINISHED_FILE_NAME);
    FileSync.syncPath(file);
    readFile(file, SstFileReader::verifyChecksum);
    Files.move(file, getFilePath(part), StandardCopyOption.ATOMIC_MOVE);
    getParts().add(part);
  }

  private interface FileReading {
    void read(SstFileReader reader) throws RocksDBException;
  }

  private void readFile(Path file, FileReading reading) {
    store.runNative(
        "verification of file " + file,
        () -> {
          try (SstFileReader reader = new SstFileReader(store.getOptions())) {
            reader.open(file.toString());
            reading.read(reader);
          } catch (RocksDBException e) {
            // A damaged transfer is repeated. It must not count as corruption of the store.
            throw new IOException(e.getMessage(), e);
          }
        });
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
      writeIntent(clearedRanges);
      store.runNative(
          "import", () -> ingestFiles(store, directory, listStagedFileNames(), clearedRanges));
    } finally {
      store.getOverlayWriter().endImport(clearedRanges);
    }
    intentWritten = false;
    discard();
  }

  /** The first step of {@link #commit}, after which a restart completes the import. */
  void writeIntent(List<Span> clearedRanges) {
    Invariants.check(staged, "commit requires finishStaging");
    WriteBatch batch = store.createBatch();
    for (Span range : clearedRanges) {
      // A needless range tombstone would force the ingested files into level 0.
      try (StoreIterator iterator = store.openIterator(range, Direction.FORWARD)) {
        if (iterator.next() || store.getSegments().getManifest().overlapsExtent(range)) {
          batch.deleteRange(range);
        }
      }
    }
    batch.put(encodeIntentKey(directory), Bytes.ofUtf8(String.join("\n", listStagedFileNames())));
    intentWritten = true;
    store.write(batch);
    store.flush();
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
