package dev.muro.engine.transaction;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.catalog.Triggers;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryUse;
import dev.muro.engine.copy.InsertingCopySink;
import dev.muro.exec.modify.DeferredConstraints;
import dev.muro.pgwire.engine.CopySink;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.planner.CopyInput;
import dev.muro.planner.StatementPlan;
import dev.muro.schema.SchemaTransaction;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.ConstraintMode;
import dev.muro.types.SearchPath;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Fires the triggers of one transaction that no INSERT, UPDATE or DELETE fires itself: those of
 * COPY, those of TRUNCATE, and the deferred ones.
 */
final class TransactionTriggers {
  private final ReadWriteTransaction owner;
  private final LedgerAccount memory;
  private final DeferredConstraints deferred;
  private final List<CopyInput> copyInputs = new CopyOnWriteArrayList<>();

  TransactionTriggers(ReadWriteTransaction owner) {
    this.owner = owner;
    this.memory = new LedgerAccount(owner.services.controls().memory(), MemoryUse.SESSIONS);
    this.deferred = new DeferredConstraints(memory);
  }

  DeferredConstraints getDeferredConstraints() {
    return deferred;
  }

  /** Begins a COPY that has an {@link BoundStatement.CopyFrom#insertion}. */
  CopySink beginCopy(CopyExecutor.Access access, StatementContext context) {
    StatementPlan plan = access.statement().getPlan(true, context.getEvaluationContext());
    CopyInput input =
        owner
            .services
            .queries()
            .openCopyInput(
                plan.getCatalog(),
                access.transaction(),
                owner.createEvaluation(context),
                context.getCancellation()::throwIfCancelled);
    copyInputs.add(input);
    int parameterIndex = requireNonNull(access.getCopy().insertion()).parameterIndex();
    return new InsertingCopySink(
        access.getCopy(),
        input,
        () -> {
          try {
            return owner.resumeStatement().executePlan(plan, input.bindRows(parameterIndex));
          } catch (MuroException e) {
            throw owner.translateError(e);
          }
        });
  }

  /**
   * Runs {@code truncation} between the triggers of the tables that {@code truncate} empties. They
   * have the role and path of {@code access}.
   */
  void truncateTables(
      NestedAccess access,
      BoundStatement.Truncate truncate,
      SchemaTransaction changes,
      Runnable truncation) {
    Catalog catalog = changes.getSchema().catalog();
    Catalog result = catalog.truncateTables(truncate.tableNames(), truncate.cascade());
    List<TriggerDescriptor> triggers =
        Stream.concat(
                truncate.tableNames().stream().flatMap(name -> catalog.findTable(name).stream()),
                catalog.tables().values().stream()
                    .filter(table -> !result.tables().containsKey(table.id())))
            .distinct()
            .flatMap(
                table ->
                    TriggeredActions.find(
                        catalog, table, TriggerDescriptor.Event.TRUNCATE, List.of())
                        .triggers()
                        .stream())
            .filter(
                trigger ->
                    trigger.isEnabledFor(access.context().getEvaluationContext().getSettings()))
            .toList();
    for (boolean isBefore : List.of(true, false)) {
      List<TriggerDescriptor> due =
          triggers.stream().filter(trigger -> trigger.isBefore() == isBefore).toList();
      if (!due.isEmpty()) {
        executeCalls(
            access,
            resolver -> Binder.bindTruncateTriggers(due, resolver),
            changes.getSchema().catalog());
      }
      if (isBefore) {
        truncation.run();
      }
    }
  }

  /**
   * Fails with 55006 if a table with deferred checks, or a trigger of one, differs between the
   * catalogs.
   */
  void checkNoPendingChecks(Catalog before, Catalog after) {
    for (String name : deferred.collectTableNames()) {
      if (!before.findTable(name).equals(after.findTable(name))
          || !after.objects().containsAll(Triggers.listTriggers(before, name))) {
        throw new MuroException(
            SqlState.OBJECT_IN_USE,
            "cannot change table \"" + name + "\" because it has pending trigger events");
      }
    }
  }

  /** Runs the deferred checks before the commit. */
  void runDeferredChecks() {
    if (!deferred.hasPendingChecks()) {
      return;
    }
    Statement statement = new Statement.SetConstraints(List.of(), ConstraintMode.COMMIT);
    try {
      executeCalls(
          owner.resumeStatement(),
          resolver -> Binder.bind(statement, resolver, List.of(), false),
          owner.catalog.getSchema().catalog());
    } catch (MuroException e) {
      if (Stream.of("40", "53", "57").noneMatch(e.getSqlState().getCode()::startsWith)) {
        // The error may rest on an assumed row count or on an unconfirmed read.
        owner.prepareIrreversibleEffect();
      }
      throw owner.translateError(e);
    }
  }

  void releaseMemory() {
    copyInputs.forEach(CopyInput::close);
    memory.close();
  }

  private void executeCalls(
      NestedAccess access, Function<NameResolver, BoundStatement> binder, Catalog catalog) {
    SearchPath path = SearchPath.of(access.context().getEvaluationContext());
    var _ =
        access.executeStatement(
            binder.apply(new NameResolver(catalog, owner.services.systemViews(), path)), catalog);
  }
}
