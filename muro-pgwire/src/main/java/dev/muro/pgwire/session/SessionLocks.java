package dev.muro.pgwire.session;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.UndecidedCommitException;
import dev.muro.pgwire.engine.AdvisoryLockHolder;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.types.AdvisoryLock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the advisory locks of a session. A lock stays acquired in the cluster for as long as a
 * replay can return to a state that has it.
 */
final class SessionLocks {
  private static final int MAX_LOCK_COUNT = 10_000;

  /**
   * A state for a replay or a savepoint. Transaction-level locks are only added until one restores
   * it.
   */
  record Version(Map<AdvisoryLock, Long> sessionCounts, int transactionLockCount) {
    private static final Version EMPTY = new Version(Map.of(), 0);
  }

  private final Supplier<AdvisoryLockHolder> holderFactory;
  private @Nullable AdvisoryLockHolder holder;

  /** The locks that {@link #holder} has. */
  private final Set<AdvisoryLock> acquiredLocks = new HashSet<>();

  /** Those that were unlocked, and may no longer be needed. */
  private final Set<AdvisoryLock> unlockedLocks = new HashSet<>();

  private final SequencedSet<AdvisoryLock> transactionLocks = new LinkedHashSet<>();
  private Map<AdvisoryLock, Long> sessionCounts = Map.of();

  /** Whether a {@link Version} has {@link #sessionCounts}, so that a change must copy them. */
  private boolean areCountsShared = true;

  /** The session-level locks at the start of the steps that a replay repeats. */
  private Set<AdvisoryLock> replayLocks = Set.of();

  SessionLocks(Supplier<AdvisoryLockHolder> holderFactory) {
    this.holderFactory = holderFactory;
  }

  boolean acquireLock(
      AdvisoryLock lock,
      boolean endsWithTransaction,
      boolean mayWait,
      EngineTransaction transaction) {
    boolean isNew = !acquiredLocks.contains(lock);
    if (isNew) {
      if (acquiredLocks.size() >= MAX_LOCK_COUNT) {
        throw new MuroException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a session may have at most " + MAX_LOCK_COUNT + " advisory locks");
      }
      try {
        if (!getHolder().acquireLock(lock, mayWait, transaction::releaseRowLocks)) {
          return false;
        }
      } catch (MuroException error) {
        if (error.getSqlState() == SqlState.LOCK_NOT_AVAILABLE && transaction.defersWrites()) {
          // The wait had only a part of lock_timeout, so no handler may catch its end.
          throw new RetryTransactionException("an advisory lock is awaited after a deferred write");
        }
        throw error.getSqlState() == SqlState.DEADLOCK_DETECTED && !replayLocks.isEmpty()
            ? new RetainedLockDeadlockException(error)
            : error;
      }
      acquiredLocks.add(lock);
    }
    if (endsWithTransaction) {
      transactionLocks.add(lock);
    } else {
      getMutableCounts().merge(lock, 1L, Long::sum);
    }
    if (isNew) {
      // Last, since it can fail, and a replay releases only the counted locks.
      transaction.recordAdvisoryLock();
    }
    return true;
  }

  boolean releaseLock(AdvisoryLock lock) {
    if (!sessionCounts.containsKey(lock)) {
      return false;
    }
    getMutableCounts().computeIfPresent(lock, (_, count) -> count == 1 ? null : count - 1);
    unlockedLocks.add(lock);
    releaseUnusedLocks();
    return true;
  }

  void releaseSessionLocks() {
    restoreVersion(new Version(Map.of(), transactionLocks.size()));
  }

  int getTransactionLockCount() {
    return transactionLocks.size();
  }

  /** Releases the transaction-level locks after the first {@code retainedCount}. */
  void releaseTransactionLocks(int retainedCount) {
    while (transactionLocks.size() > retainedCount) {
      unlockedLocks.add(transactionLocks.removeLast());
    }
    releaseUnusedLocks();
  }

  Version saveVersion() {
    areCountsShared = true;
    return acquiredLocks.isEmpty()
        ? Version.EMPTY
        : new Version(sessionCounts, transactionLocks.size());
  }

  /** Restores the counts of {@code version}, except those of locks that were released since. */
  void restoreVersion(Version version) {
    if (!acquiredLocks.isEmpty()) {
      unlockedLocks.addAll(sessionCounts.keySet());
      sessionCounts = new HashMap<>(version.sessionCounts());
      sessionCounts.keySet().retainAll(acquiredLocks);
      areCountsShared = false;
      releaseTransactionLocks(version.transactionLockCount());
    }
  }

  /** Keeps the present session-level locks acquired until {@link #endReplayScope}. */
  void beginReplayScope() {
    replayLocks = acquiredLocks.isEmpty() ? Set.of() : saveVersion().sessionCounts().keySet();
  }

  void endReplayScope() {
    replayLocks = Set.of();
    releaseUnusedLocks();
  }

  /** Returns the keys that a commit requires, so that it fails if a lock may have passed on. */
  Set<Bytes> listFenceKeys() {
    return acquiredLocks.isEmpty() ? Set.of() : getHolder().listFenceKeys();
  }

  /** Keeps the next holder from reading before a commit that {@code error} has left undecided. */
  void recordFailure(MuroException error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof UndecidedCommitException undecided && !acquiredLocks.isEmpty()) {
        getHolder().retainLocksUntil(undecided.requestDecision());
      }
    }
  }

  void releaseAllLocks() {
    replayLocks = Set.of();
    restoreVersion(Version.EMPTY);
  }

  private void releaseUnusedLocks() {
    if (unlockedLocks.isEmpty()) {
      return;
    }
    unlockedLocks.removeIf(
        lock -> sessionCounts.containsKey(lock) || transactionLocks.contains(lock));
    Set<AdvisoryLock> unused = new HashSet<>(unlockedLocks);
    unused.removeIf(replayLocks::contains);
    unlockedLocks.removeAll(unused);
    acquiredLocks.removeAll(unused);
    getHolder().releaseLocks(unused);
  }

  private Map<AdvisoryLock, Long> getMutableCounts() {
    if (areCountsShared) {
      sessionCounts = new HashMap<>(sessionCounts);
      areCountsShared = false;
    }
    return sessionCounts;
  }

  private AdvisoryLockHolder getHolder() {
    if (holder == null) {
      holder = holderFactory.get();
    }
    return holder;
  }
}
