package dev.muro.txn.state;

/** A prepare that a replica has applied, and whose outcome it has not. */
public final class UnresolvedPrepare {
  private final Command.Prepare command;
  private final long index;
  private final long appliedNanos;
  private long undecidedNanos;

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

  /** Records that nobody knew the outcome until {@code nanos} after it was applied here. */
  public void setUndecidedNanos(long nanos) {
    undecidedNanos = nanos;
  }

  /** Returns false only if nobody knew the outcome at the monotonic time {@code nanos}. */
  public boolean mayHaveBeenDecidedAt(long nanos) {
    return nanos - appliedNanos >= undecidedNanos;
  }
}
