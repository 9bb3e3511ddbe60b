package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One write of {@code key}. A null {@code value} is a deletion. */
public record KeyVersion(Bytes key, long timestamp, @Nullable Bytes value) {
  /**
   * Returns the versions of {@code key} above {@code afterTimestamp}, newest first. The collection
   * threshold must not exceed that timestamp.
   */
  public static List<KeyVersion> listVersions(StoreReader reader, Bytes key, long afterTimestamp) {
    List<KeyVersion> versions = new ArrayList<>(1);
    Bytes newest = reader.get(VersionCodec.encodeNewestKey(key));
    long nextTimestamp =
        newest == null
            ? 0
            : addVersions(
                key, newest, VersionChain.getOldestTimestamp(newest), Mvcc.MAX_TIMESTAMP, versions);
    if (nextTimestamp > afterTimestamp) {
      try (StoreIterator history =
          reader.openIterator(
              VersionCodec.getHistoryRange(key, nextTimestamp), Direction.FORWARD)) {
        while (nextTimestamp > afterTimestamp && history.next()) {
          nextTimestamp =
              addVersions(
                  key,
                  history.getValue(),
                  VersionCodec.decodeHistoryTimestamp(history.getKey()),
                  nextTimestamp,
                  versions);
        }
      }
    }
    versions.removeIf(version -> version.timestamp <= afterTimestamp);
    return versions;
  }

  /**
   * Adds the versions in {@code stored} up to {@code highestTimestamp}, and returns a timestamp
   * just below them.
   */
  private static long addVersions(
      Bytes key,
      Bytes stored,
      long oldestTimestamp,
      long highestTimestamp,
      List<KeyVersion> versions) {
    long readTimestamp = highestTimestamp;
    while (readTimestamp >= oldestTimestamp) {
      long writeTimestamp =
          Math.max(oldestTimestamp, VersionChain.findVersionTimestamp(stored, readTimestamp));
      versions.add(
          new KeyVersion(key, writeTimestamp, VersionChain.decodeValue(stored, readTimestamp)));
      readTimestamp = writeTimestamp - 1;
    }
    return readTimestamp;
  }
}
