package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Multi-version reads and writes of user keys. Timestamps are positive.
 *
 * <p>The newest version of a key is stored under the key itself. A write keeps the version that it
 * supersedes there too, as a small patch, or else moves it to a separate history section. So a
 * fresh point read is one lookup that Bloom filters can answer, a scan steps over no old versions,
 * and garbage collection reads only history.
 *
 * <p>On the node loop the reader may be the store itself. On other threads it must be a view.
 */
public final class Mvcc {
  /** The read timestamp that sees the newest version of every key. */
  public static final long MAX_TIMESTAMP = Long.MAX_VALUE;

  private static final GetResult NEVER_WRITTEN = new GetResult(null, 0);

  private Mvcc() {}

  /** Reads {@code key} at {@code timestamp}, inclusive. */
  public static GetResult get(StoreReader reader, Bytes key, long timestamp) {
    Bytes newest = reader.get(VersionCodec.encodeNewestKey(key));
    if (newest == null) {
      return NEVER_WRITTEN;
    }
    return resolveEntry(reader, key, newest, timestamp);
  }

  /** Like {@link #get}, given the {@code newest} entry that {@code reader} has for {@code key}. */
  public static GetResult resolveEntry(
      StoreReader reader, Bytes key, Bytes newest, long timestamp) {
    return new GetResult(
        resolveValue(reader, key, newest, timestamp), VersionCodec.decodeTimestamp(newest));
  }

  /** Returns the newest value in the stored entry {@code versions}, or null after a deletion. */
  public static @Nullable Bytes decodeNewestValue(Bytes versions) {
    return VersionChain.decodeValue(versions, MAX_TIMESTAMP);
  }

  /** Returns whether the newest version in the stored entry {@code versions} is a deletion. */
  public static boolean isDeletion(Bytes versions) {
    return VersionCodec.isTombstone(versions);
  }

  /** Returns when the newest version in the stored entry {@code versions} was written. */
  public static long decodeNewestTimestamp(Bytes versions) {
    return VersionCodec.decodeTimestamp(versions);
  }

  /** Returns true only if the last write of the stored entry {@code versions} changed few bytes. */
  public static boolean isSmallChange(Bytes versions) {
    return VersionChain.isChain(versions);
  }

  /** Returns the indexes of those {@code keys} whose newest version is none or a deletion. */
  public static BitSet findAbsentIndexes(StoreReader reader, List<Bytes> keys) {
    List<@Nullable Bytes> versions =
        reader.getAll(keys.stream().map(VersionCodec::encodeNewestKey).toList());
    BitSet absentIndexes = new BitSet(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      Bytes newest = versions.get(index);
      absentIndexes.set(
          index,
          newest == null || resolveValue(reader, keys.get(index), newest, MAX_TIMESTAMP) == null);
    }
    return absentIndexes;
  }

  /**
   * Reads {@code span} at {@code timestamp}, inclusive. It stops after {@code maxRows} rows or
   * after the key that reaches {@code maxBytes}. Keys that are invisible at {@code timestamp} count
   * toward {@code maxBytes}, so that limit bounds the work. Both limits must be positive.
   */
  public static ScanResult scan(
      StoreReader reader,
      Span span,
      long timestamp,
      Direction direction,
      long maxRows,
      long maxBytes) {
    DeletedRuns.Snapshot runs =
        reader instanceof Store store ? store.getDeletedRuns().takeSnapshot() : null;
    return scan(reader, runs, span, timestamp, direction, maxRows, maxBytes);
  }

  /** As above, and skips {@code runs}, which are of the time of {@code reader}. */
  public static ScanResult scan(
      StoreReader reader,
      DeletedRuns.@Nullable Snapshot runs,
      Span span,
      long timestamp,
      Direction direction,
      long maxRows,
      long maxBytes) {
    List<KeyValue> rows = new ArrayList<>();
    long newestTimestamp = 0;
    long byteCount = 0;
    Span range = VersionCodec.getNewestRange(span);
    Span remainder = null;
    try (HistoryCursor history = new HistoryCursor(reader, span);
        StoreIterator iterator =
            runs == null
                ? reader.openIterator(range, direction)
                : new RunSkippingIterator(reader, runs, range, direction, timestamp)) {
      while (iterator.next()) {
        Bytes key = VersionCodec.decodeNewestKey(iterator.getKey());
        Bytes newest = iterator.getValue();
        newestTimestamp = Math.max(newestTimestamp, VersionCodec.decodeTimestamp(newest));
        Bytes value =
            direction == Direction.FORWARD
                    && reader instanceof StoreView
                    && timestamp > 0
                    && VersionChain.getOldestTimestamp(newest) > timestamp
                ? history.findValue(key, timestamp)
                : resolveValue(reader, key, newest, timestamp);
        if (value != null) {
          rows.add(new KeyValue(key, value));
        }
        byteCount += key.length() + (value == null ? newest.length() : value.length());
        if (rows.size() >= maxRows || byteCount >= maxBytes) {
          remainder = getRemainder(span, key, direction);
          break;
        }
      }
      if (iterator instanceof RunSkippingIterator skipping) {
        newestTimestamp = Math.max(newestTimestamp, skipping.getSkippedTimestamp());
      }
    }
    return new ScanResult(rows, remainder, newestTimestamp);
  }

  /**
   * Writes {@code value} at {@code timestamp}, which may not be below a version of {@code key}. A
   * version with the same timestamp is replaced.
   */
  public static void put(WriteBatch batch, Bytes key, long timestamp, Bytes value) {
    put(batch, key, timestamp, value, 0);
  }

  /** As above, and may drop the versions that no read at or above {@code threshold} sees. */
  public static void put(WriteBatch batch, Bytes key, long timestamp, Bytes value, long threshold) {
    Bytes newestKey = VersionCodec.encodeNewestKey(key);
    writeVersion(batch, newestKey, batch.get(newestKey), timestamp, value, threshold);
  }

  /**
   * Like {@link #put}, without its read. The key must be absent, with no version at or above {@code
   * timestamp}. A tombstone that this replaces already has its history entry.
   */
  public static void insert(WriteBatch batch, Bytes key, long timestamp, Bytes value) {
    batch.put(VersionCodec.encodeNewestKey(key), VersionCodec.encodeVersion(timestamp, value));
  }

  /** As above, for the value that {@code reader} has next, after its length. */
  public static void insert(WriteBatch batch, Bytes key, long timestamp, BytesReader reader) {
    batch.put(VersionCodec.encodeNewestKey(key), VersionCodec.encodeNextValue(timestamp, reader));
  }

  /** Like {@link #put} with what {@code updater} makes of the newest value, if there is one. */
  public static void updateIfPresent(
      WriteBatch batch, Bytes key, long timestamp, UnaryOperator<Bytes> updater, long threshold) {
    Bytes newestKey = VersionCodec.encodeNewestKey(key);
    Bytes previous = batch.get(newestKey);
    Bytes value = previous == null ? null : VersionChain.decodeValue(previous, MAX_TIMESTAMP);
    if (value != null) {
      writeVersion(batch, newestKey, previous, timestamp, updater.apply(value), threshold);
    }
  }

  /** Writes a tombstone at {@code timestamp}, under the same conditions as {@link #put}. */
  public static void delete(WriteBatch batch, Bytes key, long timestamp) {
    Bytes newestKey = VersionCodec.encodeNewestKey(key);
    writeVersion(batch, newestKey, batch.get(newestKey), timestamp, null, 0);
    // Every tombstone also has a history entry, because that is where garbage collection looks.
    batch.putEarly(
        VersionCodec.encodeHistoryKey(key, timestamp), VersionCodec.encodeVersion(timestamp, null));
  }

  /** Deletes all versions of all keys in {@code span}, for readers at every timestamp. */
  public static void clearSpan(WriteBatch batch, Span span) {
    getStoreRanges(span).forEach(batch::deleteRange);
  }

  /**
   * Returns the first key in {@code span} that has a version, which may be a tombstone, or null.
   */
  public static @Nullable Bytes findFirstKey(StoreReader reader, Span span) {
    try (StoreIterator iterator =
        reader.openIterator(VersionCodec.getNewestRange(span), Direction.FORWARD)) {
      return iterator.next() ? VersionCodec.decodeNewestKey(iterator.getKey()) : null;
    }
  }

  /** Returns the ranges of store keys that hold the versions of {@code span}. */
  public static List<Span> getStoreRanges(Span span) {
    return List.of(VersionCodec.getNewestRange(span), VersionCodec.getHistoryRange(span));
  }

  private static void writeVersion(
      WriteBatch batch,
      Bytes newestKey,
      @Nullable Bytes previous,
      long timestamp,
      @Nullable Bytes value,
      long threshold) {
    checkTimestamp(previous, timestamp);
    Bytes chain =
        previous == null || value == null
            ? null
            : VersionChain.tryExtend(previous, timestamp, value, threshold);
    batch.put(newestKey, chain == null ? VersionCodec.encodeVersion(timestamp, value) : chain);
    if (chain == null && previous != null) {
      moveToHistory(batch, VersionCodec.decodeNewestKey(newestKey), previous, timestamp);
    }
  }

  static void checkTimestamp(@Nullable Bytes previous, long timestamp) {
    Invariants.check(
        timestamp >= (previous == null ? 1 : VersionCodec.decodeTimestamp(previous)),
        "timestamp must be positive and not below a stored version");
  }

  /** Keeps the stored entry {@code previous}, which a version at {@code timestamp} supersedes. */
  static void moveToHistory(WriteBatch batch, Bytes key, Bytes previous, long timestamp) {
    long oldestTimestamp = VersionChain.getOldestTimestamp(previous);
    // Readers see no history entry at or above the oldest timestamp of the stored newest entry.
    if (oldestTimestamp < timestamp) {
      batch.putEarly(
          VersionCodec.encodeHistoryKey(key, oldestTimestamp),
          VersionCodec.encodeSuperseded(previous, timestamp));
    }
  }

  static @Nullable Bytes resolveValue(StoreReader reader, Bytes key, Bytes newest, long timestamp) {
    if (VersionChain.getOldestTimestamp(newest) <= timestamp) {
      return VersionChain.decodeValue(newest, timestamp);
    }
    if (timestamp <= 0) {
      return null;
    }
    try (StoreIterator history =
        reader.openIterator(VersionCodec.getHistoryRange(key, timestamp), Direction.FORWARD)) {
      return history.next() ? VersionChain.decodeValue(history.getValue(), timestamp) : null;
    }
  }

  static @Nullable Span getRemainder(Span span, Bytes lastKey, Direction direction) {
    Bytes start = direction == Direction.FORWARD ? lastKey.successor() : span.start();
    Bytes end = direction == Direction.FORWARD ? span.end() : lastKey;
    return start.compareTo(end) < 0 ? new Span(start, end) : null;
  }
}
