package dev.muro.backup.repository;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.segment.SegmentFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The backups at one location. Data files are named by their content, so snapshots share them. A
 * manifest is written after its files. Thread-safe. Methods block, and fail with 58030 for an I/O
 * error and XX001 for damage.
 */
public final class BackupRepository implements AutoCloseable {
  static final String DATA_DIRECTORY = "data/";
  static final String VERSION_DIRECTORY = "versions/";

  private final LocationObjects objects;

  public BackupRepository(BackupLocation location) {
    this(location, AccessRunner.DIRECT);
  }

  public BackupRepository(BackupLocation location, AccessRunner runner) {
    objects = new LocationObjects(location, runner);
  }

  /** Creates the location unless it exists. No other method does. */
  public void createLocation() {
    objects.createLocation();
  }

  /**
   * Stores a part of a snapshot, unless an intact copy exists, and returns its name. The snapshot
   * must have a lock. {@link BackupExpiry} explains the markers.
   */
  public String writeSharedObject(Bytes content) {
    String name = formatSharedName(content);
    if (!hasIntactObject(name)) {
      objects.writeObject(name, content);
    }
    return name;
  }

  /**
   * Like {@link #writeSharedObject} for a segment whose entries are all single values. Its identity
   * names it, so it is read only if the location lacks it.
   */
  public DataFile writeSegment(SegmentFile segment) {
    String name = formatSharedName(Bytes.ofUtf8("segment " + segment.getIdentity()));
    if (!hasIntactObject(name)) {
      objects.writeSegment(name, Bytes.wrap(segment.readContent()));
    }
    Span range = segment.getKeyRange();
    return new DataFile(
        name,
        new Span(
            VersionCodec.decodeNewestKey(range.start()), VersionCodec.decodeNewestKey(range.end())),
        (int) segment.getSizeBytes(),
        /* isSegment= */ true);
  }

  private String formatSharedName(Bytes content) {
    String digest = objects.computeDigest(content);
    for (String marker : BackupExpiry.listMarkers(objects)) {
      digest = objects.computeDigest(Bytes.ofUtf8(digest + marker));
    }
    return DATA_DIRECTORY + digest;
  }

  private boolean hasIntactObject(String name) {
    return objects.containsObject(name) && objects.isIntact(name);
  }

  /** Stores versions up to {@code timestamp}, and returns the object's name. */
  public String writeVersions(Bytes content, long timestamp) {
    String name = formatVersionPrefix(timestamp) + "-" + objects.computeDigest(content);
    objects.writeObject(name, content);
    return name;
  }

  static String formatVersionPrefix(long timestamp) {
    return VERSION_DIRECTORY + HexFormat.of().toHexDigits(timestamp);
  }

  static boolean isSharedName(String name) {
    return name.matches(DATA_DIRECTORY + "[0-9a-f]{64}");
  }

  static boolean isVersionName(String name) {
    return name.matches(VERSION_DIRECTORY + "[0-9a-f]{16}-[0-9a-f]{64}");
  }

  public String writeFileList(List<DataFile> files) {
    return writeSharedObject(Manifest.FileList.CODEC.encode(new Manifest.FileList(files)));
  }

  public void readVersions(DataFile file, Consumer<KeyVersion> consumer) {
    file.readVersions(objects.readObject(file.name()), consumer);
  }

  /** Fails with XX001 unless this process sees all files of {@code manifest}. */
  public void writeManifest(Manifest manifest) {
    checkPresent(manifest);
    objects.writeObject(manifest.getName().toString(), Manifest.CODEC.encode(manifest));
    objects.writeMarker(manifest.getName().formatName(ManifestName.RECEIPT_DIRECTORY));
  }

  /** Deletes the receipt of a manifest of changes, once a later one proves that it has existed. */
  public void deleteReceipt(ManifestName name) {
    if (!name.isSnapshot()) {
      objects.deleteObject(name.formatName(ManifestName.RECEIPT_DIRECTORY));
    }
  }

  /** Fails with XX001 if a file of {@code manifest} is missing. */
  public void checkPresent(Manifest manifest) {
    Set<String> sharedNames =
        manifest.afterTimestamp() == 0
            ? new HashSet<>(objects.listObjects(DATA_DIRECTORY))
            : Set.of();
    for (DataFile file : listFiles(manifest)) {
      if (!sharedNames.contains(file.name())) {
        checkPresent(file);
      }
    }
  }

  public void checkPresent(DataFile file) {
    if (!objects.containsObject(file.name())) {
      throw objects.createMissingError(file.name());
    }
  }

  public boolean containsManifest(ManifestName name) {
    return objects.containsObject(name.toString());
  }

  public Manifest readManifest(ManifestName name) {
    return Manifest.CODEC.decode(objects.readObject(name.toString()));
  }

  public List<DataFile> listFiles(Manifest manifest) {
    List<DataFile> files = new ArrayList<>(manifest.files());
    for (String name : manifest.fileLists()) {
      files.addAll(Manifest.FileList.CODEC.decode(objects.readObject(name)).files());
    }
    return files;
  }

  /** Returns the complete snapshots of all clusters, oldest first. */
  public List<ManifestName> listSnapshots() {
    List<ManifestName> snapshots = objects.listManifests(ManifestName.SNAPSHOT_DIRECTORY);
    ExpiryHorizons horizons = ExpiryHorizons.readHorizons(objects);
    return snapshots.stream().filter(name -> !horizons.isExpired(name)).toList();
  }

  /** Returns the backups of the location's source cluster, or of all clusters if it has none. */
  public BackupIndex readIndex() {
    BackupIndex index = BackupIndex.readIndex(objects);
    Optional<Long> sourceId = objects.getLocation().findSourceClusterId();
    if (sourceId.isPresent() && !index.listClusterIds().contains(sourceId.get())) {
      throw createUnknownClusterError(sourceId.get());
    }
    return sourceId.map(index::selectCluster).orElse(index);
  }

  MuroException createUnknownClusterError(long clusterId) {
    return new MuroException(
        SqlState.INVALID_PARAMETER_VALUE,
        "%s has no backup of cluster %016x".formatted(objects.getLocation(), clusterId));
  }

  /** Returns each snapshot of {@link #readIndex} with the changes that continue it. */
  public List<RestoreChain> listChains() {
    return readIndex().listChains();
  }

  /**
   * Returns the chain of the newest snapshot of {@code clusterId}, without listing older changes.
   * Fails with 58030 if the location has no manifest at all.
   */
  public Optional<RestoreChain> findNewestChain(long clusterId) {
    List<ManifestName> snapshots = listSnapshots();
    if (snapshots.isEmpty()
        && objects.listObjects(ManifestName.RECEIPT_DIRECTORY).isEmpty()
        && objects.listObjects(ManifestName.CHANGE_DIRECTORY).isEmpty()) {
      throw new MuroException(
          SqlState.IO_ERROR, "the backups in " + objects.getLocation() + " have disappeared");
    }
    return snapshots.reversed().stream()
        .filter(snapshot -> snapshot.clusterId() == clusterId)
        .findFirst()
        .map(
            snapshot ->
                RestoreChain.follow(
                    snapshot,
                    objects.listManifests(
                        ManifestName.CHANGE_DIRECTORY,
                        HexFormat.of().toHexDigits(snapshot.timestamp()))));
  }

  /** Runs {@code reader}, and ignores its XX001 if a concurrent expiry has removed {@code name}. */
  public void runUnlessExpired(ManifestName name, Runnable reader) {
    try {
      reader.run();
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED
          || !ExpiryHorizons.readHorizons(objects).isExpired(name)) {
        throw e;
      }
    }
  }

  /**
   * Reads every manifest and file, and returns the number of files. Fails with XX001 if any is
   * damaged or missing.
   */
  public int verifyFiles() {
    return new BackupVerifier(this, objects).verifyLocation();
  }

  public List<String> listForeignObjects() {
    return BackupVerifier.listForeignObjects(objects);
  }

  /**
   * Keeps {@link #expireBackups} from deleting the files that a snapshot is about to share, until
   * {@link #releaseLock}. Fails with 28P01 if other snapshots, complete or not, have another key.
   * Fails with 55006 beside an expiry without a marker.
   */
  public void acquireLock(SnapshotLock lock) {
    checkKey();
    objects.writeObject(lock.toString(), Bytes.EMPTY);
    checkKey();
    if (objects.containsObject(BackupExpiry.EXCLUSIVE_LOCK)
        && BackupExpiry.listMarkers(objects).isEmpty()
        // An expiry that has ended meanwhile has deleted this lock before its marker.
        && objects.containsObject(BackupExpiry.EXCLUSIVE_LOCK)) {
      throw new MuroException(
          SqlState.OBJECT_IN_USE,
          "an expiry of %s is running; if it has ended, delete %s"
              .formatted(objects.getLocation(), BackupExpiry.EXCLUSIVE_LOCK));
    }
  }

  /** The oldest intact snapshot has the location's key. Before the first, the locks have it. */
  private void checkKey() {
    if (!canReadSnapshot()) {
      listLocks().forEach(lock -> objects.isIntact(lock.toString()));
      // A lock that is gone may have become a snapshot.
      var _ = canReadSnapshot();
    }
  }

  private boolean canReadSnapshot() {
    return listSnapshots().stream().anyMatch(snapshot -> objects.isIntact(snapshot.toString()));
  }

  public List<SnapshotLock> listLocks() {
    return objects.listObjects(SnapshotLock.DIRECTORY).stream()
        .flatMap(name -> SnapshotLock.parseName(name).stream())
        .toList();
  }

  public void releaseLock(SnapshotLock lock) {
    objects.deleteObject(lock.toString());
  }

  /**
   * Deletes what no restore of any cluster to {@code timestamp} or later needs, and returns the
   * number of deleted snapshots. Each cluster keeps its newest snapshot, unless it is among {@code
   * retiredClusterIds}. Fails with 55006 while a snapshot is being written.
   */
  public int expireBackups(long timestamp, Set<Long> retiredClusterIds) {
    return new BackupExpiry(this, objects).expireBackups(timestamp, retiredClusterIds);
  }

  @Override
  public void close() {
    objects.close();
  }
}
