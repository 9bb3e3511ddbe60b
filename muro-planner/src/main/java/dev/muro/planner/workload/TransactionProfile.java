package dev.muro.planner.workload;

import dev.muro.txn.api.ReadPolicy;

/**
 * What interactive transactions did after one plain query. It predicts whether the next one should
 * lock its reads; see journal/plain-begin.md. Thread-safe.
 */
public final class TransactionProfile {
  /** The consecutive brief transactions after which the next is expected to be brief too. */
  private static final int BRIEF_STREAK_LENGTH = 16;

  /** A conflict makes transactions lock until this many more have only read than have written. */
  private static final int MAX_LOCKING_SCORE = 4;

  /** The writers that follow a reader which locks could have failed, before any locks again. */
  private static final int LOCKING_EXCLUSION_COUNT = 256;

  private int briefCount;
  private int lockingScore;
  private int exclusionCount;
  private volatile boolean precedesUpdate;

  /** Returns the policy for a transaction that begins with this query. */
  public synchronized ReadPolicy choosePolicy() {
    if (exclusionCount > 0) {
      return ReadPolicy.SNAPSHOT;
    }
    if (lockingScore > 0) {
      return ReadPolicy.LOCK_UNTIL_IDLE;
    }
    return briefCount == BRIEF_STREAK_LENGTH ? ReadPolicy.TRY_LOCK : ReadPolicy.SNAPSHOT;
  }

  /** Records a transaction that began with this query and ended without a write. */
  public synchronized void recordReader(int queryCount, boolean isBrief) {
    recordDuration(isBrief);
    lockingScore = isBrief ? Math.max(0, lockingScore - 1) : 0;
    if (queryCount > 1) {
      exclusionCount = LOCKING_EXCLUSION_COUNT;
    }
  }

  /** Records the first write of a transaction that began with this query. */
  public synchronized void recordWriter(boolean isBrief) {
    recordDuration(isBrief);
    lockingScore = lockingScore == 0 ? 0 : Math.min(MAX_LOCKING_SCORE, lockingScore + 1);
    exclusionCount = Math.max(0, exclusionCount - 1);
  }

  /** Records that such a writer failed with 40001. */
  public synchronized void recordConflict() {
    lockingScore = MAX_LOCKING_SCORE;
  }

  /** Returns whether the last writer that ran this query then changed the one table it read. */
  public boolean precedesUpdate() {
    return precedesUpdate;
  }

  public void setPrecedesUpdate(boolean value) {
    precedesUpdate = value;
  }

  private void recordDuration(boolean isBrief) {
    briefCount = isBrief ? Math.min(BRIEF_STREAK_LENGTH, briefCount + 1) : 0;
  }
}
