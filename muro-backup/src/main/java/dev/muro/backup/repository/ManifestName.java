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

  /** Has an empty object for each snapshot and for an archive's last manifest, to prove a loss. */
  static final String RECEIPT_DIRECTORY = "receipts/";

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

  boolean isSnapshot() {
    return afterTimestamp == 0;
  }

  String formatName(String directory) {
    return "%s%016x-%016x-%016x".formatted(directory, timestamp, afterTimestamp, clusterId);
  }

  @Override
  public String toString() {
    return formatName(isSnapshot() ? SNAPSHOT_DIRECTORY : CHANGE_DIRECTORY);
  }
}
