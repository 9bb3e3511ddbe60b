package dev.muro.raft;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's replica of one Raft group. Confined to the node loop. */
public interface RaftGroup {

  /** Room for a 32 MiB write set and its framing. */
  int MAX_COMMAND_BYTES = 40 << 20;

  /** See {@link #hasBulkCapacity}. */
  int BULK_COMMAND_BYTES = 16 << 10;

  GroupId getGroupId();

  /**
   * Appends {@code command} to the log. A command within the size limit is accepted whenever {@link
   * #isLeader()} is true.
   */
  Proposal propose(Bytes command);

  /**
   * Like {@link #propose}, for a caller that follows the applied index instead of an outcome.
   * Returns the entry's index, or 0 if nothing was appended.
   */
  long appendCommand(Bytes command, Urgency urgency);

  /**
   * Like {@link #appendCommand}, but takes the command from {@code source} only when the entry is
   * <em>sealed</em>: before it is first sent, or another entry follows. Until then, a call with an
   * equal {@code source} returns the same index, so the caller can add to an entry without delaying
   * it. An entry that is open when the leadership ends is dropped.
   *
   * @param source may be called from any later method of the group. It must not call the group, and
   *     its command must be within the size limit
   */
  long openEntry(Supplier<Bytes> source, Urgency urgency);

  /**
   * Returns whether this replica accepts proposals: the state machine has been told that it leads
   * the current term, and no leadership transfer is running.
   */
  boolean isLeader();

  /**
   * Returns whether {@link #isLeader()} is true and no other replica can have been elected. It
   * reads the monotonic clock, so call it after the read that it protects.
   */
  boolean hasLease();

  /**
   * Returns whether only a transfer of leadership can elect another leader within {@code nanos}.
   */
  boolean hasLeaseFor(long nanos);

  /**
   * Returns a thread-safe {@link #hasLease} for the present term, in which this replica must lead.
   */
  BooleanSupplier createLeaseCheck();

  /**
   * Passes true to {@code callback} once a quorum has acknowledged this leader after the call, or
   * false if it does not lead until then. Unlike {@link #hasLease}, that holds even if this node's
   * clocks have stopped.
   */
  void confirmLeadership(Consumer<Boolean> callback);

  /** Returns the duration of this leader's last lease, which slow links extend; or 0. */
  long getLeaseDurationNanos();

  /** Returns the monotonic time at which that lease began; or 0. */
  long getLeaseStartNanos();

  /**
   * Ensures that no later term has a leader before the monotonic time {@code untilNanos}, even if
   * this replica steps down or transfers leadership. It replaces the previous reservation.
   *
   * @return false, with nothing changed, if the lease ends earlier, or if a transfer is waiting and
   *     {@code untilNanos} would extend the reservation
   */
  boolean reserveLease(long untilNanos);

  /**
   * Returns the most disk space that a quorum has, as a lease holder knows it. {@link #propose}
   * does not check it: an entry waits in memory until a quorum has the space to store it.
   */
  DiskSpace getQuorumDiskSpace();

  /** Returns whether this node's disk hangs or is full, so that its log does not advance. */
  boolean isLogBlocked();

  /**
   * Returns false while a command above {@link #BULK_COMMAND_BYTES} should wait for a slow voter.
   * {@link #propose} does not check it, and nothing reports a change.
   */
  boolean hasBulkCapacity();

  /**
   * Returns {@code NONE} if no quorum has unreserved disk space, and {@code THROTTLED} if the next
   * entry of a load should wait for a responsive voter's compaction or catch-up.
   */
  LoadCapacity getLoadCapacity();

  Role getRole();

  long getTerm();

  /** Returns the leader of the current term or the target of its transfer, if known. */
  @Nullable NodeId getLeaderHint();

  /** Returns the last applied index. Inside an apply call, that call's index. */
  long getAppliedIndex();

  long getCommitIndex();

  /** Returns the index of the last entry, which may be {@linkplain #openEntry open}. */
  long getLastIndex();

  /** Returns the latest configuration in the log, which may be uncommitted. */
  Configuration getConfiguration();

  /** Describes the state at {@link #getAppliedIndex()}, to be sent with a snapshot. */
  SnapshotMetadata getAppliedMetadata();

  /** Returns the other members' progress, or an empty list when this replica is not the leader. */
  List<FollowerStatus> getFollowers();

  /** Adds a learner, which then receives a snapshot. Adding an existing learner is accepted. */
  Proposal addLearner(NodeId node);

  /** Removes a learner. Removing a node that is not a learner is accepted and changes nothing. */
  Proposal removeLearner(NodeId node);

  /**
   * Logs that {@code voters} have stored an entry with all current learners, so that a later leader
   * knows it without reaching them. The next {@link #addLearner} clears the list.
   */
  Proposal recordInformedVoters(List<NodeId> voters);

  /**
   * Logs that the learners may become voters. Recovery can skip a learner before that entry, so it
   * must be applied before {@link #changeVoters}.
   *
   * @param absentLearners those that are promoted without a replica, and have never voted in this
   *     group
   */
  Proposal preparePromotion(List<NodeId> absentLearners);

  /** Returns the applied configuration and those of the unapplied entries. */
  List<Configuration> listConfigurations();

  /**
   * Replaces the voters through a joint configuration, which the leader leaves by itself. Each new
   * voter must be a member already; voters that are not listed leave the group. The outcome
   * completes when the final configuration is applied. A leader that is not listed then transfers
   * leadership.
   */
  Proposal changeVoters(List<NodeId> voters);

  /**
   * Stops accepting proposals, waits until all are applied and stored on {@code target}, then steps
   * down and lets {@code target} campaign. If that takes over a second, this leader carries on.
   *
   * @return false if this replica is not the leader or {@code target} is not a caught-up voter
   */
  boolean transferLeadership(NodeId target);

  /**
   * Campaigns as soon as this replica may, and retries rapidly until a leader is known. For the
   * preferred leader of a new group.
   */
  void campaign();

  /** Stops calling the apply methods, and stops leading, while a snapshot is ingested. */
  void suspendApply();

  /**
   * Called inside {@link StateMachine#apply}, which has changed nothing: suspends like {@link
   * #suspendApply()}, and leaves the current entry unapplied.
   */
  void postponeEntry();

  /** Ends {@link #suspendApply()} when the state machine's state is unchanged. */
  void resumeApply();

  /**
   * Reports that the state machine's state was durably replaced, and resumes applying above it.
   * {@code metadata.index()} must not be below {@link #getAppliedIndex()}.
   */
  void installSnapshot(SnapshotMetadata metadata);

  /**
   * Opens the group that this group's entry at {@code splitIndex} creates. The child can vote at
   * once, unless this node may have held it before; then it recovers first, and keeps any stored
   * log. May be called inside or after the apply call.
   */
  RaftGroup openChild(
      GroupId childId, long splitIndex, SnapshotMetadata initialState, StateMachine stateMachine);

  /** Returns whether this replica still waits for enough peers to learn what it may have lost. */
  boolean isRecovering();

  /**
   * Returns the voters that do not answer, if this replica is recovering or lacks entries that it
   * has learned of in its recovery. Without a leader, they may be what blocks the group.
   */
  List<NodeId> getAwaitedVoters();

  /** Returns whether this replica's log is known to hold all that it ever helped to commit. */
  boolean isIntact();

  /** Returns the voters whose disks were lost, if the group may have lost updates with them. */
  List<NodeId> getLostVoters();

  /**
   * Returns whether this replica holds a valid recovery token that {@code issuer} has not asked
   * for.
   */
  boolean holdsTokenOf(NodeId issuer);
}
