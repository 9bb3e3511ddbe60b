package dev.muro.backup.repository;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.storage.mvcc.KeyVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The backups at one location. Data files are named by their content, so snapshots share them. A
 * manifest is written after its files. Thread-safe. Methods block, and fail with 58030 for an I/O
 * error and XX001 for damage.
 */
public final class BackupRepository implements AutoCloseable {
  private static final String DATA_DIRECTORY = "data/";
  private static final String VERSION_DIRECTORY = "versions/";
  private static final String LOCK_DIRECTORY = "locks/";
  private static final String EXPIRY_LOCK = LOCK_DIRECTORY + "expiry";

  private interface Access<T> {
    T run() throws IOException;
  }

  private final BackupLocation location;
  private final ObjectStore store;
  private final ObjectEnvelope envelope;

  public BackupRepository(BackupLocation location) {
    this.location = location;
    store =
        location.path().startsWith(BackupLocation.S3_PREFIX)
            ? new S3Store(location)
            : new DirectoryStore(Path.of(location.path()));
    envelope = new ObjectEnvelope(location.options().get(BackupLocation.KEY_OPTION));
  }

  /** Stores a part of a snapshot, unless an earlier one has, and returns its name. */
  public String writeSharedObject(Bytes content) {
    String name = DATA_DIRECTORY + envelope.computeDigest(content.unwrap());
    if (!runAccess(() -> store.containsObject(name))) {
      writeObject(name, content);
    }
    return name;
  }

  /** Stores versions up to {@code timestamp}, and returns the object's name. */
  public String writeVersions(Bytes content, long timestamp) {
    String name = formatVersionPrefix(timestamp) + "-" + envelope.computeDigest(content.unwrap());
    writeObject(name, content);
    return name;
  }

  private static String formatVersionPrefix(long timestamp) {
    return VERSION_DIRECTORY + HexFormat.of().toHexDigits(timestamp);
  }

  public String writeFileList(List<DataFile> files) {
    return writeSharedObject(Manifest.FileList.CODEC.encode(new Manifest.FileList(files)));
  }

  public void readVersions(DataFile file, Consumer<KeyVersion> consumer) {
    BytesReader reader = new BytesReader(readObject(file.name()));
    while (reader.hasRemaining()) {
      consumer.accept(DataFile.readVersion(reader));
    }
  }

  /** Fails with XX001 unless this process sees all files of {@code manifest}. */
  public void writeManifest(Manifest manifest) {
    checkPresent(manifest);
    writeObject(manifest.getName().toString(), Manifest.CODEC.encode(manifest));
  }

  /** Fails with XX001 if a file of {@code manifest} is missing. */
  public void checkPresent(Manifest manifest) {
    Set<String> sharedNames =
        manifest.afterTimestamp() == 0 ? new HashSet<>(listObjects(DATA_DIRECTORY)) : Set.of();
    for (DataFile file : listFiles(manifest)) {
      if (!sharedNames.contains(file.name())
          && !runAccess(() -> store.containsObject(file.name()))) {
        throw createMissingError(file.name());
      }
    }
  }

  public Manifest readManifest(ManifestName name) {
    return Manifest.CODEC.decode(readObject(name.toString()));
  }

  public List<DataFile> listFiles(Manifest manifest) {
    List<DataFile> files = new ArrayList<>(manifest.files());
    manifest
        .fileLists()
        .forEach(name -> files.addAll(Manifest.FileList.CODEC.decode(readObject(name)).files()));
    return files;
  }

  /** Returns the complete snapshots, oldest first. */
  public List<ManifestName> listSnapshots() {
    return listManifests(ManifestName.SNAPSHOT_DIRECTORY);
  }

  /** Returns each snapshot with the changes that continue it, oldest first. */
  public List<RestoreChain> listChains() {
    List<ManifestName> changes = listManifests(ManifestName.CHANGE_DIRECTORY);
    return listSnapshots().stream()
        .map(snapshot -> RestoreChain.follow(snapshot, changes))
        .toList();
  }

  /** Reads every file of {@link #listChains}, and returns their number. */
  public int verifyFiles() {
    List<DataFile> files =
        listChains().stream()
            .flatMap(chain -> Stream.concat(Stream.of(chain.snapshot()), chain.changes().stream()))
            .distinct()
            .flatMap(name -> listFiles(readManifest(name)).stream())
            .distinct()
            .toList();
    files.forEach(file -> readVersions(file, _ -> {}));
    return files.size();
  }

  private List<ManifestName> listManifests(String directory) {
    return listObjects(directory).stream()
        .flatMap(name -> ManifestName.parseName(name).stream())
        .toList();
  }

  /**
   * Keeps {@link #expireBackups} from deleting the files that a snapshot is about to share, until
   * {@link #releaseLock}. Fails with 55006 during an expiry, and with 28P01 if earlier snapshots
   * have another key.
   */
  public void acquireLock(String ownerName) {
    listSnapshots().stream().findFirst().ifPresent(this::readManifest);
    writeObject(LOCK_DIRECTORY + ownerName, Bytes.EMPTY);
    if (runAccess(() -> store.containsObject(EXPIRY_LOCK))) {
      throw new MuroException(
          SqlState.OBJECT_IN_USE, "an expiry of " + location + " is running, or must be run again");
    }
  }

  public void releaseLock(String ownerName) {
    deleteObject(LOCK_DIRECTORY + ownerName);
  }

  /**
   * Deletes what no restore to {@code timestamp} or later needs, and returns the number of deleted
   * snapshots.
   */
  public int expireBackups(long timestamp) {
    writeObject(EXPIRY_LOCK, Bytes.EMPTY);
    try {
      for (String lock : listObjects(LOCK_DIRECTORY)) {
        if (!lock.equals(EXPIRY_LOCK)) {
          throw new MuroException(
              SqlState.OBJECT_IN_USE,
              "a snapshot is being written; if its job is gone, delete " + lock);
        }
      }
      List<ManifestName> snapshots = listSnapshots();
      int expiredCount =
          (int)
              Math.max(
                  0,
                  snapshots.stream().filter(snapshot -> snapshot.timestamp() <= timestamp).count()
                      - 1);
      if (!snapshots.isEmpty()) {
        deleteExcept(snapshots.subList(expiredCount, snapshots.size()));
      }
      return expiredCount;
    } finally {
      deleteObject(EXPIRY_LOCK);
    }
  }

  private void deleteExcept(List<ManifestName> retained) {
    Set<String> usedNames = new HashSet<>();
    for (ManifestName name : retained) {
      Manifest manifest = readManifest(name);
      checkPresent(manifest);
      usedNames.addAll(manifest.fileLists());
      listFiles(manifest).forEach(file -> usedNames.add(file.name()));
    }
    long oldestTimestamp = retained.getFirst().timestamp();
    Stream.concat(listSnapshots().stream(), listManifests(ManifestName.CHANGE_DIRECTORY).stream())
        .filter(name -> name.timestamp() < oldestTimestamp)
        .forEach(name -> deleteObject(name.toString()));
    listObjects(VERSION_DIRECTORY).stream()
        .filter(name -> name.compareTo(formatVersionPrefix(oldestTimestamp)) < 0)
        .forEach(this::deleteObject);
    listObjects(DATA_DIRECTORY).stream()
        .filter(name -> name.matches(".*/[0-9a-f]{64}") && !usedNames.contains(name))
        .forEach(this::deleteObject);
  }

  private void writeObject(String name, Bytes content) {
    var _ =
        runAccess(
            () -> {
              store.writeObject(name, envelope.encodeObject(name, content.unwrap()));
              return true;
            });
  }

  private Bytes readObject(String name) {
    return runAccess(
        () -> {
          try {
            return Bytes.wrap(envelope.decodeObject(name, store.readObject(name)));
          } catch (NoSuchFileException _) {
            throw createMissingError(name);
          }
        });
  }

  private List<String> listObjects(String directory) {
    return runAccess(() -> store.listObjects(directory));
  }

  private void deleteObject(String name) {
    var _ =
        runAccess(
            () -> {
              store.deleteObject(name);
              return true;
            });
  }

  private MuroException createMissingError(String name) {
    return new MuroException(
        SqlState.DATA_CORRUPTED,
        "backup object %s is missing in %s, which must be the same storage for all nodes"
            .formatted(name, location));
  }

  private <T> T runAccess(Access<T> access) {
    try {
      return access.run();
    } catch (IOException | UncheckedIOException e) {
      throw new MuroException(
          SqlState.IO_ERROR, "cannot use the backup location " + location + ": " + e, e);
    }
  }

  @Override
  public void close() {
    store.close();
  }
}
