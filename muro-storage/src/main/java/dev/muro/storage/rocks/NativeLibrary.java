package dev.muro.storage.rocks;

import dev.muro.storage.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** RocksDB's native library, which is loaded from a temporary copy. */
final class NativeLibrary {
  private NativeLibrary() {}

  /** Deletes the copy at once. RocksDB would leave it behind after a kill or an {@code execv}. */
  static void load() {
    try {
      Path directory = Files.createTempDirectory("muro-rocksdb");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
        RocksDB.loadLibrary();
      } finally {
        TransferFiles.deleteRecursively(directory);
      }
    } catch (IOException e) {
      throw new StoreException("cannot load RocksDB's native library", e);
    }
  }
}
