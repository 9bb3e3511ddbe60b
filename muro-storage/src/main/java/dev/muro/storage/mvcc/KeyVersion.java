package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One write of {@code key}. A null {@code value} is a deletion. */
public record KeyVersion(Bytes key, long timestamp, @Nullable Bytes value) {
  /**
   * Returns the versions of {@code key} above {@code afterTimestamp}, newest first. The collection
   * threshold must not exceed that timestamp.
   */
  public static List<KeyVersion> listVersions(StoreReader reader, Bytes key, long afterTimestamp) {
    return listVersions(reader, key, afterTimestamp, Mvcc.MAX_TIMESTAMP);
  }

  /** As above, without the versions above {@code timestamp}. */
  public static List<KeyVersion> listVersions(
      StoreReader reader, Bytes key, long afterTimestamp, long timestamp) {
    List<KeyVersion> versions = listVisibleVersions(reader, key, afterTimestamp + 1, timestamp);
    versions.removeIf(version -> version.timestamp <= afterTimestamp);
    return versions;
  }

  /**
   * Returns the versions of {@code key} that a read at some timestamp from {@code lowestTimestamp}
   * to {@code highestTimestamp} sees, newest first.
   */
  public static List<KeyVersion> listVisibleVersions(
      StoreReader reader, Bytes key, long lowestTimestamp, long highestTimestamp) {
    List<KeyVersion> versions = new ArrayList<>(2);
    Bytes newest = reader.get(VersionCodec.encodeNewestKey(key));
    if (newest == null) {
      return versions;
    }
    long nextTimestamp =
        addVersions(
            key,
            newest,
            VersionChain.getOldestTimestamp(newest),
            lowestTimestamp,
            highestTimestamp,
            versions);
    if (nextTimestamp >= lowestTimestamp && nextTimestamp > 0) {
      try (StoreIterator history =
          reader.openIterator(
              VersionCodec.getHistoryRange(key, nextTimestamp), Direction.FORWARD)) {
        while (nextTimestamp >= lowestTimestamp && history.next()) {
          nextTimestamp =
              addVersions(
                  key,
                  history.getValue(),
                  VersionCodec.decodeHistoryTimestamp(history.getKey()),
                  lowestTimestamp,
                  nextTimestamp,
                  versions);
        }
      }
    }
    return versions;
  }

  /**
   * Returns whether each key of {@code span} with a version above {@code afterTimestamp} passes
   * {@code test}.
   */
  public static boolean allChangedKeysMatch(
      StoreReader reader, Span span, long afterTimestamp, Predicate<Bytes> test) {
    try (StoreIterator entries =
        reader.openIterator(VersionCodec.getNewestRange(span), Direction.FORWARD)) {
      while (entries.next()) {
        Bytes stored = entries.getValue();
        long newestTimestamp =
            Math.max(
                VersionChain.getOldestTimestamp(stored),
                VersionChain.findVersionTimestamp(stored, Mvcc.MAX_TIMESTAMP));
        if (newestTimestamp > afterTimestamp
            && !test.test(VersionCodec.decodeNewestKey(entries.getKey()))) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Adds the versions in {@code stored} that are visible from {@code lowestTimestamp} to {@code
   * highestTimestamp}, and returns a timestamp just below them.
   */
  private static long addVersions(
      Bytes key,
      Bytes stored,
      long oldestTimestamp,
      long lowestTimestamp,
      long highestTimestamp,
      List<KeyVersion> versions) {
    long readTimestamp = highestTimestamp;
    while (readTimestamp >= Math.max(oldestTimestamp, lowestTimestamp)) {
      long writeTimestamp =
          Math.max(oldestTimestamp, VersionChain.findVersionTimestamp(stored, readTimestamp));
      versions.add(
          new KeyVersion(key, writeTimestamp, VersionChain.decodeValue(stored, readTimestamp)));
      readTimestamp = writeTimestamp - 1;
    }
    return readTimestamp;
  }
}
