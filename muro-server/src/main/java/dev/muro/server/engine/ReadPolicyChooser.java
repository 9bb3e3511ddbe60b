package dev.muro.server.engine;

import dev.muro.common.Clock;
import dev.muro.planner.StatementPlan;
import dev.muro.planner.workload.TransactionProfile;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.ReadPolicy;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Chooses how each statement of one transaction reads, and reports the transaction's course to the
 * {@link TransactionProfile} of the plain queries before its first write.
 */
final class ReadPolicyChooser {
  /** Queries are brief within this time and count, if none is analytic. */
  private static final long BRIEF_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int BRIEF_QUERY_COUNT = 4;

  private static final int MAX_TRACKED_QUERY_COUNT = 16;

  private final Clock clock;

  /** The tables of the first queries, in the order of their first execution. */
  private final SequencedMap<TransactionProfile, Set<Integer>> readTableIds = new LinkedHashMap<>();

  private final Set<Integer> changedTableIds = new HashSet<>();
  private ReadPolicy policy;
  private int queryCount;
  private boolean hasAnalyticQuery;
  private boolean hasConflict;

  /** The time between the statements so far. */
  private long idleNanos;

  private long statementEndNanos;

  ReadPolicyChooser(Clock clock, boolean locksFromStart) {
    this.clock = clock;
    policy = locksFromStart ? ReadPolicy.LOCK : ReadPolicy.SNAPSHOT;
  }

  /** Returns whether the transaction keeps its locks to the end. */
  boolean isLocking() {
    return policy == ReadPolicy.LOCK;
  }

  /** Returns the policy for the plain query {@code statement}, which starts now. */
  ReadPolicy startQuery(CompiledStatement statement, StatementPlan plan) {
    if (isLocking() || plan.getReadSpans().isEmpty()) {
      return policy;
    }
    TransactionProfile profile = statement.getTransactionProfile();
    if (readTableIds.isEmpty()) {
      policy = profile.choosePolicy();
    } else {
      recordIdleTime();
    }
    if (++queryCount <= MAX_TRACKED_QUERY_COUNT) {
      readTableIds.put(profile, plan.getPhysicalPlan().statistics().keySet());
    }
    hasAnalyticQuery |= plan.needsFixedSnapshot();
    if (policy == ReadPolicy.TRY_LOCK && !isBrief()) {
      policy = ReadPolicy.SNAPSHOT;
    }
    return policy == ReadPolicy.LOCK_UNTIL_IDLE && profile.precedesUpdate()
        ? ReadPolicy.LOCK_FOR_UPDATE_UNTIL_IDLE
        : policy;
  }

  void endQuery() {
    if (!isLocking()) {
      statementEndNanos = clock.getMonotonicNanos();
    }
  }

  /** Records the start of {@code action}, which writes or locks. */
  void startWrite(BoundStatement.Action action) {
    if (!readTableIds.isEmpty()) {
      switch (action) {
        case BoundStatement.Update update -> changedTableIds.add(update.table().id());
        case BoundStatement.Delete delete -> changedTableIds.add(delete.table().id());
        default -> {}
      }
      if (!isLocking()) {
        recordIdleTime();
        getFirstProfile().recordWriter(isBrief());
      }
    }
    policy = ReadPolicy.LOCK;
  }

  void recordConflict() {
    hasConflict = true;
  }

  /** Idempotent. */
  void endTransaction() {
    if (readTableIds.isEmpty()) {
      return;
    }
    if (isLocking()) {
      readTableIds.forEach(
          (profile, tableIds) -> {
            boolean isUpdated = tableIds.size() == 1 && changedTableIds.containsAll(tableIds);
            // A conflict may have ended the transaction before its update.
            if (isUpdated || !hasConflict) {
              profile.setPrecedesUpdate(isUpdated);
            }
          });
      if (hasConflict) {
        getFirstProfile().recordConflict();
      }
    } else if (!hasConflict || queryCount > 1) {
      // A reader that has lost its locks must get the snapshot when its client retries.
      recordIdleTime();
      getFirstProfile().recordReader(queryCount, isBrief());
    }
    readTableIds.clear();
  }

  private TransactionProfile getFirstProfile() {
    return readTableIds.sequencedKeySet().getFirst();
  }

  private void recordIdleTime() {
    idleNanos += clock.getMonotonicNanos() - statementEndNanos;
  }

  private boolean isBrief() {
    return !hasAnalyticQuery && queryCount <= BRIEF_QUERY_COUNT && idleNanos <= BRIEF_IDLE_NANOS;
  }
}
