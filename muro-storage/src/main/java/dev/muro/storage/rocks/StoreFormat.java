package dev.muro.storage.rocks;

import dev.muro.common.CorruptDataException;
import dev.muro.common.FileChecks;
import dev.muro.storage.FileSync;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The empty file whose name is the store's format version. The version covers the key layout and
 * the encoding of all values, including those of higher layers. A second copy among the tables
 * tells a store that has lost the file from one of release 0.1.0, which had none.
 */
final class StoreFormat {
  private static final String PREFIX = "format-";

  /** Oldest first. Each format only adds to the previous one, so an upgrade rewrites no data. */
  private static final List<String> READABLE_NAMES =
      List.of(PREFIX + 1, PREFIX + 2, PREFIX + 3, PREFIX + 4, PREFIX + 5);

  /** The format without segments, which the previous release reads. */
  private static final String BASE_NAME = PREFIX + 4;

  private static final String TABLES_DIRECTORY_NAME = "tables";

  private StoreFormat() {}

  /**
   * Refuses an unreadable format, and marks a new store. It precedes RocksDB, which could change
   * the files of another version or report them as corrupt.
   */
  static void checkFormat(Path directory, Path tables) throws IOException {
    List<String> names = new ArrayList<>(listNames(directory));
    if (FileChecks.exists(tables)) {
      names.addAll(listNames(tables));
    }
    if (!READABLE_NAMES.containsAll(names)) {
      throw new IOException(
          "unknown format version " + names + ", expected one of " + READABLE_NAMES);
    }
    if (!FileChecks.exists(tables)) {
      markDirectory(directory, BASE_NAME);
    } else if (names.isEmpty()) {
      throw new IOException(
          "the store has no format file, like those of release 0.1.0; only data of release 0.2.0 or later can be opened");
    }
  }

  /**
   * RocksDB reports a missing manifest as an I/O error, which would not lead to a repair. Without
   * CURRENT, it would create an empty database and delete the tables.
   */
  static void checkManifestExists(Path tables) throws IOException {
    Path current = tables.resolve("CURRENT");
    if (FileChecks.exists(current)) {
      String name = Files.readString(current, StandardCharsets.ISO_8859_1).strip();
      if (TransferFiles.listSorted(tables).stream()
          .noneMatch(path -> name.equals(String.valueOf(path.getFileName())))) {
        throw new CorruptDataException("the manifest that file " + current + " names is missing");
      }
    } else if (TransferFiles.listSorted(tables).stream()
        .anyMatch(path -> path.toString().endsWith(".sst"))) {
      throw new CorruptDataException("file " + current + " is missing");
    }
  }

  static Path resolveTables(Path directory) {
    return directory.resolve(TABLES_DIRECTORY_NAME);
  }

  /**
   * Raises both files of the store in {@code directory} to the current format, or the higher one.
   */
  static void markCurrent(Path directory) throws IOException {
    String lastName = READABLE_NAMES.getLast();
    boolean hasSegments =
        listNames(directory).contains(lastName)
            || listNames(resolveTables(directory)).contains(lastName);
    markStore(directory, hasSegments ? lastName : BASE_NAME);
  }

  /** Precedes the first segment of the store in {@code directory}. */
  static void markSegments(Path directory) throws IOException {
    markStore(directory, READABLE_NAMES.getLast());
  }

  private static void markStore(Path directory, String name) throws IOException {
    markDirectory(directory, name);
    markDirectory(resolveTables(directory), name);
  }

  private static void markDirectory(Path directory, String name) throws IOException {
    List<String> names = listNames(directory);
    Path marker = directory.resolve(name);
    if (names.isEmpty()) {
      Files.createFile(marker);
    } else {
      Files.move(directory.resolve(names.getFirst()), marker, StandardCopyOption.ATOMIC_MOVE);
    }
    FileSync.syncPath(directory);
  }

  private static List<String> listNames(Path directory) throws IOException {
    return TransferFiles.listSorted(directory).stream()
        .map(path -> String.valueOf(path.getFileName()))
        .filter(name -> name.startsWith(PREFIX))
        .toList();
  }
}
