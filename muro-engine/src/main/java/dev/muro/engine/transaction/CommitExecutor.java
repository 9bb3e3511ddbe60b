package dev.muro.engine.transaction;

import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.Timing;
import dev.muro.engine.EngineServices;
import dev.muro.schema.SchemaTransaction;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadPolicy;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Commits {@code owner}. Whatever the outcome, it holds nothing afterwards. */
record CommitExecutor(ReadWriteTransaction owner, @Nullable KvTransaction transaction) {
  void commitTransaction() {
    boolean isRolledBack = false;
    try {
      owner.runDeferredTriggers();
      owner.releaseMemory();
      commitWrites();
      owner.audit.recordOutcome("commit");
    } catch (MuroException e) {
      isRolledBack = e.getSqlState() != SqlState.STATEMENT_COMPLETION_UNKNOWN;
      throw e;
    } finally {
      owner.releaseResources();
      if (isRolledBack) {
        owner.audit.recordOutcome("rollback");
      }
    }
  }

  private void commitWrites() {
    EngineServices services = owner.services;
    long startNanos = services.clock().getMonotonicNanos();
    SchemaTransaction schemaChanges = owner.catalog.findChanges();
    try {
      if (owner.isLocking()) {
        owner.blockReads.recordReads();
        owner.blockReads.releaseGuards();
      }
      if (schemaChanges != null && !schemaChanges.isUndone()) {
        NestedAccess access = owner.resumeStatement();
        schemaChanges.dropTablesAtCommit(access.context());
        owner.catalog.getChanges().lockForCommit(access.transaction());
        services.schemaChanger().restoreAllowedSites(schemaChanges);
        // An older transaction can have taken a lock since the change.
        ExplicitLockWaits.awaitHolders(
            access.transaction(),
            schemaChanges.getBase().catalog(),
            schemaChanges.getSchema().catalog());
        schemaChanges.commit();
      } else if (transaction != null
          && (owner.isLocking()
              || !owner.blockReads.isOpen()
              || transaction.getReadOptions().policy() == ReadPolicy.LOCK)) {
        if (owner.isLocking()) {
          owner.analyticReads.addToReadSet(Duration.ZERO, CancellationScope::checkCancellation);
          owner.catalog.skipUnrelatedFences(transaction, null);
          owner.catalog.validateReads(transaction);
        }
        Futures.await(transaction.commit());
      }
    } catch (MuroException e) {
      // The translation can wait for a schema change that needs this transaction's locks.
      owner.releaseResources();
      throw owner.translateError(e);
    }
    services
        .controls()
        .metrics()
        .recordDuration(Timing.COMMIT, services.clock().getMonotonicNanos() - startNanos);
  }
}
