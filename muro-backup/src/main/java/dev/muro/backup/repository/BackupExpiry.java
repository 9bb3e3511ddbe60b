package dev.muro.backup.repository;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One run of {@link BackupRepository#expireBackups}. It may pause or end at any point, beside any
 * other command:
 *
 * <ul>
 *   <li>It deletes only shared objects that it has listed before it wrote its marker.
 *   <li>A snapshot that began before the marker is either complete, and then keeps its objects, or
 *       has a lock, which ends the expiry.
 *   <li>A later snapshot derives its objects' names from the marker, so it shares none of those.
 *   <li>{@link ExpiryHorizons} hide the expired manifests before the first deletion.
 * </ul>
 */
record BackupExpiry(BackupRepository repository, LocationObjects objects) {
  static final String DIRECTORY = "expiry/";
  private static final String MARKER_PREFIX = DIRECTORY + "running-";

  /** Excludes the snapshots of protocol version 8, which ignore the markers. */
  static final String EXCLUSIVE_LOCK = SnapshotLock.DIRECTORY + "expiry";

  /** Returns the markers of the expiries that are running, or were killed. */
  static List<String> listMarkers(LocationObjects objects) {
    return objects.listObjects(DIRECTORY).stream()
        .filter(name -> name.startsWith(MARKER_PREFIX))
        .toList();
  }

  int expireBackups(long timestamp, Set<Long> retiredClusterIds) {
    List<String> sharedNames = objects.listObjects(BackupRepository.DATA_DIRECTORY);
    String marker = MARKER_PREFIX + UUID.randomUUID();
    objects.writeMarker(marker);
    try {
      objects.writeMarker(EXCLUSIVE_LOCK);
      List<SnapshotLock> locks = repository.listLocks();
      BackupIndex index = repository.readIndex();
      checkLocks(locks, index);
      ExpiryHorizons horizons = chooseHorizons(index, timestamp, retiredClusterIds);
      Set<String> usedNames = collectUsedNames(index, horizons);
      horizons.horizons().forEach(horizon -> objects.writeMarker(horizon.formatName(DIRECTORY)));
      deleteExpiredObjects();
      sharedNames.stream()
          .filter(name -> BackupRepository.isSharedName(name) && !usedNames.contains(name))
          .forEach(objects::deleteObject);
      objects.deletePartialObjects();
      return (int) index.snapshots().stream().filter(horizons::isExpired).count();
    } finally {
      objects.deleteObject(EXCLUSIVE_LOCK);
      objects.deleteObject(marker);
    }
  }

  private void checkLocks(List<SnapshotLock> locks, BackupIndex index) {
    for (SnapshotLock lock : locks) {
      ManifestName snapshot = lock.getSnapshotName();
      if (!index.snapshots().contains(snapshot)) {
        throw new MuroException(
            SqlState.OBJECT_IN_USE,
            "a snapshot is being written; if its job is gone, delete " + lock);
      }
    }
  }

  /** Returns a horizon for each cluster that has something to expire. */
  private ExpiryHorizons chooseHorizons(
      BackupIndex index, long timestamp, Set<Long> retiredClusterIds) {
    for (long clusterId : retiredClusterIds) {
      if (!index.listClusterIds().contains(clusterId)) {
        throw repository.createUnknownClusterError(clusterId);
      }
    }
    if (!retiredClusterIds.isEmpty()
        && index.snapshots().stream()
            .allMatch(snapshot -> retiredClusterIds.contains(snapshot.clusterId()))) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "all snapshots in " + objects.getLocation() + " belong to the retired clusters");
    }
    List<ManifestName> horizons = new ArrayList<>();
    for (long clusterId : index.listClusterIds()) {
      BackupIndex own = index.selectCluster(clusterId);
      long horizon = chooseHorizon(own, timestamp, retiredClusterIds.contains(clusterId));
      if (own.streamNames().anyMatch(name -> name.timestamp() < horizon)) {
        horizons.add(new ManifestName(horizon, 0, clusterId));
      }
    }
    return new ExpiryHorizons(horizons);
  }

  /** Keeps the cluster's newest snapshot up to {@code timestamp}, which must be intact. */
  private long chooseHorizon(BackupIndex own, long timestamp, boolean isRetired) {
    long lastTimestamp = own.streamNames().mapToLong(ManifestName::timestamp).max().orElseThrow();
    if (isRetired && lastTimestamp < timestamp) {
      return lastTimestamp + 1;
    }
    List<ManifestName> earlierSnapshots =
        own.snapshots().stream().filter(snapshot -> snapshot.timestamp() <= timestamp).toList();
    if (earlierSnapshots.isEmpty()) {
      return own.receipts().stream()
          .filter(receipt -> receipt.isSnapshot() && receipt.timestamp() <= timestamp)
          .mapToLong(ManifestName::timestamp)
          .max()
          .orElse(Math.min(timestamp, lastTimestamp + 1));
    }
    if (earlierSnapshots.size() > 1) {
      new BackupVerifier(repository, objects).verifySnapshot(earlierSnapshots.getLast());
    }
    return earlierSnapshots.getLast().timestamp();
  }

  /** Fails if a retained snapshot lacks its manifest or a file list, which name what it needs. */
  private Set<String> collectUsedNames(BackupIndex index, ExpiryHorizons horizons) {
    Set<String> usedNames = new HashSet<>();
    for (ManifestName name :
        Stream.concat(index.snapshots().stream(), index.receipts().stream())
            .filter(each -> each.isSnapshot() && !horizons.isExpired(each))
            .distinct()
            .toList()) {
      repository.runUnlessExpired(
          name,
          () -> {
            Manifest manifest = repository.readManifest(name);
            usedNames.addAll(manifest.fileLists());
            repository.listFiles(manifest).forEach(file -> usedNames.add(file.name()));
          });
    }
    return usedNames;
  }

  /**
   * Also completes earlier expiries. The name of a file of versions has no cluster, so one without
   * a manifest may belong to an unfinished round until all clusters' oldest snapshots are later.
   */
  private void deleteExpiredObjects() {
    List<String> versionNames = objects.listObjects(BackupRepository.VERSION_DIRECTORY);
    List<ManifestName> changes = objects.listManifests(ManifestName.CHANGE_DIRECTORY);
    List<ManifestName> snapshots = objects.listManifests(ManifestName.SNAPSHOT_DIRECTORY);
    ExpiryHorizons horizons = ExpiryHorizons.readHorizons(objects);
    Set<String> expiredPrefixes =
        collectVersionPrefixes(changes.stream().filter(horizons::isExpired));
    expiredPrefixes.removeAll(
        collectVersionPrefixes(changes.stream().filter(name -> !horizons.isExpired(name))));
    String oldestPrefix =
        BackupRepository.formatVersionPrefix(
            Stream.concat(snapshots.stream(), changes.stream())
                .mapToLong(
                    name -> Math.max(name.timestamp(), horizons.getHorizon(name.clusterId())))
                .min()
                .orElse(0));
    for (String name : versionNames) {
      if (BackupRepository.isVersionName(name)
          && (name.compareTo(oldestPrefix) < 0
              || expiredPrefixes.contains(name.substring(0, oldestPrefix.length())))) {
        objects.deleteObject(name);
      }
    }
    deleteExpiredNames(ManifestName.RECEIPT_DIRECTORY, horizons);
    deleteExpiredNames(ManifestName.SNAPSHOT_DIRECTORY, horizons);
    changes.stream()
        .filter(horizons::isExpired)
        .forEach(name -> objects.deleteObject(name.toString()));
    deleteExpiredNames(DIRECTORY, horizons);
  }

  private static Set<String> collectVersionPrefixes(Stream<ManifestName> changes) {
    return changes
        .map(name -> BackupRepository.formatVersionPrefix(name.timestamp()))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void deleteExpiredNames(String directory, ExpiryHorizons horizons) {
    objects.listManifests(directory).stream()
        .filter(horizons::isExpired)
        .forEach(name -> objects.deleteObject(name.formatName(directory)));
  }
}
