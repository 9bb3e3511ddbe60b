package dev.muro.txn.api;

import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** No copy of a group can prove that a stale snapshot is recent enough. A new snapshot may do. */
public final class UnprovenAgeException extends MuroException {
  private static final long serialVersionUID = 1L;

  public UnprovenAgeException(GroupId group) {
    this(group, "cannot prove the age");
  }

  /** Creates the failure "group N {@code reason} of the stale snapshot". */
  public UnprovenAgeException(GroupId group, String reason) {
    super(
        SqlState.SERIALIZATION_FAILURE,
        "group " + group.value() + " " + reason + " of the stale snapshot");
  }
}
