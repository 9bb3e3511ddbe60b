package dev.muro.txn.api;

import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** 57P03: a group's majority, or a commit that blocks the request, can't be reached from here. */
public final class GroupUnavailableException extends MuroException {
  private static final long serialVersionUID = 1L;

  private final long groupId;
  private final boolean isSnapshotUnproven;

  /** Creates the failure for {@code group}, whose copies are on the nodes {@code replicaNames}. */
  public GroupUnavailableException(GroupId group, String replicaNames) {
    this(
        group,
        "cannot reach a majority for the fragments of group "
            + group.value()
            + " (copies on "
            + replicaNames
            + ")",
        false);
  }

  private GroupUnavailableException(GroupId group, String message, boolean isSnapshotUnproven) {
    super(SqlState.CANNOT_CONNECT_NOW, message);
    groupId = group.value();
    this.isSnapshotUnproven = isSnapshotUnproven;
  }

  /** Creates the failure for a reachable {@code group} that missed the start of a snapshot. */
  public static GroupUnavailableException createForUnprovenSnapshot(GroupId group) {
    return new GroupUnavailableException(
        group,
        "the snapshot began without an answer for the fragments of group " + group.value(),
        true);
  }

  /** Returns whether the group is reachable, so that a new snapshot can read it. */
  public boolean isSnapshotUnproven() {
    return isSnapshotUnproven;
  }

  /** Returns the group, from which the SQL layer can name the fragments. */
  public GroupId getGroupId() {
    return new GroupId(groupId);
  }
}
