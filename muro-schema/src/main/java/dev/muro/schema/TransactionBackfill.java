package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.access.Authorizer;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.schema.sequence.SequenceAllocator;
import dev.muro.schema.sequence.StatementSequences;
import dev.muro.table.IndexKeys;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.txn.api.KvTransaction;
import org.jspecify.annotations.Nullable;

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
    if (backfill.findSourceKeySpace().isEmpty()) {
      return;
    }
    int earlierReadCount = transaction.getReadCount();
    try {
      processSuffixes(backfill, StorageKeys.ALL_SUFFIXES, values);
    } catch (ConstraintViolationException violation) {
      @Nullable Object[] row = violation.getRow();
      if (row == null || !transaction.hasSavepoint()) {
        throw violation;
      }
      transaction.discardReads(earlierReadCount);
      throw repeatViolation(backfill, IndexKeys.getSuffix(row), values);
    }
  }

  /**
   * Returns the error of the row at {@code suffix} alone. A transaction that outlasts it then
   * conflicts with no writer of another row.
   */
  private MuroException repeatViolation(
      TableBackfill backfill, Bytes suffix, StatementSequences values) {
    try {
      processSuffixes(backfill, Span.ofKey(suffix), values);
    } catch (ConstraintViolationException violation) {
      if (violation.getRow() != null) {
        return violation;
      }
    }
    return new MuroException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: a row that violated a new constraint no longer does");
  }

  private void processSuffixes(TableBackfill backfill, Span span, StatementSequences values) {
    Span suffixes = span;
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
