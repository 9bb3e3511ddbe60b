package dev.muro.raft.log;

import org.jspecify.annotations.Nullable;

/**
 * Where a group continued after a {@code recover --force} of releases up to 0.4.0, which stored
 * this record. Nothing creates one any more.
 */
public record Fork(long term, LogPosition position, @Nullable Fork previous) {
  /** A forced recovery raised the term beyond the next multiple of this. */
  private static final long TERM_STEP = 1_000_000_000L;

  /** Returns whether a recovery was forced between {@code earlierTerm} and {@code laterTerm}. */
  public static boolean wasForcedBetween(long earlierTerm, long laterTerm) {
    return laterTerm / TERM_STEP > earlierTerm / TERM_STEP;
  }
}
