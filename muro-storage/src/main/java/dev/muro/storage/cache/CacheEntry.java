package dev.muro.storage.cache;

import dev.muro.common.Bytes;

/** The result of a point read or a prefix scan, as a {@link RowCache} stores it. */
public record CacheEntry(int kind, Bytes key, Bytes value) {}
