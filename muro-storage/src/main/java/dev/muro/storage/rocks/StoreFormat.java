package dev.muro.storage.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * The empty file whose name is the store's format version. The version covers the key layout and
 * the encoding of all values, including those of higher layers.
 */
final class StoreFormat {
  private static final String PREFIX = "format-";

  /** Oldest first. Each format only adds to the previous one, so an upgrade rewrites no data. */
  private static final List<String> READABLE_NAMES = List.of(PREFIX + 1, PREFIX + 2);

  private StoreFormat() {}

  /**
   * Refuses an unreadable format, and otherwise marks {@code directory} with the current one, which
   * older releases refuse. It precedes RocksDB, which could change the files of another version or
   * report them as corrupt.
   */
  static void checkAndUpgrade(Path directory) throws IOException {
    List<String> names =
        TransferFiles.listSorted(directory).stream()
            .map(path -> String.valueOf(path.getFileName()))
            .filter(name -> name.startsWith(PREFIX))
            .toList();
    if (!READABLE_NAMES.containsAll(names)) {
      throw new IOException(
          "unknown format version " + names + ", expected one of " + READABLE_NAMES);
    }
    Path marker = directory.resolve(READABLE_NAMES.getLast());
    if (!names.isEmpty()) {
      Files.move(directory.resolve(names.getFirst()), marker, StandardCopyOption.ATOMIC_MOVE);
    } else if (Files.exists(directory.resolve("tables"))) {
      throw new IOException(
          "the store has no format file, like those of release 0.1.0; only data of release 0.2.0 or later can be opened");
    } else {
      Files.createFile(marker);
    }
    TransferFiles.sync(directory);
  }
}
