package dev.muro.backup.repository;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Objects as files below {@code root}, which only their owner can read. */
record DirectoryStore(Path root) implements ObjectStore {
  @Override
  public void writeObject(String name, byte[] content) throws IOException {
    Path directory = Files.createDirectories(requireNonNull(root.resolve(name).getParent()));
    Path temporaryFile = Files.createTempFile(root, "partial", null);
    try {
      Files.write(temporaryFile, content);
      syncPath(temporaryFile);
      Files.move(temporaryFile, root.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncPath(directory);
    syncPath(root);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    return Files.readAllBytes(root.resolve(name));
  }

  @Override
  public boolean containsObject(String name) {
    return Files.exists(root.resolve(name));
  }

  @Override
  public List<String> listObjects(String directory) throws IOException {
    if (Files.notExists(root.resolve(directory))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files.map(file -> directory + file.getFileName()).sorted().toList();
    }
  }

  @Override
  public void deleteObject(String name) throws IOException {
    Files.deleteIfExists(root.resolve(name));
  }
}
