package dev.muro.allocator.workload;

import dev.muro.common.Bytes;

/**
 * One key that a sampled operation touched.
 *
 * @param key the storage key; for a scan, its start
 * @param round accesses of one operation with the same round and group travel in one request
 * @param byteCount this key's share of the bytes that the round read or wrote
 */
public record KeyAccess(Bytes key, Kind kind, int round, int byteCount) {
  /** What the access needs from its replica group. */
  public enum Kind {
    SNAPSHOT_READ,
    LOCKING_READ,
    WRITE,
    /**
     * A write of a large transaction. It shows where rows are loaded, and is no request to price.
     */
    BULK_WRITE
  }
}
