package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The cache entries of consecutive keys. One pass reads them for a tenth of the cost of their
 * misses.
 *
 * @param remainder the store keys that were not read, or null
 */
public record CacheChunk(List<CacheEntry> entries, @Nullable Span remainder) {

  /** Reads the point entries of about the first {@code maxBytes} of {@code range}. */
  public static CacheChunk readRows(StoreReader store, Span range, int maxBytes) {
    List<CacheEntry> entries = new ArrayList<>();
    long byteCount = 0;
    try (StoreIterator iterator = store.openIterator(range, Direction.FORWARD)) {
      while (iterator.next()) {
        Bytes key = iterator.getKey();
        if (byteCount >= maxBytes) {
          return new CacheChunk(entries, new Span(key, range.end()));
        }
        entries.add(new CacheEntry(RowCache.POINT_KIND, key, iterator.getValue()));
        byteCount += entries.getLast().getSizeBytes();
      }
    }
    return new CacheChunk(entries, null);
  }

  /**
   * Like {@link #readRows}, for the first {@code maxEntryCount} entries of a scan of each prefix
   * that {@code prefixFinder} returns for a key.
   */
  public static CacheChunk readScans(
      StoreReader store,
      Span range,
      int maxBytes,
      Direction direction,
      int maxEntryCount,
      UnaryOperator<Bytes> prefixFinder) {
    List<CacheEntry> entries = new ArrayList<>();
    long byteCount = 0;
    try (StoreIterator iterator = store.openIterator(range, Direction.FORWARD)) {
      Span unread = range;
      Bytes key = iterator.next() ? iterator.getKey() : null;
      while (key != null && byteCount < maxBytes) {
        Bytes prefix = prefixFinder.apply(key);
        // Otherwise the prefix may have keys that this pass does not see with it.
        boolean isCacheable = unread.contains(Span.ofPrefix(prefix));
        ArrayDeque<CachedScan.Entry> scanned = new ArrayDeque<>();
        long keyCount = 0;
        Bytes lastKey = key;
        for (;
            key != null && key.startsWith(prefix);
            key = iterator.next() ? iterator.getKey() : null) {
          CachedScan.Entry entry = new CachedScan.Entry(key, iterator.getValue());
          if (direction == Direction.FORWARD) {
            scanned.addLast(entry);
          } else {
            scanned.addFirst(entry);
          }
          isCacheable &= entry.value().length() <= RingTable.MAX_ENTRY_BYTES;
          if (++keyCount > maxEntryCount) {
            scanned.removeLast();
          }
          if (!isCacheable) {
            scanned.clear();
          }
          byteCount += key.length() + entry.value().length();
          lastKey = key;
        }
        unread = new Span(lastKey.successor(), range.end());
        if (isCacheable) {
          CachedScan scan = new CachedScan(List.copyOf(scanned), keyCount <= maxEntryCount);
          entries.add(
              new CacheEntry(
                  RowCache.getKind(direction), prefix, Bytes.wrap(scan.encode(prefix.length()))));
        }
      }
      return new CacheChunk(entries, key == null ? null : unread);
    }
  }
}
