package dev.muro.exec.routine;

import dev.muro.catalog.Catalog;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.EvaluationContext;
import java.util.function.Function;

/** A transaction in which routines can change the schema. */
public interface SchemaChangeHost {
  /**
   * The outcome of one change.
   *
   * @param before the catalog to which it was applied, with the changes of other transactions
   */
  record Result(Catalog before, long rowCount) {}

  /** Applies the change that {@code binder} returns for the locked catalog. */
  Result changeSchema(
      Function<Catalog, BoundStatement.SchemaChange> binder, EvaluationContext evaluation);

  /**
   * Returns the action that restores the present schema and deferred checks. The caller undoes the
   * writes.
   */
  Runnable createUndoAction();
}
