package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Caches point reads and short prefix scans of the newest versions. Writes update the cached
 * results instead of dropping them, because the rows that tellers read most are also written most.
 *
 * <p>Thread-safe, provided that no two threads write one key at once. The store is read outside the
 * lock, so a result is cached only if no write was reported meanwhile.
 */
public final class RowCache implements StoreReader, AutoCloseable {
  private static final byte POINT_KIND = 0;

  /** A stored version is never empty, so this value marks an absent key. */
  private static final byte[] ABSENT = {};

  private static final List<Direction> DIRECTIONS = List.of(Direction.values());

  /** The section byte and the key space, which every cached prefix exceeds. */
  private static final int KEY_SPACE_END = 5;

  private static final int LENGTH_MASK_COUNT = 256;
  private static final Span CACHED_SECTION =
      Span.ofPrefix(Bytes.of(StoreKeys.NEWEST_VERSION_SECTION));

  private final StoreReader store;
  private final RingTable table;

  /**
   * By direction and the low byte of the key space, a bit for each length that a cached prefix has
   * had. A write looks up only these prefixes of its key.
   */
  private final long[][] prefixLengthMasks = new long[DIRECTIONS.size()][LENGTH_MASK_COUNT];

  private long writeCount;

  /** Creates a cache of {@code store} that grows to {@code maxBytes} of native memory. */
  public RowCache(StoreReader store, long maxBytes) {
    this.store = store;
    this.table = new RingTable(maxBytes);
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    if (!isCacheable(key)) {
      return store.get(key);
    }
    long writeCountAtMiss;
    synchronized (this) {
      byte[] cached = table.get(POINT_KIND, key.unwrap(), key.length());
      if (cached != null) {
        return cached.length == 0 ? null : Bytes.wrap(cached);
      }
      writeCountAtMiss = writeCount;
    }
    Bytes value = store.get(key);
    synchronized (this) {
      if (writeCount == writeCountAtMiss) {
        putPoint(key, value);
      }
    }
    return value;
  }

  /** Unlike the store's, this iterator may see writes that follow its opening. */
  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    Bytes prefix = range.start();
    if (!isCacheable(prefix)
        || prefix.length() >= Long.SIZE
        || !range.end().equals(prefix.prefixEnd())) {
      return store.openIterator(range, direction);
    }
    byte[] encoded;
    long writeCountAtOpen;
    synchronized (this) {
      encoded = table.get(getKind(direction), prefix.unwrap(), prefix.length());
      writeCountAtOpen = writeCount;
    }
    return new ReplayingIterator(
        store,
        range,
        direction,
        encoded == null
            ? CachedScan.UNKNOWN
            : CachedScan.decode(encoded, prefix.unwrap(), prefix.length()),
        scan -> addScan(prefix, direction, scan, writeCountAtOpen));
  }

  /** Updates the cache after {@code batch} was written to the store. */
  public synchronized void recordWrite(WriteBatch batch) {
    writeCount++;
    for (Span range : batch.getDeletedRanges()) {
      if (range.overlaps(CACHED_SECTION)) {
        table.clear();
      }
    }
    for (Map.Entry<Bytes, @Nullable Bytes> write : batch.getPointWrites().entrySet()) {
      Bytes key = write.getKey();
      if (isCacheable(key)) {
        if (table.contains(POINT_KIND, key.unwrap(), key.length())) {
          putPoint(key, write.getValue());
        }
        for (Direction direction : DIRECTIONS) {
          updateScans(direction, key, write.getValue());
        }
      }
    }
  }

  /** Empties the cache after the store was changed by anything but a batch. */
  public synchronized void clear() {
    writeCount++;
    table.clear();
  }

  @Override
  public synchronized void close() {
    writeCount++;
    table.close();
  }

  private void putPoint(Bytes key, @Nullable Bytes value) {
    table.put(POINT_KIND, key.unwrap(), key.length(), value == null ? ABSENT : value.unwrap());
  }

  private synchronized void addScan(
      Bytes prefix, Direction direction, CachedScan scan, long writeCountAtOpen) {
    if (writeCount == writeCountAtOpen) {
      prefixLengthMasks[direction.ordinal()][getMaskIndex(prefix)] |= 1L << prefix.length();
      table.put(getKind(direction), prefix.unwrap(), prefix.length(), scan.encode(prefix.length()));
    }
  }

  private void updateScans(Direction direction, Bytes key, @Nullable Bytes value) {
    long lengths = prefixLengthMasks[direction.ordinal()][getMaskIndex(key)];
    for (; lengths != 0; lengths &= lengths - 1) {
      int length = Long.numberOfTrailingZeros(lengths);
      byte[] encoded =
          length > key.length() ? null : table.get(getKind(direction), key.unwrap(), length);
      if (encoded != null) {
        CachedScan scan = CachedScan.decode(encoded, key.unwrap(), length);
        if (scan.applyWrite(direction, key, value)) {
          table.put(getKind(direction), key.unwrap(), length, scan.encode(length));
        }
      }
    }
  }

  private static boolean isCacheable(Bytes key) {
    return key.length() > KEY_SPACE_END && key.get(0) == StoreKeys.NEWEST_VERSION_SECTION;
  }

  private static int getMaskIndex(Bytes key) {
    return key.get(KEY_SPACE_END - 1) & 0xFF;
  }

  private static byte getKind(Direction direction) {
    return (byte) (POINT_KIND + 1 + direction.ordinal());
  }
}
