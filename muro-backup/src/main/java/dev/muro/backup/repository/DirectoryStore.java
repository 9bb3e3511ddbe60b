package dev.muro.backup.repository;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Objects as files below {@code root}, which only their owner can read. */
record DirectoryStore(Path root) implements ObjectStore {
  private static final String PARTIAL_PREFIX = "partial";
  private static final Duration MAX_WRITE_DURATION = Duration.ofDays(1);

  /** Also creates the directory of expiries, which a full file system could not. */
  @Override
  public void createLocation() throws IOException {
    Path existing = root;
    while (!Files.exists(existing)) {
      existing = requireNonNull(existing.getParent());
    }
    Files.createDirectories(root.resolve(SnapshotLock.DIRECTORY));
    Files.createDirectories(root.resolve(BackupExpiry.DIRECTORY));
    for (Path path = root; path != null && path.startsWith(existing); path = path.getParent()) {
      syncPath(path);
    }
  }

  /** An unmounted file system leaves an empty {@code root}, or none. */
  private void checkLocation() throws IOException {
    if (!Files.isDirectory(root.resolve(SnapshotLock.DIRECTORY))
        && !Files.isDirectory(root.resolve(ManifestName.SNAPSHOT_DIRECTORY))) {
      throw new IOException(
          "the directory is missing or has no backup; all nodes must share it, and have it mounted");
    }
  }

  @Override
  public void writeObject(String name, byte[] content) throws IOException {
    checkLocation();
    Path directory = requireNonNull(root.resolve(name).getParent());
    try {
      Files.createDirectory(directory);
    } catch (FileAlreadyExistsException _) {
      // Only the first object of a directory creates it.
    }
    Path temporaryFile = Files.createTempFile(root, PARTIAL_PREFIX, null);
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
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (NoSuchFileException e) {
      checkLocation();
      throw e;
    }
  }

  @Override
  public boolean containsObject(String name) throws IOException {
    try {
      // Unlike Files.exists, this reports an I/O error.
      root.getFileSystem().provider().checkAccess(root.resolve(name));
      return true;
    } catch (NoSuchFileException _) {
      checkLocation();
      return false;
    }
  }

  @Override
  public List<String> listObjects(String directory, String afterFileName) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(fileName -> fileName.compareTo(afterFileName) > 0)
          .sorted()
          .map(directory::concat)
          .toList();
    } catch (NoSuchFileException _) {
      checkLocation();
      return List.of();
    }
  }

  @Override
  public void deleteObject(String name) throws IOException {
    if (!Files.deleteIfExists(root.resolve(name))) {
      checkLocation();
    }
  }

  @Override
  public void deletePartialObjects() throws IOException {
    long cutoffMillis = Instant.now().minus(MAX_WRITE_DURATION).toEpochMilli();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(root, PARTIAL_PREFIX + "*.tmp")) {
      for (Path file : files) {
        // This is 0 for a file whose write has ended meanwhile.
        long modifiedMillis = file.toFile().lastModified();
        if (modifiedMillis > 0 && modifiedMillis < cutoffMillis) {
          Files.deleteIfExists(file);
        }
      }
    }
  }
}
