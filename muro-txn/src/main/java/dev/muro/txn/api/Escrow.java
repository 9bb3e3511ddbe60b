package dev.muro.txn.api;

import dev.muro.common.Bytes;
import java.util.List;

/** The pending deltas of one key: admitted, and neither committed nor aborted yet. */
public interface Escrow {
  /**
   * Returns true only if the conditions of {@code delta} and of the pending deltas hold for every
   * subset and order in which they may commit. Without pending deltas the answer must be exact.
   *
   * @param value includes every committed delta
   */
  boolean admitsDelta(Bytes value, Bytes delta);

  /**
   * Returns true only if the conditions of {@code delta} hold on {@code storedValue} after every
   * subset of the pending deltas and of {@code unstoredDeltas}, which may lack their conditions.
   */
  default boolean holdsAfterAnySubset(Bytes storedValue, List<Bytes> unstoredDeltas, Bytes delta) {
    return false;
  }

  void addDelta(Bytes delta);

  /** Removes {@code delta}, which was added before. */
  void removeDelta(Bytes delta);

  /** Returns true only if {@code delta} fails in the same way whichever pending deltas commit. */
  default boolean declinesDelta(Bytes value, Bytes delta) {
    return false;
  }

  /**
   * Records that {@code delta} has committed, and returns its effect on a value that includes the
   * deltas recorded before. Those may follow it in the serial order, and so override parts of it.
   */
  default Bytes commitDelta(Bytes delta, Bytes serialPosition) {
    return delta;
  }

  /** Returns false if no value would admit {@code delta} beside the pending deltas. */
  default boolean canOverlap(Bytes delta) {
    return true;
  }
}
