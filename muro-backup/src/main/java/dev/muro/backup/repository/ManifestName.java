package dev.muro.backup.repository;

import java.time.Instant;
import java.util.HexFormat;
import java.util.Optional;

/**
 * The name of a {@link Manifest}. It suffices to choose a restore's manifests without reading the
 * others.
 */
public record ManifestName(long timestamp, long afterTimestamp, long clusterId) {
  static final String SNAPSHOT_DIRECTORY = "snapshots/";
  static final String CHANGE_DIRECTORY = "changes/";

  /** Returns empty for a file that another program has put beside the manifests. */
  static Optional<ManifestName> parseName(String name) {
    String[] parts = name.split("[/-]", -1);
    return name.matches("[a-z]+/[0-9a-f]{16}(-[0-9a-f]{16}){2}")
        ? Optional.of(
            new ManifestName(
                HexFormat.fromHexDigitsToLong(parts[1]),
                HexFormat.fromHexDigitsToLong(parts[2]),
                HexFormat.fromHexDigitsToLong(parts[3])))
        : Optional.empty();
  }

  public Instant getTime() {
    return Instant.EPOCH.plusNanos(timestamp);
  }

  @Override
  public String toString() {
    return "%s%016x-%016x-%016x"
        .formatted(
            afterTimestamp == 0 ? SNAPSHOT_DIRECTORY : CHANGE_DIRECTORY,
            timestamp,
            afterTimestamp,
            clusterId);
  }
}
