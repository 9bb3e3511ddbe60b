package dev.muro.raft.log;

import org.jspecify.annotations.Nullable;

/**
 * Where a group's history continued after a forced recovery. A replica that was absent, and has
 * entries beyond that point, may hold the only copy of acknowledged updates.
 *
 * <p>A forced recovery raises the term beyond the next multiple of a large step. So no absent voter
 * has used the terms that follow, and the first leader knows from its own term that it starts a
 * fork. A random offset distinguishes two recoveries of which neither knows the other.
 *
 * @param term the term of that leader
 * @param position the end of its log when it was elected
 * @param previous the fork before this one, which an absent replica may have missed too
 */
public record Fork(long term, LogPosition position, @Nullable Fork previous) {
  private static final long TERM_STEP = 1_000_000_000L;

  /** The step when copies are known to be lost. */
  private static final long LOSS_TERM_STEP = 10_000 * TERM_STEP;

  /** Returns the term in which a recovery ends that is forced in {@code term}. */
  public static long raiseTerm(long term, boolean mayLoseUpdates, long randomBits) {
    long step = mayLoseUpdates ? LOSS_TERM_STEP : TERM_STEP;
    return (term / step + 1) * step + Math.floorMod(randomBits, TERM_STEP / 2);
  }

  /** Returns a number that rises by a large step with each recovery forced before {@code term}. */
  public static long computeEpoch(long term) {
    return term / TERM_STEP * TERM_STEP;
  }

  /** Returns how often the term was raised for a loss of copies before {@code term}. */
  public static int countLosses(long term) {
    return (int) (term / LOSS_TERM_STEP);
  }

  /** Returns whether this fork is {@code latest} or one of its predecessors. */
  public boolean isPartOf(@Nullable Fork latest) {
    return latest != null && (equals(latest) || isPartOf(latest.previous));
  }

  /** Returns whether a recovery was forced between {@code position} and {@code term}. */
  public boolean followsForcedRecovery() {
    return term / TERM_STEP > position.term() / TERM_STEP;
  }

  /**
   * Returns whether the group has continued without an entry of a log that is committed through
   * {@code committed} and ends at {@code last}. After a loss of copies, any entry may have been
   * committed with them.
   */
  public boolean abandonsEntries(LogPosition committed, LogPosition last) {
    LogPosition required = term / LOSS_TERM_STEP > last.term() / LOSS_TERM_STEP ? last : committed;
    return required.term() < term && !position.isAtLeast(required);
  }
}
