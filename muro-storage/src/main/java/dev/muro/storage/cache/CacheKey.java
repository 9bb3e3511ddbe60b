package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.PrefixHashes;

/** Names a cached point read or scan by its {@code kind} and the first {@code length} bytes. */
record CacheKey(int kind, Bytes bytes, int length, long hash) {

  static CacheKey of(int kind, Bytes bytes, int length) {
    return new CacheKey(
        kind,
        bytes,
        length,
        PrefixHashes.computeHash((byte) (kind & Byte.MAX_VALUE), bytes.unwrap(), 0, length));
  }
}
