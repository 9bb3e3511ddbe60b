package dev.muro.replica;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.storage.WriteBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The application that runs on one replica. All methods are called on the node loop.
 *
 * <p>Its replicated state is the versions of the keys in the descriptor's spans ({@code Mvcc}) and
 * the group's records ({@code StoreKeys.encodeGroupKey}). Snapshots carry exactly these. After a
 * crash the state returns to an earlier index, and the commands above it are applied again.
 */
public interface ReplicaStateMachine {

  /** Creates state machines: at startup, after a split, and after each snapshot. */
  @FunctionalInterface
  interface Factory {
    /** Creates a state machine from the state that the store holds for {@code replica}. */
    ReplicaStateMachine create(Replica replica);
  }

  /**
   * Applies a committed command by adding its effects to {@code batch}, which is written atomically
   * with the applied index after this call returns. It must write only keys that the group owns.
   */
  void apply(long index, Bytes command, WriteBatch batch);

  /** Returns the disk space that later entries will need for the work that is applied so far. */
  default long getReservedBytes() {
    return 0;
  }

  /** Announces the next {@code commands} to apply, while the store waits for its disk. */
  default void prefetchCommands(Stream<Bytes> commands) {}

  /** Returns false to delay the committed entry at {@code index}. It is polled. */
  default boolean mayApply(long index) {
    return true;
  }

  /**
   * Reports that the effects of {@code index} are readable in the store. It is called for every
   * index, including the entries that never reach {@link #apply}. Wake waiting readers here.
   */
  void onApplied(long index);

  /** This replica leads {@code term} and has applied every entry of earlier terms. */
  void onLeadershipGained(long term);

  /** Follows each {@link #onLeadershipGained}, before any further entry is applied. */
  void onLeadershipLost();

  /**
   * Reports a split, a merge, or a change of voters or read lease holders, after its batch is
   * written.
   */
  void onDescriptorChanged(GroupDescriptor previous, GroupDescriptor current);

  /**
   * Returns whether a drain of {@code movedSpans} can start. While it is polled, the leader starts
   * no further long-running work there.
   */
  default boolean prepareDrain(List<Span> movedSpans) {
    return true;
  }

  /**
   * Prepares the leader for a split or merge that takes {@code movedSpans} away. From this call
   * until {@link #endSplitDrain}, it must admit no new work that would propose a write to these
   * spans. Once the future completes, it must not serve reads of them either: the new group may
   * commit writes before this replica has applied the split.
   *
   * @return a future that completes on the node loop when no prepared transaction or read lease
   *     covers these spans; the split is proposed in its continuation
   */
  CompletableFuture<Void> drainForSplit(List<Span> movedSpans);

  /** Follows each {@link #drainForSplit} when the split is applied, has failed or has timed out. */
  void endSplitDrain();

  /**
   * Adds the initial records of {@code newGroup} to {@code batch}, on every replica. They must
   * depend only on replicated state. {@link #onDescriptorChanged} follows.
   */
  void applySplit(GroupDescriptor newGroup, WriteBatch batch);

  /**
   * Returns a timestamp at or above every one that this group has served. Called on the leader of a
   * merge's source, once all its spans are drained.
   */
  long getHandoffTimestamp();

  /**
   * Adds to {@code batch} what this group inherits from the frozen group {@code sourceId}, on every
   * replica. The source's records stay where they are, and belong to this group from now on. {@link
   * #onDescriptorChanged} follows.
   */
  void applyMerge(GroupId sourceId, long handoffTimestamp, WriteBatch batch);

  /**
   * Ends this state machine, before a snapshot replaces its state, the replica is removed or the
   * node stops. Afterwards the group's keys may only be read through views that are already open.
   */
  void close();
}
