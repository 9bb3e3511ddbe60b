/**
 * Owns column segments: immutable, checksummed files that hold the entries of a key range below
 * RocksDB. See journal/column-segments.md.
 */
@NullMarked
package dev.muro.storage.segment;

import org.jspecify.annotations.NullMarked;
