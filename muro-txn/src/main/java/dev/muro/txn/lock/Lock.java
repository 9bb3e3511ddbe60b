package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.KeyRange;

/** A lock on a key or span. A span is locked only in the modes {@code SHARED} and {@code WRITE}. */
public record Lock(KeyRange range, LockMode mode) {
  public static Lock ofKey(Bytes key, LockMode mode) {
    return new Lock(KeyRange.ofKey(key), mode);
  }
}
