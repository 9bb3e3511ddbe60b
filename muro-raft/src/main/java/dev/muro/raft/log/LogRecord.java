package dev.muro.raft.log;

import dev.muro.common.AddedField;
import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import dev.muro.raft.SnapshotMetadata;
import org.jspecify.annotations.Nullable;

/** What the segment files store. Replaying the records in order rebuilds every group's log. */
sealed interface LogRecord {

  /**
   * An entry. It replaces the group's entries at and above its index.
   *
   * @param commitIndex the entries up to it, which precede this record, are committed
   */
  record EntryRecord(GroupId groupId, Entry entry, long commitIndex) implements LogRecord {}

  /**
   * All of a group's state apart from its entries.
   *
   * @param voteCast whether the vote of {@code term} is spent; on an unknown node if {@code
   *     votedFor} is null
   * @param base the point up to which the log is truncated
   * @param discardsEntries whether the entries above {@code base} are dropped too
   * @param removed whether the replica is gone, and {@code base} is where its log ended
   * @param fork unused; stored by releases up to 0.4.0
   */
  record StateRecord(
      GroupId groupId,
      long term,
      boolean voteCast,
      @Nullable NodeId votedFor,
      SnapshotMetadata base,
      boolean discardsEntries,
      boolean removed,
      @AddedField @Nullable Fork fork)
      implements LogRecord {}

  /**
   * A copy of an entry, which lets an old segment be deleted. The copies of all entries of a log
   * are consecutive. They replace the originals only with the last one, since a crash can cut them
   * off.
   */
  record CopyRecord(EntryRecord original, boolean first, boolean last) implements LogRecord {}

  /** The member record. It precedes every record that names a node which has joined the cluster. */
  record MembershipRecord(Membership membership) implements LogRecord {}
}
