package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.access.Authorizer;
import dev.muro.common.Span;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.schema.sequence.SequenceAllocator;
import dev.muro.schema.sequence.StatementSequences;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.txn.api.KvTransaction;

/**
 * Runs the passes of a rewrite within {@code transaction}, whose private copy is {@code catalog}.
 */
record TransactionBackfill(
    SequenceAllocator sequences,
    KvTransaction transaction,
    Catalog catalog,
    StatementContext context) {
  private static final int FILL_BATCH_ROWS = 8192;

  void runPass(long rewriteId, TableBackfill.Pass pass) {
    StatementSequences values = sequences.createBulkAccess(this::catalog, FILL_BATCH_ROWS);
    try {
      for (TableDescriptor table : Rewrites.listTables(catalog, rewriteId)) {
        processTable(new TableBackfill(catalog, table, pass), values);
      }
    } finally {
      values.returnUnusedValues();
    }
  }

  private void processTable(TableBackfill backfill, StatementSequences values) {
    Span suffixes = backfill.findSourceKeySpace().isPresent() ? StorageKeys.ALL_SUFFIXES : null;
    while (suffixes != null) {
      context.getCancellation().throwIfCancelled();
      suffixes =
          backfill
              .processBatch(
                  transaction,
                  context.getEvaluationContext().attach(values).attach((Authorizer) this::catalog),
                  suffixes,
                  FILL_BATCH_ROWS)
              .remainder();
    }
  }
}
