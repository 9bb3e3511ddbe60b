package dev.muro.raft;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group.
 *
 * <p>All methods are called on the node loop and never from inside a {@link RaftGroup} method. They
 * may call the group, and may open or remove groups. Each committed index reaches exactly one of
 * the three apply methods, in order, and only after the entry is durable in the local log.
 */
public interface StateMachine {

  void apply(long index, long term, Bytes command);

  /** Announces the next {@code commands} to apply. The stream is valid only during the call. */
  default void prefetchCommands(Stream<Bytes> commands) {}

  /** Returns false while applying an entry of {@code entryBytes} could block. It is polled. */
  default boolean canApply(int entryBytes) {
    return true;
  }

  /** Names, for the node's log, what {@link #canApply} waits for. */
  default String describeApplyDelay() {
    return "its state machine";
  }

  void applyConfiguration(long index, long term, Configuration configuration);

  /** Applies the entry that starts a term. It must advance the durable index like any other. */
  void applyNoOp(long index, long term);

  /** This replica leads {@code term} and has applied every entry of earlier terms. */
  void onLeadershipGained(long term);

  /** Follows each {@link #onLeadershipGained}, before any further entry is applied. */
  void onLeadershipLost();

  /** Returns the highest applied index that survives a crash. The log is kept above it. */
  long getDurableIndex();

  /** Asks for the applied state to be made durable soon, so that the log can be truncated. */
  void requestFlush();

  /** Returns whether loads should slow down until the store has caught up. */
  default boolean isCompactionBehind() {
    return false;
  }

  /**
   * Sends the state at {@link RaftGroup#getAppliedMetadata()} to {@code follower}, which then calls
   * {@link RaftGroup#installSnapshot} or opens the group.
   *
   * <p>Within a term, at most one call per follower is outstanding, and the log above the applied
   * index is retained meanwhile. The call is repeated while the follower still needs a snapshot.
   *
   * @return a future that completes on the node loop when the transfer has succeeded or failed
   */
  CompletableFuture<?> sendSnapshot(NodeId follower);

  /**
   * Returns the voters that the rest of the cluster knows, if they may be newer than this
   * replica's; or null until enough nodes outside {@code voters} have been asked. Recovery polls it
   * when too few of {@code voters} are intact to rule out that the group has moved away from them.
   */
  default @Nullable List<NodeId> findNewerVoters(List<NodeId> voters) {
    return List.of();
  }

  /**
   * Returns the highest term in which the rest of the cluster has seen a leader of this group, or
   * {@code Long.MAX_VALUE} until it has been asked.
   */
  default long getKnownLeaderTerm() {
    return 0;
  }
}
