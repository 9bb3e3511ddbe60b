/** Owns the cache of the newest versions of hot rows, which lies in front of RocksDB. */
@NullMarked
package dev.muro.storage.cache;

import org.jspecify.annotations.NullMarked;
