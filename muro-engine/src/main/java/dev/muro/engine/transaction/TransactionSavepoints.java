package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.common.resource.HeapGuard;
import dev.muro.exec.modify.DeferredConstraints;
import dev.muro.exec.modify.ReplacedRowTracker;
import dev.muro.pgwire.engine.EngineSavepoint;
import dev.muro.schema.SchemaTransaction;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.KvTransaction;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The savepoints of a read-write transaction, which undo its writes and its schema changes. */
final class TransactionSavepoints {
  /** The entries that each version of a catalog has for an object and for its privileges. */
  private static final long CATALOG_ENTRY_HEAP_BYTES = 128;

  private final TransactionCatalog catalog;
  private final ReplacedRowTracker replacedRows;
  private final ValidationLocks validationLocks;

  /** Whether a savepoint precedes the key-value transaction. */
  private boolean needsInitialSavepoint;

  /** Stands for all savepoints that precede the key-value transaction. */
  private @Nullable KvSavepoint initialSavepoint;

  private @Nullable Catalog lastSavedCatalog;

  TransactionSavepoints(
      TransactionCatalog catalog,
      ReplacedRowTracker replacedRows,
      ValidationLocks validationLocks) {
    this.validationLocks = validationLocks;
    this.catalog = catalog;
    this.replacedRows = replacedRows;
  }

  /**
   * Makes the savepoints so far refer to the start of the new {@code transaction}, or to nothing.
   */
  void setTransaction(@Nullable KvTransaction transaction) {
    initialSavepoint =
        transaction != null && needsInitialSavepoint ? transaction.createSavepoint() : null;
  }

  /** Creates a savepoint of {@code transaction}, which is null until a statement has begun it. */
  EngineSavepoint createSavepoint(
      @Nullable KvTransaction transaction, DeferredConstraints constraints) {
    Runnable schemaRestorer = createUndoAction(constraints);
    needsInitialSavepoint |= transaction == null;
    KvSavepoint own = transaction == null ? null : transaction.createSavepoint();

    Runnable trackerRestorer = replacedRows.createUndoAction();
    return new EngineSavepoint() {
      @Override
      public void undoChanges() {
        Optional.ofNullable(own == null ? initialSavepoint : own)
            .ifPresent(KvSavepoint::undoWrites);
        trackerRestorer.run();
        schemaRestorer.run();
      }

      @Override
      public void releaseLocks() {
        Optional.ofNullable(own == null ? initialSavepoint : own)
            .ifPresent(KvSavepoint::releaseLocks);
      }

      @Override
      public void release() {
        if (own != null) {
          own.release();
        }
      }
    };
  }

  /** Returns the action that restores the present schema and the state of {@code constraints}. */
  @SuppressWarnings("ReferenceEquality") // Only another instance takes more heap.
  Runnable createUndoAction(DeferredConstraints constraints) {
    Runnable constraintRestorer = constraints.createUndoAction();
    Runnable lockReleaser = validationLocks.createUndoAction();
    SchemaTransaction earlierChanges = catalog.findChanges();
    SchemaTransaction.Checkpoint checkpoint =
        earlierChanges == null ? null : earlierChanges.createCheckpoint();
    if (checkpoint != null && checkpoint.schema() != lastSavedCatalog) {
      Catalog saved = checkpoint.schema();
      lastSavedCatalog = saved;
      HeapGuard.PROCESS.checkRoomFor(
          CATALOG_ENTRY_HEAP_BYTES
              * (saved.tables().size() + saved.views().size() + saved.objects().size()));
    }
    return () -> {
      constraintRestorer.run();
      lockReleaser.run();
      Optional.ofNullable(catalog.findChanges())
          .ifPresent(changes -> changes.restoreSchema(checkpoint));
    };
  }
}
