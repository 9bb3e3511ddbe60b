package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteInProgressException;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.modify.UpsertProgram;
import dev.muro.exec.routine.SchemaChangeHost;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.planner.StatementPlan;
import dev.muro.schema.SchemaTransaction;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.write.UpsertLocker;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/** Runs further statements on behalf of a client's statement, whose {@code context} they share. */
record NestedAccess(
    ReadWriteTransaction owner, KvTransaction transaction, StatementContext context) {
  /**
   * Runs {@code statement}, which is bound to {@code catalog}, and returns the number of rows that
   * it has written.
   */
  long executeStatement(BoundStatement statement, Catalog catalog) {
    return executePlan(
        owner.services.queries().plan(statement, catalog, true, context.getEvaluationContext()),
        owner.createEvaluation(context));
  }

  /** As {@link #executeStatement}, with immediate checks. */
  long executePlan(StatementPlan plan, EvaluationContext evaluation) {
    owner.verifyDeferredWrites();
    try (ResultCursor cursor =
        owner
            .services
            .queries()
            .executeInTransaction(
                plan,
                transaction,
                false,
                evaluation,
                context.getCancellation()::throwIfCancelled)) {
      cursor.skipRemainingRows();
      return cursor.getAffectedRowCount();
    }
  }

  /**
   * Applies the client's change that {@code binder} returns for the transaction's catalog.
   *
   * @return the row count, if the change has run a query
   */
  OptionalLong applyChange(Function<StoredCatalog, BoundStatement.SchemaChange> binder) {
    return applyChange(
        binder, new SchemaChangeLocker(this, binder, /* isNested= */ false).prepareChanges());
  }

  private OptionalLong applyChange(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder, SchemaTransaction changes) {
    BoundStatement.SchemaChange change = owner.catalog.getChanges().bindChange(binder);
    // A child's new path is not the client's change, and its pending triggers do not depend on it.
    Catalog attached = changes.getSchema().catalog();
    runChange(changes, () -> changes.detachChildren(change, context));
    Catalog before = changes.getSchema().catalog();
    owner.getReplacedRowTracker().followRewrites(attached, before);
    TransactionTriggers triggers = owner.getTriggers();
    Runnable application =
        () ->
            owner
                .catalog
                .getChanges()
                .recordOutcome(
                    binder,
                    change,
                    () -> runChange(changes, () -> changes.applyChange(change, context)));
    if (change instanceof BoundStatement.Truncate truncate) {
      triggers.truncateTables(this, truncate, changes, application);
    } else {
      application.run();
    }
    Catalog after = changes.getSchema().catalog();
    triggers.checkNoPendingChecks(before, after);
    owner.temporaryWrites.recordChange(change, attached, after);
    if (change instanceof BoundStatement.CreateTableAs create
        && create.query() != null
        && after.tables().size() > before.tables().size()) {
      create.query().dependencies().getRequirements().checkRole(owner.createEvaluation(context));
      owner.catalog.getChanges().recordStatement(create.query());
      return OptionalLong.of(
          executeStatement(
              create.createInsertion(after.getTable(create.creation().definition().name())),
              after));
    }
    return OptionalLong.empty();
  }

  /**
   * Without the catalog's lock, {@code step} concerns temporary tables, whose locks block nobody.
   */
  private void runChange(SchemaTransaction changes, Runnable step) {
    if (changes.isLocked()) {
      guardNewKeySpaces(changes);
      owner.validationLocks.runChange(transaction, step);
    } else {
      step.run();
      guardNewKeySpaces(changes);
    }
  }

  /** The catalog's lock can be lost without notice. Its next holder gets the same key spaces. */
  private void guardNewKeySpaces(SchemaTransaction changes) {
    int firstId = changes.getBase().catalog().nextKeySpaceId();
    if (changes.isLocked() && firstId < Catalog.FIRST_RESERVED_KEY_SPACE) {
      transaction.setUncommittedSpan(
          new Span(
              StorageKeys.createSpan(firstId).start(),
              StorageKeys.createSpan(Catalog.FIRST_RESERVED_KEY_SPACE).start()));
    }
  }

  /** As {@link SchemaChangeHost#changeSchema}. */
  SchemaChangeHost.Result applyRoutineChange(
      Function<Catalog, BoundStatement.SchemaChange> binder, EvaluationContext evaluation) {
    // A change may scan or copy rows, which an attempt with assumed writes does not have yet.
    owner.prepareIrreversibleEffect();
    owner.audit.recordNestedSchemaChange();
    try {
      NestedAccess access =
          new NestedAccess(owner, transaction, new RoutineStatementContext(context, evaluation));
      Function<StoredCatalog, BoundStatement.SchemaChange> storedBinder =
          stored -> binder.apply(stored.catalog());
      SchemaTransaction changes =
          new SchemaChangeLocker(access, storedBinder, /* isNested= */ true).prepareChanges();
      Catalog before = changes.getSchema().catalog();
      return new SchemaChangeHost.Result(
          before, access.applyChange(storedBinder, changes).orElse(0));
    } catch (RewriteInProgressException e) {
      throw SchemaChangeExecutor.awaitRewrite(owner, e, null);
    }
  }

  /** Locks the rows of {@code executions} of {@code statement}, if that is an upsert of one row. */
  void lockUpserts(CompiledStatement statement, List<EvaluationContext> executions) {
    StatementPlan plan = statement.getPlan(true, context.getEvaluationContext());
    UpsertProgram program = plan.getUpsertProgram();

    if (program == null) {
      return;
    }
    transaction.setReadOptions(transaction.getReadOptions().withReadAhead(true));
    try {
      program.lockRows(
          new UpsertLocker(
              plan.getCatalog(),
              transaction,
              owner.services.hints(),
              owner.createEvaluation(context)),
          executions,
          /* checksNewRows= */ !owner.options.mayDeferChecks());
    } catch (MuroException e) {
      throw owner.translateError(e);
    } finally {
      transaction.setReadOptions(transaction.getReadOptions().withReadAhead(false));
    }
  }
}
