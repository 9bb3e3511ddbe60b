package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.MuroException;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryUse;
import dev.muro.engine.copy.CopyLoader;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.modify.WritePipeline;
import dev.muro.exec.modify.WriteStrategy;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.schema.BulkLoad;
import dev.muro.schema.SchemaTransaction;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.write.PostponedChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import org.jspecify.annotations.Nullable;

/** Begins the COPY FROM statements of one transaction, and owns their memory until it ends. */
final class CopyExecutor {
  private final AbstractTransaction owner;
  private final LedgerAccount memory;

  /** Set when a COPY, which can't be replayed, leaves its unique checks to the commit. */
  private @Nullable TableWriter deferringWriter;

  CopyExecutor(AbstractTransaction owner) {
    this.owner = owner;
    this.memory = new LedgerAccount(owner.services.controls().memory(), MemoryUse.SESSIONS);
  }

  CopySink beginCopy(
      CompiledStatement statement, KvTransaction transaction, EvaluationContext session) {
    Catalog catalog = statement.getSchema().catalog();
    EvaluationContext evaluation = PostgresCatalog.attachCatalog(session, catalog).attach(owner);
    boolean defersChecks = owner.options.singleStatement();
    // No check waits for a later batch, since all rows of a self-referencing table form one.
    TableWriter writer =
        new WritePipeline(
                catalog,
                transaction,
                owner.services.hints(),
                evaluation,
                defersChecks
                    ? WriteStrategy.LateFailure.REPORT
                    : WriteStrategy.LateFailure.FORBIDDEN,
                new PostponedChecks(_ -> false),
                /* allowsOrphans= */ false)
            .openWriter(WriteStrategy.Shape.INSERTION);
    deferringWriter = defersChecks ? writer : null;
    return new CopyLoader(
        (BoundStatement.CopyFrom) statement.getAction(),
        writer,
        owner.services.queries().attachSequences(evaluation, () -> catalog),
        memory,
        this::beginBulkLoad,
        owner::translateError);
  }

  /** Returns the error 23505 for {@code failure}, or null if no COPY has deferred its checks. */
  @Nullable MuroException findUniqueViolation(ConditionFailedException failure) {
    return deferringWriter == null ? null : deferringWriter.createUniqueViolation(failure.getKey());
  }

  void releaseMemory() {
    memory.close();
  }

  private @Nullable BulkLoad beginBulkLoad(TableDescriptor table) {
    SchemaTransaction changes = owner.catalog.findChanges();
    return changes == null ? null : changes.beginBulkLoad(table);
  }
}
