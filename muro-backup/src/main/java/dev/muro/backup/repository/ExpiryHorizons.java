package dev.muro.backup.repository;

import java.util.List;

/**
 * By cluster, the timestamp below which its manifests are expired, even if they still exist or are
 * written later. Each is an empty object that is named like a snapshot.
 */
record ExpiryHorizons(List<ManifestName> horizons) {
  static ExpiryHorizons readHorizons(LocationObjects objects) {
    return new ExpiryHorizons(objects.listManifests(BackupExpiry.DIRECTORY));
  }

  long getHorizon(long clusterId) {
    return horizons.stream()
        .filter(horizon -> horizon.clusterId() == clusterId)
        .mapToLong(ManifestName::timestamp)
        .max()
        .orElse(0);
  }

  boolean isExpired(ManifestName name) {
    return name.timestamp() < getHorizon(name.clusterId());
  }
}
