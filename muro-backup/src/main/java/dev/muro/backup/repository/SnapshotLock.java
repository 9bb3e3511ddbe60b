package dev.muro.backup.repository;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps an expiry from starting while a job writes the snapshot at {@code timestamp}. A job's next
 * snapshot has another lock, which its former owner therefore cannot release.
 *
 * @param timestamp 0 in the locks of protocol version 8
 */
public record SnapshotLock(long clusterId, long jobId, long timestamp) {
  static final String DIRECTORY = "locks/";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(DIRECTORY + "(\\p{XDigit}{16})-(\\d{1,18})(?:-(\\p{XDigit}{16}))?");

  static Optional<SnapshotLock> parseName(String name) {
    Matcher parts = NAME_PATTERN.matcher(name);
    return parts.matches()
        ? Optional.of(
            new SnapshotLock(
                HexFormat.fromHexDigitsToLong(parts.group(1)),
                Long.parseLong(parts.group(2)),
                parts.group(3) == null ? 0 : HexFormat.fromHexDigitsToLong(parts.group(3))))
        : Optional.empty();
  }

  public ManifestName getSnapshotName() {
    return new ManifestName(timestamp, 0, clusterId);
  }

  @Override
  public String toString() {
    return "%s%016x-%d".formatted(DIRECTORY, clusterId, jobId)
        + (timestamp == 0 ? "" : "-%016x".formatted(timestamp));
  }
}
