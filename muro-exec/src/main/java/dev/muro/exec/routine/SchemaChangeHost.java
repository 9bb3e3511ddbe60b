package dev.muro.exec.routine;

import dev.muro.catalog.Catalog;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.EvaluationContext;
import java.util.function.Function;

/** A transaction in which routines can change the schema. */
public interface SchemaChangeHost {
  /**
   * Applies the change that {@code binder} returns for the locked catalog, and returns its row
   * count.
   */
  long changeSchema(
      Function<Catalog, BoundStatement.SchemaChange> binder, EvaluationContext evaluation);

  /**
   * Returns the action that restores the present schema and deferred checks. The caller undoes the
   * writes.
   */
  Runnable createUndoAction();
}
