package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.StagedSpan;

/**
 * A lock on a key or span. A span is not locked in the modes {@code PRESENCE} and {@code DELTA}.
 */
public record Lock(KeyRange range, LockMode mode) {
  public static Lock ofStagedSpan(StagedSpan staged) {
    return new Lock(staged.toRange(), staged.hasDeletions() ? LockMode.DELETE : LockMode.WRITE);
  }

  public static Lock ofKey(Bytes key, LockMode mode) {
    return new Lock(KeyRange.ofKey(key), mode);
  }

  boolean conflictsWith(Lock other) {
    return mode.conflictsWith(other.mode) && range.overlaps(other.range);
  }
}
