package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.pgwire.engine.RetryTransactionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Decides whether, when and how a session replays its transaction. */
final class ReplayPolicy {
  private static final int MAX_REPLAY_COUNT = 64;

  /** Lock waits order most replays, so the first ones need no backoff. */
  private static final int IMMEDIATE_REPLAY_COUNT = 3;

  /** A transaction that has only met conflicts still defers its checks in this many replays. */
  private static final int MAX_DEFERRING_REPLAY_COUNT = 8;

  private int replayCount;

  /** Whether an attempt may have failed because it deferred its checks. */
  private boolean needsImmediateChecks;

  boolean isFirstAttempt() {
    return replayCount == 0;
  }

  boolean needsImmediateChecks() {
    return needsImmediateChecks;
  }

  boolean permitsReplay(FailureKind kind, boolean hasDeferredChecks) {
    return replayCount < MAX_REPLAY_COUNT && kind.permitsReplay(hasDeferredChecks);
  }

  /**
   * Records the {@code error} of an attempt, which its confirmation has turned into {@code cause}.
   */
  void recordFailure(MuroException error, MuroException cause) {
    needsImmediateChecks |=
        FailureKind.of(error) != FailureKind.CONFLICT
            || cause instanceof RetryTransactionException
            || replayCount >= MAX_DEFERRING_REPLAY_COUNT;
  }

  /** Counts a replay, and blocks for its backoff. */
  void awaitReplay() {
    replayCount++;
    if (replayCount > IMMEDIATE_REPLAY_COUNT) {
      LockSupport.parkNanos(
          ThreadLocalRandom.current().nextLong(TimeUnit.MILLISECONDS.toNanos(replayCount)));
    }
  }

  void reset() {
    needsImmediateChecks = false;
    replayCount = 0;
  }
}
