package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.StagedSpan;

/**
 * A lock on a key or span. A span is not locked in the modes {@code PRESENCE} and {@code DELTA}.
 *
 * @param fields a {@link FieldLock} mask of what is read or changed. Two writers conflict whatever
 *     their fields
 */
public record Lock(KeyRange range, LockMode mode, long fields) {
  /** Creates a lock on whole values. */
  public Lock(KeyRange range, LockMode mode) {
    this(range, mode, FieldLock.ALL_FIELDS);
  }

  public Lock withFields(long newFields) {
    return newFields == fields ? this : new Lock(range, mode, newFields);
  }

  /**
   * Returns this write lock in the mode that also excludes presence locks, if it is on one key. A
   * span can contain many rows that its query rejects, so it keeps its mode.
   */
  public Lock excludePresence() {
    return mode == LockMode.WRITE && range.end() == null
        ? new Lock(range, LockMode.DELETE, fields)
        : this;
  }

  public static Lock ofStagedSpan(StagedSpan staged) {
    return new Lock(staged.toRange(), staged.hasDeletions() ? LockMode.DELETE : LockMode.WRITE);
  }

  public static Lock ofKey(Bytes key, LockMode mode) {
    return new Lock(KeyRange.ofKey(key), mode);
  }

  boolean conflictsWith(Lock other) {
    return conflictsWith(other.mode, other.fields) && range.overlaps(other.range);
  }

  /** Returns whether it conflicts with a lock on the same key. */
  boolean conflictsWith(LockMode otherMode, long otherFields) {
    return mode.conflictsWith(otherMode)
        && (!(mode.isShared() || otherMode.isShared())
            || FieldLock.intersects(fields, otherFields));
  }
}
