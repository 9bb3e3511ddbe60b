package dev.muro.txn.protocol;

import dev.muro.common.GroupId;
import dev.muro.replica.GroupDescriptor;

/**
 * What a leader needs in order to validate a locked read at commit.
 *
 * @param grantId identifies the lock holder within the term. If it still exists, the read is valid
 * @param timestamp at or above every version that was read, and below every later write. If the
 *     locks were lost, the read is valid exactly when its range has no version above this
 * @param dependencyIndex the highest unapplied log index whose write was read, or 0. Such a read is
 *     valid only in the same group and term
 * @param speculative whether a value came from an undecided prepare. Such a read is valid only
 *     under the same lock holder
 */
public record ReadStamp(
    GroupId group,
    long term,
    long grantId,
    long timestamp,
    long dependencyIndex,
    boolean speculative) {
  /** No leader has this term, so each validates a read with it by its versions. */
  private static final long NO_TERM = 0;

  /** Returns the stamp of a read from a snapshot at {@code timestamp}. */
  public static ReadStamp ofSnapshotRead(long timestamp) {
    return new ReadStamp(GroupDescriptor.SYSTEM_GROUP, NO_TERM, 0, timestamp, 0, false);
  }

  /** Returns the stamp of a leased read. Its own {@code grantId} keeps it from extending others. */
  public static ReadStamp ofLeasedRead(GroupId group, long timestamp) {
    return new ReadStamp(group, NO_TERM, timestamp, timestamp, 0, false);
  }

  /** Returns this stamp as it is once the writes that were read are replicated. */
  public ReadStamp withoutDependency() {
    return new ReadStamp(group, term, grantId, timestamp, 0, speculative);
  }

  /** Returns whether the stamp is one of {@link #ofSnapshotRead}. */
  public boolean isSnapshotRead() {
    return term == NO_TERM && grantId == 0;
  }

  /** Returns whether the read took a lock at a leader. */
  public boolean isLocked() {
    return term != NO_TERM;
  }
}
