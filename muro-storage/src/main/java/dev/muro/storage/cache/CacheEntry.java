package dev.muro.storage.cache;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import org.jspecify.annotations.Nullable;

/**
 * The result of a point read or a prefix scan, as a {@link RowCache} stores it.
 *
 * @param tailShape set if {@code value} is an encoded {@link Tail} instead
 */
public record CacheEntry(
    int kind, Bytes key, Bytes value, @AddedField @Nullable TailShape tailShape) {

  public int getSizeBytes() {
    return key.length() + value.length();
  }

  /** Returns whether a cache would retain this entry and keep it up to date. */
  public boolean isCacheable() {
    return getSizeBytes() <= RingTable.MAX_ENTRY_BYTES
        && (kind == RowCache.POINT_KIND
            ? RowCache.isCacheable(key)
            : RowCache.isCacheable(Span.ofPrefix(key)));
  }
}
