package dev.muro.replica.host;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.directory.VoterRecord;
import java.util.List;

/** A log entry's content. A descriptor change is skipped unless its generation still matches. */
public sealed interface Command {

  /** A command of the {@link dev.muro.replica.ReplicaStateMachine}. */
  record Application(Bytes payload) implements Command {}

  record Split(
      long expectedGeneration,
      GroupId newGroupId,
      List<Span> movedSpans,
      @AddedField boolean provisional)
      implements Command {}

  record SetReadLeaseHolders(long expectedGeneration, List<NodeId> holders) implements Command {}

  /** Stops the source of a merge. */
  record Freeze(long expectedGeneration, GroupDescriptor.Freeze freeze) implements Command {}

  /** Resumes a source whose merge can no longer succeed. */
  record Unfreeze(long expectedGeneration) implements Command {}

  /** Takes over {@code source}, which every voter has durably frozen. */
  record Merge(long expectedGeneration, GroupDescriptor source) implements Command {}

  /** Changes only the generation, so that a pending merge or change of replicas fails. */
  record AdvanceGeneration(long expectedGeneration) implements Command {}

  /**
   * Ended a forced recovery of releases up to 0.4.0, whose logs can still hold it.
   *
   * @param groups are listed as merged from now on
   * @param addedSpans start empty
   * @param releasedSpans are deleted
   */
  record ReclaimSpans(
      long expectedGeneration,
      List<GroupDescriptor.MergedFork> groups,
      @AddedField List<Span> addedSpans,
      @AddedField List<Span> releasedSpans)
      implements Command {}

  /** Stores the records of other groups in the system group. */
  record RecordVoters(List<VoterRecord> records) implements Command {}
}
