package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.PrefixHashes;

/** Names a cached point read or scan by its {@code kind} and the first {@code length} bytes. */
record CacheKey(int kind, Bytes bytes, int length, long hash) {

  static CacheKey of(int kind, Bytes bytes, int length) {
    return new CacheKey(
        kind, bytes, length, computeHash(kind, bytes, Math.min(1, length - 1), length));
  }

  /** Store keys start at 1, after the section byte, so a user key has the same hash from 0. */
  static long computeHash(int kind, Bytes bytes, int start, int end) {
    return PrefixHashes.computeHash((byte) (kind & Byte.MAX_VALUE), bytes.unwrap(), start, end);
  }
}
