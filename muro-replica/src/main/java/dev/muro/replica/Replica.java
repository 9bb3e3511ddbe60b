package dev.muro.replica;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.Proposal;
import dev.muro.raft.Urgency;
import dev.muro.storage.Store;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's copy of a group, as its state machine sees it. Confined to the node loop. */
public interface Replica {
  GroupId getGroupId();

  /** Returns the descriptor at the applied index. */
  GroupDescriptor getDescriptor();

  /** Returns the node's store, for reading. Writes go through the batches of the apply calls. */
  Store getStore();

  /** Returns whether {@link #propose} accepts commands. A group that is frozen accepts none. */
  boolean isLeader();

  /**
   * Returns whether this replica accepts commands and no other can have been elected. It reads the
   * monotonic clock, so call it after the read that it protects.
   */
  boolean hasLease();

  /** See {@link dev.muro.raft.RaftGroup#hasLeaseFor}. */
  boolean hasLeaseFor(long nanos);

  /**
   * Returns a thread-safe {@link #hasLease} for the present term, in which this replica must lead.
   */
  BooleanSupplier createLeaseCheck();

  /** See {@link dev.muro.raft.RaftGroup#reserveLease}. */
  boolean reserveLease(long untilNanos);

  /** See {@link dev.muro.raft.RaftGroup#confirmLeadership}. */
  void confirmLeadership(Consumer<Boolean> callback);

  /** See {@link dev.muro.raft.RaftGroup#getLeaseDurationNanos}. */
  long getLeaseDurationNanos();

  /** See {@link dev.muro.raft.RaftGroup#getLeaseStartNanos}. */
  long getLeaseStartNanos();

  /** Returns the most disk space that a quorum of voters has. Valid while {@link #hasLease()}. */
  DiskSpace getQuorumDiskSpace();

  /** See {@link dev.muro.raft.RaftGroup#isLogBlocked}. */
  boolean isLogBlocked();

  /** See {@link dev.muro.raft.RaftGroup#hasBulkCapacity}. */
  boolean hasBulkCapacity();

  /** See {@link dev.muro.raft.RaftGroup#getLoadCapacity}. */
  LoadCapacity getLoadCapacity();

  /**
   * Returns whether large commits should wait, because this node is splitting or moving the group.
   */
  boolean areLoadsPaused();

  /** Returns whether all large commits must wait, for any split or many moves at this node. */
  boolean areAllLoadsPaused();

  /**
   * Starts to transfer the leadership to {@code target}, unless that cannot lead, lacks {@code
   * minIndex} or is far from applying it. The group would otherwise wait for its backlog.
   */
  boolean tryTransferLeadership(NodeId target, long minIndex);

  long getTerm();

  @Nullable NodeId getLeaderHint();

  /** Returns the last applied index. Inside an apply call, that call's index. */
  long getAppliedIndex();

  /** Returns the last index of the local log. */
  long getLastIndex();

  /**
   * Appends {@code command} to the log. The outcome of an accepted proposal completes after the
   * command's batch is written to the store.
   */
  Proposal propose(Bytes command);

  /** See {@link dev.muro.raft.RaftGroup#appendCommand}. */
  long appendCommand(Bytes command, Urgency urgency);

  /** See {@link dev.muro.raft.RaftGroup#openEntry}. */
  long openEntry(Supplier<Bytes> source, Urgency urgency);
}
