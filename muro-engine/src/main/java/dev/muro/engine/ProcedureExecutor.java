package dev.muro.engine;

import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.sql.ast.SubscriptionStatement;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.SystemProcedure;
import java.util.List;
import java.util.Optional;

/** Runs the procedures of the schema {@code muro}. Thread-safe. */
public interface ProcedureExecutor {
  /** Returns the procedures' signatures, for the binder. */
  List<SystemProcedure> listProcedures();

  /** Returns the schema change that {@code call} stands for, if its procedure is one. */
  Optional<BoundStatement.SchemaChange> findSchemaChange(
      BoundStatement.Call call, StatementContext context);

  /**
   * Runs {@code call}, which is no schema change. Its effect can't be rolled back, so it must be
   * {@code aloneInTransaction}.
   */
  StatementResult callProcedure(
      BoundStatement.Call call, StatementContext context, boolean aloneInTransaction);

  /** Runs {@code statement}, under the same condition as {@link #callProcedure}. */
  StatementResult changeSubscription(
      SubscriptionStatement statement, StatementContext context, boolean aloneInTransaction);
}
