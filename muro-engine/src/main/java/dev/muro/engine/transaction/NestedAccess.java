package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteInProgressException;
import dev.muro.catalog.access.AccessControl;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.planner.StatementPlan;
import dev.muro.schema.SchemaTransaction;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
   * Locks the catalog, and applies the change that {@code binder} returns for it.
   *
   * @return the row count, if the change has run a query
   */
  OptionalLong applyChange(Function<StoredCatalog, BoundStatement.SchemaChange> binder) {
    if (owner.catalog.findChanges() == null) {
      checkPermitted(binder);
    }
    SchemaTransaction changes = owner.catalog.lockCatalog(transaction);
    BoundStatement.SchemaChange change = binder.apply(changes.getSchema());
    // A child's new path is not the client's change, and its pending triggers do not depend on it.
    Catalog attached = changes.getSchema().catalog();
    changes.detachChildren(change, context);
    Catalog before = changes.getSchema().catalog();
    owner.getReplacedRowTracker().followRewrites(attached, before);
    TransactionTriggers triggers = owner.getTriggers();
    if (change instanceof BoundStatement.Truncate truncate) {
      triggers.truncateTables(this, truncate, changes, () -> changes.applyChange(change, context));
    } else {
      changes.applyChange(change, context);
    }
    Catalog after = changes.getSchema().catalog();
    triggers.checkNoPendingChecks(before, after);
    if (change instanceof BoundStatement.CreateTableAs create
        && create.query() != null
        && after.tables().size() > before.tables().size()) {
      create.query().dependencies().getRequirements().checkRole(owner.createEvaluation(context));
      return OptionalLong.of(
          executeStatement(
              create.createInsertion(after.getTable(create.creation().definition().name())),
              after));
    }
    return OptionalLong.empty();
  }

  /**
   * Fails with 42501 if the newest catalog denies the change. The catalog's lock would outlast the
   * error, since neither ROLLBACK TO nor a handler releases it.
   */
  private void checkPermitted(Function<StoredCatalog, BoundStatement.SchemaChange> binder) {
    CatalogStore store = owner.services.catalogStore();
    if (!AccessControl.of(store.getCache().getCatalog())
            .isSuperuser(CurrentRole.getId(context.getEvaluationContext()))
        && findDenial(binder, store) != null) {
      store.refreshCache();
      MuroException denial = findDenial(binder, store);
      if (denial != null) {
        throw denial;
      }
    }
  }

  /** Other errors depend on definitions, and so count only under the lock. */
  private @Nullable MuroException findDenial(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder, CatalogStore store) {
    try {
      StoredCatalog newest = store.getCache().getCurrent();
      BoundStatement.SchemaChange change = binder.apply(newest);
      if (change instanceof BoundStatement.CreateTableAs create
          && create.query() != null
          && !newest.catalog().containsName(create.creation().definition().name())) {
        create.query().dependencies().getRequirements().checkRole(owner.createEvaluation(context));
      }
      // The edits of roles and grants check their own privileges.
      if (change instanceof BoundStatement.ObjectChange objectChange) {
        Catalog edited = newest.catalog();
        for (CatalogEdit edit : objectChange.edits()) {
          edited = edit.applyTo(edited, _ -> {});
        }
      }
      return null;
    } catch (MuroException e) {
      return e.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE ? e : null;
    }
  }

  /** As {@link SchemaChangeHost#changeSchema}. */
  long applyRoutineChange(
      Function<Catalog, BoundStatement.SchemaChange> binder, EvaluationContext evaluation) {
    // A change may scan or copy rows, which an attempt with assumed writes does not have yet.
    owner.prepareIrreversibleEffect();
    owner.audit.recordNestedSchemaChange();
    try {
      return new NestedAccess(owner, transaction, new RoutineStatementContext(context, evaluation))
          .applyChange(locked -> binder.apply(locked.catalog()))
          .orElse(0);
    } catch (RewriteInProgressException e) {
      throw SchemaChangeExecutor.awaitRewrite(owner, e, null);
    }
  }
}
