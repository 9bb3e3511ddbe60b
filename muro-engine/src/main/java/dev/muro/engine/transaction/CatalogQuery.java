package dev.muro.engine.transaction;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.ResultCursor;
import dev.muro.planner.QueryEngine;
import dev.muro.planner.StatementPlan;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import org.jspecify.annotations.Nullable;

/** One execution of a query that reads only the system catalog, and has no side effects. */
record CatalogQuery(
    QueryEngine queries,
    CompiledStatement statement,
    StatementPlan plan,
    EvaluationContext evaluation) {
  boolean hasSameRowsIn(StoredCatalog newest) {
    if (statement.getSchema().catalog().version() == newest.catalog().version()) {
      return true;
    }
    try (ResultCursor oldRows = openCursor(plan);
        ResultCursor newRows = openCursor(statement.rebind(newest).getPlan(true, evaluation))) {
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

  private ResultCursor openCursor(StatementPlan chosenPlan) {
    return queries.executeOnOwnSnapshot(
        chosenPlan, evaluation, CancellationScope::checkCancellation);
  }
}
