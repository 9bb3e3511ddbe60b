package dev.muro.backup.repository;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The objects of a location, without their envelopes. Thread-safe. Methods block, and fail with
 * 58030 for an I/O error and XX001 for damage.
 */
final class LocationObjects implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** For the directories that can have millions of objects. */
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

  private interface Access<T> {
    T run() throws IOException;
  }

  private interface Change {
    void run() throws IOException;
  }

  private final BackupLocation location;
  private final AccessRunner runner;
  private final ObjectStore store;
  private final ObjectEnvelope envelope;

  LocationObjects(BackupLocation location, AccessRunner runner) {
    this.location = location;
    this.runner = runner;
    store =
        location.path().startsWith(BackupLocation.S3_PREFIX)
            ? new S3Store(location)
            : new DirectoryStore(Path.of(location.path()));
    envelope = new ObjectEnvelope(location.options().get(BackupLocation.KEY_OPTION));
  }

  BackupLocation getLocation() {
    return location;
  }

  String computeDigest(Bytes content) {
    return envelope.computeDigest(content.unwrap());
  }

  void createLocation() {
    runChange(store::createLocation);
  }

  void writeObject(String name, Bytes content) {
    writeObject(name, content, ObjectEnvelope.FORMAT);
  }

  void writeSegment(String name, Bytes content) {
    writeObject(name, content, ObjectEnvelope.SEGMENT_FORMAT);
  }

  private void writeObject(String name, Bytes content, byte format) {
    runChange(() -> store.writeObject(name, envelope.encodeObject(name, content.unwrap(), format)));
  }

  /** Stores an object without an envelope, which needs no block of a full file system. */
  void writeMarker(String name) {
    runChange(() -> store.writeObject(name, new byte[0]));
  }

  Bytes readObject(String name) {
    return runAccess(
        TIMEOUT,
        () -> {
          try {
            return Bytes.wrap(envelope.decodeObject(name, store.readObject(name)));
          } catch (NoSuchFileException _) {
            throw createMissingError(name);
          }
        });
  }

  /** Returns whether {@link #readObject} succeeds, and false where it fails with XX001. */
  boolean isIntact(String name) {
    try {
      var _ = readObject(name);
      return true;
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      return false;
    }
  }

  boolean containsObject(String name) {
    return runAccess(TIMEOUT, () -> store.containsObject(name));
  }

  List<String> listObjects(String directory) {
    return listObjects(directory, "");
  }

  List<String> listObjects(String directory, String afterFileName) {
    boolean isLarge =
        List.of(
                BackupRepository.DATA_DIRECTORY,
                BackupRepository.VERSION_DIRECTORY,
                ManifestName.CHANGE_DIRECTORY)
            .contains(directory);
    return runAccess(
        isLarge ? LONG_TIMEOUT : TIMEOUT, () -> store.listObjects(directory, afterFileName));
  }

  List<ManifestName> listManifests(String directory) {
    return listManifests(directory, "");
  }

  List<ManifestName> listManifests(String directory, String afterFileName) {
    return listObjects(directory, afterFileName).stream()
        .flatMap(name -> ManifestName.parseName(name).stream())
        .toList();
  }

  void deleteObject(String name) {
    runChange(() -> store.deleteObject(name));
  }

  void deletePartialObjects() {
    runChange(store::deletePartialObjects);
  }

  MuroException createMissingError(String name) {
    return new MuroException(
        SqlState.DATA_CORRUPTED,
        "backup object %s is missing in %s, which must be the same storage for all nodes"
            .formatted(name, location));
  }

  private void runChange(Change change) {
    var _ =
        runAccess(
            TIMEOUT,
            () -> {
              change.run();
              return true;
            });
  }

  private <T> T runAccess(Duration timeout, Access<T> access) {
    return runner.runAccess(
        location,
        timeout,
        () -> {
          try {
            return access.run();
          } catch (IOException | UncheckedIOException e) {
            throw new MuroException(
                SqlState.IO_ERROR, "cannot use the backup location " + location + ": " + e, e);
          }
        });
  }

  @Override
  public void close() {
    store.close();
  }
}
