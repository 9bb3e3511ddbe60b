package dev.muro.storage.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Copies the directory of an open store, as a crash would leave it. */
final class StoreImages {
  private StoreImages() {}

  /** After {@code pauseBackgroundWork}, RocksDB can wait forever for the flush of its close. */
  static void copyCrashImage(RocksStore store, Path source, Path target) throws Exception {
    RocksDB database = store.getDatabase();
    database.disableFileDeletions();
    while (hasBackgroundWork(database)) {
      Thread.sleep(1);
    }
    copyDirectory(source, target);
  }

  private static boolean hasBackgroundWork(RocksDB database) throws RocksDBException {
    for (String property :
        List.of(
            "mem-table-flush-pending",
            "num-running-flushes",
            "compaction-pending",
            "num-running-compactions")) {
      if (database.getLongProperty("rocksdb." + property) > 0) {
        return true;
      }
    }
    return false;
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectory(target);
    try (Stream<Path> children = Files.list(source)) {
      for (Path child : children.toList()) {
        Path copy = target.resolve(child.getFileName());
        try {
          if (Files.isDirectory(child)) {
            copyDirectory(child, copy);
          } else {
            Files.copy(child, copy);
          }
        } catch (NoSuchFileException _) {
          // A purge that was already scheduled has deleted this obsolete file.
        }
      }
    }
  }
}
