package dev.muro.storage.rocks;

import dev.muro.common.FileChecks;
import dev.muro.storage.FileManifest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** File operations on the temporary files of exports and imports. */
final class TransferFiles {
  private TransferFiles() {}

  static FileManifest.Digest computeDigest(Path path) throws IOException {
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(path), new CRC32C())) {
      long sizeBytes = input.transferTo(OutputStream.nullOutputStream());
      return new FileManifest.Digest(sizeBytes, (int) input.getChecksum().getValue());
    }
  }

  static List<Path> listSorted(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  static void deleteRecursively(Path path) throws IOException {
    if (FileChecks.isDirectory(path)) {
      for (Path entry : listSorted(path)) {
        deleteRecursively(entry);
      }
    }
    Files.deleteIfExists(path);
  }
}
