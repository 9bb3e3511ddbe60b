package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.exec.ResultCursor;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.planner.StatementPlan;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;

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
}
