package dev.muro.engine.transaction;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.txn.api.KvTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Releases the row locks of the schema changes that a savepoint undoes. The client has seen their
 * outcomes, so the commit still validates their reads.
 */
final class ValidationLocks {
  private final SnapshotConflicts conflicts;

  /** The actions that release the locks of each change under a savepoint, in their order. */
  private final List<Runnable> releases = new ArrayList<>(0);

  private @Nullable CompiledStatement runningStatement;

  /** The first statement with a change under a savepoint. */
  private @Nullable CompiledStatement firstStatement;

  /** Whether the last attempt got 40001, which steady updates would cause again. */
  private boolean keepsLocks;

  private boolean hasUndoneChange;

  ValidationLocks(SnapshotConflicts conflicts) {
    this.conflicts = conflicts;
  }

  void beginStatement(CompiledStatement statement) {
    runningStatement = statement;
  }

  /** Runs {@code change}, which must not be the one that locks the catalog. */
  void runChange(KvTransaction transaction, Runnable change) {
    if (!transaction.hasSavepoint()) {
      change.run();
      return;
    }
    if (firstStatement == null && runningStatement != null) {
      firstStatement = runningStatement;
      keepsLocks = conflicts.removeConflict(firstStatement);
    }
    int earlierReadCount = transaction.getReadCount();
    transaction.runWithReleasableLocks(
        () -> runAndConfirm(transaction, change),
        release -> {
          if (transaction.getReadCount() > earlierReadCount) {
            releases.add(release);
          }
        });
  }

  /** A later confirmation could lock the rows again, beyond the reach of the release. */
  private static void runAndConfirm(KvTransaction transaction, Runnable change) {
    try {
      change.run();
    } catch (MuroException e) {
      if (Stream.of("22", "23").anyMatch(e.getSqlState().getCode()::startsWith)) {
        Futures.await(transaction.confirmReads());
      }
      throw e;
    }
    Futures.await(transaction.confirmReads());
  }

  /** Returns the action that releases the locks of all later changes. */
  Runnable createUndoAction() {
    int retainedCount = releases.size();
    return () -> {
      while (releases.size() > retainedCount) {
        hasUndoneChange = true;
        Runnable release = releases.removeLast();
        if (!keepsLocks) {
          release.run();
        }
      }
    };
  }

  /** Makes the next attempt keep its locks if {@code error} can come from their release. */
  void recordError(MuroException error) {
    if (error.getSqlState() == SqlState.SERIALIZATION_FAILURE
        && hasUndoneChange
        && firstStatement != null) {
      conflicts.addConflict(firstStatement);
    }
  }
}
