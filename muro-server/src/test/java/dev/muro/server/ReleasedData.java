package dev.muro.server;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The data directories that earlier releases wrote. A script beside each archive created it. */
final class ReleasedData {
  static final Path DIRECTORY = Path.of("src/test/resources/dev/muro/server/releases");

  private ReleasedData() {}

  static void extractArchive(String name, Path directory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(DIRECTORY.resolve(name + ".zip"));
        Stream<Path> entries = Files.walk(archive.getPath("/"))) {
      for (Path entry : entries.skip(1).toList()) {
        Files.copy(entry, directory.resolve(entry.toString().substring(1)));
      }
    }
  }
}
