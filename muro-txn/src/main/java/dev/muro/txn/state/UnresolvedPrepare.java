package dev.muro.txn.state;

import dev.muro.txn.protocol.Timeouts;
import org.jspecify.annotations.Nullable;

/** A prepare that a replica has applied, and whose outcome it has not. */
public final class UnresolvedPrepare {
  private final Command.Prepare command;
  private final long index;
  private final long appliedNanos;
  private long undecidedNanos;
  private long raisedTimestamp;
  private @Nullable Long outcomeTimestamp;

  UnresolvedPrepare(Command.Prepare command, long index, long appliedNanos) {
    this.command = command;
    this.index = index;
    this.appliedNanos = appliedNanos;
  }

  public Command.Prepare getCommand() {
    return command;
  }

  /** Returns its log index, or 0 if it was loaded from the store. */
  public long getIndex() {
    return index;
  }

  /** Returns when this replica applied or loaded it, on the monotonic clock. */
  public long getAppliedNanos() {
    return appliedNanos;
  }

  /**
   * Records the outcome that the leader has appended. It is final even if that entry is lost.
   *
   * @param timestamp the commit timestamp, or {@code Resolve.ABORTED}
   * @param nanos for how long after the prepare was applied here nobody knew the outcome
   */
  public void recordOutcome(long timestamp, long nanos) {
    outcomeTimestamp = timestamp;
    undecidedNanos = nanos;
  }

  /**
   * Returns the commit timestamp, {@code Resolve.ABORTED}, or null while the outcome is unknown.
   */
  public @Nullable Long getOutcomeTimestamp() {
    return outcomeTimestamp;
  }

  /** Records the outcome of an entry that is applied. */
  void completeOutcome(long timestamp) {
    outcomeTimestamp = timestamp;
  }

  /** Returns false only if nobody knew the outcome at the monotonic time {@code nanos}. */
  public boolean mayHaveBeenDecidedAt(long nanos) {
    return nanos - appliedNanos >= undecidedNanos;
  }

  /** Returns the monotonic time before which nobody knew the outcome. */
  public long getEarliestDecisionNanos() {
    return appliedNanos + undecidedNanos;
  }

  /** Returns the lowest timestamp at which it may commit. */
  public long getVoteTimestamp() {
    return Math.max(command.timestamp(), raisedTimestamp);
  }

  void raiseVote(long timestamp) {
    raisedTimestamp = timestamp;
  }

  /** Returns whether the outcome has been unknown for a long time at {@code nowNanos}. */
  public boolean isStuck(long nowNanos) {
    return getOutcomeTimestamp() == null
        && nowNanos - getAppliedNanos() > Timeouts.STUCK_PREPARE_NANOS;
  }
}
