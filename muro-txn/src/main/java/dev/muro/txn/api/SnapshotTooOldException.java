package dev.muro.txn.api;

import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** A group has collected the versions that a snapshot reads. */
public final class SnapshotTooOldException extends MuroException {
  public SnapshotTooOldException(GroupId group) {
    super(
        SqlState.SERIALIZATION_FAILURE,
        "snapshot too old: group " + group.value() + " has collected its versions");
  }
}
