package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes what a {@link RowCache} would retain of its reads to a listener. */
public final class RecordingReader implements StoreReader {

  private final StoreReader source;
  private final Consumer<CacheEntry> listener;

  public RecordingReader(StoreReader source, Consumer<CacheEntry> listener) {
    this.source = source;
    this.listener = listener;
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    Bytes value = source.get(key);
    recordEntry(RowCache.POINT_KIND, key, value == null ? Bytes.EMPTY : value);
    return value;
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    if (!RowCache.isCacheable(range)) {
      return source.openIterator(range, direction);
    }
    Bytes prefix = range.start();
    return new ReplayingIterator(
        source,
        range,
        direction,
        CachedScan.UNKNOWN,
        scan ->
            recordEntry(
                RowCache.getKind(direction), prefix, Bytes.wrap(scan.encode(prefix.length()))));
  }

  @Override
  public @Nullable Tail readTail(TailShape shape, Bytes prefix) {
    Tail tail = source.readTail(shape, prefix);
    if (tail != null) {
      listener.accept(
          new CacheEntry(
              RowCache.POINT_KIND, shape.encodeParentKey(prefix), tail.encoded(), shape));
    }
    return tail;
  }

  private void recordEntry(int kind, Bytes key, Bytes value) {
    CacheEntry entry = new CacheEntry(kind, key, value, null);
    if (entry.isCacheable()) {
      listener.accept(entry);
    }
  }
}
