package dev.muro.engine.transaction;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.planner.QueryEngine;
import dev.muro.planner.StatementPlan;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.TemporaryChanges;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a query that reads only the system catalog, and has no side effects.
 *
 * @param base the catalog of {@code statement} without its transaction's changes
 */
record CatalogQuery(
    QueryEngine queries,
    CompiledStatement statement,
    StatementPlan plan,
    EvaluationContext evaluation,
    StoredCatalog base) {
  boolean hasSameRowsIn(StoredCatalog newest) {
    if (base.catalog().version() == newest.catalog().version()) {
      return true;
    }
    // Changes of permanent objects were undone, since their lock has kept others from committing.
    TemporaryChanges changes =
        TemporaryChanges.findBetween(base.catalog(), statement.getSchema().catalog());
    try (ResultCursor oldRows = openCursor(changes == null ? createPlan(base) : plan);
        ResultCursor newRows =
            openCursor(
                createPlan(
                    changes == null
                        ? newest
                        : newest.withCatalog(changes.applyTo(newest.catalog()))))) {
      for (var row = oldRows.nextRow(); row != null; row = oldRows.nextRow()) {
        @Nullable Object[] newRow = newRows.nextRow();
        if (newRow == null || !RowCodec.encode(row).equals(RowCodec.encode(newRow))) {
          return false;
        }
      }
      return newRows.nextRow() == null;
    } catch (MuroException _) {
      return false;
    }
  }

  private StatementPlan createPlan(StoredCatalog schema) {
    return statement.rebind(schema).getPlan(true, evaluation);
  }

  private ResultCursor openCursor(StatementPlan chosenPlan) {
    return queries.executeOnOwnSnapshot(
        chosenPlan, evaluation, CancellationScope::checkCancellation);
  }
}
