package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.MuroException;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryUse;
import dev.muro.engine.copy.CopyLoader;
import dev.muro.engine.copy.FirstLoadLayout;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.exec.modify.WritePipeline;
import dev.muro.exec.modify.WriteStrategy;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.planner.CopyInput;
import dev.muro.schema.BulkLoad;
import dev.muro.schema.SchemaTransaction;
import dev.muro.schema.store.SystemKeys;
import dev.muro.schema.store.TemporaryObjects;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.write.PostponedChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.table.write.UniqueKeys;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Begins the COPY FROM statements of one transaction, and owns their memory until it ends. */
final class CopyExecutor {
  private final AbstractTransaction owner;
  private final LedgerAccount memory;

  /** Set when a COPY, which can't be replayed, leaves its unique checks to the commit. */
  private @Nullable TableWriter deferringWriter;

  /** The transaction of {@link #deferringWriter}. */
  private @Nullable Access deferringAccess;

  /** The violated foreign keys of the running COPY, and the owner of their spilled rows. */
  private PostponedChecks postponedChecks = new PostponedChecks(_ -> true);

  private @Nullable CopyInput spillOwner;

  CopyExecutor(AbstractTransaction owner) {
    this.owner = owner;
    this.memory = new LedgerAccount(owner.services.controls().memory(), MemoryUse.SESSIONS);
  }

  /** A COPY statement as it is bound in {@code transaction}. */
  record Access(CompiledStatement statement, KvTransaction transaction) {
    BoundStatement.CopyFrom getCopy() {
      return (BoundStatement.CopyFrom) statement.getAction();
    }
  }

  /** {@code restarter} ends the unused transaction, runs its argument, and begins a new one. */
  CopySink beginCopy(
      Access access, EvaluationContext session, Function<Runnable, Access> restarter) {
    Catalog catalog = access.statement().getSchema().catalog();
    EvaluationContext evaluation =
        owner
            .services
            .queries()
            .attachSequences(
                PostgresCatalog.attachCatalog(session, catalog).attach(owner), () -> catalog);
    closeSpillOwner();
    postponedChecks = new PostponedChecks(_ -> true);
    spillOwner =
        owner.services.queries().openCopyInput(catalog, access.transaction(), evaluation, () -> {});
    spillOwner.enableSpilling(postponedChecks);
    return new CopyLoader(
        access.getCopy(),
        createWriter(access, session),
        evaluation,
        memory,
        (rows, isFull) -> {
          if (owner.options.singleStatement()) {
            return layOutTable(access, rows, isFull, session, restarter);
          }
          return isFull ? beginBulkLoad(access.getCopy().table(), evaluation) : null;
        },
        this::finishChecks,
        owner::translateError);
  }

  private void finishChecks() {
    try {
      postponedChecks.finishChecks();
    } catch (ConstraintViolationException violation) {
      // PostgreSQL checks unique keys first, and the commit that would check them does not follow.
      if (deferringAccess != null) {
        UniqueKeys.checkWrittenKeysAreNew(
            deferringAccess.transaction(), deferringAccess.getCopy().table());
      }
      throw violation;
    } finally {
      closeSpillOwner();
    }
  }

  private void closeSpillOwner() {
    Optional.ofNullable(spillOwner).ifPresent(CopyInput::close);
    spillOwner = null;
  }

  private TableWriter createWriter(Access access, EvaluationContext session) {
    Catalog catalog = access.statement().getSchema().catalog();

    boolean defersChecks = owner.options.singleStatement();

    TableWriter writer =
        new WritePipeline(
                catalog,
                access.transaction(),
                owner.services.hints(),
                PostgresCatalog.attachCatalog(session, catalog).attach(owner),
                defersChecks
                    ? WriteStrategy.LateFailure.REPORT
                    : WriteStrategy.LateFailure.FORBIDDEN,
                postponedChecks,
                /* allowsOrphans= */ false)
            .openWriter(WriteStrategy.Shape.INSERTION);

    deferringWriter = defersChecks ? writer : null;
    deferringAccess = defersChecks ? access : null;
    return writer;
  }

  private @Nullable Consumer<List<@Nullable Object[]>> layOutTable(
      Access access,
      List<@Nullable Object[]> firstBatch,
      boolean isFull,
      EvaluationContext session,
      Function<Runnable, Access> restarter) {
    FirstLoadLayout layouts = owner.services.firstLoads();
    TableDescriptor original = access.getCopy().table();
    LayoutChange.Fragment change =
        access.transaction().getReadCount() > 0
            ? null
            : layouts.chooseLayout(
                access.statement().getSchema().catalog(), original, firstBatch, isFull);
    if (change == null) {
      return null;
    }
    Access restarted =
        restarter.apply(
            () -> layouts.applyLayout(change, access.statement().getSchema().catalog()));
    TableDescriptor table = restarted.getCopy().table();
    if (!hasSameDefinition(access, restarted)) {
      throw TransactionCatalog.createOutdatedError();
    }
    TableWriter writer = createWriter(restarted, session);
    return rows -> writer.insertCheckedRows(table, rows);
  }

  /**
   * Returns whether a loader for {@code original} may go on parsing, completing and checking rows.
   * The transaction of {@code restarted} passes the fences of all changes in between, so only a
   * change of the layout may have set one.
   */
  private static boolean hasSameDefinition(Access original, Access restarted) {
    Catalog before = original.statement().getSchema().catalog();
    Catalog after = restarted.statement().getSchema().catalog();
    TableDescriptor table = original.getCopy().table();
    return restarted.getCopy().insertion() == null
        && restarted.getCopy().table().name().equals(table.name())
        && restarted.getCopy().table().columns().equals(table.columns())
        && restarted.getCopy().table().checks().equals(table.checks())
        && restarted.getCopy().table().primaryKey().equals(table.primaryKey())
        && !TemporaryObjects.listAffectedTables(before, after).contains(table);
  }

  /** Returns the error 23505 for {@code failure}, or null if no COPY has deferred that check. */
  @Nullable MuroException findUniqueViolation(ConditionFailedException failure) {
    return deferringWriter == null || SystemKeys.ADVISORY_LEASES.contains(failure.getKey())
        ? null
        : deferringWriter.createUniqueViolation(failure.getKey());
  }

  void releaseMemory() {
    closeSpillOwner();
    memory.close();
  }

  private @Nullable Consumer<List<@Nullable Object[]>> beginBulkLoad(
      TableDescriptor table, EvaluationContext evaluation) {
    SchemaTransaction changes = owner.catalog.findChanges();
    BulkLoad load = changes == null ? null : changes.beginBulkLoad(table);
    return load == null ? null : rows -> load.insertRows(rows, evaluation);
  }
}
